//! Callers with fresh tickets cannot keep the only honest holder from its turn by taking its place.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request};

use crate::paced::*;
use crate::rig::{Flaw, INTERVAL, Name, Rig};
use crate::{ATTACKER, HONEST};

/// More than a player has places.
const CROWD: usize = 44;

/// Callers that all claim to hold the patch. The newest are the ones that may still be linked.
struct Crowd {
    holders: VecDeque<(Name, Holder)>,
    next: Name,
    block_time: Duration,
}

impl Crowd {
    fn new(block_time: Duration) -> Self {
        Self { holders: VecDeque::new(), next: 100, block_time }
    }

    /// So many call in each `period`, and none calls twice.
    fn step(&mut self, rig: &mut Rig, count: usize, period: Duration) {
        for _ in 0..if is_time_for(rig, period) { count } else { 0 } {
            let mut holder = Holder::link(rig, self.next, self.block_time, Duration::ZERO);
            holder.flaw = Flaw::Bit(0);
            self.holders.push_back((self.next, holder));
            self.next += 1;
        }
        self.holders.retain(|(name, _)| rig.link_to(*name).is_some());
        self.holders.iter_mut().for_each(|(_, holder)| holder.step(rig));
    }
}

/// The honest holder calls when the crowd has already taken every place. Says whether the player finishes.
fn finishes_in_a_crowd(
    mut rig: Rig,
    block_time: Duration,
    (count, period): (usize, Duration),
    mut meddle: impl FnMut(&mut Rig),
) -> bool {
    let mut crowd = Crowd::new(block_time);
    crowd.step(&mut rig, CROWD, STEP);
    let mut attack = |rig: &mut Rig| {
        meddle(rig);
        crowd.step(rig, count, period);
    };
    run(&mut rig, INTERVAL * 10, &mut attack);
    let mut honest = Holder::link(&mut rig, HONEST, millis(200), millis(80));
    let took = run(&mut rig, seconds(600), |rig| {
        attack(rig);
        honest.step(rig);
    });
    took.is_some()
}

#[test]
fn a_holder_gets_its_turn_among_callers_that_pollute_or_sit_on_requests() {
    for has_origin in [false, true] {
        for block_time in [millis(200), seconds(10_000)] {
            for calls in [(16, INTERVAL * 3), (24, INTERVAL * 4)] {
                let finishes =
                    finishes_in_a_crowd(player(1, has_origin), block_time, calls, |_| {});
                assert!(finishes, "{has_origin}, {block_time:?}, {calls:?}");
            }
        }
    }
}

/// It is first in line, and a block in each of its turns makes up for the stall in the last.
#[test]
fn a_polluter_cannot_keep_the_safe_place_by_sending_one_block_in_each_turn() {
    let mut rig = player(1, false);
    rig.link_holder(ATTACKER);
    let (mut owed, mut has_sent) = (Vec::new(), false);
    let finishes = finishes_in_a_crowd(rig, millis(200), (16, INTERVAL * 3), |rig| {
        if is_time_for(rig, INTERVAL / 2) {
            if rig.link_to(ATTACKER).is_none() {
                (owed, has_sent) = (Vec::new(), false);
                rig.link_holder(ATTACKER);
            }
            say_serving(rig, ATTACKER, true);
        }
        for Request { generation, blocks, .. } in rig.requests(ATTACKER) {
            owed.extend((0..blocks).map(|_| generation));
        }
        if !has_sent && let Some(generation) = owed.pop() {
            let block = rig.mix(ATTACKER, generation, Flaw::Bit(0));
            rig.say(ATTACKER, Message::Block(block));
            has_sent = true;
        }
        if !rig.take(ATTACKER, |it| (*it == Message::Cancel).then_some(())).is_empty() {
            for generation in owed.drain(..) {
                rig.say(ATTACKER, Message::Shortfall { generation, blocks: 1 });
            }
            has_sent = false;
        }
    });
    assert!(finishes);
}
