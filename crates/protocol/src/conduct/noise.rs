//! One budget for all that a neighbour sends besides blocks. Messages that come to nothing are cheap
//! to ignore, but they fill a slow downlink, so a neighbour that overspends is banned.
//!
//! A message costs its length ([`Message::cost`]). The budget grows with time, with the answers that
//! our own messages invite ([`Message::answer_len`]), and with each culprit that there is to talk about.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::Conduct;
use crate::Time;
use crate::time::Allowance;
#[cfg(doc)]
use crate::wire::Message;

/// Bytes that a neighbour may send unasked in an interval, or in this time if that is shorter.
/// Twice as many may pile up while we are paused.
const BYTES_PER_PERIOD: usize = 48 << 10;
const PERIOD_MAX: Duration = Duration::from_secs(2);

/// So many more for each generation, since ranks and requests for pages grow with the patch.
const BYTES_PER_GENERATION: usize = 64;

/// An honest neighbour may name each culprit five times: in two logs, as news, in asking for its
/// proof, and in saying that it lacks it.
const BYTES_PER_CULPRIT: usize = 5 * size_of::<PeerId>();

/// In a mass conviction, names reach a source before their proofs do. This is twice a launch's.
const SOURCE_CREDIT: usize = 1 << 20;

/// More than a forwarder is ever owed in tag pages. Credit beyond this is not saved up.
const CREDIT_MAX: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Budget {
    allowance: Allowance,
    credit: usize,
    /// How much of what every neighbour is granted has been added to `credit`.
    granted: usize,
}

/// What a neighbour may send, whatever we have asked it for.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub(crate) generations: u32,
    pub(crate) culprits: u32,
    pub(crate) is_source: bool,
}

impl Conduct {
    /// We have sent this peer something that it may answer with so many bytes.
    pub(crate) fn invite(&mut self, peer: PeerId, bytes: usize) {
        let credit = &mut self.record(peer).noise.credit;
        *credit = CREDIT_MAX.min(*credit + bytes);
    }

    /// Says whether the peer can afford so many bytes.
    pub(crate) fn charge(&mut self, now: Time, peer: PeerId, bytes: usize, terms: Terms) -> bool {
        let period = self.interval.min(PERIOD_MAX);
        let rate = BYTES_PER_PERIOD + BYTES_PER_GENERATION * terms.generations as usize;
        let Budget { allowance, credit, granted } = &mut self.record(peer).noise;
        // However large a block is, one or two late suspects in a period are no flood.
        let span = period.mul_f64((bytes as f64 / rate as f64).min(0.5));
        if allowance.spend(now, span, period * 2) {
            return true;
        }
        let due = terms.culprits as usize * BYTES_PER_CULPRIT
            + usize::from(terms.is_source) * SOURCE_CREDIT;
        *credit += due.saturating_sub(std::mem::replace(granted, due.max(*granted)));
        credit.checked_sub(bytes).map(|rest| *credit = rest).is_some()
    }
}
