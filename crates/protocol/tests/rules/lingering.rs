//! A source, or a player that stays after its save, carries the whole patch even if its copy rots.

use patchswarm_protocol::Role;
use patchswarm_protocol::store::Disk;
use patchswarm_protocol::wire::Message;

use crate::imports::import;
use crate::rig::{Flaw, GENERATION_LEN, INTERVAL, Launch, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER};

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

#[test]
fn a_source_that_mends_much_rot_takes_back_have_all_only_once_in_an_interval() {
    let mut rig = Rig::new(&Launch::of_generations(6), Role::Seeder);
    rig.link(TAKER);
    let said = |rig: &mut Rig| rig.take(TAKER, |it| matches!(it, Message::HaveAll).then_some(()));
    assert_eq!(said(&mut rig).len(), 1);
    for generation in 0..6 {
        rig.disk.rot(generation as usize * GENERATION_LEN);
        assert!(!serves(&mut rig, generation));
        rig.wait(INTERVAL / 20);
        import(&mut rig, generation);
        assert!(serves(&mut rig, generation));
    }
    assert_eq!(said(&mut rig).len(), 0);
    rig.wait(INTERVAL);
    assert_eq!(said(&mut rig).len(), 1);
}

#[test]
fn a_source_writes_nothing_over_what_nobody_has_whole_and_reads_it_again() {
    let mut rig = Rig::new(&Launch::of_generations(2), Role::Seeder);
    rig.link(TAKER);
    rig.link(HONEST);
    rig.say(HONEST, Message::Have(vec![(0, 20)]));
    rig.disk.rot(0);
    assert!(!serves(&mut rig, 0));
    rig.wait(INTERVAL * 3);
    assert_eq!(rig.upload(HONEST, 8, Flaw::None), 0);
    // The fault passes.
    rig.disk.write(0, &rig.launch.bytes[..1]).unwrap();
    rig.wait(INTERVAL * 2);
    assert!(serves(&mut rig, 0));

    rig.disk.rot(0);
    assert!(!serves(&mut rig, 0));
    rig.say(HONEST, Message::HaveAll);
    fetch(&mut rig);
    assert!(serves(&mut rig, 0));
}

/// See journal/bugs/an-outage-passed-for-rot.md.
#[test]
#[should_panic(expected = "known issue: a source never read its copy again")]
fn it_reads_it_again_though_a_neighbour_claimed_to_have_it_for_a_moment() {
    let mut rig = Rig::new(&Launch::of_generations(2), Role::Seeder);
    rig.link(TAKER);
    rig.link_holder(HONEST);
    rig.disk.rot(0);
    assert!(!serves(&mut rig, 0));
    rig.hang_up(HONEST);
    rig.disk.write(0, &rig.launch.bytes[..1]).unwrap();
    rig.wait(INTERVAL * 4);
    assert!(serves(&mut rig, 0), "known issue: a source never read its copy again");
}

#[test]
fn a_suspect_that_waited_for_a_damaged_generation_is_judged_once_that_reads_again() {
    let mut rig = Rig::new(&Launch::of_generations(2), Role::Seeder);
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
    rig.link(TAKER);
    rig.disk.rot(0);
    assert!(!serves(&mut rig, 0));
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.link(ATTACKER);
    rig.say(ATTACKER, Message::Block(block));
    rig.key_round(ORIGIN);
    assert!(rig.has_accused(ATTACKER) && !rig.has_expelled(ATTACKER));
    rig.disk.write(0, &rig.launch.bytes[..1]).unwrap();
    rig.wait(INTERVAL * 2);
    assert!(rig.has_expelled(ATTACKER));
}
