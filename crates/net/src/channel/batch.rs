//! Packets that one system call can send: all of one size, but for the last.

use std::{ops::Range, sync::Arc};

use bytes::{BufMut, Bytes};
use patchswarm_pacing::Shape;

use super::keys::Key;
use crate::wire::{PACKET_HEADER, PACKET_HEADERS, Piece, TAG_LEN};

/// As many full packets as the largest UDP datagram holds.
const BATCH_MAX: usize = 44;

/// What a packet usually holds at most, besides the bytes of its pieces.
const OWN_BYTES: usize = 128;

/// How far ahead in a frame to fetch. A block has waited for too long to be in any cache.
const PREFETCH_AHEAD: usize = 4096;

/// One link's packets, written and not yet sealed. Sealing needs nothing of the link's, so any
/// thread can do it.
#[derive(Clone, Debug)]
pub struct Batch {
    key: Arc<Key>,
    /// The packets, without the bytes of their pieces. Those are copied only as they are sealed.
    pub(super) bytes: Vec<u8>,
    gaps: Vec<Gap>,
    /// The parts of frames that fill the gaps, and the gaps' length in all.
    sources: Vec<Bytes>,
    gaps_len: usize,
    packet_len: usize,
    /// Whether the system may be given them all as one.
    is_joined: bool,
    /// Whether routers may mark them with ECN.
    pub(crate) allows_marks: bool,
    /// Where the packet that is being written starts.
    start: usize,
}

/// Where a piece's bytes go in a batch's own, and where they are meanwhile.
#[derive(Clone, Debug)]
struct Gap {
    at: usize,
    source: usize,
    range: Range<usize>,
}

impl Batch {
    pub(super) fn new(key: Arc<Key>, packet_len: usize, is_joined: bool) -> Self {
        let (bytes, gaps, sources, gaps_len, allows_marks, start) = Default::default();
        Self { key, bytes, gaps, sources, gaps_len, packet_len, is_joined, allows_marks, start }
    }

    fn len(&self) -> usize {
        self.bytes.len() + self.gaps_len
    }

    /// The length of every packet but the last.
    pub fn packet_len(&self) -> usize {
        self.packet_len
    }

    /// The most that may be given to the system as one.
    pub(crate) fn run_len(&self) -> usize {
        self.packet_len * if self.is_joined { BATCH_MAX } else { 1 }
    }

    /// How many more packets it can take.
    pub(crate) fn room(&self) -> usize {
        match self.len().is_multiple_of(self.packet_len) {
            true => BATCH_MAX - self.len() / self.packet_len,
            false => 0,
        }
    }

    /// The bytes that it takes on a link.
    pub(crate) fn size_on_link(&self) -> usize {
        self.len() + self.len().div_ceil(self.packet_len) * PACKET_HEADERS
    }

    /// The packets, ready to send.
    pub fn seal(self) -> Vec<u8> {
        let mut packets = Vec::new();
        self.seal_into(&mut packets);
        packets
    }

    /// Replaces what is in `out` with the packets. Each is sealed as soon as it is whole, while the
    /// processor fetches the next one's bytes from memory.
    pub(crate) fn seal_into(&self, out: &mut Vec<u8>) {
        out.clear();
        let (mut copied, mut sealed) = (0, 0);
        for Gap { at, source, range } in &self.gaps {
            out.extend_from_slice(&self.bytes[std::mem::replace(&mut copied, *at)..*at]);
            for packet in out[sealed..].chunks_exact_mut(self.packet_len) {
                self.key.seal(packet);
                sealed += self.packet_len;
            }
            let source = &self.sources[*source];
            out.extend_from_slice(&source[range.clone()]);
            prefetch(
                source.get(range.start + PREFETCH_AHEAD..range.end + PREFETCH_AHEAD).unwrap_or(&[]),
            );
        }
        out.extend_from_slice(&self.bytes[copied..]);
        out[sealed..].chunks_mut(self.packet_len).for_each(|packet| self.key.seal(packet));
    }

    /// Makes room for so many more packets of one piece each.
    pub(super) fn reserve(&mut self, packets: usize) {
        self.bytes.reserve(2 * packets * (PACKET_HEADER + TAG_LEN) + 2 * OWN_BYTES);
        self.gaps.reserve(packets + 1);
    }

    /// The piece's bytes must lie within `source`.
    pub(super) fn add_piece(&mut self, piece: &Piece, source: &Bytes) {
        self.bytes.extend_from_slice(&piece.header());
        if self.sources.last().is_none_or(|last| last.as_ptr_range() != source.as_ptr_range()) {
            self.sources.push(source.clone());
        }
        let (start, len) =
            (piece.bytes.as_ptr().addr() - source.as_ptr().addr(), piece.bytes.len());
        let (at, source) = (self.bytes.len(), self.sources.len() - 1);
        self.gaps.push(Gap { at, source, range: start..start + len });
        self.gaps_len += len;
    }

    pub(super) fn begin_packet(&mut self, number: u32) {
        self.start = self.len();
        self.bytes.reserve(OWN_BYTES);
        self.bytes.put_u32(self.key.id);
        self.bytes.put_u32(number);
    }

    /// Bytes of parts that the packet can still take.
    pub(super) fn room_in_packet(&self) -> usize {
        self.packet_len - TAG_LEN - (self.len() - self.start)
    }

    /// One without parts is taken back, and has no length.
    pub(super) fn end_packet(&mut self) -> Shape {
        match self.len() - self.start {
            PACKET_HEADER => self.bytes.truncate(self.start - self.gaps_len),
            _ => self.bytes.extend_from_slice(&[0; TAG_LEN]),
        }
        Shape { len: self.len() - self.start, is_batched: self.is_joined && self.start > 0 }
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "a prefetch has no safe form")]
fn prefetch(bytes: &[u8]) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    for line in bytes.chunks(64) {
        // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(line.as_ptr().cast()) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_bytes: &[u8]) {}
