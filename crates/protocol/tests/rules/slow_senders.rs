//! A holder is enough however slow it is, and is not punished for that.

use std::time::Duration;

use patchswarm_protocol::{Event, Fault};

use crate::paced::{Holder, millis, player, received, run, seconds};
use crate::{ATTACKER, HONEST};

fn assert_is_enough(block_time: Duration) {
    let mut rig = player(1, true);
    let mut holder = Holder::link(&mut rig, HONEST, block_time, millis(20));
    let took = run(&mut rig, block_time * 32 * 2, |rig| holder.step(rig));
    assert!(took.is_some(), "{} blocks came: {:?}", received(&rig), rig.node.progress());
    assert!(!rig.events.iter().any(|it| matches!(it, Event::Unlinked { .. })));
}

/// 0.35 Mbit/s.
#[test]
fn a_block_that_comes_after_its_cancellation_is_kept() {
    assert_is_enough(seconds(6));
}

/// 0.07 Mbit/s.
#[test]
fn a_holder_that_takes_half_a_minute_for_a_block_is_not_banned() {
    assert_is_enough(seconds(30));
}

#[test]
fn a_holder_whose_last_block_never_comes_still_loses_the_link() {
    let mut rig = player(1, true);
    let mut holder = Holder::link(&mut rig, ATTACKER, seconds(1000), millis(20));
    run(&mut rig, seconds(160), |rig| holder.step(rig));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Stalled));
}
