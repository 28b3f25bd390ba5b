//! Who is shut out: for good on a proof, or on an origin's word until the proof is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_trust::{
    Conviction, CulpritId, LogPart, PeerId, PeerSet, Proof, ShortIds, ShortPage, ShortSet,
};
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
    /// A page of short ids, which is verified again too.
    ShortPage(ShortPage),
    /// Its proof was synced, which voids the earlier memos about this peer.
    Proven(PeerId),
}

/// What the logs on a disk list.
#[derive(Default)]
pub(crate) struct Listed {
    pub(crate) keys: Vec<PeerId>,
    pub(crate) pages: Vec<ShortIds>,
}

pub(crate) struct Culprits {
    proven: PeerSet,
    /// By their keys, and by short ids.
    listed: PeerSet,
    short: ShortSet,
    /// Those that are proven or lost, and not listed in either way.
    unlisted: BTreeSet<PeerId>,
    /// The keys that we know, and the short ids whose keys we do not.
    count: u32,
    /// Those that were proven until the proof rotted. They are suspended like the listed.
    lost: BTreeSet<PeerId>,
    /// Of those that are listed and not proven: when each that has called is let in, and who is.
    lapses_at: BTreeMap<PeerId, Time>,
    reprieved: BTreeSet<PeerId>,
    /// Those about whom a memo stands, which would let them in early if their proofs were lost.
    noted: BTreeSet<PeerId>,
    /// Of all that is listed, and of the unlisted. It does not depend on what came first.
    tally: Tally,
    surplus: Surplus,
}

impl Culprits {
    /// The driver has verified the proofs in the `settings` again, and we the logs that name `listed`.
    pub(crate) fn restore(cx: &mut Context, settings: &Settings, listed: &Listed) -> Self {
        let (unlisted, count, lost, lapses_at, reprieved, noted, tally, surplus) =
            Default::default();
        let mut culprits = Self {
            proven: PeerSet::new(&cx.register),
            listed: PeerSet::new(&cx.register),
            short: ShortSet::new(&cx.register),
            unlisted,
            count,
            lost,
            lapses_at,
            reprieved,
            noted,
            tally,
            surplus,
        };
        listed.keys.iter().for_each(|&culprit| _ = culprits.add_listed(culprit));
        listed.pages.iter().for_each(|ids| _ = culprits.list_short(cx, ids));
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
                let passed = Duration::from_millis(cx.wall_ms.saturating_sub(wall_ms));
                let left = cx.interval.mul_f64(LAPSE_INTERVALS).saturating_sub(passed);
                self.lapses_at.entry(peer).or_insert(cx.now + left);
            }
            Memo::Reprieved(peer) if self.is_suspended(&peer) => {
                self.lapses_at.remove(&peer);
                self.reprieved.insert(peer);
            }
            Memo::Proven(peer) => {
                self.lapses_at.remove(&peer);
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
        match self.proven.contains(peer) {
            true => !self.unlisted.contains(peer),
            false => self.listed.contains(peer) || !self.short.ids_of(peer).is_empty(),
        }
    }

    /// The same, for a culprit as a message names it.
    pub(crate) fn lists(&self, name: &CulpritId) -> bool {
        name.key().map_or_else(|| self.short.contains(name), |key| self.is_listed(&key))
    }

    /// The culprit that has this name, if we have its proof.
    pub(crate) fn proven_key(&self, name: &CulpritId) -> Option<PeerId> {
        name.key().or_else(|| self.short.key_of(name)).filter(|key| self.is_proven(key))
    }

    /// Every name under which this peer's proof may be asked for.
    pub(crate) fn names_of(&self, peer: PeerId) -> Vec<CulpritId> {
        let mut names = self.short.ids_of(&peer);
        names.push(peer.into());
        names
    }

    pub(crate) fn is_known(&self, peer: &PeerId) -> bool {
        self.knows_key(peer) || self.is_surplus(peer) || !self.short.ids_of(peer).is_empty()
    }

    pub(crate) fn shuts_out(&self, peer: &PeerId) -> bool {
        self.is_known(peer) && !self.reprieved.contains(peer)
    }

    pub(crate) fn shuts_out_by_key(&self, peer: &PeerId) -> bool {
        self.knows_key(peer) && !self.reprieved.contains(peer)
    }

    pub(crate) fn count_shut_out(&self) -> u32 {
        self.count.saturating_sub(self.reprieved.len() as u32) + self.surplus.len() as u32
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
        if self.count as usize >= Surplus::begins_after(&cx.manifest) && !is_counted() {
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
            let is_new = self.add_listed(peer) && !self.reprieved.contains(&peer);
            suspended.extend(is_new.then_some(peer));
        }
        if !suspended.is_empty() {
            cx.report(Event::Suspended { culprits: suspended.clone() });
        }
        suspended
    }

    /// A verified page has these ids. Returns the unlisted culprits that it turns out to name.
    pub(crate) fn list_short(
        &mut self,
        cx: &mut Context,
        ids: &ShortIds,
    ) -> Vec<(CulpritId, PeerId)> {
        if !self.short.insert(ids) {
            return Vec::new();
        }
        cx.report(Event::SuspendedByIds { culprits: ids.clone() });
        self.count += ids.iter().len() as u32;
        self.add_to_tally(&ids.salt, ids.iter().len() as i32);
        for peer in Vec::from_iter(self.surplus.keys().filter(|it| ids.find(it).is_some())) {
            self.surplus.remove(cx, peer);
        }
        let near = ids.ranges().flat_map(|range| self.unlisted.range(range));
        let found: Vec<_> = match self.unlisted.is_empty() {
            true => Vec::new(),
            false => near.filter_map(|&peer| Some((ids.find(&peer)?, peer))).collect(),
        };
        for &(_, peer) in &found {
            self.unlisted.remove(&peer);
            self.add_to_tally(&peer.0, -1);
            self.solve(peer);
        }
        found
    }

    /// We have this peer's proof. Returns the short ids that we did not know to be its own.
    pub(crate) fn solve(&mut self, peer: PeerId) -> Vec<CulpritId> {
        let solved = self.short.solve(peer);
        self.count -= solved.len() as u32;
        solved
    }

    /// Reports those of these peers that only a short id suspends, and returns them.
    pub(crate) fn recognise(&self, cx: &mut Context, mut peers: Vec<PeerId>) -> Vec<PeerId> {
        peers.retain(|peer| !self.knows_key(peer) && self.is_suspended(peer));
        if !peers.is_empty() {
            cx.report(Event::Suspended { culprits: peers.clone() });
        }
        peers
    }

    /// This peer has called, or the user has asked for its proof. Says whether that is now owed.
    pub(crate) fn contact(&mut self, cx: &mut Context, peer: PeerId) -> bool {
        let is_first = self.is_suspended(&peer) && !self.lapses_at.contains_key(&peer);
        if is_first {
            self.recognise(cx, vec![peer]);
            self.noted.insert(peer);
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

    fn knows_key(&self, peer: &PeerId) -> bool {
        self.listed.contains(peer) || self.proven.contains(peer) || self.lost.contains(peer)
    }

    /// Says whether the key is new.
    fn add_listed(&mut self, peer: PeerId) -> bool {
        if !self.listed.insert(peer) {
            return false;
        }
        if !self.unlisted.remove(&peer) {
            self.add_to_tally(&peer.0, 1);
        }
        let is_new = !self.proven.contains(&peer) && !self.lost.contains(&peer);
        self.count += u32::from(is_new);
        is_new
    }

    /// Says whether the proof is new.
    fn add_proven(&mut self, peer: PeerId) -> bool {
        if !self.proven.insert(peer) {
            return false;
        }
        let is_new = !self.listed.contains(&peer) && !self.lost.contains(&peer);
        self.count += u32::from(is_new);
        if self.solve(peer).is_empty() && is_new && self.short.ids_of(&peer).is_empty() {
            self.unlisted.insert(peer);
            self.add_to_tally(&peer.0, 1);
        }
        true
    }

    /// The same `bytes` a second time take themselves out of the sum.
    fn add_to_tally(&mut self, bytes: &[u8], culprits: i32) {
        self.tally.count = self.tally.count.saturating_add_signed(culprits);
        let hash = blake3::hash(bytes);
        self.tally.sum.iter_mut().zip(hash.as_bytes()).for_each(|(sum, byte)| *sum ^= byte);
    }
}
