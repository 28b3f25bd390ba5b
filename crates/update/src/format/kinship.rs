//! Tells the next release of a game from an empty build, an add-on or another game.
//!
//! It goes by the files alone, since a studio need not name its product or keep its keys. So it
//! catches mistakes, and no attack: that is the pin's job.

use std::collections::HashSet;
use std::ops::AddAssign;

use patchswarm_trust::folded;

use super::{Build, Entry, Index};

/// Some of a game's files. Empty ones say nothing, and are left out.
#[derive(Clone, Copy, Default)]
struct Share {
    files: u64,
    bytes: u64,
}

impl Index {
    /// Whether this release may take the place of a game with these entries, unasked.
    ///
    /// It must know of most of that game's files, and must itself be about as much of a game. A file
    /// that it lists as dropped counts as kept, since `release` has weighed that loss already.
    pub fn follows<'a>(&self, installed: impl IntoIterator<Item = &'a Entry>) -> bool {
        let listed = self.dropped.iter().chain([&self.build]).flat_map(files);
        let paths: HashSet<_> = listed.map(|it| folded(&it.path)).collect();
        let contents: HashSet<_> = files(&self.build).map(Entry::hashes).collect();
        let builds = self.payloads.iter().map(|it| &it.from).chain([&self.build]);
        let names: HashSet<_> = builds.flat_map(files).map(|it| unnumbered(&it.path)).collect();

        let [mut all, mut kept, mut known] = [Share::default(); 3];
        for entry in installed.into_iter().filter(|it| it.size() > 0) {
            all += entry;
            let is_kept = paths.contains(&folded(&entry.path)) || contents.contains(entry.hashes());
            if is_kept {
                kept += entry;
            }
            if is_kept || names.contains(&unnumbered(&entry.path)) {
                known += entry;
            }
        }
        let size = self.build.size();
        if all.files == 0 || size == 0 {
            return all.files == 0;
        }
        if self.replaces {
            return true;
        }
        let is_half = |part: u64, whole: u64| part >= whole.div_ceil(2);
        let is_renamed = is_half(size, all.bytes) && (kept.files > 0 || self.has_a_small_delta());
        is_half(known.bytes, all.bytes)
            && is_half(known.files, all.files)
            && (is_half(kept.bytes, all.bytes) || kept.files > all.files / 2 || is_renamed)
    }

    /// Then most of its bytes come from an older build, whatever the files are called.
    fn has_a_small_delta(&self) -> bool {
        let mut sizes = self.payloads.iter().map(|payload| payload.size());
        sizes.next().is_some_and(|whole| sizes.any(|delta| delta < whole / 2))
    }
}

impl AddAssign<&Entry> for Share {
    fn add_assign(&mut self, file: &Entry) {
        self.files += 1;
        self.bytes = self.bytes.saturating_add(file.size());
    }
}

fn files(build: &Build) -> impl Iterator<Item = &Entry> {
    build.entries().iter().map(|entry| &**entry).filter(|entry| entry.size() > 0)
}

/// A player may have skipped the versions between `data-1.0.pak` and `data-1.3.pak`.
fn unnumbered(path: &str) -> String {
    folded(path).replace(|c: char| c.is_ascii_digit(), "")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use patchswarm_trust::Digest;

    use super::*;
    use crate::format::Kind;

    fn build(paths: &[&str]) -> Build {
        let file = |path: &&str| {
            let pieces = vec![Digest::of(path.as_bytes())];
            let kind = Kind::File { len: 9, executable: false, pieces };
            Arc::new(Entry { path: (*path).into(), kind })
        };
        Build::new(paths.iter().map(file).collect(), 1024).unwrap()
    }

    #[test]
    fn a_game_is_replaced_if_its_files_are_listed_as_dropped_or_by_the_studios_word() {
        let game = build(&["a", "b", "c"]);
        let follows = |new: &[&str], dropped: &[&str], replaces| {
            let (product, version, payloads) = Default::default();
            let (build, dropped) = (build(new), vec![build(dropped)]);
            let index = Index { product, version, number: 0, build, payloads, dropped, replaces };
            index.follows(game.entries().iter().map(|entry| &**entry))
        };
        assert!(!follows(&["x"], &["y"], false));
        assert!(follows(&["x"], &["a", "b"], false));
        assert!(follows(&["x"], &[], true));
        assert!(!follows(&[], &["a", "b", "c"], true), "an empty build replaces nothing");
    }
}
