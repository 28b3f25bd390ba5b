//! What stops the clock of promise 4, and what does not: 4e and 4f.

use patchswarm_protocol::{Event, Kept, Unjudged, Verdict};
use patchswarm_scenario::timeline::{self, Ending, Moment};

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, id};

fn drop_block(launch: &mut Launch, time: f64, arrival: u64, why: Unjudged) {
    launch.say(ANN, time, Event::Drop { arrival, why });
}

/// A bad block that Ann has not asked for.
fn push(launch: &mut Launch, time: f64, arrival: u64) {
    let block = launch.bad(EVE, &[0, 0, 1]).0;
    launch.say(
        ANN,
        time,
        Event::Recv { from: id(EVE), arrival, age_us: 0, block, kept: Kept::Slot },
    );
}

#[test]
fn no_reason_excuses_dropping_a_block_that_was_asked_for() {
    for why in [Unjudged::OverQuota, Unjudged::Rotted, Unjudged::SignerExpelled] {
        let mut launch = Launch::ignored();
        drop_block(&mut launch, 4.0, 2, why);
        launch.breaks(&["4a"]);
    }
}

#[test]
fn an_unrequested_block_is_excused_only_if_it_never_reached_a_check() {
    let mut launch = Launch::peaceful();
    push(&mut launch, 3.0, 2);
    launch.breaks(&["4a"]);
    drop_block(&mut launch, 4.0, 2, Unjudged::OverQuota);
    assert_eq!(launch.breaks(&[]).expulsion_excuses.dropped_unchecked, 1);
    launch.check(ANN, 3.5, 2, launch.mac(2), Verdict::Fail);
    launch.breaks(&["4a"]);
}

#[test]
fn a_second_unrequested_block_is_not_excused() {
    let mut launch = Launch::peaceful();
    for (time, arrival) in [(3.0, 2), (5.0, 3)] {
        push(&mut launch, time, arrival);
        drop_block(&mut launch, time, arrival, Unjudged::OverQuota);
    }
    assert_eq!(launch.breaks(&["4a"]).expel_max_intervals, 5.0);
}

#[test]
fn a_request_covers_its_own_peer_generation_and_count() {
    for (peer, generation, broken) in [(EVE, 0, &["4a"][..]), (EVE, 1, &[]), (BOB, 0, &[])] {
        let mut launch = Launch::peaceful();
        launch.transfer((EVE, &[]), (ANN, 3), 2.0, launch.good(&[5]));
        launch.say(ANN, 2.5, Event::Asked { peer: id(peer), generation, blocks: 1 });
        push(&mut launch, 3.0, 2);
        drop_block(&mut launch, 3.0, 2, Unjudged::OverQuota);
        launch.breaks(broken);
    }
}

#[test]
fn a_record_cannot_leave_its_requests_out() {
    let mut launch = Launch::ignored();
    drop_block(&mut launch, 4.0, 2, Unjudged::OverQuota);
    launch.unsay(ANN, |event| matches!(event, Event::Asked { .. }));
    launch.breaks(&["record"]);
}

#[test]
fn nor_can_it_leave_out_a_block_that_the_harness_saw_arrive() {
    let delivered = timeline::Event::Delivered { key: timeline::Bytes32(id(EVE).0) };
    let mut launch = Launch::clean();
    launch.see(ANN, 0.5, delivered);
    launch.breaks(&[]);
    launch.see(ANN, 0.6, delivered);
    launch.breaks(&["record"]);
}

#[test]
fn rot_excuses_only_a_block_that_was_waiting_when_it_struck() {
    for (rot, broken) in [(2.9, &["4a"][..]), (3.5, &[]), (4.1, &["4a"])] {
        let mut launch = Launch::ignored();
        drop_block(&mut launch, 4.0, 2, Unjudged::Rotted);
        launch.see(ANN, rot, timeline::Event::Rot { saved_output: false });
        let excused = launch.breaks(broken).expulsion_excuses.block_rotted;
        assert_eq!(excused, u64::from(broken.is_empty()));
    }
}

/// No key reaches anyone from 2.5 s on.
fn without_keys() -> Launch {
    let mut launch = Launch::peaceful();
    launch.kill(ORIGIN, 2.5);
    launch
}

#[test]
fn a_witness_that_holds_the_generation_needs_no_key() {
    let mut launch = without_keys();
    launch.kill(SEEDER, 2.5);
    launch.inject(ANN, 3.0, 2);
    assert_eq!(launch.breaks(&[]).expulsion_excuses.no_key, 1);
    launch.say(ANN, 4.0, Event::Whole { generation: 1 });
    launch.breaks(&[]);
    launch.say(ANN, 5.0, Event::Whole { generation: 0 });
    assert_eq!(launch.breaks(&["4c"]).expel_max_intervals, 5.0);

    let mut launch = without_keys();
    launch.inject(SEEDER, 3.0, 0);
    launch.breaks(&["4a"]);
    launch.see(SEEDER, 1.0, timeline::Event::Rot { saved_output: false });
    launch.breaks(&[]);
}

#[test]
fn a_witness_that_is_linked_to_a_seeder_needs_no_key() {
    let mut launch = without_keys();
    launch.inject(ANN, 3.0, 2);
    launch.breaks(&["4a"]);
    launch.check(ANN, 3.5, 2, launch.mac(2), Verdict::Fail);
    launch.breaks(&["4a"]);
    launch.cut(&[SEEDER], None, [3.0, 10.0]);
    launch.breaks(&[]);
}

#[test]
fn a_witness_that_is_linked_to_a_player_with_the_generation_needs_no_key() {
    let mut launch = without_keys();
    launch.kill(SEEDER, 2.5);
    launch.inject(ANN, 3.0, 2);
    launch.say(BOB, 2.0, Event::Whole { generation: 1 });
    launch.breaks(&[]);
    launch.say(BOB, 2.0, Event::Whole { generation: 0 });
    launch.breaks(&["4a"]);
    launch.see(BOB, 3.5, timeline::Event::Rot { saved_output: false });
    let excuses = launch.breaks(&[]).expulsion_excuses;
    assert_eq!((excuses.holder_rotted, excuses.no_key), (1, 0));
}

#[test]
fn rot_excuses_nothing_once_the_generation_has_matched_again() {
    for holder in [ANN, BOB, SEEDER] {
        let mut launch = without_keys();
        for peer in [ANN, BOB, SEEDER] {
            launch.see(peer, 2.6, timeline::Event::Rot { saved_output: false });
        }
        launch.inject(ANN, 3.0, 2);
        launch.breaks(&[]);
        launch.say(holder, 2.8, Event::Whole { generation: 0 });
        launch.breaks(&["4a"]);
    }
}

#[test]
fn a_verdict_that_rests_on_an_excuse_says_so() {
    let mut launch = without_keys();
    launch.kill(SEEDER, 2.5);
    launch.inject(ANN, 3.0, 2);
    let report = launch.breaks(&[]).to_string();
    assert!(report.ends_with("No violation, but these were excused: 4a, no key: 1."), "{report}");
}

#[test]
fn a_witness_hands_its_evidence_on_before_it_leaves() {
    let leaving = |how| {
        let mut launch = Launch::peaceful();
        launch.inject(ANN, 7.5, 2);
        launch.expel(ANN, 7.9, EVE);
        launch.look(ANN, 8.1, Moment::Killed, Some(true));
        launch.see(ANN, 8.1, timeline::Event::Down { how });
        launch
    };
    leaving(Ending::Killed).breaks(&[]);
    let mut launch = leaving(Ending::Exited(0));
    launch.breaks(&["4a"]);
    [ORIGIN, SEEDER, BOB].into_iter().for_each(|peer| launch.expel(peer, 8.2, EVE));
    launch.breaks(&[]);
}

#[test]
fn it_does_so_too_for_a_peer_that_came_after_it_could_first_have_the_block_judged() {
    // Bob can judge the block from 7.2 s, and is gone before Ann. The others are in reach from 7.6 s.
    let mut launch = Launch::peaceful();
    launch.cut(&[ORIGIN, SEEDER], None, [7.15, 7.6]);
    launch.say(BOB, 7.1, Event::Whole { generation: 0 });
    launch.inject(ANN, 7.2, 2);
    launch.expel(ANN, 7.9, EVE);
    launch.cut(&[BOB], None, [7.7, 10.0]);
    launch.see(BOB, 9.1, timeline::Event::Down { how: Ending::Exited(0) });
    launch.see(ANN, 8.1, timeline::Event::Down { how: Ending::Exited(0) });
    launch.breaks(&["4a"]);
    [ORIGIN, SEEDER].into_iter().for_each(|peer| launch.expel(peer, 8.2, EVE));
    launch.breaks(&[]);
}

/// Ann is killed with Eve's block unjudged, and runs again from 4 s.
fn restarted_witness() -> Launch {
    let mut launch = Launch::ignored();
    launch.kill(ANN, 3.5);
    launch.start(ANN, 4.0);
    launch
}

#[test]
fn a_restart_excuses_no_block_that_waited_on_disk() {
    let mut launch = restarted_witness();
    launch.breaks(&["4a"]);
    launch.all_expel([5.9; 4]);
    launch.breaks(&[]);

    for fault in [timeline::Event::Wiped, timeline::Event::Rot { saved_output: false }] {
        let mut launch = restarted_witness();
        launch.see(ANN, 3.6, fault);
        assert_eq!(launch.breaks(&[]).expulsion_excuses.witness_died, 1);
    }
}

#[test]
fn nor_one_that_had_failed_long_enough_ago_to_be_copied_there() {
    for (failed, broken) in [(3.2, &["4a"][..]), (3.3, &[])] {
        let mut launch = restarted_witness();
        launch.check(ANN, failed, 2, launch.mac(2), Verdict::Fail);
        launch.breaks(broken);
    }
}

#[test]
fn a_leftover_may_be_neither_mixed_nor_cleared_by_a_public_key() {
    let found = || {
        let mut launch = Launch::peaceful();
        launch.kill(ANN, 1.4);
        launch.start(ANN, 1.5);
        let (from, block) = (id(ORIGIN), launch.good(&[1, 2]));
        launch.say(
            ANN,
            1.6,
            Event::Recv { from, arrival: 0, age_us: 0, block, kept: Kept::Leftover },
        );
        launch
    };
    let mut launch = found();
    launch.check(ANN, 2.1, 0, launch.mac(1), Verdict::Redundant);
    launch.breaks(&["2d"]);

    let mut launch = found();
    launch.check(ANN, 2.1, 0, launch.mac(2), Verdict::Pass);
    launch.breaks(&[]);
    launch.transfer((ANN, &[0]), (BOB, 7), 3.0, launch.good(&[1, 2]));
    launch.breaks(&["2e"]);
}

#[test]
fn a_leftover_must_have_been_asked_for_and_sent_before_the_restart() {
    for (asked, sent, broken) in [
        (Some(3.0), 3.1, &[][..]),
        (None, 3.1, &["record"]),
        (Some(4.1), 4.2, &["record"]),
        (Some(3.0), 4.2, &["record"]),
    ] {
        let mut launch = Launch::peaceful();
        launch.kill(ANN, 3.5);
        launch.start(ANN, 4.0);
        let (from, block, kept) = (id(SEEDER), launch.good(&[5]), Kept::Leftover);
        if let Some(time) = asked {
            launch.say(ANN, time, Event::Asked { peer: from, generation: 0, blocks: 1 });
        }
        let blocks = vec![block.clone()];
        launch.say(SEEDER, sent, Event::Send { to: id(ANN), inputs: Vec::new(), blocks });
        launch.say(ANN, 4.3, Event::Recv { from, arrival: 0, age_us: 0, block, kept });
        launch.breaks(broken);
    }
}

#[test]
fn a_leftover_counts_as_received_unless_an_earlier_run_recorded_it() {
    let received = |weights| {
        let mut launch = restarted_witness();
        launch.all_expel([5.9; 4]);
        let (block, kept) = (launch.bad(EVE, weights).0, Kept::Leftover);
        launch.say(ANN, 4.1, Event::Recv { from: id(EVE), arrival: 0, age_us: 0, block, kept });
        launch.breaks(&[]).blocks.received_bad
    };
    assert_eq!((received(&[0, 0, 1]), received(&[0, 0, 2])), (1, 2));
}

#[test]
fn a_peer_that_says_it_is_refused_must_stop_asking_for_blocks() {
    let mut launch = Launch::clean();
    launch.see(ANN, 3.0, timeline::Event::Clock { error_us: 9_000_000 });
    launch.say(ANN, 3.1, Event::Refused { error_ms: 9000 });
    launch.breaks(&[]);
    launch.transfer((SEEDER, &[]), (ANN, 9), 5.0, launch.good(&[7]));
    launch.breaks(&["5e"]);
}
