//! The true time, as the origins' stamps and keys bound it.
//!
//! Stamps that overlap narrow one pair of bounds. A stamp that overlaps none begins another pair: either
//! our clocks have stood still, or an origin is wrong. A pair lasts only while its origins keep answering,
//! and a clock is wrong only if every pair says so.

use std::collections::BTreeMap;

use super::TimeBounds;
use super::bounds::DRIFT_DIVISOR;
use crate::{ChainId, KeyRelease, Stamp, Terms};

/// Once a later challenge has been answered, other bounds last for an interval divided by this: long
/// enough for their own origins to answer too, and short enough that they cannot hide a freeze of ours.
const SUPERSEDED_DIVISOR: i64 = 8;

/// After this many intervals an upper bound yields to any other, since a freeze of ours makes it false.
const UPPER_LIFE_INTERVALS: i64 = 2;

/// What the origins have said about the time. The caller verifies each stamp and key.
pub struct OriginTimes {
    interval: i64,
    skew: i64,
    claims: Vec<Claim>,
    /// Each origin's last stamp that told the time.
    last: BTreeMap<u8, LastStamp>,
    /// Challenges from before this were sent on clocks that may have stood still since.
    slipped_at: i64,
    /// When the upper bounds from before a step go, unless a later stamp comes first.
    uppers_end_at: Option<i64>,
}

/// One time, and the origins that tell it.
struct Claim {
    bounds: TimeBounds,
    /// A bit for each origin, by its index.
    origins: u32,
    /// When the newest challenge that it answers was sent.
    asked: i64,
    expires_at: Option<i64>,
}

struct LastStamp {
    chain: ChainId,
    /// The first key that was still secret.
    index: u32,
    earliest_ms: u64,
    asked: i64,
}

impl OriginTimes {
    /// None yet.
    pub fn new(terms: &Terms) -> Self {
        Self {
            interval: terms.key_interval.as_millis() as i64,
            skew: terms.max_skew.as_millis() as i64,
            claims: Vec::new(),
            last: BTreeMap::new(),
            slipped_at: 0,
            uppers_end_at: None,
        }
    }

    /// Takes the answer to a challenge that was sent at `asked`, and says whether it gave an upper bound.
    pub fn stamped(&mut self, stamp: &Stamp, asked: i64, now: i64) -> bool {
        let Stamp { chain, index, earliest_ms, latest_ms, .. } = *stamp;
        let is_overtaken = self.last.get(&chain.origin).is_some_and(|last| last.asked > asked);
        let bounds = if stamp.abstains() || is_overtaken || asked < self.slipped_at {
            TimeBounds::at_least(earliest_ms, now)
        } else {
            self.end_uppers_by(i64::MAX);
            self.last.insert(chain.origin, LastStamp { chain, index, earliest_ms, asked });
            TimeBounds::new([earliest_ms, latest_ms], asked, now)
        };
        if !is_overtaken {
            self.learn(chain.origin, bounds, asked, now);
        }
        bounds.upper_age(now).is_some()
    }

    /// Keys are at least an interval apart, so counting them shows how much time has passed since a
    /// stamp. A peer that thaws finds keys waiting, and need not reach an origin to see what it lost.
    /// Says whether it has lost any, in which case the challenges on their way are void.
    pub fn disclosed(&mut self, key: &KeyRelease, now: i64) -> bool {
        let origin = key.chain.origin;
        let last =
            self.last.get(&origin).filter(|it| it.chain == key.chain && it.index < key.index);
        let Some(last) = last else { return false };
        let passed = i64::from(key.index - last.index).saturating_mul(self.interval);
        let least_ms = last.earliest_ms.saturating_add((passed - passed / DRIFT_DIVISOR) as u64);
        let has_slipped = self.learn(origin, TimeBounds::at_least(least_ms, now), now, now);
        if has_slipped {
            self.slipped_at = now;
        }
        has_slipped
    }

    /// Our wall clock has been stepped. A step may be the repair of a freeze, which has made every upper
    /// bound false. So they may keep a refusal going while we ask again, but must not begin one. The lower
    /// bounds stay true, since time does not go back.
    pub fn stepped(&mut self, now: i64, is_refused: bool) {
        self.slipped_at = now;
        self.uppers_end_at = Some(now + if is_refused { self.interval * 3 / 4 } else { 0 });
        self.end_uppers_by(now);
    }

    /// Forgets the bounds that no origin has confirmed in time.
    pub fn expire(&mut self, now: i64) {
        self.claims.retain(|claim| claim.expires_at.is_none_or(|at| now < at));
        self.end_uppers_by(now);
    }

    /// The least that a wall clock with the offset `own` is ahead by, or behind by if negative.
    pub fn error(&self, own: i64, now: i64) -> i64 {
        let errors = self.claims.iter().map(|claim| claim.bounds.error(own, now));
        errors.min_by_key(|error| error.abs()).unwrap_or(0)
    }

    /// Whether that clock is within the allowed skew if the best stamps took as long each way.
    pub fn is_likely_right(&self, own: i64, now: i64) -> bool {
        let mut middles = self.claims.iter().filter_map(|claim| claim.bounds.middle(now));
        middles.any(|middle| (own - middle).abs() <= self.skew)
    }

    /// The offset to set a clock by. Only recent bounds give one, and only if they are so narrow that
    /// nobody can have moved their middle by more than the allowed skew.
    pub fn true_offset(&self, now: i64) -> Option<i64> {
        let all = self.claims.iter().map(|claim| claim.bounds);
        let best = all.filter(|&it| !self.is_stale(it, now)).min_by_key(|it| it.width(now))?;
        best.middle(now).filter(|_| best.width(now) <= 2 * self.skew && !self.disagree(now))
    }

    /// The least offset that the true time can have, if that is all that the origins have told.
    pub fn least_offset(&self, now: i64) -> Option<i64> {
        let all = || self.claims.iter().map(|claim| claim.bounds);
        all().map(|it| it.low(now)).min().filter(|_| all().all(|it| it.upper_age(now).is_none()))
    }

    /// Whether two of the times that origins tell are further apart than the allowed skew.
    pub fn disagree(&self, now: i64) -> bool {
        let all = || self.claims.iter().map(|claim| claim.bounds);
        all().any(|one| all().any(|other| one.lead_over(other, now) > self.skew))
    }

    /// How many origins have told the time since `since`.
    pub fn heard_since(&self, since: i64) -> usize {
        self.last.values().filter(|last| last.asked >= since).count()
    }

    /// Says whether the bounds contradict all that we had.
    fn learn(&mut self, origin: u8, bounds: TimeBounds, asked: i64, now: i64) -> bool {
        let bit = 1_u32.checked_shl(origin.into()).unwrap_or(0);
        let tells_the_time = bounds.upper_age(now).is_some();
        let overlapping =
            (0..self.claims.len()).filter(|&it| self.claims[it].bounds.gap(bounds, now) <= 0);
        let found = overlapping.max_by_key(|&it| self.claims[it].origins & bit);
        let place = found.unwrap_or_else(|| {
            self.claims.push(Claim { bounds, origins: 0, asked, expires_at: None });
            self.claims.len() - 1
        });
        if tells_the_time && self.is_stale(self.claims[place].bounds, now) {
            self.claims[place].bounds.drop_upper();
        }
        self.claims[place].bounds.narrow(bounds, now);
        // A lower bound that fits confirms nothing, since it fits any later time as well.
        if tells_the_time || found.is_none() {
            self.claims.iter_mut().for_each(|claim| claim.origins &= !bit);
            let claim = &mut self.claims[place];
            (claim.origins, claim.asked) = (claim.origins | bit, claim.asked.max(asked));
            claim.expires_at = None;
            self.supersede(now);
        }
        found.is_none()
    }

    fn end_uppers_by(&mut self, time: i64) {
        if self.uppers_end_at.take_if(|at| *at <= time).is_some() {
            self.claims.iter_mut().for_each(|claim| claim.bounds.drop_upper());
        }
    }

    fn supersede(&mut self, now: i64) {
        self.claims.retain(|claim| claim.origins != 0);
        let newest = self.claims.iter().map(|claim| claim.asked).max();
        for claim in self.claims.iter_mut().filter(|claim| Some(claim.asked) < newest) {
            claim.expires_at.get_or_insert(now + self.interval / SUPERSEDED_DIVISOR);
        }
    }

    fn is_stale(&self, bounds: TimeBounds, now: i64) -> bool {
        self.uppers_end_at.is_some()
            || bounds.upper_age(now).is_none_or(|age| age > self.interval * UPPER_LIFE_INTERVALS)
    }
}
