//! Promise 4. In the clean launch Eve's block reaches Ann at 0.5 s, so the deadline is 2.5 s.

use patchswarm_protocol::{Event, Gate, Verdict};
use patchswarm_scenario::timeline;

use crate::launch::{ANN, BOB, EVE, Launch, ORIGIN, SEEDER, at, id};

#[test]
fn the_deadline_is_two_intervals_from_the_injection_to_the_microsecond() {
    let mut launch = Launch::clean();
    launch.expel_later(BOB, 2.5);
    assert_eq!(launch.breaks(&[]).expel_max_intervals, 2.0);
    launch.expel_later(BOB, 2.500_001);
    assert_eq!(launch.breaks(&["4a"]).injectors_expelled, 0);
}

#[test]
fn a_bad_block_that_nobody_judges_still_counts() {
    let report = Launch::ignored().breaks(&["4a"]);
    assert_eq!((report.violations.len(), report.expel_max_intervals), (4, 7.0));
}

#[test]
fn a_path_may_be_indirect_but_not_through_an_attacker() {
    let mut launch = Launch::clean();
    launch.expel_later(BOB, 6.0);
    launch.see(BOB, 0.0, timeline::Event::Contact { given: SEEDER });
    launch.cut(&[BOB], Some(&[ORIGIN, ANN]), [0.0, 5.0]);
    launch.breaks(&["4a"]);
    launch.cut(&[BOB], Some(&[SEEDER]), [0.0, 5.0]);
    launch.breaks(&[]);
}

#[test]
fn a_peer_that_was_away_gets_two_intervals_from_its_return() {
    let absences: [fn(&mut Launch); 4] = [
        |launch| launch.cut(&[SEEDER], None, [1.0, 4.0]),
        |launch| {
            launch.see(SEEDER, 1.0, timeline::Event::Paused { frozen: false });
            launch.see(SEEDER, 4.0, timeline::Event::Resumed);
        },
        |launch| {
            launch.kill(SEEDER, 1.0);
            launch.start(SEEDER, 4.0);
            launch.say(SEEDER, 4.0, Event::Whole { generation: 0 });
        },
        |launch| {
            launch.see(SEEDER, 0.9, timeline::Event::Clock { error_us: 9_000_000 });
            launch.say(SEEDER, 1.0, Event::Refused { error_ms: 9000 });
            launch.see(SEEDER, 3.5, timeline::Event::Clock { error_us: 0 });
            launch.say(SEEDER, 4.0, Event::Admitted);
        },
    ];
    for absence in absences {
        let mut launch = Launch::clean();
        absence(&mut launch);
        launch.expel_later(SEEDER, 6.0);
        launch.breaks(&[]);
        launch.expel_later(SEEDER, 6.1);
        launch.breaks(&["4c"]);
    }
}

#[test]
fn what_a_wipe_or_rollback_erased_is_learnt_again() {
    let (early, late) = (at(1.0), at(2.0));
    for erasure in [timeline::Event::Wiped, timeline::Event::RolledBack { to_us: early }] {
        let mut launch = Launch::clean();
        launch.kill(ANN, 3.0);
        launch.see(ANN, 3.0, erasure);
        launch.start(ANN, 4.0);
        launch.erase_proofs(ANN);
        launch.say(ANN, 4.5, Event::Linked { peer: id(EVE) });
        launch.breaks(&["4c"]);
        launch.expel(ANN, 5.0, EVE);
        launch.breaks(&[]);
    }
    let mut launch = Launch::clean();
    launch.kill(ANN, 3.0);
    launch.see(ANN, 3.0, timeline::Event::RolledBack { to_us: late });
    launch.erase_proofs(ANN);
    launch.breaks(&["3b"]);
}

#[test]
fn a_rollback_brings_back_what_its_copy_held() {
    for (copied, broken) in [(2.9, &[][..]), (3.5, &["4c"])] {
        let mut launch = Launch::clean();
        launch.kill(ANN, 3.0);
        launch.see(ANN, 3.0, timeline::Event::Wiped);
        launch.see(ANN, 3.8, timeline::Event::RolledBack { to_us: at(copied) });
        launch.start(ANN, 4.0);
        launch.kill(ANN, 7.0);
        launch.see(ANN, 7.0, timeline::Event::Wiped);
        launch.erase_proofs(ANN);
        launch.breaks(broken);
    }
}

#[test]
fn an_expelled_peer_stays_shut_out_across_restarts() {
    let dealings: [fn(&mut Launch); 3] = [
        |launch| launch.say(ANN, 5.0, Event::Linked { peer: id(EVE) }),
        |launch| launch.transfer((ANN, &[]), (EVE, 0), 5.0, launch.good(&[1])),
        |launch| {
            launch.transfer((EVE, &[]), (ANN, 0), 5.0, launch.good(&[1]));
            launch.check(ANN, 5.5, 0, Gate::Hash, Verdict::Pass);
        },
    ];
    for deal in dealings {
        let mut launch = Launch::clean();
        launch.kill(ANN, 3.0);
        launch.start(ANN, 4.0);
        launch.say(ANN, 4.0, Event::Whole { generation: 0 });
        deal(&mut launch);
        launch.breaks(&["4b"]);
    }
}

#[test]
fn if_the_witness_is_wiped_the_clock_restarts_at_the_next_injection() {
    let mut launch = Launch::ignored();
    launch.kill(ANN, 4.0);
    launch.see(ANN, 4.0, timeline::Event::Wiped);
    launch.start(ANN, 4.5);
    assert_eq!(launch.breaks(&[]).expulsion_excuses.witness_died, 1);
    launch.inject(BOB, 3.5, 5);
    launch.breaks(&["4a", "4c"]);
}

#[test]
fn a_proof_outlives_its_first_witness() {
    let mut launch = Launch::ignored();
    launch.expel(ORIGIN, 3.5, EVE);
    launch.kill(ANN, 4.0);
    launch.see(ANN, 4.0, timeline::Event::Wiped);
    launch.start(ANN, 4.5);
    launch.breaks(&["4a", "4c"]);
}

#[test]
fn the_clock_runs_on_when_one_witness_takes_over_from_another() {
    let mut launch = Launch::ignored();
    launch.inject(BOB, 3.9, 5);
    launch.kill(ANN, 4.0);
    launch.start(ANN, 4.5);
    launch.all_expel([5.0, 5.0, 5.0, 5.0]);
    launch.breaks(&[]);
    launch.expel_later(SEEDER, 5.1);
    launch.breaks(&["4a"]);
}

#[test]
fn without_keys_or_a_seeder_the_clock_restarts_when_they_return() {
    for (last, broken) in [(8.0, &[][..]), (8.1, &["4c"])] {
        let mut launch = Launch::ignored();
        launch.cut(&[ORIGIN, SEEDER], None, [3.5, 6.0]);
        launch.all_expel([7.0, 7.0, 7.0, last]);
        assert_eq!(launch.breaks(broken).expulsion_excuses.no_key, 1);
    }
}

#[test]
fn an_injector_is_excused_by_leaving_but_not_by_changing_its_key() {
    let mut launch = Launch::ignored();
    launch.see(EVE, 4.0, timeline::Event::Rejoined { identity: timeline::Bytes32(id(50).0) });
    launch.breaks(&["4a"]);
    launch.kill(EVE, 4.5);
    assert_eq!(launch.breaks(&[]).expulsion_excuses.injector_left, 1);
}
