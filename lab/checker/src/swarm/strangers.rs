//! The one path that the network allows and that no protocol could find.
//!
//! Nobody can call a peer behind a NAT but through an origin's relay, so a peer that never reaches
//! an origin must be called by it. If it was given no contacts, it has only ever heard from the
//! origins' side of the swarm. Until some other path has joined the two sides, or they have met on
//! an attacker's word, it has no address to call.

use std::collections::BTreeSet;

use patchswarm_scenario::{Cut, Nat, PeerIndex, Plan, Role};

use super::Swarm;
use super::reach::Reach;
use crate::spans::{NEVER, Time};

/// A cut between such peers, from the start until they could first have known of each other.
pub(super) fn cut(swarm: &Swarm) -> Option<Cut> {
    let plan = swarm.plan;
    let peers = || swarm.honest().map(|(peer, _)| peer);
    let far: BTreeSet<_> = peers().filter(|&peer| never_reaches_an_origin(plan, peer)).collect();
    let is_untold = |&peer: &PeerIndex| {
        !far.is_empty() && plan.peers[peer].nat != Nat::None && !plan.loses_all_origins(peer)
    };
    let untold: BTreeSet<_> = peers().filter(is_untold).collect();
    if untold.is_empty() {
        return None;
    }

    let lasting =
        Cut { from_us: 0, until_us: None, side: untold.clone(), other_side: Some(far.clone()) };
    let known_at = first_joined(swarm, &lasting, &far).min(first_met(swarm, &untold, &far));
    let until_us = (known_at != NEVER).then_some(known_at.max(0) as u64);
    (until_us != Some(0)).then_some(Cut { until_us, ..lasting })
}

fn never_reaches_an_origin(plan: &Plan, peer: PeerIndex) -> bool {
    let lasting = || plan.cuts.iter().filter(|cut| cut.from_us == 0 && cut.until_us.is_none());
    plan.peers[peer].role != Role::Origin
        && plan.origins().all(|origin| lasting().any(|cut| cut.separates(peer, origin)))
}

/// When any of the `far` was first joined to any other peer, without crossing the `lasting` cut.
fn first_joined(swarm: &Swarm, lasting: &Cut, far: &BTreeSet<PeerIndex>) -> Time {
    let cuts = [&swarm.plan.cuts[..], std::slice::from_ref(lasting)].concat();
    let reach = Reach::new(swarm.plan, &cuts, &swarm.present);
    let near = swarm.honest().map(|(peer, _)| peer).filter(|peer| !far.contains(peer));
    let near: BTreeSet<_> = near.map(|peer| reach.class(peer)).collect();
    let joined = far.iter().flat_map(|&peer| near.iter().map(move |&class| (peer, class)));
    let first = |(peer, class)| {
        reach.joined(reach.class(peer), class).and(&swarm.present[peer]).iter().next()
    };
    joined.filter_map(first).map(|span| span.from).min().unwrap_or(NEVER)
}

/// When the records first show a link between the two sets.
fn first_met(swarm: &Swarm, untold: &BTreeSet<PeerIndex>, far: &BTreeSet<PeerIndex>) -> Time {
    let links = untold.iter().filter_map(|&peer| swarm.conduct(peer)).flat_map(|it| &it.links);
    let is_far = |name| swarm.honest_owner(name).is_some_and(|owner| far.contains(&owner));
    let spans = links.filter(|&(&name, _)| is_far(name)).flat_map(|(_, spans)| spans);
    spans.map(|span| span.from).min().unwrap_or(NEVER)
}
