//! Who is shut out: for good on a proof, or on an origin's word until the proof is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_trust::{Conviction, LogPart, PeerId, PeerSet, Proof};
use serde::{Deserialize, Serialize};

use super::surplus::Surplus;
use crate::context::Context;
use crate::wire::Tally;
use crate::{Event, LinkId, Output, Settings, Time};

/// Promise 3b lets a suspended peer back in at most 16 intervals after it first calls.
const LAPSE_INTERVALS: f64 = 15.5;

/// What a node must still know after a restart, besides its proofs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Memo {
    /// Entries of an origin's log. They are verified again at every start.
    Log(LogPart),
    /// A suspended peer first called, or the user asked for its proof, at this Unix time in ms.
    Contact(PeerId, u64),
    /// No proof came after that, so the peer is let in until one does.
    Reprieved(PeerId),
}

pub(crate) struct Culprits {
    proven: PeerSet,
    listed: PeerSet,
    /// Those that were proven until the proof rotted. They are suspended like the listed.
    lost: BTreeSet<PeerId>,
    /// Of those that are listed and not proven: when each that has called is let in, and who is.
    lapses_at: BTreeMap<PeerId, Time>,
    reprieved: BTreeSet<PeerId>,
    /// Of all that are proven or listed, but for the surplus.
    tally: Tally,
    surplus: Surplus,
}

impl Culprits {
    /// The driver has verified the proofs in the `settings` again, and we the logs that name `listed`.
    pub(crate) fn restore(cx: &mut Context, settings: &Settings, listed: &[PeerId]) -> Self {
        let (lost, lapses_at, reprieved, tally, surplus) = Default::default();
        let none = || PeerSet::new(&cx.register);
        let mut culprits =
            Self { proven: none(), listed: none(), lost, lapses_at, reprieved, tally, surplus };
        for &culprit in settings.convicted.iter().take(Surplus::begins_after(&cx.manifest)) {
            culprits.count(culprit);
            culprits.proven.insert(culprit);
        }
        for &culprit in listed {
            culprits.count(culprit);
            culprits.listed.insert(culprit);
        }
        for &culprit in &settings.convicted_late {
            match culprits.is_known(&culprit) {
                true => cx.outputs.push_back(Output::DropLateProof(culprit)),
                false => culprits.surplus.keep(cx, culprit),
            }
        }
        for memo in &settings.memos {
            match *memo {
                Memo::Contact(peer, wall_ms) if culprits.is_suspended(&peer) => {
                    let passed = Duration::from_millis(cx.wall_ms.saturating_sub(wall_ms));
                    let left = cx.interval.mul_f64(LAPSE_INTERVALS).saturating_sub(passed);
                    culprits.lapses_at.entry(peer).or_insert(cx.now + left);
                }
                Memo::Reprieved(peer) if culprits.is_suspended(&peer) => {
                    culprits.lapses_at.remove(&peer);
                    culprits.reprieved.insert(peer);
                }
                _ => {}
            }
        }
        culprits
    }

    pub(crate) fn is_proven(&self, peer: &PeerId) -> bool {
        self.proven.contains(peer) || self.is_surplus(peer)
    }

    /// Whether we shut this peer out only until newer culprits take its place.
    pub(crate) fn is_surplus(&self, peer: &PeerId) -> bool {
        self.surplus.contains(peer)
    }

    /// The driver has every proof but these.
    pub(crate) fn surplus_proof(&self, peer: &PeerId) -> Option<&Proof> {
        self.surplus.proof(peer)
    }

    /// A new one of the surplus waits to be kept, and named to our neighbours.
    pub(crate) fn line_up(&mut self, cx: &Context, peer: PeerId, from: Option<LinkId>) {
        self.surplus.line_up(cx, peer, from);
    }

    /// Those of the surplus to name now, each with the neighbour that brought it.
    pub(crate) fn take_turns(&mut self, cx: &mut Context) -> Vec<(PeerId, Option<LinkId>)> {
        self.surplus.take_turns(cx)
    }

    /// Those of the surplus that a new neighbour is told of.
    pub(crate) fn newest_surplus(&self) -> impl Iterator<Item = PeerId> {
        self.surplus.newest_told()
    }

    pub(crate) fn is_listed(&self, peer: &PeerId) -> bool {
        self.listed.contains(peer)
    }

    pub(crate) fn is_known(&self, peer: &PeerId) -> bool {
        self.is_listed(peer) || self.is_proven(peer) || self.lost.contains(peer)
    }

    pub(crate) fn shuts_out(&self, peer: &PeerId) -> bool {
        self.is_known(peer) && !self.reprieved.contains(peer)
    }

    pub(crate) fn count_shut_out(&self) -> u32 {
        self.tally.count - self.reprieved.len() as u32 + self.surplus.len() as u32
    }

    pub(crate) fn count_proven(&self) -> usize {
        self.proven.len()
    }

    pub(crate) fn tally(&self) -> Tally {
        self.tally
    }

    /// Those that have called, or that the user has asked about, and whose proofs we still lack.
    pub(crate) fn owed(&self) -> impl Iterator<Item = PeerId> {
        self.lapses_at.keys().chain(&self.reprieved).copied()
    }

    /// The only way to expel for good: it takes a verified proof. Says whether the proof is new.
    pub(crate) fn convict(&mut self, cx: &mut Context, conviction: Conviction) -> bool {
        let culprit = conviction.culprit();
        let is_counted = self.is_known(&culprit) && !self.is_surplus(&culprit);
        if !is_counted && self.tally.count as usize >= Surplus::begins_after(&cx.manifest) {
            let is_new = self.surplus.add(conviction);
            if is_new {
                cx.report(Event::Verified { culprit });
            }
            return is_new;
        }
        self.surplus.remove(cx, culprit);
        self.count(culprit);
        if !self.proven.insert(culprit) {
            return false;
        }
        self.lapses_at.remove(&culprit);
        self.reprieved.remove(&culprit);
        cx.outputs.push_back(Output::KeepProof(Box::new(conviction)));
        cx.report(Event::Verified { culprit });
        true
    }

    /// Says whether we had taken the proof to be there.
    pub(crate) fn lose_proof(&mut self, cx: &mut Context, culprit: PeerId) -> bool {
        self.surplus.remove(cx, culprit);
        let was_proven = self.proven.remove(&culprit);
        self.lost.extend(was_proven.then_some(culprit));
        was_proven
    }

    /// A verified log names these peers. Returns those that are newly suspended.
    pub(crate) fn list(&mut self, cx: &mut Context, names: &[PeerId]) -> Vec<PeerId> {
        let mut suspended = Vec::new();
        for &peer in names {
            self.surplus.remove(cx, peer);
            suspended.extend(self.count(peer).then_some(peer));
            self.listed.insert(peer);
        }
        if !suspended.is_empty() {
            cx.report(Event::Suspended { culprits: suspended.clone() });
        }
        suspended
    }

    /// This peer has called, or the user has asked for its proof. Says whether that is now owed.
    pub(crate) fn contact(&mut self, cx: &mut Context, peer: PeerId) -> bool {
        let is_first = self.is_suspended(&peer) && !self.lapses_at.contains_key(&peer);
        if is_first {
            self.lapses_at.insert(peer, cx.now + cx.interval.mul_f64(LAPSE_INTERVALS));
            cx.outputs.push_back(Output::Remember(Memo::Contact(peer, cx.wall_ms)));
        }
        is_first
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let lapsed = self.lapses_at.extract_if(.., |_, at| *at <= cx.now);
        let culprits: Vec<PeerId> = lapsed.map(|(peer, _)| peer).collect();
        if !culprits.is_empty() {
            self.reprieved.extend(&culprits);
            cx.outputs.extend(culprits.iter().map(|&it| Output::Remember(Memo::Reprieved(it))));
            cx.report(Event::Reprieved { culprits });
        }
    }

    fn is_suspended(&self, peer: &PeerId) -> bool {
        self.shuts_out(peer) && !self.is_proven(peer)
    }

    /// Adds a peer to the tally unless it is known already, and says whether it did.
    fn count(&mut self, peer: PeerId) -> bool {
        let is_new = !self.is_known(&peer);
        if is_new {
            self.tally.count += 1;
            let hash = blake3::hash(&peer.0);
            self.tally.sum.iter_mut().zip(hash.as_bytes()).for_each(|(sum, byte)| *sum ^= byte);
        }
        is_new
    }
}
