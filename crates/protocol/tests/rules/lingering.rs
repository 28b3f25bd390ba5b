//! A player that stays after its save carries the whole patch, even if its copy rots.

use patchswarm_protocol::Role;
use patchswarm_protocol::store::Disk;
use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, GENERATION_LEN, INTERVAL, Launch, Rig};
use crate::{HONEST, TAKER};

/// It has memory for one generation. Returns what its disk holds once all of them have rotted.
fn rotten_player(generations: usize) -> (Rig, Vec<u8>) {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(generations), Role::Player, 1 << 20);
    rig.link_holder(HONEST);
    fetch(&mut rig);
    rig.end_save();
    rig.link(TAKER);
    for generation in 0..generations {
        rig.disk.rot(generation * GENERATION_LEN);
        assert!(!serves(&mut rig, generation as u32));
    }
    let mut saved = vec![0; rig.launch.bytes.len()];
    rig.disk.read(0, &mut saved).unwrap();
    (rig, saved)
}

fn fetch(rig: &mut Rig) {
    rig.wait(INTERVAL / 2);
    rig.upload_all(HONEST, Flaw::None);
    rig.wait(INTERVAL * 3);
}

fn serves(rig: &mut Rig, generation: u32) -> bool {
    !rig.download(TAKER, generation).unwrap().is_empty()
}

#[test]
fn what_rots_after_the_save_is_served_again_and_the_saved_patch_is_not_touched() {
    let (mut rig, saved) = rotten_player(2);
    fetch(&mut rig);
    assert_eq!([0, 1].map(|it| serves(&mut rig, it)), [true, false]);
    rig.say(TAKER, Message::Have(vec![(0, 32)]));
    fetch(&mut rig);
    assert_eq!([0, 1].map(|it| serves(&mut rig, it)), [false, true]);
    assert!(rig.disk.starts_with(&saved));
}

#[test]
fn a_neighbour_that_never_takes_a_generation_does_not_keep_the_others_out_of_memory() {
    let (mut rig, _) = rotten_player(2);
    let is_served = |_| {
        fetch(&mut rig);
        serves(&mut rig, 1)
    };
    assert!((0..12).any(is_served));
}

#[test]
fn nothing_is_fetched_again_that_no_neighbour_lacks() {
    let (mut rig, _) = rotten_player(1);
    rig.hang_up(TAKER);
    rig.wait(INTERVAL);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 0);
}
