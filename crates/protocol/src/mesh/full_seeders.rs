//! When to call seeders again, once they have been full.
//!
//! Seeders may have fewer places than there are players, and a place that comes free goes to whoever
//! calls next. So the players who need one most call most often. A seeder takes nobody's word for
//! that need, so a liar gains nothing that it could not have by calling.

use std::time::Duration;

use crate::Time;
use crate::context::Context;

/// The pause doubles with each refusal, up to this many of them.
const REFUSALS_MAX: u32 = 8;

/// While the downlink has room, the pause is at most one part in so many of the wait so far. That is
/// what a free place can cost by going unnoticed, and a download of any length makes few calls.
const WAIT_PER_PAUSE: f64 = 16.0;

/// Where a download stands whose downlink has room.
#[derive(Clone, Copy)]
pub(crate) struct Shortage {
    pub(crate) waited: Duration,
    /// The share of an uplink that its expected wait earns it, where 1 is the usual.
    pub(crate) share: f64,
}

#[derive(Default)]
pub(super) struct FullSeeders {
    /// How often one has turned us away or pushed us out, and when one last did.
    refusals: u32,
    refused_at: Time,
}

impl FullSeeders {
    pub(super) fn refused(&mut self, cx: &Context) {
        (self.refusals, self.refused_at) = (REFUSALS_MAX.min(self.refusals + 1), cx.now);
    }

    /// Whether a peer that has places at `held` seeders may call another.
    ///
    /// One full seeder is chance. Several mean that seeders are scarce, and that calling more would
    /// only cost them handshakes. But they empty as players finish, who take their uplinks with them.
    pub(super) fn may_call(&self, cx: &Context, shortage: Option<Shortage>, held: usize) -> bool {
        let most = shortage.map_or(Duration::MAX, |Shortage { waited, share }| {
            waited.mul_f64((held + 1).pow(2) as f64 / share / WAIT_PER_PAUSE)
        });
        cx.now - self.refused_at >= most.min(cx.interval * ((1 << self.refusals) / 4))
    }

    /// Whether the download is so short of a place that a seeder which was full is soon worth another call.
    pub(super) fn is_pressing(&self, shortage: Option<Shortage>) -> bool {
        self.refusals > 0 && shortage.is_some_and(|it| it.share > 2.0)
    }
}
