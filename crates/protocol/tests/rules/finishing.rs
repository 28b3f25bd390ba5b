//! Neither leeches, nor attackers who keep coming back, nor news of them keep a download waiting.

use std::time::Duration;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, TAKER, keyed_player};

const CROWD: std::ops::Range<Name> = 10..16;

fn seeder(generations: usize) -> Rig {
    let mut rig =
        Rig::with_block_cost(&Launch::of_generations(generations), Role::Seeder, 16 << 10);
    rig.link(ORIGIN);
    rig.say(ORIGIN, Message::HaveAll);
    rig
}

fn link_crowd(rig: &mut Rig) {
    CROWD.for_each(|name| assert!(rig.link(name)));
}

/// Its claim would earn it the largest share, and a third of the blocks.
fn assert_goes_last(rig: &mut Rig, name: Name) {
    CROWD.for_each(|other| rig.say(other, Message::ExpectedWait(10_000)));
    rig.say(name, Message::ExpectedWait(11_000));
    let served = rig.serve(&Vec::from_iter(CROWD.chain([name])), 30);
    let had = served.iter().filter(|&&taker| taker == name).count();
    assert!(had <= 3, "{served:?}");
}

#[test]
fn one_that_has_had_the_patch_twice_goes_last_whatever_it_claims() {
    let mut rig = seeder(1);
    rig.link(ATTACKER);
    rig.serve(&[ATTACKER], 80);
    link_crowd(&mut rig);
    assert_goes_last(&mut rig, ATTACKER);
}

#[test]
fn one_that_has_sent_garbage_goes_last_when_it_is_back() {
    let mut rig = seeder(4);
    rig.link(ATTACKER);
    rig.give(Input::Garbage(rig.link_to(ATTACKER).unwrap()));
    rig.wait(INTERVAL * 3);
    rig.sent.clear();
    link_crowd(&mut rig);
    assert!(rig.link(ATTACKER));
    assert_goes_last(&mut rig, ATTACKER);
}

#[test]
fn a_new_key_goes_last_while_most_blocks_go_to_new_culprits() {
    let mut rig = seeder(4);
    link_crowd(&mut rig);
    for culprit in 100..130 {
        rig.link(culprit);
        rig.serve(&[culprit], 4);
        rig.list(ORIGIN, [culprit]);
    }
    rig.link(ATTACKER);
    assert_goes_last(&mut rig, ATTACKER);
}

/// The transport closes a link whose own end takes nothing.
#[test]
fn a_taker_is_not_banned_because_our_own_uplink_stands_still() {
    let mut rig = seeder(1);
    rig.link(TAKER);
    rig.serve(&[TAKER], 20);
    assert!(rig.waiting_for(TAKER) > 0);
    rig.wait(Duration::from_secs(20));
    assert!(rig.link_to(TAKER).is_some());
}

#[test]
fn a_player_names_each_contact_once_to_a_neighbour_that_keeps_asking() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    let mut ask_after_meeting = |name| {
        rig.link(name);
        rig.wait(INTERVAL);
        rig.say(TAKER, Message::GetPeers);
        let named = rig.take(TAKER, |message| match message {
            Message::Peers(contacts) => Some(Vec::from_iter(contacts.iter().map(|it| it.peer))),
            _ => None,
        });
        named.concat()
    };
    CROWD.for_each(|name| assert_eq!(ask_after_meeting(name), [id(name)]));
}
