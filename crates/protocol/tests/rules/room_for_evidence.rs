//! Promise 4e while no keys come: polluters cannot have a block that was asked for dropped unjudged.

use std::ops::Range;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::Role;
use patchswarm_protocol::wire::Message;

use crate::pairs::{holder, pump};
use crate::rig::{Flaw, INTERVAL, Launch, Name, Rig};
use crate::{ATTACKER, HONEST, TAKER};

/// A player with no origin, and a real holder that is its neighbour [`HONEST`] once it has linked.
struct Pair {
    player: Rig,
    holder: Rig,
}

impl Pair {
    fn new(block_cost: usize, guilty: Range<Name>) -> Self {
        let launch = Launch::of_generations(1);
        let player = Rig::with_block_cost(&launch, Role::Player, block_cost);
        Self { player, holder: holder(&launch, guilty) }
    }

    fn tenth(&mut self) {
        self.player.wait(INTERVAL / 10);
        self.holder.wait(INTERVAL / 10);
        pump((&mut self.player, HONEST), (&mut self.holder, TAKER));
    }

    fn finish(&mut self) {
        if self.player.link_to(HONEST).is_none() {
            self.player.link_holder(HONEST);
        }
        for _ in 0..200 {
            self.player.upload_all(HONEST, Flaw::None);
            self.tenth();
        }
        assert!(self.player.saving, "the download did not finish");
    }
}

/// The polluter sends the most blocks, the last of which is bad. None of them adds anything, nor do
/// those of its accomplices. The holder comes three intervals later.
fn is_expelled_among(accomplices: Name, block_cost: usize) -> bool {
    let mut pair = Pair::new(block_cost, ATTACKER..ATTACKER + 1);
    let rig = &mut pair.player;
    rig.upload_useless(ATTACKER, 2);
    rig.link_holder(ATTACKER);
    let request = rig.offer(ATTACKER, 1).remove(0);
    let block = rig.sign(ATTACKER, request.generation, Coefficients::default(), Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    rig.hang_up(ATTACKER);
    (100..100 + accomplices).for_each(|name| rig.upload_useless(name, 2));
    rig.wait(INTERVAL * 3);
    pair.finish();
    pair.player.has_expelled(ATTACKER)
}

#[test]
fn a_bad_block_outlasts_the_useless_blocks_of_any_number_of_accomplices() {
    for (accomplices, block_cost) in [(63, 256 << 10), (50, 1 << 20), (200, 256 << 10)] {
        assert!(is_expelled_among(accomplices, block_cost), "{accomplices} accomplices");
    }
}

/// Polluters take turns as a generation's only sender, and each spoils the last of its 32 blocks.
/// An honest holder serves only after them. Returns who was never expelled.
fn polluters_left(count: Name, holder_is_in_reach: bool) -> Vec<Name> {
    let polluters = 100..100 + count;
    let mut pair = Pair::new(256 << 10, polluters.clone());
    if holder_is_in_reach {
        pair.player.link_holder(HONEST);
    }
    for name in polluters.clone() {
        pair.player.link_holder(name);
        let mut sent = 0;
        for _ in 0..400 {
            let flaw = if sent == 31 { Flaw::Bit(0) } else { Flaw::None };
            match pair.player.upload(name, 1, flaw) {
                0 => pair.tenth(),
                _ if sent == 31 => break,
                _ => sent += 1,
            }
        }
        assert!(pair.player.referee.guilty.contains(&crate::rig::id(name)), "{name} had no turn");
    }
    pair.finish();
    polluters.filter(|&name| !pair.player.has_expelled(name)).collect()
}

#[test]
fn twenty_polluters_that_each_spoil_a_whole_set_are_all_convicted_while_a_holder_is_in_reach() {
    assert_eq!(polluters_left(20, true), []);
}

#[test]
fn so_are_as_many_as_the_memory_holds_when_the_holder_comes_later() {
    assert_eq!(polluters_left(4, false), []);
}

/// Nothing tells these blocks from good ones, the memory is bounded, and the next stranger may be the
/// only honest holder. See journal/bugs/no-key-and-no-holder.md.
#[test]
#[should_panic(expected = "known issue: with neither a key nor a holder in reach")]
fn so_are_any_number_when_the_holder_comes_later() {
    let left = polluters_left(20, false);
    assert!(
        left.is_empty(),
        "known issue: with neither a key nor a holder in reach, {left:?} escape"
    );
}
