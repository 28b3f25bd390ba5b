//! How the introducers see us, and what we make of that.
//!
//! A server's view is poor if a balancer hides our address from it, or if it hears us only by TCP. Such a
//! sighting counts only when there is no other.

use std::{
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    time::{Duration, Instant},
};

use super::{Entry, Introducer, Introducers, News, State};
use crate::{
    locks::lock,
    nat::{
        signal::{Cookie, Ipv6Claim, Kind, Reach},
        surroundings,
    },
    path::Path,
};

/// An origin that has not answered by its tunnel for this long has UDP again, or is gone. Renewals come sooner.
const INVITATION_LIFE: Duration = Duration::from_secs(30);
/// By then a new home has knocked several times.
const SETTLED_AFTER: Duration = Duration::from_secs(5);

impl Entry {
    pub(super) fn tunnel(&self) -> Option<SocketAddr> {
        self.tunnel.filter(|(_, at)| at.elapsed() < INVITATION_LIFE).map(|(address, _)| address)
    }

    fn has_poor_view(&self) -> bool {
        self.is_hidden || self.tunnel.is_some()
    }
}

impl State {
    /// Those of the origins and listed seeders or, only if there are none, the others'.
    fn sightings(&self) -> Vec<SocketAddr> {
        let of = |homes: bool, poor: bool| {
            let is_alike =
                |it: &&Entry| it.id.as_home().is_some() == homes && it.has_poor_view() == poor;
            let entries = self.list.iter().filter(is_alike);
            entries.filter_map(|entry| entry.seen).collect::<Vec<_>>()
        };
        let all = of(true, false);
        // A seeder may lie, but what most have seen is true.
        let is_most =
            |it: &&SocketAddr| all.iter().filter(|other| other == it).count() * 2 > all.len();
        match all.iter().find(is_most).filter(|_| !self.candidates.is_empty()) {
            Some(&most) => vec![most; all.len()],
            None if all.is_empty() => {
                let rest = [of(false, false), of(true, true), of(false, true)];
                rest.into_iter().find(|it| !it.is_empty()).unwrap_or_default()
            }
            None => all,
        }
    }
}

impl Introducers {
    pub(in crate::nat) fn reach(&self) -> Reach {
        let state = lock(&self.state);
        // If a carrier has a NAT beyond our router, the router's port leads nowhere.
        let is_outermost =
            |it: &SocketAddrV4| state.sightings().iter().any(|seen| seen.ip() == *it.ip());
        Reach { mapped: state.forwarded.filter(is_outermost).map(|it| it.port()), ..state.reach }
    }

    /// The same with what only this introducer knows.
    pub(in crate::nat) fn reach_at(&self, id: Introducer) -> Reach {
        let (reach, mut state) = (self.reach(), lock(&self.state));
        let Some(entry) = state.entry(id) else { return Reach { ipv6: None, ..reach } };
        // One with a poor view cannot tell others where we are, so even a public peer registers there.
        let is_unknown = reach.kind == Kind::Public && entry.has_poor_view();
        Reach {
            kind: if is_unknown { Kind::Cone } else { reach.kind },
            ipv6: reach.ipv6.and(entry.ipv6.claim()),
            public: entry.forwarded.claim(),
            is_hidden: entry.is_hidden,
            ..reach
        }
    }

    /// Takes our IPv6 address if this introducer has none, and so cannot see ours.
    pub(in crate::nat) fn set_unproved_ipv6(&self, id: Introducer, own: Option<SocketAddrV6>) {
        let own = own.filter(|_| id.as_home().is_some());
        lock(&self.state).entry(id).into_iter().for_each(|it| it.ipv6.set_unproved(own));
    }

    /// Only a home's permits name an IPv6 address.
    pub(in crate::nat) fn may_look_by_ipv6(&self, id: Introducer) -> bool {
        id.as_home().is_some()
            && lock(&self.state).entry(id).is_some_and(|it| it.ipv6.may_look(Instant::now()))
    }

    pub(in crate::nat) fn set_forwarded(&self, forwarded: Option<SocketAddrV4>) {
        if std::mem::replace(&mut lock(&self.state).forwarded, forwarded) != forwarded {
            tracing::info!(?forwarded, "the router's port mapping has changed");
            self.reach_changed.notify_one();
        }
    }

    pub(in crate::nat) async fn reach_changed(&self) {
        self.reach_changed.notified().await;
    }

    pub(in crate::nat) fn seen_by(&self, id: Introducer) -> Option<SocketAddr> {
        lock(&self.state).entry(id)?.seen
    }

    /// Takes a sighting. `sockets` are the addresses that we have bound.
    pub(in crate::nat) fn sighted(
        &self,
        (from, path): (Introducer, &Path),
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
        entry.tunnel = match *path {
            Path::Tunnel(at) => entry.tunnel.map(|_| (at, Instant::now())),
            _ => entry.places.on_answer(path.udp_address()?).then_some(None)?,
        };
        entry.is_hidden = surroundings::is_hidden(asked, seen);
        let is_new_cookie = std::mem::replace(&mut entry.cookie, cookie) != cookie;
        entry.has_answered = true;
        // If our router has forgotten us, what the others saw may no longer be true.
        if is_believed && !entry.has_poor_view() && entry.seen.is_some_and(|old| old != seen) {
            state.list.iter_mut().for_each(|entry| entry.seen = None);
        }
        state.entry(from)?.seen = Some(seen).filter(|_| !is_stranger);
        let sightings = state.sightings();
        if sightings != before {
            state.reach = surroundings::reach(sockets, asked, &sightings)?;
        }
        let renew = renew_s.map(|seconds| Duration::from_secs(seconds.max(1).into()));
        self.news.send(News { from, is_new_cookie, renew, leave: None }).ok();
        Some(())
    }

    pub(in crate::nat) fn is_hidden(&self, id: Introducer) -> bool {
        lock(&self.state).entry(id).is_some_and(|it| it.is_hidden)
    }

    pub(in crate::nat) fn has_poor_view(&self, id: Introducer) -> bool {
        lock(&self.state).entry(id).is_some_and(|it| it.has_poor_view())
    }

    pub(in crate::nat) fn is_asked_by_tcp(&self, id: Introducer) -> bool {
        lock(&self.state).entry(id).is_some_and(|it| it.tunnel().is_some())
    }

    /// Whether any that could be our home has seen us well.
    pub(in crate::nat) fn has_good_home(&self) -> bool {
        let is_good =
            |it: &Entry| it.id.as_home().is_some() && it.seen.is_some() && !it.has_poor_view();
        lock(&self.state).list.iter().any(is_good)
    }

    pub(in crate::nat) fn on_invited(&self, at: SocketAddr) -> Option<()> {
        let mut state = lock(&self.state);
        let origin = state.list.iter_mut().find(|it| it.id.is_origin() && it.places.has(&at))?;
        origin.tunnel = Some((at, Instant::now()));
        self.reach_changed.notify_one();
        Some(())
    }

    /// Only a home's permits name a public address.
    pub(in crate::nat) fn may_knock(&self, id: Introducer, to: SocketAddrV4) -> bool {
        id.as_home().is_some()
            && lock(&self.state)
                .entry(id)
                .is_some_and(|it| it.forwarded.may_knock(to, Instant::now()))
    }

    pub(in crate::nat) fn on_knocked(&self, from: Introducer, cookie: Cookie) {
        if lock(&self.state)
            .entry(from)
            .is_some_and(|it| it.forwarded.on_knocked(cookie, Instant::now()))
        {
            self.news.send(News { from, is_new_cookie: false, renew: None, leave: None }).ok();
        }
    }

    /// What our home passes on, unless it is new or cannot knock.
    pub(in crate::nat) fn settled_reach(&self) -> Option<Reach> {
        let (home, housed_at) = {
            let state = lock(&self.state);
            state.home.zip(state.housed_at)?
        };
        (housed_at.elapsed() >= SETTLED_AFTER && !self.is_asked_by_tcp(home))
            .then(|| self.reach_at(home))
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
                (Introducer::Listed(number), &Path::udp(socket)),
                &[socket],
                (Cookie::default(), seen, None),
            );
        }
        assert_eq!(introducers.reach().kind, Kind::Cone);
    }
}
