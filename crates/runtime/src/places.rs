//! How many neighbours a seeder keeps. The number follows its uplink and its processor, so that an
//! operator has nothing to tune.

use patchswarm_protocol::Role;

/// A core sends over 1 Gbit/s, and a place can take up to 512 KiB: 128 MiB for each core.
const PLACES_PER_CORE: usize = 256;

/// Bits a second of uplink for each place, while neighbours take less than this and while they could
/// take more. At the first, a block of 256 KiB leaves before its asker gives up. At the second, a
/// whole launch's log of culprits reaches every neighbour in a third of a key interval.
const PLACE_RATE: (f64, f64) = (500e3, 2e6);

/// The most places that a peer ever has, on a machine with so many cores.
pub(crate) fn most(role: Role, cores: usize) -> usize {
    role.links_max().max(if role == Role::Seeder { cores * PLACES_PER_CORE } else { 0 })
}

/// The places of a seeder whose `links` take `used` bits a second of an `uplink`.
///
/// Neighbours that take little leave room for more of them. Once the uplink is full this gives the
/// number that there are, and so falls as they leave, until each gets the higher rate.
pub(crate) fn for_seeder(uplink: f64, used: f64, links: usize, cores: usize) -> usize {
    let each = (used / links.max(1) as f64).clamp(PLACE_RATE.0, PLACE_RATE.1);
    ((uplink / each) as usize).clamp(Role::Seeder.links_max(), most(Role::Seeder, cores))
}

/// Where that settles on eight cores, if neighbours keep this `uplink` full. For simulations.
pub fn when_full(uplink: f64) -> usize {
    for_seeder(uplink, uplink, 1, 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The links that a seeder ends up with, if each would take `wanted` and callers never run out.
    fn settled(uplink: f64, wanted: f64, cores: usize) -> usize {
        (0..100).fold(1, |links, _| {
            let used = uplink.min(wanted * links as f64);
            for_seeder(uplink, used, links, cores).max(links - 1)
        })
    }

    #[test]
    fn places_follow_the_uplink_and_the_cores() {
        assert_eq!([50e6, 1e9, 10e9].map(|uplink| settled(uplink, 50e6, 8)), [192, 500, 2048]);
        assert_eq!([1, 2].map(|cores| settled(10e9, 50e6, cores)), [256, 512]);
    }

    #[test]
    fn slow_neighbours_leave_room_for_more() {
        assert_eq!([1e6, 0.0].map(|wanted| settled(1e9, wanted, 8)), [1000, 2000]);
    }
}
