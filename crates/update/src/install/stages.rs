//! Installs a release's parts one after another, so that the game can be played after the first.
//!
//! Each stage is a whole update, to the release with a few more parts. Every part that the game has
//! already is in the first, so no stage ever leaves files of two versions.

use std::collections::BTreeSet;

use super::choice::Choice;
use super::disk::Disk;
use super::download::{Download, Supply};
use super::pace::{Pace, Report};
use super::reading::is_present;
use super::state::State;
use super::{Job, Wishes, finish_mixed};
use crate::format::Kind;
use crate::{Error, Release};

/// Returns once the install is verified and synced. The supply may still be serving.
pub(crate) fn run(
    disk: &Disk,
    release: &Release,
    pace: &Pace,
    wishes: &Wishes,
    supply: &mut dyn Supply,
) -> Result<(), Error> {
    // Finishing must not close the way back to the release that the mix has started from.
    let replace = wishes.replace || Job::new(disk, release, pace)?.is_where_the_mix_began();
    let wishes = &Wishes { replace, ..wishes.clone() };
    finish_mixed(disk, pace, Some(release.manifest().id()))?;
    let (whole, mut job) = (release.whole(), Job::new(disk, release, pace)?);
    let chosen = Choice::read(disk)?.parts(Some(disk), release, wishes.parts.as_ref())?;
    if whole.parts.is_empty() {
        return job.run(wishes, supply);
    }
    let (begun, limit) = (job.begun_parts(), wishes.disk_max.saturating_add(job.bytes_taken()?));
    let chosen_bytes = release.with_parts(&chosen).index().build.size();
    let mut stage = |parts: &BTreeSet<u8>, is_played: bool| {
        let some = release.with_parts(parts);
        // Their download is smaller, so a pace errs on the early side.
        let later_bytes = chosen_bytes.saturating_sub(some.index().build.size());
        pace.controls.expect_bytes_after_download(later_bytes);
        let run = |supply: &mut dyn Supply| {
            let mut job = Job { is_played, ..Job::new(disk, &some, pace)? };
            // Only the last stage reads the earlier parts again.
            let quick = wishes.quick || (is_played && *parts != chosen);
            let disk_max = limit.saturating_sub(job.bytes_taken()?);
            job.run(&Wishes { quick, disk_max, ..wishes.clone() }, supply)
        };
        match run(supply) {
            Err(Error::NoSpace { .. })
                if Job::new(disk, release, pace)?.free_applied(&chosen, supply)? =>
            {
                run(supply)
            }
            ended => ended,
        }
    };
    // The record lists the paths of the commit that was cut short, whatever is chosen now.
    if let Some(begun) = &begun {
        stage(begun, false)?;
        job = Job::new(disk, release, pace)?;
    }
    let mut parts = job.first_parts(&chosen)?;
    drop(job);
    if begun.as_ref() != Some(&parts) {
        stage(&parts, false)?;
    }
    (pace.tell)(Report::Playable { version: whole.version.clone(), parts: whole.names_of(&parts) });
    for next in &chosen - &parts {
        parts.insert(next);
        stage(&parts, true)?;
    }
    Ok(())
}

impl Job<'_> {
    fn begun_parts(&self) -> Option<BTreeSet<u8>> {
        let commit = self.record.state.commit().filter(|_| self.is_committing())?;
        Some(self.release.whole().parts_in(&commit.to.build))
    }

    /// The first of the chosen, and those of which the folder or its record has a file. If it has one that the release
    /// drops, they are all: that file may have moved into any of them.
    fn first_parts(&self, chosen: &BTreeSet<u8>) -> Result<BTreeSet<u8>, Error> {
        let (whole, mut first) =
            (self.release.whole(), BTreeSet::from_iter(chosen.first().copied()));
        for build in self.record.state.builds() {
            first.extend(&whole.parts_in(build) & chosen);
        }
        let entries = self.versions().into_iter().flat_map(|it| it.entries());
        for path in
            BTreeSet::from_iter(entries.filter(|it| it.kind != Kind::Folder).map(|it| &it.path))
        {
            let part =
                whole.part_of.get(path).filter(|it| chosen.contains(it) && !first.contains(it));
            if (part.is_some() || !whole.build.has_leaf(path))
                && self.disk.reaches(path)?
                && is_present(&self.disk.listed(path))?
            {
                let Some(&part) = part else { return Ok(chosen.clone()) };
                first.insert(part);
            }
        }
        Ok(first)
    }

    /// By the game and its download. The player's limit on more disk holds for all stages together.
    fn bytes_taken(&self) -> Result<u64, Error> {
        let game = self.record.state.builds().first().map_or(0, |it| it.size());
        Ok(game.saturating_add(Download::bytes_held(self.disk)?))
    }

    /// Deletes the objects that were kept only to be shared. Says whether there were any.
    fn free_applied(&self, chosen: &BTreeSet<u8>, supply: &mut dyn Supply) -> Result<bool, Error> {
        let State::Holds(held) = &self.record.state else { return Ok(false) };
        let (manifest, all) = (self.release.manifest(), self.release.with_parts(chosen));
        let rest = all.index().route_from(Some(&held.build), manifest.layout());
        let rest = Download::new(manifest, rest.payload, Vec::from_iter(rest.generations));
        if held.version.release != manifest.id() || rest.spares_all(self.disk, manifest)? {
            return Ok(false);
        }
        supply.end();
        rest.delete_all_else(self.disk).map(|()| true)
    }
}
