//! A firewall can come on at any time, and only a new dial finds the way by TCP.
//! See journal/bugs/a-silent-link-kept-a-player-from-tcp.md.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::HONEST;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};

/// It has dialled the origin, has a neighbour, and has just had a key.
fn player() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(ORIGIN, true);
    assert!(rig.greet(ORIGIN) && rig.link(HONEST));
    (0..2).for_each(|_| rig.key_round(ORIGIN));
    rig.dials.clear();
    rig
}

/// Everyone is heard until the next key is nearly due. For 0.3 intervals more only the `speaker` is.
fn miss_a_key(rig: &mut Rig, speaker: Option<Name>) {
    rig.wait(INTERVAL * 19 / 20);
    for _ in 0..3 {
        rig.idle(INTERVAL / 10);
        speaker.into_iter().for_each(|name| rig.say(name, Message::HaveProofs(Vec::new())));
    }
}

fn has_dialled(rig: &Rig) -> bool {
    rig.dials.contains_key(&id(ORIGIN))
}

#[test]
fn an_origin_whose_key_is_overdue_is_dialled_again_within_a_quarter_of_an_interval() {
    let mut rig = crate::keyed_player(1);
    rig.dials.clear();
    rig.idle(INTERVAL * 5 / 4);
    assert!(has_dialled(&rig));
}

#[test]
fn the_new_link_replaces_the_silent_one_unless_that_has_spoken_again() {
    for speaks_again in [false, true] {
        let mut rig = player();
        miss_a_key(&mut rig, None);
        assert!(has_dialled(&rig));
        let old = rig.link_to(ORIGIN);
        speaks_again.then(|| rig.say(ORIGIN, Message::HaveProofs(Vec::new())));
        rig.connect(ORIGIN, true);
        assert_eq!(rig.link_to(ORIGIN) == old, speaks_again);
    }
}

#[test]
fn a_late_key_makes_no_dial_while_anyone_beyond_the_router_is_heard() {
    for (speaker, is_local) in [(ORIGIN, false), (HONEST, false), (ORIGIN, true), (HONEST, true)] {
        let mut rig = player();
        is_local.then(|| rig.give(Input::Local(rig.link_to(speaker).unwrap())));
        miss_a_key(&mut rig, Some(speaker));
        assert_eq!(has_dialled(&rig), (speaker, is_local) == (HONEST, true));
    }
}

/// A verdict follows its key, and the polluter's block may have come an interval before that.
#[test]
#[should_panic(expected = "known issue: a firewall just after a key is noticed late")]
fn a_firewall_that_comes_on_just_after_a_key_is_noticed_within_the_interval() {
    let mut rig = player();
    rig.idle(INTERVAL * 9 / 10);
    assert!(has_dialled(&rig), "known issue: a firewall just after a key is noticed late");
}

/// See journal/bugs/a-restarted-origin-is-noticed-late.md.
#[test]
#[should_panic(expected = "known issue: missed tripwires counted for nothing")]
fn an_origin_whose_tripwires_stop_is_dialled_again_within_the_interval() {
    let mut rig = player();
    rig.say(ORIGIN, Message::Tripwire(Box::new(rig.tripwire(0))));
    rig.key_round(ORIGIN);
    rig.dials.clear();
    rig.idle(INTERVAL * 9 / 10);
    assert!(has_dialled(&rig), "known issue: missed tripwires counted for nothing");
}

/// The origin has restarted, and sends its new chain's tripwires only to those who have sealed with it.
#[test]
#[should_panic(expected = "known issue: a new link to an origin brought no seal")]
fn a_new_link_to_an_origin_brings_it_a_seal_at_once() {
    let mut rig = player();
    rig.hang_up(ORIGIN);
    rig.sent.clear();
    assert!(rig.link(ORIGIN));
    rig.idle(INTERVAL / 10);
    assert!(
        !rig.stamp_seals(ORIGIN).is_empty(),
        "known issue: a new link to an origin brought no seal"
    );
}
