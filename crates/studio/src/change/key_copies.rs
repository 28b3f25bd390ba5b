//! The copy of the ledger beside the owner's key, `ID.ledger`.
//!
//! It tells a command where the origins are while the store is down or has been restored. Only the studio's own
//! commands write it, so a thief who has reached an origin has not reached this.

use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::{Game, Ledger, Relation};

use super::{Purpose, Request};
use crate::paths::{KEY_COPY_EXTENSION, folder_of, key_copy_in};

type FileError = patchswarm_runtime::Error;

/// The folders of a command's keys.
#[derive(Clone, Debug, Default)]
pub struct KeyCopies(Vec<PathBuf>);

impl KeyCopies {
    pub(crate) fn beside<'a>(keys: impl IntoIterator<Item = &'a Path>) -> Self {
        Self::in_folders(keys.into_iter().map(folder_of))
    }

    pub(crate) fn in_folders(folders: impl Iterator<Item = PathBuf>) -> Self {
        let mut folders = Vec::from_iter(folders);
        folders.dedup();
        Self(folders)
    }

    /// The copies of every game. A damaged one is left out.
    pub(crate) fn of_all_games(&self) -> Result<Vec<Ledger>, FileError> {
        let mut ledgers = Vec::new();
        for folder in &self.0 {
            for path in files::children(folder)? {
                if path.extension().is_some_and(|it| it == KEY_COPY_EXTENSION) {
                    ledgers.extend(read(&path)?);
                }
            }
        }
        Ok(ledgers)
    }

    /// This game's copies. One that cannot be read must not hold up a command that has the store.
    pub(super) fn of(&self, game: &Game) -> Vec<Ledger> {
        let read = |folder: &PathBuf| {
            let warn = |error: &_| tracing::warn!("going on without the ledger's copy: {error}");
            read(&key_copy_in(folder, game)).inspect_err(warn).ok().flatten()
        };
        self.0.iter().filter_map(read).filter(|it| it.game().is_related_to(game)).collect()
    }

    /// Brings each copy up to a `ledger` that the store has. Only a repair, a revocation and a handover begin a copy,
    /// so that a push leaves nothing on a build machine.
    pub(super) fn advance(&self, ledger: &Ledger, request: &Request) {
        let may_begin = request.purpose != Purpose::Ordinary || self.0.len() > 1;
        for path in self.0.iter().map(|it| key_copy_in(it, ledger.game())) {
            let copy = read(&path).ok().flatten();
            let written = match copy.as_ref().map(|it| ledger.relation_to(it)) {
                None if !may_begin && !files::is_file(&path).unwrap_or(false) => continue,
                Some(Relation::Same | Relation::Earlier) => continue,
                Some(Relation::Forked | Relation::Foreign)
                    if request.purpose != Purpose::Repair =>
                {
                    tracing::warn!(
                        "{} has a change that the store has lost; run `patchswarm repair`",
                        path.display()
                    );
                    continue;
                }
                _ => write(&path, ledger),
            };
            match written {
                // A mounted secret is read-only, and a key that comes through a pipe has no folder.
                Err(error) if copy.is_none() || is_forbidden(&error) => tracing::info!("{error}"),
                Err(error) => tracing::warn!("the ledger's copy is out of date: {error}"),
                Ok(()) => {}
            }
        }
    }
}

fn read(path: &Path) -> Result<Option<Ledger>, FileError> {
    let bytes = files::is_file(path)?.then(|| files::read_small(path)).transpose()?;
    Ok(bytes.and_then(|it| Ledger::from_shared(&it.into()).ok()))
}

/// Commands on a store overlap, so each has a draft of its own.
fn write(path: &Path, ledger: &Ledger) -> Result<(), FileError> {
    let draft = files::with_suffix(path, &format!(".{:08x}", rand::random::<u32>()));
    files::write_new(&draft, &ledger.to_shared(), Readers::Anyone)?;
    std::fs::rename(&draft, path)
        .inspect_err(|_| drop(std::fs::remove_file(&draft)))
        .to("write", path)
}

fn is_forbidden(error: &FileError) -> bool {
    matches!(error, FileError::File { reason, .. } if matches!(reason.kind(), PermissionDenied | ReadOnlyFilesystem))
}
