//! A player and its origins disagree, and only what went before can show whose clock is wrong.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::Message;

use crate::HONEST;
use crate::clocks::{FAR_MS, SECOND_ORIGIN, player_with_two_origins, was_ever_refused};
use crate::rig::{INTERVAL, Launch, ORIGIN, Rig};

/// The only origin has told a time so far ahead of the player's.
fn player_told(ahead_ms: i64) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [ahead_ms; 2])]);
    rig
}

#[test]
fn a_lone_origin_that_loses_time_refuses_no_clock_that_it_once_agreed_with() {
    let mut rig = player_told(0);
    rig.tell_time_for(240, &[(ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));

    rig.now.wall_ms += FAR_MS as u64;
    rig.tell_time_for(20, &[(ORIGIN, [-2 * FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn nor_do_two_that_lose_it_together() {
    let mut rig = player_with_two_origins();
    rig.tell_time_for(240, &[(ORIGIN, [-FAR_MS; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_refusal_outlasts_its_stamps_until_one_neighbour_agrees_with_us() {
    let mut rig = player_told(-FAR_MS);
    rig.link(HONEST);
    rig.vote(HONEST, -FAR_MS);
    rig.hang_up(ORIGIN);
    rig.wait(INTERVAL * 12);
    assert!(rig.is_refused());

    rig.link(HONEST + 1);
    rig.vote(HONEST + 1, 900);
    rig.wait(INTERVAL / 4);
    assert!(!rig.is_refused());
}

/// Liars have made the right origin doubt itself, and bear out the wrong one.
fn is_refused_beside_a_seeder_that_is_ahead_by(ahead_ms: i64) -> bool {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN));
    rig.connect(HONEST, false);
    rig.say(HONEST, Message::Hello(rig.hello(Some(rig.launch.ticket(HONEST)), true)));
    rig.vote(HONEST, ahead_ms);
    rig.tell_time_for(40, &[(ORIGIN, [0, FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    rig.is_refused()
}

#[test]
fn seeders_decide_between_an_origin_that_doubts_itself_and_one_that_is_sure() {
    assert_eq!([0, FAR_MS].map(is_refused_beside_a_seeder_that_is_ahead_by), [false, true]);
}

/// A wrong clock hears just the same from a wrong origin that knows it and a right one.
#[test]
#[should_panic(expected = "known issue: liars can make a wrong origin the more credible")]
fn a_right_clock_with_no_seeder_is_served_though_liars_outvote_both_origins() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN));
    rig.tell_time_for(40, &[(ORIGIN, [0, FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    assert!(!rig.is_refused(), "known issue: liars can make a wrong origin the more credible");
}

/// A right clock among liars sees just the same. See journal/bugs/wrong-clock-with-no-origin.md.
#[test]
#[should_panic(expected = "known issue: a wrong clock passes while no origin is in reach")]
fn a_wrong_clock_is_refused_with_no_origin_in_reach() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..16 {
        assert!(rig.link(name));
        rig.vote(name, -FAR_MS);
    }
    rig.wait(INTERVAL * 4);
    assert!(rig.is_refused(), "known issue: a wrong clock passes while no origin is in reach");
}
