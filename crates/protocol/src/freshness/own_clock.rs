//! Whether an origin has reason to doubt its machine's clock.
//!
//! Many right clocks have no time service, as in most containers, and wrong clocks must be refused there
//! too. So a clock is believed until the origin sees it stepped. Neighbours' clocks decide nothing, nor
//! do a ledger's dates, which are only some other machine's clock.

use super::clock::STEP_MIN_MS;
use crate::Time;
use crate::context::Context;

/// Two working clocks part by less than the time that passes, divided by this.
pub(super) const DRIFT_DIVISOR: u64 = 1000;

#[derive(Default)]
pub(super) struct OwnClock {
    /// The wall clock less the monotonic one, but for steps, and when drift was last allowed for.
    steady_offset: Option<(i64, Time)>,
    pub(super) doubted_since: Option<Time>,
}

impl OwnClock {
    /// A clock that is vouched for is right, whatever steps have led there.
    pub(super) fn set_checked(&mut self, cx: &Context, is_checked: bool) {
        if is_checked {
            self.steady_offset = Some((cx.clock_offset(), cx.now));
        }
    }

    pub(super) fn judge(&mut self, cx: &Context) {
        let is_stepped = self.step_ms(cx).abs() > STEP_MIN_MS.max(cx.skew_ms() / 2);
        self.doubted_since = self.doubted_since.or(Some(cx.now)).filter(|_| is_stepped);
    }

    /// How far the wall clock has moved against the monotonic one, beyond any drift.
    fn step_ms(&mut self, cx: &Context) -> i64 {
        let offset = cx.clock_offset();
        let (steady, at) = self.steady_offset.get_or_insert((offset, cx.now));
        let drift_ms = ((cx.now - *at).as_millis() as u64 / DRIFT_DIVISOR) as i64;
        if drift_ms > 0 {
            (*steady, *at) = (offset.clamp(*steady - drift_ms, *steady + drift_ms), cx.now);
        }
        offset - *steady
    }
}
