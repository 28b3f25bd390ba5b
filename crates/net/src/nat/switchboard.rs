//! Reads every signal that arrives, and answers it or passes it to whoever waits for it.

use std::{
    collections::VecDeque,
    net::{IpAddr, SocketAddr},
    num::NonZero,
    sync::Arc,
    time::{Duration, Instant},
};

use lru::LruCache;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Nat,
    budget::Side,
    introducers::{Introducer, ask},
    probing::{Attempt, Heard},
    rendezvous::{Keeper, Rendezvous, Route},
    sending::send_answer,
    sightings::take_sighting,
    signal::{Cookie, Nonce, Permit, Reach, Request, Signal, Token, Way},
    subscriber,
    surroundings::global_ipv6,
};
use crate::{fair::Holdings, path::Path, socket::Spare};

/// Calls that we probe for at once. The oldest gives way, so a crowd cannot hold the places.
const OFFERS_MAX: usize = 64;
/// Each offer that we take opens a mapping or three on our router. So in this long we take only so
/// many from one address, and so many in all.
const TAKEN_MAX: (Duration, usize, usize) = (Duration::from_secs(30), 16, 256);
/// Attempts that we remember having dealt with.
const SETTLED_MAX: NonZero<usize> = NonZero::new(256).unwrap();
/// How often a source that is being asked looks up its own IPv6 address.
const IPV6_CHECK: Duration = Duration::from_secs(4);

struct Switchboard {
    nat: Arc<Nat>,
    rendezvous: Rendezvous,
    ipv6_checked_at: Option<Instant>,
    offers: VecDeque<AbortOnDropHandle<()>>,
    /// Offers that get only a reply. They have places of their own, or refusals would end our probing.
    replies: VecDeque<AbortOnDropHandle<()>>,
    /// A permit is used once, however often it comes.
    settled: LruCache<Nonce, Settled>,
    /// Who was behind each offer that we have lately taken.
    taken: VecDeque<(IpAddr, Instant)>,
    taken_from: Holdings<IpAddr>,
}

#[derive(Clone, Copy)]
enum Settled {
    /// The caller's probe has reached us, so it needs nothing more.
    Probed,
    /// Only the first introducer is answered, or the two ends might each follow another's permit.
    Replied { to: Introducer, accepted: bool, spare: Option<Spare> },
}

pub(super) async fn run(nat: Arc<Nat>, mut signals: mpsc::Receiver<(Path, Signal)>) {
    let keeper = match &nat.config.serve_relay {
        Some(service) if service.is_origin => Keeper::Origin,
        Some(_) => Keeper::Seeder,
        None => Keeper::Player,
    };
    let rendezvous = Rendezvous::new(keeper, nat.transport.id(), rand::random(), Instant::now())
        .among_regions(nat.config.seeders.regions().len());
    let (offers, replies, taken, taken_from, ipv6_checked_at) = Default::default();
    let settled = LruCache::sparse(SETTLED_MAX);
    let mut board = Switchboard {
        nat,
        rendezvous,
        ipv6_checked_at,
        offers,
        replies,
        settled,
        taken,
        taken_from,
    };
    while let Some((path, signal)) = signals.recv().await {
        board.handle(path, signal);
    }
}

impl Switchboard {
    fn handle(&mut self, path: Path, signal: Signal) -> Option<()> {
        let nat = self.nat.clone();
        match signal {
            Signal::Request { token, cookie, request } => {
                let Path::Udp { remote, local } = path else { return None };
                nat.reached().on_request_by_udp(Instant::now());
                self.serve(&path, Route { remote, local, visitor: None }, (token, cookie, request));
            }
            Signal::Tunnelled { port, token, cookie, request } => {
                let Path::Visitor { number, from } = path else { return None };
                nat.takes_requests_by_tcp().then_some(())?;
                let (remote, visitor) = (SocketAddr::new(from.to_canonical(), port), Some(number));
                self.serve(&path, Route { remote, local: None, visitor }, (token, cookie, request));
            }
            Signal::Invitation => {
                let Path::Tunnel(at) = path else { return None };
                nat.introducers.on_invited(at);
            }
            Signal::Sighting { token, cookie, seen, renew_s, ipv6 } => {
                match nat.introducers.holder_of(token) {
                    Some(from) => {
                        _ = take_sighting(&nat, (from, token), &path, (cookie, seen, renew_s), ipv6)
                    }
                    // It may answer a test of the way there.
                    None => nat.attempts.tell(token, Heard::Path(path)),
                }
            }
            Signal::Knocked { token, cookie } => {
                nat.introducers.on_knocked(nat.introducers.holder_of(token)?, cookie);
            }
            Signal::Offer { token, permit } => {
                let from = nat.introducers.holder_of(token)?;
                nat.introducers.may_offer(from).then_some(())?;
                self.take_offer(from, as_believed(from, permit));
            }
            Signal::Permit { token, permit } => {
                let from = nat.introducers.holder_of(token)?;
                // A player's refusal needs no reply from the callee, and would outrun a seeder's relay.
                (permit.way == Way::Punch || !matches!(from, Introducer::Player(_)))
                    .then_some(())?;
                nat.attempts.tell(permit.nonce, Heard::Permit(from, as_believed(from, permit)));
            }
            Signal::Leave { token, nonce } => {
                nat.introducers.granted(nat.introducers.holder_of(token)?, nonce)
            }
            Signal::Probe { nonce, to } => {
                nat.transport.id().starts_with(&to).then_some(())?;
                send_answer(&nat, &path, &path, &Signal::Echo { nonce });
                self.settle(nonce, Settled::Probed);
                nat.attempts.tell(nonce, Heard::Path(path));
            }
            Signal::Echo { nonce } => nat.attempts.tell(nonce, Heard::Path(path)),
        }
        Some(())
    }

    fn serve(
        &mut self,
        asked: &Path,
        from: Route,
        request: (Token, Cookie, Request),
    ) -> Option<()> {
        self.check_ipv6();
        let nat = &self.nat;
        if request.2 == Request::Hidden {
            nat.reached().on_hidden(from.remote.ip());
        }
        let allow = |key| nat.config.serve_relay.as_ref().is_none_or(|it| (it.allow)(key));
        let (to, answer) = self.rendezvous.handle(Instant::now(), from, request, allow)?;
        let to = match to.visitor {
            Some(number) => Path::Visitor { number, from: to.remote.ip() },
            None => Path::Udp { remote: to.remote, local: to.local },
        };
        send_answer(nat, asked, &to, &answer);
        Some(())
    }

    fn check_ipv6(&mut self) {
        let is_due = self.ipv6_checked_at.is_none_or(|at| at.elapsed() >= IPV6_CHECK);
        if is_due && self.nat.config.serve_relay.is_some() {
            self.ipv6_checked_at = Some(Instant::now());
            let beside = self.nat.transport.sockets.bound().get(1).copied();
            self.rendezvous.ipv6 = beside.and_then(global_ipv6);
        }
    }

    fn take_offer(&mut self, from: Introducer, permit: Permit) {
        let (nat, nonce) = (self.nat.clone(), permit.nonce);
        let before = self.settled.peek(&nonce).copied();
        let (accepted, spare) = match before {
            Some(Settled::Replied { to, .. }) if to != from => return,
            Some(Settled::Replied { accepted, spare, .. }) => (accepted, spare),
            Some(Settled::Probed) => (true, None),
            None if !self.accepts(from, &permit, Instant::now()) => (false, None),
            None => (true, nat.spare_socket().filter(|_| !permit.reach.takes_calls())),
        };
        self.settle(nonce, Settled::Replied { to: from, accepted, spare });
        // Made here and not in the task, so that the next offer already finds the budget spent.
        let attempt = (accepted && before.is_none()).then(|| {
            Attempt::new(nat.clone(), nonce).by_way_of(spare).permitted(from, permit, Side::Callee)
        });
        let tasks = if attempt.is_some() { &mut self.offers } else { &mut self.replies };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == OFFERS_MAX {
            tasks.pop_front();
        }
        tasks.push_back(AbortOnDropHandle::new(tokio::spawn(async move {
            ask(&nat, from, |_| Request::Reply { nonce, accepted, spare: spare.map(|it| it.port) })
                .await;
            if let Some(attempt) = attempt {
                attempt.await;
            }
        })));
    }

    fn accepts(&mut self, from: Introducer, permit: &Permit, now: Instant) -> bool {
        // An offer that names nowhere to probe opens nothing. Behind a balancer all callers share an address.
        let nowhere = Reach { kind: permit.reach.kind, is_hidden: true, ..Reach::default() };
        if permit.reach == nowhere && permit.way == Way::Punch {
            return true;
        }
        // Any but our home could name a new caller every time.
        let source = subscriber(match from {
            Introducer::Origin(_) | Introducer::Listed(_) => permit.seen.ip(),
            Introducer::Seeder(at) | Introducer::Player(at) => at.ip(),
        });
        while let Some(&(old, _)) = self.taken.front().filter(|(_, at)| now - *at >= TAKEN_MAX.0) {
            self.taken.pop_front();
            self.taken_from.remove(&old, 1);
        }
        let accepts = self.taken_from.of(&source) < TAKEN_MAX.1
            && self.taken_from.total() < TAKEN_MAX.2
            && !self.nat.shunned().holds(permit.seen, now)
            && (permit.way != Way::Scan || Side::Callee.may_scan(&self.nat));
        if accepts {
            self.taken.push_back((source, now));
            self.taken_from.add(source, 1);
        }
        accepts
    }

    fn settle(&mut self, nonce: Nonce, how: Settled) {
        if !self.settled.contains(&nonce) {
            self.settled.put(nonce, how);
        }
    }
}

fn as_believed(from: Introducer, permit: Permit) -> Permit {
    match from {
        Introducer::Origin(_) | Introducer::Listed(_) => permit,
        Introducer::Player(_) if permit.way == Way::Relay => Permit { way: Way::Busy, ..permit },
        Introducer::Seeder(_) | Introducer::Player(_) => permit.distrusted(),
    }
}

#[cfg(test)]
mod tests;
