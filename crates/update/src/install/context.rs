//! What every step works on: an install, its record, and the release that it is compared with.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::{Manifest, PatchId, folded};

use super::disk::{Disk, folders_above};
use super::faults;
use super::notes::unless_full;
use super::pace::Pace;
use super::planner::Goal;
use super::profile::Profile;
use super::reading::{is_folder, is_present};
use super::record::Record;
use super::scan::{Earlier, Presume, Scan};
use super::state::{Commit, Progress, State, Version};
use super::web_place::WebPlace;
use crate::format::{Build, Index};
use crate::{Error, Parts, Release};

#[derive(Clone, Default)]
pub(crate) struct Wishes {
    /// The caller has checked the release's publisher against a key of its own.
    pub(crate) is_pinned: bool,
    pub(crate) allow_older: bool,
    /// The release may take the place of a game that it has little in common with.
    pub(crate) replace: bool,
    /// See [`crate::Options::quick`].
    pub(crate) quick: bool,
    /// See [`crate::Options::parts`].
    pub(crate) parts: Option<Parts>,
    pub(crate) disk_max: u64,
    /// What gave the manifest.
    pub(crate) fetched_from: Option<WebPlace>,
}

/// Whoever changes an install holds its lock.
pub(super) struct Install<'a> {
    pub(super) disk: &'a Disk,
    pub(super) pace: &'a Pace,
    pub(super) record: Record,
    /// Known once the release is admitted.
    pub(super) is_pinned: bool,
    /// With the parts that the goal is about.
    pub(super) release: Release,
    /// The release's kept paths, as far as they [hold here](Self::aim_at).
    pub(super) kept: BTreeSet<String>,
    pub(super) wishes: Wishes,
    pub(super) goal: Goal,
}

impl<'a> Install<'a> {
    pub(super) fn open(
        disk: &'a Disk,
        pace: &'a Pace,
        release: &Release,
        wishes: &Wishes,
        goal: Goal,
    ) -> Result<Self, Error> {
        let record = match Record::read_beside(disk, release)? {
            Some(record) => record,
            None => {
                let last = Profile::read_if_sound(disk)?.and_then(|it| it.last);
                Record { state: State::Unrecorded(last), leftovers: Vec::new() }
            }
        };
        let (release, wishes, kept) = (release.clone(), wishes.clone(), BTreeSet::new());
        let mut install =
            Self { disk, pace, record, is_pinned: false, release, kept, wishes, goal };
        install.aim_at(install.release.clone(), goal).map(|()| install)
    }

    /// Turns to other parts of the release.
    ///
    /// A borrowed mark of `--keep` is there for players who come from a release that had it, such as a beta. For
    /// anybody else the file is the game's, and is repaired like any other.
    pub(super) fn aim_at(&mut self, release: Release, goal: Goal) -> Result<(), Error> {
        (self.kept, self.release, self.goal) = (release.index().kept.clone(), release, goal);
        // The record does not say what another release that was cut short keeps.
        let is_known = |it: &Commit| it.unfinished.is_empty() && self.is_committing();
        let held = self
            .record
            .state
            .last_held()
            .filter(|_| self.record.state.commit().is_none_or(is_known));
        let before =
            HashSet::<_>::from_iter(held.iter().flat_map(|it| &it.kept).map(|it| folded(it)));
        for path in &self.release.index().borrowed.paths {
            let is_the_games = held.is_some_and(|it| it.build.has_leaf(path));
            if !before.contains(&folded(path))
                && (is_the_games || !is_present(&self.disk.listed(path))?)
            {
                self.kept.remove(path);
            }
        }
        Ok(())
    }

    pub(super) fn manifest(&self) -> &Manifest {
        self.release.manifest()
    }

    pub(super) fn id(&self) -> PatchId {
        self.manifest().id()
    }

    pub(super) fn index(&self) -> &Index {
        self.release.index()
    }

    /// The new build.
    pub(super) fn build(&self) -> &Build {
        &self.index().build
    }

    pub(super) fn version(&self) -> Version {
        Version::of(&self.release, self.is_pinned)
    }

    /// Whether it is this release that is on record as committing.
    pub(super) fn is_committing(&self) -> bool {
        self.record.state.is_committing(self.id())
    }

    /// Every version of the game that the record or the release describes.
    pub(super) fn versions(&self) -> Vec<&Build> {
        let older = self.index().payloads.iter().skip(1).map(|payload| &payload.from);
        self.record.state.builds().into_iter().chain(older).chain([self.build()]).collect()
    }

    /// The versions, this release with the parts that are not chosen, and what is known of others that may have left files here.
    pub(super) fn known_builds(&self) -> Vec<&Build> {
        let parts = self.record.leftovers.iter().chain(self.index().history());
        let whole = Some(&self.release.whole().build).filter(|_| self.release.lacks_parts());
        self.versions().into_iter().chain(whole).chain(parts).collect()
    }

    /// Reads everything, in the pieces of this build. It may be that of another release's commit.
    pub(super) fn scan_for(&self, build: &Build) -> Result<Scan<'a>, Error> {
        self.look(build)?.hash()
    }

    pub(super) fn scan_for_a_plan(&self) -> Result<Scan<'a>, Error> {
        let has_faults = faults::are_noted(self.disk)?;
        self.scan(
            if has_faults { Presume::Nothing } else { Presume::AllForAPlan },
            Earlier::default(),
        )
    }

    pub(super) fn scan(&self, presume: Presume, earlier: Earlier) -> Result<Scan<'a>, Error> {
        self.look_knowing(presume, earlier)?.hash()
    }

    /// A scan that has read no file yet.
    pub(super) fn look_knowing(
        &self,
        presume: Presume,
        earlier: Earlier,
    ) -> Result<Scan<'a>, Error> {
        let (mut scan, held) = (self.look(self.build())?, self.record.state.held());
        if let (Some(held), Goal::Install { is_played: true, .. }) = (held, self.goal) {
            scan.leave_to_the_game(&held.kept);
        }
        scan.fill_in(self.build(), presume, held, earlier);
        Ok(scan)
    }

    fn look(&self, build: &Build) -> Result<Scan<'a>, Error> {
        Scan::look(self.disk, self.pace, build, &self.known_builds(), &self.kept)
    }

    pub(super) fn set_state(&mut self, state: State) -> Result<(), Error> {
        self.set_record(Record { state, leftovers: self.record.leftovers.clone() })
    }

    pub(super) fn set_record(&mut self, record: Record) -> Result<(), Error> {
        record.write(self.disk)?;
        self.record = record;
        self.pace.heed_withdrawals(!self.is_committing());
        let last = self.record.state.version().cloned();
        // A half updated game must not stay so for want of the profile's spare copy of its version.
        match self.is_pinned.then(|| Profile::change(self.disk, |profile| profile.last = last)) {
            None | Some(Err(Error::NoteDamaged(_))) => Ok(()),
            Some(copied) => unless_full(copied),
        }
    }

    /// Notes that the commit has changed this path. The change is synced first, or a power cut could undo it
    /// and leave it on record.
    pub(super) fn note_change_at(&mut self, path: &str) -> Result<(), Error> {
        for folder in folders_above(path).chain([""]) {
            if self.disk.reaches(folder)? && is_folder(&self.disk.listed(folder))? {
                self.disk.sync(&self.disk.listed(folder))?;
            }
        }
        // Deleting the old files is what frees the disk. Whatever was placed still tells.
        unless_full(self.note_begun())
    }

    pub(super) fn note_begun(&mut self) -> Result<(), Error> {
        let Some(commit) = self.record.state.commit().filter(|it| it.progress != Progress::Begun)
        else {
            return Ok(());
        };
        let begun = Commit { progress: Progress::Begun, ..commit.clone() };
        self.set_state(State::Committing(Box::new(begun)))
    }
}
