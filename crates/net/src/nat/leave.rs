//! Asking for leave to scan an address, when a listed seeder has put the call through.
//!
//! Each address has [one ration](super::rendezvous) of probes at an origin. With a ration at each of
//! thousands of homes, the swarm could flood it. So the address itself picks the seeders that keep its
//! ration, and whoever would scan it asks those. Nor can a hostile home then aim scans at will.

use std::{net::IpAddr, time::Duration};

use tokio::time::timeout;

use super::{
    Nat,
    introducers::{Introducer, ask},
    signal::{Permit, Request},
    subscriber,
};

/// The seeders that keep an address's ration. Each has an equal part, and the second is asked when the first
/// is down or has spent its own.
pub(super) const KEEPERS: usize = 2;
/// The next is asked after this long. Both waits together are two round trips by satellite.
const ANSWER_MAX: Duration = Duration::from_millis(700);

/// `None` if no leave has come.
pub(super) async fn get(nat: &Nat, home: u32, permit: &Permit) -> Option<()> {
    let (nonce, address, kind) = (permit.nonce, subscriber(permit.seen.ip()), permit.reach.kind);
    let request = |keeper| ask(nat, keeper, |_| Request::Scan { nonce, address, kind });
    let (mut news, keepers) = (nat.introducers.news(), keepers(nat, home, address)?);
    let mut repeated = Vec::new();
    for &keeper in &keepers {
        let granted = async {
            request(keeper).await;
            loop {
                let Ok(news) = news.recv().await else { continue };
                let is_keeper = keepers.contains(&news.from);
                if is_keeper && news.leave == Some(nonce) {
                    break;
                } else if is_keeper && news.is_new_cookie && !repeated.contains(&news.from) {
                    repeated.push(news.from);
                    request(news.from).await;
                }
            }
        };
        if timeout(ANSWER_MAX, granted).await.is_ok() {
            return Some(());
        }
    }
    None
}

/// They are in the home's region: those whose numbers come next after the address's hash.
fn keepers(nat: &Nat, home: u32, address: IpAddr) -> Option<Vec<Introducer>> {
    let (region, _) = nat.config.seeders.find(home)?;
    let hash = match address {
        IpAddr::V4(ip) => blake3::hash(&ip.octets()),
        IpAddr::V6(ip) => blake3::hash(&ip.octets()),
    };
    let point = u32::from_be_bytes(*hash.as_bytes().first_chunk()?);
    let (before, after) = region.split_at(region.partition_point(|it| it.number() < point));
    Some(
        after
            .iter()
            .chain(before)
            .take(KEEPERS)
            .map(|it| Introducer::Listed(it.number()))
            .collect(),
    )
}
