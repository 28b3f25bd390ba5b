//! Tells the next release of a game from an empty build, an add-on or another game.
//!
//! It goes by the files alone, so it catches mistakes, and no attack: that is the pin's job. `release` signs the
//! outcome as an [ancestry](super::Ancestry), and an install compares files only where that does not tell.
//!
//! A release *keeps* an old file if it has its path or its contents. It *knows* the file if it keeps it, or has that
//! path with other digits in it. Empty files do not count. A release may follow an older build if all of these hold:
//!
//! 1. It is not empty.
//! 2. It knows half of the old files, by number and by size.
//! 3. It keeps half of the old bytes, or most of the old files. Or else it is at least half as large, and keeps a
//!    file or has a delta under half the size of its whole build.
//! 4. If the old build has a program, the release has one too.
//! 5. It does not lose most of the game's data, which is all but programs and libraries.
//!
//! A game of ten files or fewer is excused from 2 to 4 if it keeps a program, and has some other file.

use std::collections::{HashMap, HashSet};
use std::ops::AddAssign;

use patchswarm_trust::folded;

use super::{Build, Entry, Index, Kind};

/// A game of so few files can lose most of them in one ordinary release, so shares say little.
const FEW_FILES: usize = 10;

/// No more than one part in this of a game's bytes is no loss of its data, but a note or a licence.
const TRIFLE: u64 = 100;

/// Some of a game's files. Empty ones say nothing, and are left out.
#[derive(Clone, Copy, Default)]
struct Share {
    files: u64,
    bytes: u64,
}

impl Index {
    /// Whether this release may take the place of a game with these entries, unasked.
    pub fn follows<'a>(&self, installed: impl IntoIterator<Item = &'a Entry>) -> bool {
        let installed = Vec::from_iter(installed.into_iter().filter(|it| it.size() > 0));
        let stays = |old: &&Entry| self.build.find(&old.path).is_some_and(|it| it.size() > 0);
        // A program that is left all alone looks like a build whose data failed.
        let is_small_game = installed.len() <= FEW_FILES && files(&self.build).count() > 1;
        let is_related = self.keeps_most_of(installed.iter().copied())
            || is_small_game && installed.iter().copied().filter(stays).any(may_be_run);
        is_related && (self.lost_data(&installed).is_none() || self.only_renumbers(&installed))
    }

    /// The data files of which this release keeps nothing, if they are much of the game's data. An
    /// add-on or a folder of changed files brings the game's code along, so code does not count.
    pub(crate) fn lost_data<'a>(&self, game: &[&'a Entry]) -> Option<Vec<&'a Entry>> {
        let data = Vec::from_iter(game.iter().copied().filter(|it| it.size() > 0 && !is_code(it)));
        let lost = self.lost(&data);
        // A folder of changed files has no unchanged one, so there a smaller loss is suspect.
        let has_unchanged =
            game.iter().any(|it| it.size() > 0 && self.build.find(&it.path) == Some(it));
        let shrinkage = size(&lost).min(size(game).saturating_sub(self.build.size()));
        let is_much = size(&lost) > size(&data) / 2
            || lost.len() > data.len() / 2
            || !has_unchanged && shrinkage > size(&data) / 3;
        (is_much && size(&lost) > size(game) / TRIFLE).then_some(lost)
    }

    /// Those of these files whose path is gone, and of whose bytes less than half live on.
    pub(crate) fn lost<'a>(&self, old: &[&'a Entry]) -> Vec<&'a Entry> {
        let paths: HashSet<_> = files(&self.build).map(|it| folded(&it.path)).collect();
        let pieces: HashSet<_> = files(&self.build).flat_map(Entry::hashes).collect();
        let weighed = self.dropped.iter().flat_map(files).chain(self.read_by_deltas());
        let weighed = weighed.filter(|it| !paths.contains(&folded(&it.path)));
        let weighed: HashSet<_> = weighed.map(|it| unnumbered(&it.path)).collect();
        let is_lost = |file: &&Entry| {
            let reused = file.hashes().iter().filter(|it| pieces.contains(it)).count();
            !paths.contains(&folded(&file.path))
                && !weighed.contains(&unnumbered(&file.path))
                && 2 * reused < file.hashes().len()
        };
        old.iter().copied().filter(is_lost).collect()
    }

    /// Every file stays or has a successor of its own with another number, and most stay.
    fn only_renumbers(&self, game: &[&Entry]) -> bool {
        let paths: HashSet<_> = game.iter().map(|it| &it.path).collect();
        let mut successors = HashMap::<_, isize>::new();
        for new in files(&self.build).filter(|it| !paths.contains(&it.path)) {
            *successors.entry(unnumbered(&new.path)).or_default() += 1;
        }
        let gone = Vec::from_iter(game.iter().filter(|it| self.build.find(&it.path).is_none()));
        gone.iter().for_each(|old| *successors.entry(unnumbered(&old.path)).or_default() -= 1);
        (1..game.len().div_ceil(2)).contains(&gone.len()) && successors.values().all(|it| *it >= 0)
    }

    /// The old files of which a delta reads at least half. They were moved, or packed anew.
    fn read_by_deltas(&self) -> Vec<&Entry> {
        let mut read = Vec::new();
        for payload in self.direct_deltas() {
            let mut ranges =
                Vec::from_iter(payload.segments.iter().flat_map(|it| it.reads.clone()));
            ranges.sort_by_key(|it| it.start);
            let mut end = 0;
            for range in &mut ranges {
                *range = range.start.max(end)..range.end.max(end);
                end = range.end;
            }
            let mut file = 0..0;
            read.extend(files(&payload.from).filter(|entry| {
                file = file.end..file.end + entry.size();
                let later = &ranges[ranges.partition_point(|it| it.end <= file.start)..];
                let inside = later.iter().take_while(|it| it.start < file.end);
                let bytes = inside.map(|it| it.end.min(file.end) - it.start.max(file.start));
                bytes.sum::<u64>() >= entry.size().div_ceil(2)
            }));
        }
        read
    }

    /// It must know of most of that game's files, and must itself be about as much of a game. A file
    /// that it lists as dropped counts as kept, since `release` has weighed that loss already.
    fn keeps_most_of<'a>(&self, installed: impl IntoIterator<Item = &'a Entry>) -> bool {
        let listed = self.dropped.iter().chain([&self.build]).flat_map(files);
        let paths: HashSet<_> = listed.map(|it| folded(&it.path)).collect();
        let contents: HashSet<_> = files(&self.build).map(Entry::hashes).collect();
        let builds = self.payloads.iter().map(|it| &it.from).chain([&self.build]);
        let names: HashSet<_> = builds.flat_map(files).map(|it| unnumbered(&it.path)).collect();

        let [mut all, mut kept, mut known] = [Share::default(); 3];
        let (mut has_program, mut keeps_program) = (false, false);
        for entry in installed.into_iter().filter(|it| it.size() > 0) {
            all += entry;
            let is_kept = paths.contains(&folded(&entry.path)) || contents.contains(entry.hashes());
            has_program |= is_program(entry);
            keeps_program |= is_program(entry) && is_kept;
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
        // An add-on, or a folder of only the changed files, may be as large as the game.
        if has_program && !keeps_program && !files(&self.build).any(may_be_run) {
            return false;
        }
        let is_half = |part: u64, whole: u64| part >= whole.div_ceil(2);
        let is_renamed = is_half(size, all.bytes) && (kept.files > 0 || self.has_a_small_delta());
        is_half(known.bytes, all.bytes)
            && is_half(known.files, all.files)
            && (is_half(kept.bytes, all.bytes) || kept.files > all.files / 2 || is_renamed)
    }

    /// Whether nothing is left of that build's own program, as when a game is released on its editor's keys. That is
    /// its largest one. Unless the studio has asked for a delta from that build, it is also any that gives way to a new
    /// one, since an installer that both have may be larger.
    pub(crate) fn drops_the_program_of(&self, old: &Build) -> bool {
        let programs = Vec::from_iter(files(old).filter(|it| is_program(it)));
        let largest = programs.iter().copied().max_by_key(|it| it.size());
        let brings_one = files(&self.build).any(|it| is_program(it) && !old.has_leaf(&it.path));
        let is_in_doubt = brings_one && !self.has_a_delta_from(old);
        !self.lost(if is_in_doubt { &programs } else { largest.as_slice() }).is_empty()
    }

    /// Whether one of its old builds has all of these files, but for those that the game changes.
    pub(crate) fn has_a_delta_from(&self, installed: &Build) -> bool {
        self.payloads.iter().skip(1).any(|delta| {
            files(installed).filter(|it| !self.kept.contains(&it.path)).all(|file| {
                delta.from.find(&file.path).is_some_and(|it| it.hashes() == file.hashes())
            })
        })
    }

    /// Whether more than a trifle of that game's data is in a build of which this release tells. Code does
    /// not count where there is data, since games on one engine share it.
    pub(crate) fn knows_data_of(&self, installed: &Build) -> bool {
        let builds = self.payloads.iter().map(|it| &it.from).chain(self.history());
        let known: HashSet<_> =
            builds.chain([&self.build]).flat_map(files).flat_map(Entry::hashes).collect();
        let has_data = !files(installed).all(is_code);
        let data = Vec::from_iter(files(installed).filter(|it| !has_data || !is_code(it)));
        let known_bytes = data.iter().map(|file| {
            let pieces = file.hashes().iter().filter(|it| known.contains(it)).count() as u64;
            file.size().min(pieces * u64::from(installed.piece_len()))
        });
        known_bytes.fold(0, u64::saturating_add) > size(&data) / TRIFLE
    }

    /// Then most of its bytes come from an older build, whatever the files are called.
    fn has_a_small_delta(&self) -> bool {
        self.direct_deltas().any(|delta| delta.size() < self.payloads[0].size() / 2)
    }
}

impl Build {
    /// Whether that build has most of this one's paths, by count and by size, and those of most of its data.
    pub(crate) fn lives_on_in(&self, later: &Self) -> bool {
        let kept = Vec::from_iter(files(self).filter(|it| later.has_leaf(&it.path)));
        let data = Vec::from_iter(files(self).filter(|it| !is_code(it)));
        let kept_data = Vec::from_iter(kept.iter().copied().filter(|it| !is_code(it)));
        2 * kept.len() > files(self).count()
            && size(&kept) > self.size() / 2
            && (data.is_empty() || size(&kept_data) > size(&data) / 2)
    }

    /// It takes a common program, since add-ons and other games have the same libraries and licences.
    pub(crate) fn has_grown_into(&self, later: &Self) -> bool {
        let shares_a_program = files(self).any(|it| may_be_run(it) && later.has_leaf(&it.path));
        self.lives_on_in(later) && (shares_a_program || !files(later).any(is_program))
    }

    /// Whether it has a program or a library that the other lacks, as a tool has.
    pub(crate) fn has_code_beyond(&self, other: &Self) -> bool {
        files(self).any(|it| (is_code(it) || may_be_run(it)) && !other.has_leaf(&it.path))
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

fn size(files: &[&Entry]) -> u64 {
    files.iter().map(|it| it.size()).fold(0, u64::saturating_add)
}

/// A program, or a library such as `engine.dll` or `libc.so.6`.
fn is_code(file: &Entry) -> bool {
    let name = folded(file.path.rsplit('/').next().unwrap_or_default());
    let is_library =
        |end: &str| ["dll", "so", "dylib"].iter().any(|it| it.eq_ignore_ascii_case(end));
    is_program(file) || name.split('.').skip(1).any(is_library)
}

/// Unlike a licence or a library, a program is seldom shared with another game or an add-on.
fn is_program(file: &Entry) -> bool {
    matches!(file.kind, Kind::File { executable: true, .. })
        || file.path.rsplit_once('.').is_some_and(|(_, end)| end.eq_ignore_ascii_case("exe"))
}

/// A program for Linux that was built on Windows has no bit, and no extension. Nor has a README.
fn may_be_run(file: &Entry) -> bool {
    let name = file.path.rsplit('/').next().unwrap_or_default();
    is_program(file) || !name.contains('.') && name.contains(char::is_lowercase)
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

    fn build(paths: &[&str]) -> Build {
        let file = |path: &&str| {
            let pieces = vec![Digest::of(path.as_bytes())];
            let kind = Kind::File { len: 9, executable: false, pieces };
            Arc::new(Entry { path: (*path).into(), kind })
        };
        Build::new(paths.iter().map(file).collect(), 1024).unwrap()
    }

    fn index(paths: &[&str]) -> Index {
        Index::of(build(paths))
    }

    #[test]
    fn a_game_is_replaced_if_its_own_files_are_listed_as_dropped() {
        let game = build(&["a", "b", "game.exe"]);
        let follows = |new: &[&str], dropped: &[&str]| {
            Index { dropped: vec![build(dropped)], ..index(new) }.follows(files(&game))
        };
        assert!(!follows(&["x.pak"], &["another.exe", "y"]));
        assert!(!follows(&["x.pak"], &["a", "game.exe"]));
        assert!(follows(&["x.pak"], &["a", "b", "game.exe"]));
        assert!(!follows(&[], &["a", "b", "game.exe"]), "an empty build replaces nothing");
    }

    #[test]
    fn a_build_with_no_program_does_not_follow_one_that_has_one() {
        let game = build(&["eula.txt", "game.exe", "pak0.pak", "pak1.pak"]);
        assert!(!index(&["eula.txt", "pak2.pak"]).follows(files(&game)));
        assert!(!index(&["eula.txt", "pak0.pak", "pak1.pak"]).follows(files(&game)));
        assert!(index(&["eula.txt", "pak0.pak", "pak1.pak", "renamed.exe"]).follows(files(&game)));
    }

    #[test]
    fn a_game_of_few_files_need_only_keep_a_program_and_most_of_its_data() {
        let mut paths = vec!["LICENSE", "a.pak", "b.pak", "c.pak", "game.exe", "steam.dll"];
        let small = build(&paths);
        assert!(!index(&["all.pak", "game.exe"]).follows(files(&small)));
        assert!(!index(&["LICENSE", "d.pak", "game.exe", "steam.dll"]).follows(files(&small)));
        let libraries = build(&["a.dll", "a.pak", "b.dll", "c.dll", "game.exe"]);
        assert!(index(&["a.pak", "game.exe"]).follows(files(&libraries)));
        assert!(!index(&["LICENSE", "steam.dll"]).follows(files(&small)));
        assert!(!index(&["game.exe"]).follows(files(&small)));

        paths.extend(["v.pak", "w.pak", "x.pak", "y.pak", "z.pak"]);
        assert!(!index(&["all.pak", "game.exe"]).follows(files(&build(&paths))));
    }
}
