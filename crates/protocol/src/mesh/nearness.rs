//! Which players are probably near each other: those whose addresses start with the same bits.
//!
//! Their traffic mostly stays inside one provider, and two with the same address may share a home.
//! A peer cannot claim to be near, since only the address that an origin has seen counts. Attackers
//! can really be near, so near links are made on top of the random ones.

use std::net::{IpAddr, SocketAddr};

/// Addresses that share so many leading bits are near: a provider's block of each kind.
const IPV4_BITS: u32 = 16;
const IPV6_BITS: u32 = 32;

/// How many bits of two near addresses follow the part that they share, so 0 for the same address.
pub(super) fn distance(a: SocketAddr, b: SocketAddr) -> Option<u32> {
    let (shared, least, all) = match (a.ip(), b.ip()) {
        // Every process of a test has such an address.
        (a, _) if a.is_loopback() => return None,
        (IpAddr::V4(a), IpAddr::V4(b)) => {
            ((a.to_bits() ^ b.to_bits()).leading_zeros(), IPV4_BITS, 32)
        }
        (IpAddr::V6(a), IpAddr::V6(b)) => {
            ((a.to_bits() ^ b.to_bits()).leading_zeros(), IPV6_BITS, 64)
        }
        _ => return None,
    };
    (shared >= least).then(|| u32::saturating_sub(all, shared))
}
