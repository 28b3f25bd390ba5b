//! Where a peer listens unless it is told.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use patchswarm_trust::Origin;

/// `own` is this peer's entry in the manifest. IPv6 is used if the origins have nothing else.
pub(crate) fn default_listen(own: Option<&Origin>, origins: &[Origin]) -> SocketAddr {
    let port = own.and_then(|origin| origin.address.rsplit_once(':')?.1.parse().ok()).unwrap_or(0);
    match !origins.is_empty() && origins.iter().all(Origin::is_ipv6) {
        true => (Ipv6Addr::UNSPECIFIED, port).into(),
        false => (Ipv4Addr::UNSPECIFIED, port).into(),
    }
}
