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
use super::room::agreeing;
use super::survey::Survey;
use crate::Error;
use crate::format::Entry;

pub(super) const NAME: &str = "before";

/// The release that began, the shape of what it found, the record that it replaced, and how near to
/// the release each entry was.
type Before = (PatchId, Digest, Option<record::Kept>, Vec<usize>);

impl Job<'_> {
    /// To be called before the record says that this release has begun.
    pub(super) fn keep_what_was_before(&self, survey: &Survey) -> Result<(), Error> {
        if self.has_begun() {
            return Ok(());
        }
        let record = self.record.as_ref().map(Record::to_kept);
        let before: Before =
            (self.release.manifest().id(), shape(survey), record, self.nearness(survey));
        self.disk.keep(NAME, &before)
    }

    pub(super) fn take_back_if_untouched(&mut self, survey: &Survey) -> Result<(), Error> {
        if !self.has_begun() {
            return Ok(());
        }
        let Some((release, found, record, was_near)) = self.disk.recall::<Before>(NAME)? else {
            return Ok(());
        };
        let is_nearer = self.nearness(survey).iter().zip(&was_near).any(|(now, then)| now > then);
        if (release, found) != (self.release.manifest().id(), shape(survey)) || is_nearer {
            return Ok(());
        }
        // A killed run may have put a file back, and not synced that.
        let folders = survey.installed.iter().filter(|(_, it)| matches!(it, Found::Folder));
        let folders = folders.map(|(path, _)| path.as_str()).chain([""]);
        self.disk.sync_all(&folders.map(|path| self.disk.listed(path)).collect())?;
        self.set_record(record.and_then(Record::from_kept))
    }

    /// For each entry, how many of its pieces are in place, and one more if it is whole. Whatever an
    /// update puts in a file's place is nearer to the release, and a player's edit is not.
    fn nearness(&self, survey: &Survey) -> Vec<usize> {
        let entries = self.release.index().build.entries().iter();
        let pieces = |entry: &Entry| survey.file(&entry.path).map_or(0, |it| agreeing(entry, it));
        entries.map(|entry| pieces(entry) + usize::from(survey.has(entry))).collect()
    }

    /// A journal too is written before anything changes. Another release's is then given up unasked,
    /// since this run cannot learn whether that one is withdrawn.
    pub(super) fn finish_or_give_up(
        &self,
        rewrite: &Rewrite,
        supply: &mut dyn Supply,
    ) -> Result<(), Error> {
        if rewrite.is_undone(self.disk)? {
            let is_unwanted = !self.has_begun() || {
                supply.ask_about_withdrawal()?;
                supply.withdrawal()?.is_some()
            };
            if is_unwanted && rewrite.give_up(self.disk)? {
                return Ok(());
            }
        }
        self.check_paths_unused(rewrite.paths())?;
        rewrite.finish(self.disk, self.pace).map(drop)
    }
}

/// Of names, kinds and modes alone, since times and numbers change when a game is moved.
fn shape(survey: &Survey) -> Digest {
    let mut all = Vec::new();
    for (path, found) in &survey.installed {
        let link = if let Found::Link(target) = found { Some(target) } else { None };
        let file = found.as_file().map(|it| it.executable);
        all.push((path, matches!(found, Found::Folder), link, file));
    }
    Digest::of(&postcard::to_stdvec(&all).expect("plain data"))
}
