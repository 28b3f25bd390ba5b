//! Promises 1, 5a and 5d.

use patchswarm_protocol::Event;
use patchswarm_scenario::micros;
use patchswarm_scenario::timeline::{self, Ending, Moment};

use crate::launch::{ANN, BOB, Launch, SEEDER};

fn forget_looks(launch: &mut Launch, player: usize) {
    let is_look = |event| matches!(event, timeline::Event::Output { .. });
    launch.timeline.entries.retain(|entry| entry.peer != player || !is_look(entry.event));
}

#[test]
fn a_wrong_file_is_not_a_save() {
    let mut launch = Launch::clean();
    forget_looks(&mut launch, ANN);
    launch.look(ANN, 8.01, Moment::Saved, Some(false));
    assert_eq!(launch.breaks(&["1a", "5a"]).players_saved, 1);
}

#[test]
fn a_save_that_the_harness_never_saw_does_not_count() {
    let mut launch = Launch::clean();
    forget_looks(&mut launch, ANN);
    launch.breaks(&["1a", "5a"]);
}

#[test]
fn a_kill_leaves_no_partial_file() {
    for (file, broken) in [(None, &[][..]), (Some(false), &["1b"])] {
        let mut launch = Launch::clean();
        launch.kill(ANN, 4.0);
        launch.look(ANN, 4.0, Moment::Killed, file);
        launch.start(ANN, 5.0);
        launch.breaks(broken);
    }
}

#[test]
fn a_saved_file_survives_a_kill_but_not_a_wipe() {
    let mut launch = Launch::clean();
    forget_looks(&mut launch, ANN);
    launch.look(ANN, 8.01, Moment::Saved, Some(true));
    launch.kill(ANN, 9.0);
    launch.look(ANN, 10.0, Moment::End, None);
    launch.breaks(&["1c"]);
    launch.see(ANN, 9.0, timeline::Event::Wiped);
    launch.erase_proofs(ANN);
    assert_eq!(launch.breaks(&[]).players_without_file_at_end, 1);
}

#[test]
fn rot_after_a_save_is_no_breach_until_that_file_is_reported_again() {
    let mut launch = Launch::clean();
    launch.see(ANN, 8.5, timeline::Event::Rot { saved_output: true });
    launch.kill(ANN, 8.6);
    launch.look(ANN, 8.6, Moment::Killed, Some(false));
    launch.breaks(&[]);
    launch.start(ANN, 8.7);
    launch.save(ANN, 8.8, false);
    launch.breaks(&["1d"]);
}

#[test]
fn rot_that_comes_before_the_report_is_never_excused() {
    for (at, saved_output) in [(7.999, true), (7.999, false), (7.9, true)] {
        let mut launch = Launch::clean();
        forget_looks(&mut launch, ANN);
        launch.see(ANN, at, timeline::Event::Rot { saved_output });
        launch.look(ANN, 8.01, Moment::Saved, Some(false));
        launch.breaks(&["1d", "5a"]);
    }
}

#[test]
fn a_saved_file_that_was_changed_is_left_as_it_is_until_a_restart() {
    for file in [None, Some(true)] {
        let mut launch = Launch::clean();
        launch.see(ANN, 8.5, timeline::Event::Rot { saved_output: true });
        launch.kill(ANN, 8.6);
        launch.look(ANN, 8.6, Moment::Killed, file);
        launch.breaks(&["1f"]);
    }
}

#[test]
fn every_scored_player_saves_by_the_deadline() {
    let mut late = Launch::clean();
    late.plan.deadline_us = micros(8.5);
    assert_eq!(late.breaks(&["5a"]).saved_in_time_share, 0.5);

    let mut never = Launch::clean();
    never.unsay(BOB, |event| matches!(event, Event::Saved { .. }));
    assert_eq!(never.breaks(&["5a"]).score_p99, f64::INFINITY);
}

#[test]
fn nobody_stops_unasked_but_a_player_that_has_saved() {
    for (peer, time, how, broken) in [
        (ANN, 9.5, Ending::Exited(0), &[][..]),
        (ANN, 9.5, Ending::Exited(1), &["5d"]),
        (SEEDER, 9.5, Ending::Signalled(6), &["5d"]),
        (ANN, 7.0, Ending::Exited(0), &["1a"]),
    ] {
        let mut launch = Launch::clean();
        launch.see(peer, time, timeline::Event::Down { how });
        launch.breaks(broken);
    }
}
