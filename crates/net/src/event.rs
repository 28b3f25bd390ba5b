//! What the network tells its owner, through a queue that strangers cannot inflate.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::Duration,
};

use bytes::Bytes;
use patchswarm_pacing::Lane;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::{
    bell::{Bell, Receipt},
    config::Home,
};

/// The bits of a link's number above these name its swarm.
const SERIAL_BITS: u32 = 48;
const SWARM_NUMBERS: usize = 1 << (u64::BITS - SERIAL_BITS);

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
    /// The neighbour has sent far too many packets that bring no frame, and not by way of a relay.
    /// `Closed` follows.
    Flooded {
        /// The link.
        link: u64,
    },
    /// The link is gone, whoever closed it. Its unsent frames are dropped without a `Sent`.
    Closed {
        /// The link.
        link: u64,
    },
    /// The link stays within the home's own network. This comes straight after `Linked`.
    Local {
        /// The link.
        link: u64,
    },
    /// The link goes through a third party's relay, and stays there. This soon follows `Linked`.
    Relayed {
        /// The link.
        link: u64,
        /// Whether a relay is now its only path.
        relayed: bool,
    },
    /// Answers [`Network::recall`](crate::Network::recall).
    Recalled {
        /// The link.
        link: u64,
        /// The newest Bulk frames that were dropped, and so get no `Sent`.
        frames: usize,
    },
    /// A link's round trip has been measured, or has changed by a quarter.
    RoundTrip {
        /// The link.
        link: u64,
        /// The time, queues included.
        time: Duration,
    },
    /// A packet has had a shorter round trip than those before it. A link that opens while the lines are full
    /// shows how near it is only by such packets.
    ShorterTrip {
        /// The link.
        link: u64,
        /// That packet's.
        time: Duration,
    },
    /// Our downlink carries all that it can. Comes about every 50 ms while that is so.
    DownlinkFull,
    /// How this peer can now be reached, if it is behind a NAT.
    HomeChanged(Option<Home>),
}

/// An event, with the room that it holds until the owner takes it.
type Waiting = (Event, (Option<OwnedSemaphorePermit>, Option<Receipt>));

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
/// hold their link's credit, `Closed` holds its link's place, those about paths are timed, and the
/// rest answer a call by the owner.
#[derive(Clone, Debug)]
pub(crate) struct Reporter(Arc<RwLock<Swarms>>);

#[derive(Debug, Default)]
struct Swarms {
    by_number: BTreeMap<usize, Swarm>,
    next_number: usize,
    awaited: Vec<Vec<u8>>,
}

/// One of the swarms that share the port. A slow owner holds up no other's links.
#[derive(Debug)]
struct Swarm {
    /// Absent once it has left.
    takes: Option<Takes>,
    /// In place of the one that the port was opened with.
    frame_max: Option<[usize; 3]>,
    sender: mpsc::UnboundedSender<Waiting>,
}

/// Which calls a swarm takes.
#[derive(Debug)]
pub(crate) enum Takes {
    /// Those that give one of these names. It calls under the first.
    Names(Vec<Vec<u8>>),
    /// Those that no swarm takes by name, if theirs begins so.
    Others(Vec<u8>),
}

impl Reporter {
    pub(crate) fn new() -> Self {
        Self(Arc::default())
    }

    /// Adds a swarm, and returns its number.
    pub(crate) fn join(&self, alpn: Vec<u8>) -> (usize, Events) {
        self.join_with(Takes::Names(vec![alpn]), None)
    }

    pub(crate) fn frame_max_of(&self, link: u64) -> Option<[usize; 3]> {
        self.swarms().by_number.get(&swarm_of(link))?.frame_max
    }

    pub(crate) fn join_with(&self, takes: Takes, frame_max: Option<[usize; 3]>) -> (usize, Events) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let Swarms { by_number, next_number, .. } = &mut *self.swarms_mut();
        // A port may outlast any number of swarms.
        by_number.retain(|_, it| it.takes.is_some() || !it.sender.is_closed());
        let mut numbers = (*next_number..SWARM_NUMBERS).chain(0..*next_number);
        let number = numbers.find(|it| !by_number.contains_key(it)).expect("each has a thread");
        by_number.insert(number, Swarm { takes: Some(takes), frame_max, sender });
        *next_number = number + 1;
        (number, Events(receiver))
    }

    pub(crate) fn leave(&self, swarm: usize) {
        self.swarms_mut().by_number.entry(swarm).and_modify(|it| it.takes = None);
    }

    pub(crate) fn rename(&self, swarm: usize, alpns: Vec<Vec<u8>>) {
        if let Some(takes) =
            self.swarms_mut().by_number.get_mut(&swarm).and_then(|it| it.takes.as_mut())
        {
            *takes = Takes::Names(alpns);
        }
    }

    pub(crate) fn has_left(&self, swarm: usize) -> bool {
        self.swarms().by_number.get(&swarm).is_none_or(|it| it.takes.is_none())
    }

    pub(crate) fn alpns(&self) -> Vec<Vec<u8>> {
        self.swarms().by_number.values().flat_map(Swarm::alpns).cloned().collect()
    }

    pub(crate) fn set_awaited(&self, alpns: Vec<Vec<u8>>) {
        self.swarms_mut().awaited = alpns;
    }

    /// Those that a probe finds here.
    pub(crate) fn present_or_awaited(&self) -> Vec<Vec<u8>> {
        let awaited = self.swarms().awaited.clone();
        [self.alpns(), awaited].concat()
    }

    pub(crate) fn alpn_of(&self, swarm: usize) -> Option<Vec<u8>> {
        self.swarms().by_number.get(&swarm)?.alpns().first().cloned()
    }

    pub(crate) fn takes_others(&self) -> bool {
        self.swarms().by_number.values().any(|it| matches!(it.takes, Some(Takes::Others(_))))
    }

    /// The swarm that takes calls with this name.
    pub(crate) fn swarm_for(&self, alpn: &[u8]) -> Option<usize> {
        let swarms = &self.swarms().by_number;
        let by_start =
            |it: &Swarm| matches!(&it.takes, Some(Takes::Others(start)) if alpn.starts_with(start));
        let by_name = swarms.iter().find(|(_, it)| it.alpns().iter().any(|it| it == alpn));
        by_name.or_else(|| swarms.iter().find(|(_, it)| by_start(it))).map(|(number, _)| *number)
    }

    /// The number for a new link, which tells whose its events are. `None` if its swarm has left.
    pub(crate) fn link_number(&self, alpn: &[u8], serial: u64) -> Option<u64> {
        Some((self.swarm_for(alpn)? as u64) << SERIAL_BITS | serial)
    }

    pub(crate) fn report(&self, event: Event) {
        self.report_holding(event, None);
    }

    pub(crate) fn report_to(&self, swarm: usize, event: Event) {
        self.send(swarm, (event, (None, None)));
    }

    pub(crate) fn report_holding(&self, event: Event, room: Option<OwnedSemaphorePermit>) {
        match event {
            Event::Linked { link, .. }
            | Event::Frame { link, .. }
            | Event::Sent { link }
            | Event::Flooded { link }
            | Event::Recalled { link, .. }
            | Event::RoundTrip { link, .. }
            | Event::ShorterTrip { link, .. }
            | Event::Closed { link }
            | Event::Local { link }
            | Event::Relayed { link, .. } => self.send(swarm_of(link), (event, (room, None))),
            _ => {
                for swarm in self.swarms().by_number.values() {
                    swarm.sender.send((event.clone(), (None, None))).ok();
                }
            }
        }
    }

    /// The `bell` hears when the owner has taken it.
    pub(crate) fn report_frame(&self, link: u64, lane: Lane, bytes: Bytes, bell: &Arc<Bell>) {
        let room = (None, Some(Receipt(bell.clone(), (link, lane, bytes.len()))));
        self.send(swarm_of(link), (Event::Frame { link, lane, bytes }, room));
    }

    fn send(&self, swarm: usize, waiting: Waiting) {
        if let Some(swarm) = self.swarms().by_number.get(&swarm) {
            // An owner that dropped its `Events` no longer cares.
            swarm.sender.send(waiting).ok();
        }
    }

    fn swarms(&self) -> RwLockReadGuard<'_, Swarms> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn swarms_mut(&self) -> RwLockWriteGuard<'_, Swarms> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Swarm {
    fn alpns(&self) -> &[Vec<u8>] {
        match &self.takes {
            Some(Takes::Names(alpns)) => alpns,
            _ => &[],
        }
    }
}

pub(crate) fn swarm_of(link: u64) -> usize {
    (link >> SERIAL_BITS) as usize
}
