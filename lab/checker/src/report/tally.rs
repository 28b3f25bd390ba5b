//! Sums what honest peers recorded about their neighbours.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::Fault;
use patchswarm_scenario::{AttackKind, Role};

use super::{Attack, Bans, Injector, share};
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

/// Of the good blocks that honest players received, the shares from other players and from
/// mirrors. A generation from a mirror counts as all its blocks.
pub(super) fn supply_shares(swarm: &Swarm) -> (f64, f64) {
    let role = |index: usize| swarm.plan.peers[index].role;
    let sources = swarm.peers.iter().filter(|&(&index, _)| role(index) != Role::Player);
    let sources: BTreeSet<_> = sources.flat_map(|(_, peer)| &peer.life.names).collect();
    let players = || swarm.honest().filter(|&(index, _)| role(index) == Role::Player);
    let imported = players().map(|(_, peer)| peer.conduct.blocks.imported_generations as f64);
    let from_mirrors = imported.sum::<f64>() * GENERATION_BLOCKS as f64;
    let (mut from_players, mut all) = (0.0, from_mirrors);
    for (name, dealings) in players().flat_map(|(_, peer)| &peer.conduct.neighbours) {
        let good = f64::from(dealings.received - dealings.received_bad);
        from_players += if sources.contains(name) { 0.0 } else { good };
        all += good;
    }
    (share(from_players, all), share(from_mirrors, all))
}

fn all_dealings<'a>(swarm: &Swarm<'a>) -> impl Iterator<Item = (&'a Name, &'a Dealings)> {
    swarm.honest().flat_map(|(_, peer)| &peer.conduct.neighbours)
}

/// As a record spells it.
fn spelled(fault: Fault) -> String {
    let value = serde_json::to_value(fault).expect("a fault is plain data");
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
