//! Looking at an install without changing it.

use std::path::Path;

use serde::Serialize;

use super::found::Found;
use super::obstacles::recall_modes;
use super::{Choice, Disk, Job, Pace};
use crate::{Error, Release};

/// A path that an update would change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    /// From the install's root, with `/` between names.
    pub path: String,
    /// What is the matter with it.
    pub problem: Problem,
}

/// See [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// The release lists it, and nothing is there.
    Missing,
    /// The release lists it, and something else is there.
    Wrong,
    /// It belongs to an older version only.
    Dropped,
}

/// Hashes the install, and returns every difference from the release, in the order of their paths.
/// Files that no version lists are no concern of it, and nor are parts that the install has not chosen.
pub fn verify(release: &Release, install: &Path) -> Result<Vec<Fault>, Error> {
    let (disk, pace) = (Disk::new(install)?, Pace::unwatched());
    let choice = Choice::read(&disk)?;
    let release = if release.is_sealed() { &choice.open(release.manifest())? } else { release };
    release.ensure_open()?;
    let release = &release.with_parts(&choice.parts(Some(&disk), release, None)?);
    let job = Job::new(&disk, release, &pace)?;
    let survey = job.survey().map_err(Error::told_as_in_use)?;
    let (mut changes, has_modes) = (job.changes(&survey)?, recall_modes(&disk)?);
    changes.marked.retain(|_| has_modes);
    let behind_links = job.behind_links(&changes, &survey)?.in_reach;
    let problem = |path: &str| match (release.index().build.find(path), survey.installed.get(path))
    {
        (Some(_), None) => Some(Problem::Missing),
        (Some(_), Some(_)) => Some(Problem::Wrong),
        // It may hold saves, and then it stays.
        (None, Some(Found::Folder)) => None,
        (None, _) => Some(Problem::Dropped),
    };
    let paths = changes.paths().chain(changes.marked.iter().map(|(path, _)| *path));
    let mut faults: Vec<_> = (paths.chain(behind_links.iter().map(String::as_str)))
        .filter_map(|path| Some(Fault { path: path.into(), problem: problem(path)? }))
        .collect();
    faults.sort_by(|a, b| a.path.cmp(&b.path));
    faults.dedup();
    Ok(faults)
}
