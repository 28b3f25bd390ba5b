//! Looks names up, without letting lookups that hang pile up.
//!
//! A lookup cannot be cancelled, and holds a thread and sockets for as long as the name servers are
//! silent. So all who ask for a name soon after share its answer.

use std::{
    collections::BTreeMap,
    net::{SocketAddr, ToSocketAddrs},
    sync::Mutex,
    time::{Duration, Instant},
};

use tokio::{sync::watch, task::spawn_blocking};

use crate::locks::lock;

/// An older lookup may be waiting for name servers that the machine no longer uses.
const SHARED_FOR: Duration = Duration::from_secs(10);

/// When it began, and its answer. One whose sender is gone has ended.
type Lookup = (Instant, watch::Receiver<Vec<SocketAddr>>);

static LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

/// The addresses of a `HOST:PORT`, or none if the lookup fails.
pub async fn look_up(name: &str) -> Vec<SocketAddr> {
    if let Ok(address) = name.parse() {
        return vec![address];
    }
    let (answer, ours) = watch::channel(Vec::new());
    let mut found = {
        let mut lookups = lock(&LOOKUPS);
        lookups.retain(|_, (began, it)| began.elapsed() < SHARED_FOR && it.has_changed().is_ok());
        lookups.entry(name.into()).or_insert((Instant::now(), ours)).1.clone()
    };
    if !answer.is_closed() {
        let name = name.to_owned();
        spawn_blocking(move || answer.send(name.to_socket_addrs().into_iter().flatten().collect()));
    }
    found.changed().await.ok();
    found.borrow().clone()
}
