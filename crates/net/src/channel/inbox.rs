//! Puts one lane's frames together, and limits how much of them the neighbour can leave with us.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::{Duration, Instant},
};

use bytes::Bytes;
use patchswarm_pacing::Lane;

use super::{Misuse, ranges::Ranges};
use crate::wire::{FIRST_CREDIT, FRAMES_AHEAD_MAX, Piece, frame_cost};

/// A frame must be complete this long after it began, plus its length at `FRAME_RATE_MIN`.
const FRAME_GRACE: Duration = Duration::from_secs(15);
/// Bytes a second: the slowest uplink, 0.5 Mbit/s, shared by a dozen neighbours.
const FRAME_RATE_MIN: u64 = 5_000;
/// A frame may have a gap for each of these bytes, and two more. Lost packets leave far fewer.
const BYTES_PER_GAP: u32 = 256;

#[derive(Debug)]
pub(super) struct Inbox {
    frame_max: usize,
    /// The frames that have been handed on.
    done: Ranges,
    /// Those that lack bytes, or in an ordered lane wait for an earlier one.
    open: BTreeMap<u32, Frame>,
    /// What all frames so far have cost, and those of them that the owner has taken.
    charged: u64,
    taken: u64,
    /// How far the credit runs ahead of what was taken.
    window: usize,
    /// The highest credit that the neighbour has been told.
    told: u64,
    /// The owner wants no more frames, so pieces are acknowledged and dropped.
    is_closed: bool,
}

#[derive(Debug)]
struct Frame {
    len: u32,
    bytes: Vec<u8>,
    has: Ranges,
    due: Instant,
}

impl Inbox {
    pub(super) fn new(frame_max: usize) -> Self {
        let (done, open) = Default::default();
        let (window, told) = (FIRST_CREDIT, FIRST_CREDIT as u64);
        Self { frame_max, done, open, charged: 0, taken: 0, window, told, is_closed: false }
    }

    /// Takes a piece, and hands on the frames that it completes. Returns false if the frame has too
    /// many gaps to take it yet.
    pub(super) fn add(
        &mut self,
        piece: &Piece,
        now: Instant,
        mut hand_on: impl FnMut(Bytes),
    ) -> Result<bool, Misuse> {
        let (number, len) = (piece.frame, piece.frame_len);
        if self.is_closed || self.done.contains(number) {
            return Ok(true);
        }
        let frame = match self.open.entry(number) {
            Entry::Occupied(entry) if entry.get().len == len => entry.into_mut(),
            Entry::Occupied(_) => return Err(Misuse("a frame changed its length")),
            Entry::Vacant(entry) => {
                self.charged += frame_cost(len as usize) as u64;
                // The last frame that a credit allows may run past it.
                let allowed = self.told + frame_cost(self.frame_max) as u64;
                if len as usize > self.frame_max {
                    return Err(Misuse("a frame is too large"));
                } else if self.charged > allowed {
                    return Err(Misuse("frames exceed their credit"));
                } else if number == u32::MAX
                    || number - self.done.first_missing() >= FRAMES_AHEAD_MAX
                {
                    return Err(Misuse("a frame is too far ahead"));
                }
                entry.insert(Frame::new(len, now))
            }
        };
        if !frame.add(piece) {
            return Ok(false);
        }
        let mut next = if piece.lane == Lane::Bulk { number } else { self.done.first_missing() };
        while let Entry::Occupied(entry) = self.open.entry(next)
            && entry.get().has.first_missing() == entry.get().len
        {
            hand_on(entry.remove().bytes.into());
            self.done.insert(next..next + 1);
            next += 1;
        }
        Ok(true)
    }

    pub(super) fn close(&mut self) {
        self.is_closed = true;
        for frame in std::mem::take(&mut self.open).into_values() {
            self.charged -= frame_cost(frame.len as usize) as u64;
        }
    }

    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        self.open.values().any(|frame| frame.due < now)
    }

    /// The cost of all the frames that have begun to arrive.
    pub(super) fn charged(&self) -> u64 {
        self.charged
    }

    /// The cost of the frames that have begun to arrive, and that the owner has not taken.
    pub(super) fn held(&self) -> usize {
        (self.charged - self.taken) as usize
    }

    pub(super) fn on_taken(&mut self, frame_len: usize) {
        self.taken += frame_cost(frame_len) as u64;
    }

    pub(super) fn set_window(&mut self, window: usize) {
        self.window = window;
    }

    /// Whether the credit has grown by this fraction of the window since the neighbour was told.
    pub(super) fn has_grown(&self, fraction: usize) -> bool {
        self.taken + self.window as u64 > self.told + (self.window / fraction) as u64
    }

    /// Credit is never taken back.
    pub(super) fn tell_credit(&mut self) -> u64 {
        self.told = self.told.max(self.taken + self.window as u64);
        self.told
    }
}

impl Frame {
    fn new(len: u32, now: Instant) -> Self {
        let due = now + FRAME_GRACE + Duration::from_secs(u64::from(len) / FRAME_RATE_MIN);
        Self { len, bytes: Vec::with_capacity(len as usize), has: Ranges::default(), due }
    }

    fn add(&mut self, piece: &Piece) -> bool {
        let range = piece.offset..piece.offset + piece.bytes.len() as u32;
        let is_ragged = self.has.as_slice().len() as u32 >= 2 + self.len / BYTES_PER_GAP;
        if is_ragged && self.has.is_apart(&range) {
            return false;
        }
        let (start, end) = (range.start as usize, range.end as usize);
        if start == self.bytes.len() {
            self.bytes.extend_from_slice(piece.bytes);
        } else {
            self.bytes.resize(self.bytes.len().max(end), 0);
            self.bytes[start..end].copy_from_slice(piece.bytes);
        }
        self.has.insert(range);
        true
    }
}
