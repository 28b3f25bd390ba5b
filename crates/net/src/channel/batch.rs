//! Packets that one system call can send: all of one size, but for the last.

use std::sync::Arc;

use bytes::BufMut;

use super::keys::Key;
use crate::wire::{PACKET_HEADER, PACKET_HEADERS, TAG_LEN};

/// As many full packets as the largest UDP datagram holds.
const BATCH_MAX: usize = 44;

/// One link's packets, written and not yet sealed. Sealing needs nothing of the link's, so any
/// thread can do it.
#[derive(Clone, Debug)]
pub struct Batch {
    key: Arc<Key>,
    pub(super) bytes: Vec<u8>,
    packet_len: usize,
    /// Where the packet that is being written starts.
    start: usize,
}

impl Batch {
    pub(super) fn new(key: Arc<Key>, packet_len: usize) -> Self {
        Self { key, bytes: Vec::new(), packet_len, start: 0 }
    }

    /// The length of every packet but the last.
    pub fn packet_len(&self) -> usize {
        self.packet_len
    }

    /// How many more packets it can take.
    pub(crate) fn room(&self) -> usize {
        match self.bytes.len().is_multiple_of(self.packet_len) {
            true => BATCH_MAX - self.bytes.len() / self.packet_len,
            false => 0,
        }
    }

    /// The bytes that it takes on a link.
    pub(crate) fn size_on_link(&self) -> usize {
        self.bytes.len() + self.bytes.len().div_ceil(self.packet_len) * PACKET_HEADERS
    }

    /// The packets, ready to send.
    pub fn seal(mut self) -> Vec<u8> {
        self.bytes.chunks_mut(self.packet_len).for_each(|packet| self.key.seal(packet));
        self.bytes
    }

    pub(super) fn begin_packet(&mut self, number: u32) {
        self.start = self.bytes.len();
        self.bytes.put_u32(self.key.id);
        self.bytes.put_u32(number);
    }

    /// Bytes of parts that the packet can still take.
    pub(super) fn room_in_packet(&self) -> usize {
        self.packet_len - TAG_LEN - (self.bytes.len() - self.start)
    }

    /// Returns the packet's length. One without parts is taken back.
    pub(super) fn end_packet(&mut self) -> usize {
        match self.bytes.len() - self.start {
            PACKET_HEADER => self.bytes.truncate(self.start),
            _ => self.bytes.put_bytes(0, TAG_LEN),
        }
        self.bytes.len() - self.start
    }
}
