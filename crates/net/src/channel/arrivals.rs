//! Which packets have arrived: this stops replays, and is what we acknowledge.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use super::ranges::Ranges;
use crate::wire::Ack;

/// How long an acknowledgement may wait for a packet that goes its way in any case.
pub(super) const ACK_DELAY: Duration = Duration::from_millis(50);
/// The same for blocks, whose later packets show a loss without any timer.
pub(super) const BULK_ACK_DELAY: Duration = Duration::from_millis(100);
/// But not for the end of a frame of this length, which its sender keeps in memory meanwhile.
pub(super) const LONG_FRAME: usize = 64 << 10;
/// Or for so many packets, which is less than a first window. A slow uplink must acknowledge a far faster downlink.
const PACKETS_PER_ACK: u32 = 48;
/// Or this long after a packet out of order, on a path that has reordered within the second figure.
/// Such packets are then too common to get an acknowledgement each.
const DISORDER_DELAY: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(10));
/// On such a path, a packet counts as missed only once it is at least this late.
const MISSED_AFTER: Duration = Duration::from_millis(25);
/// Each packet is named in this many acknowledgements, in case some are lost.
const REPEATS: usize = 4;
/// The most ranges in one: 10 ms of 500 Mbit/s, four times over, with 7% lost.
const RANGES_PER_ACK: usize = 128;
/// Gaps that are kept. A packet that falls in an older one is taken for a replay.
const GAPS_MAX: usize = 2 * RANGES_PER_ACK;
/// Late packets that wait to be named. The sender repeats any more.
const LATE_MAX: usize = 4 * RANGES_PER_ACK;

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// Every packet that must not be accepted again.
    seen: Ranges,
    /// Below this, `seen` has numbers that never came.
    exact_from: u32,
    /// Where the latest acknowledgements ended, the oldest first.
    told: [u32; REPEATS],
    /// Packets that have come late, in order, each with the acknowledgements that have named it.
    late: Vec<(u32, usize)>,
    late_at: Option<Instant>,
    count: u32,
    /// A recent moment, the [end](Self::end) then, and how many below that have still not come.
    awaited: Option<(Instant, u32, u32)>,
    missed: u32,
    /// Packets that wait to be acknowledged, and when that is due.
    owed: Option<(u32, Instant)>,
    latest_at: Option<Instant>,
    hold: Hold,
}

/// An acknowledgement of nothing but blocks can be put off once.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Hold {
    #[default]
    Allowed,
    Until(Instant),
    Never,
}

impl Arrivals {
    pub(super) fn has(&self, number: u32) -> bool {
        self.seen.contains(number)
    }

    /// The number after the highest so far.
    pub(super) fn end(&self) -> u32 {
        self.seen.as_slice().last().map_or(0, |range| range.end)
    }

    /// How many packets have been given up. More are late at a higher rate, so if those counted,
    /// the downlink's controller would see loss rise and fall with the rate, as a full queue's does.
    pub(super) fn missed(&self) -> u64 {
        self.missed.into()
    }

    fn count_missed(&mut self, number: u32, now: Instant) {
        let (end, missing) = (self.end(), self.end() - self.count);
        let reorders = self.reorders(now);
        let (since, below, awaited) = self.awaited.get_or_insert((now, 0, 0));
        *awaited = awaited.saturating_sub((number < *below).into());
        if !reorders || now - *since >= MISSED_AFTER {
            self.missed = self.missed.max(if reorders { *awaited } else { missing });
            self.awaited = Some((now, end, missing));
        }
    }

    fn reorders(&self, now: Instant) -> bool {
        self.late_at.is_some_and(|at| now - at < DISORDER_DELAY.1)
    }

    /// Records a packet. `delay` is how long its acknowledgement may wait, if it needs one.
    /// One that may wait longer than is usual is never urgent.
    pub(super) fn add(&mut self, number: u32, delay: Option<Duration>, now: Instant) {
        let is_in_order = number == self.end();
        if number < self.end() && delay.is_some() && self.late.len() < LATE_MAX {
            self.late.insert(self.late.partition_point(|it| it.0 < number), (number, 0));
            self.late_at = Some(now);
        }
        self.seen.insert(number..number + 1);
        self.count += 1;
        self.count_missed(number, now);
        if let ranges @ [_, second, ..] = self.seen.as_slice()
            && ranges.len() > GAPS_MAX
        {
            self.exact_from = self.exact_from.max(second.start);
            self.seen.close_lowest_gap();
        }
        let Some(delay) = delay else { return };
        let (count, due) = self.owed.unwrap_or((0, now + delay));
        let delay = match delay {
            _ if delay > BULK_ACK_DELAY => delay,
            _ if count + 1 >= PACKETS_PER_ACK => Duration::ZERO,
            _ if is_in_order => delay,
            _ if self.reorders(now) => delay.min(DISORDER_DELAY.0),
            // The sender should hear of a loss at once.
            _ => Duration::ZERO,
        };
        self.owed = Some((count + 1, due.min(now + delay)));
        self.latest_at = Some(now);
    }

    pub(super) fn ack_due(&self) -> Option<Instant> {
        self.owed.map(|(_, due)| if let Hold::Until(end) = self.hold { end.max(due) } else { due })
    }

    /// Puts off the acknowledgement that is owed, if that is allowed.
    pub(super) fn hold(&mut self, until: Instant) {
        if self.owed.is_some() && self.hold == Hold::Allowed {
            self.hold = Hold::Until(until);
        }
    }

    pub(super) fn is_held(&self) -> bool {
        matches!(self.hold, Hold::Until(_))
    }

    /// The next acknowledgement is of more than blocks.
    pub(super) fn never_hold(&mut self) {
        self.hold = Hold::Never;
    }

    /// An acknowledgement, if one is owed, whether or not it is due.
    pub(super) fn take_ack(&mut self, now: Instant) -> Option<Ack> {
        self.owed.take()?;
        self.hold = Hold::Allowed;
        let (since, end) = (self.told[0], self.end());
        self.told.rotate_left(1);
        self.told[REPEATS - 1] = end;
        let lowest = self.exact_from.max(end.saturating_sub(u16::MAX.into()));
        let oldest = self.late.first().map_or(since, |it| it.0.min(since)).max(lowest);
        let has_late = |range: &Range<u32>| {
            let next = self.late.get(self.late.partition_point(|it| it.0 < range.start));
            next.is_some_and(|it| it.0 < range.end)
        };
        let ranges = (self.seen.as_slice().iter().rev())
            .take_while(|range| range.end == end || range.end > oldest)
            .filter(|range| range.end == end || range.end > since || has_late(range))
            .take(RANGES_PER_ACK)
            .map(|range| range.start.max(lowest)..range.end)
            .collect();
        self.late.retain_mut(|(_, named)| {
            *named += 1;
            *named < REPEATS
        });
        Some(Ack { delay: now - self.latest_at?, ranges })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every fourth packet is 12 ms late and every hundredth is lost, at a rate that rises and falls.
    #[test]
    fn late_packets_neither_pass_for_lost_ones_nor_hide_them() {
        let (mut arrivals, mut now, mut number) = (Arrivals::default(), Instant::now(), 0);
        let mut late = std::collections::VecDeque::new();
        for per_ms in [1, 20, 1] {
            let (first, before) = (number, arrivals.missed());
            for _ in 0..1_000 {
                now += Duration::from_millis(1);
                for next in number..number + per_ms {
                    match next {
                        _ if next % 100 == 50 => {}
                        _ if next % 4 == 1 => {
                            late.push_back((now + Duration::from_millis(12), next))
                        }
                        _ => arrivals.add(next, Some(ACK_DELAY), now),
                    }
                }
                number += per_ms;
                while let Some((_, next)) = late.pop_front_if(|it| it.0 <= now) {
                    arrivals.add(next, Some(ACK_DELAY), now);
                }
            }
            let (lost, missed) = (u64::from(number - first) / 100, arrivals.missed() - before);
            assert!(missed >= lost * 4 / 5 && missed <= lost + 12, "{missed} of {lost}");
        }
    }
}
