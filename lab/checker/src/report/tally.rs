//! Sums what honest peers recorded about their neighbours.

use std::collections::BTreeMap;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::Fault;
use patchswarm_scenario::{AttackKind, Peer, Role};
use serde::Serialize;

use super::{Attack, Bans, Injector, Quantiles, Report, share};
use crate::spans::{Time, seconds};
use crate::summary::{Dealings, Name};
use crate::swarm::Swarm;

pub(super) fn link_faults(swarm: &Swarm) -> BTreeMap<String, Bans> {
    let mut faults = BTreeMap::<String, Bans>::new();
    for (&name, dealings) in all_dealings(swarm) {
        for &(fault, count) in &dealings.faults {
            let bans = faults.entry(spelled(fault)).or_default();
            match swarm.honest_owner(name) {
                Some(_) => bans.honest += u64::from(count),
                None => bans.attackers += u64::from(count),
            }
        }
    }
    faults
}

pub(super) fn attacks(swarm: &Swarm, injectors: &[Injector]) -> BTreeMap<AttackKind, Attack> {
    let mut attacks = BTreeMap::<AttackKind, Attack>::new();
    for (&index, peer) in &swarm.peers {
        let Some(planned) = swarm.plan.peers[index].attack else { continue };
        let attack = attacks.entry(planned.kind).or_default();
        attack.peers += 1;
        attack.identities += peer.life.names.len() as u64;
    }
    for kind in injectors.iter().filter_map(|injector| injector.attack) {
        attacks.entry(kind).or_default().injectors += 1;
    }
    for (&name, dealings) in all_dealings(swarm) {
        let Some(planned) = swarm.attack_of(name) else { continue };
        let attack = attacks.entry(planned.kind).or_default();
        attack.links += dealings.links.len() as u64;
        attack.blocks_taken += u64::from(dealings.sent);
        attack.blocks_delivered += u64::from(dealings.received);
        attack.bad_blocks += u64::from(dealings.received_bad);
        attack.redundant_blocks += u64::from(dealings.received_redundant);
        attack.wasted_bytes += dealings.wasted_bytes;
        for &(fault, count) in &dealings.faults {
            *attack.faults.entry(spelled(fault)).or_default() += u64::from(count);
        }
    }
    attacks
}

/// How the players fared who came once the swarm was in its steady state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Latecomers {
    /// See [`Report::studio_share`].
    pub studio_share: f64,
    /// The waits of those who are scored.
    pub wait_s: Quantiles,
}

impl Report {
    pub(super) fn add_supply_shares(&mut self, swarm: &Swarm) {
        let supply = Supply::since(swarm, 0);
        self.players_share = share(supply.from_players, supply.all);
        self.mirror_share = share(supply.from_mirrors, supply.all);
        self.studio_share = supply.studio_share();
        self.cross_site_share = share(supply.from_afar, supply.all);
        self.after_warm_up = swarm.plan.warm_up_us.map(|from_us| {
            let waits = swarm.plan.scored().filter_map(|index| {
                let arrive_us = swarm.plan.peers[index].arrive_us;
                let saved = swarm.conduct(index).and_then(|conduct| conduct.saved);
                let wait = saved.map_or(f64::INFINITY, |at| seconds(at - arrive_us as Time));
                (arrive_us >= from_us).then_some(wait)
            });
            let studio_share = Supply::since(swarm, from_us).studio_share();
            Latecomers { studio_share, wait_s: Quantiles::of(waits) }
        });
    }
}

/// Where the good blocks that honest players received came from. A generation from a mirror counts
/// as all its blocks.
struct Supply {
    all: f64,
    from_players: f64,
    from_mirrors: f64,
    from_afar: f64,
}

impl Supply {
    /// Counts the players who arrived at `from_us` or later.
    fn since(swarm: &Swarm, from_us: u64) -> Self {
        let plan = swarm.plan;
        let (mut all, mut from_players, mut from_mirrors, mut from_afar) = (0.0, 0.0, 0.0, 0.0);
        let counts = |it: &Peer| it.role == Role::Player && it.arrive_us >= from_us;
        for (index, peer) in swarm.honest().filter(|&(it, _)| counts(&plan.peers[it])) {
            let is_afar = |sender: &Peer| sender.site != plan.peers[index].site;
            let imported =
                peer.conduct.blocks.imported_generations as f64 * GENERATION_BLOCKS as f64;
            (all, from_mirrors) = (all + imported, from_mirrors + imported);
            // No record says which mirror it was, so each counts alike.
            let mirrors = || plan.mirrors.iter().filter(|mirror| mirror.honest());
            let far_mirrors = mirrors().filter(|mirror| is_afar(mirror)).count();
            from_afar += imported * share(far_mirrors as f64, mirrors().count() as f64);
            for (&name, dealings) in &peer.conduct.neighbours {
                let (good, sender) =
                    (f64::from(dealings.received - dealings.received_bad), swarm.owner(name));
                all += good;
                from_players +=
                    if sender.is_none_or(|it| it.role == Role::Player) { good } else { 0.0 };
                from_afar += if sender.is_some_and(is_afar) { good } else { 0.0 };
            }
        }
        Self { all, from_players, from_mirrors, from_afar }
    }

    fn studio_share(&self) -> f64 {
        share(self.all - self.from_players, self.all)
    }
}

fn all_dealings<'a>(swarm: &Swarm<'a>) -> impl Iterator<Item = (&'a Name, &'a Dealings)> {
    swarm.honest().flat_map(|(_, peer)| &peer.conduct.neighbours)
}

/// As a record spells it.
fn spelled(fault: Fault) -> String {
    let value = serde_json::to_value(fault).expect("a fault is plain data");
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
