//! The one path that the network allows and that no protocol could find.
//!
//! Nobody can call a peer behind a NAT but through an origin's relay, so a peer that never reaches
//! an origin must be called by it. If it was given no contacts, it has only ever heard from the
//! origins' side of the swarm. Until some other path has joined the two sides, or joined it to a
//! peer that has contacts, or they have met on an attacker's word, it has no address to call.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_scenario::{Cut, Nat, PeerIndex, Plan, Role};

use super::Swarm;
use super::reach::{Class, Reach};
use crate::spans::{DAWN, NEVER, Span, Spans, Time};

/// A cut between such peers, from the start until they could first have known of each other.
pub(super) fn cut(swarm: &Swarm) -> Option<Cut> {
    let plan = swarm.plan;
    let peers = || 0..plan.peers.len();
    let far: BTreeSet<_> = peers().filter(|&peer| never_reaches_an_origin(plan, peer)).collect();
    if far.is_empty() {
        return None;
    }
    let (told, untold): (BTreeSet<_>, BTreeSet<_>) =
        peers().partition(|&peer| plan.loses_all_origins(peer));
    let untold: BTreeSet<_> =
        untold.into_iter().filter(|&peer| plan.peers[peer].nat != Nat::None).collect();
    if untold.is_empty() {
        return None;
    }

    let lasting =
        Cut { from_us: 0, until_us: None, side: untold.clone(), other_side: Some(far.clone()) };
    let talkers = Talkers::new(swarm, &lasting);
    let near = peers().filter(|peer| !far.contains(peer)).collect();
    let known_at = (talkers.first_joined(&far, &near))
        .min(talkers.first_joined(&told, &untold))
        .min(first_met(swarm, &untold, &far));
    let until_us = (known_at != NEVER).then_some(known_at.max(0) as u64);
    (until_us != Some(0)).then_some(Cut { until_us, ..lasting })
}

fn never_reaches_an_origin(plan: &Plan, peer: PeerIndex) -> bool {
    let lasting = || plan.cuts.iter().filter(|cut| cut.from_us == 0 && cut.until_us.is_none());
    plan.peers[peer].role != Role::Origin
        && plan.origins().all(|origin| lasting().any(|cut| cut.separates(peer, origin)))
}

/// Who could pass an address on, and to whom. A refused peer could, and so could an attacker that
/// has not yet turned.
struct Talkers {
    running: Vec<Spans>,
    reach: Reach,
}

impl Talkers {
    fn new(swarm: &Swarm, lasting: &Cut) -> Self {
        let mut running = vec![Spans::default(); swarm.plan.peers.len()];
        for (&index, peer) in &swarm.peers {
            let turns_at = swarm.plan.peers[index].attack.map_or(NEVER, |it| it.from_us as Time);
            let turns_at = if turns_at == 0 { DAWN } else { turns_at };
            running[index] = peer.life.running.within(Span::new(DAWN, turns_at)).collect();
        }
        let cuts = [&swarm.plan.cuts[..], std::slice::from_ref(lasting)].concat();
        Self { reach: Reach::new(swarm.plan, &cuts, &running), running }
    }

    /// When a path first joined one of `these` to one of `those`.
    fn first_joined(&self, these: &BTreeSet<PeerIndex>, those: &BTreeSet<PeerIndex>) -> Time {
        let (these, those) = (self.by_class(these), self.by_class(those));
        let pairs = these.iter().flat_map(|this| those.iter().map(move |that| (this, that)));
        let firsts = pairs.filter_map(|((&a, a_runs), (&b, b_runs))| {
            self.reach.joined(a, b).and(a_runs).and(b_runs).iter().next()
        });
        firsts.map(|span| span.from).min().unwrap_or(NEVER)
    }

    /// When any of these peers ran, in each of their classes.
    fn by_class(&self, peers: &BTreeSet<PeerIndex>) -> BTreeMap<Class, Spans> {
        let mut classes = BTreeMap::<Class, Spans>::new();
        for &peer in peers {
            let runs = classes.entry(self.reach.class(peer)).or_default();
            *runs = runs.or(&self.running[peer]);
        }
        classes
    }
}

/// When the records first show a link between the two sets.
fn first_met(swarm: &Swarm, untold: &BTreeSet<PeerIndex>, far: &BTreeSet<PeerIndex>) -> Time {
    let links = untold.iter().filter_map(|&peer| swarm.conduct(peer)).flat_map(|it| &it.links);
    let is_far = |name| swarm.honest_owner(name).is_some_and(|owner| far.contains(&owner));
    let spans = links.filter(|&(&name, _)| is_far(name)).flat_map(|(_, spans)| spans);
    spans.map(|span| span.from).min().unwrap_or(NEVER)
}
