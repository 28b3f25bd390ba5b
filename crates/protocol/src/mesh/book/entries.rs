//! The book's entries, in the order of their keys. Each holds its own key, which a map would repeat.

use std::ops::Range;
use std::sync::Arc;

use patchswarm_trust::PeerId;

use super::{ENTRIES_MAX, Entry, Key};

/// Room is added for so many at a time, and a full book has none to spare.
const GROWTH: usize = ENTRIES_MAX / 8;

#[derive(Default)]
pub(super) struct Entries(Vec<Entry>);

impl Entries {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn get(&self, key: &Key) -> Option<&Entry> {
        self.place(key).ok().map(|at| &self.0[at])
    }

    /// The caller leaves its peer and its slot as they are.
    pub(super) fn get_mut(&mut self, key: &Key) -> Option<&mut Entry> {
        self.place(key).ok().map(|at| &mut self.0[at])
    }

    pub(super) fn of(&self, peer: &PeerId) -> &[Entry] {
        &self.0[self.places(peer)]
    }

    pub(super) fn of_mut(&mut self, peer: &PeerId) -> &mut [Entry] {
        let places = self.places(peer);
        &mut self.0[places]
    }

    pub(super) fn values(&self) -> std::slice::Iter<'_, Entry> {
        self.0.iter()
    }

    pub(super) fn values_mut(&mut self) -> std::slice::IterMut<'_, Entry> {
        self.0.iter_mut()
    }

    pub(super) fn insert(&mut self, entry: Entry) {
        match self.place(&entry.key()) {
            Ok(at) => self.0[at] = entry,
            Err(at) => {
                self.0.reserve_exact((self.len() + 1).next_multiple_of(GROWTH) - self.len());
                self.0.insert(at, entry);
            }
        }
    }

    pub(super) fn remove(&mut self, key: &Key) {
        _ = self.place(key).map(|at| self.0.remove(at));
    }

    pub(super) fn remove_all_of(&mut self, peer: &PeerId) {
        self.0.drain(self.places(peer));
    }

    pub(super) fn retain(&mut self, keep: impl FnMut(&Entry) -> bool) {
        self.0.retain(keep);
    }

    /// A name for a new entry's introducer, which has mostly named others.
    pub(super) fn share(&self, introducer: PeerId) -> Arc<PeerId> {
        let known = self.0.iter().map(|it| &it.introducer).find(|it| ***it == introducer);
        known.cloned().unwrap_or_else(|| introducer.into())
    }

    fn place(&self, key: &Key) -> Result<usize, usize> {
        self.0.binary_search_by(|it| it.key().cmp(key))
    }

    fn places(&self, peer: &PeerId) -> Range<usize> {
        let start = self.0.partition_point(|it| it.contact.peer < *peer);
        start..start + self.0[start..].iter().take_while(|it| it.contact.peer == *peer).count()
    }
}
