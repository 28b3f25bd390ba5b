//! Who is shut out: for good on a proof, or on an origin's word until the proof is needed.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{Conviction, PeerId, PeerSet, Proof};

use super::surplus::Surplus;
use crate::context::Context;
use crate::wire::Tally;
use crate::{Event, LinkId, Memo, Output, Settings, Time};

/// Promise 3b lets a suspended peer back in at most 16 intervals after it first calls.
const LAPSE_INTERVALS: f64 = 15.5;

pub(crate) struct Culprits {
    proven: PeerSet,
    listed: PeerSet,
    /// How many are proven and not listed.
    unlisted: usize,
    /// Those that were proven until the proof rotted. They are suspended like the listed.
    lost: BTreeSet<PeerId>,
    /// Of those that are listed and not proven: when each that has called is let in, and who is.
    lapses_at: BTreeMap<PeerId, Time>,
    reprieved: BTreeSet<PeerId>,
    /// Of those that called in an earlier run: the Unix time in ms at which each is let in. The wall clock
    /// may be wrong, so that holds only while it says so, until this run alone has waited for long enough.
    lapses_by_wall: BTreeMap<PeerId, u64>,
    /// Those about whom a memo stands, which would let them in early if their proofs were lost.
    noted: BTreeSet<PeerId>,
    /// Of all that are listed, proven or lost. It does not depend on what came first.
    tally: Tally,
    surplus: Surplus,
}

impl Culprits {
    /// The driver has verified the proofs in the `settings` again, and we the logs that name `listed`.
    pub(crate) fn restore(cx: &mut Context, settings: &Settings, listed: &[PeerId]) -> Self {
        let (lost, lapses_at, reprieved, noted, tally, surplus) = Default::default();
        let mut culprits = Self {
            proven: PeerSet::new(&cx.register),
            listed: PeerSet::new(&cx.register),
            unlisted: 0,
            lost,
            lapses_at,
            reprieved,
            lapses_by_wall: BTreeMap::new(),
            noted,
            tally,
            surplus,
        };
        listed.iter().for_each(|&culprit| _ = culprits.add_listed(culprit));
        for &culprit in settings.convicted.iter().take(Surplus::begins_after(&cx.manifest)) {
            culprits.add_proven(culprit);
        }
        for &culprit in &settings.convicted_late {
            match culprits.is_known(&culprit) {
                true => cx.outputs.push_back(Output::DropLateProof(culprit)),
                false => culprits.surplus.keep(cx, culprit),
            }
        }
        settings.memos.iter().for_each(|memo| culprits.replay(cx, memo));
        for peer in Vec::from_iter(culprits.noted.iter().copied()) {
            culprits.proof_synced(cx, peer);
        }
        culprits
    }

    fn replay(&mut self, cx: &Context, memo: &Memo) {
        if let Memo::Contact(peer, _) | Memo::Reprieved(peer) = *memo {
            self.noted.insert(peer);
        }
        match *memo {
            Memo::Contact(peer, wall_ms) if self.is_suspended(&peer) => {
                let wait = cx.interval.mul_f64(LAPSE_INTERVALS);
                self.lapses_at.insert(peer, cx.now + wait);
                self.lapses_by_wall
                    .entry(peer)
                    .or_insert(wall_ms.saturating_add(wait.as_millis() as u64));
            }
            Memo::Reprieved(peer) if self.is_suspended(&peer) => {
                self.end_wait(&peer);
                self.reprieved.insert(peer);
            }
            Memo::Proven(peer) => {
                self.end_wait(&peer);
                self.reprieved.remove(&peer);
                self.noted.remove(&peer);
            }
            _ => {}
        }
    }

    /// The wait for this proof is over, so a later loss of it begins a new one.
    pub(crate) fn proof_synced(&mut self, cx: &mut Context, peer: PeerId) {
        if self.is_proven(&peer) && self.noted.remove(&peer) {
            cx.outputs.push_back(Output::Remember(Memo::Proven(peer)));
        }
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

    /// Whether we hold a proof that may not have reached any origin.
    pub(crate) fn has_unlisted(&self) -> bool {
        self.unlisted > 0
    }

    pub(crate) fn is_known(&self, peer: &PeerId) -> bool {
        self.knows_key(peer) || self.is_surplus(peer)
    }

    pub(crate) fn shuts_out(&self, peer: &PeerId) -> bool {
        self.is_known(peer) && !self.reprieved.contains(peer)
    }

    pub(crate) fn count_shut_out(&self) -> u32 {
        self.tally.count.saturating_sub(self.reprieved.len() as u32) + self.surplus.len() as u32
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
        let is_counted = || self.is_known(&culprit) && !self.is_surplus(&culprit);
        if self.tally.count as usize >= Surplus::begins_after(&cx.manifest) && !is_counted() {
            let is_new = self.surplus.add(conviction);
            if is_new {
                cx.report(Event::Verified { culprit });
            }
            return is_new;
        }
        self.surplus.remove(cx, culprit);
        if !self.add_proven(culprit) {
            return false;
        }
        self.end_wait(&culprit);
        self.reprieved.remove(&culprit);
        cx.outputs.push_back(Output::KeepProof(Box::new(conviction)));
        cx.report(Event::Verified { culprit });
        true
    }

    /// Says whether we had taken the proof to be there.
    pub(crate) fn lose_proof(&mut self, cx: &mut Context, culprit: PeerId) -> bool {
        self.surplus.remove(cx, culprit);
        let was_proven = self.proven.remove(&culprit);
        self.unlisted -= usize::from(was_proven && !self.is_listed(&culprit));
        self.lost.extend(was_proven.then_some(culprit));
        was_proven
    }

    /// The proofs against the `voided` are gone, and no log names the `unlisted` any more. Returns those who are then free.
    pub(crate) fn forget(
        &mut self,
        cx: &mut Context,
        voided: &[PeerId],
        unlisted: &[PeerId],
    ) -> Vec<PeerId> {
        let known = BTreeSet::from_iter(
            voided.iter().chain(unlisted).copied().filter(|it| self.knows_key(it)),
        );
        for peer in voided {
            self.surplus.remove(cx, *peer);
            self.unlisted -= usize::from(self.proven.remove(peer) && !self.is_listed(peer));
        }
        for peer in unlisted {
            self.lost.remove(peer);
            self.unlisted += usize::from(self.listed.remove(peer) && self.proven.contains(peer));
        }
        let mut free = Vec::from_iter(known.into_iter().filter(|it| !self.knows_key(it)));
        for peer in &free {
            self.end_wait(peer);
            self.reprieved.remove(peer);
            self.tally.count -= 1;
            self.toggle_in_sum(peer);
            // A later suspension begins a new wait for its proof.
            cx.outputs.extend(self.noted.take(peer).map(|it| Output::Remember(Memo::Proven(it))));
        }
        // A log can be younger than a proof that it lists. We know that no proof will come, and need not wait for one.
        for &peer in voided {
            if self.is_suspended(&peer) {
                self.end_wait(&peer);
                self.reprieved.insert(peer);
                self.noted.insert(peer);
                cx.outputs.push_back(Output::Remember(Memo::Reprieved(peer)));
                free.push(peer);
            }
        }
        free
    }

    /// A verified log names these peers. Returns those that are newly suspended.
    pub(crate) fn list(&mut self, cx: &mut Context, names: &[PeerId]) -> Vec<PeerId> {
        let mut suspended = Vec::new();
        for &peer in names {
            self.surplus.remove(cx, peer);
            let is_new = self.add_listed(peer) && !self.reprieved.contains(&peer);
            suspended.extend(is_new.then_some(peer));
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
            self.noted.insert(peer);
            self.lapses_at.insert(peer, cx.now + cx.interval.mul_f64(LAPSE_INTERVALS));
            cx.outputs.push_back(Output::Remember(Memo::Contact(peer, cx.wall_ms)));
        }
        is_first
    }

    /// Returns those that are suspended again, since the wall clock has gone back.
    pub(crate) fn tick(&mut self, cx: &mut Context) -> Vec<PeerId> {
        let (mut lapsed, mut again) = (Vec::new(), Vec::new());
        for (peer, _) in self.lapses_at.extract_if(.., |_, at| *at <= cx.now) {
            self.lapses_by_wall.remove(&peer);
            lapsed.extend(self.reprieved.insert(peer).then_some(peer));
            cx.outputs.push_back(Output::Remember(Memo::Reprieved(peer)));
        }
        for (&peer, &at_ms) in &self.lapses_by_wall {
            match at_ms <= cx.wall_ms {
                true => lapsed.extend(self.reprieved.insert(peer).then_some(peer)),
                false => again.extend(self.reprieved.take(&peer)),
            }
        }
        if !lapsed.is_empty() {
            cx.report(Event::Reprieved { culprits: lapsed });
        }
        if !again.is_empty() {
            cx.report(Event::Suspended { culprits: again.clone() });
        }
        again
    }

    fn end_wait(&mut self, peer: &PeerId) {
        self.lapses_at.remove(peer);
        self.lapses_by_wall.remove(peer);
    }

    fn is_suspended(&self, peer: &PeerId) -> bool {
        self.shuts_out(peer) && !self.is_proven(peer)
    }

    fn knows_key(&self, peer: &PeerId) -> bool {
        self.listed.contains(peer) || self.proven.contains(peer) || self.lost.contains(peer)
    }

    /// Says whether the key is new.
    fn add_listed(&mut self, peer: PeerId) -> bool {
        let is_new = self.add_to_tally(peer);
        self.unlisted -= usize::from(self.listed.insert(peer) && self.proven.contains(&peer));
        is_new
    }

    /// Says whether the proof is new.
    fn add_proven(&mut self, peer: PeerId) -> bool {
        self.add_to_tally(peer);
        let is_new = self.proven.insert(peer);
        self.unlisted += usize::from(is_new && !self.is_listed(&peer));
        is_new
    }

    /// Says whether the key is new.
    fn add_to_tally(&mut self, peer: PeerId) -> bool {
        let is_new = !self.knows_key(&peer);
        if is_new {
            self.tally.count = self.tally.count.saturating_add(1);
            self.toggle_in_sum(&peer);
        }
        is_new
    }

    fn toggle_in_sum(&mut self, peer: &PeerId) {
        let hash = blake3::hash(&peer.0);
        self.tally.sum.iter_mut().zip(hash.as_bytes()).for_each(|(sum, byte)| *sum ^= byte);
    }
}
