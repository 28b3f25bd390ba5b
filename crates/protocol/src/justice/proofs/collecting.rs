//! A player collects the proofs that nobody is waiting for, so that no later partition or lost disk
//! can make it let a culprit in again.
//!
//! Both ends give this a small share of their lines, and every other proof comes out of that share
//! first. A request is only a wish: nothing is owed, queued or searched for on its account.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::PeerId;
use rand::seq::IteratorRandom;

use super::Proofs;
use crate::context::Context;
use crate::justice::Culprits;
use crate::time::Allowance;
use crate::wire::Message;
use crate::{LinkId, Output, Time};

/// A player collects until it holds so many proofs: a whole launch's, in 50 MB. Where tickets are
/// free, so are proofs, and they must not fill its disk.
const COLLECTED_MAX: usize = 16_384;

/// Collecting takes one byte for so many that the line carries in blocks.
const LINE_PER_SHARE: usize = 32;

/// About the length of a proof.
const PROOF_LEN: usize = 3 << 10;

/// However few blocks move, one proof may in this time. That is 5% of the slowest uplink.
const GAP_MAX: Duration = Duration::from_secs(1);

/// Intervals for which a listed culprit's proof is left alone, while those who need it get it.
const REST_INTERVALS: u32 = 2;

/// The most proofs in one request, of which there are two in an interval.
const WISHES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Collection {
    /// Listed culprits whose proofs we may lack, and since when we have not asked for each.
    lacked: VecDeque<(Time, PeerId)>,
    ask_at: Time,
    pub(super) downlink: Share,
    pub(super) uplink: Share,
}

/// The part of one direction of our line that proofs may take before collecting stops.
#[derive(Default)]
pub(super) struct Share {
    allowance: Allowance,
    /// Bytes of blocks that the line has lately carried in an interval.
    carried: usize,
}

impl Share {
    /// A proof has crossed the line. One that we receive counts only if it is new, or a neighbour
    /// could use up the share by repeating it.
    pub(super) fn charge(&mut self, cx: &Context) {
        self.allowance.charge(cx.now, self.gap(cx));
        self.allowance.forgive_beyond(cx.now, cx.interval.max(GAP_MAX) * 2);
    }

    /// How many more proofs fit in the next half interval.
    fn room(&self, cx: &Context) -> usize {
        let left = (cx.interval / 2).saturating_sub(self.allowance.debt(cx.now));
        left.div_duration_f64(self.gap(cx)).ceil() as usize
    }

    fn gap(&self, cx: &Context) -> Duration {
        let proofs = self.carried / (LINE_PER_SHARE * PROOF_LEN);
        cx.interval.checked_div(proofs as u32).map_or(GAP_MAX, |gap| gap.min(GAP_MAX))
    }
}

impl Collection {
    pub(super) fn listed(&mut self, cx: &Context, names: &[PeerId]) {
        let room = COLLECTED_MAX - self.lacked.len();
        self.lacked.extend(names.iter().take(room).map(|&name| (cx.now, name)));
    }
}

impl Proofs {
    /// Asks a neighbour for some of the proofs that we lack. Those that it does not send come up
    /// again later, for another. Our downlink has lately carried so many `blocks` in an interval.
    pub(crate) fn collect(&mut self, cx: &mut Context, culprits: &Culprits, blocks: u32) {
        let Collection { lacked, ask_at, downlink, .. } = &mut self.collection;
        downlink.carried = blocks as usize * cx.block_cost;
        if lacked.is_empty() || cx.now < *ask_at || culprits.count_proven() >= COLLECTED_MAX {
            return;
        }
        *ask_at = cx.now + cx.jitter(cx.interval / 2);
        let Some(&link) = self.links.keys().choose(&mut cx.rng) else { return };
        let mut names = Vec::new();
        while names.len() < downlink.room(cx).min(WISHES_MAX)
            && let Some(&(since, name)) = lacked.front()
            && cx.now - since >= cx.interval * REST_INTERVALS
        {
            lacked.pop_front();
            if !culprits.is_proven(&name) {
                // It may be on its way for an interval.
                lacked.push_back((cx.now, name));
                names.extend((!self.wanted.contains_key(&name)).then_some(name));
            }
        }
        if !names.is_empty() {
            cx.send(link, Message::CollectProofs(names));
        }
    }

    /// A neighbour collects these proofs. Our uplink has lately carried so many `blocks` in an interval.
    pub(crate) fn wished_for(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        names: &[PeerId],
        culprits: &Culprits,
        blocks: u32,
    ) {
        let uplink = &mut self.collection.uplink;
        uplink.carried = blocks as usize * cx.block_cost;
        let room = if self.to_send.is_empty() { uplink.room(cx).min(WISHES_MAX) } else { 0 };
        for &name in names.iter().filter(|name| culprits.is_proven(name)).take(room) {
            uplink.charge(cx);
            cx.outputs.push_back(Output::SendProof(link, name));
        }
    }
}
