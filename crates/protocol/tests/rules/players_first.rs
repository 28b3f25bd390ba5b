//! A source is spared while players fill the downlink, and no player can make that so by seeming to.

use std::time::Duration;

use patchswarm_protocol::wire::{Address, Contact, Home, Message};
use patchswarm_protocol::{Event, Goal, Input};

use crate::HONEST as PLAYER;
use crate::paced::{Holder, millis, player, run, seconds};
use crate::rig::{ORIGIN, Rig, id};

/// With one player that it has dialled, who says that it has no other takers.
fn beside_a_player(block_time: Duration) -> (Rig, Holder) {
    let mut rig = player(40, true);
    let address = Address { direct: None, home: Some(Home::default()) };
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers(vec![Contact { peer: id(PLAYER), address, seeder: false }]));
    rig.connect(PLAYER, true);
    rig.greet(PLAYER);
    let holder = Holder::linked(&mut rig, PLAYER, block_time);
    (rig, holder)
}

fn run_full(rig: &mut Rig, limit: Duration, holders: &mut [&mut Holder]) -> Option<Duration> {
    run(rig, limit, |rig| {
        rig.give(Input::DownlinkFull);
        holders.iter_mut().for_each(|holder| holder.step(rig));
    })
}

fn asked_of_origin(rig: &Rig) -> u32 {
    let blocks = |event: &Event| match event {
        Event::Asked { peer, blocks, .. } if *peer == id(ORIGIN) => u32::from(*blocks),
        _ => 0,
    };
    rig.events.iter().map(blocks).sum()
}

#[test]
fn a_source_that_was_spared_takes_over_at_once_from_a_player_that_turns_to_withholding() {
    let (mut rig, mut player) = beside_a_player(millis(10));
    let mut origin = Holder::linked(&mut rig, ORIGIN, millis(1000));
    run_full(&mut rig, seconds(3), &mut [&mut player, &mut origin]);
    let asked = asked_of_origin(&rig);
    run_full(&mut rig, seconds(6), &mut [&mut player, &mut origin]);
    assert_eq!(asked_of_origin(&rig), asked);

    (player.block_time, origin.block_time) = (seconds(1000), millis(10));
    run_full(&mut rig, seconds(1), &mut [&mut player, &mut origin]);
    assert!(asked_of_origin(&rig) > asked + 50);
}

#[test]
fn a_trickle_that_seems_to_fill_the_downlink_keeps_nobody_from_a_source() {
    for is_source_late in [true, false] {
        let (mut rig, mut player) = beside_a_player(millis(500));
        if is_source_late {
            run_full(&mut rig, seconds(5), &mut [&mut player]);
        }
        let mut origin = Holder::linked(&mut rig, ORIGIN, millis(1000));
        if !is_source_late {
            run_full(&mut rig, seconds(5), &mut [&mut player, &mut origin]);
        }
        // From here on the source alone would take 13 s, and the trickle ten minutes.
        origin.block_time = millis(10);
        let limit = seconds(if is_source_late { 16 } else { 36 });
        assert!(
            run_full(&mut rig, limit, &mut [&mut player, &mut origin]).is_some(),
            "{is_source_late}"
        );
    }
}

#[test]
fn nor_does_it_keep_a_player_behind_its_pace() {
    let (mut rig, mut player) = beside_a_player(millis(100));
    let mut origin = Holder::linked(&mut rig, ORIGIN, millis(1000));
    run_full(&mut rig, seconds(4), &mut [&mut player, &mut origin]);
    // From here on the source alone would take 7 s, and the player two minutes.
    origin.block_time = millis(5);
    rig.give(Input::Goal(Goal { deadline: Some(seconds(12)), least_rate: None }));
    assert!(run_full(&mut rig, seconds(12), &mut [&mut player, &mut origin]).is_some());
}
