//! What a survey may take as known, and so need not read.
//!
//! A plan needs no hashes from the disk: the record tells what is there, and each step checks what
//! it makes. So the game is read once, as the download ends. An old file is hashed when it has been
//! taken out, before it is deleted or rewritten.

use patchswarm_trust::Digest;

use super::early_check::Checked;
use super::found::FoundFile;
use super::state::Held;
use super::survey::{Survey, files_of};
use crate::format::Build;

/// Which files are presumed to be as on record, if they have its length and time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Presume {
    Nothing,
    /// Those that are no part of the new build.
    OldFiles,
    /// All. That is enough for a plan, but not for a commit.
    AllForAPlan,
    /// All, since the player has asked for a quick update.
    All,
}

pub(super) struct Known<'a> {
    pub(super) presume: Presume,
    pub(super) record: Option<&'a Held>,
    /// The survey before, if nothing has gone wrong since.
    pub(super) last: Option<&'a Survey>,
    /// What was hashed while the download ended, just now.
    pub(super) early: Option<&'a Checked>,
}

impl Presume {
    /// For the survey that is to let the game be changed.
    pub(super) fn for_a_commit(self) -> Self {
        if self == Self::AllForAPlan { Self::OldFiles } else { self }
    }
}

impl Known<'_> {
    /// Gives the survey's files the hashes that they are known to have.
    pub(super) fn fill_in(&self, survey: &mut Survey, new: &Build) {
        for (path, file) in files_of(&mut survey.installed) {
            self.fill_installed(path, file, new);
            survey.is_only_for_a_plan |= file.is_presumed && self.presume == Presume::AllForAPlan;
        }
        files_of(&mut survey.staged).for_each(|(path, file)| self.fill_staged(path, file));
    }

    fn fill_installed(&self, path: &str, file: &mut FoundFile, new: &Build) {
        let stays =
            |pieces: &[Digest]| new.find(path).is_some_and(|entry| entry.hashes() == pieces);
        let may_presume = |pieces: &[Digest]| match self.presume {
            Presume::Nothing => false,
            Presume::OldFiles => !stays(pieces),
            Presume::AllForAPlan | Presume::All => true,
        };
        let earlier = self.last.and_then(|last| {
            last.file(path).filter(|then| match then.is_presumed {
                true => may_presume(&then.pieces),
                false => last.is_recent() || !stays(&then.pieces),
            })
        });
        if earlier.is_some_and(|then| file.inherit(then)) {
            return;
        }
        if let Some(held) = self.record.filter(|it| it.build.piece_len() == new.piece_len())
            && let Some((entry, time)) = held.verified(path)
            && (entry.size(), Some(time)) == (file.len, file.time())
            && may_presume(entry.hashes())
        {
            (file.pieces, file.is_presumed) = (entry.hashes().into(), true);
        } else if let Some(then) = self.early.and_then(|early| early.installed.get(path)) {
            file.inherit(then);
        }
    }

    fn fill_staged(&self, path: &str, file: &mut FoundFile) {
        if self
            .early
            .and_then(|early| early.staged.get(path))
            .is_some_and(|then| file.inherit(then))
        {
            return;
        }
        let Some(last) = self.last.filter(|last| last.is_recent()) else { return };
        match (last.rewritten.get(path), last.staged_file(path)) {
            (Some(unwritten), _) => file.pieces.clone_from(unwritten),
            (None, Some(then)) => _ = file.inherit(then),
            (None, None) => {}
        }
    }
}
