//! Judges a peer's clock by the latest stamp from each origin.
//!
//! A clock is wrong only if all the most credible witnesses say so, however the delays fell. The
//! best is one whose clock a time service keeps. Any other origin is less credible if it doubts itself, has left the time that two origins last agreed on,
//! or has gone back from the time that it once shared with us. When our own clocks slip, the stamps in hand say nothing any more, except that time cannot
//! have gone back. That lower bound judges the clock until the next stamp comes.

use std::collections::BTreeMap;

use super::TimeBounds;
use super::slide::Slide;
use crate::{ChainId, KeyRelease, Stamp, Terms};

/// A seal's stamps count for this many key intervals, so that an origin that was wrong and has died
/// does not leave us refused for good.
const LIFE_INTERVALS: i64 = 8;

/// Once a later seal has been answered, it counts for an interval divided by this: long enough for
/// its own origin to answer too, and short enough that it cannot hide a freeze of ours.
const SUPERSEDED_DIVISOR: i64 = 3;

/// An answer that took more intervals than this may be from an origin that has since learnt better.
const DELAY_MAX: i64 = 2;

/// An origin that states so wide a span refuses no clock. The span starts at its own time.
const ANY_TIME: i64 = 1 << 56;

/// What the origins have lately said about the time. The caller verifies each stamp and key.
pub struct OriginTimes {
    interval: i64,
    skew: i64,
    /// Oldest first.
    readings: Vec<Reading>,
    /// The time that two origins last agreed on.
    agreed: Option<TimeBounds>,
    /// Each origin's last reading, if our clock agreed with it. Only its lower bound is used, which
    /// stays true even if our clocks stand still.
    floors: BTreeMap<u8, (Reading, TimeBounds)>,
    /// The least that the time can be, since keys last showed that our clocks had stood still.
    overslept: Option<TimeBounds>,
    /// The last time that each origin and our clock both told.
    shared: BTreeMap<u8, TimeBounds>,
    /// The latest time that each origin has shared with us while it was synchronised.
    synchronised: BTreeMap<u8, TimeBounds>,
    slides: BTreeMap<u8, Slide>,
    /// When each origin was first heard.
    met: BTreeMap<u8, i64>,
    /// Seals from before this were sent on clocks that have slipped since.
    slipped_at: i64,
}

/// How far an origin is believed, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Credit {
    Synchronised,
    Steady,
    MovedAhead,
    Doubted,
    FellBehind,
}

#[derive(Clone, Copy)]
struct Reading {
    chain: ChainId,
    /// The first key that was still secret.
    index: u32,
    /// From this stamp alone, and narrowed by those before it.
    raw: TimeBounds,
    bounds: TimeBounds,
    /// How wide a span it stated.
    span: i64,
    /// The origin's clock is in dispute, so the span covers both times.
    doubted: bool,
    is_synchronised: bool,
    asked: i64,
    took: i64,
    until: i64,
}

impl OriginTimes {
    /// None yet.
    pub fn new(terms: &Terms) -> Self {
        Self {
            interval: terms.key_interval.as_millis() as i64,
            skew: terms.max_skew.as_millis() as i64,
            readings: Vec::new(),
            agreed: None,
            floors: BTreeMap::new(),
            overslept: None,
            shared: BTreeMap::new(),
            synchronised: BTreeMap::new(),
            slides: BTreeMap::new(),
            met: BTreeMap::new(),
            slipped_at: 0,
        }
    }

    /// Takes the answer to a seal that was sent at `asked`, while our wall clock has the offset
    /// `own`. Says whether the origin's time has gone back, in which case it should hear ours.
    pub fn stamped(&mut self, stamp: &Stamp, asked: i64, now: i64, own: i64) -> bool {
        let is_same_origin = |old: &Reading| old.chain.origin == stamp.chain.origin;
        let is_overtaken = self.readings.iter().any(|old| is_same_origin(old) && old.asked > asked);
        if is_overtaken || asked < self.slipped_at || now - asked > self.interval * DELAY_MAX {
            return false;
        }
        let raw = TimeBounds::new([stamp.earliest_ms, stamp.latest_ms], asked, now);
        let span = stamp.latest_ms.saturating_sub(stamp.earliest_ms).min(ANY_TIME as u64) as i64;
        let doubted = span > self.skew;
        let (chain, mut bounds) = (stamp.chain, raw);
        let is_synchronised = stamp.word.is_synchronised;
        for old in self.readings.iter().filter(|old| old.is_synchronised || !is_synchronised) {
            if !doubted && !old.doubted {
                // Its word fades, or that of an origin that was wrong could be handed on for ever.
                let faded = self.skew * (asked - old.asked).abs() / (2 * self.interval);
                bounds = bounds.narrowed_by(old.bounds.widened(faded));
                if old.chain.origin != chain.origin && bounds.fits(old.bounds) {
                    self.agreed = Some(bounds);
                }
            }
        }
        // An origin that has lost time may have been frozen, and not know yet. So its last word stands.
        self.readings.retain(|old| !is_same_origin(old) || raw.is_behind(old.bounds));
        self.met.entry(chain.origin).or_insert(now);
        self.slides.entry(chain.origin).or_insert(Slide::new(raw, now)).follow(
            raw,
            now,
            self.interval,
        );
        let went_back = self.readings.iter().any(is_same_origin)
            || self.lent(chain.origin, now).any(|time| raw.is_behind(*time));

        let (took, until) = (now - asked, asked + self.interval * LIFE_INTERVALS);
        let reading = Reading {
            chain,
            index: stamp.index,
            raw,
            bounds,
            span,
            doubted,
            is_synchronised,
            asked,
            took,
            until,
        };
        self.readings.push(reading);
        let newest = self.readings.iter().map(|it| it.asked).fold(asked, i64::max);
        for old in self.readings.iter_mut().filter(|it| it.asked < newest) {
            old.until = old.until.min(now + self.interval / SUPERSEDED_DIVISOR);
        }
        self.remember(reading, now, own);
        went_back
    }

    /// Notes the times that an origin is held to from now on.
    fn remember(&mut self, reading: Reading, now: i64, own: i64) {
        let Reading { chain, raw, bounds, doubted, .. } = reading;
        if reading.is_synchronised && bounds.error(own).abs() <= self.skew {
            let time = self.synchronised.entry(chain.origin).or_insert(raw);
            if !raw.is_behind(*time) {
                *time = raw.narrowed_by(*time);
            }
        }
        self.floors.retain(|&origin, (_, floor)| origin != chain.origin && !raw.is_behind(*floor));
        if !doubted && bounds.error(own).abs() <= self.skew {
            self.floors.insert(chain.origin, (reading, raw));
            // A seal that waited out the origin's freeze fits both its old time and its new one.
            let earlier = self.lent(chain.origin, now).chain(self.shared.get(&chain.origin));
            let least = earlier.map(|old| old.low.min(own - self.skew)).max();
            if least.is_none_or(|least| raw.low >= least) {
                self.shared.insert(chain.origin, raw);
            }
        }
    }

    /// Keys are at least an interval apart, so counting them shows how much time has passed since a
    /// stamp. A peer that thaws finds keys waiting, and need not reach an origin to see what it lost.
    /// Says whether it has lost any, in which case its stamps and seals are void.
    pub fn disclosed(&mut self, key: &KeyRelease, now: i64) -> bool {
        let floor = self.floors.get_mut(&key.chain.origin).filter(|it| it.0.chain == key.chain);
        let Some((reading, floor)) = floor else { return false };
        let keys = i64::from(key.index.saturating_sub(reading.index));
        let least = reading.raw.after(keys.saturating_mul(self.interval).min(1 << 56), now);
        let has_slipped = floor.is_behind(least);
        if has_slipped {
            (*floor, self.overslept) = (least, Some(least));
            self.slipped(now, false);
        }
        has_slipped
    }

    /// Our wall clock has been stepped, which may be the repair of a freeze that the stamps in hand
    /// know nothing of. So they may `keep` a refusal going, but must not begin one.
    pub fn slipped(&mut self, now: i64, keep: bool) {
        self.slipped_at = now;
        self.readings.retain(|_| keep);
    }

    /// Whether every origin that we hear keeps falling behind us, and yet trusts its own clock.
    pub fn all_slide_back(&self) -> bool {
        let slides = |it: &Reading| !it.doubted && self.slides[&it.chain.origin].goes_on();
        !self.readings.is_empty() && self.readings.iter().all(slides)
    }

    /// Whether our clock has agreed with an origin, which is then held to that time.
    pub fn has_shared_a_time(&self) -> bool {
        !self.shared.is_empty()
    }

    /// Whether a time service keeps the clock of an origin that we hear.
    pub fn any_is_synchronised(&self) -> bool {
        self.readings.iter().any(|it| it.is_synchronised)
    }

    /// Our monotonic clock runs fast, so the times that were carried forward on it are wrong.
    pub fn forget_earlier_times(&mut self) {
        self.agreed = None;
        self.shared.clear();
        self.synchronised.clear();
    }

    /// The least that a wall clock with the offset `own` is ahead by, or behind by if negative.
    pub fn error(&mut self, now: i64, own: i64) -> i64 {
        self.readings.retain(|reading| now < reading.until);
        let testimony = self.readings.iter().map(|reading| self.weigh(reading, now, own));
        let best = testimony.min_by_key(|&(rank, error)| (rank, error.abs())).map(|it| it.1);
        let floors = self.floors.values().map(|(_, floor)| floor.at_time(now).error(own).min(0));
        best.or(floors.min()).unwrap_or(0)
    }

    /// How far a witness is believed, and the error that it sees in our clock.
    fn weigh(&self, reading: &Reading, now: i64, own: i64) -> (Credit, i64) {
        let error = reading.error(own, self.skew);
        // It refuses nobody, but stands in no other origin's way for a time that it does not name.
        if reading.span == ANY_TIME {
            return (
                if error.abs() <= self.skew { Credit::Doubted } else { Credit::FellBehind },
                0,
            );
        }
        // No step or freeze of our own clocks makes an origin's seem to go back.
        let origin = reading.chain.origin;
        let earlier = match reading.is_synchronised {
            true => [self.synchronised.get(&origin), None],
            false => [self.agreed.as_ref(), self.shared.get(&origin)],
        };
        let earlier = earlier.into_iter().flatten().chain(self.lent(origin, now));
        let left = earlier.filter(|time| reading.bounds.is_behind(**time));
        if let Some(by_old_time) = left.map(|time| time.error(own)).reduce(nearer) {
            return (Credit::FellBehind, nearer(error, by_old_time));
        }
        match self.agreed {
            // If it seems to have leapt ahead, we were frozen. A step would have cost it its mark.
            _ if reading.is_synchronised => (Credit::Synchronised, error),
            _ if reading.doubted => (Credit::Doubted, error),
            Some(agreed) if !reading.bounds.fits(agreed) => (Credit::MovedAhead, error),
            _ => (Credit::Steady, error),
        }
    }

    /// An origin that we have only just met may have only just thawed. Until it has had the time to
    /// find out, it is held to the times that we shared with the others.
    fn lent(&self, origin: u8, now: i64) -> impl Iterator<Item = &TimeBounds> {
        let is_new = self.met.get(&origin).is_some_and(|at| now - at < self.interval * 3 / 4);
        self.shared.values().filter(move |_| is_new)
    }

    /// The offset to set a clock by. Only an origin that trusts its own clock can give one, and only
    /// by a stamp so prompt and narrow that nobody can have moved its middle by more than the allowed skew.
    pub fn true_offset(&mut self, now: i64) -> Option<i64> {
        let prompt =
            self.readings.iter().filter(|it| !it.doubted && it.took + it.span <= 2 * self.skew);
        let offset = prompt.min_by_key(|it| (self.weigh(it, now, 0).0, it.took))?.bounds.middle();
        (self.error(now, offset).abs() <= self.skew).then_some(offset)
    }

    /// Whether an origin that doubts itself names the time of a clock with the offset `own`.
    /// That counts for nothing beside a synchronised origin, or for a clock that is known to have stood still.
    pub fn fits_a_doubted_span(&self, now: i64, own: i64) -> bool {
        self.overslept.is_none_or(|least| least.at_time(now).error(own) >= -self.skew)
            && self.readings.iter().all(|it| self.weigh(it, now, own).0 != Credit::Synchronised)
            && self
                .readings
                .iter()
                .any(|it| it.doubted && it.error(own, self.skew).abs() <= self.skew)
    }

    /// Whether a clock with the offset `own` tells the time that two origins last agreed on, if any.
    pub fn fits_agreed_time(&self, own: i64) -> bool {
        self.agreed.is_none_or(|agreed| agreed.error(own).abs() <= self.skew)
    }

    /// Whether the newest stamp is doubted, or would refuse this offset if it took as long each way.
    pub fn is_unsure(&self, own: Option<i64>) -> bool {
        let suggests_wrong =
            |it: &Reading| own.is_some_and(|own| (own - it.raw.middle()).abs() > self.skew);
        self.readings.last().is_some_and(|it| it.doubted || suggests_wrong(it))
    }

    /// How many stamps count, and how many of them are from origins that trust their own clocks.
    pub fn count(&self) -> (usize, usize) {
        (self.readings.len(), self.readings.iter().filter(|it| !it.doubted).count())
    }

    /// Whether two origins that trust their own clocks tell different times.
    pub fn conflict(&self) -> bool {
        let firm = || self.readings.iter().filter(|it| !it.doubted);
        firm().any(|a| firm().any(|b| a.chain.origin != b.chain.origin && !a.bounds.fits(b.bounds)))
    }
}

impl Reading {
    /// The truth lies near one end of a doubted span, never in its middle: it is the origin's own
    /// time, or within the allowed skew of its neighbours'.
    fn error(&self, own: i64, skew: i64) -> i64 {
        let (mut early, mut late, reach) = (self.bounds, self.bounds, 2 * skew + self.took);
        early.high = early.high.min(early.low + reach);
        late.low = late.low.max(late.high - reach);
        nearer(early.error(own), late.error(own))
    }
}

fn nearer(a: i64, b: i64) -> i64 {
    std::cmp::min_by_key(a, b, |error| error.abs())
}
