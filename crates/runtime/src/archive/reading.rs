//! Looks for withdrawals on the disk, and notes what could not be read so that it can be tried again.

use std::path::{Path, PathBuf};

use patchswarm_trust::{Change, PatchId, PeerId, Statement};

use crate::files;

/// What a path is taken for. Each folder holds what comes next in this list.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Archive,
    KeysFolder,
    Withdrawal,
    StateFolders,
    StateFolder,
    StateFile,
}

pub(super) type Source = (Kind, PathBuf);

#[derive(Default)]
pub(super) struct Findings {
    /// With their signers.
    pub(super) kept: Vec<(PeerId, PatchId, Statement)>,
    /// From state folders, which do not say who has signed them.
    pub(super) unclaimed: Vec<(PatchId, Statement)>,
    pub(super) unread: Vec<Source>,
}

impl Findings {
    pub(super) fn read(&mut self, (kind, path): Source) {
        let done = match (kind, patch_of(&path)) {
            (Kind::Archive, _) => self.list(&path, Kind::KeysFolder),
            (Kind::KeysFolder, _) => self.list(&path, Kind::Withdrawal),
            (Kind::StateFolders, _) => self.list(&path, Kind::StateFolder),
            (Kind::StateFolder, _) => self.list(&path, Kind::StateFile),
            (Kind::Withdrawal, Some(patch)) => self.read_withdrawal(&path, patch),
            (Kind::StateFile, Some(patch)) if holds_statements(&path) => {
                self.read_statements(&path, patch)
            }
            (Kind::Withdrawal | Kind::StateFile, _) => Some(()),
        };
        // An operator may have deleted a damaged file since the last try.
        if done.is_none() && files::is_taken(&path).unwrap_or(true) {
            self.unread.push((kind, path));
        }
    }

    fn list(&mut self, folder: &Path, kind: Kind) -> Option<()> {
        files::children(folder).ok()?.into_iter().for_each(|it| self.read((kind, it)));
        Some(())
    }

    fn read_withdrawal(&mut self, path: &Path, patch: PatchId) -> Option<()> {
        let key = path.parent()?.file_name()?.to_str()?.parse().ok()?;
        let statements = Statement::from_file(&files::read_own(path).ok()??).ok()?;
        self.kept.push((key, patch, statements.into_iter().find(|it| withdraws(it, patch, key))?));
        Some(())
    }

    fn read_statements(&mut self, path: &Path, patch: PatchId) -> Option<()> {
        let all = Statement::from_file(&files::read_small(path).ok()?).ok()?;
        self.unclaimed.extend(all.into_iter().filter(is_withdrawal).map(|it| (patch, it)));
        Some(())
    }
}

/// A folder may hold a withdrawal of any patch.
pub(super) fn may_withdraw((kind, path): &Source, patch: PatchId) -> bool {
    !matches!(kind, Kind::Withdrawal | Kind::StateFile) || patch_of(path) == Some(patch)
}

pub(super) fn is_withdrawal(statement: &Statement) -> bool {
    matches!(statement.change, Change::Withdrawal { .. })
}

pub(super) fn withdraws(statement: &Statement, patch: PatchId, key: PeerId) -> bool {
    is_withdrawal(statement) && statement.verify(patch, key).is_ok()
}

fn holds_statements(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.as_encoded_bytes().starts_with(b"statement"))
}

fn patch_of(path: &Path) -> Option<PatchId> {
    path.file_stem()?.to_str()?.parse().ok()
}
