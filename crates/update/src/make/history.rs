//! What a release lists of those before it: the files that have been dropped or replaced.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use patchswarm_trust::ENTRIES_MAX;

use super::Recipe;
use super::played::seeming_saves;
use super::tree::Tree;
use crate::Mistake;
use crate::format::{Build, DROPPED_MAX, Entry, Index, Kind};

/// Every player fetches the index, and dropped files matter only to one who has lost its record. This
/// holds about 40,000 of them. The oldest are forgotten first.
const DROPPED_LEN_MAX: usize = 4 << 20;

/// The same for the earlier forms of files that are still in the game, which matter more seldom.
const REPLACED_LEN_MAX: usize = 1 << 20;

impl Recipe {
    /// [`Index::dropped`] and [`Index::replaced`]. They take at most `room` bytes of the index.
    pub(super) fn history(
        &self,
        index: &Index,
        old: &[Tree],
        room: usize,
    ) -> (Vec<Build>, Vec<Build>) {
        let (new, earlier) = (&index.build, self.weighed(index));
        let dropped_room = room.min(DROPPED_LEN_MAX);
        let mut list = EarlierFiles::new(dropped_room);
        list.gather(&earlier, old, |entry| new.find(&entry.path).is_none());
        let count = list.builds.len();
        list.bytes_left = REPLACED_LEN_MAX.min(room - dropped_room);
        list.gather(&earlier, old, |entry| new.find(&entry.path).is_some_and(|it| it != entry));
        let replaced = list.builds.split_off(count);
        (list.builds, replaced)
    }

    /// See [`Index::unproven`].
    pub(super) fn unproven(&self, dropped: &[Build], old: &[Tree]) -> BTreeSet<String> {
        let was_released = |path| self.was_released(path, old);
        let entries = dropped.iter().flat_map(Build::entries);
        let unproven = entries.filter(|it| it.kind != Kind::Folder && !was_released(&it.path));
        unproven.map(|entry| entry.path.clone()).collect()
    }

    /// A mistake if `tree`, which is one of the `old` builds, seems to hold a tester's saves.
    pub(super) fn played(&self, tree: &Tree, new: &Build, old: &[Tree]) -> Option<Mistake> {
        let saves = seeming_saves(tree, new, |path| self.was_released(path, old));
        (!saves.is_empty()).then(|| Mistake::PlayedOldBuild { name: tree.name.clone(), saves })
    }

    /// Whether the last release or a record shows that the game has had a file or a link here.
    fn was_released(&self, path: &str, old: &[Tree]) -> bool {
        self.predecessors().any(|it| it.build.has_leaf(path) || it.once_had(path))
            || old.iter().filter_map(|it| it.recorded.as_ref()).any(|it| it.has_leaf(path))
    }
}

/// Gathers each form of a file once, until a limit is reached.
struct EarlierFiles<'a> {
    builds: Vec<Build>,
    listed: HashSet<&'a Entry>,
    bytes_left: usize,
    entries_left: usize,
}

impl<'a> EarlierFiles<'a> {
    fn new(bytes_left: usize) -> Self {
        let (builds, listed) = Default::default();
        Self { builds, listed, bytes_left, entries_left: ENTRIES_MAX }
    }

    /// Adds the wanted entries of every earlier build that is known, newest first.
    fn gather(
        &mut self,
        earlier: &[&'a Index],
        old: &'a [Tree],
        is_wanted: impl Fn(&Entry) -> bool,
    ) {
        earlier.iter().for_each(|it| self.add(&it.build, &is_wanted));
        old.iter().for_each(|it| self.add(it.released(), &is_wanted));
        for earlier in earlier {
            // Older versions of its own files. An earlier program let a tester's files in here too.
            let is_own = |it: &Entry| earlier.build.find(&it.path).is_some() && is_wanted(it);
            earlier.payloads.iter().for_each(|it| self.add(&it.from, is_own));
            earlier.history().for_each(|it| self.add(it, &is_wanted));
        }
    }

    fn add(&mut self, old: &'a Build, is_wanted: impl Fn(&Entry) -> bool) {
        let mut by_path = BTreeMap::new();
        for entry in old.entries() {
            let path = entry.path.as_str();
            if is_wanted(entry) && self.listed.insert(entry) {
                by_path.insert(path, entry.clone());
                for folder in path.match_indices('/').map(|(at, _)| &path[..at]) {
                    let entry = || Arc::new(Entry { path: folder.into(), kind: Kind::Folder });
                    by_path.entry(folder).or_insert_with(entry);
                }
            }
        }
        let entries = Vec::from_iter(by_path.into_values().map_while(|entry| {
            self.bytes_left = self.bytes_left.checked_sub(entry.packed_len(old.piece_len()))?;
            self.entries_left = self.entries_left.checked_sub(1)?;
            Some(entry)
        }));
        if !entries.is_empty() && self.builds.len() < DROPPED_MAX {
            let build = Build::new(entries, old.piece_len());
            self.builds.push(build.expect("part of a build, with its folders, is a build"));
        }
    }
}
