//! Takes back the record of an update that ended before its first change to the game.
//!
//! The record must say "begun" before that change, so it may say so of a game that is untouched. Such
//! a game can be played, and a withdrawal must still keep the release out.

use patchswarm_trust::{Digest, PatchId};

use super::Job;
use super::download::Supply;
use super::found::Found;
use super::record::{self, Record};
use super::rewrite::Rewrite;
use super::survey::Survey;
use crate::Error;

pub(super) const NAME: &str = "before";

/// The release that began, what it found, and the record that it replaced.
type Before = (PatchId, Digest, Option<record::Kept>);

impl Job<'_> {
    /// To be called before the record says that this release has begun.
    pub(super) fn keep_what_was_before(&self, survey: &Survey) -> Result<(), Error> {
        if self.has_begun() {
            return Ok(());
        }
        let record = self.record.as_ref().map(Record::to_kept);
        let before: Before = (self.release.manifest().id(), digest(survey), record);
        self.disk.keep(NAME, &before)
    }

    pub(super) fn take_back_if_untouched(&mut self, survey: &Survey) -> Result<(), Error> {
        if !self.has_begun() {
            return Ok(());
        }
        let Some((release, found, record)) = self.disk.recall::<Before>(NAME)? else {
            return Ok(());
        };
        if (release, found) != (self.release.manifest().id(), digest(survey)) {
            return Ok(());
        }
        // A killed run may have put a file back, and not synced that.
        let folders = survey.installed.iter().filter(|(_, it)| matches!(it, Found::Folder));
        let folders = folders.map(|(path, _)| path.as_str()).chain([""]);
        self.disk.sync_all(&folders.map(|path| self.disk.listed(path)).collect())?;
        self.set_record(record.and_then(Record::from_kept))
    }

    /// A journal too is written before anything changes.
    pub(super) fn finish_or_give_up(
        &self,
        rewrite: &Rewrite,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        if self.has_begun() && rewrite.is_undone(self.disk)? {
            supply.ask_about_withdrawal()?;
            if supply.withdrawal()?.is_some() && rewrite.give_up(self.disk)? {
                return Ok(());
            }
        }
        self.check_paths_unused(rewrite.paths())?;
        rewrite.finish(self.disk, self.pace).map(drop)
    }
}

/// Of the contents alone, since times and numbers change when a game is moved.
fn digest(survey: &Survey) -> Digest {
    let mut all = Vec::new();
    for (path, found) in &survey.installed {
        let link = if let Found::Link(target) = found { Some(target) } else { None };
        let file = found.as_file().map(|it| (it.len, it.executable, &it.pieces));
        all.push((path, matches!(found, Found::Folder), link, file));
    }
    Digest::of(&postcard::to_stdvec(&all).expect("plain data"))
}
