//! Origins' doubts about their own clocks. The grace is 1.2 s, as for everyone.

use std::ops::Range;

use patchswarm_protocol::Event;
use patchswarm_scenario::{PeerIndex, Role, timeline};

use crate::clocks::refuse;
use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, id};

/// Keys that the harness never saw are attackers'.
fn strangers(count: usize) -> Range<PeerIndex> {
    50..50 + count
}

fn linked(honest: &[PeerIndex], attackers: usize) -> Launch {
    let mut launch = Launch::peaceful();
    for peer in honest.iter().copied().chain(strangers(attackers)) {
        launch.say(ORIGIN, 0.05, Event::Linked { peer: id(peer) });
    }
    launch
}

fn step(launch: &mut Launch, peer: PeerIndex, time: f64, error_s: i64) {
    launch.see(peer, time, timeline::Event::Clock { error_us: error_s * 1_000_000 });
}

fn doubt(launch: &mut Launch, time: f64) {
    launch.say(ORIGIN, time, Event::Doubted { error_ms: 4000 });
}

/// The origin doubts its right clock from 2 s, and Ann's goes unrefused though 4 s off from 3 s.
fn lenient(honest: &[PeerIndex], attackers: usize) -> Launch {
    let mut launch = linked(honest, attackers);
    doubt(&mut launch, 2.0);
    step(&mut launch, ANN, 3.0, 4);
    launch
}

#[test]
fn a_doubt_excuses_a_wrong_clock_only_if_dissenters_match_its_backers() {
    // Bob and the origin's own two votes are three.
    lenient(&[BOB], 2).breaks(&["5e", "5f"]);
    assert_eq!(lenient(&[BOB], 3).breaks(&[]).clocks.excused_origin_outvoted, 1);
}

#[test]
fn dissenters_count_only_while_they_are_linked_and_on_one_side() {
    let mut launch = lenient(&[], 2);
    launch.breaks(&[]);
    launch.say(ORIGIN, 5.0, Event::Unlinked { peer: id(50), fault: None, banned_ms: 0 });
    launch.breaks(&["5e", "5f"]);

    for (bobs_error_s, broken) in [(4, &[][..]), (-4, &["5e", "5f"])] {
        let mut launch = linked(&[ANN, BOB], 0);
        step(&mut launch, ANN, 3.0, 4);
        step(&mut launch, BOB, 3.0, bobs_error_s);
        doubt(&mut launch, 3.1);
        launch.breaks(broken);
    }
}

#[test]
fn a_doubt_excuses_no_wrong_clock_on_the_other_side() {
    for (seeders_error_s, broken) in [(4, &[][..]), (-4, &["5e"])] {
        let mut launch = linked(&[ANN, BOB], 0);
        for (peer, error_s) in [(ANN, 4), (BOB, 4), (SEEDER, seeders_error_s)] {
            step(&mut launch, peer, 3.0, error_s);
        }
        doubt(&mut launch, 3.1);
        launch.breaks(broken);
    }
}

#[test]
fn a_seeder_or_an_origin_has_one_vote_like_any_neighbour() {
    for role in [Role::Seeder, Role::Origin] {
        for (attackers, broken) in [(2, &["5f"][..]), (3, &[])] {
            let mut launch = linked(&[SEEDER], attackers);
            launch.plan.peers[SEEDER].role = role;
            doubt(&mut launch, 2.0);
            launch.breaks(broken);
        }
    }
}

#[test]
fn an_unwarranted_doubt_must_not_last() {
    for (admitted, broken) in [(3.2, &[][..]), (3.21, &["5f"])] {
        let mut launch = linked(&[SEEDER, ANN, BOB], 0);
        doubt(&mut launch, 2.0);
        launch.say(ORIGIN, admitted, Event::Admitted);
        launch.breaks(broken);
    }
}

/// The origin's clock is 20 s off from 3 s.
fn wrong_origin(attackers: usize) -> Launch {
    let mut launch = linked(&[SEEDER, ANN, BOB], attackers);
    step(&mut launch, ORIGIN, 3.0, 20);
    launch
}

#[test]
fn a_wrong_origin_that_right_clocks_outvote_doubts_itself_in_time() {
    wrong_origin(0).breaks(&["5e"]);
    for (doubted, broken) in [(4.2, &[][..]), (4.21, &["5e"])] {
        let mut launch = wrong_origin(0);
        doubt(&mut launch, doubted);
        launch.breaks(broken);
    }
    // One attacker that agrees with it makes a tie, and two a majority.
    wrong_origin(1).breaks(&["5e"]);
    wrong_origin(2).breaks(&[]);
}

#[test]
fn a_seeder_that_is_as_wrong_does_not_excuse_an_origin() {
    let mut launch = linked(&[SEEDER, ANN, BOB, EVE], 0);
    launch.plan.peers[EVE].attack = None;
    step(&mut launch, ORIGIN, 3.0, 20);
    step(&mut launch, SEEDER, 3.0, 20);
    launch.breaks(&["5e"]);
}

#[test]
fn an_origin_needs_no_votes_to_doubt_a_clock_that_is_wrong() {
    let mut launch = linked(&[], 0);
    step(&mut launch, ORIGIN, 3.0, 20);
    doubt(&mut launch, 3.0);
    launch.breaks(&[]);
    step(&mut launch, ORIGIN, 5.0, 0);
    launch.breaks(&["5f"]);
}

#[test]
fn an_origin_that_should_know_better_excuses_no_refusal() {
    for (refused, broken) in
        [([4.1, 4.5], &["5e"][..]), ([4.3, 4.5], &["5e", "5f"]), ([3.5, 6.0], &["5e", "5f"])]
    {
        let mut launch = wrong_origin(0);
        refuse(&mut launch, ANN, refused[0], refused[1]);
        launch.breaks(broken);
    }
    // Its last undoubted word may echo, but not for good.
    for (refused, broken) in [([4.3, 4.5], &[][..]), ([8.0, 8.5], &["5f"])] {
        let mut launch = wrong_origin(0);
        doubt(&mut launch, 4.0);
        refuse(&mut launch, ANN, refused[0], refused[1]);
        launch.breaks(broken);
    }
}
