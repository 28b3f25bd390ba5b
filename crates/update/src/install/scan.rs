//! Finds out what is on the disk, by hashing it. Only paths that some build lists are looked at.
//!
//! A plan needs no hashes from the disk: the record tells what is there, and each step checks what it makes. So the
//! game is read once, as the download ends. An old file is hashed when it has been taken out, before it is deleted or
//! rewritten. What is not known is read from the disk itself, since the system's cache may hold bytes that it failed to write.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, FileContext, if_present};
use patchswarm_trust::{Digest, folded};

use super::disk::{Disk, split_name};
use super::found::{self, Found, FoundFile, Trusted, look};
use super::pace::{Pace, Phase};
use super::reading::{children, is_folder};
use super::state::Held;
use crate::Error;
use crate::format::{Build, Entry, Kind};

/// Less than this is simply read again.
const WORTH_REMEMBERING: u64 = 64 << 20;

/// What is at each listed path, and in the stage for it. A path with nothing has no entry.
///
/// To many disks `Level.pak` and `level.pak` are one name. What two builds spell differently there
/// is found once, under the new build's spelling if it has one.
pub(super) struct Scan<'a> {
    pub(super) disk: &'a Disk,
    pub(super) pace: &'a Pace,
    pub(super) installed: BTreeMap<String, Found>,
    pub(super) staged: BTreeMap<String, Found>,
    /// The paths that the release writes only if they are absent. Any file or link there will do.
    pub(super) kept: BTreeSet<String>,
    /// The kept paths that a running game may have moved away for a moment. They count as there.
    pub(super) in_play: BTreeSet<String>,
    /// For each other spelling, the one under which it was found.
    found_as: BTreeMap<String, String>,
    /// For each spelling that was found, the others.
    spellings: BTreeMap<String, Vec<String>>,
    /// Of the pieces that it has hashed.
    pub(super) piece_len: u32,
    pub(super) presume: Presume,
    /// When it began, and how many long waits had ended by then.
    began: (Instant, u64),
    /// How long it took, unless it was paused or is only for a plan.
    pub(super) took: Option<Duration>,
    age: Age,
    /// The files that have been rewritten since, with such hashes as they are trusted to have kept.
    pub(super) rewritten: Trusted,
}

/// Which files are presumed to be as on record, if they have its length and time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Presume {
    Nothing,
    /// Those that are no part of the new build.
    OldFiles,
    /// All. That is enough for a plan, but not for a commit.
    AllForAPlan,
    /// All, since the player has asked for a quick update.
    All,
}

/// The hashes that a scan may take over from this run's earlier work.
#[derive(Clone, Copy, Default)]
pub(super) struct Earlier<'e> {
    /// The scan before, if nothing has gone wrong since.
    pub(super) last: Option<&'e Scan<'e>>,
    pub(super) early: Option<&'e Checked>,
}

/// Files as they were when some of their pieces were [hashed early](super::early_check).
pub(super) struct Checked {
    pub(super) installed: BTreeMap<String, FoundFile>,
    pub(super) staged: BTreeMap<String, FoundFile>,
    pub(super) waits_ended: u64,
    pub(super) standing: patchswarm_runtime::Standing,
}

/// A file can be corrupted with no sign of it but its hash. So a hash stands in for the next scan's only if
/// no long download lies between them.
#[derive(Clone, Copy)]
enum Age {
    Old,
    /// As long after its end as it took. A second reading would leave its first hash as old.
    RecentUntil(Instant),
    /// Nothing is fetched before the next.
    Recent,
}

/// Tells which of the paths that have been found are one name to this disk.
#[derive(Default)]
struct Twins {
    by_folded: BTreeMap<String, Vec<String>>,
    /// The paths that the new build spells otherwise than another does, folded.
    respelled: BTreeSet<String>,
    /// The names in some of the folders, as the disk spells them.
    names: BTreeMap<String, BTreeSet<OsString>>,
}

impl Presume {
    /// For the scan that is to let the game be changed.
    pub(super) fn for_a_commit(self) -> Self {
        if self == Self::AllForAPlan { Self::OldFiles } else { self }
    }
}

impl<'a> Scan<'a> {
    /// Looks at every path of `new` and of `others`, and reads no file.
    pub(super) fn look(
        disk: &'a Disk,
        pace: &'a Pace,
        new: &Build,
        others: &[&Build],
        kept: &BTreeSet<String>,
    ) -> Result<Self, Error> {
        pace.go_on()?;
        let mut scan = Self {
            disk,
            pace,
            installed: BTreeMap::new(),
            staged: BTreeMap::new(),
            kept: kept.clone(),
            in_play: BTreeSet::new(),
            found_as: BTreeMap::new(),
            spellings: BTreeMap::new(),
            piece_len: new.piece_len(),
            presume: Presume::Nothing,
            began: (Instant::now(), pace.waits_ended()),
            took: None,
            age: Age::Old,
            rewritten: Trusted::new(),
        };
        scan.find_all(new, others)?;
        if is_folder(&disk.stage())? {
            let staged = HashSet::<_>::from_iter(children(&disk.stage())?);
            let paths = new
                .entries()
                .iter()
                .map(|it| &it.path)
                .filter(|it| staged.contains(&disk.staged(it)));
            scan.staged = look_at_all(&Vec::from_iter(paths), disk, Disk::staged)?;
        }
        // As after the game was once run by another account, or on Windows while it runs. Any content is right there.
        let is_closed = |path: &&String| {
            let open = || disk.place(&disk.listed(path)).open_at_once(files::Access::Read);
            let is_refusal = |it| files::is_held(&it) || it.kind() == ErrorKind::PermissionDenied;
            scan.file(path).is_some() && open().is_err_and(is_refusal)
        };
        scan.leave_to_the_game(&kept.iter().filter(is_closed).cloned().collect());
        Ok(scan)
    }

    /// Gives the files the hashes that they are known or presumed to have.
    pub(super) fn fill_in(
        &mut self,
        new: &Build,
        presume: Presume,
        record: Option<&Held>,
        earlier: Earlier,
    ) {
        let last = earlier.last.filter(|it| !it.is_stale());
        let early = earlier.early.filter(|it| it.waits_ended == self.pace.waits_ended());
        let record = record.filter(|it| it.build.piece_len() == new.piece_len());
        let mut on_record = record.map(|held| (held, held.build.finder()));
        self.presume = presume;
        for (path, file) in files_of(&mut self.installed) {
            let stays = |pieces: &[Digest]| new.find(path).is_some_and(|it| it.hashes() == pieces);
            let may_presume = |pieces: &[Digest]| match presume {
                Presume::Nothing => false,
                Presume::OldFiles => !stays(pieces),
                Presume::AllForAPlan | Presume::All => true,
            };
            let still_counts = |then: &&FoundFile| match then.is_presumed {
                true => may_presume(&then.pieces),
                false => last.is_some_and(Scan::is_recent) || !stays(&then.pieces),
            };
            if last
                .and_then(|it| it.file(path))
                .filter(still_counts)
                .is_some_and(|it| file.inherit(it))
            {
                continue;
            }
            if let Some((entry, time)) =
                on_record.as_mut().and_then(|(held, find)| held.verified_at(find(path)?))
                && (entry.size(), Some(time)) == (file.len, file.time())
                && may_presume(entry.hashes())
            {
                (file.pieces, file.is_presumed) = (entry.hashes().into(), true);
            } else if let Some(then) = early.and_then(|it| it.installed.get(path)) {
                file.inherit(then);
            }
        }
        for (path, file) in files_of(&mut self.staged) {
            let is_known =
                early.and_then(|it| it.staged.get(path)).is_some_and(|it| file.inherit(it));
            let Some(last) = last.filter(|it| it.is_recent() && !is_known) else { continue };
            match (last.rewritten.get(path), last.staged_file(path)) {
                (Some(unwritten), _) => file.pieces.clone_from(unwritten),
                (None, Some(then)) => _ = file.inherit(then),
                (None, None) => {}
            }
        }
    }

    /// Reads the pieces that have no hash yet.
    pub(super) fn hash(mut self) -> Result<Self, Error> {
        let Self { disk, pace, piece_len, began: (began, _), .. } = self;
        let installed = files_of(&mut self.installed).filter(|(_, it)| !it.is_presumed);
        let staged = files_of(&mut self.staged).map(|(path, it)| (disk.staged(path), it));
        let files =
            Vec::from_iter(installed.map(|(path, it)| (disk.listed(path), it)).chain(staged));
        let bytes = files.iter().map(|(_, file)| file.unread_bytes(piece_len)).sum();
        let meter = pace.start(Phase::Checking, bytes);
        for (path, _) in files.iter().filter(|(_, file)| file.unread_bytes(piece_len) > 0) {
            pace.go_on()?;
            if_present(files::forget_cached(path)).to("read", path)?;
        }
        found::hash_files(files, piece_len, &meter)?;
        self.took = (!self.is_stale() && !self.is_only_for_a_plan()).then(|| began.elapsed());
        if bytes >= WORTH_REMEMBERING {
            self.age = Age::RecentUntil(Instant::now() + began.elapsed());
        }
        Ok(self)
    }

    /// Whether it has presumed some of the new build, which must yet be read.
    pub(super) fn is_only_for_a_plan(&self) -> bool {
        self.presume == Presume::AllForAPlan && self.presumed().next().is_some()
    }

    fn is_recent(&self) -> bool {
        match self.age {
            Age::Old => false,
            Age::RecentUntil(end) => Instant::now() < end,
            Age::Recent => true,
        }
    }

    /// For a next scan before which nothing is fetched.
    pub(super) fn into_recent(self) -> Self {
        Self { age: Age::Recent, ..self }
    }

    /// A wait may last for weeks, in which a file can be corrupted with no sign of it but its hash.
    pub(super) fn is_stale(&self) -> bool {
        self.pace.waits_ended() != self.began.1
    }

    pub(super) fn file(&self, path: &str) -> Option<&FoundFile> {
        self.installed.get(path)?.as_file()
    }

    pub(super) fn staged_file(&self, path: &str) -> Option<&FoundFile> {
        self.staged.get(path)?.as_file()
    }

    /// The files whose hashes come from the record.
    pub(super) fn presumed(&self) -> impl Iterator<Item = &FoundFile> {
        self.installed.values().filter_map(Found::as_file).filter(|it| it.is_presumed)
    }

    pub(super) fn folders(&self) -> impl Iterator<Item = &str> {
        self.installed.iter().filter(|it| it.1.is_folder()).map(|it| it.0.as_str())
    }

    pub(super) fn has_folder(&self, path: &str) -> bool {
        self.installed.get(path).is_some_and(Found::is_folder)
    }

    pub(super) fn has_staged<'e>(&self, entries: impl IntoIterator<Item = &'e Arc<Entry>>) -> bool {
        let is_staged = |entry: &Entry| self.staged.get(&entry.path).is_some_and(|it| it.is(entry));
        entries.into_iter().all(|entry| entry.size() == 0 || is_staged(entry))
    }

    /// Whether the install has this entry, but perhaps for a mode that can be set where it lies.
    pub(super) fn has(&self, entry: &Entry) -> bool {
        self.is_the_players(entry)
            || self.installed.get(self.spelled(&entry.path)).is_some_and(|found| {
                found.is(entry) && (found.has_mode_of(entry) || !found.has_other_names())
            })
    }

    /// Whether this file's path is [kept](Self::kept), and something is there that stays as it is.
    pub(super) fn is_the_players(&self, entry: &Entry) -> bool {
        let path = self.spelled(&entry.path);
        self.kept.contains(path)
            && matches!(entry.kind, Kind::File { .. })
            && (self.in_play.contains(path)
                || matches!(self.installed.get(path), Some(Found::File(_) | Found::Link(_))))
    }

    /// Whether a listed path still holds what was found there, or still nothing.
    pub(super) fn is_unchanged(&self, path: &str) -> Result<bool, Error> {
        found::is_unchanged(self.disk, (path, self.installed.get(path)), self.piece_len, false)
    }

    /// For a plan that is carried out only after the game has been played. Old spellings count too.
    pub(super) fn count_on_no_kept_file<'p>(
        &mut self,
        kept_so_far: impl Iterator<Item = &'p String>,
    ) {
        let kept = BTreeSet::from_iter(
            self.kept.iter().map(|it| folded(it)).chain(kept_so_far.map(|it| folded(it))),
        );
        let is_kept = |it: &&String| {
            !kept.is_empty() && self.file(it).is_some() && kept.contains(&folded(it))
        };
        self.leave_to_the_game(&self.installed.keys().filter(is_kept).cloned().collect());
    }

    /// For a plan that is only weighed.
    pub(super) fn count_as_there(&mut self, path: &str) {
        self.kept.insert(path.into());
        self.in_play.insert(path.into());
    }

    /// Forgets what was found at these kept paths, so that nothing reads them.
    pub(super) fn leave_to_the_game(&mut self, paths: &BTreeSet<String>) {
        paths.iter().for_each(|path| _ = self.installed.remove(path));
        self.in_play.extend(paths.iter().cloned());
    }

    /// Whether the install has this entry of any `build`, in whatever mode. A file is hashed again if
    /// that build's pieces have another length.
    pub(super) fn holds(&self, entry: &Entry, build: &Build) -> Result<bool, Error> {
        let path = self.spelled(&entry.path);
        let Some(found) = self.installed.get(path) else { return Ok(false) };
        Ok(found.is(entry)
            || (build.piece_len() != self.piece_len
                && found.is_shaped_like(entry)
                && found::holds(&self.disk.listed(path), entry, build.piece_len(), self.pace)?))
    }

    /// Whether one of these builds has just what was found at this path.
    pub(super) fn holds_any(&self, path: &str, builds: &[&Build]) -> Result<bool, Error> {
        let mut versions = builds.iter().filter_map(|&it| Some((self.entry_at(path, it)?, it)));
        versions.try_fold(false, |any, (entry, build)| Ok(any || self.holds(entry, build)?))
    }

    /// Whether it has all of a build, but perhaps for empty folders. One that has been respelled may hold saves.
    pub(super) fn has_all(&self, build: &Build) -> Result<bool, Error> {
        let folders = build.entries().iter().filter(|it| it.kind == Kind::Folder);
        let gone = folders.filter(|it| !self.installed.contains_key(self.spelled(&it.path)));
        let gone = BTreeSet::from_iter(gone.map(|it| folded(&it.path)));
        for (path, found) in self.installed.iter().filter(|_| !gone.is_empty()) {
            let is_twin = found.as_file().is_none() && gone.contains(&folded(path));
            if is_twin && self.disk.listed(path).read_dir().is_ok_and(|mut it| it.next().is_some())
            {
                return Ok(false);
            }
        }
        let mut leaves = build.leaves().filter(|it| !self.is_the_players(it));
        leaves.try_fold(true, |all, entry| Ok(all && self.holds(entry, build)?))
    }

    /// What a build lists where this path was found.
    pub(super) fn entry_at<'b>(&self, path: &str, build: &'b Build) -> Option<&'b Entry> {
        let others = self.spellings.get(path).into_iter().flatten().map(String::as_str);
        [path].into_iter().chain(others).find_map(|spelling| build.find(spelling))
    }

    /// What each of these builds lists there.
    pub(super) fn entries_at<'b>(
        &self,
        path: &str,
        builds: &[&'b Build],
    ) -> impl Iterator<Item = &'b Entry> {
        builds.iter().filter_map(move |build| self.entry_at(path, build))
    }

    pub(super) fn spelled<'p>(&'p self, path: &'p str) -> &'p str {
        self.found_as.get(path).map_or(path, String::as_str)
    }

    fn find_all(&mut self, new: &Build, others: &[&Build]) -> Result<(), Error> {
        let others = BTreeSet::from_iter(others.iter().flat_map(|build| build.paths_not_in(new)));
        let dropped = BTreeSet::from_iter(others.iter().map(|path| folded(path)));
        // Files and links with one spelling need only a look, and are nearly all.
        let (mut twins, mut plain) = (Twins::default(), Vec::new());
        for Entry { path, kind } in new.entries().iter().map(|it| &**it) {
            let is_respelled = !dropped.is_empty() && dropped.contains(&folded(path));
            twins.respelled.extend(is_respelled.then(|| folded(path)));
            if is_respelled || *kind == Kind::Folder {
                self.find(path, &mut twins)?;
            } else if !path.contains('/') || self.has_folder(split_name(path).0) {
                plain.push(path);
            }
        }
        self.installed.append(&mut look_at_all(&plain, self.disk, Disk::listed)?);
        others.iter().try_for_each(|path| self.find(path, &mut twins))
    }

    /// The path's folder has been looked for already.
    fn find(&mut self, listed: &str, twins: &mut Twins) -> Result<(), Error> {
        let mut path = listed.to_string();
        if let Some((parent, name)) = listed.rsplit_once('/') {
            // A link that has taken a folder's place is never followed.
            if !self.has_folder(self.spelled(parent)) {
                return Ok(());
            }
            path = format!("{}/{name}", self.spelled(parent));
        }
        if !self.installed.contains_key(&path) {
            let Some(found) = look(&self.disk.listed(&path))? else { return Ok(()) };
            if twins.is_ghost(self.disk, &path)? {
                return Ok(());
            }
            match twins.add(self.disk, &path)? {
                Some(twin) => path = twin,
                None => _ = self.installed.insert(path.clone(), found),
            }
        }
        if path != listed {
            self.spellings.entry(path.clone()).or_default().push(listed.into());
            self.found_as.insert(listed.into(), path);
        }
        Ok(())
    }
}

fn look_at_all(
    paths: &[&String],
    disk: &Disk,
    place: fn(&Disk, &str) -> PathBuf,
) -> Result<BTreeMap<String, Found>, Error> {
    let found = found::look_at_each(paths, |path| look(&place(disk, path)))?;
    Ok(paths.iter().zip(found).filter_map(|(&path, it)| Some((path.clone(), it?))).collect())
}

impl Twins {
    /// Through FUSE, one spelling of a name goes on answering for a second after the file has left
    /// under another.
    fn is_ghost(&mut self, disk: &Disk, path: &str) -> Result<bool, Error> {
        if self.respelled.is_empty() || !self.respelled.contains(&folded(path)) {
            return Ok(false);
        }
        let (parent, name) = split_name(path);
        let names = names_in(&mut self.names, disk, parent)?;
        let is_alike = |other: &OsString| folded(&other.to_string_lossy()) == folded(name);
        Ok(!names.contains(OsStr::new(name)) && !names.iter().any(is_alike))
    }

    /// Something is at `path`. Returns the spelling under which it was found before, if it was.
    ///
    /// Inode numbers cannot tell: two names may be hard links, and exFAT gives one name two numbers.
    /// But they are two only if the folder lists both.
    fn add(&mut self, disk: &Disk, path: &str) -> Result<Option<String>, Error> {
        let ((parent, name), like) =
            (split_name(path), self.by_folded.entry(folded(path)).or_default());
        for other in like.iter().filter(|other| split_name(other).0 == parent) {
            let names = names_in(&mut self.names, disk, parent)?;
            let is_listed = |name: &str| names.contains(OsStr::new(name));
            if !(is_listed(name) && is_listed(split_name(other).1)) {
                return Ok(Some(other.clone()));
            }
        }
        like.push(path.into());
        Ok(None)
    }
}

/// The files that are not empty.
fn files_of(found: &mut BTreeMap<String, Found>) -> impl Iterator<Item = (&str, &mut FoundFile)> {
    found.iter_mut().filter_map(|(path, found)| match found {
        Found::File(file) if file.len > 0 => Some((path.as_str(), Arc::make_mut(file))),
        _ => None,
    })
}

fn names_in<'a>(
    known: &'a mut BTreeMap<String, BTreeSet<OsString>>,
    disk: &Disk,
    folder: &str,
) -> Result<&'a BTreeSet<OsString>, Error> {
    if !known.contains_key(folder) {
        let children = children(&disk.listed(folder))?;
        let names = children.iter().filter_map(|it| it.file_name()).map(OsString::from);
        known.insert(folder.into(), names.collect());
    }
    Ok(&known[folder])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_respelled_name_that_its_folder_does_not_list_is_not_there() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("Here"), "").unwrap();
        let mut twins =
            Twins { respelled: ["Here", "Gone"].map(folded).into(), ..Twins::default() };
        let disk = Disk::new(folder.path()).unwrap();
        assert_eq!(["here", "gone"].map(|it| twins.is_ghost(&disk, it).unwrap()), [false, true]);
    }
}
