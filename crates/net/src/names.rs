//! Looks names up, each once at a time.
//!
//! A lookup cannot be cancelled, and holds a thread and sockets for as long as the name servers are
//! silent. So all who ask for a name meanwhile share its answer.

use std::{
    collections::BTreeMap,
    net::{SocketAddr, ToSocketAddrs},
    sync::Mutex,
};

use tokio::{sync::watch, task::spawn_blocking};

use crate::locks::lock;

/// One whose sender is gone has ended.
static LOOKUPS: Mutex<BTreeMap<String, watch::Receiver<Vec<SocketAddr>>>> =
    Mutex::new(BTreeMap::new());

/// The addresses of a `HOST:PORT`, or none if the lookup fails.
pub async fn look_up(name: &str) -> Vec<SocketAddr> {
    if let Ok(address) = name.parse() {
        return vec![address];
    }
    let (answer, ours) = watch::channel(Vec::new());
    let mut found = {
        let mut lookups = lock(&LOOKUPS);
        lookups.retain(|_, it| it.has_changed().is_ok());
        lookups.entry(name.into()).or_insert(ours).clone()
    };
    if !answer.is_closed() {
        let name = name.to_owned();
        spawn_blocking(move || answer.send(name.to_socket_addrs().into_iter().flatten().collect()));
    }
    found.changed().await.ok();
    found.borrow().clone()
}
