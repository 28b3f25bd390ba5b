//! Looking at an install without changing it.

use std::path::Path;

use patchswarm_runtime::files::{FileContext, if_present};
use patchswarm_trust::PeerId;
use serde::Serialize;

use super::found::Found;
use super::pin::Pin;
use super::record::{Installed, Record};
use super::{Disk, Job, Pace, Wishes, missing};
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
/// Files that no version lists are no concern of it.
pub fn verify(release: &Release, install: &Path) -> Result<Vec<Fault>, Error> {
    let (disk, pace) = (Disk::new(install)?, Pace::unwatched());
    let wishes = Wishes {
        is_pinned: false,
        allow_older: false,
        disk_max: 0,
        fetched_from: None,
        only_to_finish: false,
    };
    let job = Job::new(&disk, release, wishes, &pace)?;
    let survey = job.survey().map_err(Error::told_as_in_use)?;
    let (mut changes, has_modes) = (job.changes(&survey)?, job.recall_modes()?);
    changes.marked.retain(|_| has_modes);
    let problem = |path: &str| match (release.index().build.find(path), survey.installed.get(path))
    {
        (Some(_), None) => Some(Problem::Missing),
        (Some(_), Some(_)) => Some(Problem::Wrong),
        // It may hold saves, and then it stays.
        (None, Some(Found::Folder)) => None,
        (None, _) => Some(Problem::Dropped),
    };
    let paths = changes.paths().chain(changes.marked.iter().map(|(path, _)| *path));
    let mut faults: Vec<_> = paths
        .filter_map(|path| Some(Fault { path: path.into(), problem: problem(path)? }))
        .collect();
    faults.sort_by(|a, b| a.path.cmp(&b.path));
    faults.dedup();
    Ok(faults)
}

/// What the last update left on record in this folder. It hashes nothing, so a launcher can ask at
/// every start.
pub fn installed(install: &Path) -> Result<Option<Installed>, Error> {
    let Some(disk) = existing(install)? else { return Ok(None) };
    let Some(record) = Record::read(&disk)? else { return Ok(None) };
    let ready = record.installed.ready && !missing::is_still_so(&disk, &record)?;
    Ok(Some(Installed { ready, ..record.installed }))
}

/// The release that this folder's record names, and its build. It changes nothing.
pub(crate) fn recorded(install: &Path) -> Result<Option<(Installed, crate::format::Build)>, Error> {
    let Some(disk) = existing(install)? else { return Ok(None) };
    Ok(Record::read(&disk)?.and_then(|mut record| Some((record.installed, record.builds.pop()?))))
}

/// The publisher to whom this folder is pinned.
pub(crate) fn pinned_publisher(install: &Path) -> Result<Option<PeerId>, Error> {
    let Some(disk) = existing(install)? else { return Ok(None) };
    Ok(Pin::read(&disk, Record::read(&disk)?.as_ref())?.map(|pin| pin.publisher))
}

pub(super) fn existing(install: &Path) -> Result<Option<Disk>, Error> {
    let found = if_present(install.metadata()).to("read", install)?;
    found.filter(|found| found.is_dir()).map(|_| Disk::new(install)).transpose()
}
