//! What travels between two hosts, and what it weighs.

use std::cell::RefCell;

use patchswarm_net::handshake::Step;
use patchswarm_pacing::Cap;
use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{Lane, Message};
use patchswarm_scenario::{PeerIndex, Release};
use patchswarm_trust::PeerId;

use crate::time::Nanos;

/// A full packet with its Ethernet header, as a shaped link counts it.
pub(super) const PACKET_LEN: usize = 1514;
/// Ethernet, IP, UDP and our own, which take 78 in a full packet; also the size of a packet that only acknowledges.
pub(super) const HEADERS_LEN: usize = 80;
pub(super) const PAYLOAD_MAX: usize = PACKET_LEN - HEADERS_LEN;

/// The bytes that `len` bytes of a lane take on the wire.
pub(super) fn with_headers(len: usize) -> usize {
    len + len.div_ceil(PAYLOAD_MAX) * HEADERS_LEN
}

/// A packet passes through five queues, and is copied into none.
pub(crate) type Packets = Vec<Box<Packet>>;

/// One packet, or a burst of them sent back to back.
pub(crate) struct Packet {
    pub(super) from: PeerIndex,
    pub(crate) to: PeerIndex,
    /// When it reaches the receiver's downlink.
    pub(crate) arrives: Nanos,
    pub(super) sent: Nanos,
    /// How long it has stood in queues, apart from the one that its sender keeps on purpose.
    pub(super) queued: Nanos,
    pub(crate) wire_len: usize,
    pub(super) body: Body,
}

/// Enough for one host's bursts.
const SPARE_BOXES_MAX: usize = 64;

thread_local! {
    /// The boxes of the packets that were read last. The allocator's next would not be in the cache.
    static SPARE_BOXES: RefCell<Packets> = const { RefCell::new(Vec::new()) };
}

impl Packet {
    #[inline]
    pub(super) fn boxed(self) -> Box<Self> {
        let Some(mut spare) = SPARE_BOXES.with_borrow_mut(Vec::pop) else { return Box::new(self) };
        *spare = self;
        spare
    }

    #[inline]
    pub(super) fn open(mut self: Box<Self>) -> Body {
        let nothing = Body::OnLink(LinkId(0), Ack::default(), Signal::Empty);
        let body = std::mem::replace(&mut self.body, nothing);
        SPARE_BOXES.with_borrow_mut(|it| it.extend((it.len() < SPARE_BOXES_MAX).then_some(self)));
        body
    }
}

pub(super) enum Body {
    Call(Box<Call>),
    Meeting(Box<super::introduction::Signal>),
    /// For an origin to pass on.
    Relayed(Box<Packet>),
    /// For the link that the receiver knows by this number.
    OnLink(LinkId, Ack, Signal),
}

/// A handshake's first flight.
#[derive(Clone, Copy)]
pub(super) struct Call {
    /// Whether it has its cookie, and how many calls came before it.
    pub(super) step: (Step, u8),
    pub(super) caller: PeerId,
    pub(super) callee: PeerId,
    pub(super) callers_link: LinkId,
    /// The origin whose relay carries it, if any.
    pub(super) relay: Option<u32>,
    /// Under whose name it calls.
    pub(super) release: Release,
}

pub(super) enum Signal {
    /// Asks the caller to prove its address. It has the count of the call that it answers.
    Cookie(u8),
    /// The second flight, with the callee's number for the link, and likewise a count.
    Answer(LinkId, u8),
    /// In place of the answer: the callee does not hold the release. An origin's desk gives the number of its ledger.
    Refusal(Option<u32>),
    /// The third flight.
    Finish,
    Chunk(Chunk),
    /// Stands for the gap in acknowledgements that tells a sender what to send again. The chunk
    /// comes back with its length cut to what was lost.
    Lost(Chunk),
    /// Stands for flow control that is no longer renewed: the receiver reads no more blocks.
    Deaf,
    /// Asks for an acknowledgement, to keep a quiet link alive.
    Ping,
    /// Nothing but the acknowledgement.
    Empty,
    Reset,
}

/// What has arrived since the last acknowledgement.
#[derive(Clone, Copy, Default)]
pub(super) struct Ack {
    pub(super) bytes: usize,
    /// When the newest of them was sent, plus the time that the receiver held this back.
    pub(super) echo: Nanos,
    /// How fast the receiver lets blocks come.
    pub(super) cap: Option<Cap>,
}

/// A piece of one lane.
pub(super) struct Chunk {
    pub(super) lane: Lane,
    /// The stream that it is part of, and its place there.
    pub(super) number: (u32, u32),
    pub(super) len: usize,
    /// When it was last handed to the uplink.
    pub(super) sent: Nanos,
    /// The frames whose last byte is in it.
    pub(super) frames: Vec<Frame>,
}

/// A message with its real length.
pub(crate) struct Frame {
    pub(crate) lane: Lane,
    pub(crate) len: usize,
    /// `None` for bytes that the receiver cannot decode.
    pub(crate) message: Option<Box<Message>>,
}
