//! What an attacker can put in a packet, in shapes that mostly parse.

use arbitrary::Arbitrary;
use noq_proto::VarInt;
use noq_proto::coding::Encodable;

/// Mostly small, or near a power of two.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Number(u8);

impl Number {
    pub(super) fn get(self) -> u64 {
        match self.0 {
            small @ ..128 => (small % 16).into(),
            large => (1 << ((large - 128) / 2).min(62)) - u64::from(large % 2 == 0 || large > 250),
        }
    }
}

/// The kinds of frame that are only numbers, and how many each has.
const PLAIN: [(u64, usize); 22] = [
    (0x01, 0),
    (0x04, 3),
    (0x05, 2),
    (0x10, 1),
    (0x11, 2),
    (0x12, 1),
    (0x13, 1),
    (0x14, 1),
    (0x15, 2),
    (0x17, 1),
    (0x19, 1),
    (0x1e, 0),
    (0x1f, 0),
    (0xaf, 4),
    (0x3e75, 2),
    (0x3e76, 2),
    (0x3e77, 2),
    (0x3e79, 2),
    (0x3e7a, 1),
    (0x3e7b, 1),
    (0x3e7c, 2),
    (0x3d_7f94, 1),
];

/// Observed, added and reached-out addresses, in IPv4. The next number is the same in IPv6.
const ADDRESSES: [u64; 3] = [0x9f_81a6, 0x3d_7f90, 0x3d_7f92];

#[derive(Arbitrary, Debug)]
pub enum Frame {
    Plain(u8, [Number; 4]),
    /// Counted back from the victim's newest packet on the path.
    Ack {
        path: Option<u8>,
        back: u8,
        delay: Number,
        len: u8,
        more: Option<[u8; 2]>,
    },
    AckEcn {
        path: u8,
        counts: [Number; 3],
    },
    Crypto {
        offset: Number,
        byte: u8,
    },
    Stream {
        id: Number,
        offset: Number,
        len: u8,
        fin: bool,
    },
    NewId {
        path: Option<Number>,
        sequence: Number,
        retire: Number,
        len: u8,
    },
    Challenge(u8),
    /// Answers one of the victim's challenges, counted back from the newest.
    Response(u8),
    Address {
        kind: u8,
        six: bool,
        sequence: Number,
        host: u8,
    },
    Close {
        application: bool,
        len: u8,
    },
    Raw(Vec<u8>),
}

/// What the attacker has seen of the victim.
pub(super) trait Seen {
    fn newest(&self, path: u8) -> u64;
    fn challenge(&self, back: u8) -> [u8; 8];
}

pub(super) fn put(out: &mut Vec<u8>, numbers: impl IntoIterator<Item = u64>) {
    numbers.into_iter().for_each(|it| VarInt::from_u64(it).unwrap_or(VarInt::MAX).encode(out));
}

pub(super) fn new_id(out: &mut Vec<u8>, path: Option<u64>, [sequence, retire]: [u64; 2], len: u8) {
    put(out, path.map_or(vec![0x18], |path| vec![0x3e78, path]));
    put(out, [sequence, retire, len.into()]);
    let name = [sequence as u8, path.unwrap_or(0) as u8];
    out.extend(name.iter().cycle().take(usize::from(len) + 16));
}

impl Frame {
    pub(super) fn write(&self, out: &mut Vec<u8>, seen: &impl Seen) {
        match *self {
            Self::Plain(kind, numbers) => {
                let (kind, count) = PLAIN[usize::from(kind) % PLAIN.len()];
                put(out, [kind].into_iter().chain(numbers.map(Number::get)).take(1 + count));
            }
            Self::Ack { path, back, delay, len, more } => {
                let path = path.map(|path| path % 16);
                let largest = seen.newest(path.unwrap_or(0)).saturating_sub((back % 8).into());
                put(out, path.map_or(vec![0x02], |path| vec![0x3e, path.into()]));
                put(out, [largest, delay.get(), more.is_some().into(), largest.min(len.into())]);
                put(out, more.into_iter().flatten().map(|it| u64::from(it % 4)));
            }
            Self::AckEcn { path, counts } => {
                put(out, [0x3f, (path % 16).into(), seen.newest(path % 16), 0, 0, 0]);
                put(out, counts.map(Number::get));
            }
            Self::Crypto { offset, byte } => put(out, [6, offset.get(), 1, (byte % 3).into()]),
            Self::Stream { id, offset, len, fin } => {
                put(out, [0x0e + u64::from(fin), id.get(), offset.get(), len.into()]);
                out.resize(out.len() + usize::from(len), 0);
            }
            Self::NewId { path, sequence, retire, len } => {
                new_id(out, path.map(Number::get), [sequence.get(), retire.get()], 1 + len % 20);
            }
            Self::Challenge(token) => out.extend([0x1a].into_iter().chain([token; 8])),
            Self::Response(back) => out.extend([0x1b].into_iter().chain(seen.challenge(back))),
            Self::Address { kind, six, sequence, host } => {
                put(out, [ADDRESSES[usize::from(kind) % 3] + u64::from(six), sequence.get()]);
                if six {
                    out.extend([0; 10].into_iter().chain([if host < 128 { 0xff } else { 0 }; 2]));
                }
                out.extend([10, 0, 0, host % 64 / 2, 0, 1 + host % 2]);
            }
            Self::Close { application, len } => {
                put(out, if application { vec![0x1d, 0] } else { vec![0x1c, 0, 0] });
                put(out, [len.into()]);
                out.resize(out.len() + usize::from(len), b'x');
            }
            Self::Raw(ref bytes) => out.extend(bytes),
        }
    }
}
