//! A source, or a player that stays after its save, carries the whole patch even if its copy rots.

use patchswarm_protocol::store::Disk;
use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Input, Role, Stored};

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
fn a_holder_takes_each_rotten_generation_back_before_it_refuses_it() {
    let (rig, _) = rotten_player(6);
    for generation in 0..6 {
        let first = rig.sent.iter().filter(|it| it.0 == TAKER).find(|it| match &it.1 {
            Message::Have(ranks) => ranks.contains(&(generation, 0)),
            Message::Shortfall { generation: it, .. } => *it == generation,
            _ => false,
        });
        assert!(matches!(first, Some((_, Message::Have(_)))), "{first:?}");
    }
}

#[test]
fn such_refusals_do_not_cost_it_the_link_as_bare_ones_do() {
    for takes_back in [true, false] {
        let mut rig = Rig::new(&Launch::of_generations(12), Role::Player);
        rig.link(ORIGIN);
        rig.link_holder(HONEST);
        let refusals = (0..10).filter(|_| {
            rig.wait(INTERVAL);
            let Some(request) = rig.offer(HONEST, u8::MAX).pop() else { return false };
            let (generation, blocks) = (request.generation, request.blocks);
            rig.say(HONEST, Message::Status(Status { serving: true, ..rig.plain_status() }));
            takes_back.then(|| rig.say(HONEST, Message::Have(vec![(generation, 0)])));
            rig.say(HONEST, Message::Shortfall { generation, blocks });
            true
        });
        assert_eq!(refusals.count() == 10, takes_back);
    }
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

/// A source whose first generation has just read as noise, as in an outage. One neighbour has a part of
/// it, and another claims to have it whole.
fn source_in_an_outage(role: Role) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(2), role);
    rig.link(TAKER);
    assert!(serves(&mut rig, 0));
    rig.link_holder(ATTACKER);
    rig.link(HONEST);
    rig.say(HONEST, Message::Have(vec![(0, 20)]));
    toggle_outage(&rig);
    assert!(!serves(&mut rig, 0));
    rig
}

fn toggle_outage(rig: &Rig) {
    (0..GENERATION_LEN / 2).for_each(|at| rig.disk.rot(at));
}

fn reads_again_after_the_outage(rig: &mut Rig) -> bool {
    toggle_outage(rig);
    rig.wait(INTERVAL * 9 / 8);
    rig.disk.starts_with(&rig.launch.bytes) && serves(rig, 0)
}

#[test]
fn it_reads_it_again_though_a_neighbour_claimed_to_have_it_for_a_moment() {
    for role in [Role::Seeder, Role::Origin] {
        let mut rig = source_in_an_outage(role);
        rig.wait(INTERVAL / 4);
        rig.hang_up(ATTACKER);
        rig.wait(INTERVAL * 2);
        assert_eq!(rig.upload(HONEST, 8, Flaw::None), 0);
        assert!(reads_again_after_the_outage(&mut rig));
    }
}

#[test]
fn and_while_that_neighbour_is_asked_for_it_and_sends_nothing() {
    for role in [Role::Seeder, Role::Origin] {
        let mut rig = source_in_an_outage(role);
        rig.wait(INTERVAL / 4);
        crate::paced::say_serving(&mut rig, ATTACKER, true);
        assert!(!rig.requests(ATTACKER).is_empty());
        assert_eq!(rig.upload(HONEST, 8, Flaw::None), 0);
        assert!(reads_again_after_the_outage(&mut rig));
    }
}

#[test]
fn and_if_the_outage_was_there_at_its_start() {
    let mut rig = Rig::new(&Launch::of_generations(2), Role::Seeder);
    toggle_outage(&rig);
    rig.settings.stored = Stored::Unknown;
    rig.restart();
    rig.give(Input::Doubt(0));
    rig.link(TAKER);
    rig.link(HONEST);
    rig.say(HONEST, Message::Have(vec![(0, 20)]));
    rig.wait(INTERVAL * 2);
    assert_eq!(rig.upload(HONEST, 8, Flaw::None), 0);
    assert!(reads_again_after_the_outage(&mut rig));
}

#[test]
fn once_a_holder_has_delivered_those_who_have_a_part_are_asked_at_once() {
    let mut rig = source_in_an_outage(Role::Seeder);
    crate::paced::say_serving(&mut rig, HONEST, true);
    assert!(rig.requests(HONEST).is_empty());
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::None), 1);
    assert!(!rig.requests(HONEST).is_empty());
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
