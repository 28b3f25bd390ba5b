//! Tells the executable bits that a player has set from those that a release has.
//!
//! A build that was made on Windows has no such marks, and its players must set them.

use std::collections::BTreeSet;

use patchswarm_trust::folded;

use super::Job;
use super::state::{Commit, State};
use super::survey::Survey;
use crate::Error;
use crate::format::{Build, Entry, Kind};

impl Job<'_> {
    /// The paths, folded, of the game's files that are executable though no build says so.
    pub(super) fn made_runnable(&self, survey: &Survey) -> BTreeSet<String> {
        let (state, new) = (&self.record.state, &self.release.index().build);
        let builds = match state {
            State::Unrecorded(_) => self.versions(),
            _ => state.builds().into_iter().chain([new]).collect(),
        };
        let mut paths = state.commit().map(|commit| commit.runnable.clone()).unwrap_or_default();
        paths.extend(runnable_despite(&builds, survey).into_iter().map(folded));
        paths
    }

    /// The same of those that this release is the first to mark.
    pub(super) fn marked_by_the_player_first(&self, survey: &Survey) -> Vec<String> {
        let new = &self.release.index().build;
        let paths = match &self.record.state {
            // Any older version may be the one that the game turns back to.
            State::Unrecorded(_) => {
                self.versions().iter().flat_map(|&it| runnable_despite(&[it], survey)).collect()
            }
            state => runnable_despite(&state.builds(), survey),
        };
        let paths = paths.into_iter();
        paths.filter(|it| new.find(it).and_then(mark) == Some(true)).map(folded).collect()
    }

    /// For a game that turns back to this `build`. A bit that stayed would later be taken for the player's.
    pub(super) fn put_back_modes(
        &self,
        build: &Build,
        commit: &Commit,
        survey: &Survey,
    ) -> Result<(), Error> {
        let (disk, begun) = (self.disk, commit.unfinished.iter().chain([&commit.to]));
        for entry in build.entries().iter().filter(|it| !survey.is_the_players(it)) {
            let path = survey.spelled(&entry.path);
            let Some((executable, found)) = mark(entry).zip(survey.installed.get(path)) else {
                continue;
            };
            let mut versions = begun.clone().filter_map(|it| survey.entry_at(path, &it.build));
            if !found.has_mode_of(entry)
                && (executable || !commit.runnable.contains(&folded(path)))
                && !found.has_other_names()
                && versions.any(|it| found.is(it) && found.has_mode_of(it))
                && disk.reaches(path)?
                && disk.set_executable(&disk.listed(path), executable)?
            {
                disk.sync(&disk.listed(path))?;
            }
        }
        Ok(())
    }
}

/// The files that are executable, though they are listed and none of these builds says so.
fn runnable_despite<'s>(builds: &[&Build], survey: &'s Survey) -> Vec<&'s str> {
    let is_unmarked = |path: &&str| {
        builds.iter().filter_map(|build| mark(survey.entry_at(path, build)?)).max() == Some(false)
    };
    let files = survey.installed.iter().filter_map(|(path, it)| Some((&**path, it.as_file()?)));
    files.filter(|it| it.1.executable == Some(true)).map(|it| it.0).filter(is_unmarked).collect()
}

fn mark(entry: &Entry) -> Option<bool> {
    if let Kind::File { executable, .. } = entry.kind { Some(executable) } else { None }
}
