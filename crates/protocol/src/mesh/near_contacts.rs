//! Which peers an introducer takes to be near the asker, with no map.
//!
//! Addresses that start with the same bits are mostly one provider's, and two players with the same
//! address may share a home. And two peers can be near each other only if their round trips to the
//! introducer are alike. These are guesses, and the asker measures whom it has got.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::interest::Interest;
use super::nearness::distance;
use super::{Link, Mesh};
use crate::Role;
use crate::context::Context;
use crate::wire::Contact;

/// Players that are named for their addresses.
pub(super) const NEAR_NAMED: usize = 2;

/// Seeders and players that are named for their round trips, and by how much those may differ from the asker's.
const ALIKE_NAMED: (usize, usize) = (2, 6);
const ALIKE_WITHIN: Duration = Duration::from_millis(25);

/// All of those, and the asker.
pub(super) const NAMED_MAX: usize = 11;
const _: () = assert!(NAMED_MAX == NEAR_NAMED + ALIKE_NAMED.0 + ALIKE_NAMED.1 + 1);

/// A player links to up to so many behind its own router, since they can divide the patch only among
/// those that they know. A larger party fetches about one copy for each so many players.
pub(super) const HOUSEMATES_MAX: usize = 40;

/// How far to expect a contact to be, which the `introducer` has named as near to our `own`.
pub(super) fn guess(introducer: &Link, own: &Contact, contact: &Contact) -> Duration {
    let addresses = own.address.direct.zip(contact.address.direct);
    let is_close = addresses.is_some_and(|(own, its)| distance(own, its).is_some());
    // A player could tell us any address as our own.
    let is_sure = introducer.is_local || (is_close && introducer.role != Some(Role::Player));
    if is_sure { Duration::ZERO } else { introducer.shortest_trip }
}

impl Mesh {
    /// Starts with the asker itself, which marks where they begin. The `known` are in a random order.
    pub(super) fn near_contacts(
        &self,
        cx: &Context,
        asker: &Link,
        known: &[(Contact, Interest)],
        hoards: impl Fn(&PeerId) -> bool,
    ) -> Vec<Contact> {
        let own = Contact { peer: asker.peer, address: asker.address, seeder: false };
        let ip = |contact: &Contact| contact.address.direct.map(|it| it.ip());
        let suitable = |(contact, its): (Contact, Interest)| {
            let is_housemate = asker.is_local || (ip(&own).is_some() && ip(&contact) == ip(&own));
            let suits = contact.peer != asker.peer
                && (contact.seeder || !its.differs_from(asker.interest))
                && (asker.is_local || contact.seeder || !hoards(&contact.peer))
                && (is_housemate || contact.address.can_meet(asker.address.home));
            suits.then_some(contact)
        };
        let mut near = vec![own];
        if asker.is_local {
            let housemates = self.links.values().filter(|link| link.is_local);
            let housemates =
                housemates.filter_map(|link| suitable((link.contact()?, link.interest)));
            near.extend(housemates.take(HOUSEMATES_MAX));
        } else {
            let by_address = asker.address.direct.map(|it| self.directory.players_near(it));
            near.extend(by_address.into_iter().flatten().filter_map(suitable).take(NEAR_NAMED));
            for (seeder, count) in [(true, ALIKE_NAMED.0), (false, ALIKE_NAMED.1)] {
                let kind = known.iter().copied().filter(|(contact, _)| contact.seeder == seeder);
                near.extend(
                    kind.filter_map(suitable).filter(|it| self.is_alike(asker, it)).take(count),
                );
            }
        }
        // A listed seeder always tells the asker its own address.
        if near.len() > 1 || cx.is_listed(&cx.id) { near } else { Vec::new() }
    }

    fn is_alike(&self, asker: &Link, contact: &Contact) -> bool {
        let linked = self.links_to(&contact.peer).map(|(_, link)| link.shortest_trip).next();
        let trip = linked.or_else(|| self.directory.round_trip(contact));
        // An isolated peer needs any way out, and asks too often to be told of the same ones again.
        !asker.isolated
            && trip
                .is_some_and(|it| !it.is_zero() && it.abs_diff(asker.shortest_trip) <= ALIKE_WITHIN)
    }
}
