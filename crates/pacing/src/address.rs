//! Which addresses belong to one site. The transport and the protocol must agree on that, and both use this crate.

use std::net::IpAddr;

/// Whether the address means something only inside a home, an office or a carrier's network.
pub fn is_private(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(ip) => {
            // A carrier's own 100.64.0.0/10.
            let is_shared = ip.to_bits() >> 22 == 0x6440_0000 >> 22;
            ip.is_private() || ip.is_link_local() || is_shared
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}
