//! An origin's part in finding paths: it tells peers their outside addresses, keeps a register of
//! those behind NAT, and puts calls through to them.
//!
//! A peer probes an address only with a permit from here. A permit names an address that has just
//! answered us and asked for the meeting, and each address has a [ration](ration) of them.
//!
//! A listed seeder does the same for those whose home it is. Any seeder does it for its neighbours, but
//! permits them no scans. So does a player, which has no relay either.
//!
//! This part does no I/O, and reads no clock.

mod ration;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6},
    time::{Duration, Instant},
};

use self::ration::{Cost, Rations};
use super::{
    leave::KEEPERS,
    signal::{
        Cookie, Ipv6Claim, Key, Kind, Nonce, Permit, Reach, Registration, Request, Signal, Terms,
        Token, Way,
    },
    subscriber,
};
use crate::{cookies::Cookies, fair::Holdings, path::is_public};

/// Registered peers at an origin, which can hold a whole launch in about 70 MB, at a seeder, and at a player.
const ENTRIES_MAX: (usize, usize, usize) = (256 * 1024, 8 * 1024, 1024);
/// Keys cost nothing, so one address gets only one entry in this many. At an origin that is
/// enough for a large campus. It gets fewer while the register is crowded.
const ADDRESS_SHARE: usize = 256;
/// Calls that wait for the callee's reply: at a source, and at a player.
const CALLS_MAX: (usize, usize) = (65_536, 256);
const CALL_LIFE: Duration = Duration::from_secs(4);

/// Peers renew as often as this many a second allows, since that is how they notice that we have
/// died, and how we learn of them again after a restart.
const RENEWALS_PER_S: usize = 1000;
/// The bounds of that, in seconds. Many NATs forget an idle mapping after thirty.
const RENEW_S: (usize, usize) = (2, 20);
/// An entry outlives two lost renewals.
const ENTRY_LIFE: Duration = Duration::from_secs(3 * RENEW_S.1 as u64 + 5);

/// A cookie is good in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(120);
/// How often the dead are cleared out of the tables.
const SWEEP_INTERVAL: Duration = Duration::from_secs(4);

/// Services listen below this, and players do not.
const UNPROVED_PORT_MIN: u16 = 1024;

/// Whose register this is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Keeper {
    Origin,
    Seeder,
    Player,
}

pub(super) struct Rendezvous {
    keeper: Keeper,
    /// What a [`Registration`] must name us by.
    name: Option<Key>,
    /// Where we listen by IPv6.
    pub(super) ipv6: Option<SocketAddrV6>,
    cookies: Cookies,
    swept_at: Instant,
    entries: HashMap<Key, (Party, Instant)>,
    entries_at: Holdings<IpAddr>,
    /// The most entries that one address may now have.
    share: usize,
    calls: HashMap<Nonce, Call>,
    rations: Rations,
    /// What is given by [leave](super::leave), and how many seeders give that for each address.
    leaves: Rations,
    keepers: usize,
    /// For each IPv4 address or /48 that is sent to on a peer's word.
    unproved: Rations,
}

/// The two ends of a datagram's path. An origin with several addresses must answer from the one
/// that was asked, or no NAT would let the answer in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) remote: SocketAddr,
    pub(super) local: Option<IpAddr>,
    /// The number of its tunnel, if it came by one. The port is then the peer's own word.
    pub(super) visitor: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
struct Party {
    key: Key,
    route: Route,
    token: Token,
    reach: Reach,
    /// It has registered with us as its home.
    is_at_home: bool,
    /// The port that it has named for one meeting.
    spare: Option<u16>,
    /// An IPv6 address that we have no means to prove. It is not in `reach`.
    unproved: Option<SocketAddrV6>,
}

struct Call {
    caller: Party,
    callee: Party,
    way: Way,
    is_replied: bool,
    at: Instant,
}

type Answer = Option<(Route, Signal)>;

impl Rendezvous {
    pub(super) fn new(keeper: Keeper, key: Key, secret: [u8; 32], now: Instant) -> Self {
        Self {
            keeper,
            name: (keeper != Keeper::Origin).then_some(key),
            ipv6: None,
            cookies: Cookies::new(secret, COOKIE_PERIOD, now),
            swept_at: now,
            entries: HashMap::new(),
            entries_at: Holdings::default(),
            share: keeper.entries_max() / ADDRESS_SHARE,
            calls: HashMap::new(),
            rations: Rations::new(keeper.entries_max() * 2),
            leaves: Rations::new(keeper.entries_max() * 2),
            unproved: Rations::new(keeper.entries_max() * 2),
            keepers: if keeper == Keeper::Origin { 1 } else { KEEPERS },
        }
    }

    /// An address has keepers in each of the list's regions.
    pub(super) fn among_regions(self, regions: usize) -> Self {
        Self { keepers: self.keepers * regions.max(1), ..self }
    }

    /// Returns the datagram to send, if any. `allow` says which keys may register.
    pub(super) fn handle(
        &mut self,
        now: Instant,
        route: Route,
        (token, cookie, request): (Token, Cookie, Request),
        allow: impl Fn(Key) -> bool,
    ) -> Answer {
        self.sweep(now);
        let fresh = self.cookies.make(route.remote, 0, now);
        let (seen, ipv6) = (route.remote, self.ipv6.filter(|_| route.remote.is_ipv4()));
        let sighting =
            |renew_s| Some((route, Signal::Sighting { token, cookie: fresh, seen, renew_s, ipv6 }));
        // Whoever forges an address can name any port there anyway.
        if let Request::Knock { to } = request
            && route.remote.ip() == *to.ip()
        {
            return self.knock(now, (route, token), to);
        }
        if cookie != fresh && !self.cookies.is_ours(cookie, route.remote, 0, now) {
            return sighting(None);
        }
        match request {
            Request::Look => sighting(None),
            Request::Hidden => None,
            // It may be a bystander's address, but not one on our own network.
            Request::Knock { to } => {
                let [asker, there] = [route.remote.ip(), (*to.ip()).into()].map(subscriber);
                let is_paid = is_public(there)
                    && self.rations.take(now, asker, Cost::Small)
                    && self.unproved.take(now, there, Cost::Small);
                self.knock(now, (route, token), to).filter(|_| is_paid)
            }
            Request::Register { key, reach, signature, is_home } => {
                let signed = Registration { server: self.name, token, cookie, reach, is_home };
                let is_signed = || signed.is_signed(&key, &signature);
                let party =
                    Party { is_at_home: is_home, ..self.party(key, (route, token), reach, now) };
                let is_in = allow(key) && self.register(now, party, is_signed).is_some();
                let renew_s = (self.entries.len() / RENEWALS_PER_S).clamp(RENEW_S.0, RENEW_S.1);
                sighting(is_in.then_some(renew_s as u8))
            }
            Request::Call { nonce, caller, callee, reach, terms } => {
                let callee = self.entries.get(&callee).filter(|_| allow(callee))?.0;
                let caller =
                    Party { spare: terms.spare, ..self.party(caller, (route, token), reach, now) };
                self.call(now, nonce, [caller, callee], terms)
            }
            Request::Reply { nonce, accepted, spare } => {
                self.reply(now, nonce, (route, token), (accepted, spare))
            }
            // The asker pays as much, or one could use up the rations of all addresses.
            Request::Scan { nonce, address, kind } => {
                let (asker, cost) = (subscriber(route.remote.ip()), scan_cost(kind));
                let is_paid = self.rations.take(now, asker, cost)
                    && self.leaves.take_of_a_part(now, subscriber(address), cost, self.keepers);
                is_paid.then_some((route, Signal::Leave { token, nonce }))
            }
        }
    }

    fn knock(&self, now: Instant, (route, token): (Route, Token), to: SocketAddrV4) -> Answer {
        let cookie = self.cookies.make(to.into(), 0, now);
        Some((
            Route { remote: to.into(), visitor: None, ..route },
            Signal::Knocked { token, cookie },
        ))
    }

    /// Leaves out the addresses that have not answered us. With no IPv6 of our own, that one is kept aside.
    fn party(&self, key: Key, (route, token): (Route, Token), reach: Reach, now: Instant) -> Party {
        let has_answered =
            |it: &Ipv6Claim| self.cookies.is_ours(it.cookie, it.address.into(), 0, now);
        let ipv6 = reach.ipv6.filter(has_answered).map(|it| it.address.into());
        let can_prove = ipv6.is_some() || self.ipv6.is_some() || route.remote.is_ipv6();
        let unproved = reach
            .ipv6
            .map(|it| it.address)
            .filter(|it| !can_prove && it.port() >= UNPROVED_PORT_MIN);
        let public =
            reach.public.filter(|&(at, cookie)| self.cookies.is_ours(cookie, at.into(), 0, now));
        let public = public.map(|(at, _)| (at, Cookie::default()));
        let reach = match reach.is_hidden {
            // Nobody can use the address that we see, and those who share it are no housemates.
            true => {
                Reach { kind: Kind::Symmetric, mapped: None, local: None, ipv6, public, ..reach }
            }
            false => Reach { ipv6, public, ..reach },
        };
        Party { key, route, token, reach, is_at_home: false, spare: None, unproved }
    }

    /// Gives both their unproved IPv6 addresses, if nothing else spares them a scan or the relay. Each may be
    /// a bystander's, and so is charged for, whoever names it.
    fn with_unproved(&mut self, now: Instant, ends: [Party; 2], least: Way) -> Option<[Party; 2]> {
        let way = Way::between(ends.map(|it| (it.route.remote.ip(), it.reach)), least);
        let addresses = [ends[0].unproved?, ends[1].unproved?];
        let site = |it: &SocketAddrV6| Ipv6Addr::from_bits(it.ip().to_bits() >> 80 << 80).into();
        let mut is_paid = |it| self.unproved.take(now, site(it), Cost::Small);
        (least == Way::Punch && way != Way::Punch && addresses.iter().all(&mut is_paid)).then(
            || {
                ends.map(|it| Party {
                    reach: Reach { ipv6: it.unproved.map(Into::into), ..it.reach },
                    ..it
                })
            },
        )
    }

    fn register(&mut self, now: Instant, party: Party, is_signed: impl Fn() -> bool) -> Option<()> {
        // A renewal that changes nothing costs no signature check.
        if let Some((_, renewed_at)) = self.entries.get_mut(&party.key).filter(|it| it.0 == party) {
            *renewed_at = now;
            return Some(());
        }
        let place = party.subscriber();
        let is_true = (self.entries.contains_key(&party.key) || self.make_room(place))
            && self.rations.take(now, place, Cost::Small)
            && is_signed();
        is_true.then(|| {
            if let Some((moved, _)) = self.entries.insert(party.key, (party, now)) {
                self.entries_at.remove(&moved.subscriber(), 1);
            }
            self.entries_at.add(place, 1);
        })
    }

    /// A full register takes entries from the addresses that have the most, so that a crowd
    /// displaces only itself.
    fn make_room(&mut self, place: IpAddr) -> bool {
        let most = self.keeper.entries_max();
        while self.entries.len() >= most && self.share > 1 {
            self.share /= 2;
            let share = self.share;
            self.remove_entries(|held_there, _| held_there > share);
        }
        self.entries.len() < most && self.entries_at.of(&place) < self.share
    }

    /// `must_go` is told how many entries the address has left, and when this one was renewed.
    fn remove_entries(&mut self, must_go: impl Fn(usize, Instant) -> bool) {
        self.entries.retain(|_, (party, renewed_at)| {
            let goes = must_go(self.entries_at.of(&party.subscriber()), *renewed_at);
            self.entries_at.remove(&party.subscriber(), goes.into());
            !goes
        });
    }

    /// The callee's permit is charged to the caller's address, which the callee will probe.
    fn call(
        &mut self,
        now: Instant,
        nonce: Nonce,
        [caller, callee]: [Party; 2],
        Terms { least, may_scan, may_relay, .. }: Terms,
    ) -> Answer {
        self.rations.take(now, caller.subscriber(), Cost::Small).then_some(())?;
        if !self.calls.contains_key(&nonce) && self.calls.len() < self.keeper.calls_max() {
            let both = [caller, callee];
            let is_home = self.keeper == Keeper::Origin || callee.is_at_home;
            let [caller, callee] =
                is_home.then(|| self.with_unproved(now, both, least)).flatten().unwrap_or(both);
            let ends = [caller, callee].map(|party| (party.route.remote.ip(), party.reach));
            let mut way = Way::between(ends, least);
            if way != Way::Punch && self.keeper == Keeper::Player {
                way = Way::Busy;
            } else if way == Way::Scan && self.keeper == Keeper::Seeder && !callee.is_at_home {
                way = Way::Relay;
            } else if way == Way::Scan
                && !(may_scan
                    && self.rations.has_room(now, callee.subscriber(), callee.scan_cost())
                    && self.rations.take(now, caller.subscriber(), caller.scan_cost()))
            {
                way = Way::Busy;
            }
            // A peer in a tunnel may have no UDP at all, and is better served by sources than through them.
            let is_tunnelled = both.iter().any(|it| it.route.visitor.is_some());
            if way == Way::Relay && (is_tunnelled || !may_relay) {
                way = Way::Busy;
            }
            let is_replied = way == Way::Busy;
            self.calls.insert(nonce, Call { caller, callee, way, is_replied, at: now });
        }
        // A caller repeats itself when a datagram is lost, and so do we.
        let call = self.calls.get_mut(&nonce).filter(|call| call.caller.route == caller.route)?;
        // The callee may have moved, and have registered again since the first offer.
        if !call.is_replied && call.callee.key == callee.key {
            (call.callee.route, call.callee.token) = (callee.route, callee.token);
        }
        Some(if call.is_replied { call.permit(nonce) } else { call.offer(nonce) })
    }

    /// The callee's address is charged only once it has agreed, so callers cannot drain its ration.
    fn reply(
        &mut self,
        now: Instant,
        nonce: Nonce,
        from: (Route, Token),
        (yes, spare): (bool, Option<u16>),
    ) -> Answer {
        let call = self.calls.get_mut(&nonce)?;
        if call.is_replied || (call.callee.route, call.callee.token) != from {
            return None;
        }
        (call.is_replied, call.callee.spare) = (true, spare);
        let (place, cost) = (call.callee.subscriber(), call.callee.scan_cost());
        if !yes || (call.way == Way::Scan && !self.rations.take(now, place, cost)) {
            call.way = Way::Busy;
        }
        Some(call.permit(nonce))
    }

    fn sweep(&mut self, now: Instant) {
        if now - self.swept_at < SWEEP_INTERVAL {
            return;
        }
        self.swept_at = now;
        self.calls.retain(|_, call| now - call.at < CALL_LIFE);
        self.remove_entries(|_, renewed_at| now - renewed_at >= ENTRY_LIFE);
        let most = self.keeper.entries_max();
        if self.entries.len() < most / 2 {
            self.share = (self.share * 2).min(most / ADDRESS_SHARE);
        }
    }
}

impl Keeper {
    fn entries_max(self) -> usize {
        match self {
            Self::Origin => ENTRIES_MAX.0,
            Self::Seeder => ENTRIES_MAX.1,
            Self::Player => ENTRIES_MAX.2,
        }
    }

    fn calls_max(self) -> usize {
        if self == Self::Player { CALLS_MAX.1 } else { CALLS_MAX.0 }
    }
}

impl Party {
    fn subscriber(&self) -> IpAddr {
        subscriber(self.route.remote.ip())
    }

    /// What a scan sends to this party.
    fn scan_cost(&self) -> Cost {
        scan_cost(self.reach.kind)
    }

    /// A permit for `other` to probe this party.
    fn permit_for(&self, other: &Self, nonce: Nonce, way: Way) -> Permit {
        let shares_router = self.route.remote.ip() == other.route.remote.ip();
        let reach = Reach { local: self.reach.local.filter(|_| shares_router), ..self.reach };
        let mut seen = self.route.remote;
        self.spare.inspect(|&port| seen.set_port(port));
        Permit {
            nonce,
            way,
            peer: self.key,
            seen,
            reach,
            tracks: self.spare.is_some(),
            is_ipv6_unproved: self.unproved.is_some(),
        }
    }
}

fn scan_cost(scanned: Kind) -> Cost {
    if scanned == Kind::Symmetric { Cost::Scanned } else { Cost::Opened }
}

impl Call {
    fn offer(&self, nonce: Nonce) -> (Route, Signal) {
        let permit = self.caller.permit_for(&self.callee, nonce, self.way);
        (self.callee.route, Signal::Offer { token: self.callee.token, permit })
    }

    fn permit(&self, nonce: Nonce) -> (Route, Signal) {
        let permit = self.callee.permit_for(&self.caller, nonce, self.way);
        (self.caller.route, Signal::Permit { token: self.caller.token, permit })
    }
}
