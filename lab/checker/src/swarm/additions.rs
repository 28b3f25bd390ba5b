//! The additions to promises 4a and 4c, for the cases that no protocol can satisfy. Each condition is
//! measured here, and only for a peer that is late by the plain rule.

use std::sync::OnceLock;

use patchswarm_scenario::PeerIndex;

use super::Swarm;
use super::islands::Islands;
use super::network::{meet_directly, nobody, widest_path};
use super::proofs::PROOF_BITS;
use crate::spans::{NEVER, Span, Spans, Time};
use crate::summary::{Expulsion, Name};

/// A culprit's key.
const NAME_BITS: f64 = 8.0 * 32.0;

pub(super) struct Additions<'a> {
    swarm: &'a Swarm<'a>,
    /// When each culprit that anybody shut out first delivered a bad block, in order.
    culprits: Vec<(Time, Name)>,
    /// For each peer, when it shut out each of those, in order.
    shut_out: Vec<OnceLock<Vec<Time>>>,
    /// The findable paths that pass no flooded downlink, if the harness saw any flooded.
    pub(super) unflooded: Option<Islands>,
}

impl<'a> Additions<'a> {
    pub(super) fn new(swarm: &'a Swarm<'a>, mut culprits: Vec<(Time, Name)>) -> Self {
        culprits.sort_unstable();
        let shut_out = Vec::from_iter(swarm.plan.peers.iter().map(|_| OnceLock::new()));
        let unflooded = swarm.honest().any(|(_, it)| it.life.flooded.start() != NEVER).then(|| {
            let mut present = swarm.present.clone();
            for (index, peer) in swarm.honest() {
                present[index] = present[index].minus(&peer.life.flooded);
            }
            Islands::of(swarm, &present).1
        });
        Self { swarm, culprits, shut_out, unflooded }
    }

    /// 4a: the time beyond one interval that the names of the outstanding culprits need on the peer's
    /// widest path from a witness, in a wait that began at `from`.
    pub(super) fn for_names(&self, peer: PeerIndex, from: Time, witnesses: &[PeerIndex]) -> Time {
        let (interval, lines) = (self.swarm.key_interval(), &self.swarm.plan.peers);
        let needs = |count: usize, mbit: f64| (count as f64 * NAME_BITS / mbit) as Time - interval;
        let slowest = lines.iter().map(|it| it.up_mbit).fold(lines[peer].down_mbit, f64::min);
        if needs(self.culprits.len(), slowest) <= 0 {
            return 0;
        }
        let shut_out = self.shut_out[peer].get_or_init(|| {
            let expulsions = &self.swarm.peers[&peer].conduct.expulsions;
            let first = |name| expulsions.get(name).map_or(NEVER, Expulsion::first);
            let mut times = Vec::from_iter(self.culprits.iter().map(|&(at, it)| first(it).max(at)));
            times.sort_unstable();
            times
        });
        let outstanding = |time: Time| {
            self.culprits.partition_point(|&(at, _)| at <= time)
                - shut_out.partition_point(|&at| at <= time)
        };
        let most = (0..=2).map(|passed| outstanding(from + passed * interval)).max().unwrap_or(0);
        self.widest_path(peer, from, witnesses).map_or(0, |mbit| needs(most, mbit).max(0))
    }

    /// 4c: when a peer that has only an origin's word is no witness for this one. That is from a lapse of
    /// its suspension, for as long as it has been linked to holders too briefly to fetch what it lacked.
    pub(super) fn after_lapses(
        &self,
        peer: PeerIndex,
        expulsion: &Expulsion,
        all: &[(PeerIndex, &Expulsion)],
    ) -> Spans {
        let (swarm, summary) = (self.swarm, self.swarm.peers[&peer]);
        let after_lapse = |&lapse: &Time| {
            let holders = swarm.allowed.company(all.iter().map(|&(by, it)| (by, it.held.clone())));
            let linked =
                holders.linked(peer).and(&Span::new(expulsion.suspended.start(), NEVER).into());
            let held_then = all.iter().filter(|(_, it)| it.held.contains(linked.start()));
            let holders = Vec::from_iter(held_then.map(|&(by, _)| by));
            let lacks = |it: &Expulsion| it.suspended.minus(&it.with_proof()).contains(lapse - 1);
            let lacked = summary.conduct.expulsions.iter().filter(|(_, it)| lacks(it)).count();
            let mbit = self.widest_path(peer, linked.start(), &holders);
            let transfers = mbit.map_or(0.0, |mbit| 2.0 * lacked as f64 * PROOF_BITS / mbit);
            let had_time_at = linked.when_total_is(2 * swarm.key_interval() + transfers as Time);
            summary.life.keeps(lapse).and(&Span::new(lapse, had_time_at).into())
        };
        expulsion.reprieves.iter().map(after_lapse).fold(Spans::default(), |all, it| all.or(&it))
    }

    /// In Mbit/s, at the plan's rates.
    fn widest_path(&self, peer: PeerIndex, time: Time, senders: &[PeerIndex]) -> Option<f64> {
        let (plan, is_present) =
            (self.swarm.plan, |&it: &PeerIndex| self.swarm.present[it].contains(time));
        let senders = senders.iter().copied().filter(is_present).filter(|&it| it != peer);
        let up_mbit = |sender: &PeerIndex| plan.peers[*sender].up_mbit;
        let fastest = senders.clone().max_by(|a, b| up_mbit(a).total_cmp(&up_mbit(b)))?;
        if meet_directly(plan, time, [fastest, peer]) {
            return Some(up_mbit(&fastest).min(plan.peers[peer].down_mbit));
        }
        let (mut present, mut sending) = (nobody(plan), nobody(plan));
        present.extend((0..plan.peers.len()).filter(is_present));
        sending.extend(senders);
        widest_path(plan, time, &present, &sending, peer)
    }
}
