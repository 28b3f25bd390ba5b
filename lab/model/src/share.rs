//! How much each link carries in a step.
//!
//! A sender shares its uplink by the protocol's weights, and what one taker cannot use goes to the
//! others. A receiver with a full downlink takes offers in turn, so it shares by the size of each
//! sender's batches. Each side fills to a level, given the other's, and a few rounds settle both.

use std::collections::BTreeSet;

use patchswarm_protocol::lag::{Forecast, Usual};
use patchswarm_scenario::Role;
use rayon::prelude::*;

use crate::clock::Clock;
use crate::peer::{Id, Link, Peer};
use crate::physics::Physics;
use crate::rules::{self, BATCH};

/// Levels start from the last step's, so few rounds are needed. Too few leave capacity unused,
/// and never exceed it.
const ROUNDS: usize = 2;

/// Keeps an unlimited level times the weight of a sleeping link a number.
const WEIGHT_MIN: f32 = 1e-6;

pub(crate) struct Market {
    pub(crate) signs: Vec<Sign>,
    pub(crate) stalls: Vec<Stall>,
    pub(crate) levels: Levels,
    /// The share of the blocks that no player can have, since the sources have had no time to send them once.
    /// Links alone cannot tell: they take each peer's blocks to be drawn from the whole patch.
    unseeded: f32,
    /// The blocks of all the payloads.
    distinct: f32,
}

/// What a peer's neighbours need to know of it, small enough to stay in the processor's cache.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sign {
    pub(crate) lack: f32,
    forecast: Forecast,
    usual: Option<Usual>,
    /// The part of the step in which it trades.
    awake: f32,
    site: u16,
    /// Whether what it sends is of any use, and whether it sends at all.
    pub(crate) useful: bool,
    sends: bool,
    pub(crate) is_source: bool,
    /// The most that its pace lets it take from each origin or seeder.
    paid_max: f32,
}

/// One peer's terms for a step, in the order of its links.
#[derive(Default)]
pub(crate) struct Stall {
    pub(crate) inward: Vec<Bid>,
    pub(crate) outward: Vec<Bid>,
    uplink: f32,
    downlink: f32,
}

#[derive(Clone, Copy)]
pub(crate) struct Bid {
    pub(crate) peer: Id,
    /// The most that stock and flow control allow.
    most: f32,
    weight: f32,
}

pub(crate) struct Levels {
    /// Blocks that a sender gives for each unit of weight.
    giving: Vec<f32>,
    /// Offers that a receiver takes up from each sender, and the blocks in a sender's offer.
    taking: Vec<f32>,
    batch: Vec<f32>,
}

impl Market {
    pub(crate) fn new(peers: &[Peer]) -> Self {
        let players = peers.iter().filter(|it| it.role == Role::Player);
        let payloads = BTreeSet::from_iter(players.map(|it| it.blocks.to_bits()));
        let peers = peers.len();
        let unlimited = vec![f32::INFINITY; peers];
        Self {
            unseeded: 1.0,
            distinct: payloads.into_iter().map(f32::from_bits).sum(),
            signs: vec![Sign::default(); peers],
            stalls: (0..peers).map(|_| Stall::default()).collect(),
            levels: Levels {
                giving: unlimited.clone(),
                taking: unlimited,
                batch: vec![1.0; peers],
            },
        }
    }
}

/// The blocks that a peer's links bring it in a step.
#[derive(Default)]
pub(crate) struct Inflow {
    pub(crate) all: f32,
    /// Those that are not junk, and those from origins and seeders.
    pub(crate) useful: f32,
    pub(crate) paid: f32,
}

impl Market {
    /// So many more blocks have had the time to leave the studio once.
    pub(crate) fn seed(&mut self, blocks: f32) {
        self.unseeded = (self.unseeded - blocks / self.distinct).max(0.0);
    }

    pub(crate) fn inflow(&self, id: usize) -> Inflow {
        let mut inflow = Inflow::default();
        for bid in self.stalls[id].inward.iter().filter(|bid| bid.is_open()) {
            let (flow, sender) =
                (self.levels.flow(bid.peer as usize, id, bid), &self.signs[bid.peer as usize]);
            inflow.all += flow;
            inflow.useful += if sender.useful { flow } else { 0.0 };
            inflow.paid += if sender.is_source { flow } else { 0.0 };
        }
        inflow
    }
}

impl Bid {
    pub(crate) fn is_open(&self) -> bool {
        self.most > 0.0
    }
}

impl Levels {
    pub(crate) fn flow(&self, from: usize, to: usize, bid: &Bid) -> f32 {
        bid.most.min(self.giving[from] * bid.weight).min(self.taking[to] * self.batch[from])
    }

    fn settle(&mut self, stalls: &[Stall]) {
        for round in 0..=ROUNDS {
            let Self { giving, taking, batch } = self;
            let senders = (giving.par_iter_mut(), &*batch, stalls).into_par_iter();
            senders.for_each_init(Vec::new, |claims, (level, batch, stall)| {
                let claim =
                    |bid: &Bid| (bid.most.min(taking[bid.peer as usize] * batch), bid.weight);
                claims.extend(stall.outward.iter().map(claim));
                // The last round only lowers, or a downlink might overflow again.
                let ceiling = if round == ROUNDS { *level } else { f32::INFINITY };
                *level = fill(stall.uplink, claims).min(ceiling);
            });
            if round == ROUNDS {
                return;
            }
            (taking.par_iter_mut(), stalls).into_par_iter().for_each_init(
                Vec::new,
                |claims, (level, stall)| {
                    let claim = |bid: &Bid| {
                        let from = bid.peer as usize;
                        (bid.most.min(giving[from] * bid.weight), batch[from])
                    };
                    claims.extend(stall.inward.iter().map(claim));
                    *level = fill(stall.downlink, claims);
                },
            );
        }
    }
}

impl Market {
    /// `proofs` is the blocks' worth of proofs that every peer must have fetched by now.
    pub(crate) fn share_links(
        &mut self,
        peers: &mut [Peer],
        physics: &Physics,
        clock: Clock,
        proofs: f32,
    ) {
        if self.unseeded > 0.0 {
            self.seed(source_rate(peers, physics) * clock.span);
        }
        let Self { signs, stalls, levels, unseeded, .. } = self;
        let waits: Vec<Option<Forecast>> =
            peers.par_iter().map(|peer| peer.is_hungry().then_some(peer.forecast)).collect();
        (&*peers, &mut *signs, &mut levels.batch).into_par_iter().for_each_init(
            Vec::new,
            |rivals, (peer, sign, batch)| {
                rivals.clear();
                rivals.extend(peer.links.iter().filter_map(|link| waits[link.peer as usize]));
                *sign = Sign::of(peer, rivals, clock);
                *batch = physics.in_blocks((peer.up * BATCH.0).min(BATCH.1)).clamp(1.0, 32.0);
            },
        );
        (&mut *peers, &*signs, &mut *stalls).into_par_iter().for_each(|(peer, us, stall)| {
            stall.set_bids(peer, us, signs, physics, clock.span);
            stall.set_capacity(peer, physics, clock.span * us.awake);
            let wanted =
                stall.obtainable(peer, signs, *unseeded * peer.blocks) + (proofs - peer.proofs);
            stall.downlink = stall.downlink.min(wanted);
        });
        levels.settle(stalls);
    }
}

impl Sign {
    fn of(peer: &Peer, rivals: &[Forecast], clock: Clock) -> Self {
        Self {
            lack: peer.lack,
            forecast: peer.forecast,
            usual: Usual::among(rivals),
            awake: ((clock.end() - peer.ready_at) / clock.span).clamp(0.0, 1.0),
            site: peer.site,
            useful: peer.is_honest(),
            sends: peer.conduct.sends() && peer.serves(),
            is_source: peer.role != Role::Player,
            paid_max: Self::paid_max(peer, clock),
        }
    }

    /// A pace holds only while players give something, and attackers keep to none.
    fn paid_max(peer: &Peer, clock: Clock) -> f32 {
        let pace = peer.pace.filter(|_| peer.is_honest() && peer.taking_from_players > 0.0);
        pace.map_or(f32::INFINITY, |pace| {
            let sources = peer.links.iter().filter(|link| link.role == Role::Seeder).count();
            let lack = peer.lack - peer.taking_from_players * clock.span;
            pace.allows(clock, lack, peer.best_rate) / sources.max(1) as f32
        })
    }

    /// Both ends work this out from the same figures, and so agree.
    fn bid(&self, taker: &Self, stock: f32, window: f32, peer: Id) -> Bid {
        let awake = self.awake.min(taker.awake);
        let stock = if self.useful { stock.max(0.0) } else { taker.lack };
        let stock = if self.is_source { stock.min(taker.paid_max) } else { stock };
        let most = if self.sends { stock.min(window * awake) } else { 0.0 };
        let weight = rules::weight(taker.forecast, self.usual) * awake;
        Bid { peer, most, weight: weight.max(WEIGHT_MIN) }
    }
}

impl Stall {
    fn set_bids(&mut self, peer: &Peer, us: &Sign, signs: &[Sign], physics: &Physics, span: f32) {
        self.inward.clear();
        self.outward.clear();
        for &Link { peer, neither, theirs_held, ours_held, .. } in &peer.links {
            let them = &signs[peer as usize];
            let window = physics.link_rate(us.site, them.site) * span;
            self.inward.push(them.bid(us, us.lack - neither - theirs_held, window, peer));
            self.outward.push(us.bid(them, them.lack - neither - ours_held, window, peer));
        }
    }

    fn set_capacity(&mut self, peer: &mut Peer, physics: &Physics, span: f32) {
        let uplink = physics.upload_rate(peer.up, peer.links.len(), peer.taking) * span;
        let chores = peer.chores.min(uplink);
        peer.chores -= chores;
        self.uplink = (uplink - chores).min((peer.budget - peer.sent).max(0.0) as f32);
        let downlink = physics.download_rate(peer.down, peer.links.len(), peer.giving) * span;
        let calls = peer.calls.min(downlink);
        peer.calls -= calls;
        self.downlink = downlink - calls;
    }

    /// Neighbours' stocks overlap, so together they hold less than their sum. Junk has no end.
    fn obtainable(&self, peer: &Peer, signs: &[Sign], unseeded: f32) -> f32 {
        let (mut nowhere, mut junk) = (1.0, 0.0);
        for (link, bid) in peer.links.iter().zip(&self.inward).filter(|(_, bid)| bid.is_open()) {
            match signs[bid.peer as usize].useful {
                true => nowhere *= ((link.neither + link.theirs_held) / peer.lack).min(1.0),
                false => junk += bid.most,
            }
        }
        (peer.lack - unseeded.max(peer.lack * nowhere)).max(0.0) + junk
    }
}

fn source_rate(peers: &[Peer], physics: &Physics) -> f32 {
    let sources = peers.iter().filter(|peer| peer.role != Role::Player && peer.is_honest());
    sources.filter(|peer| peer.running).map(|peer| physics.upload_rate(peer.up, 0, 0.0)).sum()
}

/// The level at which claims of (limit, weight), each given `level × weight` up to its limit, use
/// all of `capacity`. It is infinite if they cannot. Empties `claims`.
fn fill(capacity: f32, claims: &mut Vec<(f32, f32)>) -> f32 {
    if claims.iter().map(|&(limit, _)| limit).sum::<f32>() <= capacity {
        claims.clear();
        return f32::INFINITY;
    }
    // Each pass gives the unsated what the sated leave. The level only rises, so it ends.
    let mut level = 0.0;
    loop {
        let (mut used, mut weights) = (0.0, 0.0);
        for &(limit, weight) in claims.iter() {
            // Arithmetic, since a branch here is mispredicted half the time.
            let sated = f32::from(u8::from(limit <= level * weight));
            used += sated * limit;
            weights += (1.0 - sated) * weight;
        }
        let next = if weights > 0.0 { (capacity - used) / weights } else { f32::INFINITY };
        if next <= level || next == f32::INFINITY {
            claims.clear();
            return next.max(0.0);
        }
        level = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_one_cannot_use_goes_to_the_others_by_weight() {
        assert_eq!(fill(10.0, &mut vec![(1.0, 8.0), (99.0, 1.0), (99.0, 2.0)]), 3.0);
        assert_eq!(fill(10.0, &mut vec![(1.0, 1.0), (2.0, 1.0)]), f32::INFINITY);
        assert_eq!(fill(0.0, &mut vec![(1.0, 1.0)]), 0.0);
    }
}
