//! The paths that a release takes away from players.
//!
//! A folder of only the changed files has the same bytes as a build that drops the rest, so only the studio can
//! tell the two apart. A release that follows another must therefore name each path that it drops.
//! See journal/bugs/a-folder-of-changed-files-deletes-the-rest.md.

use std::collections::{BTreeMap, HashSet};

use patchswarm_trust::folded;

use super::Recipe;
use super::tree::Tree;
use super::wishes::typed_or;
use crate::format::{Build, Entry, Index, Kind};
use crate::patterns::Patterns;
use crate::{Error, Mistake};

/// Unchanged files that are this many times smaller than the lost ones, such as a licence, do not show
/// that a build is whole.
const TRIFLE: u64 = 100;

impl Recipe {
    /// The paths that the studio has said it takes out of the game.
    pub(super) fn named_drops(&self) -> Result<Patterns, Error> {
        Patterns::new(&typed_or(&[&self.drop[..], &self.exclude].concat(), [].iter()))
    }

    /// The files and links that players have, that `new` lacks, and that the studio has not named.
    pub(super) fn unnamed_drops(
        &self,
        new: &Build,
        old: &[Tree],
        named: &Patterns,
    ) -> Option<Mistake> {
        self.forerunners().next()?;
        let releases = self.forerunners().filter(|it| !self.is_beside(it, new));
        let released = releases.flat_map(|it| it.build.leaves());
        let older = old.iter().flat_map(|it| it.released().leaves());
        let older = older.filter(|it| !self.was_dropped(&it.path));
        // A path that is only spelt differently stays.
        let staying: HashSet<_> = new.leaves().map(|it| folded(&it.path)).collect();
        let unnamed = older
            .chain(released)
            .filter(|it| !staying.contains(&folded(&it.path)) && !named.cover(&it.path));
        let lost = BTreeMap::from_iter(unnamed.map(|it| (it.path.clone(), it.size())));
        (!lost.is_empty()).then(|| Mistake::UnnamedDrops(Vec::from_iter(lost)))
    }

    /// The mistakes that depend on the deltas, which tell whether a file that seems lost has merely moved.
    pub(super) fn losses(&self, index: &Index, old: &[Tree], named: &Patterns) -> Vec<Mistake> {
        self.unrelated(index, old)
            .into_iter()
            .chain(self.seeming_fragment(index, old, named))
            .collect()
    }

    /// A release that follows no other need not name its drops, since its old builds may be any folders. Such a
    /// release is refused only if it loses a file and has next to nothing unchanged.
    fn seeming_fragment(&self, index: &Index, old: &[Tree], named: &Patterns) -> Option<Mistake> {
        if self.forerunners().next().is_some() {
            return None;
        }
        old.iter().find_map(|tree| {
            let (new, old) = (&index.build, tree.released());
            let files = Vec::from_iter(old.leaves().filter(|it| it.size() > 0));
            let unchanged = files.iter().filter(|was| {
                let can_tell = old.piece_len() == new.piece_len();
                let now = new.find(&was.path).filter(|it| it.size() == was.size());
                now.is_some_and(|it| !can_tell || it.hashes() == was.hashes())
            });
            let unchanged: u64 = unchanged.map(|it| it.size()).sum();
            let mut lost = index.lost(&files);
            lost.retain(|it| !named.cover(&it.path));
            // Nobody adds an old link to such a folder, as they may a licence.
            let is_kept_link =
                |it: &Entry| matches!(it.kind, Kind::Link { .. }) && new.find(&it.path) == Some(it);
            let is_fragment = lost.iter().map(|it| it.size()).sum::<u64>()
                > unchanged.saturating_mul(TRIFLE)
                && !old.leaves().any(is_kept_link);
            let lost = lost.iter().map(|it| (it.path.clone(), it.size())).collect();
            is_fragment.then_some(Mistake::UnnamedDrops(lost))
        })
    }

    /// Whether an earlier release has taken this path away already.
    fn was_dropped(&self, path: &str) -> bool {
        self.forerunners().flat_map(|it| &it.dropped).any(|it| it.has_leaf(path))
    }
}
