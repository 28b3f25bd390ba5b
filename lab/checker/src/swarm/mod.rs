//! The second step: the promises that concern more than one peer, judged from summaries.

mod addresses;
mod challenges;
pub(crate) mod clocks;
mod doubts;
pub(crate) mod expulsion;
pub(crate) mod innocence;
mod islands;
pub(crate) mod keys;
mod network;
pub(crate) mod proofs;
mod reach;

use std::collections::BTreeMap;

use patchswarm_scenario::{Attack, PeerIndex, Plan, Role};

use crate::spans::{Spans, Time, seconds};
use crate::summary::{Conduct, Name, PeerSummary};
use crate::violation::Breaches;
use crate::{Promise, Summary};
use islands::Islands;
use reach::Reach;

/// All machines' summaries, side by side.
pub(crate) struct Swarm<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) end: Time,
    /// The peers that ever started.
    pub(crate) peers: BTreeMap<PeerIndex, &'a PeerSummary>,
    owners: BTreeMap<Name, PeerIndex>,
    /// For each peer of the plan, when it was running, honest and unrefused.
    present: Vec<Spans>,
    reach: Reach,
    /// Who was linked by a path that the network allows.
    allowed: Islands,
    /// Who was linked by a path that can be found. This excuses breaches of promise 4 alone.
    findable: Islands,
}

impl<'a> Swarm<'a> {
    pub(crate) fn new(plan: &'a Plan, summaries: &'a [Summary]) -> Self {
        let end = summaries.iter().map(|summary| summary.end).max().unwrap_or(0);
        let peers: BTreeMap<_, _> = (summaries.iter().flat_map(|summary| &summary.peers))
            .map(|(&index, peer)| (index, peer))
            .collect();
        let mut owners = BTreeMap::new();
        let mut present = vec![Spans::default(); plan.peers.len()];
        for (&index, peer) in &peers {
            owners.extend(peer.life.names.iter().map(|&name| (name, index)));
            present[index] = match &plan.peers[index] {
                planned if !planned.honest() => Spans::default(),
                // Nothing rests on an origin's clock, so it goes on serving while it doubts it.
                planned if planned.role == Role::Origin => peer.life.running.clone(),
                _ => peer.life.running.minus(&peer.conduct.refusals),
            };
        }
        let (reach, (allowed, findable)) = (Reach::new(plan, &present), Default::default());
        let mut swarm = Self { plan, end, peers, owners, present, reach, allowed, findable };
        (swarm.allowed, swarm.findable) = Islands::of(&swarm);
        swarm
    }

    pub(crate) fn honest(&self) -> impl Iterator<Item = (PeerIndex, &'a PeerSummary)> {
        let peers = self.peers.iter().map(|(&index, &peer)| (index, peer));
        peers.filter(|&(index, _)| self.plan.peers[index].honest())
    }

    pub(crate) fn conduct(&self, peer: PeerIndex) -> Option<&'a Conduct> {
        self.peers.get(&peer).map(|peer| &peer.conduct)
    }

    /// The honest peer that has this key. A key that the harness never saw is an attacker's.
    pub(crate) fn honest_owner(&self, name: Name) -> Option<PeerIndex> {
        self.owners.get(&name).copied().filter(|&owner| self.plan.peers[owner].honest())
    }

    pub(crate) fn attack_of(&self, name: Name) -> Option<Attack> {
        self.plan.peers[*self.owners.get(&name)?].attack
    }

    /// A key as people should see it: with its owner's name, if it has one.
    pub(crate) fn label(&self, name: Name) -> String {
        match self.owners.get(&name) {
            Some(&owner) => format!("{} ({name})", self.plan.peers[owner].name),
            None => name.to_string(),
        }
    }

    /// Promise 5a, and that no honest peer's machine has left it out.
    pub(crate) fn judge_finishing(&self, out: &mut Breaches) {
        let deadline = self.plan.deadline_us as Time;
        for (index, planned) in self.plan.peers.iter().enumerate() {
            let (conduct, arrival) = (self.conduct(index), planned.arrive_us as Time);
            if planned.honest() && conduct.is_none() && arrival + self.key_interval() < self.end {
                out.add(Promise::Record, index, arrival, "no timeline has it starting".into());
            }
            let what = match conduct.and_then(|conduct| conduct.saved) {
                _ if !planned.scored => continue,
                Some(saved) if saved <= deadline => continue,
                Some(saved) => format!("saved at {} s, after the deadline", seconds(saved)),
                None => "never saved the patch".into(),
            };
            out.add(Promise::Finishes, index, deadline.min(self.end), what);
        }
    }

    fn key_interval(&self) -> Time {
        self.plan.key_interval_us as Time
    }

    fn in_intervals(&self, span: Time) -> f64 {
        span as f64 / self.key_interval() as f64
    }

    /// For each class of peers, when a member could reach an origin at a time that `counts`.
    fn near_origin(&self, counts: impl Fn(PeerIndex) -> Spans) -> Vec<Spans> {
        let origins: Vec<_> =
            self.plan.origins().map(|origin| (self.reach.class(origin), counts(origin))).collect();
        let of_class = |class| {
            let mut spans = Vec::new();
            for (origin_class, counted) in &origins {
                spans.extend(self.reach.joined(class, *origin_class).and(counted).iter());
            }
            spans.into_iter().collect()
        };
        (0..self.reach.classes()).map(of_class).collect()
    }
}
