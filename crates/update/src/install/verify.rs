//! Looking at a game without changing it.

use std::path::Path;

use serde::Serialize;

use super::changes::Changes;
use super::context::{Install, Wishes};
use super::found::{Found, time_of};
use super::linked::BehindLinks;
use super::modes::recall_modes;
use super::planner::Goal;
use super::reading::metadata;
use super::scan::Scan;
use super::{Choice, Disk, Pace, Profile, faults, later_releases};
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
/// Damage that lengths and times do not show is noted for [`installed`](crate::installed).
pub fn verify(release: &Release, install: &Path) -> Result<Vec<Fault>, Error> {
    let (disk, pace) = (Disk::new(install)?, Pace::unwatched());
    let choice = Choice::read(&disk)?;
    let release = if release.is_sealed() { &choice.open(release.manifest())? } else { release };
    release.ensure_open()?;
    let release = &release.with_parts(&choice.numbers(Some(&disk), release, None)?);
    let mut install = Install::open(&disk, &pace, release, &Wishes::default(), Goal::INSTALL)?;
    if install.record.state.version().is_none_or(|it| it.release != release.manifest().id()) {
        let profile = Profile::read(&disk)?;
        profile.check_keys(release.manifest(), profile.memory(&disk)?.as_ref(), None)?;
    }
    later_releases::learn(&mut install)?;
    let _looking = disk.look_on(&pace);
    let scan = install.scan_for(install.build()).map_err(Error::told_as_in_use)?;
    let (mut changes, has_modes) = (Changes::find(&install, &scan)?, recall_modes(&disk)?);
    changes.marked.retain(|_| has_modes);
    let behind_links = BehindLinks::find(&install, &changes, &scan)?.in_reach;
    let problem = |path: &str| match (release.index().build.find(path), scan.installed.get(path)) {
        (Some(_), None) => Some(Problem::Missing),
        (Some(_), Some(_)) => Some(Problem::Wrong),
        // It may hold saves, and then it stays.
        (None, Some(Found::Folder)) => None,
        (None, _) => Some(Problem::Dropped),
    };
    let mut faults: Vec<_> =
        (changes.paths_and_modes().chain(behind_links.iter().map(String::as_str)))
            .filter_map(|path| Some(Fault { path: path.into(), problem: problem(path)? }))
            .collect();
    faults.sort_by(|a, b| a.path.cmp(&b.path));
    faults.dedup();
    if let Err(error) = note_hidden(&install, &faults, &scan) {
        tracing::warn!(%error, "`installed` will not know what was found");
    }
    Ok(faults)
}

/// So that a launcher is no longer told to start the game. A path that only differs from another
/// release than the installed one is no damage.
fn note_hidden(install: &Install, faults: &[Fault], scan: &Scan) -> Result<(), Error> {
    let Some(held) = install.record.state.playable() else { return Ok(()) };
    let (is_installed, mut hidden) = (held.version.release == install.id(), Vec::new());
    if is_installed && faults.is_empty() {
        return faults::forget(install.disk);
    }
    let mut find = held.build.finder();
    for Fault { path, problem } in faults.iter().filter(|it| !held.kept.contains(&it.path)) {
        // `installed` looks through a link, as the game does.
        if is_installed && matches!(scan.installed.get(path), Some(Found::Link(_))) {
            let link = metadata(&install.disk.listed(path))?;
            hidden.extend(link.map(|it| (path.clone(), time_of(&it))));
        }
        let Some(file) = scan.file(path) else { continue };
        let is_hidden = match find(path).and_then(|place| held.verified_at(place)) {
            Some((entry, time)) => {
                file.time() == Some(time)
                    && file.len == entry.size()
                    && !scan.holds(entry, &held.build)?
            }
            None => is_installed && *problem == Problem::Dropped,
        };
        hidden.extend(is_hidden.then(|| (path.clone(), file.time())));
    }
    if hidden.is_empty() { Ok(()) } else { faults::keep(install.disk, &hidden) }
}
