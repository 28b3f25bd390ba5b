//! A player's or seeder's verdict on its own clock. No check of a block rests on a clock.
//!
//! The origins' stamps bound the true time, in [`OriginTimes`], however their delays fell. So a slow link, a
//! lying forwarder or an overloaded machine can leave a wrong clock unnoticed for a while, but never makes
//! a right one look wrong.

use patchswarm_trust::{KeyRelease, OriginTimes, Stamp};

use super::NeighbourClocks;
use crate::context::Context;
use crate::{ClockPolicy, Event, Time};

/// A smaller jump of the wall clock is only the delay between reading the two clocks.
pub(super) const STEP_MIN_MS: i64 = 50;

/// While the verdict is open, a peer asks for a stamp so many times in an interval.
const ASKS_PER_INTERVAL: u32 = 4;

pub(crate) struct Clock {
    origins: OriginTimes,
    pub(crate) policy: ClockPolicy,
    refused_at: Option<Time>,
    /// The system's wall clock less the monotonic one, when last looked at.
    system_offset: i64,
    /// Whether a stamp has come since the start, or since the last step.
    is_checked: bool,
    /// Since when every stamp has abstained.
    abstained_at: Option<Time>,
    /// Those stamps span an interval, so they were not merely signed in haste.
    is_outage: bool,
    /// When to ask for another stamp, if the last has left the verdict open. Only a stamp sets this, so a
    /// queue of stamps does not lengthen itself.
    ask_at: Option<Time>,
    /// Our clocks have slipped, so we need a stamp at once.
    must_ask: bool,
}

impl Clock {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            origins: OriginTimes::new(cx.manifest.terms()),
            policy: ClockPolicy::Strict,
            refused_at: None,
            system_offset: cx.clock_offset(),
            is_checked: false,
            abstained_at: None,
            is_outage: false,
            ask_at: None,
            must_ask: false,
        }
    }

    /// Never at an origin, which gets no stamps.
    pub(crate) fn is_refused(&self) -> bool {
        self.refused_at.is_some()
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.is_checked
    }

    /// Whether more origins should hear our challenges, and our children all their answers.
    pub(crate) fn wants_all_origins(&self, cx: &Context) -> bool {
        self.origins.disagree(cx.now.millis()) || self.hears_only_abstentions(cx)
    }

    /// Whether to dial an origin that we have not heard. Many clocks are wrong and soon corrected, and
    /// an outage of time servers strikes everyone, so neither is reason enough by itself.
    pub(crate) fn wants_another_origin(&self, cx: &Context, neighbours: &NeighbourClocks) -> bool {
        let stays_refused = self.refused_at.is_some_and(|at| cx.now - at > cx.interval / 2);
        (stays_refused && self.lacks_second_opinion(cx))
            || (self.hears_only_abstentions(cx) && neighbours.dispute_ours(cx))
    }

    /// When the clock next needs looking after. That is all the time while it is refused.
    pub(crate) fn due_at(&self) -> Option<Time> {
        if self.must_ask || self.is_refused() { Some(Time::ZERO) } else { self.ask_at }
    }

    /// Whether to ask for a stamp before the next key.
    pub(crate) fn wants_stamp(&mut self, cx: &Context) -> bool {
        let is_due = self.ask_at.take_if(|at| *at <= cx.now).is_some();
        std::mem::take(&mut self.must_ask)
            || (is_due && (!self.is_refused() || self.policy != ClockPolicy::Strict))
    }

    /// The origin's time servers were read at some moment between `asked_at` and now.
    pub(super) fn stamped(&mut self, cx: &mut Context, stamp: &Stamp, asked_at: Time) {
        self.notice_step(cx);
        let now = cx.now.millis();
        let tells_the_time = self.origins.stamped(stamp, asked_at.millis(), now);
        let is_open = !tells_the_time || !self.origins.is_likely_right(cx.clock_offset(), now);
        self.ask_at = is_open.then(|| asked_at + cx.interval / ASKS_PER_INTERVAL);
        self.is_checked = true;
        // A first abstention mostly means that a key fell due while the origin was asking.
        self.must_ask |= stamp.abstains() && self.abstained_at.is_none();
        self.abstained_at = self.abstained_at.or(Some(cx.now)).filter(|_| stamp.abstains());
        self.is_outage = self.abstained_at.is_some_and(|at| cx.now - at >= cx.interval);
    }

    pub(crate) fn disclosed(&mut self, cx: &Context, key: &KeyRelease) {
        self.must_ask |= self.origins.disclosed(key, cx.now.millis());
    }

    /// Says whether the verdict changed.
    pub(crate) fn judge(&mut self, cx: &mut Context) -> bool {
        let (was_refused, now) = (self.is_refused(), cx.now.millis());
        self.notice_step(cx);
        self.origins.expire(now);
        if self.origins.disagree(now) {
            correct(cx, 0);
        }
        self.refuse_or_admit(cx);
        if let Some(offset) = self.corrected_offset(cx) {
            correct(cx, offset - self.system_offset);
            self.refuse_or_admit(cx);
        }
        was_refused != self.is_refused()
    }

    fn refuse_or_admit(&mut self, cx: &mut Context) {
        let error_ms = self.origins.error(cx.clock_offset(), cx.now.millis());
        let is_wrong = error_ms.abs() > cx.skew_ms();
        if is_wrong != self.is_refused() {
            self.refused_at = is_wrong.then_some(cx.now);
            cx.report(if is_wrong { Event::Refused { error_ms } } else { Event::Admitted });
        }
    }

    /// A second origin gets the time to disagree first.
    fn corrected_offset(&self, cx: &Context) -> Option<i64> {
        let refused_at = self.refused_at.filter(|_| self.policy != ClockPolicy::Strict)?;
        let has_waited = cx.now - refused_at >= cx.interval / ASKS_PER_INTERVAL;
        let told = self.origins.true_offset(cx.now.millis());
        told.filter(|_| has_waited || !self.lacks_second_opinion(cx))
            .or_else(|| self.offset_in_an_outage(cx))
    }

    /// While origins only abstain, a slow clock is refused by their lower bound and would wait for the
    /// outage to end. Raising it to that bound can only bring it nearer to the true time.
    fn offset_in_an_outage(&self, cx: &Context) -> Option<i64> {
        self.origins.least_offset(cx.now.millis()).filter(|_| self.is_outage)
    }

    fn lacks_second_opinion(&self, cx: &Context) -> bool {
        let since = cx.now.millis() - 2 * cx.interval.as_millis() as i64;
        self.origins.heard_since(since) < cx.manifest.terms().origins.len().min(2)
    }

    fn hears_only_abstentions(&self, cx: &Context) -> bool {
        self.abstained_at.is_some_and(|at| cx.now - at > cx.interval / 8)
    }

    fn notice_step(&mut self, cx: &mut Context) {
        let offset = cx.clock_offset() - cx.correction_ms;
        if (offset - std::mem::replace(&mut self.system_offset, offset)).abs() > STEP_MIN_MS {
            // The system's clock has probably been put right.
            correct(cx, 0);
            self.origins.stepped(cx.now.millis(), self.is_refused());
            (self.must_ask, self.is_checked) = (true, false);
        }
    }
}

fn correct(cx: &mut Context, by_ms: i64) {
    if std::mem::replace(&mut cx.correction_ms, by_ms) != by_ms {
        cx.report(Event::Corrected { by_ms });
    }
}
