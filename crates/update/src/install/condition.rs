//! Whether a game may be started, as its files say. Nothing is hashed here.

use std::path::Path;
use std::sync::Arc;

use patchswarm_trust::{PatchId, PeerId};
use serde::Serialize;

use super::disk::Disk;
use super::faults;
use super::found::{self, Found, time_now};
use super::modes::recall_modes;
use super::profile::Choice;
use super::record::Record;
use super::state::{Held, State, Version};
use crate::Error;
use crate::format::{Build, Entry, Kind};

/// The release that a folder holds, or was last being brought to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Installed {
    /// Its manifest's id.
    pub release: PatchId,
    /// Who signed it.
    pub publisher: PeerId,
    /// Whether later releases must have the same signer.
    pub pinned: bool,
    /// See [`Index::product`](crate::format::Index::product).
    pub product: String,
    /// See [`Index::version`](crate::format::Index::version).
    pub version: String,
    /// See [`Index::number`](crate::format::Index::number).
    pub number: u64,
    /// Whether its condition is [`Condition::Ready`].
    pub ready: bool,
    /// What its files say.
    pub condition: Condition,
}

/// See [`installed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// Every file has the length and the time with which it was verified.
    Ready,
    /// The same, but some of the chosen parts are still to come. The game may be started.
    Playable,
    /// A file is gone, has been written to or copied, or was found wrong; or a dropped one is in reach.
    /// That may be a mod, and the game may run. An update checks it, and repairs what is wrong.
    Changed,
    /// An update was cut short. The game must not be started until one has ended.
    HalfUpdated,
}

/// Which release a folder holds, and whether its files are as they were verified. It takes one
/// look at each file and reads none, so a launcher can ask at every start.
pub fn installed(install: &Path) -> Result<Option<Installed>, Error> {
    Ok(recorded(install)?.map(|(installed, _)| installed))
}

/// The same, with that release's build.
pub(crate) fn recorded(install: &Path) -> Result<Option<(Installed, Build)>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let Some(Record { state, leftovers }) = Record::read(&disk)? else { return Ok(None) };
    let (version, build, condition) = match state {
        State::Unrecorded(_) => return Ok(None),
        State::Committing(commit) => match commit.extended() {
            Some(held) if is_as_verified(&disk, held, &leftovers)? => {
                (held.version.clone(), held.build.clone(), Condition::Playable)
            }
            _ => (commit.to.version, commit.to.build, Condition::HalfUpdated),
        },
        State::Holds(held) if is_as_verified(&disk, &held, &leftovers)? => {
            let is_partial = Choice::read(&disk)?.has_parts_to_come(&held);
            (
                held.version,
                held.build,
                if is_partial { Condition::Playable } else { Condition::Ready },
            )
        }
        State::Holds(held) => (held.version, held.build, Condition::Changed),
    };
    let Version { release, publisher, pinned, product, name: version, number } = version;
    let ready = condition == Condition::Ready;
    let installed =
        Installed { release, publisher, pinned, product, version, number, ready, condition };
    Ok(Some((installed, build)))
}

fn is_as_verified(disk: &Disk, held: &Held, leftovers: &[Build]) -> Result<bool, Error> {
    let is_there = |&(place, entry): &(usize, &Arc<Entry>)| {
        Ok(match entry.kind {
            // The game makes an empty one again, and any other shows in its files.
            Kind::Folder => true,
            Kind::Link { .. } => {
                found::look(&disk.listed(&entry.path))?.is_some_and(|it| it.is(entry))
            }
            Kind::File { .. } if held.kept.contains(&entry.path) => {
                matches!(
                    found::look(&disk.listed(&entry.path))?,
                    Some(Found::File(_) | Found::Link(_))
                )
            }
            Kind::File { executable, .. } => {
                let then = held.times.get(place).copied().flatten();
                then.is_some()
                    && time_now(disk, entry)? == then
                    && !(executable && has_lost_its_mode(disk, entry)?)
            }
        })
    };
    let entries = Vec::from_iter(held.build.entries().iter().enumerate());
    if !found::look_at_each(&entries, is_there)?.all(|it| it) {
        return Ok(false);
    }
    for entry in leftovers.iter().flat_map(Build::entries).filter(|it| it.size() > 0) {
        if time_now(disk, entry)?.is_some() {
            return Ok(false);
        }
    }
    Ok(!faults::still_stand(disk)?)
}

/// A change of mode leaves the time alone.
fn has_lost_its_mode(disk: &Disk, program: &Entry) -> Result<bool, Error> {
    let found = found::look(&disk.listed(&program.path))?;
    Ok(found.is_some_and(|it| !it.has_mode_of(program)) && recall_modes(disk)?)
}
