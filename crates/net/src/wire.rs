//! What travels on a link.
//!
//! After the [handshake](crate::handshake), all goes in packets. A packet is its receiver's id for the
//! link, a number that counts from 0, and [`Part`]s, sealed with AES-128-GCM under keys that the
//! handshake exports.

mod note;
mod part;

pub(crate) use self::part::{PART_HEADER, PIECE_HEADER};
pub use self::{
    note::{Echo, Note},
    part::{Ack, Part, Piece},
};

/// Bytes that a packet takes on a link besides its UDP payload: Ethernet, IPv4 and UDP headers.
pub(crate) const PACKET_HEADERS: usize = 14 + 20 + 8;

/// The largest UDP payload over IPv4 at an MTU of 1500.
pub(crate) const DATAGRAM_MAX: usize = 1472;

/// The id and the number.
pub(crate) const PACKET_HEADER: usize = 4 + 4;
/// What sealing adds.
pub(crate) const TAG_LEN: usize = 16;
/// The top three bits of every id are those of this byte. Handshakes and the NAT's signals have others.
pub(crate) const CHANNEL_MARK: u8 = 0x20;

/// A frame's bytes in a full packet.
pub const PACKET_PAYLOAD: usize = DATAGRAM_MAX - PACKET_HEADER - PIECE_HEADER - TAG_LEN;

/// Each lane's credit until the other end says more. Anyone can open a hundred links, and each
/// uses its credit while it is being turned away.
pub(crate) const FIRST_CREDIT: usize = 64 << 10;

/// How far a frame's number may be beyond the first that has not wholly arrived.
pub(crate) const FRAMES_AHEAD_MAX: u32 = 1 << 14;

/// The credit that a frame uses. Empty frames take memory too.
pub(crate) fn frame_cost(len: usize) -> usize {
    len + 128
}

/// The id and the number, if this is one of our packets.
pub(crate) fn header(datagram: &[u8]) -> Option<(u32, u32)> {
    let header = u64::from_be_bytes(*datagram.first_chunk()?);
    let is_ours = datagram[0] / CHANNEL_MARK == 1 && datagram.len() <= DATAGRAM_MAX;
    is_ours.then_some(((header >> 32) as u32, header as u32))
}
