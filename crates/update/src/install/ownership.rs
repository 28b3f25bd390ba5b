//! Tells the game's files from the player's.
//!
//! A file at a listed path is deleted or replaced only if it is exactly some version of the game's. Any other is set
//! aside. An old build may have been a played copy, so at a dropped path the install's own record has the first word,
//! and nothing is deleted there unless a record or a release shows that it is the game's.

use std::cell::{Cell, OnceCell};
use std::cmp::Reverse;
use std::collections::HashSet;
use std::ffi::OsStr;

use patchswarm_trust::Digest;

use super::context::Install;
use super::found::Found;
use super::reading;
use super::scan::Scan;
use super::state::Start;
use crate::Error;
use crate::format::{Build, Entry, Kind};
use crate::patterns::Patterns;

/// What the Finder, the Explorer and Dolphin leave in any folder that they have shown.
const JUNK: [&str; 8] = [
    ".DS_Store",
    ".localized",
    "Icon\r",
    "Thumbs.db",
    "ehthumbs.db",
    "ehthumbs_vista.db",
    "desktop.ini",
    ".directory",
];

/// Of settings, logs and saves.
const WRITTEN_EXTENSIONS: [&str; 8] =
    ["cfg", "conf", "config", "ini", "log", "prefs", "sav", "save"];

/// Of scripts, libraries and programs. A game loads those, and does not write them.
const CODE_EXTENSIONS: [&str; 16] = [
    "bat", "cmd", "dll", "dylib", "exe", "gd", "jar", "js", "lua", "luac", "nut", "py", "pyc",
    "rb", "sh", "so",
];

/// What a game writes the same for every player is small. A longer copy of a released file is taken for its data.
const DATA_LEN_MIN: u64 = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    /// Unless it has changed by then.
    Delete,
    SetAside,
}

/// What becomes of something at a path that the new build does not list.
pub(super) enum Verdict {
    Goes(Fate),
    Stays,
    /// It stays, though it may be an old version's. The player is told.
    Left,
}

/// How far the record can say which files here are the game's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trust {
    /// The files agree with it.
    Full,
    /// Some differ. That may be a mod, or another version that came by other means.
    Doubted,
    NoRecord,
}

pub(super) struct Ownership<'a> {
    install: &'a Install<'a>,
    scan: &'a Scan<'a>,
    pub(super) known: Vec<&'a Build>,
    earlier: Vec<&'a Build>,
    /// The earlier builds and the record's leftovers.
    recorded: Vec<&'a Build>,
    /// A game that is like no version which the release describes may be an older one, whose dropped files have
    /// forms that nobody remembers. Beside any other, only the nearest version's paths are the game's.
    is_unknown_version: bool,
    trust: Cell<Option<Trust>>,
    new_contents: OnceCell<HashSet<&'a [Digest]>>,
    keep_patterns: OnceCell<Option<Patterns>>,
}

impl<'a> Ownership<'a> {
    pub(super) fn new(install: &'a Install, scan: &'a Scan) -> Self {
        let (known, earlier) = (install.known_builds(), earlier_builds(install, scan));
        let recorded = earlier.iter().copied().chain(&install.record.leftovers).collect();
        let is_unknown_version = earlier.is_empty()
            && install.build().entries().iter().any(|it| scan.file(&it.path).is_some());
        let (trust, new_contents, keep_patterns) = Default::default();
        Self {
            install,
            scan,
            known,
            earlier,
            recorded,
            is_unknown_version,
            trust,
            new_contents,
            keep_patterns,
        }
    }

    /// Of a path at which the scan found something.
    pub(super) fn fate(&self, path: &str) -> Result<Fate, Error> {
        let is_ours = self.scan.has_folder(path) || self.scan.holds_any(path, &self.known)?;
        Ok(if is_ours { Fate::Delete } else { Fate::SetAside })
    }

    /// A path `is_in_the_way` if a folder above it cannot stay.
    pub(super) fn judge_dropped(
        &self,
        path: &str,
        found: &Found,
        is_in_the_way: bool,
    ) -> Result<Verdict, Error> {
        let Self { scan, install: Install { record, .. }, .. } = *self;
        let is_of_its_kind = |it: &Entry| {
            !matches!(found, Found::Other) && (it.kind == Kind::Folder) == found.is_folder()
        };
        let was_installed = scan.entries_at(path, &self.earlier).any(is_of_its_kind)
            || matches!(found, Found::Link(_)) && self.leads_only_to_the_game(path);
        let (fate, was_released) = (self.fate(path)?, self.was_released(path));
        if fate == Fate::Delete && !found.is_folder() {
            // The file is exactly some version's. If no release had it, it is deleted only if its bytes live on.
            let is_moved = || {
                found
                    .as_file()
                    .is_some_and(|it| it.len > 0 && self.new_contents().contains(&it.pieces[..]))
            };
            let is_past = scan.entries_at(path, &self.recorded).next().is_none();
            let is_copied_back = || was_released && !self.may_be_written_by_the_game(path, found);
            return Ok(match is_past.then(|| self.trust()).transpose()? {
                Some(Trust::Full) if !is_in_the_way && !was_installed && !is_copied_back() => {
                    Verdict::Stays
                }
                None | Some(Trust::NoRecord) if was_released || is_moved() => {
                    Verdict::Goes(Fate::Delete)
                }
                _ => Verdict::Goes(Fate::SetAside),
            });
        }
        let is_in = |build: &Build| scan.entry_at(path, build).is_some_and(|it| found.is(it));
        // With no record the version is a guess, and a wrong one must not make an obstacle.
        if was_installed && (is_in_the_way || was_released || !self.may_be_a_save(path))
            || record.leftovers.iter().any(is_in)
            || is_in_the_way
                && record.state.is_unrecorded()
                && self.known.iter().any(|it| is_in(it))
        {
            return Ok(Verdict::Goes(fate));
        }
        let was_a_leaf = !found.is_folder()
            && scan.entries_at(path, &self.known).any(|it| it.kind != Kind::Folder);
        Ok(match was_a_leaf.then(|| self.trust()).transpose()? {
            None | Some(Trust::Full) => Verdict::Stays,
            Some(Trust::NoRecord) if self.is_unknown_version && was_released => Verdict::Goes(fate),
            Some(Trust::NoRecord | Trust::Doubted) => Verdict::Left,
        })
    }

    fn new_contents(&self) -> &HashSet<&'a [Digest]> {
        self.new_contents.get_or_init(|| self.install.build().leaves().map(Entry::hashes).collect())
    }

    /// Whether the old builds have other bytes in every piece of this file. One with no record may have been a played copy.
    fn may_be_a_save(&self, path: &str) -> bool {
        let mut forms = self.scan.entries_at(path, &self.earlier);
        self.scan.file(path).is_some_and(|file| forms.all(|form| file.pieces_agreeing(form) == 0))
    }

    /// A release may stop shipping a file, such as its default settings, since the game writes the very same bytes. Once
    /// the record is past a dropped path, a file there is therefore the player's. The exception is an old pak or
    /// script that a backup has put back, which the game might load.
    /// See journal/bugs/a-file-that-the-game-writes-is-set-aside-for-ever.md.
    fn may_be_written_by_the_game(&self, path: &str, found: &Found) -> bool {
        let extension = path.rsplit_once('.').map(|(_, it)| it.to_lowercase()).unwrap_or_default();
        let patterns = || Patterns::new(&self.install.release.whole().wishes.keep).ok();
        found
            .as_file()
            .is_none_or(|it| it.len < DATA_LEN_MIN && !CODE_EXTENSIONS.contains(&&*extension))
            || WRITTEN_EXTENSIONS.contains(&&*extension)
            || self.keep_patterns.get_or_init(patterns).as_ref().is_some_and(|it| it.cover(path))
    }

    /// Whether the record or a release shows that the game had a file or a link at this dropped path.
    fn was_released(&self, path: &str) -> bool {
        let Install { record, release, .. } = self.install;
        let guesses = match record.state.commit().map(|commit| &commit.from) {
            Some(Start::Like(builds)) => builds.len(),
            _ => 0,
        };
        let recorded = record.state.builds().into_iter().skip(guesses).chain(&record.leftovers);
        let (index, entry) = (release.index(), |build| self.scan.entry_at(path, build));
        recorded.chain([&release.whole().build]).filter_map(entry).any(|it| it.kind != Kind::Folder)
            || index.dropped.iter().filter_map(entry).any(|it| index.once_had(&it.path))
    }

    fn trust(&self) -> Result<Trust, Error> {
        let (scan, state) = (self.scan, &self.install.record.state);
        let Some(held) = state.last_held() else { return Ok(Trust::NoRecord) };
        if let Some(trust) = self.trust.get() {
            return Ok(trust);
        }
        let mut trust = Trust::Full;
        for entry in held.build.leaves().filter(|it| !scan.is_the_players(it)) {
            // A commit that was cut short may have taken the file away, or put a later version there.
            let path = scan.spelled(&entry.path);
            let is_taken = state.commit().is_some() && !scan.installed.contains_key(path);
            if !is_taken && !scan.holds_any(path, &self.earlier)? {
                trust = Trust::Doubted;
                break;
            }
        }
        self.trust.set(Some(trust));
        Ok(trust)
    }

    /// Whether the link that has a dropped folder's place leads to files of the game, and to no saves.
    fn leads_only_to_the_game(&self, link: &str) -> bool {
        let (mut unread, mut has_files) = (vec![link.to_string()], false);
        while let Some(path) = unread.pop() {
            let Some(entry) = self.recorded.iter().find_map(|build| build.find(&path)) else {
                return false;
            };
            has_files |= entry.kind != Kind::Folder;
            // The other disk may be out of reach, and the game then sees nothing of it either.
            if entry.kind == Kind::Folder {
                let Ok(children) = reading::children(&self.scan.disk.listed(&path)) else {
                    return false;
                };
                let names =
                    children.iter().filter_map(|it| it.file_name()).filter(|it| !is_junk(it));
                unread.extend(names.map(|name| format!("{path}/{}", name.display())));
            }
        }
        has_files
    }
}

/// The builds that may be installed: those on record, or else the one that the files are most like.
pub(super) fn earlier_builds<'i>(install: &'i Install, scan: &Scan) -> Vec<&'i Build> {
    if !install.record.state.is_unrecorded() {
        return install.record.state.builds();
    }
    // Anybody may have made a folder, so those only break a tie, or count if they are all there is.
    let likeness = |build: &Build| {
        let present = Vec::from_iter(build.entries().iter().filter(|entry| scan.has(entry)));
        let folders = present.iter().filter(|entry| entry.kind == Kind::Folder).count();
        // Builds may differ only in modes. A player may have added a bit, but hardly removed one.
        let programs =
            present.iter().filter(|it| matches!(it.kind, Kind::File { executable: true, .. }));
        let unmarked =
            programs.filter_map(|it| scan.file(&it.path)).filter(|it| it.executable == Some(false));
        let likeness = (present.len() - folders, folders, Reverse(unmarked.count()));
        (likeness.0 > 0 || folders == build.entries().len()).then_some(likeness)
    };
    let builds = install.versions().into_iter().filter_map(|it| Some((likeness(it)?, it)));
    builds.max_by_key(|(likeness, _)| *likeness).into_iter().map(|(_, build)| build).collect()
}

/// Whether a file manager makes a file of this name unasked.
pub(super) fn is_junk(name: &OsStr) -> bool {
    name.to_str().is_some_and(|name| {
        name.starts_with("._") || JUNK.iter().any(|it| it.eq_ignore_ascii_case(name))
    })
}
