//! A neighbour as a downloader sees it: what it has, what it has offered, and what it owes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use patchswarm_trust::PeerId;

use super::FULL;
use super::warm::Hint;
use crate::mesh::Neighbour;
use crate::{Role, Time};

pub(super) struct Supplier {
    pub(super) peer: PeerId,
    pub(super) role: Role,
    /// Its rank in each generation. Empty while it has nothing, or everything.
    pub(super) ranks: Vec<u8>,
    pub(super) whole: bool,
    /// For a generation that it holds in part: how many of its dimensions we are known to have.
    pub(super) drained: BTreeMap<u32, u8>,
    pub(super) serving: bool,
    pub(super) relayed: bool,
    /// The size and time of each offer that we have not taken up, oldest first.
    pub(super) offers: VecDeque<(u8, Time)>,
    /// What it named with its last offer, if it is a source.
    pub(super) unsent: Option<(u32, u8)>,
    /// Requests in a row that it had nothing new for.
    pub(super) misses: u32,
    pub(super) warm: Hint,
    /// It had nothing for us when we last looked, and nothing has changed since.
    pub(super) dry: bool,
    /// Oldest first.
    pub(super) promises: VecDeque<Promise>,
    /// When a block last came, or we began to wait for one.
    pub(super) moved_at: Time,
    /// Smoothed, from a request to its last block.
    pub(super) latency: Option<Duration>,
    /// How many blocks it may owe. This grows as it delivers, so a stranger can waste little.
    pub(super) trust: u32,
    /// Times that we have given up on it since it last sent a block.
    pub(super) stalls: u32,
    /// Grows with every useless block and unfounded refusal, and wears off with good blocks.
    pub(super) demerits: u32,
    pub(super) rest_until: Time,
    /// When a request last told it what wait we expect.
    pub(super) told_at: Option<Time>,
}

/// Blocks that were asked for and have been neither sent nor refused.
pub(super) struct Promise {
    pub(super) generation: u32,
    pub(super) left: u8,
    pub(super) asked_at: Time,
    /// It was asked of a partial holder, whose blocks might repeat another's.
    pub(super) recoded: bool,
    /// We have cancelled it, and no longer count on it.
    pub(super) abandoned: bool,
}

pub(super) const TRUST_START: u32 = 4;

impl Supplier {
    pub(super) fn new(neighbour: Neighbour, now: Time) -> Self {
        Self {
            peer: neighbour.peer,
            role: neighbour.role,
            ranks: Vec::new(),
            whole: false,
            drained: BTreeMap::new(),
            serving: true,
            relayed: neighbour.relayed,
            offers: VecDeque::new(),
            unsent: None,
            misses: 0,
            warm: Hint::default(),
            dry: true,
            promises: VecDeque::new(),
            moved_at: now,
            latency: None,
            trust: TRUST_START,
            stalls: 0,
            demerits: 0,
            rest_until: now,
            told_at: None,
        }
    }

    pub(super) fn rank(&self, generation: u32) -> u8 {
        if self.whole { FULL } else { self.ranks.get(generation as usize).copied().unwrap_or(0) }
    }

    pub(super) fn owed(&self) -> u32 {
        self.promises.iter().map(|promise| u32::from(promise.left)).sum()
    }

    pub(super) fn is_ready(&self, now: Time) -> bool {
        self.serving
            && !self.offers.is_empty()
            && now >= self.rest_until
            && !self.promises.iter().any(|promise| promise.abandoned)
    }

    /// Settles up to `blocks` of the oldest promise for a generation, and returns that much of it.
    pub(super) fn settle(&mut self, generation: u32, blocks: u8) -> Option<Promise> {
        let at = self.promises.iter().position(|promise| promise.generation == generation)?;
        let promise = &mut self.promises[at];
        let settled = Promise { left: blocks.min(promise.left), ..*promise };
        promise.left -= settled.left;
        if promise.left == 0 {
            self.promises.remove(at);
        }
        Some(settled)
    }
}
