//! What a peer spends on new links while it, its neighbours or its origin lack processor time.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use patchswarm_protocol::wire::{CloseReason, Contact, Message};
use patchswarm_protocol::{Input, Role};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};

const KNOWN: Range<Name> = 100..300;

fn contact(name: Name, seeder: bool) -> Contact {
    Contact { peer: id(name), address: SocketAddr::from(([127, 0, 0, 1], name)).into(), seeder }
}

/// It has just started, and knows of two hundred peers.
fn peer(role: Role) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), role);
    rig.restart_with(&Vec::from_iter(KNOWN.map(|name| contact(name, role == Role::Seeder))));
    rig
}

/// Those of the known peers that `are_up` answer their dials. Returns how many did.
fn answer(rig: &mut Rig, are_up: Range<Name>) -> usize {
    let dialled = Vec::from_iter(rig.dialled_addresses.drain(..).map(|it| it.port()));
    let answered = Vec::from_iter(dialled.into_iter().filter(|it| are_up.contains(it)));
    for &name in &answered {
        rig.connect(name, true);
        let is_seeder = rig.settings.role == Role::Seeder;
        rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), is_seeder)));
    }
    answered.len()
}

/// The handshakes of so many intervals, in which each neighbour is heard once in `silence` tenths of one.
fn handshakes(rig: &mut Rig, intervals: u32, silence: u32) -> usize {
    let step = |tenth| {
        rig.idle(INTERVAL / 10);
        let is_heard = |&name: &Name| (tenth + u32::from(name)) % silence == 0;
        KNOWN.filter(is_heard).for_each(|name| rig.say(name, Message::HaveProofs(Vec::new())));
        answer(rig, KNOWN)
    };
    (0..intervals * 10).map(step).sum()
}

#[test]
fn a_seeder_with_no_origin_stops_at_as_many_links_as_a_player() {
    let mut rig = peer(Role::Seeder);
    let made = handshakes(&mut rig, 60, 5);
    assert!((18..=24).contains(&made), "{made}");
}

#[test]
fn neighbours_that_are_late_but_answer_every_dial_cost_one_handshake_an_interval() {
    for role in [Role::Seeder, Role::Player] {
        let mut rig = peer(role);
        let (free, budget, intervals) = (6, 24, 40);
        let made = handshakes(&mut rig, intervals, 40) as u32;
        assert!(made <= free + budget + intervals, "{role:?}: {made}");
    }
}

#[test]
fn a_peer_that_has_spent_its_budget_still_calls_those_that_did_not_answer() {
    let mut rig = peer(Role::Seeder);
    let beyond_the_cut = KNOWN.start..KNOWN.start + 20;
    for tenth in 0..400 {
        rig.idle(INTERVAL / 10);
        if tenth % 40 == 0 {
            KNOWN.for_each(|name| rig.say(name, Message::HaveProofs(Vec::new())));
        }
        answer(&mut rig, beyond_the_cut.end..KNOWN.end);
    }
    rig.idle(INTERVAL);
    assert!(answer(&mut rig, beyond_the_cut) >= 2);
}

#[test]
fn an_origin_that_answers_dials_and_nothing_else_is_dialled_again_only_within_the_budget() {
    let mut rig = peer(Role::Seeder);
    let mut calls = 0;
    for tenth in 0..600 {
        // Every timer is late.
        rig.pause(INTERVAL / 5);
        rig.give(Input::Woke);
        KNOWN.for_each(|name| rig.say(name, Message::HaveProofs(Vec::new())));
        answer(&mut rig, KNOWN);
        if rig.dials.remove(&id(ORIGIN)).is_some() {
            rig.connect(ORIGIN, true);
            rig.greet(ORIGIN);
            calls += u32::from(tenth >= 300);
        }
    }
    assert!((10..=30).contains(&calls), "{calls} in 60 intervals");
}

/// How many links a download closes in a minute, if none of its neighbours has blocks for it.
fn links_replaced(let_time_pass: fn(&mut Rig, Duration)) -> usize {
    let mut rig = peer(Role::Player);
    assert!(rig.link(ORIGIN));
    let mut closed = 0;
    for quarter in 0..240 {
        answer(&mut rig, KNOWN);
        let_time_pass(&mut rig, INTERVAL / 4);
        KNOWN.for_each(|name| rig.say(name, Message::HaveProofs(Vec::new())));
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        if quarter % 4 == 3 {
            let key = rig.disclose();
            rig.say(ORIGIN, key);
            rig.serve_pages(ORIGIN);
        }
        let goodbye = Message::Goodbye(CloseReason::Rewiring);
        closed += rig.sent.extract_if(.., |(_, message)| *message == goodbye).count();
    }
    closed
}

#[test]
fn a_stalled_download_that_lacks_processor_time_replaces_one_link_in_four_intervals() {
    let [at_ease, busy] = [Rig::idle, Rig::pause].map(links_replaced);
    assert!(at_ease >= 100 && (5..=20).contains(&busy), "{at_ease} at ease, and {busy} when busy");
}

/// Each dial sends 9 kB before it gives up, and the slowest uplink carries 25 kB a second.
#[test]
fn a_player_that_has_no_link_and_gets_no_answer_slows_its_dials_to_fit_any_uplink() {
    let mut rig = peer(Role::Player);
    // The transport's first guess.
    rig.give(Input::UplinkSpeed(2_000_000));
    let mut dials_within = |intervals| {
        rig.idle(INTERVAL * intervals);
        rig.dialled_addresses.drain(..).count()
    };
    let [first, _, last] = [4, 60, 10].map(&mut dials_within);
    assert!(first >= 50 && (8..=16).contains(&last), "{first} at first, and then {last}");
}

/// As in a fleet that starts at once. Links to such peers do not count as our own choice.
#[test]
fn peers_that_are_named_as_stranded_are_dialled_within_the_budget() {
    for has_an_origin in [false, true] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
        assert!((10..20).chain(has_an_origin.then_some(ORIGIN)).all(|name| rig.link(name)));
        for (reporter, first) in (10..20).zip(KNOWN.step_by(20)) {
            let contacts = Vec::from_iter((first..first + 20).map(|name| contact(name, true)));
            rig.say(reporter, Message::Stranded { is_isolated: false, contacts });
        }
        let mut made = 0;
        for _ in 0..200 {
            rig.wait(INTERVAL / 10);
            rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
            made += answer(&mut rig, KNOWN);
        }
        assert!((20..=85).contains(&made), "{made} of 200, with an origin: {has_an_origin}");
    }
}

#[test]
fn a_seeder_does_not_go_on_to_call_all_those_that_were_stranded_in_its_own_outage() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    assert!((10..20).all(|name| rig.link(name)));
    for (reporter, first) in (10..20).zip(KNOWN.step_by(20)) {
        let contacts = Vec::from_iter((first..first + 20).map(|name| contact(name, true)));
        rig.say(reporter, Message::Stranded { is_isolated: false, contacts });
    }
    let handshakes_within = |rig: &mut Rig, intervals| {
        let step = |_| {
            rig.wait(INTERVAL / 10);
            rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
            answer(rig, KNOWN)
        };
        (0..intervals * 10).map(step).sum::<usize>()
    };
    assert!(handshakes_within(&mut rig, 5) >= 12);
    assert!(rig.link(ORIGIN));
    handshakes_within(&mut rig, 12);
    assert_eq!(handshakes_within(&mut rig, 10), 0);
}
