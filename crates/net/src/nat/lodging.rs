//! Registering with a seeder as well as with an origin.
//!
//! Two players that share a seeder can then meet while either is cut off from the origins. Players
//! learn of each other from their seeders, so those that know each other usually do share one.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use iroh::endpoint::Connection;
use tokio::time::{Instant, sleep, sleep_until};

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

/// Runs until the link to the seeder closes.
pub(crate) async fn lodge(nat: Arc<Nat>, link: Connection) {
    let address = link.paths().iter().find_map(|path| socket_address(path.remote_addr()));
    let address = address.filter(|_| link.side().is_client() && !nat.config.is_origin());
    let Some(seeder) = address.and_then(|at| nat.introducers.add_seeder(at)) else { return };
    let mut is_lodged = false;
    tokio::select! {
        _ = link.closed() => {}
        never = stay(&nat, seeder, &mut is_lodged) => match never {},
    }
    nat.lodgings.fetch_sub(usize::from(is_lodged), Relaxed);
    nat.introducers.remove(seeder);
}

async fn stay(nat: &Nat, seeder: Introducer, is_lodged: &mut bool) -> Infallible {
    let introducers = &nat.introducers;
    let (mut news, mut pause) = (introducers.news(), RETRY);
    loop {
        let told = introducers.reach();
        match told.kind {
            Kind::Public => ask(nat, seeder, |_, _| Request::Look).await,
            _ => register(nat, seeder, told).await,
        };
        let mut due = Instant::now() + pause;
        pause = RENEWAL.min(pause * 2);
        sleep(REQUEST_GAP).await;
        loop {
            let news = tokio::select! {
                () = sleep_until(due) => break,
                Ok(news) = news.recv() => news,
            };
            let is_ours = news.from == seeder;
            if is_ours && news.renew.is_some() && !std::mem::replace(is_lodged, true) {
                nat.lodgings.fetch_add(1, Relaxed);
            }
            let is_served = is_ours && (news.renew.is_some() || told.kind == Kind::Public);
            if introducers.reach() != told || (is_ours && news.is_new_cookie && !is_served) {
                break;
            }
            if is_served {
                (due, pause) = (Instant::now() + RENEWAL, RETRY);
            }
        }
    }
}
