//! One budget for the frames that all links keep in memory, coming and going.
//!
//! Each link has limits of its own, but they are generous enough for a fast one, and a seeder's
//! thousands could pin tens of gigabytes within them. So the owner is asked to queue no more blocks well
//! before the budget is reached. If it is reached all the same, or the pause frees too little, the
//! links that hold the most beyond what they have lately moved are closed.
//!
//! Shards have the one budget in common. Each closes only its own links, and only while it holds more than an even part.

use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;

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

/// The sums over a line's pacers, which any thread may read with no lock.
#[derive(Default)]
pub(crate) struct Totals {
    /// It counts a frame again for each link that shares it.
    held: AtomicUsize,
    copies: Copies,
    budget: usize,
    /// What all links have sent and not had acknowledged, and the limit on that.
    unacknowledged: AtomicUsize,
    unacknowledged_max: usize,
    links: AtomicUsize,
    /// Those that could send Bulk now, and the pacers that have any link.
    ready_links: AtomicUsize,
    pacers: AtomicUsize,
}

/// One pacer's part.
#[derive(Default)]
pub(super) struct Memory {
    totals: Arc<Totals>,
    held: usize,
    links: usize,
    ready_links: usize,
    /// Whether the [room](Totals::send_room) has run out since the last sweep, and before how many in a row it had.
    has_paused: bool,
    paused_sweeps: u8,
}

/// One link's part.
#[derive(Default)]
pub(super) struct Holding {
    held: usize,
    unacknowledged: usize,
    /// The bytes that it had delivered at the last two sweeps, the older first.
    delivered: [u64; 2],
}

impl Totals {
    pub(crate) fn send_room(&self) -> usize {
        self.pause_at().saturating_sub(self.used())
    }

    pub(crate) fn ready_links(&self) -> usize {
        self.ready_links.load(Relaxed)
    }

    /// The rest is for what cannot wait, such as tag pages and the frames that arrive.
    fn pause_at(&self) -> usize {
        self.budget / 5 * 4
    }

    fn is_paused(&self) -> bool {
        self.used() > self.pause_at() - self.pause_at() / ROOM_PARTS
    }

    fn used(&self) -> usize {
        self.held.load(Relaxed).saturating_sub(self.copies.counted_again())
    }
}

impl Memory {
    pub(super) fn new(links_max: usize, unacknowledged_max: usize) -> Self {
        let budget = BUDGET_MIN.max(links_max * PER_LINK);
        let totals = Arc::new(Totals { budget, unacknowledged_max, ..Totals::default() });
        Self { totals, ..Self::default() }
    }

    pub(super) fn for_shard(&self) -> Self {
        Self { totals: self.totals(), ..Self::default() }
    }

    pub(super) fn totals(&self) -> Arc<Totals> {
        self.totals.clone()
    }

    /// See [`Copies::note`].
    pub(super) fn note(&self, part: Bytes) -> Bytes {
        self.totals.copies.note(part)
    }

    pub(super) fn update(&mut self, link: &mut Holding, held: usize, unacknowledged: usize) {
        self.held = self.held + held - link.held;
        replace_part(&self.totals.held, &mut link.held, held);
        replace_part(&self.totals.unacknowledged, &mut link.unacknowledged, unacknowledged);
        self.has_paused |= self.totals.is_paused();
    }

    /// Takes this pacer's links, and how many of them could send Bulk now.
    pub(super) fn count_links(&mut self, links: usize, ready: usize) {
        replace_part(&self.totals.pacers, &mut self.links.min(1), links.min(1));
        replace_part(&self.totals.links, &mut self.links, links);
        replace_part(&self.totals.ready_links, &mut self.ready_links, ready);
    }

    pub(super) fn all_links(&self) -> usize {
        self.totals.links.load(Relaxed)
    }

    /// Whether the link may add to what is unacknowledged. Neighbours that pin the common part still leave each link something.
    pub(super) fn may_send_more(&self, link: &Holding) -> bool {
        let most = self.totals.unacknowledged_max;
        self.totals.unacknowledged.load(Relaxed) < most
            || link.unacknowledged < (2 * most / self.all_links().max(1)).min(1 << 20)
    }

    fn is_beyond(&self, limit: usize) -> bool {
        self.totals.used() > limit && self.held > limit / self.totals.pacers.load(Relaxed).max(1)
    }
}

/// It writes nothing if nothing has changed, or shards would pass the `total` between their caches for each packet.
fn replace_part(total: &AtomicUsize, part: &mut usize, new: usize) {
    if new != *part {
        total.fetch_add(new.wrapping_sub(std::mem::replace(part, new)), Relaxed);
    }
}

impl Holding {
    pub(super) fn on_sweep(&mut self, delivered: u64) {
        self.delivered = [self.delivered[1], delivered];
    }
}

impl Pacer {
    pub(super) fn keep_within_memory(&mut self) {
        self.keep_within(self.memory.totals.budget, i64::MIN);
    }

    /// Neighbours that take little must not stop or slow the blocks of all others. One that has lately
    /// moved as much as it holds is not of those.
    pub(super) fn end_a_long_pause(&mut self) {
        let memory = &mut self.memory;
        let has_paused = std::mem::take(&mut memory.has_paused) || memory.totals.is_paused();
        memory.paused_sweeps = if has_paused { memory.paused_sweeps + 1 } else { 0 };
        if memory.paused_sweeps >= PAUSED_SWEEPS_MAX {
            self.keep_within(self.memory.totals.pause_at() / 8 * 7, 0);
            (self.memory.has_paused, self.memory.paused_sweeps) = (false, 0);
        }
    }

    /// Frees a sixteenth of the `limit` besides the excess, so that the search is rare. It closes only links
    /// that hold more than `stuck_min` beyond what they have lately moved.
    fn keep_within(&mut self, limit: usize, stuck_min: i64) {
        if !self.memory.is_beyond(limit) {
            return;
        }
        let untrusted = self.links.iter().filter(|(_, state)| !state.room.is_trusted());
        let stuck = untrusted.map(|(&link, state)| {
            let Holding { held, delivered, .. } = state.holding;
            let moved = state.channel.traffic().delivered_bytes - delivered[0];
            (Reverse(held as i64 - moved as i64), link)
        });
        let mut stuck: Vec<_> = stuck.filter(|(Reverse(it), _)| *it > stuck_min).collect();
        stuck.sort_unstable();
        for (_, link) in stuck {
            if !self.memory.is_beyond(limit / 16 * 15) {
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
        crate::pacer::Intake(pacer).receive(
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
            assert_eq!((pacer.memory.held, pacer.totals().copies.counted_again()), (0, 0));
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
            if pacer.totals().send_room() > 0 {
                pacer.send(link, Lane::Bulk, [block.clone(), Bytes::new()]);
            }
        }
        for link in 0..800 {
            pacer.send(link, Lane::Evidence, [vec![0; 64 << 10].into(), Bytes::new()]);
        }
        let after_a_sweep = |_| {
            pacer.end_a_long_pause();
            (pacer.links().len() == 800, pacer.totals().send_room() > 0)
        };
        assert_eq!([1, 2, 3].map(after_a_sweep), [(true, false), (true, false), (false, true)]);
    }

    #[test]
    fn shards_have_one_budget_and_only_the_one_that_hoards_closes_links() {
        let (reporter, (meter, bell, throttle)) = (Reporter::new(), Default::default());
        let (_events, now) = (reporter.join(Vec::new()), Instant::now());
        let mut first = Pacer::new(Shared { meter, bell, throttle, reporter }, 896, 0, now);
        let (mut second, totals) = (first.for_shard(1, Default::default()), first.totals());
        let block = [Bytes::from(vec![0; 256 << 10]), Bytes::new()];
        for link in 0..800 {
            add(&mut first, link);
            first.send(link, Lane::Bulk, block.clone());
        }
        let room = totals.send_room();
        (100..800).for_each(|link| first.hand_over(link, &mut second));
        assert_eq!((totals.send_room(), first.memory.all_links()), (room, 800));
        for link in (100..800).cycle().take(1400) {
            second.send(link, Lane::Bulk, block.clone());
            first.keep_within_memory();
            assert!(totals.used() <= totals.budget);
        }
        assert!(first.links().len() == 100 && second.links().len() < 700);
        for pacer in [&mut first, &mut second] {
            pacer.links().into_iter().for_each(|link| pacer.remove(link));
        }
        assert_eq!((totals.used(), totals.ready_links(), first.memory.all_links()), (0, 0, 0));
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
            while pacer.totals().send_room() / block.len() > blocks_left {
                pacer.send(links.next().unwrap(), Lane::Bulk, [block.clone(), Bytes::new()]);
            }
            (0..3).for_each(|_| pacer.end_a_long_pause());
            assert!(pacer.totals().send_room() / block.len() >= 100, "{blocks_left}");
            assert_eq!(pacer.links().len() == 800, blocks_left == 100);
        }
    }
}
