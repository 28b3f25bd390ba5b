//! What the network tells its owner, through a queue that strangers cannot inflate.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Lane;

/// Bytes of each lane's frames that may wait for the owner. Beyond this the lane is not read, and
/// flow control stops the senders. 2 MiB covers a 40 ms stall at 50 MB/s.
const WAITING_BYTES_MAX: usize = 2 << 20;

/// What a waiting frame costs besides its bytes, so that empty frames are not free.
const FRAME_OVERHEAD: usize = 128;

/// Something that happened. A link's events come in order, from `Linked` to `Closed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A link is up. Two links to one peer may exist, as when it has restarted.
    Linked {
        /// Names the link from now on. Numbers rise and are never reused.
        link: u64,
        /// The public key that the other end proved it holds.
        peer: [u8; 32],
        /// Where its packets come from, unless they come through a relay.
        seen_at: Option<SocketAddr>,
        /// Whether we dialled.
        dialled: bool,
    },
    /// A dial was refused, found no free place, or timed out.
    DialFailed {
        /// Who was dialled.
        peer: [u8; 32],
    },
    /// A whole frame arrived.
    Frame {
        /// The link it came by.
        link: u64,
        /// The lane it came by.
        lane: Lane,
        /// What the other end sent.
        bytes: Bytes,
    },
    /// One Bulk frame has wholly passed the pacer.
    Sent {
        /// The link it left by.
        link: u64,
    },
    /// The link is gone, whoever closed it. Its unsent frames are dropped without a `Sent`.
    Closed {
        /// The link.
        link: u64,
    },
    /// The link has moved onto an origin's relay, or off it. Until this comes it is direct.
    Relayed {
        /// The link.
        link: u64,
        /// Whether a relay is now its only path.
        relayed: bool,
    },
    /// How long data now waits in our downlink. Comes about every 50 ms while bulk data arrives.
    DownlinkQueue(Duration),
    /// The relay through which this peer can now be reached.
    HomeRelay(Option<u8>),
}

/// An event, with the room that it holds until the owner takes it.
type Waiting = (Event, Option<OwnedSemaphorePermit>);

/// The stream of a network's events.
#[derive(Debug)]
pub struct Events(mpsc::UnboundedReceiver<Waiting>);

impl Events {
    /// Waits for the next event; `None` once the network is gone. Safe to cancel.
    pub async fn recv(&mut self) -> Option<Event> {
        self.0.recv().await.map(|(event, _room)| event)
    }

    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Option<Event> {
        self.0.try_recv().ok().map(|(event, _room)| event)
    }
}

/// The sending end. The channel has no limit of its own because each kind of event has one: frames
/// hold bytes of a budget, `Closed` holds its link's place, `Relayed` is timed, and the rest answer a
/// call by the owner or come with a frame.
#[derive(Clone, Debug)]
pub(crate) struct Reporter {
    sender: mpsc::UnboundedSender<Waiting>,
    budgets: [Arc<Semaphore>; 3],
}

impl Reporter {
    pub(crate) fn new() -> (Self, Events) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let budgets = Lane::ALL.map(|_| Arc::new(Semaphore::new(WAITING_BYTES_MAX)));
        (Self { sender, budgets }, Events(receiver))
    }

    pub(crate) fn report(&self, event: Event) {
        self.report_holding(event, None);
    }

    pub(crate) fn report_holding(&self, event: Event, room: Option<OwnedSemaphorePermit>) {
        // An owner that dropped its `Events` no longer cares.
        self.sender.send((event, room)).ok();
    }

    /// Waits until the lane's budget has room for the frame.
    pub(crate) async fn report_frame(&self, link: u64, lane: Lane, bytes: Bytes) {
        let cost = (bytes.len() + FRAME_OVERHEAD).min(WAITING_BYTES_MAX) as u32;
        let room = self.budgets[lane as usize].clone().acquire_many_owned(cost).await;
        self.report_holding(Event::Frame { link, lane, bytes }, room.ok());
    }
}
