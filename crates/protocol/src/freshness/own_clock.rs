//! Whether an origin has reason to doubt its machine's clock.
//!
//! Many right clocks have no time service, as in most containers, and wrong clocks must be refused there
//! too. So a clock that nothing vouches for is believed until the origin sees it stepped, or the ledger
//! speaks against it. Neighbours' clocks decide nothing.

use patchswarm_trust::Ledger;

use super::clock::STEP_MIN_MS;
use crate::Time;
use crate::context::Context;

/// Two working clocks part by less than the time that passes, divided by this.
pub(super) const DRIFT_DIVISOR: u64 = 1000;

#[derive(Default)]
pub(super) struct OwnClock {
    /// Neither a time service nor our time servers vouch for it.
    is_unchecked: bool,
    /// The wall clock less the monotonic one, but for steps, and when drift was last allowed for.
    steady_offset: Option<(i64, Time)>,
    /// When our ledger was signed or renewed, and since when we have held it.
    ledger: Option<(u64, Time)>,
    pub(super) doubted_since: Option<Time>,
}

impl OwnClock {
    /// A clock that is vouched for is right, whatever steps have led there.
    pub(super) fn set_checked(&mut self, cx: &Context, is_checked: bool) {
        self.is_unchecked = !is_checked;
        if is_checked {
            self.steady_offset = Some((cx.clock_offset(), cx.now));
        }
    }

    pub(super) fn judge(&mut self, cx: &Context, ledger: Option<&Ledger>) {
        let renewed_ms = ledger.map(Ledger::renewed_ms);
        if self.ledger.map(|(ms, _)| ms) != renewed_ms {
            self.ledger = renewed_ms.map(|ms| (ms, cx.now));
        }
        let is_stepped = self.step_ms(cx).abs() > STEP_MIN_MS.max(cx.skew_ms() / 2);
        self.is_unchecked |= is_stepped;
        let is_doubted =
            is_stepped || (self.is_unchecked && ledger.is_some_and(|it| self.conflicts(cx, it)));
        self.doubted_since = self.doubted_since.or(Some(cx.now)).filter(|_| is_doubted);
    }

    /// The Unix time by which channels expire, unless it is simply the wall clock's. A channel has surely
    /// expired once we have held its ledger for all of its term.
    pub(super) fn cautious_time(&self, cx: &Context) -> Option<u64> {
        let (renewed_ms, since) = self.ledger.filter(|_| self.is_unchecked)?;
        Some(renewed_ms.saturating_add((cx.now - since).as_millis() as u64).min(cx.wall_ms))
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

    /// Whether the ledger comes from the wall clock's future, or that clock alone expires a channel.
    fn conflicts(&self, cx: &Context, ledger: &Ledger) -> bool {
        let sure_ms = self.cautious_time(cx).unwrap_or(cx.wall_ms);
        let is_in_question =
            |name| ledger.has_expired(name, cx.wall_ms) && !ledger.has_expired(name, sure_ms);
        cx.wall_ms.saturating_add_signed(cx.skew_ms()) < ledger.renewed_ms()
            || ledger.channels().any(|(name, _)| is_in_question(name))
    }
}
