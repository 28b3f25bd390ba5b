//! Refusal of wrong clocks. No check rests on a clock, so this is policy, not safety.
//!
//! A peer is refused only when it is wrong however the delays fell, so slow or lying relays can
//! acquit it but never convict it. Likewise an origin's neighbours can only widen its claim.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::Stamp;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::{Event, LinkId, Role, Time};

/// A reading counts for this many intervals. A machine that has slept, or an origin that was
/// wrong and has died, must not leave us refused for good.
const READING_LIFE: u32 = 8;

/// A shaken reading counts for an interval divided by this.
const SHAKEN_LIFE_DIVISOR: u32 = 8;

/// Two working clocks part by less than the time that passes, divided by this.
const DRIFT_DIVISOR: i64 = 1000;

/// A smaller jump of the wall clock is only the delay between reading the two clocks.
const STEP_MIN_MS: i64 = 50;

/// An origin's own clock counts as this many neighbours', so that one or two cannot outvote it.
const OWN_VOTES: usize = 2;

/// A node judges its clock at every tick, so a gap longer than this is never just idleness.
const STALL_MIN: Duration = Duration::from_millis(200);

/// Time enough to read the messages that queued up during a stall.
const BACKLOG: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Clock {
    /// The latest from each origin.
    readings: BTreeMap<u8, Reading>,
    /// At an origin: each neighbour's wall clock, less our monotonic one.
    votes: BTreeMap<LinkId, (Role, i64)>,
    /// At an origin: when we last ran, and until when we read what waited out a stall.
    ran_at: Time,
    backlog_until: Time,
    /// At an origin: whether they outvote us.
    doubted: bool,
    /// Elsewhere: the furthest that each neighbour's wall clock has been ahead of our monotonic one.
    leads: BTreeMap<LinkId, i64>,
    alarms: Allowance,
    /// The low end of each origin's last reading, however old, and when one last fell below that.
    last_lows: BTreeMap<u8, i64>,
    set_back_at: Option<Time>,
    refused: bool,
    /// Our wall clock less our monotonic one, when last looked at.
    own: Option<i64>,
    /// When that jumped, until a stamp that was asked for since has come.
    stepped_at: Option<Time>,
}

/// Bounds on the true time, less our monotonic clock, so that a step in our wall clock shows at once.
struct Reading {
    low: i64,
    high: i64,
    /// The origin's own neighbours disagree with it.
    doubted: bool,
    asked_at: Time,
    at: Time,
    /// Another origin's time has leapt ahead since, as it would if our clocks had stood still.
    shaken_at: Option<Time>,
}

impl Clock {
    /// Never at an origin, which goes on serving whatever its clock says.
    pub(crate) fn is_refused(&self) -> bool {
        self.refused
    }

    /// Whether our wall clock has just been stepped, so that we need a new reading.
    pub(crate) fn just_stepped(&self, cx: &Context) -> bool {
        self.stepped_at == Some(cx.now)
    }

    /// Whether an origin's time has just gone back, so that it should hear ours.
    pub(crate) fn just_set_back(&self, cx: &Context) -> bool {
        self.set_back_at == Some(cx.now)
    }

    /// Whether we hear only origins that doubt themselves, and so refuse nobody, or are refused
    /// on one origin's word alone, while there is another to ask.
    pub(crate) fn wants_second_opinion(&self, cx: &Context) -> bool {
        let current = || self.readings.values().filter(|r| cx.now - r.at < cx.interval * 2);
        (1..cx.manifest.terms().origins.len()).contains(&current().count())
            && (current().all(|reading| reading.doubted)
                || (self.refused && current().count() == 1))
    }

    pub(crate) fn is_checked(&self) -> bool {
        !self.readings.is_empty()
    }

    /// Whether a neighbour's clock has leapt ahead of ours, as it would if ours had stood still.
    /// Only a stamp can tell, and a liar gets us to ask for no more than two an interval.
    pub(crate) fn may_have_frozen(&mut self, cx: &Context, link: LinkId, wall_ms: u64) -> bool {
        let lead = signed(wall_ms) - cx.now.millis();
        // The greatest is the one that was least delayed.
        let most = self.leads.entry(link).or_insert(lead);
        let leap = lead - std::mem::replace(most, lead.max(*most));
        leap > 2 * STEP_MIN_MS && self.alarms.take(cx.now, 2, cx.interval)
    }

    pub(crate) fn heard(&mut self, cx: &Context, link: LinkId, role: Role, wall_ms: u64) {
        if cx.role != Role::Origin {
            return;
        }
        self.notice_stall(cx);
        // A vote that waited for us looks behind by as much, and would stand if its sender paused.
        if cx.now >= self.backlog_until || !self.votes.contains_key(&link) {
            self.votes.insert(link, (role, signed(wall_ms) - cx.now.millis()));
        }
    }

    fn notice_stall(&mut self, cx: &Context) {
        let gap = cx.now - std::mem::replace(&mut self.ran_at, cx.now);
        if gap > cx.manifest.terms().max_skew.max(STALL_MIN) {
            self.backlog_until = cx.now + BACKLOG;
        }
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.votes.remove(&link);
        self.leads.remove(&link);
    }

    /// At an origin: the span that the true time lies in, if either we are right or the neighbours
    /// that outvote us are within the allowed skew.
    pub(super) fn claim(&self, cx: &Context) -> (u64, u64) {
        let Some(median) = self.outvoted_by(cx) else { return (cx.wall_ms, cx.wall_ms) };
        let theirs = |margin: i64| (median + cx.now.millis() + margin).max(0) as u64;
        (cx.wall_ms.min(theirs(-skew_ms(cx))), cx.wall_ms.max(theirs(skew_ms(cx))))
    }

    /// The origin signed at some time between `asked_at` and now.
    pub(super) fn stamped(&mut self, cx: &Context, stamp: &Stamp, asked_at: Time) {
        // The answer to an older seal has been held up, perhaps across a freeze.
        if self.readings.values().any(|reading| reading.asked_at > asked_at) {
            return;
        }
        let (earliest, latest) = (signed(stamp.earliest_ms), signed(stamp.latest_ms));
        let mut reading = Reading {
            low: earliest - cx.now.millis() - ROUNDING_MS,
            high: latest - asked_at.millis() + ROUNDING_MS,
            doubted: latest - earliest > skew_ms(cx),
            asked_at,
            at: cx.now,
            shaken_at: None,
        };
        // An origin that was itself frozen jumps back, and one stepped forward is doubted.
        let leaps_from = |old: &Reading| reading.low > old.high && !reading.doubted;
        let leapt = match self.readings.get(&stamp.chain.origin) {
            Some(old) => leaps_from(old),
            None => self.readings.values().filter(|old| old.asked_at < asked_at).any(leaps_from),
        };
        if leapt {
            for old in self.readings.values_mut() {
                old.shaken_at.get_or_insert(cx.now);
            }
        }
        // Nothing that befalls our own clocks sets an origin's time back. It has been frozen, and
        // will know as soon as its neighbours have spoken.
        let latest_before = self.last_lows.insert(stamp.chain.origin, reading.low);
        if latest_before.is_some_and(|low| reading.high + 2 * STEP_MIN_MS < low) {
            self.set_back_at = Some(cx.now);
        }
        // A stamp that was held up allows almost any clock, which is no reason to end a refusal.
        for old in self.readings.values().filter(|old| self.refused && !old.doubted) {
            let drift = ROUNDING_MS + (cx.now - old.at).as_millis() as i64 / DRIFT_DIVISOR;
            let (low, high) =
                (reading.low.max(old.low - drift), reading.high.min(old.high + drift));
            if low <= high && !reading.doubted {
                (reading.low, reading.high) = (low, high);
            }
        }
        self.readings.insert(stamp.chain.origin, reading);
    }

    /// Says whether the verdict changed.
    pub(crate) fn judge(&mut self, cx: &mut Context) -> bool {
        let own = signed(cx.wall_ms) - cx.now.millis();
        if cx.role == Role::Origin {
            self.notice_stall(cx);
            let error = self.outvoted_by(cx).map(|median| own - median);
            let changed = std::mem::replace(&mut self.doubted, error.is_some()) != self.doubted;
            if changed {
                cx.report(error.map_or(Event::Admitted, |error_ms| Event::Doubted { error_ms }));
            }
            return changed;
        }
        let error = self.error_by_stamps(cx, own);
        if self.own.replace(own).is_some_and(|before| (own - before).abs() > STEP_MIN_MS) {
            self.stepped_at = Some(cx.now);
        }
        // A step may be the repair of a freeze, which our readings know nothing of.
        let stepped_at =
            self.stepped_at.filter(|&at| self.readings.values().all(|r| r.asked_at < at));
        self.stepped_at = stepped_at;
        let is_wary = self.set_back_at.is_some_and(|at| cx.now - at < cx.interval / 2);
        let may_begin = stepped_at.is_none() && !is_wary;
        let refused = error.abs() > skew_ms(cx) && (self.refused || may_begin);
        let changed = std::mem::replace(&mut self.refused, refused) != refused;
        if changed {
            cx.report(if refused { Event::Refused { error_ms: error } } else { Event::Admitted });
        }
        changed
    }

    /// The median of all votes, if ours is too far from it and no better witness bears us out.
    /// Anyone can be a player, so another origin, or most of our seeders, outweigh them all.
    fn outvoted_by(&self, cx: &Context) -> Option<i64> {
        let own = signed(cx.wall_ms) - cx.now.millis();
        let agrees = |vote: i64| (vote - own).abs() <= skew_ms(cx);
        let of = |wanted| self.votes.values().filter(move |&&(role, _)| role == wanted);
        let agreeing = |role| of(role).filter(|&&(_, vote)| agrees(vote)).count();
        if agreeing(Role::Origin) > 0 || 2 * agreeing(Role::Seeder) > of(Role::Seeder).count() {
            return None;
        }
        let votes = self.votes.values().map(|&(_, vote)| vote);
        let mut votes: Vec<i64> = votes.chain([own; OWN_VOTES]).collect();
        votes.sort_unstable();
        let median = own.clamp(votes[(votes.len() - 1) / 2], votes[votes.len() / 2]);
        (!agrees(median)).then_some(median)
    }

    /// The least error that any origin's reading allows. Doubted ones count only if all are.
    fn error_by_stamps(&mut self, cx: &Context, own: i64) -> i64 {
        self.readings.retain(|_, reading| cx.now - reading.at < cx.interval * READING_LIFE);
        // After a freeze, a reading from before it must not acquit us for long.
        let stands = |at| cx.now - at < cx.interval / SHAKEN_LIFE_DIVISOR;
        self.readings.retain(|_, reading| reading.shaken_at.is_none_or(stands));
        let newest = self.readings.values().map(|reading| reading.at).max().unwrap_or_default();
        let current =
            self.readings.values().filter(|reading| newest - reading.at < cx.interval * 2);
        let errors = current.map(|r| (r.doubted, own - own.clamp(r.low, r.high.max(r.low))));
        errors.min_by_key(|&(doubted, error)| (doubted, error.abs())).map_or(0, |(_, error)| error)
    }
}

/// Four clock readings, each cut to whole milliseconds, go into a verdict.
const ROUNDING_MS: i64 = 2;

fn skew_ms(cx: &Context) -> i64 {
    cx.manifest.terms().max_skew.as_millis() as i64
}

/// Clamped far from overflow, since neighbours choose the number.
fn signed(wall_ms: u64) -> i64 {
    wall_ms.min(1 << 56) as i64
}
