//! Deletes what an update has fetched and staged, once it has ended or been cancelled.

use patchswarm_trust::Manifest;

use super::disk::Disk;
use super::download::Download;
use super::profile::{Choice, Reserved};
use super::record::Record;
use super::{rewrite, shared_objects};
use crate::Error;

/// Deletes the download and the stage, unless the game needs them to be whole again. Says
/// whether it did. Another release's pre-load stays.
pub(crate) fn clear_away(disk: &Disk, release: Option<&Manifest>) -> Result<bool, Error> {
    clear(disk, release, false, Download::discard)
}

/// The same, but the release's whole objects stay, to be shared.
pub(crate) fn clear_away_but_objects(disk: &Disk, release: &Manifest) -> Result<bool, Error> {
    clear(disk, Some(release), false, |disk| shared_objects::keep(disk, release))
}

/// The same for a cancelled run. What was last fetched ahead for its release goes too. So do the choices of parts of
/// all stopped updates, unless the run `only_fetches`.
pub(crate) fn clear_cancelled(
    disk: &Disk,
    release: Option<&Manifest>,
    only_fetches: bool,
) -> Result<bool, Error> {
    let is_cleared = clear(disk, release, true, Download::discard)?;
    if is_cleared && !only_fetches {
        Choice::cancel(disk)?;
    }
    Ok(is_cleared)
}

/// Lets the next update of another release delete what was fetched ahead for this withdrawn one.
pub(crate) fn unreserve(disk: &Disk, withdrawn: &Manifest) -> Result<(), Error> {
    Reserved::note_withdrawal(disk, withdrawn.id())
}

fn clear(
    disk: &Disk,
    release: Option<&Manifest>,
    is_cancelled: bool,
    discard: impl FnOnce(&Disk) -> Result<(), Error>,
) -> Result<bool, Error> {
    let is_playable = Record::read_commit(disk)?.is_none();
    if is_playable {
        // First, since a full disk has no room for the notes.
        if let Some(cancelled) = release.filter(|_| is_cancelled) {
            let own = Reserved::read(disk)?.only_for_the_last_fetch_of(cancelled);
            let generations = (0..).zip(cancelled.objects()).filter(|(_, it)| own.contains(it));
            Download::free(disk, cancelled, generations.map(|it| it.0))?;
        }
        release.map(|it| Reserved::end_with(disk, it, is_cancelled)).transpose()?;
        discard(disk)?;
        disk.clear_stages(release.map(Manifest::id))?;
        rewrite::Rewrite::clear_away(disk)?;
    }
    Ok(is_playable)
}
