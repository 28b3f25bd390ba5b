//! A draft's channels, releases, amendments and open pushes.

use std::collections::BTreeSet;

use super::Draft;
#[cfg(doc)]
use crate::Ledger;
use crate::ledger::{ChangeId, ChannelState, KeptRelease, OpenPush, ReleaseEntry, Servers};
use crate::{Deadline, PatchId, Unlocking};

impl Draft {
    /// This change's place in the order of the game's changes: how many it follows. No clock has a say in it.
    pub fn turn(&self) -> u64 {
        self.history.len() as u64
    }

    /// The time that a signer with this clock goes by. It is never before the ledger's own date.
    pub fn date_ms(&self, now_ms: u64) -> u64 {
        now_ms.max(self.renewed_ms)
    }

    /// Whether the release is withdrawn, and will never be signed again.
    pub fn is_withdrawn_for_good(&self, patch: PatchId) -> bool {
        self.withdrawal(patch).is_some() && !self.awaits_reissue(patch)
    }

    /// Ends each rollout of a withdrawn release, so that its players get the live one, and drops each withdrawn way back.
    /// A rollout that awaits a reissue stays, since nothing speaks against its build.
    pub(super) fn leave_the_withdrawn(&mut self) {
        let changed = self.channels().filter_map(|(name, old)| {
            // A forged turn would make every later push yield.
            let mut state = ChannelState { turn: old.turn.min(self.turn()), ..old.clone() };
            state.ways_back.retain(|it| self.withdrawal(it.manifest).is_none());
            if let Some(next) = state.next.filter(|it| self.is_withdrawn_for_good(*it)) {
                state.end_rollout();
                state.note_rollback(next);
            }
            (state != *old).then(|| (name.to_owned(), state))
        });
        for (name, state) in Vec::from_iter(changed) {
            self.set_channel(&name, state);
        }
    }

    /// Keeps [`ReleaseEntry::left_ms`] true.
    pub(super) fn note_departures(&mut self, now_ms: u64) {
        let named = BTreeSet::from_iter(self.channels().flat_map(|(_, it)| it.named()));
        let outdated =
            self.releases().filter(|(id, it)| named.contains(id) == it.left_ms.is_some());
        for (patch, entry) in Vec::from_iter(outdated.map(|(patch, it)| (patch, it.to_entry()))) {
            let left_ms = entry.left_ms.is_none().then_some(self.date_ms(now_ms));
            self.set_release(patch, ReleaseEntry { left_ms, ..entry });
        }
    }

    /// See [`Ledger::channel`].
    pub fn channel(&self, name: &str) -> Option<&ChannelState> {
        self.entries.channels.get(name)
    }

    /// See [`Ledger::channels`].
    pub fn channels(&self) -> impl Iterator<Item = (&str, &ChannelState)> {
        self.entries.channels.iter().map(|(name, state)| (name.as_str(), state))
    }

    /// Begins or changes a channel. It then no longer counts as imported.
    pub fn set_channel(&mut self, name: &str, state: ChannelState) {
        let state = ChannelState { imported: None, ..state };
        self.entries.channels.set(name.into(), state, self.change);
    }

    /// Enters a channel from before ledgers, whose `state` must say what it was
    /// [`imported`](ChannelState::imported) from. A higher serial or any promotion outranks it.
    pub fn import_channel(&mut self, name: &str, mut state: ChannelState) {
        state.doubt_the_newer(|patch| self.release(patch).map(|it| it.number));
        let state = self.channel(name).map_or(state.clone(), |ours| ours.reconciled(&state));
        if self.channel(name) != Some(&state) {
            self.entries.channels.set(name.into(), state, self.change);
        }
    }

    /// See [`Ledger::release`].
    pub fn release(&self, patch: PatchId) -> Option<KeptRelease<'_>> {
        self.entries.releases.get(patch)
    }

    /// See [`Ledger::releases`].
    pub fn releases(&self) -> impl Iterator<Item = (PatchId, KeptRelease<'_>)> {
        self.entries.releases.iter()
    }

    /// Keeps a release. One that a granted or a retired key has signed counts only while it is kept.
    pub fn set_release(&mut self, patch: PatchId, entry: ReleaseEntry) {
        self.entries.releases.set(patch, &entry, self.change);
    }

    /// Notes that the kept release `new` has the build of `old`, signed again.
    pub fn note_reissue(&mut self, old: PatchId, new: PatchId) {
        let mut predecessors =
            self.release(old).map_or_else(Vec::new, |it| it.predecessors().collect());
        predecessors.push(old);
        if let Some(entry) = self.release(new).map(KeptRelease::to_entry) {
            let turn = self.release(old).map_or(entry.turn, |it| it.turn);
            self.set_release(new, ReleaseEntry { predecessors, turn, ..entry });
        }
    }

    /// Forgets a release and its amendments. Its withdrawal stays.
    pub fn remove_release(&mut self, patch: PatchId) {
        self.entries.releases.remove(patch);
        self.entries.servers.remove(&patch);
        self.entries.deadlines.remove(&patch);
        self.entries.unlocks.remove(&patch);
    }

    /// See [`Ledger::servers`].
    pub fn servers(&self, patch: PatchId) -> Option<&Servers> {
        self.entries.servers.get(&patch)
    }

    /// Replaces the servers of one release.
    pub fn set_servers(&mut self, patch: PatchId, servers: Servers) {
        self.import_servers(patch, Servers { imported: None, ..servers });
    }

    pub(crate) fn import_servers(&mut self, patch: PatchId, servers: Servers) {
        self.entries.servers.set(patch, servers, self.change);
    }

    /// See [`Ledger::deadline`].
    pub fn deadline(&self, patch: PatchId) -> Option<Option<Deadline>> {
        self.entries.deadlines.get(&patch).copied()
    }

    /// Replaces or ends the deadline of one release.
    pub fn set_deadline(&mut self, patch: PatchId, deadline: Option<Deadline>) {
        self.entries.deadlines.set(patch, deadline, self.change);
    }

    /// See [`Ledger::unlock`].
    pub fn unlock(&self, patch: PatchId) -> Option<Unlocking> {
        self.entries.unlocks.get(&patch).copied()
    }

    /// Gives out the key of a sealed release. The time of its first unlock stays.
    pub fn set_unlock(&mut self, patch: PatchId, unlocking: Unlocking) {
        if self.unlock(patch).is_none_or(|first| first.key != unlocking.key) {
            self.entries.unlocks.set(patch, unlocking, self.change);
        }
    }

    /// See [`Ledger::open_pushes`].
    pub fn open_pushes(&self) -> impl Iterator<Item = (ChangeId, &OpenPush)> {
        self.entries.pushes.iter().map(|(push, entry)| (*push, entry))
    }

    /// Enters a push under this draft's change, which then names it.
    pub fn open_push(&mut self, push: OpenPush) {
        self.set_push(self.change, push);
    }

    /// Changes the entry of a push.
    pub fn set_push(&mut self, id: ChangeId, push: OpenPush) {
        self.entries.pushes.set(id, push, self.change);
    }

    /// Ends a push. Returns whether it was still entered.
    pub fn close_push(&mut self, push: ChangeId) -> bool {
        let was_open = self.entries.pushes.get(&push).is_some();
        self.entries.pushes.remove(&push);
        was_open
    }
}
