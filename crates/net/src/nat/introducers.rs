//! The servers that put our calls through: every origin, listed seeders, the seeders that we are linked
//! to, and, while no origin answers, a few public players.

mod asking;
mod views;

use std::{
    mem::discriminant,
    net::{SocketAddr, SocketAddrV4},
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::sync::{Notify, broadcast};

pub(super) use self::asking::{ask, await_ipv6_proof, register};
use super::{
    families::Family,
    forwarded::Forwarded,
    ipv6::Ipv6Proof,
    lock,
    places::Places,
    signal::{Cookie, Nonce, Reach, Token},
    surroundings,
};
use crate::{
    Seeder,
    path::{Key, RelayAddress},
};

/// A listener that falls further behind than this waits for its own timer instead.
const NEWS_KEPT: usize = 64;
/// A player dials four seeders. Any neighbour can say that it is one.
const SEEDERS_MAX: usize = 8;
/// Each is asked in every call, which a slow uplink must bear.
const PLAYERS_MAX: usize = 4;
/// Listed seeders whose cookies we keep. Each callee may have another for its home.
const LISTED_MAX: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Introducer {
    /// By its place in the manifest. An origin is believed about addresses.
    Origin(u8),
    /// A seeder of the publisher's list, by its number, as somebody's home. Its scans need leave.
    Listed(u32),
    /// A seeder may be hostile, so its permits allow no scan.
    Seeder(SocketAddr),
    /// Nor do a player's, and it has no relay.
    Player(SocketAddr),
}

pub(crate) struct Introducers {
    state: Mutex<State>,
    news: broadcast::Sender<News>,
    reach_changed: Notify,
}

#[derive(Default)]
struct State {
    list: Vec<Entry>,
    reach: Reach,
    /// The listed seeders that we have lately asked where we are, and the one that is our home.
    candidates: Vec<Introducer>,
    home: Option<Introducer>,
    housed_at: Option<Instant>,
    /// The outside address and port that our router says it forwards to us.
    forwarded: Option<SocketAddrV4>,
}

struct Entry {
    id: Introducer,
    name: String,
    /// An origin is known here only by its name.
    key: Option<Key>,
    places: Places,
    /// When the name was last looked up, and whether it has answered since.
    found_at: Option<Instant>,
    has_answered: bool,
    family: Family,
    token: Token,
    cookie: Cookie,
    /// Where it last saw our datagrams come from.
    seen: Option<SocketAddr>,
    /// That was a balancer's address.
    is_hidden: bool,
    /// The tunnel by which it takes requests, and when it last said or showed so.
    tunnel: Option<(SocketAddr, Instant)>,
    ipv6: Ipv6Proof,
    forwarded: Forwarded,
}

/// An introducer has answered.
#[derive(Clone, Copy)]
pub(super) struct News {
    pub(super) from: Introducer,
    /// It gave us a new cookie, so it may have ignored what we asked.
    pub(super) is_new_cookie: bool,
    /// It has registered us, and this is when to renew.
    pub(super) renew: Option<Duration>,
    /// It has given leave for this attempt's scan.
    pub(super) leave: Option<Nonce>,
}

impl Introducer {
    pub(super) fn of_home(number: u32) -> Self {
        u8::try_from(number).map_or(Self::Listed(number), Self::Origin)
    }

    /// The number that names it, if it can be a home.
    pub(super) fn as_home(self) -> Option<u32> {
        match self {
            Self::Origin(index) => Some(index.into()),
            Self::Listed(number) => Some(number),
            Self::Seeder(_) | Self::Player(_) => None,
        }
    }

    pub(super) fn is_listed(self) -> bool {
        matches!(self, Self::Listed(_))
    }

    pub(super) fn is_origin(self) -> bool {
        matches!(self, Self::Origin(_))
    }
}

impl Entry {
    fn new(id: Introducer, name: String, key: Option<Key>) -> Self {
        Self {
            id,
            name,
            key,
            places: Places::default(),
            found_at: None,
            has_answered: false,
            family: Family::default(),
            token: rand::random(),
            cookie: Cookie::default(),
            seen: None,
            is_hidden: false,
            tunnel: None,
            ipv6: Ipv6Proof::default(),
            forwarded: Forwarded::default(),
        }
    }
}

impl State {
    fn entry(&mut self, id: Introducer) -> Option<&mut Entry> {
        self.list.iter_mut().find(|entry| entry.id == id)
    }

    /// Whether it is a listed seeder that we ask only about others.
    fn is_stranger(&self, id: Introducer) -> bool {
        id.is_listed() && self.home != Some(id) && !self.candidates.contains(&id)
    }

    fn add_listed(&mut self, id: Introducer, seeder: Seeder) {
        let strangers = || self.list.iter().enumerate().filter(|(_, it)| self.is_stranger(it.id));
        let oldest =
            strangers().next().filter(|_| strangers().count() >= LISTED_MAX).map(|(at, _)| at);
        oldest.map(|at| self.list.remove(at));
        self.list.push(Entry::new(id, seeder.address.to_string(), Some(seeder.key)));
    }
}

impl Default for Introducers {
    fn default() -> Self {
        Self {
            state: Mutex::default(),
            news: broadcast::Sender::new(NEWS_KEPT),
            reach_changed: Notify::new(),
        }
    }
}

impl Introducers {
    pub(crate) fn set_origins(&self, names: &[String]) {
        let origins = (0..=u8::MAX).map(Introducer::Origin).zip(names);
        let mut list: Vec<_> =
            origins.map(|(id, name)| Entry::new(id, name.clone(), None)).collect();
        let mut state = lock(&self.state);
        for old in state.list.drain(..) {
            match list.iter_mut().find(|new| (new.id, &new.name) == (old.id, &old.name)) {
                Some(new) => *new = old,
                None if old.id.is_origin() => {}
                None => list.push(old),
            }
        }
        state.list = list;
    }

    /// `None` if we know it already, or know enough of its kind.
    pub(super) fn add(&self, id: Introducer, key: Key) -> Option<()> {
        let (address, most) = match id {
            Introducer::Origin(_) | Introducer::Listed(_) => return None,
            Introducer::Seeder(address) => (address, SEEDERS_MAX),
            Introducer::Player(address) => (address, PLAYERS_MAX),
        };
        let mut state = lock(&self.state);
        let alike = state.list.iter().filter(|it| discriminant(&it.id) == discriminant(&id));
        (alike.count() < most && state.entry(id).is_none()).then_some(())?;
        state.list.push(Entry::new(id, address.to_string(), Some(key)));
        Some(())
    }

    pub(super) fn remove(&self, id: Introducer) {
        lock(&self.state).list.retain(|entry| entry.id != id);
    }

    /// All but the listed seeders.
    pub(super) fn all(&self) -> Vec<Introducer> {
        lock(&self.state).list.iter().map(|entry| entry.id).filter(|it| !it.is_listed()).collect()
    }

    /// What earlier candidates have seen is forgotten.
    pub(super) fn set_candidates(&self, candidates: Vec<Introducer>) {
        let state = &mut *lock(&self.state);
        let is_dropped = |it: &&mut Entry| it.id.is_listed() && !candidates.contains(&it.id);
        state.list.iter_mut().filter(is_dropped).for_each(|it| it.seen = None);
        state.candidates = candidates;
    }

    pub(super) fn set_home(&self, home: Introducer) {
        let state = &mut *lock(&self.state);
        (state.home, state.housed_at) = (Some(home), Some(Instant::now()));
    }

    pub(super) fn may_offer(&self, id: Introducer) -> bool {
        !id.is_listed() || lock(&self.state).home == Some(id)
    }

    pub(super) fn granted(&self, from: Introducer, nonce: Nonce) {
        self.news.send(News { from, is_new_cookie: false, renew: None, leave: Some(nonce) }).ok();
    }

    /// Those of the addresses `found` under an origin's name that a peer at `local` is to use.
    pub(crate) fn choose_among(
        &self,
        name: &str,
        found: Vec<SocketAddr>,
        local: SocketAddr,
    ) -> Vec<SocketAddr> {
        match lock(&self.state).list.iter().find(|entry| entry.name == name) {
            Some(entry) => entry.family.choose(found, local),
            None => surroundings::usable_addresses(found, local),
        }
    }

    /// Waits until one of these addresses answers as an origin's, unless one has done so already.
    pub(crate) async fn answering_among(&self, addresses: &[SocketAddr]) -> SocketAddr {
        let mut news = self.news();
        loop {
            let is_among = |it: &Entry| it.places.answering().filter(|it| addresses.contains(it));
            if let Some(address) = lock(&self.state).list.iter().find_map(is_among) {
                return address;
            }
            news.recv().await.ok();
        }
    }

    pub(super) fn has_origin_at(&self, address: SocketAddr) -> bool {
        lock(&self.state).list.iter().any(|it| it.id.is_origin() && it.places.has(&address))
    }

    pub(super) fn relay(&self, id: Introducer) -> Option<RelayAddress> {
        lock(&self.state)
            .entry(id)
            .and_then(|it| Some(RelayAddress { at: it.places.chosen()?, owner: it.key }))
    }

    /// The one that we gave this token to.
    pub(super) fn holder_of(&self, token: Token) -> Option<Introducer> {
        lock(&self.state).list.iter().find(|entry| entry.token == token).map(|entry| entry.id)
    }

    pub(super) fn news(&self) -> broadcast::Receiver<News> {
        self.news.subscribe()
    }
}
