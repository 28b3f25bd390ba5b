//! Between the protocol's messages and the transport's frames.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use bytes::Bytes;
use patchswarm_net::{self as net, Config, Events, Network, RelayService};
use patchswarm_protocol::statements::former_place;
use patchswarm_protocol::wire::{self, Address, Lane, Message};
use patchswarm_protocol::{Event, Input, LinkId, Role, Settings};
use patchswarm_trust::{Identity, Manifest, PeerId};
use tokio::task::JoinSet;

use super::addresses::{Dials, look_up};
use super::backlog::Backlog;
use super::frames::Frames;
use super::seeders::{homes, is_seeder};
use super::{BATCH_MAX, joined};
use crate::listen::default_listen;
use crate::workers::cores;
use crate::{Error, GameKeeper, Host, Keepers, Options, Part, host, places};

/// In the order of [`net::Lane::ALL`].
const LANES: [Lane; 3] = [Lane::Control, Lane::Evidence, Lane::Bulk];

/// An origin looks through this many events for seals in a turn, and takes this many other inputs.
const ORIGIN_TURN: (usize, usize) = (4096, 32);

/// Bits a second that an origin or a seeder starts from. A launch waits for its sources, and each
/// step up from a home line's speed costs a far one two round trips.
const SOURCE_UPLINK: u64 = 25_000_000;

/// Bits a second that a restarted origin assumes for each peer that it remembers: 130 Mbit/s in a
/// full launch. A crowd comes at once, and its short-lived links teach the pacer nothing, so at a
/// home line's speed the first stamps would wait for the crowd's introductions.
const UPLINK_PER_CONTACT: u64 = 8_000;

type Banned = Arc<RwLock<BTreeSet<PeerId>>>;

pub(crate) struct Links {
    network: Network,
    host: Option<Host>,
    events: Events,
    manifest: Manifest,
    /// Held back until the events that came before them are on record.
    actions: Vec<Action>,
    /// Each ends in the origin's key and its name's addresses.
    lookups: JoinSet<(PeerId, Vec<SocketAddr>)>,
    /// How each origin has been dialled.
    origin_dials: BTreeMap<PeerId, Dials>,
    /// Origins and seeders only.
    banned_from_relay: Option<Banned>,
    /// Origins only.
    backlog: Option<Backlog>,
    frames: Frames,
    sent: u64,
    /// What that was when the places were last worked out.
    sent_before: u64,
    /// And when it was last put on record.
    sent_on_record: u64,
    received: u64,
    /// Bytes of all but blocks, sent and received, since they were last taken.
    control: [u64; 2],
}

enum Action {
    Dial(PeerId, Address),
    DialOrigin(u8),
    Send(LinkId, net::Lane, [Bytes; 2]),
    Recall(LinkId),
    Close(LinkId),
}

impl Links {
    pub(crate) async fn bind(options: &Options, settings: &Settings) -> Result<Self, Error> {
        let manifest = options.manifest.clone();
        let is_origin = settings.role == Role::Origin;
        let (config, banned_from_relay) = config_of(options, &settings.identity);
        if let Some(banned) = &banned_from_relay {
            banned.write().unwrap_or_else(PoisonError::into_inner).extend(&settings.convicted);
        }
        let (network, events) =
            host::bind(config, options.host.as_ref(), keepers_of(options)).await?;
        if settings.role != Role::Player {
            network.assume_uplink(SOURCE_UPLINK);
        }
        if options.map_port {
            network.map_port();
        }
        if is_origin {
            network.assume_uplink(settings.contacts.len() as u64 * UPLINK_PER_CONTACT);
        }
        let (host, backlog) = (options.host.clone(), is_origin.then(Backlog::default));
        Ok(Self { host, backlog, banned_from_relay, ..Self::new((network, events), manifest) })
    }

    pub(super) fn new((network, events): (Network, Events), manifest: Manifest) -> Self {
        network.add_key_interval(manifest.terms().key_interval);
        Self {
            network,
            host: None,
            events,
            manifest,
            actions: Vec::new(),
            lookups: JoinSet::new(),
            origin_dials: BTreeMap::new(),
            banned_from_relay: None,
            backlog: None,
            frames: Frames::default(),
            sent: 0,
            sent_before: 0,
            sent_on_record: 0,
            received: 0,
            control: [0; 2],
        }
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    pub(super) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(super) fn set_manifest(&mut self, manifest: Manifest) {
        // A withdrawal moves nobody, and another patch on this network may have a later list.
        if manifest.withdrawal().is_none() {
            let origins = manifest.terms().origins.iter().map(|origin| origin.address.clone());
            self.network.set_origins(&origins.collect::<Vec<_>>());
        }
        self.manifest = manifest;
    }

    /// Answers calls for all these releases, and dials for the first.
    pub(super) fn set_releases<'a>(&self, manifests: impl Iterator<Item = &'a Manifest>) {
        self.network.set_names(manifests.map(wire::alpn).collect());
    }

    pub(super) fn local_addr(&self) -> SocketAddr {
        self.network.local_addr()
    }

    pub(super) fn speaks_another_version(&self, peer: &PeerId) -> bool {
        self.network.speaks_another_version(peer.0)
    }

    pub(super) fn has_met_an_origin_of_another_version(&self) -> bool {
        self.manifest().terms().origins.iter().any(|it| self.speaks_another_version(&it.key))
    }

    /// The bytes of every frame so far.
    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    /// Likewise.
    pub(super) fn received(&self) -> u64 {
        self.received
    }

    /// A seeder's places, if it has `links` and has had them for the `span` since the last call.
    pub(super) fn places(&mut self, links: usize, span: Duration) -> Input {
        let sent = self.sent - std::mem::replace(&mut self.sent_before, self.sent);
        let used = sent as f64 * 8.0 / span.as_secs_f64();
        Input::Places(places::for_seeder(self.network.uplink_speed() as f64, used, links, cores()))
    }

    /// For an origin, what the control plane has cost since the last call.
    pub(super) fn take_control(&mut self) -> Option<Event> {
        let [sent_bytes, received_bytes] = std::mem::take(&mut self.control);
        self.is_origin().then_some(Event::Control { sent_bytes, received_bytes })
    }

    /// What a source has cost the studio since the last call.
    pub(super) fn take_served(&mut self) -> Event {
        let sent_bytes = self.sent - std::mem::replace(&mut self.sent_on_record, self.sent);
        Event::Served { sent_bytes, relayed_bytes: self.network.take_relayed_bytes() }
    }

    fn is_origin(&self) -> bool {
        self.backlog.is_some()
    }

    /// Safe to cancel.
    pub(super) async fn next(&mut self) -> Input {
        if let Some(input) = self.backlog.as_mut().and_then(Backlog::pop) {
            return input;
        }
        loop {
            tokio::select! {
                event = self.events.recv() => {
                    return self.translate(event.expect("we hold the network"));
                }
                Some(lookup) = self.lookups.join_next() => match joined(lookup) {
                    (origin, found) if found.is_empty() => return Input::DialFailed(origin),
                    (origin, found) => self.network.dial_any(origin.0, &found),
                }
            }
        }
    }

    /// Adds one turn's worth of what has come.
    pub(super) fn gather(&mut self, inputs: &mut Vec<Input>) {
        let Some(mut backlog) = self.backlog.take() else {
            return inputs.extend(std::iter::from_fn(|| self.try_next()).take(BATCH_MAX));
        };
        for _ in 0..ORIGIN_TURN.0 {
            let before = self.received;
            let Some(input) = backlog.has_room().then(|| self.try_next()).flatten() else { break };
            inputs.extend(backlog.push(input, (self.received - before) as usize));
        }
        inputs.extend(std::iter::from_fn(|| backlog.pop()).take(ORIGIN_TURN.1));
        self.backlog = Some(backlog);
    }

    fn try_next(&mut self) -> Option<Input> {
        self.events.try_recv().map(|event| self.translate(event))
    }

    pub(super) fn dial(&mut self, peer: PeerId, address: Address) {
        self.actions.push(Action::Dial(peer, address));
    }

    pub(super) fn dial_origin(&mut self, index: u8) {
        self.actions.push(Action::DialOrigin(index));
    }

    pub(super) fn send(&mut self, link: LinkId, message: &Message) {
        let lane = net::Lane::ALL[message.lane() as usize];
        if let Message::Request(request) = message {
            self.network.expect(link.0, request.blocks.into());
        }
        let frame = self.frames.of(message);
        let (len, action) = (frame[0].len() + frame[1].len(), Action::Send(link, lane, frame));
        self.sent += len as u64;
        if lane != net::Lane::Bulk {
            self.control[0] += len as u64;
        }
        self.actions.push(action);
    }

    pub(super) fn favour(&self, link: LinkId, is_favoured: bool) {
        self.network.favour(link.0, is_favoured);
    }

    pub(super) fn set_share(&self, link: LinkId, share: f64) {
        self.network.set_share(link.0, share);
    }

    pub(super) fn recall(&mut self, link: LinkId) {
        self.actions.push(Action::Recall(link));
    }

    pub(super) fn close(&mut self, link: LinkId) {
        self.actions.push(Action::Close(link));
    }

    pub(super) fn shun(&self, address: std::net::SocketAddr) {
        self.network.shun(address);
    }

    pub(super) fn ban_from_relay(&self, culprit: PeerId) {
        if let Some(banned) = &self.banned_from_relay {
            banned.write().unwrap_or_else(PoisonError::into_inner).insert(culprit);
        }
    }

    pub(super) fn admit_to_relay(&self, pardoned: &[PeerId]) {
        if let Some(banned) = &self.banned_from_relay {
            let mut banned = banned.write().unwrap_or_else(PoisonError::into_inner);
            pardoned.iter().for_each(|it| _ = banned.remove(it));
        }
    }

    pub(super) fn flush(&mut self) {
        let mut actions = self.actions.drain(..).peekable();
        while let Some(action) = actions.next() {
            match action {
                Action::Dial(peer, Address { direct, home }) => {
                    let home = home.map(|home| home.server);
                    self.network.dial(peer.0, net::Address { direct, home });
                }
                Action::DialOrigin(index) => {
                    let origins = &self.manifest.terms().origins;
                    let Some(origin) = origins.get(usize::from(index)) else { continue };
                    let dials = self.origin_dials.entry(origin.key).or_default();
                    let is_former_due = dials.next(tokio::time::Instant::now());
                    let former = former_place(&self.manifest, origin).filter(|_| is_former_due);
                    for place in [origin].into_iter().chain(former) {
                        self.lookups.spawn(look_up(place.clone(), self.network.clone()));
                    }
                }
                Action::Send(link, lane, frame) => {
                    let next = || match actions.next_if(|it| matches!(it, Action::Send(..)))? {
                        Action::Send(link, lane, frame) => Some((link.0, lane, frame)),
                        _ => None,
                    };
                    let rest = std::iter::from_fn(next);
                    self.network.send_all([(link.0, lane, frame)].into_iter().chain(rest));
                }
                Action::Recall(link) => self.network.recall(link.0),
                Action::Close(link) => self.network.close(link.0),
            }
        }
    }

    pub(super) async fn shutdown(&self) {
        match &self.host {
            Some(host) => host.leave(&self.network).await,
            None => self.network.shutdown().await,
        }
    }

    fn tell_the_network(&self, link: u64, message: &Message) {
        let set_home =
            |home: Option<wire::Home>| self.network.set_home(link, home.map(|it| it.server));
        match message {
            Message::Shortfall { blocks, .. } => self.network.expect(link, -isize::from(*blocks)),
            Message::Hello(hello) => {
                set_home(hello.home);
                self.met(link, hello);
            }
            Message::Status(status) => set_home(status.home),
            _ => {}
        }
    }

    /// A neighbour that we have dialled may put our calls through when the origins cannot.
    fn met(&self, link: u64, hello: &wire::Hello) {
        let dialled = self.network.connection(link).filter(|it| it.dialled);
        let Some(peer) = dialled.map(|it| PeerId(it.peer)) else { return };
        if is_seeder(&self.manifest, &peer, hello) {
            self.network.met_seeder(link);
        } else if hello.home.is_none() && hello.ticket.is_some() {
            self.network.met_public_player(link);
        }
    }

    fn translate(&mut self, event: net::Event) -> Input {
        match event {
            net::Event::Linked { link, peer, seen_at, dialled } => {
                if self.manifest.origin_index(&PeerId(peer)).is_some() {
                    self.network.trust(link);
                    self.origin_dials.entry(PeerId(peer)).and_modify(Dials::linked);
                }
                Input::Linked { link: LinkId(link), peer: PeerId(peer), seen_at, dialled }
            }
            net::Event::DialFailed { peer } => Input::DialFailed(PeerId(peer)),
            net::Event::Frame { link, lane, bytes } => {
                self.received += bytes.len() as u64;
                if lane != net::Lane::Bulk {
                    self.control[1] += bytes.len() as u64;
                }
                match Message::decode_shared(LANES[lane as usize], &bytes) {
                    Ok(message) => {
                        self.tell_the_network(link, &message);
                        Input::Message(LinkId(link), message)
                    }
                    Err(wire::Malformed) => Input::Garbage(LinkId(link)),
                }
            }
            net::Event::Flooded { link } => Input::Garbage(LinkId(link)),
            net::Event::Sent { link } => Input::BlockLeft(LinkId(link)),
            net::Event::Closed { link } => Input::Closed(LinkId(link)),
            net::Event::Local { link } => Input::Local(LinkId(link)),
            net::Event::Relayed { link, relayed } => Input::Relayed(LinkId(link), relayed),
            net::Event::Recalled { link, frames } => Input::Recalled(LinkId(link), frames),
            net::Event::ShorterTrip { link, time } => Input::ShorterTrip(LinkId(link), time),
            net::Event::RoundTrip { link, time } => Input::RoundTrip(LinkId(link), time),
            net::Event::DownlinkFull => Input::DownlinkFull,
            net::Event::HomeChanged(home) => {
                Input::HomeChanged(home.map(|net::Home { server, symmetric, ipv6 }| wire::Home {
                    server,
                    symmetric,
                    ipv6,
                }))
            }
        }
    }
}

/// Besides the neighbours there are handshakes, links that have shown no ticket yet, and those being
/// turned away. An eighth of all is kept for our own dials.
fn connections_max(role: Role) -> usize {
    let places = places::most(role, cores());
    match role {
        Role::Player => Role::FAST_PLAYER_LINKS_MAX + role.links_max(),
        Role::Origin | Role::Seeder => places + 2 * role.links_max().max(places / 6),
    }
}

/// Opens the port of an origin's [lasting](Host::lasting) host ahead of its peer, so that callers get an
/// answer while the patch is still being copied. Blocks.
pub fn open_port(options: &Options) -> Result<(), Error> {
    if let (Some(host), Part::Origin { key, .. }) = (&options.host, &options.part)
        // One that has no address must not settle on any free port.
        && (options.listen.is_some() || options.manifest.terms().origins.iter().any(|it| it.key == key.id()))
    {
        host.runtime()
            .block_on(host::bind(config_of(options, key).0, Some(host), keepers_of(options)))?
            .0
            .leave();
    }
    Ok(())
}

fn keepers_of(options: &Options) -> Option<&Keepers> {
    options.keeper.as_ref().map(GameKeeper::keepers)
}

/// With those whom a server keeps from its relay.
fn config_of(options: &Options, identity: &Identity) -> (Config, Option<Banned>) {
    let leading = options.host.as_ref().map_or(&options.manifest, Host::leading_manifest);
    let (origins, role) = (&leading.terms().origins, options.part.role());
    let is_origin = role == Role::Origin;
    let listed = origins.iter().find(|origin| is_origin && origin.key == identity.id());
    let banned = options.host.as_ref().map(Host::banned_from_relay).unwrap_or_default();
    let banned = (role != Role::Player).then_some(banned);
    let config = Config {
        listen: options.listen.unwrap_or_else(|| default_listen(listed, origins)),
        public_address: options.public_address,
        up_limit: options.limits.up,
        down_limit: options.limits.down,
        links_max: connections_max(role),
        fills_wide_links: role != Role::Player,
        relays: origins.iter().map(|origin| origin.address.clone()).collect(),
        serve_relay: banned.clone().map(|it| relay_service(is_origin, it, options.relay_limit)),
        ..base_config(&options.manifest, identity.to_bytes())
    };
    (config, banned)
}

/// For a player of this patch, with no limits.
pub(super) fn base_config(manifest: &Manifest, secret: [u8; 32]) -> Config {
    let origins = &manifest.terms().origins;
    Config {
        secret,
        alpn: wire::alpn(manifest),
        listen: default_listen(None, origins),
        up_limit: None,
        down_limit: None,
        frame_max: LANES.map(|lane| lane.frame_max(manifest)),
        links_max: connections_max(Role::Player),
        fills_wide_links: false,
        relays: origins.iter().map(|origin| origin.address.clone()).collect(),
        serve_relay: None,
        public_address: None,
        seeders: Arc::new(homes(manifest)),
    }
}

fn relay_service(is_origin: bool, banned: Banned, client_limit: u64) -> RelayService {
    let allow =
        move |key| !banned.read().unwrap_or_else(PoisonError::into_inner).contains(&PeerId(key));
    RelayService { is_origin, client_limit, allow: Arc::new(allow) }
}
