//! Giving proofs to those who collect them. They take turns, so asking more often gains nothing.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::PeerId;

use super::{PROOF_LEN, Proofs};
use crate::context::Context;
use crate::justice::Culprits;
use crate::time::Allowance;
use crate::{LinkId, Output, Time};

/// However busy the uplink, collectors may have one proof in this time. That is 5% of the slowest.
const TRICKLE: Duration = Duration::from_secs(1);

/// Proofs in an interval that an idle uplink sends besides. A collector can pretend that
/// each has come at once.
const SPARE_PER_INTERVAL: u32 = 16;

/// All who hear of a culprit ask at once. So one part in so many of the uplink is saved up for
/// them, over so many intervals. That makes a burst of an eighth of an interval.
const SAVED: (u32, u32) = (64, 8);

/// The same at a source with no block to send. It may have the only copy when its word goes out.
const SAVED_AT_SOURCE: (u32, u32) = (8, 1);

#[derive(Default)]
pub(super) struct Collectors {
    /// The latest wish of each, in the order of their turns.
    wishes: VecDeque<(LinkId, PeerId)>,
    trickle: Allowance,
    last_sent: Option<(LinkId, PeerId)>,
    spare: Allowance,
    saved: Allowance,
    pub(super) is_uplink_busy: bool,
    /// Until then proofs that are waited for may be on the line, so it has nothing to spare.
    needed_until: Time,
}

impl Collectors {
    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.wishes.retain(|wish| wish.0 != link);
    }

    /// One of so many `neighbours` is sent a proof that it waits for. That uses up the trickle, but
    /// only its `own_part` of it.
    pub(super) fn yield_to(&mut self, cx: &Context, own_part: &mut Allowance, neighbours: usize) {
        self.needed_until = cx.now + cx.interval / 2;
        if own_part.spend(cx.now, TRICKLE * neighbours as u32, cx.interval) {
            self.trickle.charge(cx.now, TRICKLE);
        }
    }

    pub(super) fn serve(&mut self, cx: &mut Context) {
        while !self.wishes.is_empty()
            && (self.trickle.take(cx.now, 1, TRICKLE) || self.spend_savings(cx, 1))
            && let Some((link, name)) = self.wishes.pop_front()
        {
            self.send(cx, link, name);
        }
    }

    /// A proof that is waited for may overdraw the savings, so it is never put off for collectors' sake.
    pub(super) fn spend_ahead(&mut self, cx: &Context) -> bool {
        self.spend_savings(cx, 2)
    }

    fn spend_savings(&mut self, cx: &Context, times: u32) -> bool {
        let Some(time) = cx.upload_time(PROOF_LEN) else { return false };
        let is_free = cx.is_source() && !self.is_uplink_busy;
        let (parts, intervals) = if is_free { SAVED_AT_SOURCE } else { SAVED };
        self.saved.spend(cx.now, time * parts, cx.interval * intervals * times)
    }

    fn send(&mut self, cx: &mut Context, link: LinkId, name: PeerId) {
        self.last_sent = Some((link, name));
        cx.outputs.push_back(Output::SendProof(link, name));
    }
}

impl Proofs {
    /// A neighbour collects these proofs. It may have the first of them that we hold.
    pub(crate) fn wished_for(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        names: &[PeerId],
        culprits: &Culprits,
    ) {
        let Some(&name) = names.iter().find(|it| culprits.is_proven(it)) else { return };
        let collectors = &mut self.collectors;
        let is_idle = !collectors.is_uplink_busy
            && self.to_send.is_empty()
            && cx.now >= collectors.needed_until;
        // The last proof has crossed, so the next makes no queue on however slow a line.
        let has_crossed = collectors.last_sent.is_some_and(|(to, last)| to == link && last != name);
        if has_crossed && is_idle && collectors.spare.take(cx.now, SPARE_PER_INTERVAL, cx.interval)
        {
            return collectors.send(cx, link, name);
        }
        match collectors.wishes.iter_mut().find(|old| old.0 == link) {
            Some(old) => old.1 = name,
            None => collectors.wishes.push_back((link, name)),
        }
    }
}
