//! The caller's part: finding the path on which to start the handshake.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    Nat,
    budget::Side,
    introducers::{Introducer, ask, await_ipv6_proof},
    probing::{Attempt, Heard, repeat},
    reachable,
    signal::{Key, Registration, Request, Signal, Terms, Way},
    tunnel,
};
use crate::{Address, path::Path};

/// Time for the callee's reply: two satellite hops, a stale cookie, and one lost datagram.
const CALL_MAX: Duration = Duration::from_secs(3);
/// The pause between the repeats of a call.
const CALL_PAUSE: Duration = Duration::from_millis(400);
/// The repeat that goes to every introducer, since the callee may have found another home.
const ASK_ALL_AT: u32 = 2;

/// A peer with this many direct links does not burden a relay just because a scan has missed or
/// must wait. It gives the dial up, and a later one tries again.
const DIRECT_LINKS_ENOUGH: usize = 3;

/// Takes no time if the peer is not behind a NAT, and our UDP works. If that `is_suspect`, TCP is
/// tried too, and takes over unless UDP answers first.
pub(crate) async fn locate(
    nat: &Arc<Nat>,
    peer: Key,
    address: Address,
    is_suspect: bool,
) -> Option<Path> {
    let (at, tries_udp) = (address.direct.map(reachable), !nat.falls_back(&peer));
    let tries_tcp = !tries_udp || is_suspect || nat.doubts_udp_to(at);
    let race = async || {
        let path = tunnel::race(nat, peer, at?, tries_udp).await;
        if path.is_none() {
            nat.on_tcp_failed(&peer);
        }
        path
    };
    match (address.home.map(Introducer::of_home), tries_tcp) {
        (None, false) => at.map(Path::udp),
        (Some(home), false) => meet(nat, &peer, (address.direct, home), true).await,
        // A source behind a cloud's address mapping names a home, and yet its TCP port answers.
        (Some(home), true) if tries_udp => tokio::select! {
            Some(path) = meet(nat, &peer, (address.direct, home), true) => Some(path),
            Some(path) = race() => Some(path),
            else => None,
        },
        (_, true) => race().await,
    }
}

/// A path by UDP to a neighbour whose link has lost its own.
pub(crate) async fn meet_again(nat: &Arc<Nat>, peer: &Key, home: u32) -> Option<Path> {
    meet(nat, peer, (None, Introducer::of_home(home)), false).await
}

/// Tries each way in turn, from the cheapest.
async fn meet(
    nat: &Arc<Nat>,
    peer: &Key,
    (last_seen, mut home): (Option<SocketAddr>, Introducer),
    may_relay: bool,
) -> Option<Path> {
    let mut least = Way::Punch;
    // Its NAT may let strangers in, or still be open from our last link. That needs no origin.
    let mut known = Vec::from_iter(last_seen.map(Path::udp));
    nat.await_tracking_test().await;
    loop {
        let spare = nat.spare_socket();
        let mut attempt = Attempt::new(nat.clone(), rand::random()).by_way_of(spare);
        let (nonce, probe) = (attempt.nonce, Signal::probe(attempt.nonce, peer));
        let call = |ourselves: &Registration| Request::Call {
            nonce,
            caller: nat.transport.id(),
            callee: *peer,
            reach: ourselves.reach,
            terms: Terms {
                least,
                may_scan: Side::Caller.may_scan(nat),
                may_relay,
                spare: spare.map(|it| it.port),
            },
        };
        let heard = tokio::select! {
            heard = timeout(CALL_MAX, attempt.hear()) => heard.ok()??,
            never = repeat(nat, &known, &probe) => match never {},
            never = keep_calling(nat, home, call) => match never {},
        };
        let permit;
        (home, permit) = match heard {
            Heard::Path(path) => return Some(path),
            Heard::Permit(from, permit) => (from, permit),
        };
        (may_relay || permit.way != Way::Relay).then_some(())?;
        if let Some(path) = attempt.permitted(home, permit, Side::Caller).await {
            return Some(path);
        }
        known.clear();
        let is_needy = may_relay && nat.direct_links.load(Relaxed) < DIRECT_LINKS_ENOUGH;
        least = match permit.way {
            Way::Punch if least == Way::Punch => Way::Scan,
            Way::Scan | Way::Busy if least < Way::Relay && is_needy => Way::Relay,
            _ => return None,
        };
    }
}

async fn keep_calling(
    nat: &Nat,
    home: Introducer,
    call: impl Fn(&Registration) -> Request + Copy,
) -> Infallible {
    let (mut news, mut round) = (nat.introducers.news(), 0);
    loop {
        let due = Instant::now() + CALL_PAUSE;
        let is_hidden = |&it: &Introducer| nat.introducers.is_hidden(it);
        let is_cut_off = *nat.is_unanswered.borrow() || is_hidden(&home);
        let is_asked = |it: Introducer| it == home || (is_cut_off && !it.is_origin());
        let mut asked = nat.introducers.all();
        // Many calls are for players who have left, and those must not all end at the origins.
        let is_listed = home.is_listed();
        asked.retain(|&it| is_asked(it) || (round == ASK_ALL_AT && !(is_listed && it.is_origin())));
        asked.splice(..0, is_listed.then_some(home));
        // One that is behind a balancer has little to offer but its relay, so the others go first.
        if round < ASK_ALL_AT && !asked.iter().all(is_hidden) {
            asked.retain(|it| !is_hidden(it));
        }
        // An origin's name may need looking up. The others are asked one by one, so that under a
        // limit a new call does not wait for all of every other call's.
        let (origins, others): (Vec<_>, Vec<_>) = asked.into_iter().partition(|it| it.is_origin());
        let one_by_one = async {
            for other in others {
                ask(nat, other, call).await;
            }
        };
        tokio::join!(biased; join_all(origins.into_iter().map(|it| ask(nat, it, call))), one_by_one);
        let mut asked_again = Vec::new();
        loop {
            let news = tokio::select! {
                () = sleep_until(due) => break,
                Ok(news) = news.recv() => news,
            };
            // It has ignored the call, for want of this cookie.
            let was_asked = is_asked(news.from) || round >= ASK_ALL_AT;
            if news.is_new_cookie && was_asked && !asked_again.contains(&news.from) {
                asked_again.push(news.from);
                await_ipv6_proof(nat, news.from).await;
                ask(nat, news.from, call).await;
            }
        }
        round += 1;
    }
}
