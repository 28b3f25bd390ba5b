//! Installs a release's parts one after another, so that the game can be played after the first.
//!
//! Each stage is a whole update, to the release with a few more parts. Every part that the game has
//! already is in the first, so no stage ever leaves files of two versions.

use std::collections::BTreeSet;

use patchswarm_runtime::{self as runtime, Code};

use super::context::{Install, Wishes};
use super::disk::Disk;
use super::download::{Download, Supply};
use super::finishing::finish_mixed;
use super::pace::{Pace, Report};
use super::planner::Goal;
use super::profile::{Choice, Reserved};
use super::reading::{is_present, metadata};
use super::record::Record;
use super::space::staged_bytes;
use super::update::Update;
use crate::{Error, Release};

/// Returns once the install is verified and synced. The supply may still be serving.
pub(crate) fn run(
    disk: &Disk,
    release: &Release,
    pace: &Pace,
    wishes: &Wishes,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    let (id, mut wishes) = (release.manifest().id(), wishes.clone());
    if let Some(commit) = Record::read_commit(disk)? {
        // Finishing must not close the way back to the release that the partial update has started from.
        wishes.replace |= commit.starts_from(id);
        finish_mixed(disk, pace, Some(id), wishes.disk_max)?;
    }
    let chosen = Choice::parts_for(disk, release, &wishes.parts, pace)?;
    let install = Install::open(disk, pace, release, &wishes, Goal::INSTALL)?;
    let ended = Stages { install, wishes: &wishes, chosen, supply, game_bytes: None }.run();
    let is_committing = || {
        Record::read_commit(disk).is_ok_and(|it| it.is_some_and(|it| it.to.version.release == id))
    };
    let noted = match ended.as_ref().map_err(Error::code) {
        Ok(()) => Choice::confirm(disk, id)
            .and_then(|()| Reserved::end_what_is_followed_by(disk, release)),
        // The commit has begun, and will be finished.
        Err(_) if is_committing() => Ok(()),
        Err(Code::NoSpace) => Choice::refuse(disk, release, wishes.parts.as_ref()),
        Err(Code::Withdrawn) => Choice::withdraw(disk, id),
        Err(_) => Ok(()),
    };
    if let Err(error) = noted {
        tracing::warn!(%error, "the new choice of parts is still pending");
    }
    ended
}

/// Returns once all that an update would fetch is verified and synced. The game is only read.
pub(crate) fn fetch(
    disk: &Disk,
    release: &Release,
    pace: &Pace,
    wishes: &Wishes,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    let release = release.with_parts(&Choice::parts_for(disk, release, &wishes.parts, pace)?);
    let mut install = Install::open(disk, pace, &release, wishes, Goal::Fetch)?;
    match install.record.state.half_done() {
        // Finishing that update may need the download that is here.
        Some(_) => Err(Error::HalfUpdated(disk.root().into())),
        None => Update::new(&mut install, supply).run(),
    }
}

struct Stages<'a> {
    install: Install<'a>,
    /// For all stages together.
    wishes: &'a Wishes,
    chosen: BTreeSet<u8>,
    supply: &'a mut dyn Supply,
    /// What the game took before the first stage, and what any stage and its objects took then.
    game_bytes: Option<(u64, u64)>,
}

impl Stages<'_> {
    fn run(mut self) -> Result<(), Error> {
        let (release, pace) = (self.install.release.clone(), self.install.pace);
        let (whole, state) = (release.whole(), &self.install.record.state);
        if whole.parts.is_empty() {
            return Update::new(&mut self.install, self.supply).run();
        }
        // The record lists the paths of the commit that was cut short, whatever is chosen now.
        let begun = state.commit().filter(|_| self.install.is_committing());
        let begun = begun.map(|it| whole.parts_in(&it.to.build));
        if let Some(begun) = &begun {
            self.stage(begun, false)?;
        }
        let mut parts = self.first_parts()?;
        if parts != self.chosen {
            self.install.wishes = self.wishes.clone();
            self.install.aim_at(release.with_parts(&self.chosen), Goal::Weigh)?;
            Update::new(&mut self.install, self.supply).run()?;
        }
        if begun.as_ref() != Some(&parts) {
            self.stage(&parts, false)?;
        }
        let version = pace.playable.get_or_init(|| whole.version.clone()).clone();
        (pace.tell)(Report::Playable { version, parts: whole.names_of(&parts) });
        for next in &self.chosen - &parts {
            parts.insert(next);
            self.stage(&parts, true).map_err(|error| match error {
                Error::ChannelExpired | Error::Runtime(runtime::Error::Unconfirmed) => {
                    Error::PartsUnconfirmed(whole.version.clone())
                }
                error => error,
            })?;
        }
        Ok(())
    }

    fn stage(&mut self, parts: &BTreeSet<u8>, is_played: bool) -> Result<(), Error> {
        let [some, chosen] = [parts, &self.chosen].map(|it| self.install.release.with_parts(it));
        // The later parts' download is smaller than this, so a pace errs on the early side.
        let later_bytes = chosen.index().build.size().saturating_sub(some.index().build.size());
        self.install.pace.controls.expect_bytes_after_download(later_bytes);
        let (has_later_parts, (disk_max, wider_limit)) = (*parts != self.chosen, self.limits()?);
        // Only the last stage reads the earlier parts again.
        let quick = self.wishes.quick || is_played && has_later_parts;
        self.install.wishes = Wishes { disk_max, quick, ..self.wishes.clone() };
        self.install.aim_at(some, Goal::Install { is_played, has_later_parts })?;
        let mut update = Update::new(&mut self.install, self.supply);
        (update.chosen, update.wider_limit) = (chosen, wider_limit);
        update.run()
    }

    /// What is left of the player's limit on more disk. And the same counted from all that was taken at the start,
    /// as when the stages were weighed.
    fn limits(&mut self) -> Result<(u64, u64), Error> {
        let (disk, limit) = (self.install.disk, self.wishes.disk_max);
        if limit == u64::MAX {
            return Ok((limit, limit));
        }
        let mut now = 0;
        for path in self.paths_of_the_game() {
            now += metadata(&disk.listed(path))?.filter(|it| it.is_file()).map_or(0, |it| it.len());
        }
        let leftovers = match staged_bytes(disk)? {
            0 => 0,
            staged => staged + Download::empty(self.install.manifest()).bytes_of_all_else(disk)?,
        };
        let (before, leftovers) = *self.game_bytes.get_or_insert((now, leftovers));
        let left_above = |taken| limit.saturating_add(taken).saturating_sub(now);
        Ok((left_above(before), left_above(before + leftovers)))
    }

    /// The first of the chosen, and those of which the folder or its record has a file. If it has one that is to go,
    /// they are all: any of them may need that file's bytes, or be meant to take its place.
    fn first_parts(&self) -> Result<BTreeSet<u8>, Error> {
        let (Install { disk, record, release, .. }, chosen) = (&self.install, &self.chosen);
        let (whole, mut first) = (release.whole(), BTreeSet::from_iter(chosen.first().copied()));
        for build in record.state.builds() {
            first.extend(&whole.parts_in(build) & chosen);
        }
        for path in self.paths_of_the_game() {
            let part = whole.part_of.get(path).filter(|it| !first.contains(it));
            if (part.is_some() || !whole.build.has_leaf(path))
                && disk.reaches(path)?
                && is_present(&disk.listed(path))?
            {
                let Some(&part) = part.filter(|it| chosen.contains(it)) else {
                    return Ok(chosen.clone());
                };
                first.insert(part);
            }
        }
        Ok(first)
    }

    /// Of the files and links of any version, with all its parts.
    fn paths_of_the_game(&self) -> BTreeSet<&str> {
        let builds =
            self.install.versions().into_iter().chain([&self.install.release.whole().build]);
        builds.flat_map(|it| it.leaves()).map(|it| &*it.path).collect()
    }
}
