//! The servers that put our calls through: every origin, listed seeders, the seeders that we are linked
//! to, and, while no origin answers, a few public players.

mod asking;

use std::{
    mem::discriminant,
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::sync::{Notify, broadcast};

pub(super) use self::asking::{ask, await_ipv6_proof, register};
use super::{
    families::Family,
    ipv6::Ipv6Proof,
    lock,
    places::Places,
    signal::{Cookie, Ipv6Claim, Nonce, Reach, Token},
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
    forwarding_changed: Notify,
}

#[derive(Default)]
struct State {
    list: Vec<Entry>,
    reach: Reach,
    /// The listed seeders that we have lately asked where we are, and the one that is our home.
    candidates: Vec<Introducer>,
    home: Option<Introducer>,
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
    ipv6: Ipv6Proof,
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
        let (token, cookie) = (rand::random(), Cookie::default());
        let (places, found_at, has_answered, family, ipv6) = Default::default();
        Self {
            id,
            name,
            key,
            places,
            found_at,
            has_answered,
            family,
            token,
            cookie,
            seen: None,
            ipv6,
        }
    }
}

impl State {
    fn entry(&mut self, id: Introducer) -> Option<&mut Entry> {
        self.list.iter_mut().find(|entry| entry.id == id)
    }

    /// Those of the origins and listed seeders or, only if there are none, the others'.
    fn sightings(&self) -> Vec<SocketAddr> {
        let of = |homes: bool| {
            let entries = self.list.iter().filter(|entry| entry.id.as_home().is_some() == homes);
            entries.filter_map(|entry| entry.seen).collect::<Vec<_>>()
        };
        let all = of(true);
        // A seeder may lie, but what most have seen is true.
        let is_most =
            |it: &&SocketAddr| all.iter().filter(|other| other == it).count() * 2 > all.len();
        match all.iter().find(is_most).filter(|_| !self.candidates.is_empty()) {
            Some(&most) => vec![most; all.len()],
            None if all.is_empty() => of(false),
            None => all,
        }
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
            forwarding_changed: Notify::new(),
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
        lock(&self.state).home = Some(home);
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

    pub(super) fn reach(&self) -> Reach {
        let state = lock(&self.state);
        // If a carrier has a NAT beyond our router, the router's port leads nowhere.
        let is_outermost =
            |it: &SocketAddrV4| state.sightings().iter().any(|seen| seen.ip() == *it.ip());
        Reach { mapped: state.forwarded.filter(is_outermost).map(|it| it.port()), ..state.reach }
    }

    /// The same with the IPv6 address that this introducer will pass on, if any.
    pub(super) fn reach_at(&self, id: Introducer) -> Reach {
        let (reach, mut state) = (self.reach(), lock(&self.state));
        Reach { ipv6: reach.ipv6.and_then(|_| state.entry(id)?.ipv6.claim()), ..reach }
    }

    /// Takes our IPv6 address if this introducer has none, and so cannot see ours.
    pub(super) fn set_unproved_ipv6(&self, id: Introducer, own: Option<SocketAddrV6>) {
        let own = own.filter(|_| id.as_home().is_some());
        lock(&self.state).entry(id).into_iter().for_each(|it| it.ipv6.set_unproved(own));
    }

    /// Only a home's permits name an IPv6 address.
    pub(super) fn may_look_by_ipv6(&self, id: Introducer) -> bool {
        id.as_home().is_some()
            && lock(&self.state).entry(id).is_some_and(|it| it.ipv6.may_look(Instant::now()))
    }

    pub(super) fn set_forwarded(&self, forwarded: Option<SocketAddrV4>) {
        if std::mem::replace(&mut lock(&self.state).forwarded, forwarded) != forwarded {
            tracing::info!(?forwarded, "the router's port mapping has changed");
            self.forwarding_changed.notify_one();
        }
    }

    pub(super) async fn forwarding_changed(&self) {
        self.forwarding_changed.notified().await;
    }

    pub(super) fn seen_by(&self, id: Introducer) -> Option<SocketAddr> {
        lock(&self.state).entry(id)?.seen
    }

    /// Takes a sighting. `sockets` are the addresses that we have bound.
    pub(super) fn sighted(
        &self,
        (from, sender): (Introducer, SocketAddr),
        sockets: &[SocketAddr],
        (cookie, seen, renew_s): (Cookie, SocketAddr, Option<u8>),
    ) -> Option<()> {
        let mut state = lock(&self.state);
        let before = state.sightings();
        let (is_believed, is_stranger) =
            (from.is_origin() || state.home == Some(from), state.is_stranger(from));
        let entry = state.entry(from)?;
        let asked = entry.places.chosen()?;
        if let SocketAddr::V6(address) = seen
            && seen.ip().to_canonical().is_ipv6()
        {
            let was_awaited = entry.ipv6.take(Ipv6Claim { address, cookie });
            if asked.is_ipv4() {
                let news = News { from, is_new_cookie: false, renew: None, leave: None };
                return was_awaited.then(|| _ = self.news.send(news));
            }
        }
        entry.places.on_answer(sender).then_some(())?;
        let is_new_cookie = std::mem::replace(&mut entry.cookie, cookie) != cookie;
        entry.has_answered = true;
        // If our router has forgotten us, what the others saw may no longer be true.
        if is_believed && entry.seen.is_some_and(|old| old != seen) {
            state.list.iter_mut().for_each(|entry| entry.seen = None);
        }
        state.entry(from)?.seen = Some(seen).filter(|_| !is_stranger);
        let sightings = state.sightings();
        if sightings != before {
            state.reach = surroundings::reach(sockets, asked, &sightings)?;
        }
        let renew = renew_s.map(|seconds| Duration::from_secs(seconds.max(1).into()));
        self.news.send(News { from, is_new_cookie, renew, leave: None }).ok().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lying_candidate_is_outvoted_and_a_callees_home_has_no_vote() {
        let (introducers, [socket, truth, lie]) = (
            Introducers::default(),
            [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port))),
        );
        introducers.set_candidates((1..=3).map(Introducer::Listed).collect());
        for (number, seen) in (1..).zip([lie, truth, truth, lie, lie]) {
            let mut entry = Entry::new(Introducer::Listed(number), String::new(), None);
            entry.places.set(vec![socket]);
            lock(&introducers.state).list.push(entry);
            introducers.sighted(
                (Introducer::Listed(number), socket),
                &[socket],
                (Cookie::default(), seen, None),
            );
        }
        assert_eq!(introducers.reach().kind, super::super::signal::Kind::Cone);
    }
}
