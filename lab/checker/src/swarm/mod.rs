//! The second step: the promises that concern more than one peer, judged from summaries.

mod additions;
mod addresses;
mod challenges;
pub(crate) mod clocks;
pub(crate) mod expulsion;
pub(crate) mod innocence;
mod islands;
pub(crate) mod keys;
mod network;
pub(crate) mod offers;
pub(crate) mod proofs;
mod reach;
mod strangers;
pub(crate) mod withdrawal;

use std::collections::BTreeMap;

use foldhash::HashMap;
use patchswarm_scenario::{Attack, Peer, PeerIndex, Plan, Role};

use crate::spans::{NEVER, Spans, Time, seconds};
use crate::summary::{Conduct, Expulsion, Name, PeerSummary};
use crate::violation::Breaches;
use crate::{Promise, Summary, parallel};
use islands::Islands;
use reach::Reach;

/// Culprits that one thread judges together. Their entries lie side by side in each peer's summary.
const CULPRITS_PER_TASK: usize = 8;

/// Items whose breaches are held apart at one time. Each culprit can have one for every peer.
const ITEMS_AT_ONCE: usize = 128;

/// All machines' summaries, side by side.
pub(crate) struct Swarm<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) end: Time,
    /// When each of the later ledgers of a launch on a channel came out.
    pub(crate) ledger_times: Vec<Time>,
    is_simulated: bool,
    /// The peers that ever started.
    pub(crate) peers: BTreeMap<PeerIndex, &'a PeerSummary>,
    /// Those of them that are honest.
    honest: Vec<(PeerIndex, &'a PeerSummary)>,
    owners: HashMap<Name, PeerIndex>,
    /// When any honest peer first heard of a withdrawal.
    first_heard: Time,
    /// For each peer of the plan, when it was running, honest and unrefused.
    present: Vec<Spans>,
    reach: Reach,
    /// Who was linked by a path that the network allows.
    allowed: Islands,
    /// Who was linked by a path that can be found. Only promises 4 and 5e go by this.
    findable: Islands,
}

/// Judges each of `items`, side by side, and adds their breaches to `out` in order.
fn judge_each<T: Sync, U: Send>(
    items: &[T],
    out: &mut Breaches,
    judge: impl Fn(&T, &mut Breaches) -> U + Sync + Send,
) -> Vec<U> {
    let mut results = Vec::new();
    for items in items.chunks(ITEMS_AT_ONCE) {
        let judged = parallel::map(items, |item| {
            let mut breaches = Breaches::default();
            (judge(item, &mut breaches), breaches)
        });
        judged.iter().for_each(|(_, breaches)| out.merge(breaches));
        results.extend(judged.into_iter().map(|(result, _)| result));
    }
    results
}

impl<'a> Swarm<'a> {
    pub(crate) fn new(plan: &'a Plan, summaries: &'a [Summary]) -> Self {
        let end = summaries.iter().map(|summary| summary.end).max().unwrap_or(0);
        let peers: BTreeMap<_, _> = (summaries.iter().flat_map(|summary| &summary.peers))
            .map(|(&index, peer)| (index, peer))
            .collect();
        let (mut honest, mut owners) = (Vec::new(), HashMap::default());
        let mut present = vec![Spans::default(); plan.peers.len()];
        for (&index, &peer) in &peers {
            honest.extend(plan.peers[index].honest().then_some((index, peer)));
            owners.extend(peer.life.names.iter().map(|&name| (name, index)));
            present[index] = match &plan.peers[index] {
                planned if !planned.honest() => Spans::default(),
                // Nothing rests on an origin's clock, so it goes on serving while it doubts it.
                planned if planned.role == Role::Origin => peer.life.running.clone(),
                _ => peer.life.running.minus(&peer.conduct.refusals),
            };
        }
        let first_heard = honest.iter().map(|(_, it)| it.life.knows.start()).min().unwrap_or(NEVER);
        let (reach, (allowed, findable)) = (Reach::new(plan, &present), Default::default());
        let mut swarm = Self {
            plan,
            end,
            ledger_times: summaries.first().map(|it| it.ledger_times.clone()).unwrap_or_default(),
            is_simulated: summaries.iter().all(|it| it.machine.is_none()),
            peers,
            honest,
            owners,
            first_heard,
            present,
            reach,
            allowed,
            findable,
        };
        for (index, peer) in swarm.honest.iter().filter(|_| !plan.hotfixes.is_empty()) {
            swarm.present[*index] = swarm.present[*index].minus(&swarm.estranged(peer));
        }
        (swarm.allowed, swarm.findable) = Islands::of(&swarm, &swarm.present);
        swarm
    }

    pub(crate) fn honest(&self) -> impl Iterator<Item = (PeerIndex, &'a PeerSummary)> {
        self.honest.iter().copied()
    }

    /// How each honest peer shut out each of these keys. All such pairs would be too many to keep.
    fn expulsions_of(&self, names: &[Name]) -> Vec<Vec<(PeerIndex, &'a Expulsion)>> {
        let mut all = vec![Vec::new(); names.len()];
        for (index, peer) in self.honest() {
            for (&name, of_name) in names.iter().zip(&mut all) {
                of_name.extend(peer.conduct.expulsions.get(name).map(|it| (index, it)));
            }
        }
        all
    }

    pub(crate) fn conduct(&self, peer: PeerIndex) -> Option<&'a Conduct> {
        self.peers.get(&peer).map(|peer| &peer.conduct)
    }

    /// The honest peer that has this key. A key that the harness never saw is an attacker's.
    pub(crate) fn honest_owner(&self, name: Name) -> Option<PeerIndex> {
        self.owners.get(&name).copied().filter(|&owner| self.plan.peers[owner].honest())
    }

    pub(crate) fn owner(&self, name: Name) -> Option<&'a Peer> {
        Some(&self.plan.peers[*self.owners.get(&name)?])
    }

    pub(crate) fn attack_of(&self, name: Name) -> Option<Attack> {
        self.owner(name)?.attack
    }

    /// A key as people should see it: with its owner's name, if it has one.
    pub(crate) fn label(&self, name: Name) -> String {
        match self.owners.get(&name) {
            Some(&owner) => format!("{} ({name})", self.plan.peers[owner].name),
            None => name.to_string(),
        }
    }

    /// Promise 5a, and that no honest peer's machine has left it out. Nobody must finish a patch that was withdrawn in time.
    pub(crate) fn judge_finishing(&self, out: &mut Breaches) {
        let deadline = self.plan.deadline_us as Time;
        let is_withdrawn = self.first_heard <= deadline;
        for (index, planned) in self.plan.peers.iter().enumerate() {
            let (conduct, arrival) = (self.conduct(index), planned.arrive_us as Time);
            if planned.honest() && conduct.is_none() && arrival + self.key_interval() < self.end {
                out.add(Promise::Record, index, arrival, "no timeline has it starting".into());
            }
            let what = match conduct.and_then(|conduct| conduct.saved) {
                _ if !planned.scored || is_withdrawn => continue,
                Some(saved) if saved <= deadline => continue,
                Some(saved) => format!("saved at {} s, after the deadline", seconds(saved)),
                None => "never saved the patch".into(),
            };
            out.add(Promise::Finishes, index, deadline.min(self.end), what);
        }
    }

    /// When a cut lay between these two hosts.
    fn cuts_between(&self, a: PeerIndex, b: PeerIndex) -> Spans {
        self.plan.cuts.iter().filter(|cut| cut.separates(a, b)).map(network::cut_span).collect()
    }

    pub(crate) fn key_interval(&self) -> Time {
        self.plan.key_interval_us as Time
    }

    fn in_intervals(&self, span: Time) -> f64 {
        span as f64 / self.key_interval() as f64
    }
}
