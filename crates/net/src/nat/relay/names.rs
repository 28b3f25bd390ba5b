//! The names under which a client may have dialled our relay.
//!
//! A client signs the relay's challenge together with the URL that it dialled. A hostile relay can
//! pass our challenge on to a client of its own, but the signature then names that relay. So we
//! take a signature only for an address of ours, or for an origin's, since origins are trusted.

use std::{fmt::Display, net::SocketAddr};

use iroh::RelayUrl;
use iroh_relay::protos::handshake::RelayUrls;

use super::TUNNEL_PATH;
use crate::nat::{Nat, introducers::address_of};

/// The URLs that a client may sign. Its request named `host`, and its connection came to `local`.
pub(super) async fn urls(nat: &Nat, host: &str, local: SocketAddr) -> Option<RelayUrls> {
    let local = SocketAddr::new(local.ip().to_canonical(), local.port());
    let named = url(host, "/")?;
    let is_ours = Some(&named) == url(local, "/").as_ref() || is_outside(nat, &named, local).await;
    let host = if is_ours { host.to_owned() } else { local.to_string() };
    RelayUrls::new([url(&host, "/")?, url(&host, TUNNEL_PATH)?]).ok()
}

/// A server behind a cloud's NAT never sees its public address on a connection.
async fn is_outside(nat: &Nat, named: &RelayUrl, local: SocketAddr) -> bool {
    let is_at = |address: SocketAddr| url(address, "/").as_ref() == Some(named);
    for origin in nat.introducers.all().into_iter().filter(|it| it.is_origin()) {
        let seen = nat.introducers.seen_by(origin);
        if nat.introducers.relay(origin).as_ref() == Some(named)
            || seen.is_some_and(|seen| is_at(seen) || is_at((seen.ip(), local.port()).into()))
            || address_of(nat, origin).await.is_some_and(is_at)
        {
            return true;
        }
    }
    false
}

fn url(host: impl Display, path: &str) -> Option<RelayUrl> {
    format!("http://{host}{path}").parse().ok()
}
