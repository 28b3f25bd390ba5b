//! The studio's link to one origin, which is dialled in the background for as long as it is wanted.

use std::convert::Infallible;
use std::future::pending;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_net::{Config, Event, Events, Lane, Network};
use patchswarm_trust::Origin;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::wire::{self, Inbox, Reply, Request};

/// A handshake has had its tries by then, and a name server its first.
const DIAL_MAX: Duration = Duration::from_millis(3500);

/// An origin listens on TCP too, so a machine that refuses that has most likely no origin running. In case it is
/// only a firewall, the handshake gets this long and three round trips more.
const AFTER_A_REFUSAL: Duration = Duration::from_millis(250);

/// Most origins have answered by then, and are spared the connection by TCP.
const KNOCK_AFTER: Duration = Duration::from_millis(50);

/// So that an origin that refuses us at once is not dialled in a loop.
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

/// How long a link may carry nothing while a reply is owed. A desk reads its sources for up to 3 s.
const STANDSTILL_MAX: Duration = Duration::from_secs(6);

/// Less than this in [`STANDSTILL_MAX`] is only the transport's own chatter.
const PROGRESS_BYTES_MIN: u64 = 2 << 10;

/// Bits a second. A studio's machine has more than the slow home line that the pacer would start from.
const UPLINK: u64 = 25_000_000;

/// How far dialling has come.
#[derive(Clone)]
pub(super) enum Reach {
    /// Worth waiting for.
    Dialling,
    /// Still dialled, but nobody waits for that.
    Down,
    OtherVersion,
    Linked(Arc<Link>),
}

pub(super) struct Link {
    network: Network,
    number: u64,
    replies: Mutex<tokio::sync::mpsc::Receiver<Reply>>,
}

/// Dials the origin, and tells how that goes. A link that closes is dialled again only once it is `wanted`, or callers
/// would take turns at pushing each other from a full desk.
pub(super) async fn keep_linked(
    origin: Origin,
    network: Network,
    mut events: Events,
    reach: watch::Sender<Reach>,
    wanted: Arc<Notify>,
) -> Infallible {
    network.assume_uplink(UPLINK);
    loop {
        let number = tokio::select! {
            number = dial(&origin, &network, &mut events, &reach) => number,
            never = give_up_after(sleep(DIAL_MAX), &reach) => match never {},
        };
        // A wish from before this link has been met.
        std::pin::pin!(wanted.notified()).enable();
        let (sender, replies) = tokio::sync::mpsc::channel(1);
        let link = Link { network: network.clone(), number, replies: replies.into() };
        network.trust(number);
        reach.send_replace(Reach::Linked(link.into()));
        let mut inbox = Inbox::new(wire::REPLY_LEN_MAX);
        loop {
            match events.recv().await {
                Some(Event::Frame { link, bytes, .. }) if link == number => {
                    match inbox.take(&bytes) {
                        Ok(reply) => reply.into_iter().for_each(|it| drop(sender.try_send(it))),
                        Err(wire::Malformed) => network.close(number),
                    }
                }
                Some(Event::Closed { link }) if link == number => break,
                Some(Event::Linked { link, .. }) => network.close(link),
                Some(_) => {}
                None => pending().await,
            }
        }
        drop(sender);
        reach.send_replace(Reach::Dialling);
        wanted.notified().await;
    }
}

/// Dials the origin, in rounds, until one answers.
async fn dial(
    origin: &Origin,
    network: &Network,
    events: &mut Events,
    reach: &watch::Sender<Reach>,
) -> u64 {
    loop {
        let found = patchswarm_net::look_up(&origin.address).await;
        let addresses = network.choose_addresses(&origin.address, found);
        network.dial_any(origin.key.0, &addresses);
        let linked = tokio::select! {
            linked = first_link(events) => linked,
            never = give_up_after(all_refuse(&addresses), reach) => match never {},
        };
        match linked {
            Some(number) => return number,
            None if network.speaks_another_version(origin.key.0) => {
                reach.send_replace(Reach::OtherVersion);
            }
            None => give_up(reach),
        }
        sleep(REDIAL_PAUSE).await;
    }
}

async fn first_link(events: &mut Events) -> Option<u64> {
    loop {
        match events.recv().await? {
            Event::Linked { link, dialled: true, .. } => return Some(link),
            Event::DialFailed { .. } => return None,
            _ => {}
        }
    }
}

/// Never ends unless each address refuses a connection by TCP.
async fn all_refuse(addresses: &[SocketAddr]) {
    sleep(KNOCK_AFTER).await;
    let began = Instant::now();
    let knocks = JoinSet::from_iter(addresses.iter().map(|&it| async move {
        TcpStream::connect(it).await.is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
    }));
    match knocks.join_all().await.into_iter().all(|has_refused| has_refused) {
        true => sleep(AFTER_A_REFUSAL + began.elapsed() * 3).await,
        false => pending().await,
    }
}

async fn give_up_after(wait: impl Future, reach: &watch::Sender<Reach>) -> Infallible {
    wait.await;
    give_up(reach);
    pending().await
}

fn give_up(reach: &watch::Sender<Reach>) {
    reach.send_if_modified(|it| {
        let is_awaited = matches!(it, Reach::Dialling);
        if is_awaited {
            *it = Reach::Down;
        }
        is_awaited
    });
}

/// Why a request has had no reply.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Unanswered {
    Closed,
    Silent,
}

impl Link {
    pub(super) async fn exchange(&self, request: &Request) -> Result<Reply, Unanswered> {
        let mut replies = self.replies.lock().await;
        let mut exchange = std::pin::pin!(async {
            wire::send(&self.network, self.number, Lane::Evidence, request).await;
            replies.recv().await.ok_or(Unanswered::Closed)
        });
        loop {
            let before = self.carried_bytes();
            match timeout(STANDSTILL_MAX, &mut exchange).await {
                Ok(reply) => return reply,
                Err(_) if self.carried_bytes() >= before + PROGRESS_BYTES_MIN => {}
                Err(_) => {
                    self.network.close(self.number);
                    return Err(Unanswered::Silent);
                }
            }
        }
    }

    fn carried_bytes(&self) -> u64 {
        self.network.traffic(self.number).map_or(0, |it| it.received_bytes)
    }
}

/// For calls to this one origin.
pub(crate) fn config(origin: &Origin, secret: [u8; 32]) -> Config {
    Config {
        secret,
        alpn: wire::PROTOCOL.into(),
        listen: crate::listen::default_listen(None, std::slice::from_ref(origin)),
        up_limit: None,
        down_limit: None,
        frame_max: wire::FRAME_MAX,
        links_max: 64,
        fills_wide_links: false,
        relays: vec![origin.address.clone()],
        serve_relay: None,
        public_address: None,
        seeders: Arc::default(),
    }
}
