//! One budget for the frames that all links keep in memory, coming and going.
//!
//! Each link has limits of its own, but they are generous enough for a fast one, and a seeder's
//! thousands could pin tens of gigabytes within them. So the owner is asked to queue no more blocks well
//! before the budget is reached. If it is reached all the same, or the pause frees too little, the
//! links that hold the most beyond what they have lately moved are closed.

use std::cmp::Reverse;

use super::{Pacer, copies::Copies};

/// The budget for each link or handshake that there may be: one block of the largest usual length.
const PER_LINK: usize = 256 << 10;
/// The least budget. It is more than the honest links of a player or an origin ever hold.
const BUDGET_MIN: usize = 384 << 20;
/// Sweeps in a row, a second apart, before each of which the room for blocks may have run out.
const PAUSED_SWEEPS_MAX: u8 = 3;
/// Less than one part in so many of the room counts as none. The owner queues only whole blocks, and
/// keeps some room for those that it is mixing.
const ROOM_PARTS: usize = 64;

pub(super) struct Memory {
    /// The sum over the links, which counts a frame again for each that shares it.
    held: usize,
    pub(super) copies: Copies,
    budget: usize,
    /// Whether the [room](Pacer::send_room) has run out since the last sweep, and before how many in a row it had.
    has_paused: bool,
    paused_sweeps: u8,
}

/// One link's part.
#[derive(Default)]
pub(super) struct Holding {
    held: usize,
    /// The bytes that it had delivered at the last two sweeps, the older first.
    delivered: [u64; 2],
}

impl Memory {
    pub(super) fn for_links(links_max: usize) -> Self {
        let budget = BUDGET_MIN.max(links_max * PER_LINK);
        Self { held: 0, copies: Copies::default(), budget, has_paused: false, paused_sweeps: 0 }
    }

    /// The rest is for what cannot wait, such as tag pages and the frames that arrive.
    fn pause_at(&self) -> usize {
        self.budget / 5 * 4
    }

    fn is_paused(&self) -> bool {
        self.used() > self.pause_at() - self.pause_at() / ROOM_PARTS
    }

    fn used(&self) -> usize {
        self.held.saturating_sub(self.copies.counted_again())
    }

    pub(super) fn update(&mut self, link: &mut Holding, held: usize) {
        self.held = self.held + held - std::mem::replace(&mut link.held, held);
        self.has_paused |= self.is_paused();
    }
}

impl Holding {
    pub(super) fn on_sweep(&mut self, delivered: u64) {
        self.delivered = [self.delivered[1], delivered];
    }
}

impl Pacer {
    pub(crate) fn send_room(&self) -> usize {
        self.memory.pause_at().saturating_sub(self.memory.used())
    }

    pub(super) fn keep_within_memory(&mut self) {
        self.keep_within(self.memory.budget, i64::MIN);
    }

    /// Neighbours that take little must not stop or slow the blocks of all others. One that has lately
    /// moved as much as it holds is not of those.
    pub(super) fn end_a_long_pause(&mut self) {
        let memory = &mut self.memory;
        let has_paused = std::mem::take(&mut memory.has_paused) || memory.is_paused();
        memory.paused_sweeps = if has_paused { memory.paused_sweeps + 1 } else { 0 };
        if memory.paused_sweeps >= PAUSED_SWEEPS_MAX {
            self.keep_within(self.memory.pause_at() / 8 * 7, 0);
            (self.memory.has_paused, self.memory.paused_sweeps) = (false, 0);
        }
    }

    /// Frees a sixteenth of the `limit` besides the excess, so that the search is rare. It closes only links
    /// that hold more than `stuck_min` beyond what they have lately moved.
    fn keep_within(&mut self, limit: usize, stuck_min: i64) {
        if self.memory.used() <= limit {
            return;
        }
        let untrusted = self.links.iter().filter(|(_, state)| !state.room.is_trusted());
        let stuck = untrusted.map(|(&link, state)| {
            let Holding { held, delivered } = state.holding;
            let moved = state.channel.traffic().delivered_bytes - delivered[0];
            (Reverse(held as i64 - moved as i64), link)
        });
        let mut stuck: Vec<_> = stuck.filter(|(Reverse(it), _)| *it > stuck_min).collect();
        stuck.sort_unstable();
        for (_, link) in stuck {
            if self.memory.used() <= limit / 16 * 15 {
                return;
            }
            tracing::debug!(link, "closing the link that pins the most memory");
            self.remove(link);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use bytes::Bytes;
    use patchswarm_pacing::Lane;

    use crate::{
        channel::{Channel, PathFacts},
        event::Reporter,
        pacer::{Pacer, Shared},
        path::Path,
        room::Room,
        route::Route,
        wire::{DATAGRAM_MAX, Part, Piece},
    };

    /// For blocks of 256 KiB.
    const FRAME_MAX: [usize; 3] = [48 << 10, 264 << 10, 264 << 10];

    fn address() -> Path {
        Path::udp(([192, 0, 2, 1], 1).into())
    }

    /// Adds a link, and returns its other end.
    fn add(pacer: &mut Pacer, link: u64) -> Channel {
        let mut secret = [[1; 32], [2; 32]];
        secret[0][..4].copy_from_slice(&(link as u32).to_be_bytes());
        let path = PathFacts { round_trip: Duration::from_millis(40), packet_max: DATAGRAM_MAX };
        let end = |is_caller| Channel::new(&secret, is_caller, FRAME_MAX, path, Instant::now());
        let route = Route::new(address());
        pacer.add(link, (end(false), route, Room::new(FRAME_MAX[2])), []).unwrap();
        end(true)
    }

    /// One small packet that begins all the frames that a first credit allows.
    fn pin_memory(pacer: &mut Pacer, link: u64, caller: &mut Channel) {
        let (mut parts, now) = (Vec::new(), Instant::now());
        for lane in Lane::ALL {
            for (frame, len) in [(0, 48 << 10), (1, FRAME_MAX[lane as usize] as u32)] {
                let piece = Piece { lane, frame, frame_len: len, offset: 0, bytes: &[0] };
                Part::Piece(piece).encode(&mut parts);
            }
        }
        let mut packet = caller.write_raw(&parts, now).unwrap().seal();
        pacer.receive(
            link,
            (&address(), false),
            [&mut packet[..]].into_iter(),
            crate::pacer::Timing::at(now),
        );
    }

    /// As when a seeder sends all its neighbours the log of a mass conviction.
    #[test]
    fn a_frame_that_many_links_share_is_counted_once() {
        for is_shared in [true, false] {
            let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
            let _events = reporter.join(Vec::new());
            let shared = Shared { meter, bell, throttle, reporter };
            let mut pacer = Pacer::new(shared, 896, usize::MAX / 2, Instant::now());
            (0..800).for_each(|link| _ = add(&mut pacer, link));
            for _ in 0..4 {
                let part = Bytes::from(vec![0; 200 << 10]);
                for link in 0..800 {
                    let part = if is_shared { part.clone() } else { vec![0; 200 << 10].into() };
                    pacer.send(link, Lane::Evidence, [part, Bytes::new()]);
                }
            }
            assert_eq!(pacer.links().len() == 800, is_shared);
            pacer.links().into_iter().for_each(|link| pacer.remove(link));
            assert_eq!((pacer.memory.held, pacer.memory.copies.counted_again()), (0, 0));
        }
    }

    #[test]
    fn blocks_pause_before_any_link_is_closed_and_hoarders_cannot_make_that_last() {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let (_events, now) = (reporter.join(Vec::new()), Instant::now());
        let mut pacer = Pacer::new(Shared { meter, bell, throttle, reporter }, 896, 0, now);
        let block = Bytes::from(vec![0; 256 << 10]);
        (0..800).for_each(|link| _ = add(&mut pacer, link));
        for link in (0..800).cycle().take(3200) {
            if pacer.send_room() > 0 {
                pacer.send(link, Lane::Bulk, [block.clone(), Bytes::new()]);
            }
        }
        for link in 0..800 {
            pacer.send(link, Lane::Evidence, [vec![0; 64 << 10].into(), Bytes::new()]);
        }
        let after_a_sweep = |_| {
            pacer.end_a_long_pause();
            (pacer.links().len() == 800, pacer.send_room() > 0)
        };
        assert_eq!([1, 2, 3].map(after_a_sweep), [(true, false), (true, false), (false, true)]);
    }

    /// The owner limits the callers that wait for a hello, but not those that it has turned away.
    #[test]
    fn callers_that_ignore_their_goodbye_cost_a_slow_neighbour_nothing() {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let _events = reporter.join(Vec::new());
        let shared = Shared { meter, bell, throttle, reporter };
        let mut pacer = Pacer::new(shared, 896, usize::MAX / 2, Instant::now());
        add(&mut pacer, 0);
        (0..8).for_each(|_| pacer.send(0, Lane::Bulk, [vec![0; 256 << 10].into(), [][..].into()]));
        for link in 1..600 {
            let mut caller = add(&mut pacer, link);
            pin_memory(&mut pacer, link, &mut caller);
            pacer.send(link, Lane::Control, ["goodbye".into(), "".into()]);
            pacer.close(link);
            pin_memory(&mut pacer, link, &mut caller);
        }
        assert!(pacer.channel(0).is_some(), "the neighbour was evicted");
        assert!(pacer.memory.held < 3 << 20);
    }

    /// The owner mixes only whole blocks, so it never uses the last of the room.
    #[test]
    fn hoarders_that_leave_room_for_a_block_or_less_are_closed_too() {
        for blocks_left in [0, 1, 100] {
            let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
            let (_events, now) = (reporter.join(Vec::new()), Instant::now());
            let mut pacer = Pacer::new(Shared { meter, bell, throttle, reporter }, 896, 0, now);
            let (block, mut links) = (Bytes::from(vec![0; 256 << 10]), (0..800).cycle());
            (0..800).for_each(|link| _ = add(&mut pacer, link));
            while pacer.send_room() / block.len() > blocks_left {
                pacer.send(links.next().unwrap(), Lane::Bulk, [block.clone(), Bytes::new()]);
            }
            (0..3).for_each(|_| pacer.end_a_long_pause());
            assert!(pacer.send_room() / block.len() >= 100, "{blocks_left}");
            assert_eq!(pacer.links().len() == 800, blocks_left == 100);
        }
    }
}
