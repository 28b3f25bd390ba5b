//! What the blocks that have come so far say about the rest of a download.

use std::time::Duration;

use crate::Time;
use crate::transfer::lag::Progress;
use crate::transfer::meter::Meter;

/// The downlink counts as full for this long after the transport has said so.
const FULL_MEMORY: Duration = Duration::from_millis(500);

/// Blocks that share the downlink end in bursts, so its speed is timed over spans this long.
const SPEED_SPAN: Duration = Duration::from_secs(1);

/// Its capacity must be right to a few per cent, so a sample of that also has this many blocks.
const CAPACITY_BLOCKS: u32 = 64;

/// A player gives way to others by its capacity, and a busy computer can make any downlink seem
/// full. So the figure is withheld once the downlink has had room for this long, which makes
/// senders try to fill it again. That is longer than a player usually gives way: without the figure,
/// its wait passes for a shortage of uplinks, and fast players are held back to it.
const CAPACITY_LIFE: Duration = Duration::from_secs(9);

/// The figure is at least this part of any recent second's rate.
const CAPACITY_OF_SPEED: f64 = 0.8;

/// And at most this many times the transport's figure. Blocks from many senders can end in a bunch, and a
/// player that took that for its line's speed would be held back to the wait of faster ones.
const CAPACITY_OF_LINE: f64 = 1.03;

/// The part of a full packet that is not headers.
const PAYLOAD_SHARE: f64 = 0.947;

/// Sources are spared only up to the capacity, so for that a figure that may be too low lapses sooner.
const ROUGH_CAPACITY_LIFE: Duration = Duration::from_secs(3);

pub(super) struct Outlook {
    pub(super) speed: Meter,
    /// When the downlink was last found full.
    pub(super) full_at: Option<Time>,
    /// The most blocks a second that a full downlink has ever carried.
    capacity: Option<f64>,
    /// The same by the transport, which needs no whole second of a full downlink to see it.
    line: f64,
    /// The best sample alone. Unlike the transport's figure, blocks have really come at this rate.
    sampled: Option<f64>,
    /// When the next sample of the capacity began, and the blocks that have come since.
    sample: Option<(Time, u32)>,
    /// The most blocks that any second has brought.
    pub(super) speed_max: f64,
    blocks: u64,
    blocks_from_sources: u64,
}

impl Outlook {
    pub(super) fn new() -> Self {
        let (full_at, capacity, sample, blocks, blocks_from_sources) = Default::default();
        let speed = Meter::over(SPEED_SPAN);
        Self {
            speed,
            full_at,
            capacity,
            line: 0.0,
            sampled: None,
            sample,
            speed_max: 0.0,
            blocks,
            blocks_from_sources,
        }
    }

    pub(super) fn count_block(&mut self, now: Time, is_from_source: bool) {
        self.speed.count(now);
        self.speed_max = self.speed_max.max(self.speed.rate());
        self.blocks += 1;
        self.blocks_from_sources += u64::from(is_from_source);
        let sample = self.sample.map_or((now, 0), |(since, blocks)| (since, blocks + 1));
        self.sample = self.is_full(now).then_some(sample);
        if let Some((since, blocks @ CAPACITY_BLOCKS..)) = self.sample
            && now - since >= SPEED_SPAN
        {
            let rate = f64::from(blocks) / (now - since).as_secs_f64();
            self.capacity = Some(rate.max(self.capacity.unwrap_or(0.0)));
            self.sampled = Some(rate.max(self.sampled.unwrap_or(0.0)));
            self.sample = Some((now, 0));
        }
        let least = self.line.max(self.speed.rate() * CAPACITY_OF_SPEED);
        let most = if self.line > 0.0 { self.line * CAPACITY_OF_LINE } else { f64::MAX };
        self.capacity = self.capacity.map(|it| it.max(least).min(most));
    }

    /// The downlink has carried so many blocks' worth of bytes a second, headers included.
    pub(super) fn set_line(&mut self, blocks: f64) {
        self.line = blocks * PAYLOAD_SHARE;
    }

    /// Blocks a second, if the downlink has ever been full.
    pub(super) fn line(&self) -> Option<f64> {
        (self.line > 0.0).then_some(self.line)
    }

    /// Blocks a second, if the downlink is known to be what limits us.
    pub(super) fn capacity(&self, now: Time) -> Option<f64> {
        self.capacity.filter(|_| self.was_full_within(now, CAPACITY_LIFE))
    }

    /// The same, or the best recent rate until the capacity has been measured.
    pub(super) fn rough_capacity(&self, now: Time) -> Option<f64> {
        let speed = self.speed.rate();
        let rate = self.sampled.map_or(speed, |it| it.max(speed * CAPACITY_OF_SPEED));
        // A sample that was taken while sources were spared is too low, and would keep them spared.
        let rate = rate.max(self.speed_max.min(self.line));
        self.was_full_within(now, ROUGH_CAPACITY_LIFE).then_some(rate)
    }

    fn was_full_within(&self, now: Time, span: Duration) -> bool {
        self.full_at.is_some_and(|at| now - at < span)
    }

    pub(super) fn is_full(&self, now: Time) -> bool {
        self.full_at.is_some_and(|at| now - at < FULL_MEMORY)
    }

    /// Where we stand, if so many of the `wanted` blocks are `missing`.
    pub(super) fn progress(&self, missing: u32, wanted: u32) -> Progress {
        let rate = match self.full_at {
            Some(_) => self.capacity.unwrap_or(self.speed.rate()),
            // So we count on catching up only at a rate that we have shown, and find our limit in time.
            None => self.speed_max,
        };
        Progress {
            done: 1.0 - f64::from(missing) / (f64::from(wanted) + 1.0),
            from_sources: self.blocks_from_sources as f64 / self.blocks.max(1) as f64,
            rest_at_best: f64::from(missing) / rate.max(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_the_best_rate_of_a_downlink_that_stayed_full() {
        let (mut outlook, mut now) = (Outlook::new(), Time::ZERO);
        let mut capacity_after = |rate: u32, is_full: bool| {
            for _ in 0..1000 {
                now = now + Duration::from_secs(1) / rate;
                outlook.full_at = is_full.then_some(now).or(outlook.full_at);
                outlook.count_block(now, true);
            }
            outlook.capacity(now).map(f64::round)
        };
        assert_eq!(capacity_after(10, false), None);
        assert_eq!(capacity_after(100, true), Some(100.0));
        assert_eq!(capacity_after(50, true), Some(100.0));
        assert_eq!(capacity_after(50, false), None, "a figure that may be wrong must lapse");
    }

    #[test]
    fn senders_that_leave_gaps_do_not_make_the_downlink_seem_slower() {
        let (mut outlook, mut now) = (Outlook::new(), Time::ZERO);
        outlook.set_line(100.0 / PAYLOAD_SHARE);
        assert_eq!(outlook.capacity(now), None, "it has not stayed full yet");
        for _ in 0..200 {
            now = now + Duration::from_secs(1) / 70;
            outlook.full_at = Some(now);
            outlook.count_block(now, true);
        }
        assert_eq!(outlook.capacity(now + Duration::from_secs(5)).map(f64::round), Some(100.0));
    }

    #[test]
    fn blocks_that_end_in_a_bunch_do_not_make_the_downlink_seem_faster() {
        let (mut outlook, mut now) = (Outlook::new(), Time::ZERO);
        outlook.set_line(100.0 / PAYLOAD_SHARE);
        for rate in [100, 130, 80].into_iter().flat_map(|rate| [rate; 300]) {
            now = now + Duration::from_secs(1) / rate;
            outlook.full_at = Some(now);
            outlook.count_block(now, true);
        }
        assert!(outlook.capacity(now).is_some_and(|it| (100.0..105.0).contains(&it)));
    }

    #[test]
    fn a_downlink_that_was_never_full_is_not_taken_for_a_boundless_one() {
        let mut outlook = Outlook::new();
        (0..300)
            .for_each(|at| outlook.count_block(Time::ZERO + Duration::from_millis(10) * at, true));
        assert!((9.0..11.0).contains(&outlook.progress(1000, 1300).rest_at_best));
    }
}
