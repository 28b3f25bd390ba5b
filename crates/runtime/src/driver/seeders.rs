//! Whom the transport may take for a seeder.

use patchswarm_net::{Seeder, Seeders};
use patchswarm_protocol::wire::Hello;
use patchswarm_trust::{ListedSeeder, Manifest, PeerId, SeederList, Ticket};

/// A seeder gets our registration and can call us to its relay, so its word is not enough.
pub(super) fn is_seeder(manifest: &Manifest, peer: &PeerId, hello: &Hello) -> bool {
    let entitles = |ticket: &Ticket| {
        (ticket.is_for_seeder() || manifest.terms().open) && ticket.verify(manifest, peer).is_ok()
    };
    hello.seeder && hello.ticket.as_ref().is_some_and(entitles)
}

pub(super) fn is_listed(manifest: &Manifest, key: [u8; 32]) -> bool {
    let regions = manifest.seeders().map(SeederList::regions);
    regions.into_iter().flatten().flat_map(|it| it.iter()).any(|it| it.key.0 == key)
}

/// The seeders that are homes to players behind NATs.
pub(super) fn homes(manifest: &Manifest) -> Seeders {
    let regions = manifest.seeders().filter(|list| list.is_long()).map(SeederList::regions);
    let seeder = |it: &ListedSeeder| Seeder { key: it.key.0, address: it.address };
    Seeders::new(regions.into_iter().flatten().map(|it| it.iter().map(seeder).collect()).collect())
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{Identity, Layout, Terms};

    use super::*;

    #[test]
    fn only_a_valid_seeders_ticket_makes_a_seeder() {
        let [studio, peer] = [1, 2].map(|it| Identity::from_bytes(&[it; 32]));
        let terms = Terms { open: false, ..Terms::example(studio.id()) };
        let layout = Layout::new(1, 64).unwrap();
        let manifest = Manifest::publish(&[0][..], layout, terms, &studio).unwrap();
        let ticket = |issuer, seeder| Some(Ticket::issue_as(&manifest, &peer.id(), issuer, seeder));
        let tickets = [ticket(&studio, true), ticket(&studio, false), ticket(&peer, true), None];
        let believed = tickets.map(|ticket| {
            let hello = Hello { ticket, seeder: true, ..Hello::default() };
            is_seeder(&manifest, &peer.id(), &hello)
        });
        assert_eq!(believed, [true, false, false, false]);
    }
}
