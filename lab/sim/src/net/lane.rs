//! The two ends of a lane. Each block has a stream of its own, and each other lane is one stream.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_protocol::wire::Lane;

use super::packet::{Chunk, Frame};
use crate::time::Nanos;

/// Bytes that may wait in each lane before the transport gives up on the link.
const QUEUED_BYTES_MAX: [usize; 3] = [1 << 20, 16 << 20, 40 << 20];
/// What goes with each piece of a frame: its length, or a note.
const PIECE_HEADER_LEN: usize = 10;

#[derive(Default)]
struct Lost(VecDeque<Chunk>);

/// Frames on their way out.
#[derive(Default)]
pub(super) struct Outgoing {
    frames: VecDeque<Frame>,
    queued_bytes: u32,
    /// Bytes of the first frame that earlier chunks took.
    offset: u32,
    next_number: (u32, u32),
    /// Few links ever lose anything.
    lost: Option<Box<Lost>>,
    /// Whether the link is waiting for a turn on the uplink in this lane.
    pub(super) has_turn: bool,
}

impl Outgoing {
    pub(super) fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.lost.is_none()
    }

    pub(super) fn is_full(&self, lane: Lane) -> bool {
        self.queued_bytes as usize > QUEUED_BYTES_MAX[lane as usize]
    }

    pub(super) fn push(&mut self, frame: Frame) {
        self.queued_bytes += frame.len as u32;
        self.frames.push_back(frame);
    }

    pub(super) fn shrink(&mut self) {
        self.frames.shrink_to(2 * self.frames.len());
    }

    pub(super) fn push_lost(&mut self, chunk: Chunk) {
        self.lost.get_or_insert_default().0.push_back(chunk);
    }

    /// Drops the frames that have not begun, and says how many there were.
    pub(super) fn recall(&mut self) -> usize {
        let dropped = self.frames.split_off((self.offset > 0).into());
        self.queued_bytes -= dropped.iter().map(|frame| frame.len as u32).sum::<u32>();
        dropped.len()
    }

    /// A chunk that must be sent again.
    pub(super) fn pop_lost(&mut self, now: Nanos) -> Option<Chunk> {
        let chunk = self.lost.as_mut()?.0.pop_front()?;
        self.lost.take_if(|lost| lost.0.is_empty());
        Some(Chunk { sent: now, ..chunk })
    }

    /// The next `len_max` bytes at most. Small frames share a chunk, as they share a packet,
    /// but a block's end is a chunk's end. Also says whether a frame ends in it.
    pub(super) fn cut(&mut self, lane: Lane, len_max: usize, now: Nanos) -> (Chunk, bool) {
        let mut chunk = Chunk { lane, number: self.next_number, len: 0, sent: now, frames: vec![] };
        self.next_number.1 += 1;
        while let Some(frame) = self.frames.front()
            && let Some(room) = len_max.checked_sub(chunk.len + PIECE_HEADER_LEN)
        {
            let piece = room.min(frame.len - self.offset as usize);
            chunk.len += PIECE_HEADER_LEN + piece;
            self.offset += piece as u32;
            if (self.offset as usize) < frame.len {
                break;
            }
            self.queued_bytes -= frame.len as u32;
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

/// Chunks on their way in, on all lanes. One that is late holds up its own stream and no other.
#[derive(Default)]
pub(super) struct Incoming {
    /// For each lane, the latest stream that has begun, and the place of its next chunk.
    latest: [(u32, u32); 3],
    /// Only while some chunk is late.
    gaps: Option<Box<Gaps>>,
}

#[derive(Default)]
struct Gaps {
    /// The earlier blocks that are not whole, each with the place of its next chunk.
    unfinished: BTreeMap<u32, u32>,
    /// By lane, stream and place.
    early: BTreeMap<(u8, u32, u32), Vec<Frame>>,
}

impl Incoming {
    /// The frames that are now whole, and in order within their stream.
    pub(super) fn take(&mut self, chunk: Chunk) -> Vec<Frame> {
        let Chunk { lane, number: (stream, place), mut frames, .. } = chunk;
        let latest = &mut self.latest[lane as usize];
        while latest.0 < stream {
            self.gaps.get_or_insert_default().unfinished.insert(latest.0, latest.1);
            *latest = (latest.0 + 1, 0);
        }
        let (next, early) = match self.gaps.as_deref_mut() {
            Some(Gaps { unfinished, early }) if stream < latest.0 => {
                (unfinished.entry(stream).or_default(), Some(early))
            }
            gaps => (&mut latest.1, gaps.map(|it| &mut it.early)),
        };
        if place != *next {
            self.gaps.get_or_insert_default().early.insert((lane as u8, stream, place), frames);
            return Vec::new();
        }
        *next += 1;
        if let Some(early) = early {
            while let Some(more) = early.remove(&(lane as u8, stream, *next)) {
                frames.extend(more);
                *next += 1;
            }
        }
        if lane == Lane::Bulk && !frames.is_empty() {
            match &mut self.gaps {
                Some(gaps) if stream < latest.0 => _ = gaps.unfinished.remove(&stream),
                _ => *latest = (stream + 1, 0),
            }
        }
        self.gaps.take_if(|it| it.unfinished.is_empty() && it.early.is_empty());
        frames
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn chunks_in_any_order_bring_each_frame_once_and_only_blocks_overtake() {
        let (lens, lanes) = (Vec::from_iter((1..9).map(|it| it * 70)), [Lane::Control, Lane::Bulk]);
        for seed in 0..50 {
            let (mut chunks, mut incoming, mut got) = (Vec::new(), Incoming::default(), Vec::new());
            for lane in lanes {
                let mut outgoing = Outgoing::default();
                lens.iter().for_each(|&len| outgoing.push(Frame { lane, len, message: None }));
                while !outgoing.is_empty() {
                    chunks.push(outgoing.cut(lane, 200, 0).0);
                }
            }
            chunks.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            chunks.into_iter().for_each(|chunk| got.extend(incoming.take(chunk)));
            let of =
                |lane| Vec::from_iter(got.iter().filter(|it| it.lane == lane).map(|it| it.len));
            let [control, mut bulk] = lanes.map(of);
            assert!(!bulk.is_sorted() && incoming.gaps.is_none());
            bulk.sort_unstable();
            assert_eq!([&control, &bulk], [&lens, &lens]);
        }
    }
}
