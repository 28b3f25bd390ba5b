//! What whole blocks cost the neighbours that bring them as suspects.
//!
//! One that leads to a conviction is free. Any other could be sent again without end: a case can be
//! pushed out by others and opened anew, and a block that failed under a rotten tag page is good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use patchswarm_trust::PeerId;

use super::accusations::time_per_suspect;
use crate::context::Context;
use crate::time::Allowance;

/// Suspects that have convicted nobody, beyond which a neighbour is asked for no more, and beyond
/// which they cost it their length. It may have been asked for all that it accuses, in between.
const FRUITLESS_MAX: (u32, u32) = (32, 192);

/// So many are forgiven in an interval.
const FORGIVEN_PER_INTERVAL: u32 = 8;

/// Suspects pile up once passing them on would take so many intervals, and at most so many count.
const BEHIND_INTERVALS: (u32, u32) = (1, 4);

/// Suspects that are remembered, for a conviction to clear them.
const PENDING_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Suspects {
    /// By sender. One is forgotten once its debt has passed.
    debts: BTreeMap<PeerId, Allowance>,
    /// The senders and signers of the latest.
    pending: VecDeque<(PeerId, PeerId)>,
    /// How long we would need to pass on all that we cannot judge.
    to_pass_on: Allowance,
}

impl Suspects {
    pub(crate) fn may_ask(&self, cx: &Context, sender: &PeerId) -> bool {
        self.debts.get(sender).is_none_or(|it| it.debt(cx.now) < price(cx) * FRUITLESS_MAX.0)
    }

    /// One has come whose generation we lack.
    pub(crate) fn forwarding(&mut self, cx: &Context) {
        self.to_pass_on.charge(cx.now, time_per_suspect(cx));
        self.to_pass_on.forgive_beyond(cx.now, cx.interval * BEHIND_INTERVALS.1);
    }

    /// Whether more have come than our uplink passes on. Further ones would only fill our downlink.
    pub(crate) fn are_piling_up(&self, cx: &Context) -> bool {
        self.to_pass_on.debt(cx.now) > cx.interval * BEHIND_INTERVALS.0
    }

    /// Says whether this one is free.
    pub(crate) fn received(&mut self, cx: &Context, sender: PeerId, signer: PeerId) -> bool {
        self.pending.drain(..self.pending.len().saturating_sub(PENDING_MAX - 1));
        self.pending.push_back((sender, signer));
        self.debts.entry(sender).or_default().spend(cx.now, price(cx), price(cx) * FRUITLESS_MAX.1)
    }

    /// Clears one suspect of each sender's, since one was enough.
    pub(crate) fn convicted(&mut self, cx: &Context, culprit: PeerId) {
        let of_culprit = self.pending.iter().filter(|it| it.1 == culprit);
        for sender in BTreeSet::from_iter(of_culprit.map(|it| it.0)) {
            self.debts.entry(sender).and_modify(|it| it.give_back(cx.now, price(cx)));
        }
        self.pending.retain(|it| it.1 != culprit);
    }

    pub(crate) fn tick(&mut self, cx: &Context) {
        self.debts.retain(|_, it| !it.debt(cx.now).is_zero());
    }
}

fn price(cx: &Context) -> Duration {
    cx.interval / FORGIVEN_PER_INTERVAL
}
