//! Neighbours in other regions are asked only for what the near ones leave us short of.
//!
//! The receiver decides this, and senders treat all alike. So a region that lacks uplink takes as much
//! from the others as it would anyway, and being near a sender gains an attacker nothing.

mod cover;

use std::time::Duration;

use self::cover::{Cover, Standing};
use super::Download;
use crate::context::Context;
use crate::transfer::lag::LIMITED_BELOW;
use crate::transfer::{FULL, Gate, Inventory};
use crate::{LinkId, Role, Time};

/// We keep up while our expected wait is at most this many times the usual: at the end of the download,
/// and at its start, when forecasts are rough and there is time to catch up.
const LAG_MAX: (f64, f64) = (1.02, 1.1);

/// A newcomer has no forecast, and goes by whether it has so many sources in its region.
const NEAR_SOURCES_MIN: usize = 2;

/// A far neighbour with no more takers than this has uplink to spare, so to leave it idle helps nobody else.
const IDLE_TAKERS: u8 = 3;

/// If a near neighbour gives less than this part of what a far one does, our region is short of uplink.
/// It would then fall behind sooner than forecasts show, so nobody is spared.
const NEAR_RATE_MIN: f64 = 0.6;

/// While the downlink stays full, one more far neighbour is spared after each such step. Once it has
/// room, all are asked again, and the next step takes the second time.
const STEP: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

/// The transport calls a downlink full well before it is. So it must also carry this part of its best
/// rate, give or take so many seconds' worth and so many blocks.
const FULL_PART: f64 = 0.95;
const SLACK: (f64, f64) = (0.1, 8.0);

/// For so many seconds at the end, the quickest neighbours are asked wherever they are.
const LAST_SECONDS: f64 = 0.5;

/// Near sources keep the pace until so much of what we want from them has found no room in their credit.
const PACE_SLACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sparing {
    cover: Cover,
    /// How many far neighbours a full downlink can do without.
    unneeded: usize,
    step_at: Time,
    /// The blocks by which we are behind a full downlink.
    behind: f64,
    /// When we last looked, and how many blocks were missing then.
    last: (Time, f64),
}

impl Sparing {
    /// `capacity` is in blocks a second, while the downlink is full.
    fn follow_downlink(&mut self, now: Time, missing: f64, capacity: Option<f64>) {
        let (at, missing_before) = std::mem::replace(&mut self.last, (now, missing));
        let rate = capacity.unwrap_or(0.0) * FULL_PART;
        let slack = rate * SLACK.0 + SLACK.1;
        let lost = rate * (now - at).as_secs_f64() - (missing_before - missing);
        self.behind = (self.behind + lost).clamp(0.0, slack * 1.5);
        match capacity.is_some() && self.behind < slack {
            true if now >= self.step_at => {
                (self.unneeded, self.step_at) = (self.unneeded + 1, now + STEP.0)
            }
            false if self.unneeded > 0 => (self.unneeded, self.step_at) = (0, now + STEP.1),
            _ => {}
        }
    }
}

impl Download {
    pub(crate) fn set_far(&mut self, link: LinkId, is_far: bool) {
        self.update(link, |supplier| (supplier.is_far, supplier.is_spared) = (is_far, false));
    }

    pub(crate) fn is_far(&self, link: LinkId) -> bool {
        self.suppliers.get(&link).is_some_and(|supplier| supplier.is_far)
    }

    pub(crate) fn set_takers(&mut self, link: LinkId, takers: u8) {
        self.update(link, |supplier| supplier.takers = takers);
    }

    /// Chooses the far neighbours that are not to be asked. Our `lag` is unknown while we are a newcomer.
    pub(crate) fn spare_far(
        &mut self,
        cx: &Context,
        lag: Option<f64>,
        inventory: &Inventory,
        gate: &Gate,
    ) {
        if !self.suppliers.values().any(|it| it.is_far) {
            return;
        }
        let missing = f64::from(inventory.missing().0);
        let capacity = self.outlook.capacity(cx.now);
        // A step shows only once the spared have sent what they owe. Further ones meanwhile would overshoot.
        if self.suppliers.values().any(|it| it.is_spared && it.owed() > 0 && !it.is_cancelled()) {
            self.sparing.step_at = self.sparing.step_at.max(cx.now + STEP.0);
        }
        self.sparing.follow_downlink(
            cx.now,
            missing,
            capacity.filter(|_| self.outlook.is_full(cx.now)),
        );
        let may_choose = !self.is_by_turns()
            && gate.reserved().is_none()
            && missing > self.outlook.speed.rate() * LAST_SECONDS;
        let is_covered = may_choose && self.is_covered(cx, missing);
        if is_covered {
            // When that ends, all are to be asked.
            (self.sparing.unneeded, self.sparing.step_at) = (0, cx.now + STEP.1);
        }
        let can_spare = may_choose && self.near_ones_deliver(cx) && !self.paid.is_late;
        let left = missing / f64::from(cx.wanted.max(1) * u32::from(FULL));
        let keeps_up = match lag {
            // What a full downlink loses, it can never make up.
            _ if f64::from(self.expected_wait_ms) / 1e3
                < self.solo_wait(cx).as_secs_f64() * LIMITED_BELOW
                && lag.is_some() =>
            {
                false
            }
            Some(lag) => lag <= LAG_MAX.0 + (LAG_MAX.1 - LAG_MAX.0) * left,
            None => {
                let sources = self.suppliers.values().filter(|it| it.role != Role::Player);
                sources.filter(|it| !it.is_far && it.serving).count() >= NEAR_SOURCES_MIN
            }
        };
        for (place, far) in self.suppliers.values_mut().filter(|it| it.is_far).enumerate() {
            let is_needed_elsewhere = keeps_up && far.takers > IDLE_TAKERS;
            far.is_spared =
                is_covered || (can_spare && (is_needed_elsewhere || place < self.sparing.unneeded));
        }
    }

    /// Without a near source, what far players leave out would only come from a far one.
    fn is_covered(&mut self, cx: &Context, missing: f64) -> bool {
        let mut near = self.suppliers.values().filter(|it| !it.is_far && it.serving && !it.relayed);
        let standing = Standing {
            missing,
            capacity: self.outlook.capacity(cx.now),
            is_full: self.outlook.is_full(cx.now),
            keeps_pace: self
                .paid
                .has_asked_for_all_but(self.blocks_in(PACE_SLACK).max(FULL.into())),
        };
        near.any(|it| it.role != Role::Player) && self.sparing.cover.holds(cx.now, standing)
    }

    /// Whether near neighbours are sending, and not much less than far ones do.
    fn near_ones_deliver(&self, cx: &Context) -> bool {
        let of =
            |is_far| self.suppliers.values().filter(move |it| it.is_far == is_far && it.serving);
        let rate = |is_far| {
            of(is_far).map(|it| it.merit_rate(cx.now)).sum::<f64>() / of(is_far).count() as f64
        };
        of(false).any(|it| it.delivered.count() > 0) && rate(false) >= rate(true) * NEAR_RATE_MIN
    }
}
