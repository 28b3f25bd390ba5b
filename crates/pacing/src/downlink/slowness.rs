//! Tells a downlink that is too slow to be shared among many senders.
//!
//! It goes by the bytes that have come, so a line that carries much is never taken for slow, however
//! full it is made to seem.

use crate::PACKET;

/// Seconds over which each rate is taken. A few packets more or less then count for little.
const SPAN: f64 = 2.0;
/// A line is slow once it has been full in so many spans in a row, and carried under 500 kbit/s in each.
const SLOW: (u32, f64) = (3, 62.5e3);
/// It is so until a span carries 750 kbit/s, or it has not been full for so many seconds.
const RECOVERED: (f64, f64) = (93.75e3, 30.0);
/// Links that open behind a queue that never empties do not see it. So a line is also full if it loses
/// so many packets in a second, and that is this much of what it carries.
const OVERFLOW: (f64, f64) = (10.0, 0.5);
/// No line is taken to be slower than 64 kbit/s.
const SPEED_MIN: f64 = 8e3;
/// How far the speed falls towards a lower rate in each span. It rises at once.
const FALL: f64 = 0.2;

#[derive(Debug, Default)]
pub(super) struct Slowness {
    /// When this span began, and the running total of bytes then.
    began: (f64, f64),
    /// The packets that this span has lost, and whether the last lost too many.
    lost: f64,
    overflowed: bool,
    full_at: Option<f64>,
    slow_spans: u32,
    speed: f64,
}

impl Slowness {
    pub(super) fn count_lost(&mut self, packets: usize) {
        self.lost += packets as f64;
    }

    /// `carried` is a running total of bytes.
    pub(super) fn observe(&mut self, now: f64, carried: f64, is_full: bool) {
        if self.has_lapsed(now) {
            self.slow_spans = 0;
        }
        self.full_at = is_full.then_some(now).or(self.full_at);
        let (since, before) = self.began;
        if now - since < SPAN {
            return;
        }
        self.began = (now, carried);
        let rate = (carried - before) / (now - since);
        let losses = std::mem::take(&mut self.lost) / (now - since);
        self.overflowed = losses >= OVERFLOW.0 && losses * PACKET >= rate * OVERFLOW.1;
        self.full_at = self.overflowed.then_some(now).or(self.full_at);
        // A span that ran long had a gap, in which the line was idle.
        let was_full = self.full_at.is_some_and(|at| at > since) && now - since < 2.0 * SPAN;
        let stays = match self.slow_spans >= SLOW.0 {
            true => rate < RECOVERED.0,
            false => was_full && rate < SLOW.1,
        };
        let fall = if self.slow_spans == 0 { 1.0 } else { FALL * f64::from(was_full) };
        self.speed = rate.max(self.speed + (rate - self.speed) * fall);
        self.slow_spans = if stays { SLOW.0.min(self.slow_spans + 1) } else { 0 };
    }

    /// Bytes a second, if the line is slow.
    pub(super) fn speed(&self, now: f64) -> Option<f64> {
        (self.slow_spans >= SLOW.0 && !self.has_lapsed(now)).then_some(self.speed.max(SPEED_MIN))
    }

    /// Whether it is slow, and is sent far more than it carries.
    pub(super) fn overflows(&self, now: f64) -> bool {
        self.overflowed && self.speed(now).is_some()
    }

    fn has_lapsed(&self, now: f64) -> bool {
        self.full_at.is_none_or(|at| now - at > RECOVERED.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is said after each of these stretches: its seconds, its kbit/s, and whether it was full.
    fn said<const N: usize>(stretches: [(u32, f64, bool); N]) -> [Option<f64>; N] {
        let (mut slowness, mut now, mut carried) = (Slowness::default(), 0.0, 0.0);
        stretches.map(|(seconds, kbit, is_full)| {
            for _ in 0..seconds * 4 {
                (now, carried) = (now + 0.25, carried + kbit * 125.0 / 4.0);
                slowness.observe(now, carried, is_full);
            }
            slowness.speed(now).map(|it| (it / 125.0).round())
        })
    }

    #[test]
    fn a_line_is_slow_from_when_it_stays_full_with_little_until_it_carries_much() {
        let said = said([(4, 250.0, true), (2, 250.0, true), (2, 600.0, true), (2, 800.0, true)]);
        assert_eq!(said, [None, Some(250.0), Some(600.0), None]);
    }

    #[test]
    fn a_line_that_carries_much_or_has_room_is_not_slow() {
        assert_eq!(said([(60, 600.0, true), (60, 100.0, false), (4, 100.0, true)]), [None; 3]);
    }

    #[test]
    fn a_line_that_loses_most_of_what_it_is_sent_is_slow_though_it_shows_no_queue() {
        let overflows = |kbit: f64, losses: usize| {
            let mut slowness = Slowness::default();
            for now in (1..=8).map(f64::from) {
                slowness.count_lost(losses);
                slowness.observe(now, now * kbit * 125.0, false);
            }
            slowness.overflows(8.0)
        };
        assert!(overflows(100.0, 50));
        assert!(!overflows(100.0, 3) && !overflows(400.0, 10) && !overflows(2000.0, 500));
    }

    #[test]
    fn a_slow_line_keeps_its_speed_through_a_lull_but_not_for_long() {
        let said = said([(10, 250.0, true), (20, 10.0, false), (12, 10.0, false), (2, 9.0, true)]);
        assert_eq!(said, [Some(250.0), Some(250.0), None, None]);
    }
}
