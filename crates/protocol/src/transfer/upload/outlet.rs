//! One neighbour's blocks on their way out: asked for, planned, being mixed, and with the transport.

use std::collections::VecDeque;
use std::time::Duration;

use patchswarm_trust::{Block, PeerId};

use crate::context::Context;
use crate::store::Order;
use crate::transfer::BATCH_WANTED;
use crate::transfer::recent::Recent;
use crate::wire::{Message, Request};
use crate::{LinkId, Output, Time};

/// A fast link's batch has as many blocks as it has taken in this long, and is mixed while half as
/// many still wait. That covers a mix that has to wait for a worker, or for the disk.
const AHEAD: Duration = Duration::from_millis(200);

/// A batch has at least this many, if there is room: one to leave, and the next.
const LOADED_MIN: u32 = 2;

/// A link that empties its memory so many times within [`AHEAD`] would wait for each large mix. So it
/// gets this many smaller ones, which run side by side.
const OVERLAP: (u32, u32) = (8, 4);

pub(super) struct Outlet {
    link: LinkId,
    pub(super) peer: PeerId,
    /// Oldest first.
    pub(super) requests: VecDeque<Request>,
    /// The mixes that remain of the request before those. They were chosen together, so that each
    /// adds something to the others.
    pub(super) planned: Option<Box<Order>>,
    /// Blocks that are with the workers.
    mixing: u32,
    /// The generation of each block that is with the transport, oldest first.
    sent: VecDeque<u32>,
    /// The transport has been asked for those back, and has not answered yet.
    is_recalling: bool,
    /// So many of the blocks that are with the workers have been cancelled.
    cancelled: u32,
    /// Mixing for a neighbour that cancels again and again would cost us much, and it nothing.
    rests_until: Option<Time>,
    left: Recent,
    /// Blocks that have left since it last cancelled. Large batches have to be earned.
    taken: u32,
}

impl Outlet {
    pub(super) fn new(cx: &Context, link: LinkId, peer: PeerId) -> Self {
        let (requests, planned, mixing, sent, is_recalling, left) = Default::default();
        let rests_until = cx.conduct.rests_until(cx.now, &peer);
        Self {
            link,
            peer,
            requests,
            planned,
            mixing,
            sent,
            is_recalling,
            cancelled: 0,
            rests_until,
            left,
            taken: 0,
        }
    }

    /// Hanging up wastes our work as cancelling does, and calling again does not end the rest.
    /// Returns how many blocks were loaded.
    pub(super) fn close(self, cx: &mut Context) -> u32 {
        let wasted = (self.loaded() > 0).then(|| cx.now + cx.interval / 2);
        if let Some(until) = wasted.or(self.rests_until) {
            cx.conduct.set_rest(self.peer, until);
        }
        self.loaded()
    }

    /// Blocks that take memory.
    pub(super) fn loaded(&self) -> u32 {
        self.mixing + self.sent.len() as u32
    }

    pub(super) fn has_unmixed(&self) -> bool {
        self.planned.is_some() || !self.requests.is_empty()
    }

    pub(super) fn is_running_out(&self, assured: u32) -> bool {
        let is_held = self.is_recalling || self.rests_until.is_some();
        self.has_unmixed() && !is_held && self.loaded() < assured + self.left.count() / 2
    }

    /// The next part of what is planned, if memory has `room` for so many more blocks, and the
    /// link may hold `link_max` in all.
    pub(super) fn next_batch(&mut self, cx: &Context, room: u32, link_max: u32) -> Option<Order> {
        // A further reading would cost an overloaded peer more than a batch that is cancelled.
        let is_earned = self.taken >= BATCH_WANTED || cx.workload.is_overloaded();
        let least = if is_earned { BATCH_WANTED } else { LOADED_MIN };
        let usual = least.max(match self.left.count() {
            left if left > link_max * OVERLAP.0 => link_max / OVERLAP.1,
            left => left,
        });
        let rest = self.planned.as_ref()?.weights.len() as u32;
        // A few blocks that were left over would cost a second reading.
        let wanted = if rest < usual * 3 / 2 { rest } else { usual };
        // Or a full memory would be refilled a block at a time, at a generation's reading for each.
        if room < wanted.min(self.loaded()).max(1) {
            return None;
        }
        let (size, planned) = (room.min(wanted) as usize, self.planned.as_mut()?);
        let order = match planned.weights.len().checked_sub(size) {
            Some(rest @ 1..) => {
                let (inputs, weights) = (planned.inputs.clone(), planned.weights.split_off(rest));
                Order { inputs, weights, ..**planned }
            }
            _ => *self.planned.take()?,
        };
        self.mixing += order.weights.len() as u32;
        Some(order)
    }

    /// So many blocks are back from the workers. Says whether they are still wanted.
    pub(super) fn mixed(&mut self, cx: &Context, blocks: u32) -> bool {
        let is_wanted = self.cancelled == 0 && !self.is_recalling;
        self.mixing -= blocks;
        self.cancelled = self.cancelled.saturating_sub(blocks);
        if !is_wanted {
            self.rest(cx);
        }
        is_wanted
    }

    fn rest(&mut self, cx: &Context) {
        self.rests_until = Some(cx.now + cx.interval / 2);
    }

    pub(super) fn send(&mut self, cx: &mut Context, block: Block) {
        self.sent.push_back(block.generation);
        cx.send(self.link, Message::Block(block));
    }

    /// Says whether there was one to leave.
    pub(super) fn block_left(&mut self, now: Time) -> bool {
        self.left.add(now);
        self.taken = self.taken.saturating_add(1);
        self.sent.pop_front().is_some()
    }

    pub(super) fn age(&mut self, now: Time) {
        self.left.keep(now, AHEAD);
        self.rests_until.take_if(|until| *until <= now);
    }

    /// Refuses all that has not begun to leave.
    pub(super) fn cancel(&mut self, cx: &mut Context) {
        (self.taken, self.cancelled) = (0, self.mixing);
        let planned = self.planned.take().map(|it| (it.generation, it.weights.len() as u8));
        let requests = std::mem::take(&mut self.requests).into_iter();
        for (generation, blocks) in requests.map(|it| (it.generation, it.blocks)).chain(planned) {
            self.fall_short(cx, generation, blocks);
        }
        if !self.sent.is_empty() && !std::mem::replace(&mut self.is_recalling, true) {
            cx.outputs.push_back(Output::Recall(self.link));
        }
    }

    /// The transport has dropped so many of the newest blocks. Returns how many there were.
    pub(super) fn recalled(&mut self, cx: &mut Context, blocks: usize) -> u32 {
        self.is_recalling = false;
        self.rest(cx);
        let dropped = Vec::from(self.sent.split_off(self.sent.len().saturating_sub(blocks)));
        for run in dropped.chunk_by(u32::eq).flat_map(|run| run.chunks(u8::MAX.into())) {
            self.fall_short(cx, run[0], run.len() as u8);
        }
        dropped.len() as u32
    }

    pub(super) fn fall_short(&self, cx: &mut Context, generation: u32, blocks: u8) {
        if blocks > 0 {
            cx.send(self.link, Message::Shortfall { generation, blocks });
        }
    }
}
