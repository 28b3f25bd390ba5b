//! After a rollback, a game with no record may hold files of a later release than the live one.
//!
//! The live release cannot know those. But the ledger says which later ones its channel has had, and their manifests do.

use std::collections::BTreeSet;

use super::context::Install;
use super::reading::{children, is_present};
use crate::{Error, Release};

/// Adds to the record's leftovers what those releases have at paths that are taken here, and that this one lacks.
pub(super) fn learn(install: &mut Install) -> Result<(), Error> {
    let (disk, ours) = (install.disk, install.release.whole());
    let manifest = install.release.manifest();
    let Some((ledger, channel)) = manifest.ledger().zip(manifest.channel_state()) else {
        return Ok(());
    };
    // An import may not have been able to read a release's number.
    let is_later = |it: &_| ledger.release(*it).is_none_or(|it| it.number > ours.number);
    let had = channel.served().chain(channel.former());
    let later = BTreeSet::from_iter(had.filter(is_later).filter(|it| *it != manifest.id()));
    if !install.record.state.is_unrecorded()
        || channel.highest_rank <= ours.number
        || children(disk.root())?.iter().all(|it| *it == disk.own(""))
    {
        return Ok(());
    }
    for patch in later {
        let loaded = install.release.other(patch, &install.pace.controls);
        install.pace.go_on()?;
        let later = match loaded.and_then(Release::new) {
            Ok(later) if later.index().number > ours.number => later,
            Ok(_) => continue,
            // This is the only run that has no record, so it must not miss what a later try would read.
            Err(Error::Runtime(error)) if error.is_an_outage() => return Err(error.into()),
            // The studio may have deleted a bad release, and that must not stop the way back.
            Err(error) => {
                tracing::warn!(%error, "files of a release that was rolled back may stay in the game");
                continue;
            }
        };
        let (index, mut here) = (later.index(), Vec::new());
        for entry in index.build.ends().filter(|it| !index.kept.contains(&it.path)) {
            if ours.build.find(&entry.path) != Some(entry) && is_present(&disk.listed(&entry.path))?
            {
                here.push(&*entry.path);
            }
        }
        install.record.leftovers.extend(index.build.part(here)?);
    }
    Ok(())
}
