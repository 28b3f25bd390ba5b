//! Fits an update into the disk, by choosing which files to rewrite in place and how much of the download to hold.

use std::collections::BTreeSet;

use patchswarm_runtime::files::FileContext;

use super::disk::Disk;
use super::download::Download;
use super::found::FoundFile;
use super::freeing::WINDOW_MIN;
use super::measuring::Fitted;
use super::notes::note_len;
use super::search::Find;
use super::state::State;
use super::survey::Survey;
use super::{Job, Wishes, reading};
use crate::Error;
use crate::format::{Build, Entry};
use crate::platform::{Grain, Sight};

const MIB: u64 = 1 << 20;

/// A file system gives each file whole blocks, and a name. Some have larger blocks.
const FILE_OVERHEAD_MIN: u64 = 4096;

/// For a file's time, and for what an update means to do there.
const NOTED_PER_PATH: u64 = 16;

/// For the updater's own notes and folders.
const SPARE_INODES: u64 = 32;

/// What the peer is left for copies of blocks and for proofs, if the download can do with less.
const SLACK: u64 = 64 * MIB;

/// Up to so many, each number of files to rewrite in place is tried. Beyond, it is doubled, since each try makes the
/// whole plan again.
const COUNTED_SINGLY: usize = 8;

/// A file of this many pieces or bytes is not copied for the sake of changing a quarter of it or
/// less, even if there is room.
const LARGE_FILE_PIECES: usize = 512;
const LARGE_FILE_BYTES: u64 = 256 * MIB;

/// What one way of carrying out a plan needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Need {
    /// Of the disk that is free now, the updater's notes included.
    free: u64,
    /// Of the player's limit, which is on the download and the new files, with those of earlier runs.
    allowed: u64,
}

impl Job<'_> {
    /// The plan that fits, or else the one for a disk with room. The folder need not exist.
    pub(super) fn fit_if_possible(&self, survey: &Survey) -> Result<Fitted, Error> {
        let finds = self.search(survey)?;
        self.fit(survey, &finds).or_else(|_| {
            self.measure((survey, &finds), &BTreeSet::new(), &self.generations_held()?)
        })
    }

    /// The player's limit holds for all runs of an update together. Only if that cannot be, since another release
    /// or a higher limit has left too much here, does it count from what is taken now.
    pub(super) fn fit(&self, survey: &Survey, finds: &[Find]) -> Result<Fitted, Error> {
        // The stage of a half updated game may hold that game's own paks.
        if self.record.state.commit().is_some() {
            return self.fit_beside(None, survey, finds);
        }
        let staged = staged_bytes(self.disk)?;
        match self.fit_beside(Some(staged), survey, finds) {
            Err(error @ Error::NoSpace { .. }) if staged > 0 && self.disk_max < u64::MAX => {
                self.fit_beside(None, survey, finds).or(Err(error))
            }
            fitted => fitted,
        }
    }

    /// Rewriting in place takes the game away for a while and cannot overlap the download, so as few
    /// files as possible go that way, the largest first.
    fn fit_beside(
        &self,
        staged: Option<u64>,
        survey: &Survey,
        finds: &[Find],
    ) -> Result<Fitted, Error> {
        let (room, held, (always, optional)) =
            (self.room()?, self.generations_held()?, self.rewritable(survey));
        let notes = self.bytes_of_notes();
        // Of a plan that takes `disk_bytes` more than now, and holds so many bytes of objects at its end.
        let need_of = |fitted: &Fitted, disk_bytes, held_bytes| Need {
            free: disk_bytes + fitted.noted_bytes + notes,
            allowed: staged.map_or(disk_bytes, |it| it + fitted.made_bytes + held_bytes),
        };
        let shortfall =
            |it: Need| it.free.saturating_sub(room).max(it.allowed.saturating_sub(self.disk_max));
        let mut counts = counts_to_try(optional.len());
        // The last resort, since what is deleted cannot be shared with other players.
        let mut freeing = None;
        let (mut needs, mut promising) = (Vec::new(), 0);
        while let Some(&count) =
            counts.range(promising..).next().or(counts.first().filter(|_| freeing.is_none()))
        {
            counts.remove(&count);
            let in_place =
                always.iter().copied().chain(optional[..count].iter().map(|it| it.0)).collect();
            let fitted = self.measure((survey, finds), &in_place, &held)?;
            let mut need = need_of(&fitted, fitted.disk_bytes, fitted.download.size());
            let to_come =
                fitted.download.generations.iter().filter(|it| held.binary_search(it).is_err());
            need.free += to_come.count() as u64 * self.file_overhead();
            let mut short = shortfall(need);
            // A rewrite makes no use of a staged copy, which may stand in for objects that are deleted.
            let fetches_less = |it: &Fitted| it.plan.download_bytes < fitted.plan.download_bytes;
            if short == 0 && freeing.as_ref().is_some_and(fetches_less) {
                break;
            } else if short == 0 {
                return self.check_inodes(fitted.inodes).map(|()| fitted);
            }
            needs.push(need);
            if freeing.is_none()
                && let Some(mut least) = self.least_of(&fitted, &held)?
            {
                let mut need = need_of(&fitted, least.disk_bytes, least.held_bytes);
                need.free -= least.narrow(need.free.saturating_sub(room));
                needs.push(need);
                if shortfall(need) == 0 {
                    let spare =
                        (room - need.free).saturating_sub(SLACK).min(self.disk_max - need.allowed);
                    freeing = Some(self.freeing(fitted, least, spare));
                }
            }
            let is_short = |it: &&(&str, u64)| {
                let was_short = short > 0;
                short = short.saturating_sub(it.1);
                was_short
            };
            promising = count + optional[count..].iter().take_while(is_short).count();
        }
        let least =
            needs.into_iter().min_by_key(|&it| (shortfall(it), it)).expect("a plan was tried");
        let fitted = freeing.ok_or_else(|| self.too_little(least, room))?;
        self.check_inodes(fitted.inodes).map(|()| fitted)
    }

    /// The files that are rewritten in place in any case. And those that may be, the largest first, each with
    /// about what that saves.
    fn rewritable(&self, survey: &Survey) -> (Vec<&str>, Vec<(&str, u64)>) {
        let mut candidates: Vec<(&Entry, &FoundFile)> =
            (self.release.index().build.entries().iter())
                .filter_map(|entry| Some((&**entry, survey.file(&entry.path)?)))
                .filter(|(entry, file)| !survey.has(entry) && self.may_rewrite(entry, file, survey))
                .collect();
        candidates.sort_by_key(|(entry, file)| entry.size().min(file.len));
        let is_barely_changed = |(entry, file): &mut (&Entry, &FoundFile)| {
            let pieces = entry.hashes().len();
            (pieces >= LARGE_FILE_PIECES || entry.size() >= LARGE_FILE_BYTES)
                && agreeing(entry, file) * 4 >= pieces * 3
        };
        let always =
            candidates.extract_if(.., is_barely_changed).map(|(it, _)| &*it.path).collect();
        (
            always,
            candidates
                .iter()
                .rev()
                .map(|(it, file)| (&*it.path, it.size().min(file.len)))
                .collect(),
        )
    }

    /// What has been staged since may make another payload look cheaper than the one that is here.
    fn generations_held(&self) -> Result<Vec<u32>, Error> {
        match &self.guess {
            None => Download::generations_held(self.disk, self.release.manifest(), self.pace),
            Some((_, held_before)) => Ok(held_before.clone()),
        }
    }

    pub(super) fn free_bytes(&self) -> Result<u64, Error> {
        Ok(self.room()?.saturating_sub(self.bytes_of_notes()).min(self.disk_max))
    }

    /// Whether the plan fits, and keeps to the player's limit, even if no object that is here is deleted.
    pub(super) fn spares_the_held(&self, fitted: &Fitted) -> Result<bool, Error> {
        let Fitted { download, made_bytes, noted_bytes, .. } = fitted;
        let to_come = download.size().saturating_sub(download.bytes_of_its_own(self.disk)?);
        let taken = || Ok::<_, Error>(staged_bytes(self.disk)? + download.bytes_here(self.disk)?);
        Ok(download.held_max.is_none()
            && made_bytes + to_come + noted_bytes + self.bytes_of_notes() + SLACK <= self.room()?
            && (self.disk_max == u64::MAX || made_bytes + to_come + taken()? <= self.disk_max))
    }

    /// Rot needs room of its own. So it must be known before the download, unless the whole game could be made afresh.
    pub(super) fn hashes_first(&self, wishes: &Wishes) -> Result<bool, Error> {
        let build = &self.release.index().build;
        let copy = build.size() + build.entries().len() as u64 * self.file_overhead();
        let layout = self.release.manifest().layout();
        let download =
            if layout.has_objects() { copy.min(WINDOW_MIN * layout.stride()) } else { copy };
        Ok(!wishes.quick && copy + download > self.free_bytes()?)
    }

    fn room(&self) -> Result<u64, Error> {
        Ok((self.disk.room)(self.disk.root()).to("read", self.disk.root())?)
    }

    /// The record, its copy and their draft each list both builds, and each path once more. A game
    /// that is half updated has those already.
    fn bytes_of_notes(&self) -> u64 {
        if self.is_committing() {
            return 0;
        }
        let listed = |build: &Build| {
            let paths = build.entries().iter().map(|it| it.path.len() as u64 + NOTED_PER_PATH);
            note_len(build) + paths.sum::<u64>()
        };
        let index = self.release.index();
        let old = match &self.record.state {
            State::Unrecorded(_) => index.payloads.iter().map(|it| listed(&it.from)).max(),
            state => Some(state.builds().into_iter().map(listed).sum()),
        };
        let manifest = self.release.manifest().to_bytes().len() as u64;
        // A later stage writes its notes beside those that the earlier ones have left.
        let left = if self.is_weighed {
            5 * listed(&index.build) + SPARE_INODES * self.file_overhead()
        } else {
            0
        };
        left + 3 * (old.unwrap_or(0) + listed(&index.build) + manifest)
    }

    /// Something else may have filled the disk during the download.
    pub(super) fn check_room_left(&self, rewrite_bytes: u64) -> Result<(), Error> {
        let (needed, free) = (rewrite_bytes + self.bytes_of_notes(), self.room()?);
        if needed <= free { Ok(()) } else { Err(self.no_space(needed, free, false)) }
    }

    /// For a download of `size`, of which so many `bytes` are still to come.
    pub(super) fn check_room_for(&self, bytes: u64, size: u64) -> Result<(), Error> {
        let room = self.room()?;
        match bytes <= room && size <= self.disk_max {
            true => Ok(()),
            false => Err(self.too_little(Need { free: bytes, allowed: size }, room)),
        }
    }

    /// Names whichever is short: the disk, or else the player's own limit.
    fn too_little(&self, need: Need, room: u64) -> Error {
        match need.free > room {
            true => self.no_space(need.free, room, false),
            false => self.no_space(need.allowed, self.disk_max, true),
        }
    }

    fn no_space(&self, needed: u64, free: u64, is_own_limit: bool) -> Error {
        // Some disks count their clusters as inodes, and would then be refused again.
        let needed_mib = (needed + SPARE_INODES * self.grain().bytes).div_ceil(MIB);
        let (install, free_mib) = (self.disk.root().into(), free / MIB);
        Error::NoSpace { install, needed_mib, free_mib, is_own_limit }
    }

    /// A disk that does not answer is taken for a usual one.
    pub(super) fn grain(&self) -> Grain {
        (self.disk.grain)(&self.disk.own("")).unwrap_or_default()
    }

    pub(super) fn file_overhead(&self) -> u64 {
        self.grain().bytes.max(FILE_OVERHEAD_MIN)
    }

    fn check_inodes(&self, new: u64) -> Result<(), Error> {
        let needed = new + SPARE_INODES;
        match self.grain().free_inodes.filter(|&free| new > 0 && free < needed) {
            Some(free) => Err(Error::NoInodes { install: self.disk.root().into(), needed, free }),
            None => Ok(()),
        }
    }

    /// Only a file that is exactly some version of the game's. In any other, what looks like damage
    /// may be the player's own work, and a rewrite keeps no copy.
    fn may_rewrite(&self, entry: &Entry, file: &FoundFile, survey: &Survey) -> bool {
        let mut versions =
            self.known_builds().into_iter().filter_map(|it| survey.entry_at(&entry.path, it));
        let is_ours =
            versions.any(|version| version.size() == file.len && version.hashes() == file.pieces);
        is_ours && file.is_rewritable && self.disk.sight != Sight::Some && entry.size() > 0
    }
}

pub(super) fn staged_bytes(disk: &Disk) -> Result<u64, Error> {
    reading::children(&disk.stage())?.iter().map(|it| reading::bytes_held(it)).sum()
}

/// How many of the file's pieces are the entry's, in the same place.
pub(super) fn agreeing(entry: &Entry, file: &FoundFile) -> usize {
    entry.hashes().iter().zip(&file.pieces).filter(|(a, b)| a == b).count()
}

/// How many files may be rewritten in place. These are the same for any room, so that more of it never makes an
/// update fail.
fn counts_to_try(most: usize) -> BTreeSet<usize> {
    let next = |&it: &usize| {
        (it < most).then(|| if it < COUNTED_SINGLY { it + 1 } else { most.min(2 * it) })
    };
    std::iter::successors(Some(0), next).collect()
}
