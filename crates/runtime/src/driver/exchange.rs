//! One round of calls, on a socket of its own, in which each peer is given our statement and shows its own.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_net::{self as net, Config, Event, Events, Network};
use patchswarm_protocol::wire::{Lane, Message};
use patchswarm_trust::{Manifest, Origin, PeerId, Statement};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::addresses::all_addresses_of;
use super::calls::{Calls, Patience};
use super::joined;
use crate::Error;

/// Time for a name server's answer, if the first question is lost and repeated after 5 s.
const LOOKUP_MAX: Duration = Duration::from_secs(10);

/// Between lookups that find nothing.
const LOOKUP_PAUSE: Duration = Duration::from_millis(200);

/// Far more than a name has, so that only a hostile name server's answer is cut short.
const ADDRESSES_MAX: usize = 64;

/// What came of [`exchange_statements`](crate::exchange_statements).
#[derive(Clone, Debug)]
pub struct Exchange {
    /// With the best statement that anyone held.
    pub manifest: Manifest,
    /// The best statement that anyone showed which ours has replaced.
    pub replaced: Option<Statement>,
    /// Those who showed what they hold.
    pub answered: BTreeSet<PeerId>,
    /// Those who have synced our statement, or one that outranks it.
    pub informed: BTreeSet<PeerId>,
}

impl Exchange {
    /// Ends once it `is_enough`, or everybody has had its chance to answer.
    pub(crate) async fn with(
        manifest: &Manifest,
        mut config: Config,
        peers: &[Origin],
        patience: Patience,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Result<Self, Error> {
        config.links_max += peers.len();
        let (network, events) = Network::bind(config).await?;
        let (answered, informed) = (BTreeSet::new(), BTreeSet::new());
        let mut exchange = Self { manifest: manifest.clone(), replaced: None, answered, informed };
        exchange.run(&network, events, peers, patience, is_enough).await;
        network.shutdown().await;
        Ok(exchange)
    }

    async fn run(
        &mut self,
        network: &Network,
        mut events: Events,
        peers: &[Origin],
        patience: Patience,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Option<()> {
        let (ours, mut links) = (self.manifest.clone(), BTreeMap::new());
        let keys = peers.iter().map(|peer| (peer.key, ours.origin_index(&peer.key).is_some()));
        let mut calls = Calls::new(keys, patience);
        let named: BTreeMap<_, _> = peers.iter().map(|peer| (peer.key, peer.clone())).collect();
        let look_up = |peer| look_up(peer, network.local_addr(), patience.time);
        let mut lookups: JoinSet<_> = named.into_values().map(look_up).collect();
        while !is_enough(self) {
            let now = Instant::now();
            if calls.is_over(now) {
                break;
            }
            if let Some((peer, address)) = calls.take_dial(now) {
                network.dial(peer.0, net::Address { direct: Some(address), home: None });
            }
            let wake_at = calls.wake_at(now);
            let event = tokio::select! {
                event = events.recv() => event?,
                Some(found) = lookups.join_next() => {
                    let (peer, addresses) = joined(found);
                    calls.found(&peer, addresses);
                    continue;
                }
                () = sleep_until(wake_at.unwrap_or(now)), if wake_at.is_some() => continue,
            };
            match event {
                Event::Linked { link, peer, dialled: true, .. } => {
                    links.insert(link, PeerId(peer));
                    calls.linked(&PeerId(peer), Instant::now());
                    for ours in ours.statements().cloned() {
                        let frame = Message::Statement(Box::new(ours)).encode();
                        network.send(link, net::Lane::Control, frame);
                    }
                }
                Event::Frame { link, bytes, .. } => {
                    let Some(&peer) = links.get(&link) else { continue };
                    self.hear(peer, &bytes);
                    if self.is_done_with(&ours, &peer) {
                        calls.forget(&peer);
                    }
                }
                Event::Closed { link } => {
                    links.remove(&link).iter().for_each(|it| calls.closed(it))
                }
                Event::DialFailed { peer } => calls.failed(&PeerId(peer)),
                _ => {}
            }
        }
        Some(())
    }

    /// A withdrawal is signed, so anyone may bring it. Only an origin can say that there is none.
    pub(crate) fn is_settled(&self) -> bool {
        self.manifest.withdrawal().is_some()
            || self.answered.iter().any(|peer| self.manifest.origin_index(peer).is_some())
    }

    fn note_if_replaced(&mut self, theirs: Statement) {
        if self.manifest.statement() != Some(&theirs)
            && theirs.outranks(self.replaced.as_ref())
            && self.manifest.is_signed(&theirs)
        {
            self.replaced = Some(theirs);
        }
    }

    /// Whether the peer has shown its statement, and confirmed any that we `brought`.
    pub fn is_done_with(&self, brought: &Manifest, peer: &PeerId) -> bool {
        self.informed.contains(peer)
            || (brought.statement().is_none() && self.answered.contains(peer))
    }

    /// A peer sends its statement before anything else, and again once it has taken a better one.
    fn hear(&mut self, peer: PeerId, frame: &[u8]) {
        match Message::decode(Lane::Control, frame) {
            Ok(Message::Statement(theirs)) => match self.manifest.amended(&theirs) {
                Ok(manifest) => {
                    self.manifest = manifest;
                    self.note_if_replaced(*theirs);
                }
                Err(_) => return,
            },
            Ok(Message::Receipt) => _ = self.informed.insert(peer),
            Ok(_) => {}
            // One on another lane may have overtaken the statement.
            Err(_) => return,
        }
        self.answered.insert(peer);
    }
}

/// A lookup that finds nothing is repeated for `time`.
async fn look_up(peer: Origin, local: SocketAddr, time: Duration) -> (PeerId, Vec<SocketAddr>) {
    let began = Instant::now();
    loop {
        let mut found =
            timeout(LOOKUP_MAX, all_addresses_of(&peer, local)).await.unwrap_or_default();
        if !found.is_empty() || began.elapsed() >= time {
            found.truncate(ADDRESSES_MAX);
            return (peer.key, found);
        }
        sleep(LOOKUP_PAUSE).await;
    }
}
