//! What a server keeps of the releases that it has let go.

use patchswarm_protocol::{Holding, Input, Stored};
use patchswarm_trust::{Manifest, Object};

use super::rig::{Swarm, release};
use crate::heap::Gauge;
use crate::rig::{BLOCK_LEN, ORIGIN, PUBLISHER, identity};

const RELEASES: u32 = 200;
const OBJECTS_EACH: u32 = 50;

#[test]
fn an_origin_keeps_little_more_than_the_hash_of_each_dropped_object() {
    let mut last = release([1]);
    let (mut swarm, gauge) = (Swarm::new(&last, 1), Gauge::new());
    for nightly in 0..RELEASES {
        let objects = (0..OBJECTS_EACH).map(|it| Object::of(format!("{nightly}/{it}").as_bytes()));
        let (objects, terms) = (Vec::from_iter(objects), last.terms().clone());
        let next =
            Manifest::sign_objects(&objects, b"", [0; 16], BLOCK_LEN, terms, &identity(PUBLISHER));
        let next = next.unwrap();
        let holding = Holding {
            manifest: next.with_ledger(&swarm.ledger).0.into(),
            leads: true,
            ticket: None,
            selection: None,
            stored: Stored::Everything,
            places: Vec::new(),
        };
        swarm.give(ORIGIN, Input::Hold(holding.into()));
        swarm.give(ORIGIN, Input::LetGo(std::mem::replace(&mut last, next).id()));
        swarm.peers.get_mut(&ORIGIN).unwrap().events.clear();
    }
    let node = &swarm.peers[&ORIGIN].node;
    assert_eq!(node.catalogue().manifest().objects().count() as u32, 1 + RELEASES * OBJECTS_EACH);
    let bytes_each = gauge.kib() * 1024 / (RELEASES * OBJECTS_EACH) as isize;
    assert!(bytes_each < 200, "{bytes_each} bytes for each object");
}
