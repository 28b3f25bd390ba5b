//! Promise 4e while no keys come: polluters cannot have a block that was asked for dropped unjudged.

use std::ops::Range;

use patchswarm_coding::Coefficients;
use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Event, Role, Unjudged, Verdict};

use crate::pairs::{holder, pump};
use crate::rig::{BLOCK_LEN, Flaw, INTERVAL, Launch, Name, ORIGIN, Rig};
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
fn polluted(polluters: Range<Name>, holder_is_in_reach: bool) -> Pair {
    let mut pair = Pair::new(256 << 10, polluters.clone());
    if holder_is_in_reach {
        pair.player.link_holder(HONEST);
    }
    for name in polluters {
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
    pair
}

/// An honest holder serves only after them. Returns who was never expelled.
fn polluters_left(count: Name, holder_is_in_reach: bool) -> Vec<Name> {
    let polluters = 100..100 + count;
    let mut pair = polluted(polluters.clone(), holder_is_in_reach);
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

#[test]
fn so_are_more_whose_blocks_must_wait_on_disk() {
    assert_eq!(polluters_left(20, false), []);
}

#[test]
fn blocks_that_wait_on_disk_outlast_a_restart_and_are_judged_once() {
    let mut pair = polluted(100..120, false);
    let unchecked = pair.player.node.progress().unchecked_bytes;
    pair.player.restart();
    assert_eq!(pair.player.node.progress().unchecked_bytes, unchecked);
    pair.finish();
    assert_eq!(pair.player.node.progress().expelled, 20);
    pair.player.events.clear();
    pair.player.restart();
    assert!(!pair.player.events.iter().any(|it| matches!(it, Event::Recv { .. })));
}

#[test]
fn blocks_that_wait_on_disk_get_their_verdicts_when_keys_return() {
    let mut rig = polluted(100..120, false).player;
    (100..120).for_each(|name| rig.hang_up(name));
    assert!(rig.link(ORIGIN));
    for _ in 0..3 {
        rig.key_round(ORIGIN);
    }
    let failed = rig.events.iter().map(|it| match it {
        Event::Check { arrivals, verdict: Verdict::Fail, .. } => arrivals.len(),
        _ => 0,
    });
    assert_eq!((failed.sum::<usize>(), rig.node.progress().unchecked_bytes), (20, 0));
}

/// Nothing tells these blocks from good ones, their room is bounded, and the next stranger may be the
/// only honest holder. See journal/bugs/requested-blocks-were-dropped-unjudged.md.
#[test]
#[should_panic(expected = "known issue: with neither a key nor a holder in reach")]
fn no_number_of_strangers_has_a_block_dropped_unjudged() {
    let mut rig = Pair::new(1 << 20, 0..0).player;
    rig.link_holder(HONEST);
    for name in 100..1100 {
        rig.link_holder(name);
        if rig.offer(name, 0).is_empty() {
            rig.say(name, Message::Status(Status { serving: true, ..rig.plain_status() }));
            rig.wait(INTERVAL * 5 / 2);
        }
        rig.hang_up(name);
        rig.upload_useless(name, 2);
    }
    let held = rig.node.progress().unchecked_bytes / BLOCK_LEN as u64;
    assert!(held > 512 + 64, "the shelf is not full, with {held} blocks");
    let is_drop = |it: &Event| matches!(it, Event::Drop { why: Unjudged::OverQuota, .. });
    assert!(
        !rig.events.iter().any(is_drop),
        "known issue: with neither a key nor a holder in reach, blocks are dropped"
    );
}
