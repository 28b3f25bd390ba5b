//! Sums what honest peers recorded about their neighbours.

use std::collections::BTreeMap;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::Fault;
use patchswarm_scenario::{AttackKind, Peer, Role};

use super::{Attack, Bans, Injector, Report, share};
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

impl Report {
    /// Says where the good blocks that honest players received came from. A generation from a
    /// mirror counts as all its blocks.
    pub(super) fn add_supply_shares(&mut self, swarm: &Swarm) {
        let plan = swarm.plan;
        let (mut all, mut from_players, mut from_mirrors, mut from_afar) = (0.0, 0.0, 0.0, 0.0);
        for (index, peer) in swarm.honest().filter(|&(it, _)| plan.peers[it].role == Role::Player) {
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
        self.players_share = share(from_players, all);
        self.mirror_share = share(from_mirrors, all);
        self.studio_share = share(all - from_players, all);
        self.cross_site_share = share(from_afar, all);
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
