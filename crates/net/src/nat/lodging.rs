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

use iroh::endpoint::Connection;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Nat,
    introducers::{Introducer, ask, register},
    signal::{Kind, Request},
    socket_address,
};

/// Our link keeps the router open, and ends when the seeder restarts, so renewals can be rare.
const RENEWAL: Duration = Duration::from_secs(20);
/// The pause after a first unanswered request. It doubles up to [`RENEWAL`].
const RETRY: Duration = Duration::from_millis(500);
/// A seeder that sends new cookies without end gets only so many requests for them.
const REQUEST_GAP: Duration = Duration::from_millis(100);
/// How often a player that we had no room for is tried again.
const VACANCY_CHECK: Duration = Duration::from_secs(1);

/// Runs until the link to the seeder closes.
pub(crate) async fn lodge(nat: Arc<Nat>, link: Connection) {
    let Some(address) = dialled_address(&nat, &link) else { return };
    lodge_until(&nat, Introducer::Seeder(address), link.closed()).await;
}

/// The same with a public player, but only while no origin answers us.
pub(crate) async fn lodge_at_need(nat: Arc<Nat>, link: Connection) {
    let Some(address) = dialled_address(&nat, &link) else { return };
    let mut unanswered = nat.is_unanswered.subscribe();
    while link.close_reason().is_none() {
        until(&link, &mut unanswered, true).await;
        if link.close_reason().is_none() {
            let answered = until(&link, &mut unanswered, false);
            lodge_until(&nat, Introducer::Player(address), answered).await;
            sleep(VACANCY_CHECK).await;
        }
    }
}

/// Ends early if the link does.
async fn until(link: &Connection, flag: &mut watch::Receiver<bool>, value: bool) {
    tokio::select! {
        _ = link.closed() => {}
        _ = flag.wait_for(|&it| it == value) => {}
    }
}

fn dialled_address(nat: &Nat, link: &Connection) -> Option<SocketAddr> {
    let address = link.paths().iter().find_map(|path| socket_address(path.remote_addr()));
    address.filter(|_| link.side().is_client() && !nat.config.is_origin())
}

async fn lodge_until(nat: &Nat, landlord: Introducer, end: impl Future) {
    let Some(()) = nat.introducers.add(landlord) else { return };
    let mut is_lodged = false;
    tokio::select! {
        _ = end => {}
        never = stay(nat, landlord, &mut is_lodged) => match never {},
    }
    nat.lodgings.fetch_sub(usize::from(is_lodged), Relaxed);
    nat.introducers.remove(landlord);
}

async fn stay(nat: &Nat, landlord: Introducer, is_lodged: &mut bool) -> Infallible {
    let introducers = &nat.introducers;
    let (mut news, mut pause) = (introducers.news(), RETRY);
    loop {
        let told = introducers.reach();
        // A call to a symmetric NAT takes a scan or a relay, and a player can give neither.
        let only_looks = told.kind == Kind::Public
            || (told.kind == Kind::Symmetric && matches!(landlord, Introducer::Player(_)));
        match only_looks {
            true => ask(nat, landlord, |_, _| Request::Look).await,
            false => register(nat, landlord, told).await,
        };
        let mut due = Instant::now() + pause;
        pause = RENEWAL.min(pause * 2);
        sleep(REQUEST_GAP).await;
        loop {
            let news = tokio::select! {
                () = sleep_until(due) => break,
                Ok(news) = news.recv() => news,
            };
            let is_ours = news.from == landlord;
            if is_ours && news.renew.is_some() && !std::mem::replace(is_lodged, true) {
                nat.lodgings.fetch_add(1, Relaxed);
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
