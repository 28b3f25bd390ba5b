//! Statements for those who run no peer: fetching the one in force, and handing over a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_mirror::LazyClient;
use patchswarm_net::{self as net, Event, Events, Network};
use patchswarm_protocol::wire::{Contact, Lane, Message};
use patchswarm_trust::{Manifest, Origin, PeerId, Statement};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::driver::{addresses_of, base_config, joined, look_up};
use crate::location::{ASKING_MAX, enquire, manifest_urls};
use crate::state::remembered_contacts;
use crate::{Controls, Error, Options, amended_manifest};

/// Time for two dials, since an origin in a crowd may ignore one.
const EXCHANGE_MAX: Duration = Duration::from_secs(7);

/// How many of the neighbours that it remembers a player asks, besides the origins.
const NEIGHBOURS_ASKED: usize = 16;

/// A socket has one dial to a peer at a time, and a dial to a dead address outlasts a player's
/// question. So each of a name's addresses is dialled from a socket of its own, up to this many.
const SOCKETS_MAX: usize = 8;

/// A name that takes longer to look up is taken to have one address.
const COUNTING_MAX: Duration = Duration::from_secs(1);

/// Between first dials. Each sends 2.4 KB, so this suits 256 kbit/s.
const DIAL_GAP: Duration = Duration::from_millis(75);

/// However many they are, they all leave within this time: every peer's first address, and then the rest.
const FIRST_DIALS_MAX: Duration = Duration::from_millis(1500);

/// So that a peer that refuses us at once is not called in a loop.
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

/// So that a mirror that fails is asked about six times.
const MIRROR_PAUSE: Duration = Duration::from_millis(500);

/// What came of [`exchange_statements`].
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

/// Calls these origins or other peers, gives each the manifest's statement, and takes theirs. They
/// pass it on to the whole swarm. Blocks for a few seconds at most; not for asynchronous code.
pub fn exchange_statements(manifest: &Manifest, peers: &[Origin]) -> Result<Exchange, Error> {
    let has_everyone =
        |exchange: &Exchange| peers.iter().all(|peer| exchange.is_done_with(manifest, &peer.key));
    block_on(Exchange::with(manifest, None, peers, has_everyone, EXCHANGE_MAX))?
}

/// The manifest under the latest statement that an origin has or, if none answers, a peer that we
/// know of or a mirror. For a player that is about to act on what it has. Blocks likewise, or until
/// `controls` are stopped.
pub fn ask_for_statements(options: &Options, controls: &Controls) -> Result<Manifest, Error> {
    let manifest = amended_manifest(&options.state, &options.manifest)?;
    // On any port, since a peer of ours may be serving on the one that is named.
    let from = options.listen.map(|listen| SocketAddr::new(listen.ip(), 0));
    let origins = &manifest.terms().origins;
    let peers = [origins.clone(), known_peers(options)].concat();
    // A withdrawal is signed, so anyone may bring it. Only an origin can say that there is none.
    let is_settled = |exchange: &Exchange| {
        exchange.manifest.withdrawal().is_some()
            || origins.iter().any(|origin| exchange.answered.contains(&origin.key))
    };
    let ask = async {
        match Exchange::with(&manifest, from, &peers, is_settled, ASKING_MAX).await {
            Ok(exchange) if is_settled(&exchange) => exchange.manifest,
            Ok(exchange) => ask_mirrors(&exchange.manifest, options).await,
            Err(_) => ask_mirrors(&manifest, options).await,
        }
    };
    block_on(async {
        tokio::select! {
            amended = ask => amended,
            () = controls.stopped() => manifest.clone(),
        }
    })
}

/// Those that the user has named, and some from the last run, seeders first.
fn known_peers(options: &Options) -> Vec<Origin> {
    let mut remembered = remembered_contacts(&options.state, &options.manifest);
    remembered.retain(|contact| contact.address.home.is_none());
    remembered.sort_by_key(|contact| !contact.seeder);
    remembered.truncate(NEIGHBOURS_ASKED);
    let as_callee = |contact: &Contact| {
        let is_origin = options.manifest.origin_index(&contact.peer).is_some();
        let address = contact.address.direct.filter(|_| !is_origin)?;
        Some(Origin { key: contact.peer, address: address.to_string() })
    };
    remembered.retain(|old| options.contacts.iter().all(|named| named.peer != old.peer));
    options.contacts.iter().chain(&remembered).filter_map(as_callee).collect()
}

/// And the manifest's server, and any mirror that an answer names.
async fn ask_mirrors(manifest: &Manifest, options: &Options) -> Manifest {
    let (client, mut answers) = (LazyClient::default(), JoinSet::new());
    let own = [options.mirrors.clone(), manifest_urls(options)].concat();
    let (mut manifest, mut asked) = (manifest.clone(), BTreeSet::new());
    loop {
        for url in manifest.terms().mirrors.iter().chain(&own) {
            if asked.insert(url.clone()) {
                answers.spawn(timeout(ASKING_MAX, ask_until_answered(url.clone(), client.clone())));
            }
        }
        let Some(answer) = answers.join_next().await else { return manifest };
        manifest = manifest.amended_by_any(&joined(answer).unwrap_or_default());
    }
}

/// An error does not say that there is no statement.
async fn ask_until_answered(mirror: String, client: LazyClient) -> Vec<Statement> {
    loop {
        match enquire(&mirror, &client).await {
            Some(statements) => return statements,
            None => sleep(MIRROR_PAUSE).await,
        }
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> Result<T, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(Error::System)?;
    let result = runtime.block_on(work);
    // A name that is still being looked up is of no more use.
    runtime.shutdown_background();
    Ok(result)
}

impl Exchange {
    /// Ends once it `is_enough`, or the time is up.
    async fn with(
        manifest: &Manifest,
        from: Option<SocketAddr>,
        peers: &[Origin],
        is_enough: impl Fn(&Self) -> bool,
        time: Duration,
    ) -> Result<Self, Error> {
        let (sender, events) = mpsc::channel(1);
        let (mut networks, mut forwarders) = (Vec::<Network>::new(), JoinSet::new());
        let mut counts = BTreeMap::new();
        while networks.len() < counts.values().copied().fold(1, usize::max) {
            let mut config = base_config(manifest, rand::random());
            config.listen = from.unwrap_or(config.listen);
            let (network, own) = Network::bind(config).await?;
            if networks.is_empty() {
                counts = count_addresses(peers, network.local_addr()).await;
            }
            forwarders.spawn(forward(networks.len(), own, sender.clone()));
            networks.push(network);
        }
        let (answered, informed) = (BTreeSet::new(), BTreeSet::new());
        let mut exchange = Self { manifest: manifest.clone(), replaced: None, answered, informed };
        timeout(time, exchange.run(&networks, events, peers, &counts, is_enough)).await.ok();
        let shut_down = |network: Network| async move { network.shutdown().await };
        networks.into_iter().map(shut_down).collect::<JoinSet<_>>().join_all().await;
        Ok(exchange)
    }

    async fn run(
        &mut self,
        networks: &[Network],
        mut events: mpsc::Receiver<(usize, Event)>,
        peers: &[Origin],
        address_counts: &BTreeMap<PeerId, usize>,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Option<()> {
        let ours = self.manifest.clone();
        let mut awaited: BTreeMap<_, _> = peers.iter().map(|peer| (peer.key, peer)).collect();
        let (mut links, mut dials) = (BTreeMap::new(), JoinSet::new());
        let mut turns = BTreeMap::new();
        // No more dials than addresses, or they would crowd each other off a slow line.
        let sockets = |peer: &Origin| address_counts.get(&peer.key).copied().unwrap_or(1);
        let callees = || peers.iter().filter(|peer| awaited[&peer.key] == *peer);
        let on =
            |socket| callees().filter(move |it| socket < sockets(it)).map(move |it| (socket, it));
        let first_dials: Vec<_> = (0..networks.len()).flat_map(on).collect();
        for (place, &(socket, peer)) in first_dials.iter().enumerate() {
            let pause = first_pause(place, first_dials.len());
            dials.spawn(dial(networks[socket].clone(), peer.clone(), socket, pause));
        }
        while !is_enough(self) {
            let (socket, event) = events.recv().await?;
            let network = &networks[socket];
            let lost = match event {
                Event::Linked { link, peer, .. } => {
                    links.insert((socket, link), PeerId(peer));
                    for ours in ours.statements().cloned() {
                        let frame = Message::Statement(Box::new(ours)).encode();
                        network.send(link, net::Lane::Control, frame);
                    }
                    None
                }
                Event::Frame { link, bytes, .. } => {
                    let peer = *links.get(&(socket, link))?;
                    self.hear(peer, &bytes);
                    if self.is_done_with(&ours, &peer) {
                        awaited.remove(&peer);
                    }
                    None
                }
                Event::Closed { link } => links.remove(&(socket, link)),
                Event::DialFailed { peer } => Some(PeerId(peer)),
                _ => None,
            };
            if let Some(&peer) = lost.and_then(|key| awaited.get(&key)) {
                let turn = turns.entry((socket, peer.key)).or_insert(socket);
                *turn += sockets(peer);
                dials.spawn(dial(network.clone(), peer.clone(), *turn, REDIAL_PAUSE));
            }
        }
        Some(())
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
    fn is_done_with(&self, brought: &Manifest, peer: &PeerId) -> bool {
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

/// How many sockets each of these needs. Those whose lookups are slow are left out.
async fn count_addresses(peers: &[Origin], local: SocketAddr) -> BTreeMap<PeerId, usize> {
    let count = |peer: Origin| async move {
        (peer.key, addresses_of(&peer, local).await.len().clamp(1, SOCKETS_MAX))
    };
    let counts = peers.iter().cloned().map(|peer| timeout(COUNTING_MAX, count(peer)));
    counts.collect::<JoinSet<_>>().join_all().await.into_iter().flatten().collect()
}

async fn forward(socket: usize, mut events: Events, to: mpsc::Sender<(usize, Event)>) {
    while let Some(event) = events.recv().await {
        to.send((socket, event)).await.ok();
    }
}

async fn dial(network: Network, peer: Origin, turn: usize, pause: Duration) {
    sleep(pause).await;
    let (key, address) = look_up(peer, network.local_addr(), turn).await;
    network.dial(key.0, address);
}

fn first_pause(place: usize, count: usize) -> Duration {
    DIAL_GAP.min(FIRST_DIALS_MAX / count as u32) * place as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_dials_are_spread_out_and_the_last_has_time_for_its_answer() {
        assert_eq!([0, 1].map(|place| first_pause(place, 2)), [Duration::ZERO, DIAL_GAP]);
        assert!(first_pause(199, 200) <= ASKING_MAX / 2);
    }
}
