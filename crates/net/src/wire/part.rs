//! What a packet holds once it is opened: one part after another.
//!
//! A part starts with two bytes: its kind in the top five bits, and the length of its body in the
//! rest. All numbers are big-endian.

use std::{ops::Range, time::Duration};

use bytes::{Buf, BufMut};

use super::Note;
use patchswarm_pacing::Lane;

/// The kind and the length.
pub(crate) const PART_HEADER: usize = 2;
/// What a [`Piece`] takes besides its bytes.
pub(crate) const PIECE_HEADER: usize = PART_HEADER + 4 + 3 + 3;

const LENGTH_BITS: u32 = 11;
/// The unit of an acknowledgement's delay.
const TICK: Duration = Duration::from_micros(100);

// Kinds 0 to 2 are pieces, by lane.
const ACK: u16 = 3;
const CREDIT: u16 = 4;
const NOTE: u16 = 5;
const PING: u16 = 6;
const CHALLENGE: u16 = 7;
const RESPONSE: u16 = 8;
const CLOSE: u16 = 9;

/// One part of a packet. A packet with a piece, a credit or a ping must be acknowledged.
#[derive(Clone, Debug, PartialEq)]
pub enum Part<'a> {
    /// Some of a frame.
    Piece(Piece<'a>),
    /// Which packets have arrived.
    Ack(Ack),
    /// For each lane: the other end may begin frames until they have cost this much in all.
    Credit([u64; 3]),
    /// From one end's rate controllers to the other's.
    Note(Note),
    /// Asks for an acknowledgement at once. Its body is so many zeros, to try a packet size.
    Ping(usize),
    /// Sent to a new address, to learn whether the other end is really there.
    Challenge(u64),
    /// Repeats a challenge.
    Response(u64),
    /// The sender has forgotten the link.
    Close,
}

/// A run of one frame's bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece<'a> {
    /// The frame's lane.
    pub lane: Lane,
    /// Each lane counts its frames from 0.
    pub frame: u32,
    /// The whole frame's length, in three bytes.
    pub frame_len: u32,
    /// Where in the frame the run starts, in three bytes.
    pub offset: u32,
    /// The run.
    pub bytes: &'a [u8],
}

/// Acknowledges packets.
#[derive(Clone, Debug, PartialEq)]
pub struct Ack {
    /// How long ago the latest packet came that had to be acknowledged.
    pub delay: Duration,
    /// Packet numbers, the highest first. No range or gap may be longer than 65,535.
    pub ranges: Vec<Range<u32>>,
}

impl Piece<'_> {
    /// All of the part but its bytes.
    pub(crate) fn header(&self) -> [u8; PIECE_HEADER] {
        let body_len = (PIECE_HEADER - PART_HEADER + self.bytes.len()) as u16;
        let [a, b] = ((self.lane as u16) << LENGTH_BITS | body_len).to_be_bytes();
        let [[c, d, e, f], [_, g, h, i], [_, j, k, l]] =
            [self.frame, self.frame_len, self.offset].map(u32::to_be_bytes);
        [a, b, c, d, e, f, g, h, i, j, k, l]
    }
}

impl<'a> Part<'a> {
    /// The part on its own.
    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        bytes
    }

    /// Appends the part. A piece or a ping must fit in a packet.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_u16(0);
        let kind = match self {
            Self::Piece(piece) => {
                out.splice(start.., piece.header());
                return out.extend_from_slice(piece.bytes);
            }
            Self::Ack(ack) => {
                ack.encode(out);
                ACK
            }
            Self::Credit(limits) => {
                limits.iter().for_each(|&limit| out.put_u64(limit));
                CREDIT
            }
            Self::Note(note) => {
                out.extend_from_slice(&note.encode());
                NOTE
            }
            Self::Ping(padding) => {
                out.put_bytes(0, *padding);
                PING
            }
            Self::Challenge(token) | Self::Response(token) => {
                out.put_u64(*token);
                if matches!(self, Self::Challenge(_)) { CHALLENGE } else { RESPONSE }
            }
            Self::Close => CLOSE,
        };
        let header = kind << LENGTH_BITS | (out.len() - start - PART_HEADER) as u16;
        out[start..start + PART_HEADER].copy_from_slice(&header.to_be_bytes());
    }

    /// Takes the first part off `bytes`; `None` if it is malformed.
    pub fn decode(bytes: &mut &'a [u8]) -> Option<Self> {
        let header = bytes.try_get_u16().ok()?;
        let mut body = bytes.split_off(..usize::from(header) % (1 << LENGTH_BITS))?;
        let part = match header >> LENGTH_BITS {
            ACK => Self::Ack(Ack::decode(&mut body)?),
            CREDIT => {
                let mut limit = || body.try_get_u64().ok();
                Self::Credit([limit()?, limit()?, limit()?])
            }
            NOTE => return Note::decode(body).map(Self::Note),
            PING => return body.iter().all(|&byte| byte == 0).then_some(Self::Ping(body.len())),
            CHALLENGE => Self::Challenge(body.try_get_u64().ok()?),
            RESPONSE => Self::Response(body.try_get_u64().ok()?),
            CLOSE => Self::Close,
            lane => {
                return Piece::decode(*Lane::ALL.get(usize::from(lane))?, body).map(Self::Piece);
            }
        };
        body.is_empty().then_some(part)
    }
}

impl<'a> Piece<'a> {
    fn decode(lane: Lane, mut bytes: &'a [u8]) -> Option<Self> {
        let frame = bytes.try_get_u32().ok()?;
        let frame_len = bytes.try_get_uint(3).ok()? as u32;
        let offset = bytes.try_get_uint(3).ok()? as u32;
        let is_inside = offset + bytes.len() as u32 <= frame_len;
        is_inside.then_some(Self { lane, frame, frame_len, offset, bytes })
    }
}

impl Ack {
    /// The delay, the end of the highest range, and then for each range the gap above it and its length.
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_u16(self.delay.div_duration_f64(TICK).round() as u16);
        let mut above = self.ranges.first().map_or(0, |range| range.end);
        out.put_u32(above);
        for range in &self.ranges {
            out.put_u16((above - range.end) as u16);
            out.put_u16(range.len() as u16);
            above = range.start;
        }
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let delay = TICK * bytes.try_get_u16().ok()?.into();
        let (mut above, mut ranges) = (bytes.try_get_u32().ok()?, Vec::new());
        while ranges.is_empty() || !bytes.is_empty() {
            let gap = bytes.try_get_u16().ok().filter(|&gap| (gap == 0) == ranges.is_empty())?;
            let end = above.checked_sub(gap.into())?;
            above = end.checked_sub(bytes.try_get_u16().ok()?.into())?;
            ranges.push(above..end);
        }
        Some(Self { delay, ranges })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_round_trips_and_no_prefix_parses() {
        let piece =
            Piece { lane: Lane::Bulk, frame: 7, frame_len: 1 << 20, offset: 9, bytes: b"ab" };
        for part in [
            Part::Piece(piece),
            Part::Ack(Ack { delay: TICK * 3, ranges: vec![70_000..70_009, 5_000..60_000] }),
            Part::Credit([1, 2, u64::MAX]),
            Part::Note(Note::default()),
            Part::Ping(1_400),
            Part::Challenge(1),
            Part::Response(2),
            Part::Close,
        ] {
            let bytes = part.to_vec();
            assert_eq!(Part::decode(&mut &bytes[..]), Some(part));
            assert!((0..bytes.len()).all(|len| Part::decode(&mut &bytes[..len]).is_none()));
        }
    }
}
