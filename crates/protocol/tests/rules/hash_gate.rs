//! Rule 8: the hash gate releases the decoded source, never its inputs.

use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Event, Role, Verdict};

use crate::paced::{STEP, is_time_for, player, run, say_serving};
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// A player whose first block is the attacker's, and whose others are honest. No origin is in reach.
fn polluted_player(generations: usize, flaw: Flaw) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(generations), Role::Player);
    rig.link_holder(ATTACKER);
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(ATTACKER, 1, flaw), 1);
    rig
}

/// The honest holder sends whatever it is asked for, until the node has the patch.
fn finish(rig: &mut Rig) {
    for _ in 0..40 {
        if rig.saving {
            return assert!(rig.disk.starts_with(&rig.launch.bytes));
        }
        rig.upload_all(HONEST, Flaw::None);
        rig.wait(INTERVAL / 2);
    }
    panic!("the download did not finish");
}

#[test]
fn a_polluter_is_convicted_with_no_origin_in_reach() {
    let mut rig = polluted_player(3, Flaw::Bit(0));
    finish(&mut rig);
    let conviction = rig.proofs[&id(ATTACKER)].clone().verify(&rig.launch.manifest).unwrap();
    assert_eq!(conviction.culprit(), id(ATTACKER));
    assert_eq!(rig.fault_of(HONEST), None);
}

#[test]
fn corrupt_padding_does_not_pass_with_a_matching_hash() {
    let mut rig = polluted_player(1, Flaw::SECOND_COLUMN);
    finish(&mut rig);
    assert!(rig.has_expelled(ATTACKER));
}

#[test]
fn a_dependent_33rd_block_does_not_pass_with_the_other_32() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link_holder(HONEST);
    rig.upload_all(HONEST, Flaw::None);
    rig.link(ATTACKER);
    let block = rig.mix(ATTACKER, 0, Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    assert_eq!(rig.node.progress().unchecked_bytes, 33 * 64);

    finish(&mut rig);
    assert!(rig.has_expelled(ATTACKER));
    rig.link(TAKER);
    assert_eq!(rig.download(TAKER, 0).unwrap().len(), 1);
    let from_source =
        |event: &Event| matches!(event, Event::Send { inputs, .. } if inputs.is_empty());
    assert!(rig.events.iter().any(from_source));
}

/// What a keyed player has decoded, of so many generations, once all but one block have come.
/// The last `tail` generations come after the last key.
fn decoded_before_the_end(generations: usize, tail: usize) -> usize {
    let mut rig = keyed_player(generations);
    rig.link_holder(HONEST);
    for block in 1..generations * 32 {
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
        if block == (generations - tail) * 32 {
            (0..2).for_each(|_| rig.key_round(ORIGIN));
        }
    }
    rig.events.iter().filter(|event| matches!(event, Event::Whole { .. })).count()
}

#[test]
fn blocks_that_come_after_the_last_key_are_decoded_as_they_come() {
    assert_eq!(decoded_before_the_end(9, 3), 8);
}

#[test]
fn a_patch_that_comes_between_two_keys_waits_for_neither() {
    let mut rig = keyed_player(9);
    rig.link_holder(HONEST);
    (0..9 * 32).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
    assert!(rig.saving);
}

/// Sends so many blocks of 256 KiB in each step, as far as they are asked for.
fn send_at_pace(rig: &mut Rig, blocks: usize) {
    if is_time_for(rig, INTERVAL / 2) {
        say_serving(rig, HONEST, true);
    }
    (0..blocks).for_each(|_| _ = rig.upload(HONEST, 1, Flaw::None));
}

#[test]
fn the_mac_releases_most_of_a_patch_that_takes_many_intervals() {
    let generations = (INTERVAL.div_duration_f64(STEP) * 8.5 / 32.0) as usize;
    let mut rig = player(generations, true);
    rig.link_holder(HONEST);
    assert!(run(&mut rig, INTERVAL * 10, |rig| send_at_pace(rig, 1)).is_some());
    assert!(rig.mac_verdicts(Verdict::Pass) * 100 >= generations * 32 * 85);
}

#[test]
fn a_line_that_outruns_the_keys_does_not_wait_for_them_and_a_polluter_is_still_convicted() {
    const GENERATIONS: u32 = 600;
    let blocks_per_step = 32 * 400 / INTERVAL.div_duration_f64(STEP) as u32;
    let mut rig = player(GENERATIONS as usize, true);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, Flaw::Bit(0)), 1);
    rig.hang_up(ATTACKER);
    rig.link_holder(HONEST);
    let at_full_pace = STEP * GENERATIONS * 32 / blocks_per_step;
    let took =
        run(&mut rig, at_full_pace * 11 / 10, |rig| send_at_pace(rig, blocks_per_step as usize));
    assert!(took.is_some() && rig.disk.starts_with(&rig.launch.bytes));
    assert!(rig.has_expelled(ATTACKER));
}

/// One bad block and 31 good ones have failed the hash, and wait for the true generation.
fn player_with_a_failed_set() -> Rig {
    let mut rig = polluted_player(1, Flaw::Bit(0));
    for Request { generation, blocks, .. } in rig.requests(ATTACKER) {
        rig.say(ATTACKER, Message::Shortfall { generation, blocks });
    }
    (0..31).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
    rig.wait(INTERVAL * 5 / 2);
    rig
}

#[test]
fn useless_blocks_do_not_push_out_a_set_that_failed_the_hash() {
    let mut rig = player_with_a_failed_set();
    rig.upload_useless(ATTACKER, 96);
    for name in 100..200 {
        rig.link(name);
        let unasked = rig.mix(name, 0, Flaw::None);
        rig.say(name, Message::Block(unasked));
    }
    finish(&mut rig);
    assert!(rig.has_expelled(ATTACKER));
}

#[test]
fn a_neighbour_that_only_falls_short_does_not_keep_a_failed_generation_to_itself() {
    const COLLUDER: Name = 5;
    let mut rig = player_with_a_failed_set();
    for step in 0..100 {
        // A new link clears its demerits.
        if step % 3 == 0 {
            rig.link_holder(COLLUDER);
        }
        for Request { generation, blocks, .. } in rig.offer(COLLUDER, 1) {
            rig.say(COLLUDER, Message::Shortfall { generation, blocks });
        }
        rig.upload_all(HONEST, Flaw::None);
        rig.wait(INTERVAL / 10);
    }
    assert!(rig.saving);
}
