//! The part of one direction of our line that proofs may take before collecting stops.

use std::time::Duration;

use crate::context::Context;
use crate::time::Allowance;

/// Collecting takes one byte for so many that the line carries in blocks.
const LINE_PER_SHARE: usize = 32;

/// About the length of a proof.
pub(super) const PROOF_LEN: usize = 3 << 10;

/// However few blocks move, one proof may in this time. That is 5% of the slowest uplink.
const GAP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Share {
    allowance: Allowance,
    /// Bytes of blocks that the line has lately carried in an interval.
    carried: usize,
}

impl Share {
    pub(super) fn set_carried(&mut self, cx: &Context, blocks: u32) {
        self.carried = blocks as usize * cx.block_cost;
    }

    /// A proof has crossed the line.
    pub(super) fn charge(&mut self, cx: &Context) {
        self.allowance.charge(cx.now, self.gap(cx));
        self.allowance.forgive_beyond(cx.now, cx.interval.max(GAP_MAX) * 2);
    }

    /// How many more proofs fit in the next half interval.
    pub(super) fn room(&self, cx: &Context) -> usize {
        let left = (cx.interval / 2).saturating_sub(self.allowance.debt(cx.now));
        left.div_duration_f64(self.gap(cx)).ceil() as usize
    }

    /// The time in which the share earns one proof.
    pub(super) fn gap(&self, cx: &Context) -> Duration {
        let proofs = self.carried / (LINE_PER_SHARE * PROOF_LEN);
        cx.interval.checked_div(proofs as u32).map_or(GAP_MAX, |gap| gap.min(GAP_MAX))
    }
}
