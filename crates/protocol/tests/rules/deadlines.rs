//! A peer wakes for its deadlines, and seldom otherwise.

use std::time::Duration;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Machine, Output, Role, Time};

use crate::audits::{false_audit, launch};
use crate::pairs::claim_route;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, Rig};
use crate::{HONEST, keyed_player};

const NEIGHBOUR: Name = 10;

/// A player that has had stamps and keys for a while, and that nobody offers a block.
fn waiting_player() -> Rig {
    with_keys(Role::Player)
}

fn with_keys(role: Role) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(4), role);
    for origin in [ORIGIN, OWN_ORIGIN] {
        rig.connect(origin, true);
        rig.greet(origin);
    }
    claim_route(&mut rig, ORIGIN, 0);
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    rig
}

/// When it asks to be woken in the next `span`, in which every seal is stamped at once.
fn wake_ups(rig: &mut Rig, span: Duration) -> Vec<Time> {
    let (end, mut times) = (rig.now.monotonic + span, Vec::new());
    while rig.node.wake_at() < end {
        rig.pause(rig.node.wake_at() - rig.now.monotonic);
        times.push(rig.now.monotonic);
        rig.give(Input::Woke);
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
    }
    rig.pause(end - rig.now.monotonic);
    times
}

#[test]
fn a_player_that_waits_wakes_seldom_until_a_key_is_overdue() {
    let mut rig = waiting_player();
    let calm = wake_ups(&mut rig, INTERVAL);
    assert!(calm.len() <= 13 && !rig.node.is_in_a_hurry(), "{calm:?}");
    wake_ups(&mut rig, INTERVAL / 4);
    assert!(rig.node.is_in_a_hurry());
    let searching = wake_ups(&mut rig, INTERVAL / 2);
    assert!(searching.windows(2).all(|it| it[1] - it[0] <= INTERVAL / 20), "{searching:?}");
}

#[test]
fn a_seeder_wakes_seldom_until_a_player_calls() {
    let mut rig = with_keys(Role::Seeder);
    let resting = wake_ups(&mut rig, INTERVAL / 2);
    assert!(resting.len() <= 4, "{resting:?}");
    assert!(rig.link(NEIGHBOUR));
    assert!(rig.node.wake_at() - rig.now.monotonic <= INTERVAL / 20);
    let serving = wake_ups(&mut rig, INTERVAL / 2);
    assert!(serving.len() >= 9, "{serving:?}");
}

#[test]
fn what_piles_up_during_a_pause_keeps_no_dead_link_alive() {
    let mut rig = waiting_player();
    rig.link(NEIGHBOUR);
    let [first, second] = [ORIGIN, NEIGHBOUR].map(|name| rig.link_to(name).unwrap());
    rig.pause(INTERVAL * 20);
    for link in [first, second] {
        rig.node
            .handle_among_others(rig.now, Input::Message(link, Message::HaveProofs(Vec::new())));
    }
    rig.give(Input::Woke);
    assert_eq!(rig.link_to(NEIGHBOUR), None);
}

#[test]
fn a_holder_awaits_the_outcome_of_a_review_but_not_of_a_mix() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    rig.link(NEIGHBOUR);
    rig.holds_jobs = true;
    rig.ask(NEIGHBOUR, 1);
    assert!(!rig.jobs.is_empty() && !rig.node.awaits_a_verdict());
    rig.say(NEIGHBOUR, false_audit(&launch(), 0));
    assert!(rig.node.awaits_a_verdict());
    rig.finish_jobs();
    assert!(!rig.node.awaits_a_verdict());
}

#[test]
fn a_keys_checks_start_before_the_rest_of_its_turn() {
    let mut rig = keyed_player(8);
    rig.link_holder(HONEST);
    assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
    rig.stamp_for_an_interval(ORIGIN);
    rig.serve_pages(ORIGIN);
    let key = Input::Message(rig.link_to(ORIGIN).unwrap(), rig.disclose());
    rig.node.handle_among_others(rig.now, key);
    assert!(std::iter::from_fn(|| rig.node.poll()).any(|it| matches!(it, Output::Work(_))));
}
