//! Downloads that run in small steps of time, from holders that each have a pace of their own.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request, Status};
use patchswarm_protocol::{Event, Input, Role, Time};
use patchswarm_trust::Chain;

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, rng};

pub(crate) const STEP: Duration = Duration::from_millis(10);
pub(crate) const BLOCK_COST: usize = 256 << 10;

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A neighbour with the whole patch, which sends one block at a time.
pub(crate) struct Holder {
    name: Name,
    /// For one block to leave, and for a request to reach it and the block to come back.
    pub(crate) block_time: Duration,
    round_trip: Duration,
    pub(crate) flaw: Flaw,
    /// How many blocks that have begun to leave it does not take back when they are cancelled.
    pub(crate) begins: usize,
    /// How many it says are waiting for its blocks.
    takers: u8,
    /// Each block that it owes, and when it hears of that.
    owed: VecDeque<(u32, Time)>,
    /// When the first of those will have left, once it has begun to.
    leaves_at: Option<Time>,
}

impl Holder {
    pub(crate) fn link(
        rig: &mut Rig,
        name: Name,
        block_time: Duration,
        round_trip: Duration,
    ) -> Self {
        let mut holder = Self::new(name, block_time, round_trip);
        holder.call(rig);
        holder
    }

    /// On a link that is there already. It has no other takers.
    pub(crate) fn linked(rig: &mut Rig, name: Name, block_time: Duration) -> Self {
        rig.say(name, Message::HaveAll);
        say_serving(rig, name, true);
        Self { takers: 1, ..Self::new(name, block_time, millis(20)) }
    }

    fn new(name: Name, block_time: Duration, round_trip: Duration) -> Self {
        let (owed, leaves_at, flaw) = (VecDeque::new(), None, Flaw::None);
        Self { name, block_time, round_trip, flaw, begins: 1, takers: u8::MAX, owed, leaves_at }
    }

    fn call(&mut self, rig: &mut Rig) {
        (self.owed, self.leaves_at) = Default::default();
        rig.link_holder(self.name);
        if let Some(link) = rig.link_to(self.name) {
            rig.give(Input::RoundTrip(link, self.round_trip));
        }
        say_serving(rig, self.name, true);
    }

    /// Refuses all that it owes, even what had begun to leave.
    pub(crate) fn give_up(&mut self, rig: &mut Rig) {
        self.leaves_at = None;
        for (generation, _) in self.owed.drain(..) {
            rig.say(self.name, Message::Shortfall { generation, blocks: 1 });
        }
    }

    pub(crate) fn step(&mut self, rig: &mut Rig) {
        let now = rig.now.monotonic;
        if rig.link_to(self.name).is_none() && is_time_for(rig, INTERVAL) {
            self.call(rig);
        }
        let is_for_us = |it: &Message| matches!(it, Message::Request(_) | Message::Cancel);
        for message in rig.take(self.name, |it| is_for_us(it).then(|| it.clone())) {
            if let Message::Request(Request { generation, blocks, .. }) = message {
                self.owed.extend((0..blocks).map(|_| (generation, now + self.round_trip)));
            } else {
                let begun = self.leaves_at.map_or(0, |_| self.begins.min(self.owed.len()));
                for (generation, _) in self.owed.split_off(begun) {
                    rig.say(self.name, Message::Shortfall { generation, blocks: 1 });
                }
            }
        }
        while let Some(&(generation, _)) = self.owed.front().filter(|it| it.1 <= now) {
            if *self.leaves_at.get_or_insert(now + self.block_time) > now {
                break;
            }
            self.leaves_at = None;
            self.owed.pop_front();
            let block = rig.mix(self.name, generation, self.flaw);
            rig.say(self.name, Message::Block(block));
        }
        if is_time_for(rig, INTERVAL / 2) {
            let status = Status { serving: true, takers: self.takers, ..rig.plain_status() };
            rig.say(self.name, Message::Status(status));
        }
    }
}

pub(crate) fn say_serving(rig: &mut Rig, name: Name, serving: bool) {
    rig.say(name, Message::Status(Status { serving, ..rig.plain_status() }));
}

pub(crate) fn is_time_for(rig: &Rig, period: Duration) -> bool {
    rig.now.monotonic.since_start().as_millis().is_multiple_of(period.as_millis())
}

/// With full-size blocks. The origin, if there is one, gives it keys and no blocks.
pub(crate) fn player(generations: usize, has_origin: bool) -> Rig {
    player_with_block_cost(generations, has_origin, BLOCK_COST)
}

pub(crate) fn player_with_block_cost(generations: usize, has_origin: bool, cost: usize) -> Rig {
    let launch = Launch::of_generations(generations);
    let mut rig = Rig::with_block_cost(&launch, Role::Player, cost);
    rig.chain = Chain::new(&launch.manifest, 0, 4096, &mut rng(9));
    if has_origin {
        rig.link(ORIGIN);
        rig.key_round(ORIGIN);
    }
    rig
}

/// How long the player takes to have the patch, unless that is over `limit`.
pub(crate) fn run(
    rig: &mut Rig,
    limit: Duration,
    mut step: impl FnMut(&mut Rig),
) -> Option<Duration> {
    let start = rig.now.monotonic;
    while !rig.saving && rig.now.monotonic - start < limit {
        rig.idle(STEP);
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        if is_time_for(rig, INTERVAL) {
            let key = rig.disclose();
            rig.say(ORIGIN, key);
        }
        rig.serve_pages(ORIGIN);
        rig.sent.retain(|(_, it)| {
            matches!(
                it,
                Message::Request(_) | Message::Cancel | Message::Seal(_) | Message::GetPages { .. }
            )
        });
        step(rig);
    }
    rig.saving.then(|| rig.now.monotonic - start)
}

pub(crate) fn received(rig: &Rig) -> usize {
    rig.events.iter().filter(|event| matches!(event, Event::Recv { .. })).count()
}
