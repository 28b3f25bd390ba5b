//! Which peers an introducer takes to be near the asker, with no map.
//!
//! Addresses that start with the same bits are mostly one provider's, and two players with the same
//! address may share a home. And two peers can be near each other only if their round trips to the
//! introducer are alike. These are guesses, and the asker [measures](super::region) whom it has got.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use patchswarm_trust::PeerId;

use super::{Link, Mesh};
use crate::wire::Contact;

/// Players that are named for their addresses.
pub(super) const NEAR_NAMED: usize = 2;

/// Seeders and players that are named for their round trips, and by how much those may differ from the asker's.
const ALIKE_NAMED: (usize, usize) = (2, 6);
const ALIKE_WITHIN: Duration = Duration::from_millis(25);

/// All of those, and the asker.
pub(super) const NAMED_MAX: usize = NEAR_NAMED + ALIKE_NAMED.0 + ALIKE_NAMED.1 + 1;

/// A player links to up to so many behind its own router, since they can divide the patch only among
/// those that they know. A larger party fetches about one copy for each so many players.
pub(super) const HOUSEMATES_MAX: usize = 40;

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

/// How far to expect a contact to be, which the `introducer` has named as near to our `own`.
pub(super) fn guess(introducer: &Link, own: &Contact, contact: &Contact) -> Duration {
    let addresses = own.address.direct.zip(contact.address.direct);
    let is_close = addresses.is_some_and(|(own, its)| distance(own, its).is_some());
    // A player could tell us any address as our own.
    let is_sure = introducer.is_local || (is_close && introducer.role != Some(crate::Role::Player));
    if is_sure { Duration::ZERO } else { introducer.shortest_trip }
}

impl Mesh {
    /// Starts with the asker itself, which marks where they begin. The `known` are in a random order.
    pub(super) fn near_contacts(
        &self,
        asker: &Link,
        known: &[(Contact, u8)],
        hoards: impl Fn(&PeerId) -> bool,
    ) -> Vec<Contact> {
        let own = Contact { peer: asker.peer, address: asker.address, seeder: false };
        let ip = |contact: &Contact| contact.address.direct.map(|it| it.ip());
        let suitable = |(contact, payload): (Contact, u8)| {
            let is_housemate = asker.is_local || (ip(&own).is_some() && ip(&contact) == ip(&own));
            let suits = contact.peer != asker.peer
                && (contact.seeder || payload == asker.payload)
                && (asker.is_local || contact.seeder || !hoards(&contact.peer))
                && (is_housemate || contact.address.can_meet(asker.address.home));
            suits.then_some(contact)
        };
        let mut near = vec![own];
        if asker.is_local {
            let housemates = self.links.values().filter(|link| link.is_local);
            let housemates = housemates.filter_map(|link| suitable((link.contact()?, link.payload)));
            near.extend(housemates.take(HOUSEMATES_MAX));
        } else {
            let by_address = asker.address.direct.map(|it| self.directory.players_near(it));
            near.extend(by_address.into_iter().flatten().filter_map(suitable).take(trial!("T_ADDR", NEAR_NAMED) as usize));
            for (seeder, count) in [(true, ALIKE_NAMED.0), (false, ALIKE_NAMED.1)] {
                let kind = known.iter().copied().filter(|(contact, _)| contact.seeder == seeder);
                near.extend(kind.filter_map(suitable).filter(|it| self.is_alike(asker, it)).take(count));
            }
        }
        if near.len() > 1 { near } else { Vec::new() }
    }

    fn is_alike(&self, asker: &Link, contact: &Contact) -> bool {
        let linked = self.links_to(&contact.peer).map(|(_, link)| link.shortest_trip).next();
        let trip = linked.or_else(|| self.directory.round_trip(contact));
        trip.is_some_and(|it| !it.is_zero() && it.abs_diff(asker.shortest_trip) <= ALIKE_WITHIN)
    }
}
