//! After a rollback, a game with no record may hold files of a later release than the live one.
//!
//! The live release cannot know those. But its channel still lists the later one, whose manifest does.

use patchswarm_runtime::load_channel;

use super::Job;
use super::reading::{children, is_present};
use super::state::State;
use crate::{Error, Release};

impl Job<'_> {
    /// Adds to the record's leftovers what those releases have at paths that are taken here, and that this one lacks.
    pub(super) fn learn_of_later_releases(&mut self) -> Result<(), Error> {
        let (disk, ours) = (self.disk, self.release.whole());
        let Some(via) = self.release.manifest().via() else { return Ok(()) };
        if !matches!(self.record.state, State::Unrecorded(_))
            || via.channel.grant().highest_number <= ours.number
            || children(disk.root())?.iter().all(|it| *it == disk.own(""))
        {
            return Ok(());
        }
        let channel =
            load_channel(&via.location, Some(via.channel.publisher()), &self.pace.controls)?;
        let listed = via.channel.grant().releases.iter();
        for listed in listed.filter(|it| it.patch != self.release.manifest().id()) {
            let loaded = channel.load(listed, &self.pace.controls).map_err(Error::from);
            self.pace.go_on()?;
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
                if ours.build.find(&entry.path) != Some(entry)
                    && is_present(&disk.listed(&entry.path))?
                {
                    here.push(&*entry.path);
                }
            }
            self.record.leftovers.extend(index.build.part(here)?);
        }
        Ok(())
    }
}
