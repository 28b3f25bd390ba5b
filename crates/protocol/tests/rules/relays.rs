//! A link that stays on a relay is asked for blocks only when direct links bring too few.

use std::time::Duration;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Input, Role};

use crate::HONEST;
use crate::audits::audits;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig};

const RELAYED: Name = 5;
const BLOCK_COST: usize = 64 << 10;

/// A player with a direct neighbour, and a relayed one that serves but is not asked yet.
fn player_with_both() -> Rig {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(4), Role::Player, BLOCK_COST);
    rig.link_holder(HONEST);
    rig.link_holder(RELAYED);
    rig.give(Input::Relayed(rig.link_to(RELAYED).unwrap(), true));
    rig.say(RELAYED, Message::Status(Status { serving: true, ..rig.plain_status() }));
    assert!(rig.requests(RELAYED).is_empty());
    rig
}

/// Whether the relayed neighbour is asked while the direct one keeps up this pace for 8 s.
fn asks_the_relay(direct_bits_per_second: f64) -> bool {
    let mut rig = player_with_both();
    let pause = Duration::from_secs_f64(BLOCK_COST as f64 * 8.0 / direct_bits_per_second);
    let end = rig.now.monotonic + Duration::from_secs(8);
    while rig.now.monotonic < end {
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
        rig.wait(pause);
        if !rig.requests(RELAYED).is_empty() {
            return true;
        }
    }
    false
}

#[test]
fn direct_links_that_feed_us_spare_the_relay() {
    assert!(!asks_the_relay(1.1e6));
}

#[test]
fn a_trickle_does_not_keep_us_off_the_relay() {
    assert!(asks_the_relay(0.3e6));
}

#[test]
fn a_punched_link_is_used_at_once() {
    let mut rig = player_with_both();
    rig.give(Input::Relayed(rig.link_to(RELAYED).unwrap(), false));
    assert!(!rig.requests(RELAYED).is_empty());
}

#[test]
fn an_origin_that_serves_us_is_not_asked_to_relay_as_well() {
    let mut rig = player_with_both();
    rig.link_holder(ORIGIN);
    rig.say(ORIGIN, Message::Status(Status { serving: true, ..rig.plain_status() }));
    rig.wait(Duration::from_secs(8));
    assert!(rig.requests(RELAYED).is_empty());
    rig.hang_up(ORIGIN);
    assert!(!rig.requests(RELAYED).is_empty());
}

#[test]
fn an_audit_goes_through_a_relay_only_if_no_origin_can_be_asked() {
    let is_asked = |has_origin: bool| {
        let mut rig = player_with_both();
        if has_origin {
            rig.link_holder(ORIGIN);
        }
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
        rig.wait(INTERVAL * 2);
        !audits(&mut rig, RELAYED).is_empty()
    };
    assert_eq!([false, true].map(is_asked), [true, false]);
}
