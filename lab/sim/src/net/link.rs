//! One end of a connection.

use std::time::Duration;

use patchswarm_pacing::{Cap, PacketSize, Reordering, Window};
use patchswarm_protocol::wire::Lane;
use patchswarm_protocol::{Input, LinkId};
use patchswarm_scenario::PeerIndex;
use patchswarm_trust::PeerId;

use super::lane::{Incoming, Outgoing};
use super::packet::{Ack, Chunk, PAYLOAD_MAX};
use crate::time::{MILLISECOND, Nanos};

/// As in the transport.
const SHORTER_TRIP: Nanos = 5 * MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// We have called, and wait for the answer.
    Calling,
    /// We have answered, and wait for the caller's next packet.
    Answering,
    Open,
    /// Closed by us, while the last of the control lane is delivered.
    Flushing,
}

pub(super) struct Link {
    pub(super) state: State,
    pub(super) peer: PeerId,
    /// The key at our end, if the process has many.
    pub(super) own: Option<Box<PeerId>>,
    pub(super) host: PeerIndex,
    /// The other end's number for this link, once the handshake has told us.
    pub(super) remote: LinkId,
    /// Whether it goes through a relay, which hides the addresses.
    pub(super) relayed: bool,
    pub(super) dialled: bool,
    /// When a packet last came, or the handshake began.
    pub(super) heard: Nanos,
    pub(super) opened: Nanos,
    /// When we last learnt the other end's outside port.
    pub(super) met: Nanos,
    pub(super) our_port: Port,
    /// Only on a path that is narrow, or that reorders.
    pub(super) learnt: Option<Box<Learnt>>,
    pub(super) outgoing: [Outgoing; 3],
    pub(super) incoming: Incoming,
    pub(super) window: Window,
    pub(super) in_flight: usize,
    /// Smoothed, and as the peer was last told it.
    pub(super) round_trip: (Nanos, Nanos),
    /// The shortest that the peer has heard of.
    pub(super) shortest_trip: Option<Nanos>,
    pub(super) unacknowledged: Unacknowledged,
    /// Whether we read the blocks that arrive.
    pub(super) reads_blocks: bool,
    /// The bytes of blocks that the other end still has room for, once it has stopped reading.
    pub(super) bulk_room: Option<usize>,
}

/// What a sender has learnt of a path that is narrow, or that reorders.
pub(super) struct Learnt {
    pub(super) size: PacketSize,
    pub(super) reordering: Reordering,
}

/// Whether the other end of a link knows our outside port.
#[derive(Clone, Copy, Default)]
pub(super) enum Port {
    #[default]
    Known,
    /// It has changed, and nothing of ours has got through since.
    New,
    /// A packet or a repair has shown it, and the challenge will have been answered by then.
    KnownFrom(Nanos),
}

impl Link {
    pub(super) fn new(state: State, peer: PeerId, host: PeerIndex, now: Nanos) -> Self {
        Self {
            state,
            peer,
            own: None,
            host,
            remote: LinkId(0),
            relayed: false,
            dialled: state == State::Calling,
            heard: now,
            opened: now,
            met: now,
            our_port: Port::Known,
            learnt: None,
            outgoing: Default::default(),
            incoming: Default::default(),
            window: Window::default(),
            in_flight: 0,
            round_trip: (0, 0),
            shortest_trip: None,
            unacknowledged: Unacknowledged::default(),
            reads_blocks: true,
            bulk_room: None,
        }
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.state == State::Flushing
            && self.outgoing[Lane::Control as usize].is_empty()
            && self.in_flight == 0
    }

    /// How many whole packets the congestion window lets out.
    pub(super) fn room(&self) -> usize {
        self.window.size().saturating_sub(self.in_flight) / PAYLOAD_MAX
    }

    /// Takes a sample, and returns what the peer should hear of it.
    pub(super) fn on_round_trip(
        &mut self,
        id: LinkId,
        sample: Nanos,
    ) -> impl Iterator<Item = Input> + use<> {
        let shortest = self.shortest_trip.get_or_insert(sample);
        let shorter = (sample + SHORTER_TRIP < *shortest).then(|| {
            *shortest = sample;
            Input::ShorterTrip(id, Duration::from_nanos(sample))
        });
        let (smoothed, told) = &mut self.round_trip;
        *smoothed = if *smoothed == 0 { sample } else { (*smoothed * 7 + sample) / 8 };
        let changed = (smoothed.abs_diff(*told) > *told / 4).then(|| {
            *told = *smoothed;
            Input::RoundTrip(id, Duration::from_nanos(*told))
        });
        changed.into_iter().chain(shorter)
    }

    pub(super) fn may_send(&self, lane: Lane) -> bool {
        (self.state == State::Open || lane == Lane::Control)
            && !self.outgoing[lane as usize].is_empty()
            && self.room() > 0
            && (lane != Lane::Bulk || self.bulk_room != Some(0))
    }
}

/// What has arrived, and waits for an acknowledgement.
#[derive(Default)]
pub(super) struct Unacknowledged {
    pub(super) packets: usize,
    /// When the oldest of them arrived.
    pub(super) since: Nanos,
    bytes: usize,
    /// How long the newest took to get here.
    transit: Nanos,
}

impl Unacknowledged {
    pub(super) fn add(&mut self, chunk: &Chunk, packets: usize, bytes: usize, now: Nanos) {
        if self.packets == 0 {
            self.since = now;
        }
        self.packets += packets;
        self.bytes += bytes;
        self.transit = now - chunk.sent;
    }

    pub(super) fn take(&mut self, cap: Option<Cap>, now: Nanos) -> Ack {
        let Self { bytes, transit, .. } = std::mem::take(self);
        Ack { bytes, echo: now - transit, cap }
    }
}
