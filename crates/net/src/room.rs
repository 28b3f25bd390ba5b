//! How much a neighbour may have on its way to us, which is also the memory that it can pin.
//!
//! A long path needs room for a round trip's worth of frames, and the owner knows how many it has
//! asked for. So room follows its requests. Credit is never taken back: a link therefore holds its
//! part of the common pool until it has used it, or closes.

use patchswarm_pacing::Lane;

use crate::wire::{FIRST_CREDIT, frame_cost};

/// Each lane's window once the link has brought a whole frame.
const OPEN: [usize; 3] = [128 << 10, 128 << 10, FIRST_CREDIT];
/// Evidence's and Bulk's once the owner has asked it for anything: 84 Mbit/s over 100 ms.
const BASE: usize = 1 << 20;
/// Bytes beyond the base that all neighbours share, and that those whom the owner trusts share. While the
/// owner waits for more than a pool holds, a link may overdraw it by as much as it has delivered.
const POOLS: [usize; 2] = [32 << 20, 96 << 20];

/// For each of the [`POOLS`], in bytes.
#[derive(Debug, Default)]
pub(crate) struct Pools {
    taken: [usize; 2],
    expected: [usize; 2],
}

#[derive(Debug, Default)]
pub(crate) struct Room {
    /// Bulk frames that the owner waits for.
    expected: usize,
    /// Bytes of room beyond the base.
    extra: usize,
    /// Bytes of the bulk frames that the owner has asked for and taken.
    delivered: usize,
    is_trusted: bool,
    is_open: bool,
    was_asked: bool,
    frame_len: usize,
}

impl Room {
    pub(crate) fn new(frame_len: usize) -> Self {
        Self { frame_len, ..Self::default() }
    }

    pub(crate) fn trust(&mut self) {
        self.is_trusted |= self.is_empty();
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.is_trusted
    }

    /// Whether it has no part in the pools.
    pub(crate) fn is_empty(&self) -> bool {
        self.extra == 0 && self.expected == 0
    }

    /// Until its first frame a link is anybody's, as a handshake is. So it has no say in how full the
    /// downlink is, and what it sends is not taken from the other links' part of a limit.
    pub(crate) fn is_in_use(&self) -> bool {
        self.is_open || self.was_asked || self.is_trusted
    }

    /// The owner waits for so many frames more, or fewer.
    pub(crate) fn expect(&mut self, frames: isize, pools: &mut Pools) {
        self.set_expected(self.expected.saturating_add_signed(frames), pools);
        self.was_asked |= frames > 0;
        let pool = usize::from(self.is_trusted);
        let overdraft = pools.expected[pool].saturating_sub(POOLS[pool]).min(self.delivered);
        let free = (POOLS[pool] + overdraft).saturating_sub(pools.taken[pool]);
        let more = self.wanted().saturating_sub(self.extra).min(free);
        self.extra += more;
        pools.taken[pool] += more;
    }

    /// The owner has taken a frame.
    pub(crate) fn on_frame(&mut self, lane: Lane, len: usize, pools: &mut Pools) {
        self.is_open = true;
        if lane == Lane::Bulk {
            self.delivered = self.delivered.saturating_add(if self.expected > 0 { len } else { 0 });
            self.set_expected(self.expected.saturating_sub(1), pools);
            self.release(self.extra.saturating_sub(self.wanted()).min(frame_cost(len)), pools);
        }
    }

    pub(crate) fn windows(&self) -> [usize; 3] {
        match (self.was_asked, self.is_open) {
            (true, _) => [OPEN[0], BASE, BASE + self.extra],
            (false, true) => OPEN,
            (false, false) => [FIRST_CREDIT; 3],
        }
    }

    pub(crate) fn close(mut self, pools: &mut Pools) {
        self.set_expected(0, pools);
        self.release(self.extra, pools);
    }

    fn set_expected(&mut self, frames: usize, pools: &mut Pools) {
        let bytes = &mut pools.expected[usize::from(self.is_trusted)];
        *bytes = *bytes + frames * self.frame_len - self.expected * self.frame_len;
        self.expected = frames;
    }

    fn release(&mut self, bytes: usize, pools: &mut Pools) {
        self.extra -= bytes;
        pools.taken[usize::from(self.is_trusted)] -= bytes;
    }

    /// Credit is told only now and then, hence the quarter to spare.
    fn wanted(&self) -> usize {
        (self.expected * frame_cost(self.frame_len) * 5 / 4).saturating_sub(BASE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn a_window_beyond_the_pool_is_earned_by_deliveries_and_ends_at_what_is_asked_for() {
        let (mut room, mut pools) = (Room::new(MIB), Pools::default());
        room.expect(80, &mut pools);
        let mut mib_after = |frames| {
            for _ in 0..frames {
                room.on_frame(Lane::Bulk, MIB, &mut pools);
                room.expect(1, &mut pools);
            }
            room.extra / MIB
        };
        assert_eq!([0, 10, 500].map(&mut mib_after), [32, 42, 80]);
        room.close(&mut pools);
        assert_eq!((pools.taken, pools.expected), ([0; 2], [0; 2]));
    }
}
