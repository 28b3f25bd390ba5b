//! Registering with a seeder as well as with an origin.
//!
//! Two players that share a seeder can then meet while either is cut off from the origins. Players
//! learn of each other from their seeders, so those that know each other usually do share one.
//! Where there is none, a public player does as well for those behind cones. It would otherwise
//! have to send each of them a whole copy.

use std::{
    convert::Infallible,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{
    Nat,
    introducers::{Introducer, ask, register},
    signal::{Kind, Request},
};
use crate::path::Key;

/// Our link keeps the router open, and ends when the seeder restarts, so renewals can be rare.
const RENEWAL: Duration = Duration::from_secs(20);
/// The pause after a first unanswered request. It doubles up to [`RENEWAL`].
const RETRY: Duration = Duration::from_millis(500);
/// A seeder that sends new cookies without end gets only so many requests for them.
const REQUEST_GAP: Duration = Duration::from_millis(100);
/// How often a player that we had no room for is tried again.
const VACANCY_CHECK: Duration = Duration::from_secs(1);

/// A neighbour that we have dialled by UDP.
pub(crate) struct StandIn {
    pub(crate) at: SocketAddr,
    pub(crate) key: Key,
    /// Cancelled when the link closes.
    pub(crate) closed: CancellationToken,
}

/// Runs until the link to the seeder closes.
pub(crate) async fn register_with_seeder(nat: Arc<Nat>, StandIn { at, key, closed }: StandIn) {
    register_until(&nat, Introducer::Seeder(at), key, closed.cancelled()).await;
}

/// The same with a public player, but only while no origin answers us.
pub(crate) async fn register_at_need(nat: Arc<Nat>, StandIn { at, key, closed }: StandIn) {
    let mut unanswered = nat.is_unanswered.subscribe();
    while !closed.is_cancelled() {
        until(&closed, &mut unanswered, true).await;
        if !closed.is_cancelled() {
            let answered = until(&closed, &mut unanswered, false);
            // Boxed, since most links never need it.
            Box::pin(register_until(&nat, Introducer::Player(at), key, answered)).await;
            sleep(VACANCY_CHECK).await;
        }
    }
}

/// Ends early if the link does.
async fn until(closed: &CancellationToken, flag: &mut watch::Receiver<bool>, value: bool) {
    tokio::select! {
        () = closed.cancelled() => {}
        _ = flag.wait_for(|&it| it == value) => {}
    }
}

async fn register_until(nat: &Nat, stand_in: Introducer, key: Key, end: impl Future) {
    if nat.config.is_origin() || nat.introducers.add(stand_in, key).is_none() {
        return;
    }
    let mut is_registered = false;
    tokio::select! {
        _ = end => {}
        never = stay(nat, stand_in, &mut is_registered) => match never {},
    }
    nat.stand_ins.fetch_sub(usize::from(is_registered), Relaxed);
    nat.introducers.remove(stand_in);
}

async fn stay(nat: &Nat, stand_in: Introducer, is_registered: &mut bool) -> Infallible {
    let introducers = &nat.introducers;
    let (mut news, mut pause) = (introducers.news(), RETRY);
    let (mut doubted, mut moved) = (nat.moves.doubted.subscribe(), nat.moves.watch());
    let mut place = None;
    loop {
        let told = introducers.reach();
        // A call to a symmetric NAT takes a scan or a relay, and a player can give neither.
        let only_looks = told.kind == Kind::Public
            || (told.kind == Kind::Symmetric && matches!(stand_in, Introducer::Player(_)));
        match only_looks {
            true => ask(nat, stand_in, |_| Request::Look).await,
            false => register(nat, stand_in).await,
        };
        let mut due = Instant::now() + pause;
        pause = RENEWAL.min(pause * 2);
        sleep(REQUEST_GAP).await;
        loop {
            let news = tokio::select! {
                () = sleep_until(due) => break,
                Ok(()) = moved.changed() => break,
                Ok(()) = doubted.changed() => match *nat.is_unanswered.borrow() {
                    true => break,
                    false => continue,
                },
                Ok(news) = news.recv() => news,
            };
            let is_ours = news.from == stand_in;
            // With no home, nobody else can tell us that we have moved.
            if let Some(seen) = introducers.seen_by(stand_in).filter(|_| is_ours)
                && place.replace(seen).is_some_and(|old| old != seen)
                && *nat.is_unanswered.borrow()
            {
                nat.moves.found_by_stand_in();
            }
            if is_ours && news.renew.is_some() && !std::mem::replace(is_registered, true) {
                nat.stand_ins.fetch_add(1, Relaxed);
            }
            let is_served = is_ours && (news.renew.is_some() || only_looks);
            if introducers.reach() != told || (is_ours && news.is_new_cookie && !is_served) {
                break;
            }
            if is_served {
                (due, pause) = (Instant::now() + RENEWAL, RETRY);
            }
        }
    }
}
