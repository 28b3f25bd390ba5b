//! How much a player may take from the sources that the studio pays for: origins, seeders, relays
//! and web mirrors. They give only what other players leave it short of.
//!
//! `journal/the-bill.md` has the measurements behind the figures.

use std::time::Duration;

use crate::context::Context;
use crate::{Afterwards, Goal, Time};

/// The part of the patch that is due grows with this power of the time. A straight line would pay
/// for early dips that the swarm makes up by itself. A higher power needs faster sources at the end.
const CURVE: f64 = 1.15;

/// A player counts on this part of its best rate, or of its line's speed, for catching up.
const CATCH_UP: f64 = 0.9;

/// A download may be this far behind its least rate before a mirror helps, since a swarm starts
/// slowly and delivers in bursts. Origins and seeders help halfway. If there are mirrors, they also keep
/// it this far ahead of the mirrors' schedule, or by the second figure's part of a short one.
const SLACK: (Duration, u32) = (Duration::from_secs(5), 20);

/// Other players take this long to be found and to begin, so a schedule starts only then, or after
/// this part of a short time.
const START: (Duration, u32) = (Duration::from_secs(1), 40);

/// The studio's least speed asks at most this part of a full line, which no mirror would make faster.
const LEAST_SPEED_OF_LINE: f64 = 0.8;

/// A download makes up at most so many times the [`SLACK`] of that speed, so a mirror stops soon after the swarm is back.
const LEAST_SPEED_SLACKS: f64 = 4.0;

/// A deadline is planned to be met early by one part in so many of the time. The studio pays for what
/// players could have sent meanwhile.
const EARLY_PARTS: f64 = 100.0;

/// It is early by at least so many seconds, or by one part in the second figure of a short time.
const EARLY_MIN: (f64, f64) = (3.0, 40.0);

/// Blocks from peers come a second or two after they are due, however short the time is, as it may be after a
/// restart. So peers aim to end at least so many seconds early, or by one part in the second figure of the time.
const PEERS_EARLY_MIN: (f64, f64) = (4.5, 3.0);

/// What a save takes besides its hashing, which the driver has timed.
const SAVE_S: f64 = 1.0;

/// A longer deadline is none, and could overflow a time.
const DEADLINE_MAX: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// A signed deadline is planned for anew if the date has jumped by this much, as it does in a sleep.
const JUMP_MIN: Duration = Duration::from_secs(1);

/// Stated waits must fit their message however far off a deadline is.
const WHOLE_MAX_S: f64 = 7.0 * 24.0 * 3600.0;

/// A download that should end at a set time. Any unit of data will do, and times are seconds.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// What was missing at the start.
    pub amount: f64,
    /// From the start until the last block should be here.
    pub span: f64,
}

impl Schedule {
    /// The span for a download whose last byte must be here within so many `seconds`.
    pub fn span_for(seconds: f64) -> f64 {
        let early = (seconds / EARLY_PARTS).max(EARLY_MIN.0.min(seconds / EARLY_MIN.1));
        (seconds - early - SAVE_S).max(0.0)
    }

    /// How much of what is `missing` paid sources should give now. It is negative while the
    /// download is ahead, and infinite once the time is up.
    ///
    /// The download falls behind a straight line only as far as it could make up at `best_rate`,
    /// the most that its downlink has been seen to carry.
    pub fn shortfall(self, elapsed: f64, missing: f64, best_rate: f64) -> f64 {
        if elapsed >= self.span {
            return f64::INFINITY;
        }
        let part = elapsed.max(0.0) / self.span.max(f64::MIN_POSITIVE);
        let [straight, curved] = [part, part.powf(CURVE)].map(|due| self.amount * (1.0 - due));
        missing - (best_rate * CATCH_UP * (self.span - elapsed)).min(curved).max(straight)
    }

    /// How much of what is `missing` a `line` of this speed could not be counted on to bring in time.
    /// The best second's rate overrates a line, since blocks that share it end in bursts.
    fn beyond_the_line(self, elapsed: f64, missing: f64, line: f64) -> f64 {
        missing - line * CATCH_UP * (self.span - elapsed)
    }
}

/// The factor for the wait that a player states, if it has had `own` seconds from its start until a
/// deadline that was set `whole` seconds ahead. Senders even out stated waits, so with it all finish
/// together. Otherwise the first to come would finish first, and take their uplinks away.
pub fn urgency(own: f64, whole: f64) -> f64 {
    whole.min(WHOLE_MAX_S) / own
}

/// [`urgency`] for a player that has `waited` so long, or 1 if the publisher's deadline is not ahead.
pub(crate) fn own_urgency(cx: &Context, waited: Duration) -> f64 {
    let left = time_to_deadline(cx).filter(|it| !it.is_zero());
    left.zip(cx.manifest.terms().deadline).map_or(1.0, |(left, deadline)| {
        let whole = Duration::from_millis(deadline.due_ms.saturating_sub(deadline.set_ms));
        urgency((waited + left).as_secs_f64(), whole.max(left).as_secs_f64())
    })
}

pub(super) fn time_to_deadline(cx: &Context) -> Option<Duration> {
    Some(Duration::from_millis(
        cx.manifest.terms().deadline?.due_ms.saturating_sub(cx.corrected_ms()),
    ))
}

/// How many bytes a download is behind a steady rate.
#[derive(Default)]
pub(super) struct Debt {
    bytes: f64,
    /// When that was worked out, and how many were missing then.
    last: Option<(Time, f64)>,
}

impl Debt {
    /// It stays between zero and `most`, so that a quick past excuses no slow present.
    pub(super) fn advance(&mut self, now: Time, missing: f64, rate: f64, most: f64) -> f64 {
        if let Some((then, missing_then)) = self.last.replace((now, missing)) {
            let more = rate * (now - then).as_secs_f64() - (missing_then - missing);
            self.bytes = (self.bytes + more).clamp(0.0, most);
        }
        self.bytes
    }
}

/// The bytes by which a download falls short of its pace. They are negative while it is ahead.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Shortfall {
    /// For origins, seeders and relays to make up.
    pub(super) for_peers: f64,
    /// What even they have left. A mirror goes last, since it gives only whole generations.
    pub(super) for_mirrors: f64,
    /// What is behind by more than the [`SLACK`]. Mirrors may wait longer than that, but only since peers aim early.
    pub(super) beyond_slack: f64,
}

/// What a downlink is known to carry, in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct Downlink {
    /// The most that any second has brought.
    pub(super) best_rate: f64,
    /// Its speed by the transport, once it has been full.
    pub(super) line: Option<f64>,
}

/// One download's pace: the launcher's goal and the publisher's deadline, whichever asks for more.
#[derive(Default)]
pub(crate) struct Pace {
    own_deadline: Option<Time>,
    signed_deadline: Option<Time>,
    afterwards: Afterwards,
    pub(crate) has_mirrors: bool,
    /// In bytes a second.
    least_rate: Option<(f64, Debt)>,
    plan: Option<Plan>,
    /// The studio's least speed in bytes a second, or 0, and how far behind that the download is.
    pub(crate) least_speed: f64,
    behind: Debt,
}

/// Where a download stood when it was given its deadline.
#[derive(Clone, Copy)]
struct Plan {
    deadline: Time,
    made_at: Time,
    missing: f64,
}

impl Pace {
    pub(crate) fn set_goal(&mut self, now: Time, goal: Goal) {
        self.own_deadline = goal.deadline.filter(|&it| it < DEADLINE_MAX).map(|it| now + it);
        self.least_rate = goal.least_rate.map(|bits| (bits as f64 / 8.0, Debt::default()));
        self.plan = None;
    }

    /// The schedule keeps its start and moves its end, so what is behind stays behind.
    pub(crate) fn set_afterwards(&mut self, afterwards: Afterwards) {
        self.afterwards = afterwards;
    }

    /// Takes the time that is `left` until the publisher's deadline. One that has passed before we
    /// hear of it is none, or all latecomers would turn to the mirrors.
    pub(super) fn set_signed(&mut self, now: Time, left: Option<Duration>) {
        let deadline = left.filter(|&it| it < DEADLINE_MAX).map(|it| now + it);
        let is_same = |old: Time, new: Time| (new - old.max(now)).max(old - new) < JUMP_MIN;
        self.signed_deadline = match (self.signed_deadline, deadline) {
            (Some(old), Some(new)) if is_same(old, new) => Some(old),
            _ => deadline.filter(|&it| it > now),
        };
    }

    /// Starts again from whatever is missing next. That is for when the figure was not yet true, or
    /// when the download has stood still through no fault of its sources.
    pub(crate) fn restart(&mut self) {
        (self.plan, self.behind) = (None, Debt::default());
        self.least_rate.iter_mut().for_each(|(_, debt)| *debt = Debt::default());
    }

    /// The bytes for mirrors to make up, in a download with no pace. Unlike a pace, the studio's least speed holds no
    /// source back. The `line` is what the downlink is known to carry at most.
    pub(super) fn below_least_speed(&mut self, now: Time, missing: f64, line: Option<f64>) -> f64 {
        let rate = self.least_speed.min(line.unwrap_or(f64::MAX) * LEAST_SPEED_OF_LINE);
        let slack = rate * SLACK.0.as_secs_f64();
        let most = if rate > 0.0 { (missing + slack).min(slack * LEAST_SPEED_SLACKS) } else { 0.0 };
        (self.behind.advance(now, missing, rate, most) - slack).max(0.0)
    }

    /// `None` if there is no pace. So many bytes are `missing`.
    pub(super) fn shortfall(
        &mut self,
        now: Time,
        missing: f64,
        downlink: Downlink,
    ) -> Option<Shortfall> {
        let by_deadline = self.by_deadline(now, missing, downlink);
        let by_rate = self.least_rate.as_mut().map(|(rate, debt)| {
            let slack = *rate * SLACK.0.as_secs_f64();
            let debt = debt.advance(now, missing, *rate, missing + slack);
            let beyond_slack = debt - slack;
            Shortfall { for_peers: debt - slack / 2.0, for_mirrors: beyond_slack, beyond_slack }
        });
        by_deadline.into_iter().chain(by_rate).reduce(|a, b| Shortfall {
            for_peers: a.for_peers.max(b.for_peers),
            for_mirrors: a.for_mirrors.max(b.for_mirrors),
            beyond_slack: a.beyond_slack.max(b.beyond_slack),
        })
    }

    fn by_deadline(&mut self, now: Time, missing: f64, downlink: Downlink) -> Option<Shortfall> {
        let deadline = self.own_deadline.into_iter().chain(self.signed_deadline).min()?;
        self.plan.take_if(|plan| plan.deadline != deadline);
        let plan = *self.plan.get_or_insert(Plan { deadline, made_at: now, missing });
        let all = plan.missing + self.afterwards.bytes as f64;
        let time = (deadline - plan.made_at).mul_f64(plan.missing / all.max(f64::MIN_POSITIVE));
        let time = time.saturating_sub(self.afterwards.time);
        let seconds = time.as_secs_f64();
        let span = Schedule::span_for(seconds);
        let lag = SLACK.0.min(time / SLACK.1).as_secs_f64().min(span);
        let start = START.0.min(time / START.1);
        let for_peers = (seconds - PEERS_EARLY_MIN.0.min(seconds / PEERS_EARLY_MIN.1)).min(span);
        let lead = (span - for_peers).max(if self.has_mirrors { lag } else { 0.0 });
        let span = span - start.as_secs_f64() - lead;
        let schedule = Schedule { amount: plan.missing, span };
        let elapsed = (now - (plan.made_at + start)).as_secs_f64();
        let at = |lag| schedule.shortfall(elapsed - lag, missing, downlink.best_rate);
        // A line that must be nearly full to the end can make up nothing, so it does not start slowly.
        let by_line = downlink.line.map(|line| schedule.beyond_the_line(elapsed, missing, line));
        Some(Shortfall {
            for_peers: by_line.into_iter().fold(at(0.0), f64::max),
            for_mirrors: at(lag.max(lead)),
            beyond_slack: at(lag),
        })
    }
}

#[cfg(test)]
mod tests;
