//! What a release knows of those before it: the mistakes that this shows, and what has been dropped.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use patchswarm_trust::{ENTRIES_MAX, folded};

use super::Recipe;
use super::listing::Unhashed;
use super::patterns::Patterns;
use super::played::seeming_saves;
use super::tree::Tree;
use crate::format::{Build, DROPPED_MAX, Entry, Index, Kind};
use crate::{Error, Mistake, Release};

/// Every player fetches the index, and dropped files matter only to one who has lost its record. This
/// holds about 40,000 of them. The oldest are forgotten first.
const DROPPED_LEN_MAX: usize = 4 << 20;

/// The same for the earlier forms of files that are still in the game, which matter more seldom.
const REPLACED_LEN_MAX: usize = 1 << 20;

impl Recipe {
    /// The release before this one, unless it is of another product.
    pub fn predecessor(&self) -> Option<&Index> {
        self.known_releases().filter(|it| it.product == self.product).max_by_key(|it| it.number)
    }

    /// That, or else one that is still sealed. It may only warn of what a script has forgotten, and
    /// nothing that it names may be copied.
    pub(super) fn last_made(&self) -> Option<&Index> {
        let sealed =
            self.earlier.as_ref().map(Release::index).filter(|it| it.product == self.product);
        self.predecessor().or(sealed)
    }

    fn known_releases(&self) -> impl Iterator<Item = &Index> {
        let base = self.base.as_ref().map(|it| &it.release);
        let is_base =
            move |it: &Release| base.is_some_and(|base| base.manifest().id() == it.manifest().id());
        // The files of one that is still sealed would be listed as dropped.
        self.earlier
            .iter()
            .filter(move |it| !is_base(it) && !it.is_secret())
            .chain(base)
            .map(Release::index)
    }

    /// Those that show before anything is hashed.
    pub(super) fn plain_mistakes(&self, new: &Unhashed, old: &[Unhashed]) -> Vec<Mistake> {
        let mut mistakes = Vec::from_iter((new.size() == 0).then_some(Mistake::EmptyBuild));
        mistakes.extend(Some(new.strays()).filter(|it| !it.is_empty()).map(Mistake::Played));
        let empty = old.iter().filter(|it| it.size() == 0);
        mistakes.extend(empty.map(|it| Mistake::EmptyOldBuild(it.root.display().to_string())));
        let base = self.base.iter().map(|it| &it.release);
        let shown = base.filter(|it| it.is_secret() && self.seal.is_none());
        mistakes.extend(shown.map(|it| Mistake::ShowsASealedBase(it.index().version.clone())));
        let sealed =
            self.earlier.iter().filter(|it| it.is_sealed() && self.predecessor().is_none());
        let is_ours = |it: &&Index| self.product.is_empty() || it.product == self.product;
        let sealed = sealed.map(Release::index).filter(is_ours);
        mistakes.extend(sealed.map(|it| Mistake::FollowsOnlyASealedOne(it.version.clone())));

        let earlier = self.known_releases();
        let installs = old.iter().filter_map(|it| it.record.as_ref()).map(|(it, _)| it);
        let known = (earlier.map(|it| (&it.version, &it.product, it.number)))
            .chain(installs.map(|it| (&it.version, &it.product, it.number)));
        for (version, product, number) in known {
            let earlier = format!("the earlier release {version}");
            if *product == self.product {
                mistakes.extend(
                    (self.number <= number)
                        .then_some(Mistake::NumberDoesNotRise { earlier, number }),
                );
            } else if self.product.is_empty() {
                mistakes.push(Mistake::NoProduct { earlier, product: product.clone() });
            } else {
                tracing::warn!(
                    "{earlier} is of the product {product:?}, so this is no update for its players"
                );
            }
        }
        mistakes
    }

    /// A mistake for each earlier build that the new one is not the next version of.
    pub(super) fn unrelated(&self, index: &Index, old: &[Tree]) -> Vec<Mistake> {
        let earlier =
            self.predecessor().map(|it| (format!("the earlier release {}", it.version), &it.build));
        let old = old.iter().map(|it| (format!("the old build {}", it.name), it.released()));
        let mistake = |(earlier, build): (String, &Build)| {
            let entries = Vec::from_iter(build.entries().iter().map(|it| &**it));
            // A player may lack this knowledge, so `follows` lets a renumbered pak pass.
            let is_sure = index.follows(entries.clone()) && index.lost_data(&entries).is_none();
            let lost = entries.iter().filter(|it| index.build.find(&it.path).is_none());
            let lost = lost.filter(|it| it.size() > 0).map(|it| (it.path.clone(), it.size()));
            (!is_sure).then(|| Mistake::Unrelated { earlier, lost: lost.collect() })
        };
        earlier.into_iter().chain(old).filter_map(mistake).collect()
    }

    pub(super) fn refuse_unless_forced(&self, mistakes: Vec<Mistake>) -> Result<(), Error> {
        if !mistakes.is_empty() && !self.force {
            return Err(Error::Mistakes(mistakes));
        }
        mistakes.iter().for_each(|mistake| tracing::warn!("forced, although {mistake}"));
        Ok(())
    }

    /// [`Index::dropped`] and [`Index::replaced`]. They take at most `room` bytes of the index.
    pub(super) fn history(
        &self,
        new: &Build,
        old: &[Tree],
        room: usize,
    ) -> (Vec<Build>, Vec<Build>) {
        let dropped_room = room.min(DROPPED_LEN_MAX);
        let mut list = EarlierFiles::new(dropped_room);
        self.gather(&mut list, old, |entry| new.find(&entry.path).is_none());
        let count = list.builds.len();
        list.bytes_left = REPLACED_LEN_MAX.min(room - dropped_room);
        self.gather(&mut list, old, |entry| new.find(&entry.path).is_some_and(|it| it != entry));
        let replaced = list.builds.split_off(count);
        (list.builds, replaced)
    }

    /// See [`Index::kept`]. A script that forgets the patterns must not reset every player's settings.
    pub(super) fn kept(&self, patterns: &Patterns, new: &Build) -> Result<BTreeSet<String>, Error> {
        let files = new.entries().iter().filter(|it| matches!(it.kind, Kind::File { .. }));
        let (mut kept, mut others): (Vec<_>, Vec<_>) =
            files.map(|it| it.path.clone()).partition(|path| patterns.cover(path));
        let marked = self.last_made().into_iter().flat_map(|it| &it.kept);
        let marked: HashSet<_> = marked.map(|path| folded(path)).collect();
        others.retain(|path| !marked.is_empty() && marked.contains(&folded(path)));
        if self.keep.is_empty() {
            kept = others;
        } else if !others.is_empty() {
            self.refuse_unless_forced(vec![Mistake::NoLongerKept(others)])?;
        }
        Ok(kept.into_iter().collect())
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
        self.predecessor().is_some_and(|it| it.build.has_leaf(path) || it.once_had(path))
            || old.iter().filter_map(|it| it.recorded.as_ref()).any(|it| it.has_leaf(path))
    }

    /// Adds the wanted entries of every earlier build that is known, newest first.
    fn gather<'a>(
        &'a self,
        list: &mut EarlierFiles<'a>,
        old: &'a [Tree],
        is_wanted: impl Fn(&Entry) -> bool,
    ) {
        let earlier = self.predecessor();
        earlier.iter().for_each(|it| list.add(&it.build, &is_wanted));
        old.iter().for_each(|it| list.add(it.released(), &is_wanted));
        if let Some(earlier) = earlier {
            // Older versions of its own files. An earlier program let a tester's files in here too.
            let is_own = |it: &Entry| earlier.build.find(&it.path).is_some() && is_wanted(it);
            earlier.payloads.iter().for_each(|it| list.add(&it.from, is_own));
            earlier.history().for_each(|it| list.add(it, &is_wanted));
        }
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
