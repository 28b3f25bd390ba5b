//! One order of Bulk for several schedulers that feed one uplink, each from a thread of its own.
//!
//! They keep one virtual time, so a link's share does not depend on which of them has it. A scheduler is
//! in turn if no other has a frame that ends much sooner. One that is not may use only what those in turn
//! leave unused, as when their threads are short of processor time, and it is not charged for that.

use super::{Lane, OWED_TO_BULK, Scheduler, fair::FRAME};

/// A frame that ends this much later than the first is in turn too, or the threads would have to
/// wake each other for every frame.
const SLACK: u64 = FRAME as u64;

/// See the module.
#[derive(Debug, Default)]
pub struct CommonOrder {
    seats: Vec<Seat>,
    virtual_now: u64,
    /// Bytes of Bulk that may go ahead of other schedulers' Control and Evidence.
    owed: f64,
}

/// A scheduler, as it was when it last asked.
#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    /// The same moment in the common virtual time, and in its own.
    common_time: u64,
    own_time: u64,
    /// When its next frame of Bulk ends, in the common time.
    next_end: Option<u64>,
    has_urgent: bool,
    is_in_turn: bool,
}

impl CommonOrder {
    /// Whether the scheduler with this `number` may send Bulk like the only one. It asks before each chunk.
    pub fn is_in_turn(&mut self, now: f64, number: usize, scheduler: &mut Scheduler) -> bool {
        self.seats.resize(self.seats.len().max(number + 1), Seat::default());
        let (seat, bulk) = (self.seats[number], &mut scheduler.bulk);
        let reached = seat.common_time + (bulk.virtual_now() - seat.own_time);
        if seat.is_in_turn {
            self.virtual_now = self.virtual_now.max(reached);
        }
        bulk.pass(self.virtual_now.saturating_sub(reached));
        bulk.release(now);
        let (common_time, own_time) = (self.virtual_now, bulk.virtual_now());
        let next_end = bulk.next_end().map(|end| (common_time + end).saturating_sub(own_time));
        let is_ahead = |other: &Seat| {
            other.has_urgent && self.owed <= 0.0
                || other.next_end.zip(next_end).is_some_and(|(first, ours)| first + SLACK < ours)
        };
        let is_in_turn = !self.others(number).any(is_ahead);
        let has_urgent = scheduler.turns.iter().any(|it| it.is_waiting());
        self.seats[number] = Seat { common_time, own_time, next_end, has_urgent, is_in_turn };
        is_in_turn
    }

    /// Keeps for Bulk the part of the uplink that it has within one scheduler.
    pub fn sent(&mut self, number: usize, lane: Lane, bytes: usize) {
        let bytes = bytes as f64;
        if let Some(share) = OWED_TO_BULK.get(lane as usize) {
            if self.others(number).any(|it| it.next_end.is_some()) {
                self.owed += bytes * share;
            }
        } else if self.owed > 0.0 {
            self.owed -= bytes;
        }
    }

    fn others(&self, number: usize) -> impl Iterator<Item = &Seat> {
        self.seats.iter().enumerate().filter(move |(it, _)| *it != number).map(|(_, seat)| seat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sent;

    /// Schedulers whose links always have more, and the frames that each link has sent.
    struct Rig {
        order: CommonOrder,
        schedulers: Vec<Scheduler>,
        frames: Vec<u32>,
    }

    impl Rig {
        fn new(schedulers: usize) -> Self {
            let schedulers = (0..schedulers).map(|_| Scheduler::default()).collect();
            Self { order: CommonOrder::default(), schedulers, frames: Vec::new() }
        }

        fn add(&mut self, number: usize, lane: Lane, share: f64) {
            let (link, scheduler) = (self.frames.len() as u64, &mut self.schedulers[number]);
            scheduler.set_share(link, share);
            scheduler.wake(link, lane);
            self.frames.push(0);
        }

        /// Returns whether it has sent a frame. What is `spare` may be used out of turn.
        fn offer(&mut self, number: usize, is_spare: bool) -> bool {
            let scheduler = &mut self.schedulers[number];
            let may = self.order.is_in_turn(0.0, number, scheduler) || is_spare;
            let lowest = if may { Lane::Bulk } else { Lane::Evidence };
            let Some((link, lane)) = scheduler.next(0.0, lowest, |_, _| true) else { return false };
            scheduler.sent(
                0.0,
                link,
                lane,
                Sent { bytes: 9_000, ends_frame: true, has_more: true },
            );
            self.order.sent(number, lane, 9_000);
            self.frames[link as usize] += 1;
            true
        }

        /// The frames of each link, of so many more. The last scheduler's thread wakes most often.
        fn run(&mut self, frames: u32) -> Vec<u32> {
            self.frames.fill(0);
            let last = self.schedulers.len() - 1;
            let mut wake_ups = (0..=4 * last).map(|it| it.min(last)).cycle();
            while self.frames.iter().sum::<u32>() < frames {
                self.offer(wake_ups.next().unwrap(), false);
            }
            self.frames.clone()
        }
    }

    #[track_caller]
    fn assert_near(frames: &[u32], expected: &[u32]) {
        let is_near = |(got, expected): (&u32, &u32)| got.abs_diff(*expected) <= 6 + expected / 50;
        assert!(frames.iter().zip(expected).all(is_near), "{frames:?}");
    }

    #[test]
    fn shares_hold_however_the_links_are_dealt_out() {
        let mut rig = Rig::new(3);
        for (number, share) in [(0, 1.0), (0, 1.0), (0, 2.0), (1, 0.02), (2, 1.0)] {
            rig.add(number, Lane::Bulk, share);
        }
        assert_near(&rig.run(5_020), &[1_000, 1_000, 2_000, 20, 1_000]);
    }

    #[test]
    fn neither_idleness_nor_the_use_of_what_was_spare_counts_later() {
        let mut rig = Rig::new(3);
        [0, 1].into_iter().for_each(|number| rig.add(number, Lane::Bulk, 1.0));
        rig.run(1_000);
        assert!((0..500).all(|_| rig.offer(1, true)));
        rig.offer(2, false);
        rig.add(2, Lane::Bulk, 1.0);
        assert_near(&rig.run(300), &[100, 100, 100]);
    }

    #[test]
    fn one_schedulers_evidence_goes_first_but_leaves_anothers_bulk_a_quarter() {
        let mut rig = Rig::new(2);
        rig.add(0, Lane::Evidence, 1.0);
        rig.add(1, Lane::Bulk, 1.0);
        assert_near(&rig.run(1_000), &[750, 250]);
    }
}
