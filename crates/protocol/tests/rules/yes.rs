//! Only a yes clears a commit, and a save hears out whoever is in reach.

use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Place, Why};
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Change, Statement};

use crate::HONEST;
use crate::publishers_word::{A_ROUND, BOTH, ITSELF, beside, file, mirror, started, started_in};
use crate::rig::{INTERVAL, Launch, ORIGIN, OWN_ORIGIN, Rig};

const MOMENT: Duration = Duration::from_millis(300);

/// A player whose neighbour brings it stamps that speak for both origins.
fn well_served() -> Rig {
    let mut rig = started(Role::Player, &[mirror()]);
    rig.link(HONEST);
    let status = patchswarm_protocol::wire::Status { distance: Some(3), ..rig.plain_status() };
    rig.say(HONEST, Message::Status(status));
    for _ in 0..20 {
        rig.wait(INTERVAL / 10);
        rig.answer_seals(HONEST, BOTH);
    }
    rig
}

/// What a commit comes to if it reaches no origin, and its one place gives this answer.
fn commit_on(place: Place, answer: impl Fn(&Rig) -> Answer) -> Result<(), Why> {
    let mut rig = started(Role::Player, &[place]);
    let answer = answer(&rig);
    rig.question(Act::Commit);
    rig.drive(A_ROUND * 3, |_| answer.clone());
    assert_ne!(rig.cleared(), Some(false));
    rig.cleared().map(drop).ok_or_else(|| rig.why().expect("the player was not told why"))
}

#[test]
fn a_save_in_a_normal_launch_waits_for_nothing_and_sends_nothing() {
    let mut rig = well_served();
    let before = (rig.sent.len(), rig.dials.clone());
    rig.question(Act::Save);
    assert_eq!(rig.cleared(), Some(true));
    assert_eq!((rig.sent.len(), rig.dials.clone(), rig.orders.len()), (before.0, before.1, 1));
}

#[test]
fn a_commit_takes_one_stamp_that_a_neighbour_carries_and_none_from_before_it_asked() {
    let mut rig = well_served();
    rig.wait(INTERVAL * 2);
    let held_back = rig.stamps(HONEST, BOTH);
    assert!(!held_back.is_empty());
    rig.pause(Duration::from_millis(1));
    rig.question(Act::Commit);
    held_back.into_iter().for_each(|stamp| rig.say(HONEST, stamp));
    rig.drive(MOMENT, |_| Answer::Absent);
    assert_eq!(rig.cleared(), None);
    rig.answer_seals(HONEST, BOTH);
    assert_eq!(rig.cleared(), Some(true));
}

#[test]
fn a_forged_stamp_is_no_yes() {
    let mut rig = started(Role::Player, &[]);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    for mut stamp in rig.stamps(ORIGIN, 0).into_iter().rev() {
        let Message::Stamp(reply) = &mut stamp else { unreachable!() };
        reply.stamp.word.speaks_for = BOTH;
        rig.say(ORIGIN, stamp);
    }
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert_eq!(rig.cleared(), None);
}

#[test]
fn the_first_origin_does_not_speak_for_one_that_it_cannot_hear() {
    for act in [Act::Save, Act::Commit] {
        let mut rig = started(Role::Player, &[]);
        rig.link(ORIGIN);
        rig.question(act);
        rig.answer_seals(ORIGIN, ITSELF);
        rig.drive(Duration::from_secs(3), |_| Answer::Silent);
        assert_eq!(rig.cleared(), None);
        rig.connect(OWN_ORIGIN, true);
        rig.say(OWN_ORIGIN, Message::Statement(Box::new(rig.withdrawal())));
        rig.drive(A_ROUND, |_| Answer::Silent);
        assert!(rig.node.is_withdrawn() && rig.cleared().is_none());
    }
}

#[test]
fn an_origin_that_is_out_of_reach_only_delays_another_origins_yes() {
    let mut rig = started(Role::Player, &[]);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    rig.answer_seals(ORIGIN, ITSELF);
    let before = rig.dials_to_the_second_origin();
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert!(rig.dials_to_the_second_origin() > before && rig.cleared() == Some(true));
}

#[test]
fn only_a_current_statement_is_a_yes_from_the_web() {
    let on_a_mirror = |answer: &dyn Fn(&Rig) -> Answer| commit_on(mirror(), answer);
    assert_eq!(on_a_mirror(&|rig| file(rig.current(None))), Ok(()));
    assert_eq!(on_a_mirror(&|rig| file(rig.current(Some(u64::MAX)))), Ok(()));
    assert_eq!(on_a_mirror(&|rig| file(rig.current(Some(rig.now.wall_ms)))), Err(Why::NotCurrent));
    assert_eq!(on_a_mirror(&|_| Answer::Absent), Err(Why::NotCurrent));
    assert_eq!(on_a_mirror(&|_| Answer::Refused), Err(Why::NotCurrent));
    assert_eq!(on_a_mirror(&|_| Answer::Silent), Err(Why::NoAnswer));
    assert_eq!(on_a_mirror(&|_| file(Vec::new())), Err(Why::Damaged));
    assert_eq!(on_a_mirror(&|rig| file(rig.current(None)[..60].into())), Err(Why::Damaged));
    let forged = |rig: &Rig| {
        let mut bytes = rig.current(None);
        *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
        file(bytes)
    };
    assert_eq!(on_a_mirror(&forged), Err(Why::NotCurrent));
}

#[test]
fn a_statement_of_a_later_kind_is_passed_over() {
    let with_another = |rig: &Rig| {
        let mut statements = Statement::from_file(&rig.current(None)).unwrap();
        statements.insert(0, rig.signed(Change::Other { kind: 7, body: vec![1; 32] }));
        file(Statement::to_file(&statements))
    };
    assert_eq!(commit_on(mirror(), with_another), Ok(()));
}

#[test]
fn no_file_on_a_disk_says_yes() {
    assert_eq!(commit_on(beside(), |rig| file(rig.current(None))), Err(Why::NoAnswer));
    assert_eq!(commit_on(beside(), |_| Answer::Absent), Err(Why::NoAnswer));
}

#[test]
fn a_mirror_says_no_yes_unless_the_studio_has_chosen_that() {
    let mut rig = started_in(&Launch::of_generations(1), Role::Player, &[mirror()]);
    let current = file(rig.current(None));
    rig.question(Act::Commit);
    rig.drive(A_ROUND * 3, |_| current.clone());
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn a_withdrawal_on_the_web_beats_an_origins_yes() {
    let mut rig = well_served();
    let withdrawal = file(Statement::to_file([&rig.withdrawal()]));
    rig.question(Act::Commit);
    rig.wait(MOMENT);
    rig.answer_seals(HONEST, BOTH);
    rig.drive(MOMENT, |_| withdrawal.clone());
    assert!(rig.node.is_withdrawn() && rig.cleared().is_none());
}

#[test]
fn a_current_statement_from_a_neighbour_is_no_yes() {
    let mut rig = started(Role::Player, &[]);
    rig.link(HONEST);
    rig.question(Act::Commit);
    let current = Statement::from_file(&rig.current(None)).unwrap().remove(0);
    rig.say(HONEST, Message::Statement(Box::new(current)));
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn a_mirror_does_not_say_yes_for_an_origin_that_is_unsure() {
    let mut rig = started(Role::Player, &[mirror()]);
    let current = file(rig.current(None));
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    for _ in 0..A_ROUND.as_millis() / 100 * 2 {
        rig.answer_seals(ORIGIN, 0);
        rig.drive(Duration::from_millis(100), |_| current.clone());
    }
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::OriginUnsure)));
}

#[test]
fn a_mirror_that_says_that_it_has_been_removed_says_no_yes() {
    let mut rig = started(Role::Player, &[]);
    let list = |rig: &Rig, serial, mirrors| {
        rig.signed(Change::Servers { serial, origins: vec!["127.0.0.1:9".into(); 2], mirrors })
    };
    rig.link(HONEST);
    let added = list(&rig, 1, vec!["http://mirror.test/patch".into()]);
    rig.say(HONEST, Message::Statement(Box::new(added)));
    let mut statements = Statement::from_file(&rig.current(None)).unwrap();
    statements.insert(0, list(&rig, 2, Vec::new()));
    rig.question(Act::Commit);
    rig.drive(A_ROUND, |_| file(Statement::to_file(&statements)));
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn a_commit_keeps_asking_until_there_is_a_yes_or_the_launcher_goes_on() {
    for goes_on in [false, true] {
        let mut rig = started(Role::Player, &[mirror()]);
        rig.question(Act::Commit);
        rig.drive(A_ROUND * 10, |_| Answer::Silent);
        assert_eq!(rig.cleared(), None);
        let answer = if goes_on { Answer::Silent } else { file(rig.current(None)) };
        if goes_on {
            rig.hear(Heard::GoOnUnconfirmed);
        }
        rig.drive(A_ROUND * 2, |_| answer.clone());
        assert_eq!(rig.cleared(), Some(!goes_on));
    }
}

#[test]
fn a_save_needs_no_yes_but_gives_the_origins_their_time() {
    let mut rig = started(Role::Player, &[mirror()]);
    let current = file(rig.current(None));
    rig.question(Act::Save);
    rig.drive(Duration::from_secs(7), |_| current.clone());
    assert_eq!(rig.cleared(), None);
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert!(rig.cleared().is_some());
}

#[test]
fn a_sleep_voids_every_stamp_by_either_clock() {
    for stops_the_monotonic_clock in [false, true] {
        let mut rig = well_served();
        rig.wait(INTERVAL);
        let from_before = rig.stamps(HONEST, BOTH);
        rig.pause(Duration::from_millis(if stops_the_monotonic_clock { 1 } else { 2100 }));
        rig.now.wall_ms += if stops_the_monotonic_clock { 60_000 } else { 0 };
        from_before.into_iter().for_each(|stamp| rig.say(HONEST, stamp));
        rig.question(Act::Save);
        assert_eq!(rig.cleared(), None);
    }
}

#[test]
fn a_damaged_file_stops_a_save_only_for_one_who_is_alone() {
    for is_alone in [false, true] {
        let mut rig = started(Role::Player, &[mirror()]);
        if !is_alone {
            rig.link(HONEST);
        }
        rig.question(Act::Save);
        rig.drive(A_ROUND, |_| file(Vec::new()));
        assert_eq!(rig.orders.iter().any(|it| matches!(it, Order::Halt(_))), is_alone);
        assert_eq!(rig.cleared(), (!is_alone).then_some(false));
    }
}

/// A launcher that goes on unconfirmed is held to the same.
#[test]
fn one_whose_last_neighbour_spoke_over_a_minute_ago_is_alone() {
    for act in [Act::Save, Act::Commit] {
        for (silence, is_alone) in [(30, false), (60, true)] {
            let mut rig = started(Role::Player, &[mirror()]);
            rig.link(HONEST);
            rig.hang_up(HONEST);
            rig.idle(Duration::from_secs(silence));
            rig.hear(Heard::GoOnUnconfirmed);
            rig.question(act);
            rig.drive(A_ROUND, |_| file(Vec::new()));
            assert_eq!(rig.orders.iter().any(|it| matches!(it, Order::Halt(_))), is_alone);
            assert_eq!(rig.cleared(), (!is_alone).then_some(false));
        }
    }
}

/// A name may have many dead addresses, and a dial to each takes 7,200 bytes.
#[test]
fn every_address_is_dialled_within_half_of_a_slow_uplink() {
    let mut rig = started(Role::Player, &[]);
    rig.give(patchswarm_protocol::Input::UplinkSpeed(200_000));
    rig.question(Act::Save);
    rig.idle(Duration::from_secs(20));
    for (origin, order) in std::mem::take(&mut rig.orders).into_iter().enumerate() {
        let Order::LookUp(name) = order else { panic!("{order:?}") };
        let addresses = (0..12).map(|it| ([192, 0, origin as u8, it], 7400).into());
        rig.hear(Heard::Addresses(name, addresses.collect()));
    }
    let mut seconds = 0;
    while rig.cleared().is_none() {
        rig.idle(Duration::from_secs(1));
        seconds += 1;
        assert!(rig.dialled_addresses.len() * 7_200 * 8 <= (seconds + 1) * 100_000 && seconds < 60);
    }
    assert_eq!(std::collections::BTreeSet::from_iter(&rig.dialled_addresses).len(), 24);
}
