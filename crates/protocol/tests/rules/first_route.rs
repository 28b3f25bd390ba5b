//! A peer's first stamp comes soon, and nothing that is said twice stands in its way.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{CloseReason, Message, Status};
use patchswarm_trust::Digest;

use crate::pairs::claim_route;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{HONEST, TAKER, keyed_player};

/// It may be behind a NAT, and the only way to the origin for the peer that it calls.
#[test]
fn a_lonely_peer_beside_an_origin_keeps_calling_a_contact_that_is_not_up_yet() {
    let mut rig = keyed_player(1);
    rig.link(HONEST);
    rig.restart();
    rig.link(ORIGIN);
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    assert!(rig.dials[&id(HONEST)] >= 7, "{:?}", rig.dials);
}

#[test]
fn a_peer_whose_clock_is_disputed_does_not_leave_the_origins_to_its_many_neighbours() {
    let dials = |neighbours, ahead_ms: u64| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
        for name in (10..).take(neighbours) {
            rig.link(name);
            let wall_ms = rig.now.wall_ms + ahead_ms;
            rig.say(name, Message::Status(Status { wall_ms, ..rig.plain_status() }));
        }
        rig.wait(INTERVAL * 8);
        rig.dials[&id(ORIGIN)]
    };
    for neighbours in [24, 70] {
        let (agreed, disputed) = (dials(neighbours, 0), dials(neighbours, 10_000));
        assert!(agreed <= 6 && disputed >= 12, "{agreed} and {disputed} with {neighbours}");
    }
}

#[test]
fn a_newcomer_that_has_its_stamp_seals_again_only_when_a_block_has_come() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.link_holder(HONEST);
    rig.wait(INTERVAL / 6);
    rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
    rig.wait(INTERVAL / 2);
    assert!(rig.stamp_seals(ORIGIN).is_empty());
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    assert_eq!(rig.stamp_seals(ORIGIN).len(), 1);
}

#[test]
fn a_page_that_is_asked_for_again_is_not_sent_again_while_it_may_be_in_our_queue() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(TAKER);
    let (chain, index) = rig.stamped_key(TAKER, INTERVAL / 10);
    for expected in [1, 0, 1] {
        rig.say(TAKER, Message::GetPages { chain, index, generations: vec![0] });
        rig.wait(INTERVAL * 5 / 4);
        let pages = rig.take(TAKER, |it| matches!(it, Message::Pages(_)).then_some(()));
        assert_eq!(pages.len(), expected);
    }
}

#[test]
fn one_that_was_full_before_we_knew_that_we_were_remote_is_called_again_before_the_silent() {
    let mut rig = keyed_player(1);
    for name in (10..40).chain([HONEST]) {
        rig.link(name);
        rig.hang_up(name);
    }
    rig.restart();
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Goodbye(CloseReason::Full));
    rig.dials.clear();
    rig.wait(INTERVAL / 2);
    assert!(rig.dials.contains_key(&id(HONEST)));
}

#[test]
fn seals_that_go_unanswered_are_sent_again_one_at_a_time() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    for seal in 0..8 {
        rig.say(TAKER, Message::Seal(Digest([seal; 32])));
        rig.wait(INTERVAL / 16);
    }
    rig.stamp_seals(ORIGIN);
    rig.wait(INTERVAL * 2);
    let seals = rig.stamp_seals(ORIGIN).len();
    assert!((4..=12).contains(&seals), "{seals}");
}

#[test]
fn a_newcomer_behind_forwarders_asks_for_blocks_once_it_has_a_stamp_or_has_waited_in_vain() {
    for is_stamped in [true, false] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link_holder(HONEST);
        claim_route(&mut rig, HONEST, 3);
        rig.wait(INTERVAL / 4);
        assert_eq!(rig.offer(HONEST, 1), []);
        if is_stamped {
            rig.stamp_for_an_interval(HONEST)
        } else {
            rig.wait(INTERVAL * 2)
        }
        assert_eq!(rig.offer(HONEST, 1).len(), 1);
    }
}

#[test]
fn the_way_out_for_a_stranded_neighbour_asks_for_no_blocks_in_its_first_interval() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link_holder(HONEST);
    claim_route(&mut rig, HONEST, 3);
    assert!(rig.link(TAKER));
    rig.say(TAKER, Message::Stranded { is_isolated: true, contacts: Vec::new() });
    rig.stamp_for_an_interval(HONEST);
    assert_eq!(rig.offer(HONEST, 1), []);
    rig.wait(INTERVAL / 4);
    assert_eq!(rig.offer(HONEST, 1).len(), 1);
}

fn hurries(rig: &mut Rig, parent: Name) -> usize {
    rig.take(parent, |it| matches!(it, Message::Hurry).then_some(())).len()
}

/// A player whose stamps come through `HONEST`, with `TAKER` beside it.
fn forwarder() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(HONEST);
    rig.link(TAKER);
    claim_route(&mut rig, HONEST, 3);
    (0..3).for_each(|_| rig.key_round(HONEST));
    rig.sent.clear();
    rig
}

#[test]
fn a_newcomer_asks_a_forwarder_for_haste_with_its_first_two_seals_only() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(HONEST);
    claim_route(&mut rig, HONEST, 3);
    rig.wait(INTERVAL);
    assert!(rig.stamp_seals(HONEST).len() > 2);
    assert_eq!(hurries(&mut rig, HONEST), 2);
}

#[test]
fn a_hurried_seal_goes_up_sooner_and_says_so() {
    for is_hurried in [false, true] {
        let mut rig = forwarder();
        rig.say(TAKER, Message::Seal(Digest([1; 32])));
        let has_gone = (0..100).any(|_| {
            rig.wait(INTERVAL / 200);
            !rig.stamp_seals(HONEST).is_empty()
        });
        assert!(has_gone);
        if is_hurried {
            rig.say(TAKER, Message::Hurry);
        }
        rig.say(TAKER, Message::Seal(Digest([2; 32])));
        rig.wait(INTERVAL / 25);
        let expected = usize::from(is_hurried);
        assert_eq!(
            (rig.stamp_seals(HONEST).len(), hurries(&mut rig, HONEST)),
            (expected, expected)
        );
    }
}

#[test]
fn a_child_that_always_asks_for_haste_is_seldom_heeded() {
    let mut rig = forwarder();
    let mut heeded = 0;
    for seal in 0..50 {
        rig.say(TAKER, Message::Hurry);
        rig.say(TAKER, Message::Seal(Digest([seal; 32])));
        rig.wait(INTERVAL / 50);
        rig.stamp_seals(HONEST).into_iter().for_each(|stamp| rig.say(HONEST, stamp));
        heeded += hurries(&mut rig, HONEST);
    }
    assert!((4..=8).contains(&heeded), "{heeded}");
}

#[test]
fn a_forwarder_favours_its_parent_and_a_hurried_child_until_that_has_its_stamp() {
    let mut rig = forwarder();
    assert_eq!(rig.favoured, [HONEST]);
    rig.say(TAKER, Message::Hurry);
    rig.say(TAKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 25);
    assert_eq!(rig.favoured, [HONEST, TAKER]);
    rig.key_round(HONEST);
    assert_eq!(rig.favoured, [HONEST]);
}

#[test]
fn a_neighbour_with_no_route_may_seal_behind_our_first_seal_until_our_next_status() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(HONEST);
    rig.link(TAKER);
    rig.sent.clear();
    claim_route(&mut rig, HONEST, 3);
    let distances = |rig: &mut Rig| {
        rig.take(TAKER, |it| if let Message::Status(it) = it { Some(it.distance) } else { None })
    };
    assert_eq!(distances(&mut rig), [Some(6)]);
    rig.say(TAKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 10);
    rig.stamp_seals(HONEST).into_iter().for_each(|stamp| rig.say(HONEST, stamp));
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Stamp(_)).then_some(())).len(), 1);
    rig.wait(INTERVAL * 6);
    assert_eq!(distances(&mut rig).last(), Some(&None));
}
