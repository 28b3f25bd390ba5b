//! Refusal of wrong clocks. No check rests on a clock, so this is policy, not safety.
//!
//! A peer is refused only when it is wrong however the delays fell, so slow or lying relays can
//! acquit it but never convict it.

mod poll;
mod reading;

use std::collections::BTreeMap;

use patchswarm_trust::{KeyRelease, Stamp};

use self::poll::Poll;
use self::reading::Reading;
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

#[derive(Default)]
pub(crate) struct Clock {
    /// The latest from each origin.
    readings: BTreeMap<u8, Reading>,
    /// At an origin, and only there.
    pub(crate) poll: Poll,
    /// Elsewhere: the furthest that each neighbour's wall clock has been ahead of our monotonic one.
    leads: BTreeMap<LinkId, i64>,
    alarms: Allowance,
    asked_again_at: Time,
    /// The low end of each origin's last reading, however old, and when one last fell below that.
    last_lows: BTreeMap<u8, i64>,
    set_back_at: Option<Time>,
    /// Each origin's last reading that another origin's bore out.
    anchors: BTreeMap<u8, Reading>,
    /// The least that the time was by both a stamp and our own clock, when they last agreed.
    agreed: Option<(i64, Time)>,
    /// The least that the time can be, and since when, if keys have shown that we stood still.
    floor: Option<(i64, Time)>,
    refused: bool,
    /// Our wall clock less our monotonic one, when last looked at.
    own: Option<i64>,
    /// When that jumped, until a stamp that was asked for since has come.
    stepped_at: Option<Time>,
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

    /// Whether the origins that we hear tell different times.
    pub(super) fn origins_disagree(&self, cx: &Context) -> bool {
        let current = self.readings.values().filter(|r| cx.now - r.at < cx.interval * 2);
        current.clone().any(|a| current.clone().any(|b| a.doubted != b.doubted || !a.fits(cx, b)))
    }

    /// Whether to ask again before the next key. A doubt mostly passes in a moment, and so does the
    /// queue that held a stamp up, but until we have asked again the wide reading acquits us.
    pub(crate) fn wants_new_reading(&mut self, cx: &Context) -> bool {
        let newest = self.readings.values().max_by_key(|reading| reading.at);
        let is_due = newest.is_some_and(|reading| {
            let is_unsure = reading.doubted || (!self.refused && reading.suggests_wrong(cx));
            is_unsure && cx.now - reading.at.max(self.asked_again_at) > cx.interval / 4
        });
        if is_due {
            self.asked_again_at = cx.now;
        }
        is_due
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

    /// Whether we go on trading, though a quarter of our neighbours tell another time.
    pub(crate) fn is_disputed(&self, cx: &Context) -> bool {
        let differs = |lead: &&i64| (**lead - own_ms(cx)).abs() > skew_ms(cx);
        !self.refused && 4 * self.leads.values().filter(differs).count() >= self.leads.len().max(1)
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.poll.unlinked(link);
        self.leads.remove(&link);
    }

    /// The origin signed at some time between `asked_at` and now.
    pub(super) fn stamped(&mut self, cx: &Context, stamp: &Stamp, asked_at: Time) {
        // The answer to an older seal has been held up, perhaps across a freeze.
        // And one that waited out a pause may be from an origin that has since learnt better.
        let is_overtaken = self.readings.values().any(|reading| reading.asked_at > asked_at);
        if is_overtaken || cx.now - asked_at > cx.interval * 2 {
            return;
        }
        let mut reading = Reading::new(cx, stamp, asked_at);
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
            let drift = drift_ms(cx, old.at);
            let (low, high) =
                (reading.low.max(old.low - drift), reading.high.min(old.high + drift));
            if low <= high && !reading.doubted {
                (reading.low, reading.high) = (low, high);
            }
        }
        self.floor = self.floor.filter(|&(_, since)| asked_at < since);
        self.agreed = self.agreed.filter(|&(least, _)| least <= reading.high);
        if !reading.doubted && reading.error(cx).abs() <= skew_ms(cx) {
            self.agreed = Some((reading.low.min(own_ms(cx)), cx.now));
        }
        self.readings.insert(stamp.chain.origin, reading);
        self.anchor(cx, stamp.chain.origin);
    }

    fn anchor(&mut self, cx: &Context, origin: u8) {
        let new = &self.readings[&origin];
        for (&other, old) in self.readings.iter().filter(|(other, _)| **other != origin) {
            if !new.doubted && !old.doubted && new.fits(cx, old) {
                self.anchors.extend([(origin, *new), (other, *old)]);
            }
        }
    }

    /// Keys are at least an interval apart, so each one dates itself from a stamp of its chain. A
    /// peer that thaws finds keys waiting, and need not find its way to an origin to know the time.
    pub(crate) fn disclosed(&mut self, cx: &Context, key: &KeyRelease) {
        let Some(reading) = self.readings.get(&key.chain.origin).filter(|r| r.key.0 == key.chain)
        else {
            return;
        };
        let passed = (cx.interval * key.index.saturating_sub(reading.key.1)).as_millis() as i64;
        let least = reading.earliest_ms + passed - passed / DRIFT_DIVISOR - cx.now.millis();
        // One that was refused before it froze stays so, until a stamp says otherwise.
        if least > reading.high + 2 * STEP_MIN_MS && (!self.refused || self.floor.is_some()) {
            let (floor, _) = self.floor.get_or_insert((i64::MIN, cx.now));
            *floor = (least - ROUNDING_MS).max(*floor);
        }
    }

    /// Says whether the verdict changed.
    pub(crate) fn judge(&mut self, cx: &mut Context) -> bool {
        if cx.role == Role::Origin {
            return self.poll.judge(cx);
        }
        let own = own_ms(cx);
        self.forget_old_readings(cx);
        let by_stamps = self.error_by_stamps(cx);
        self.floor = self.floor.filter(|&(_, since)| cx.now - since < cx.interval * READING_LIFE);
        let error = self.floor.map_or(by_stamps, |(floor, _)| (own - floor).min(0));
        if self.own.replace(own).is_some_and(|before| (own - before).abs() > STEP_MIN_MS) {
            self.stepped_at = Some(cx.now);
        }
        // A step may be the repair of a freeze, which our readings know nothing of.
        let stepped_at =
            self.stepped_at.filter(|&at| self.readings.values().all(|r| r.asked_at < at));
        self.stepped_at = stepped_at;
        let is_wary = self.set_back_at.is_some_and(|at| cx.now - at < cx.interval / 2);
        let may_begin = self.floor.is_some() || (stepped_at.is_none() && !is_wary);
        // A freeze only loses time, so a clock that goes back needs no stamp, however long ago the last.
        let behind = self.agreed.map_or(0, |(least, at)| own - least + drift_ms(cx, at));
        let (error, may_begin) =
            if behind < -skew_ms(cx) { (behind, true) } else { (error, may_begin) };
        let refused = error.abs() > skew_ms(cx) && (self.refused || may_begin);
        let changed = std::mem::replace(&mut self.refused, refused) != refused;
        if changed {
            cx.report(if refused { Event::Refused { error_ms: error } } else { Event::Admitted });
        }
        changed
    }

    /// Readings lapse together, or a wrong origin's might outlast the one that acquits us.
    fn forget_old_readings(&mut self, cx: &Context) {
        let (newest, life) = (self.newest_at(), cx.interval * READING_LIFE);
        self.readings.retain(|_, reading| cx.now - newest < life && newest - reading.at < life);
        // After a freeze, a reading from before it must not acquit us for long.
        let stands = |at| cx.now - at < cx.interval / SHAKEN_LIFE_DIVISOR;
        self.readings.retain(|_, reading| reading.shaken_at.is_none_or(stands));
    }

    fn newest_at(&self) -> Time {
        self.readings.values().map(|reading| reading.at).max().unwrap_or_default()
    }

    /// The least error that any origin's reading allows. Doubted ones count only if all are, and of
    /// origins that once agreed, one that has strayed since does not count against one that has not.
    fn error_by_stamps(&self, cx: &Context) -> i64 {
        let newest = self.newest_at();
        // A vague one has us ask twice in that time, so its origin is no longer among those we hear.
        let life = |r: &Reading| if r.is_vague(cx) { cx.interval / 2 } else { cx.interval * 2 };
        let current = self.readings.iter().filter(|(_, r)| newest - r.at < life(r));
        let errors = current.map(|(origin, reading)| {
            let anchor = self.anchors.get(origin);
            // Wrong neighbours may bear such an origin out, and make a right one doubt itself.
            let is_doubted = reading.doubted || anchor.is_some_and(|it| reading.is_behind(cx, it));
            // That never begins a refusal: after a freeze of ours, only the stale readings are steady.
            let is_steady = self.refused && anchor.is_some_and(|it| reading.fits(cx, it));
            // Liars choose one end of a doubted span, so its middle may only keep a refusal.
            let error = if self.refused { reading.error_by_ends(cx) } else { reading.error(cx) };
            ((is_doubted, !is_steady), error)
        });
        errors.min_by_key(|&(rank, error)| (rank, error.abs())).map_or(0, |(_, error)| error)
    }
}

/// Four clock readings, each cut to whole milliseconds, go into a verdict.
const ROUNDING_MS: i64 = 2;

/// How far two working clocks can have parted `since` then.
fn drift_ms(cx: &Context, since: Time) -> i64 {
    ROUNDING_MS + (cx.now - since).as_millis() as i64 / DRIFT_DIVISOR
}

/// Our wall clock, less our monotonic one.
fn own_ms(cx: &Context) -> i64 {
    signed(cx.wall_ms) - cx.now.millis()
}

fn skew_ms(cx: &Context) -> i64 {
    cx.manifest.terms().max_skew.as_millis() as i64
}

/// Clamped far from overflow, since neighbours choose the number.
fn signed(wall_ms: u64) -> i64 {
    wall_ms.min(1 << 56) as i64
}
