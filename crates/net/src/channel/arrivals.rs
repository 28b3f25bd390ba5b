//! Which packets have arrived: this stops replays, and is what we acknowledge.

use std::time::{Duration, Instant};

use super::ranges::Ranges;
use crate::wire::Ack;

/// How long an acknowledgement may wait for a packet that goes its way in any case.
pub(super) const ACK_DELAY: Duration = Duration::from_millis(50);
/// Or for so many packets. A slow uplink must acknowledge a downlink eight times as fast.
const PACKETS_PER_ACK: u32 = 20;
/// Each packet is named in this many acknowledgements, in case some are lost.
const REPEATS: usize = 4;
/// The most ranges in one: 10 ms of 500 Mbit/s, four times over, with 7% lost.
const RANGES_PER_ACK: usize = 128;
/// Gaps that are kept. A packet that falls in an older one is taken for a replay.
const GAPS_MAX: usize = 2 * RANGES_PER_ACK;

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// Every packet that must not be accepted again.
    seen: Ranges,
    /// Below this, `seen` has numbers that never came.
    exact_from: u32,
    /// Where the latest acknowledgements ended, the oldest first.
    told: [u32; REPEATS],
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

    /// Records a packet. `delay` is how long its acknowledgement may wait, if it needs one.
    /// One that may wait longer than is usual is never urgent.
    pub(super) fn add(&mut self, number: u32, delay: Option<Duration>, now: Instant) {
        let is_in_order = number == self.end();
        self.seen.insert(number..number + 1);
        if let ranges @ [_, second, ..] = self.seen.as_slice()
            && ranges.len() > GAPS_MAX
        {
            self.exact_from = self.exact_from.max(second.start);
            self.seen.close_lowest_gap();
        }
        let Some(delay) = delay else { return };
        let (count, due) = self.owed.unwrap_or((0, now + delay));
        // The sender should hear of a loss at once.
        let is_urgent = delay <= ACK_DELAY && (!is_in_order || count + 1 >= PACKETS_PER_ACK);
        self.owed = Some((count + 1, due.min(if is_urgent { now } else { now + delay })));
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
        let newest = self.seen.as_slice().iter().rev().take(RANGES_PER_ACK);
        let ranges = newest
            .take_while(|range| range.end == end || range.end > since.max(lowest))
            .map(|range| range.start.max(lowest)..range.end);
        Some(Ack { delay: now - self.latest_at?, ranges: ranges.collect() })
    }
}
