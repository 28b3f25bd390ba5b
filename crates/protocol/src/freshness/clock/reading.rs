//! What one stamp says of the time.

use patchswarm_trust::{ChainId, Stamp};

use super::{ROUNDING_MS, STEP_MIN_MS, drift_ms, own_ms, signed, skew_ms};
use crate::Time;
use crate::context::Context;

/// Bounds on the true time, less our monotonic clock, so that a step in our wall clock shows at once.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub(super) low: i64,
    pub(super) high: i64,
    /// The origin's own neighbours disagree with it.
    pub(super) doubted: bool,
    /// The key that was still secret, and the earliest that the origin can have said so.
    pub(super) key: (ChainId, u32),
    pub(super) earliest_ms: i64,
    pub(super) asked_at: Time,
    pub(super) at: Time,
    /// Another origin's time has leapt ahead since, as it would if our clocks had stood still.
    pub(super) shaken_at: Option<Time>,
}

impl Reading {
    /// The origin signed at some time between `asked_at` and now.
    pub(super) fn new(cx: &Context, stamp: &Stamp, asked_at: Time) -> Self {
        let (earliest, latest) = (signed(stamp.earliest_ms), signed(stamp.latest_ms));
        Self {
            low: earliest - cx.now.millis() - ROUNDING_MS,
            high: latest - asked_at.millis() + ROUNDING_MS,
            doubted: latest - earliest > skew_ms(cx),
            key: (stamp.chain, stamp.index),
            earliest_ms: earliest,
            asked_at,
            at: cx.now,
            shaken_at: None,
        }
    }

    /// The least error of our clock that it allows.
    pub(super) fn error(&self, cx: &Context) -> i64 {
        let own = own_ms(cx);
        own - own.clamp(self.low, self.high.max(self.low))
    }

    /// The same, knowing that the truth lies at one end of a doubted span and never in its middle:
    /// it is the origin's own time, or its neighbours', give or take their errors.
    pub(super) fn error_by_ends(&self, cx: &Context) -> i64 {
        let reach = 4 * skew_ms(cx) + (self.at - self.asked_at).as_millis() as i64;
        let early = Self { high: self.high.min(self.low + reach), ..*self }.error(cx);
        let late = Self { low: self.low.max(self.high - reach), ..*self }.error(cx);
        std::cmp::min_by_key(early, late, |error| error.abs())
    }

    /// Whether our clock is out of bounds if the stamp took as long each way.
    pub(super) fn suggests_wrong(&self, cx: &Context) -> bool {
        (own_ms(cx) - self.low.midpoint(self.high)).abs() > skew_ms(cx)
    }

    /// Whether it acquits us only by having been held up.
    pub(super) fn is_vague(&self, cx: &Context) -> bool {
        !self.doubted && self.suggests_wrong(cx) && self.error(cx).abs() <= skew_ms(cx)
    }

    /// Whether the clock that gave the `earlier` reading could have given this one too.
    pub(super) fn fits(&self, cx: &Context, earlier: &Self) -> bool {
        self.low <= earlier.high + margin_ms(cx, earlier) && !self.is_behind(cx, earlier)
    }

    /// Whether that clock has lost time since. Nothing that befalls our own can make it seem so.
    pub(super) fn is_behind(&self, cx: &Context, earlier: &Self) -> bool {
        self.high + margin_ms(cx, earlier) < earlier.low
    }
}

fn margin_ms(cx: &Context, earlier: &Reading) -> i64 {
    2 * STEP_MIN_MS + drift_ms(cx, earlier.at)
}
