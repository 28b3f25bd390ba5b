//! A source that mixes straight from the page cache. The rig checks every block that is sent.

use patchswarm_protocol::Role;

use crate::TAKER;
use crate::rig::{Launch, Rig};

/// Its one generation has several strips, and the file ends within the last.
fn seeder() -> (Rig, Vec<u8>) {
    let launch = Launch::new(700_001, 32 << 10, false);
    let mut rig = Rig::new(&launch, Role::Seeder);
    rig.link(TAKER);
    assert!(serves(&mut rig));
    (rig, launch.generation(0))
}

fn serves(rig: &mut Rig) -> bool {
    rig.download(TAKER, 0).is_some_and(|blocks| !blocks.is_empty())
}

#[test]
fn bytes_that_are_right_in_place_need_no_read() {
    let (mut rig, bytes) = seeder();
    rig.disk.show_in_place(bytes);
    rig.disk.rot(9);
    assert!(serves(&mut rig));
}

#[test]
fn bytes_that_are_wrong_in_place_are_not_served_and_only_a_read_says_whether_they_have_rotted() {
    let (mut rig, mut bytes) = seeder();
    bytes[700_000] ^= 1;
    rig.disk.show_in_place(bytes);
    assert!(serves(&mut rig));
    rig.disk.rot(9);
    assert!(!serves(&mut rig));
}
