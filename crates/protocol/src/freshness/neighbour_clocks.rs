//! Our neighbours' clocks. They can make us ask an origin sooner, and decide nothing, since all may lie.

use std::time::Duration;

use patchswarm_pacing::FlatMap;
use patchswarm_trust::TimeBounds;

use crate::LinkId;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::Status;

/// A smaller difference may be only the delay between reading two clocks.
const LEAP_MIN_MS: i64 = 100;

/// Liars can make us ask for no more stamps than this in an interval.
const ALARMS_PER_INTERVAL: u32 = 2;

/// Longer than any path and its modems take.
const ROUND_TRIP_LATE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct NeighbourClocks {
    readings: FlatMap<LinkId, Reading>,
    alarms: Allowance,
}

/// What a neighbour's last status said of the time.
struct Reading {
    bounds: TimeBounds,
    /// The neighbour's monotonic clock is at least this far ahead of ours.
    uptime_lead: i64,
    /// Known if the status echoed our monotonic clock.
    round_trip: Option<Duration>,
}

impl NeighbourClocks {
    /// Says whether the neighbour's clock has leapt ahead of ours, as it would if ours had stood still.
    pub(crate) fn heard(&mut self, cx: &Context, link: LinkId, status: &Status) -> bool {
        let (now, signed) = (cx.now.millis(), |ms: u64| ms.min(1 << 56) as i64);
        let asked = status.your_uptime_ms.map(|ms| signed(ms).min(now));
        let bounds = TimeBounds::new([status.wall_ms; 2], asked.unwrap_or(now), now);
        let round_trip = asked.map(|asked| Duration::from_millis((now - asked) as u64));
        let reading = Reading { bounds, uptime_lead: signed(status.uptime_ms) - now, round_trip };
        let old = self.readings.insert(link, reading);
        old.is_some_and(|old| bounds.lead_over(old.bounds, now) > LEAP_MIN_MS)
            && self.alarms.take(cx.now, ALARMS_PER_INTERVAL, cx.interval)
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.readings.remove(&link);
    }

    /// The least that this neighbour's monotonic clock can read now, once it has told us.
    pub(crate) fn uptime_of(&self, cx: &Context, link: LinkId) -> Option<u64> {
        Some((self.readings.get(&link)?.uptime_lead + cx.now.millis()) as u64)
    }

    /// Whether this neighbour's last status was seconds old when we read it, and so were most others'.
    /// The queue is then most likely our own.
    pub(crate) fn is_read_late(&self, link: LinkId) -> bool {
        let is_late = |it: &&Reading| it.round_trip > Some(ROUND_TRIP_LATE);
        self.readings.get(&link).filter(is_late).is_some()
            && 2 * self.readings.values().filter(is_late).count()
                > self.readings.values().filter(|it| it.round_trip.is_some()).count()
    }

    /// Whether a quarter of our neighbours tell another time.
    pub(crate) fn dispute_ours(&self, cx: &Context) -> bool {
        let (own, now) = (cx.clock_offset(), cx.now.millis());
        let dissents = |it: &&Reading| it.bounds.error(own, now).abs() > cx.skew_ms();
        4 * self.readings.values().filter(dissents).count() >= self.readings.len().max(1)
    }
}
