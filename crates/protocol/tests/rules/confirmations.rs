//! Only a confirmation clears a commit, and a save hears out whoever is in reach.

use std::time::Duration;

use patchswarm_protocol::Role;
use patchswarm_protocol::statements::{Act, Answer, Heard, Order, Place, Why};
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Change, Statement};

use crate::HONEST;
use crate::ledgers::first;
use crate::publishers_word::{A_ROUND, BOTH, ITSELF, beside, file, mirror, started};
use crate::rig::{INTERVAL, ORIGIN, OWN_ORIGIN, Rig};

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
fn a_forged_stamp_confirms_nothing() {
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
fn an_origin_that_is_out_of_reach_only_delays_another_origins_confirmation() {
    let mut rig = started(Role::Player, &[]);
    rig.link(ORIGIN);
    rig.question(Act::Commit);
    rig.answer_seals(ORIGIN, ITSELF);
    let before = rig.dials_to_the_second_origin();
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert!(rig.dials_to_the_second_origin() > before && rig.cleared() == Some(true));
}

#[test]
fn nothing_on_a_mirror_a_site_or_a_disk_confirms() {
    for place in [mirror(), Place::Site("http://site.test/manifest".into()), beside()] {
        let with = |answer: &dyn Fn(&Rig) -> Answer| commit_on(place.clone(), answer);
        assert_eq!(with(&|rig| file(rig.current())), Err(Why::NoAnswer));
        assert_eq!(with(&|rig| file(first(rig, None).to_bytes())), Err(Why::NoAnswer));
        for answer in [Answer::Absent, Answer::Refused, Answer::Silent] {
            assert_eq!(with(&|_| answer.clone()), Err(Why::NoAnswer));
        }
        assert_eq!(with(&|_| file(Vec::new())), Err(Why::Damaged));
        assert_eq!(with(&|rig| file(rig.current()[..60].into())), Err(Why::Damaged));
        assert_eq!(with(&|rig| file(first(rig, None).to_bytes()[..60].into())), Err(Why::Damaged));
    }
}

#[test]
fn a_statement_of_a_later_kind_is_passed_over() {
    let with_another = |rig: &Rig| {
        let mut statements = Statement::from_file(&rig.current()).unwrap();
        statements.insert(0, rig.signed(Change::Other { kind: 7, body: vec![1; 32] }));
        file(Statement::to_file(&statements))
    };
    assert_eq!(commit_on(mirror(), with_another), Err(Why::NoAnswer));
}

#[test]
fn a_withdrawal_on_the_web_beats_an_origins_confirmation() {
    let mut rig = well_served();
    let withdrawal = file(Statement::to_file([&rig.withdrawal()]));
    rig.question(Act::Commit);
    rig.wait(MOMENT);
    rig.answer_seals(HONEST, BOTH);
    rig.drive(MOMENT, |_| withdrawal.clone());
    assert!(rig.node.is_withdrawn() && rig.cleared().is_none());
}

#[test]
fn a_current_statement_from_a_neighbour_confirms_nothing() {
    let mut rig = started(Role::Player, &[]);
    rig.link(HONEST);
    rig.question(Act::Commit);
    let current = Statement::from_file(&rig.current()).unwrap().remove(0);
    rig.say(HONEST, Message::Statement(Box::new(current)));
    rig.drive(A_ROUND, |_| Answer::Silent);
    assert_eq!((rig.cleared(), rig.why()), (None, Some(Why::NoAnswer)));
}

#[test]
fn a_commit_keeps_asking_until_there_is_a_confirmation_or_the_launcher_goes_on() {
    for goes_on in [false, true] {
        let mut rig = started(Role::Player, &[mirror()]);
        rig.question(Act::Commit);
        rig.drive(A_ROUND * 10, |_| Answer::Silent);
        assert_eq!(rig.cleared(), None);
        if goes_on {
            rig.hear(Heard::GoOnUnconfirmed);
        } else {
            rig.link(ORIGIN);
        }
        for _ in 0..A_ROUND.as_secs() * 2 {
            rig.answer_seals(ORIGIN, BOTH);
            rig.drive(Duration::from_secs(1), |_| Answer::Silent);
        }
        assert_eq!(rig.cleared(), Some(!goes_on));
    }
}

#[test]
fn a_save_needs_no_confirmation_but_gives_the_origins_their_time() {
    let mut rig = started(Role::Player, &[mirror()]);
    let current = file(rig.current());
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
