//! A refused peer takes the origins' time for the protocol, and for nothing else.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{ClockPolicy, Event, Input, Memo, Role};

use crate::ATTACKER;
use crate::clocks::{ABSTAINS, FAR_MS, SECOND_ORIGIN, was_ever_refused};
use crate::rig::{INTERVAL, Launch, ORIGIN, Rig};

fn correcting_player() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.give(Input::ClockPolicy(ClockPolicy::Correct));
    rig.link(ORIGIN);
    rig
}

/// Each that was reported, to the nearest second.
fn corrections_s(rig: &Rig) -> Vec<i64> {
    let by = |event: &Event| match event {
        Event::Corrected { by_ms } if (by_ms + 100).rem_euclid(1000) < 200 => {
            Some((by_ms + 100).div_euclid(1000))
        }
        Event::Corrected { by_ms } => panic!("{by_ms} ms is not near the true time"),
        _ => None,
    };
    rig.events.iter().filter_map(by).collect()
}

#[test]
fn a_refusal_is_reported_and_then_corrected_until_the_systems_clock_is_put_right() {
    for true_ms in [FAR_MS, -FAR_MS] {
        let mut rig = correcting_player();
        rig.tell_time_for(40, &[(ORIGIN, [true_ms; 2])]);
        let is_clock = |it: &&Event| {
            matches!(it, Event::Refused { .. } | Event::Corrected { .. } | Event::Admitted)
        };
        let told = Vec::from_iter(rig.events.iter().filter(is_clock));
        assert!(matches!(
            told[..],
            [Event::Refused { .. }, Event::Corrected { .. }, Event::Admitted]
        ));

        rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(true_ms);
        rig.tell_time_for(40, &[(ORIGIN, [0; 2])]);
        assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![true_ms / 1000, 0]));
    }
}

#[test]
fn a_right_clock_is_left_alone_and_a_strict_peer_waits() {
    for (policy, true_ms) in [(ClockPolicy::Correct, 450), (ClockPolicy::Strict, FAR_MS)] {
        let mut rig = correcting_player();
        rig.give(Input::ClockPolicy(policy));
        rig.tell_time_for(60, &[(ORIGIN, [true_ms; 2])]);
        assert_eq!((rig.is_refused(), corrections_s(&rig)), (true_ms == FAR_MS, vec![]));
    }
}

#[test]
fn a_correction_does_not_outlast_a_restart() {
    let mut rig = correcting_player();
    rig.tell_time_for(20, &[(ORIGIN, [FAR_MS; 2])]);
    assert!(was_ever_refused(&rig) && !rig.is_refused());
    rig.restart();
    rig.link(ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn neither_a_stamp_that_was_held_up_nor_an_abstention_sets_a_clock() {
    let mut rig = correcting_player();
    let too_long = rig.launch.manifest.terms().max_skew * 5 / 2;
    rig.wait(INTERVAL / 5);
    let held = rig.take(ORIGIN, |it| matches!(it, Message::Seal(_)).then(|| it.clone()));
    rig.wait(too_long);
    rig.sent = held.into_iter().map(|seal| (ORIGIN, seal)).collect();
    rig.tell_time(ORIGIN, [FAR_MS; 2]);
    assert!(rig.is_refused());
    rig.tell_time_for(80, &[(ORIGIN, ABSTAINS), (ORIGIN, [FAR_MS, i64::MAX])]);
    assert!(rig.is_refused() && corrections_s(&rig).is_empty());
    rig.tell_time_for(6, &[(ORIGIN, [FAR_MS; 2])]);
    assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![10]));
}

#[test]
fn origins_that_disagree_give_no_correction_until_they_agree() {
    for (second_ms, is_refused) in [(3 * FAR_MS, true), (0, false)] {
        let mut rig = correcting_player();
        rig.link(SECOND_ORIGIN);
        rig.tell_time_for(60, &[(ORIGIN, [FAR_MS; 2]), (SECOND_ORIGIN, [second_ms; 2])]);
        assert_eq!((rig.is_refused(), corrections_s(&rig)), (is_refused, vec![]));
        rig.tell_time_for(26, &[(ORIGIN, [FAR_MS; 2]), (SECOND_ORIGIN, [FAR_MS; 2])]);
        assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![10]));
    }
}

#[test]
fn a_correction_is_taken_back_once_another_origin_disagrees() {
    let mut rig = correcting_player();
    rig.tell_time_for(20, &[(ORIGIN, [3 * FAR_MS; 2])]);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(40, &[(ORIGIN, [3 * FAR_MS; 2]), (SECOND_ORIGIN, [0; 2])]);
    assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![30, 0]));
}

/// Promise 3b's sixteen intervals go by the system's clock, which no origin can move.
#[test]
fn a_correction_neither_ends_a_suspension_nor_is_written_down_with_it() {
    const HOUR_MS: i64 = 3_600_000;
    let mut rig = correcting_player();
    rig.list(ORIGIN, [ATTACKER]);
    rig.tell_time_for(20, &[(ORIGIN, [HOUR_MS; 2])]);
    assert!(!rig.link(ATTACKER));
    let is_by_the_system = |it: &Memo| matches!(it, Memo::Contact(_, ms) if *ms == rig.now.wall_ms);
    assert!(rig.memos.iter().any(is_by_the_system));
    rig.tell_time_for(15 * 20, &[(ORIGIN, [2 * HOUR_MS; 2])]);
    assert_eq!((rig.link(ATTACKER), corrections_s(&rig)), (false, vec![3600, 7200]));
    rig.tell_time_for(24, &[(ORIGIN, [-HOUR_MS; 2])]);
    assert!(rig.link(ATTACKER));
}

#[test]
fn while_origins_only_abstain_a_slow_clock_is_raised_to_their_lower_bound() {
    let mut rig = correcting_player();
    rig.tell_time_for(15, &[(ORIGIN, [FAR_MS, i64::MAX])]);
    assert!(rig.is_refused());
    rig.tell_time_for(25, &[(ORIGIN, [FAR_MS, i64::MAX])]);
    assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![10]));
    rig.tell_time_for(20, &[(ORIGIN, [2 * FAR_MS; 2])]);
    assert_eq!((rig.is_refused(), corrections_s(&rig)), (false, vec![10, 20]));
}
