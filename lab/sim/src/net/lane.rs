//! The two ends of a lane. Each block has a stream of its own, and each other lane is one stream.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_protocol::wire::Lane;

use super::packet::{Chunk, Frame};
use crate::time::Nanos;

/// Bytes that may wait in each lane before the transport gives up on the link.
const QUEUED_BYTES_MAX: [usize; 3] = [1 << 20, 16 << 20, 40 << 20];
/// What goes with each piece of a frame: its length, or a note.
const PIECE_HEADER_LEN: usize = 10;

/// Frames on their way out.
#[derive(Default)]
pub(super) struct Outgoing {
    frames: VecDeque<Frame>,
    queued_bytes: usize,
    /// Bytes of the first frame that earlier chunks took.
    offset: usize,
    next_number: (u64, u64),
    lost: VecDeque<Chunk>,
    /// Whether the link is waiting for a turn on the uplink in this lane.
    pub(super) has_turn: bool,
}

impl Outgoing {
    pub(super) fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.lost.is_empty()
    }

    pub(super) fn is_full(&self, lane: Lane) -> bool {
        self.queued_bytes > QUEUED_BYTES_MAX[lane as usize]
    }

    pub(super) fn push(&mut self, frame: Frame) {
        self.queued_bytes += frame.len;
        self.frames.push_back(frame);
    }

    pub(super) fn shrink(&mut self) {
        self.frames.shrink_to(2 * self.frames.len());
        self.lost.shrink_to_fit();
    }

    pub(super) fn push_lost(&mut self, chunk: Chunk) {
        self.lost.push_back(chunk);
    }

    /// Drops the frames that have not begun, and says how many there were.
    pub(super) fn recall(&mut self) -> usize {
        let dropped = self.frames.split_off((self.offset > 0).into());
        self.queued_bytes -= dropped.iter().map(|frame| frame.len).sum::<usize>();
        dropped.len()
    }

    /// A chunk that must be sent again.
    pub(super) fn pop_lost(&mut self, now: Nanos) -> Option<Chunk> {
        self.lost.pop_front().map(|chunk| Chunk { sent: now, ..chunk })
    }

    /// The next `len_max` bytes at most. Small frames share a chunk, as they share a packet,
    /// but a block's end is a chunk's end. Also says whether a frame ends in it.
    pub(super) fn cut(&mut self, lane: Lane, len_max: usize, now: Nanos) -> (Chunk, bool) {
        let mut chunk = Chunk { lane, number: self.next_number, len: 0, sent: now, frames: vec![] };
        self.next_number.1 += 1;
        while let Some(frame) = self.frames.front()
            && let Some(room) = len_max.checked_sub(chunk.len + PIECE_HEADER_LEN)
        {
            let piece = room.min(frame.len - self.offset);
            chunk.len += PIECE_HEADER_LEN + piece;
            self.offset += piece;
            if self.offset < frame.len {
                break;
            }
            self.queued_bytes -= frame.len;
            self.offset = 0;
            chunk.frames.extend(self.frames.pop_front());
            if lane == Lane::Bulk {
                self.next_number = (self.next_number.0 + 1, 0);
                break;
            }
        }
        let ends_frame = !chunk.frames.is_empty();
        (chunk, ends_frame)
    }
}

/// Chunks on their way in. One that is late holds up its own stream and no other.
#[derive(Default)]
pub(super) struct Incoming {
    /// Each stream that has begun, with the place of its next chunk. There is seldom more than one.
    next: Vec<(u64, u64)>,
    early: BTreeMap<(u64, u64), Vec<Frame>>,
}

impl Incoming {
    /// The frames that are now whole, and in order within their stream.
    pub(super) fn take(&mut self, chunk: Chunk) -> Vec<Frame> {
        let (stream, place) = chunk.number;
        let at = self.next.iter().position(|&(it, _)| it == stream).unwrap_or_else(|| {
            self.next.reserve_exact(1);
            self.next.push((stream, 0));
            self.next.len() - 1
        });
        let next = &mut self.next[at].1;
        if place != *next {
            self.early.insert(chunk.number, chunk.frames);
            return Vec::new();
        }
        let mut frames = chunk.frames;
        *next += 1;
        while let Some(more) = self.early.remove(&(stream, *next)) {
            frames.extend(more);
            *next += 1;
        }
        if chunk.lane == Lane::Bulk && !frames.is_empty() {
            self.next.swap_remove(at);
        }
        frames
    }
}
