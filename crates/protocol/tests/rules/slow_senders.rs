//! A holder is enough however slow it is, and is not punished for that.

use std::time::Duration;

use patchswarm_protocol::{Event, Fault, Input};

use crate::paced::{
    Holder, STEP, is_time_for, millis, player, player_with_block_cost, received, run, say_serving,
    seconds,
};
use crate::rig::{Name, Rig};
use crate::{ATTACKER, HONEST};

fn assert_is_enough(block_time: Duration) {
    let mut rig = player(1, true);
    let mut holder = Holder::link(&mut rig, HONEST, block_time, millis(20));
    let took = run(&mut rig, block_time * 32 * 2, |rig| holder.step(rig));
    assert!(took.is_some(), "{} blocks came: {:?}", received(&rig), rig.node.progress());
    assert!(!rig.events.iter().any(|it| matches!(it, Event::Unlinked { .. })));
}

/// 0.35 Mbit/s.
#[test]
fn a_block_that_comes_after_its_cancellation_is_kept() {
    assert_is_enough(seconds(6));
}

/// 0.07 Mbit/s.
#[test]
fn a_holder_that_takes_half_a_minute_for_a_block_is_not_banned() {
    assert_is_enough(seconds(30));
}

#[test]
fn a_holder_whose_last_block_never_comes_still_loses_the_link() {
    let mut rig = player(1, true);
    let mut holder = Holder::link(&mut rig, ATTACKER, seconds(1000), millis(20));
    run(&mut rig, seconds(160), |rig| holder.step(rig));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Stalled));
}

/// With the largest blocks, the memory for requests holds 32. Each sitter answers a cancellation for
/// all but two blocks, which might be on their way, and calls again when it has lost the link.
fn download_beside_sitters(count: Name) -> Option<Duration> {
    let mut rig = player_with_block_cost(8, true, 1 << 20);
    let mut honest = Holder::link(&mut rig, HONEST, millis(100), millis(80));
    let sit = |name| {
        let mut sitter = Holder::link(&mut rig, name, seconds(10_000), millis(20));
        sitter.begins = 2;
        sitter
    };
    let mut sitters = Vec::from_iter((10..10 + count).map(sit));
    run(&mut rig, seconds(100), |rig| {
        sitters.iter_mut().for_each(|sitter| sitter.step(rig));
        honest.step(rig);
    })
}

#[test]
fn neighbours_that_pass_for_slow_do_not_take_the_room_for_all() {
    let alone = download_beside_sitters(0).unwrap();
    let beside = [16, 22].map(download_beside_sitters);
    assert!(
        beside.iter().all(|took| took.is_some_and(|took| took < alone * 3)),
        "{alone:?}, {beside:?}"
    );
}

/// The sitters have the older links, and keep them by giving up their blocks before those are overdue.
#[test]
fn a_slow_holder_is_enough_behind_older_neighbours_that_pass_for_slow() {
    let mut rig = player_with_block_cost(1, true, 1 << 20);
    let sit = |name| Holder::link(&mut rig, name, seconds(10_000), millis(20));
    let mut sitters = Vec::from_iter((10..30).map(sit));
    let mut honest = Holder::link(&mut rig, HONEST, seconds(25), millis(80));
    let took = run(&mut rig, seconds(25) * 40, |rig| {
        for sitter in &mut sitters {
            sitter.step(rig);
            if is_time_for(rig, seconds(400)) {
                sitter.give_up(rig);
            }
        }
        honest.step(rig);
    });
    assert!(took.is_some(), "{} blocks came", received(&rig));
    assert_eq!(rig.fault_of(HONEST), None);
}

#[test]
fn a_low_limit_is_not_shared_among_more_senders_than_can_finish_a_block() {
    let mut rig = player(8, true);
    rig.give(Input::DownlinkLimit(Some(250_000)));
    let names = 100..112;
    for name in names.clone() {
        Holder::link(&mut rig, name, seconds(1000), millis(20));
    }
    let asked = |rig: &Rig| requests(rig).len();
    run(&mut rig, seconds(4), |rig| {
        names.clone().for_each(|name| say_serving(rig, name, true));
        rig.give(Input::DownlinkFull);
    });
    assert_eq!(asked(&rig), 2);
    // They send nothing, so the line has room, and others get their chance.
    run(&mut rig, millis(1500), |rig| names.clone().for_each(|name| say_serving(rig, name, true)));
    assert!(asked(&rig) > 2);
}

fn requests(rig: &Rig) -> Vec<u8> {
    let blocks = |event: &Event| match event {
        Event::Asked { blocks, .. } => Some(*blocks),
        _ => None,
    };
    rig.events.iter().filter_map(blocks).collect()
}

#[test]
fn nor_is_a_line_that_is_as_slow_with_no_limit_set() {
    let (mut rig, names) = (player(8, true), 100..112);
    for name in names.clone() {
        Holder::link(&mut rig, name, seconds(1000), millis(20));
    }
    rig.give(Input::SlowDownlink(Some(250_000)));
    // The line stays full and no block is finished, so links are given up and made again.
    run(&mut rig, seconds(15), |rig| rig.give(Input::DownlinkFull));
    names.clone().for_each(|name| rig.hang_up(name));
    rig.events.clear();
    for name in names {
        Holder::link(&mut rig, name, seconds(1000), millis(20));
    }
    run(&mut rig, seconds(1), |rig| rig.give(Input::DownlinkFull));
    assert_eq!(requests(&rig), [1, 1]);
    rig.give(Input::SlowDownlink(None));
    run(&mut rig, STEP, |_| {});
    assert!(requests(&rig).len() > 4, "a line that has become fast is still narrowed");
}

#[test]
fn a_sender_that_makes_a_limited_line_seem_full_does_not_keep_others_out() {
    let mut rig = player(8, true);
    rig.give(Input::DownlinkLimit(Some(190_000)));
    let mut teaser = Holder::link(&mut rig, ATTACKER, seconds(1000), millis(20));
    let mut honest = Holder::link(&mut rig, HONEST, seconds(11), millis(20));
    run(&mut rig, seconds(45), |rig| {
        rig.give(Input::DownlinkFull);
        teaser.step(rig);
        honest.step(rig);
    });
    assert!(received(&rig) > 0);
}

#[test]
fn a_prompt_sender_keeps_its_place_on_a_full_line_beside_a_crowd_of_silent_ones() {
    let mut rig = player_with_block_cost(8, true, 16 << 10);
    rig.give(Input::DownlinkLimit(Some(500_000)));
    let sit = |name| Holder::link(&mut rig, name, seconds(1000), millis(20));
    let mut sitters = Vec::from_iter((10..18).map(sit));
    let mut honest = Holder::link(&mut rig, HONEST, millis(300), millis(20));
    run(&mut rig, seconds(20), |rig| {
        rig.give(Input::DownlinkFull);
        sitters.iter_mut().for_each(|sitter| sitter.step(rig));
        honest.step(rig);
    });
    assert!(received(&rig) > 45, "{} blocks came", received(&rig));
}

#[test]
fn a_narrow_line_that_has_room_is_filled_though_silent_senders_hold_its_places() {
    let mut rig = player(8, true);
    rig.give(Input::DownlinkLimit(Some(190_000)));
    let mut silent = Holder::link(&mut rig, ATTACKER, seconds(1000), millis(20));
    let mut honest = Holder::link(&mut rig, HONEST, millis(100), millis(20));
    run(&mut rig, seconds(4), |rig| {
        silent.step(rig);
        honest.step(rig);
    });
    assert!(received(&rig) > 10, "{} blocks came", received(&rig));
}

#[test]
fn a_far_sender_on_a_narrow_line_has_more_than_one_block_on_its_way() {
    let mut rig = player_with_block_cost(8, true, 16 << 10);
    rig.give(Input::SlowDownlink(Some(400_000)));
    let mut holder = Holder::link(&mut rig, HONEST, millis(10), millis(600));
    run(&mut rig, seconds(5), |rig| {
        rig.give(Input::DownlinkFull);
        holder.step(rig);
    });
    assert!(received(&rig) > 30, "{} blocks came", received(&rig));
}

/// See journal/bugs/teasers-starve-a-limited-player.md.
#[test]
#[should_panic(expected = "known issue: a teaser holds a limited player's only turn")]
fn a_silent_sender_keeps_nobody_out_under_the_lowest_limits_either() {
    let mut rig = player_with_block_cost(8, true, 16 << 10);
    rig.give(Input::DownlinkLimit(Some(90_000)));
    let mut teaser = Holder::link(&mut rig, ATTACKER, seconds(1000), millis(20));
    let mut honest = Holder::link(&mut rig, HONEST, seconds(2), millis(20));
    run(&mut rig, seconds(45), |rig| {
        rig.give(Input::DownlinkFull);
        teaser.step(rig);
        honest.step(rig);
    });
    assert!(received(&rig) > 0, "known issue: a teaser holds a limited player's only turn");
}

#[test]
fn the_least_limit_is_not_spent_on_a_crowd_of_neighbours() {
    let (mut rig, names) = (player_with_block_cost(8, true, 16 << 10), 100..120);
    rig.give(Input::DownlinkLimit(Some(32_000)));
    for name in names.clone() {
        Holder::link(&mut rig, name, seconds(1000), millis(20));
    }
    let linked = names.filter(|&name| rig.link_to(name).is_some()).count();
    assert!(linked < 20, "the least limit has as many neighbours as any");
}

/// See journal/bugs/teasers-starve-a-limited-player.md.
#[test]
#[should_panic(expected = "known issue: a sender that delivers just enough keeps its place")]
fn the_first_senders_on_a_slow_line_do_not_keep_their_places() {
    let mut rig = player(8, true);
    rig.give(Input::SlowDownlink(Some(190_000)));
    let mut first = Holder::link(&mut rig, ATTACKER, seconds(4), millis(20));
    let mut second = Holder::link(&mut rig, HONEST, millis(100), millis(20));
    run(&mut rig, seconds(10), |rig| {
        rig.give(Input::DownlinkFull);
        first.step(rig);
        second.step(rig);
    });
    assert!(received(&rig) > 2, "known issue: a sender that delivers just enough keeps its place");
}
