//! A busy origin's first copy should go out once. See journal/bugs/players-cancel-a-busy-origins-first-copy.md.

use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Request, Status};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig};
use crate::{HONEST, TAKER};

fn serve(rig: &mut Rig, name: Name) {
    rig.link_holder(name);
    rig.say(name, Message::Status(Status { serving: true, ..rig.plain_status() }));
}

/// Whether a player cancels what the origin owes it, when keys come and no block does.
fn cancels(meanwhile: impl FnOnce(&mut Rig)) -> bool {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    serve(&mut rig, ORIGIN);
    rig.key_round(ORIGIN);
    assert!(!rig.requests(ORIGIN).is_empty());
    meanwhile(&mut rig);
    (0..12).for_each(|_| rig.key_round(ORIGIN));
    !rig.take(ORIGIN, |it| matches!(it, Message::Cancel).then_some(())).is_empty()
}

#[test]
#[should_panic(expected = "known issue: a player cancelled the only copy")]
fn a_player_waits_for_a_busy_origin_unless_somebody_else_has_the_generation() {
    assert!(cancels(|rig| serve(rig, HONEST)));
    assert!(!cancels(|_| {}), "known issue: a player cancelled the only copy");
}

#[test]
fn it_does_not_wait_for_an_origin_that_has_lost_the_generation_or_never_delivers() {
    assert!(cancels(|rig| rig.say(ORIGIN, Message::Have(vec![(0, 0)]))));
    assert!(cancels(|rig| (0..Duration::from_secs(60).div_duration_f64(INTERVAL) as u32)
        .for_each(|_| rig.key_round(ORIGIN))));
}

/// What an origin names to a new caller, after a taker has asked for the whole patch and then done this.
fn named_after(taker: impl FnOnce(&mut Rig)) -> Vec<u8> {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(TAKER);
    rig.say(TAKER, Message::Request(Request { generation: 0, blocks: 32, gaps: Vec::new() }));
    rig.let_one_leave(|_| true).unwrap();
    taker(&mut rig);
    rig.link(HONEST);
    rig.take(HONEST, |it| if let Message::Unsent(_, blocks) = it { Some(*blocks) } else { None })
}

#[test]
#[should_panic(expected = "known issue: blocks that never left counted as sent")]
fn blocks_that_never_left_are_named_again() {
    assert!(named_after(|_| {}).is_empty());
    let named =
        [named_after(|rig| rig.say(TAKER, Message::Cancel)), named_after(|rig| rig.hang_up(TAKER))];
    assert_eq!(named, [[31], [31]], "known issue: blocks that never left counted as sent");
}
