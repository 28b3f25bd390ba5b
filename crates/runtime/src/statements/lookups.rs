//! Reads files, URLs and names for the machine, off the loop.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_mirror::{LazyClient, Throttle};
use patchswarm_net::{spare_addresses, usable_addresses};
use patchswarm_protocol::statements::{Answer, Heard, Place};
use patchswarm_trust::{Manifest, Origin};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use super::{fetch, fetch_ledger, read_beside, read_file};
use crate::workers::joined;

/// How long a server, a share that hangs or a name server can hold up a question. The last may lose
/// the first request, which is repeated after 5 s.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// Far more than a name has, so that only a hostile name server's answer is cut short.
const ADDRESSES_MAX: usize = 64;

/// The machine has one request at most for each place and each name.
pub(crate) struct Lookups {
    client: LazyClient,
    manifest: Manifest,
    running: JoinSet<Heard>,
}

impl Lookups {
    pub(crate) fn new(client: LazyClient, manifest: Manifest) -> Self {
        Self { client, manifest, running: JoinSet::new() }
    }

    pub(crate) fn fetch(&mut self, place: Place) {
        let (client, manifest) = (self.client.clone(), self.manifest.clone());
        self.running.spawn(async move {
            let answer = async {
                match place.clone() {
                    Place::File(path) => {
                        joined(spawn_blocking(move || read_beside(&path, &manifest)).await)
                            .ok()
                            .map(|it| it.0)
                    }
                    Place::Channel { location, is_on_the_web: false } => {
                        joined(spawn_blocking(move || read_file(&location)).await).ok()
                    }
                    Place::Channel { location, .. } => {
                        Some(fetch_ledger(location.to_str()?, client.get().await.ok()?).await)
                    }
                    Place::Store(url) => Some(fetch_ledger(&url, client.get().await.ok()?).await),
                    Place::Site(url) | Place::Mirror(url) => {
                        fetch(&url, &manifest, client.get().await.ok()?, &Throttle::default(), 1)
                            .await
                            .ok()
                            .map(|it| it.0)
                    }
                }
            };
            let answer = timeout(WAIT_MAX, answer).await.ok().flatten();
            Heard::Answer(place, answer.unwrap_or(Answer::Silent))
        });
    }

    /// Finds all the addresses that a socket at `local` can reach.
    pub(crate) fn look_up(&mut self, origin: Origin, local: SocketAddr) {
        self.running.spawn(async move {
            let found = timeout(WAIT_MAX, patchswarm_net::look_up(&origin.address)).await;
            let found = found.unwrap_or_default();
            let spare = spare_addresses(&found, local);
            let all = usable_addresses(found, local).into_iter().chain(spare);
            Heard::Addresses(origin, all.take(ADDRESSES_MAX).collect())
        });
    }

    /// Safe to cancel.
    pub(crate) async fn next(&mut self) -> Heard {
        match self.running.join_next().await {
            Some(heard) => joined(heard),
            None => pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Identity, Layout, PeerId, Terms};

    use super::*;

    /// With no brackets, `::1` is resolved as a name is, and to an IPv6 address alone.
    #[tokio::test]
    async fn an_origin_whose_name_has_only_an_ipv6_address_is_in_reach() {
        let (key, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(1, 64).unwrap());
        let manifest = Manifest::publish(&[0][..], layout, Terms::example(key.id()), &key).unwrap();
        let mut lookups = Lookups::new(LazyClient::default(), manifest);
        let origin = Origin { key: PeerId([1; 32]), address: "::1:7400".into() };
        lookups.look_up(origin, ([0; 4], 0).into());
        let Heard::Addresses(_, found) = lookups.next().await else { panic!("no addresses") };
        let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
        assert_eq!(found.len(), usize::from(has_ipv6));
    }
}
