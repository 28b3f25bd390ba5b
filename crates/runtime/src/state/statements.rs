//! The publisher's statements, as a state folder keeps them.

use std::fs::{File, Metadata};
use std::io::Write;
use std::path::{Path, PathBuf};

use patchswarm_trust::{Manifest, PatchId, Statement};

use super::State;
use super::ownership::Fingerprint;
use crate::files::{self, FileContext, Place, Readers};
use crate::{Error, platform};

const VOUCHED: &str = "vouched";

/// The manifest under the statements that a state folder has kept, where they outrank its own. A
/// damaged file counts as none, but one that cannot be read may hold a withdrawal, unless its twin is sound.
pub fn amended_manifest(state: &Path, manifest: &Manifest) -> Result<Manifest, Error> {
    amended(&Place::named_folder(state), manifest)
}

/// Keeps a withdrawal that came with the manifest, from a file or a URL that the next run may not
/// find. For whoever ends because of it, and starts no peer that would keep it.
pub fn remember_withdrawal(state: impl Into<Place>, manifest: &Manifest) {
    let keep = || {
        let state = State::open(state, manifest)?;
        state.keep_statements(&state.amended_manifest()?)
    };
    if manifest.withdrawal().is_some()
        && let Err(error) = keep()
    {
        tracing::warn!(%error, "the publisher's statement was not saved");
    }
}

impl State {
    pub(crate) fn amended_manifest(&self) -> Result<Manifest, Error> {
        amended(&self.folder, &self.manifest)
    }

    /// Once this returns, no power cut takes them.
    pub(crate) fn keep_statements(&self, manifest: &Manifest) -> Result<(), Error> {
        // A file with none would read as a damaged one.
        if manifest.statements().next().is_none() {
            return Ok(());
        }
        let file = Statement::to_file(manifest.statements());
        keep_statements_in(&self.folder, manifest.id(), &file)?;
        // A restore that deletes the withdrawal would otherwise find the note unchanged, and leave it valid.
        manifest.withdrawal().map_or(Ok(()), |_| forget_vouch(&self.vouch_note()))
    }

    /// Whether this folder's file is the one that lies beside that `place`.
    pub(crate) fn keeps_statements_at(&self, place: &Path) -> bool {
        *self.folder.join(self.manifest.id().to_string()) == *place
    }

    /// Whether this folder is known to have been here since somebody vouched for the patch. The note tells
    /// of its own birth, so a copy of it does not count: that may be from before a withdrawal.
    pub(crate) fn is_vouched(&self) -> bool {
        let note = self.vouch_note();
        match files::read_own(&note) {
            Ok(Some(told)) => note.metadata().is_ok_and(|it| birth(&it) == told),
            _ => false,
        }
    }

    pub(crate) fn keep_vouch(&self) -> Result<(), Error> {
        let note = self.vouch_note();
        // It is empty between the two writes, and then counts for nothing.
        if self.is_vouched() {
            return Ok(());
        }
        files::write_durably(&note, &[], Readers::Anyone)?;
        let fill = || {
            let mut file = File::options().write(true).open(&*note)?;
            file.write_all(&birth(&file.metadata()?)).and_then(|()| file.sync_all())
        };
        fill().to("write", &note)
    }

    fn vouch_note(&self) -> Place {
        self.folder.join(format!("{}.{VOUCHED}", self.manifest.id()))
    }
}

/// For a state folder that an origin has left, and that will thus miss its withdrawals.
pub fn forget_vouches(state: &Path) -> Result<(), Error> {
    let is_one = |path: &&PathBuf| path.extension().is_some_and(|it| it == VOUCHED);
    files::children(state)?
        .iter()
        .filter(is_one)
        .try_for_each(|it| forget_vouch(&it.as_path().into()))
}

fn forget_vouch(note: &Place) -> Result<(), Error> {
    let removed = files::if_present(note.remove_file()).to("delete", note)?;
    removed.map_or(Ok(()), |()| files::sync_folder_of(note))
}

fn birth(file: &Metadata) -> Vec<u8> {
    serde_json::to_vec(&Fingerprint::of_birth(file)).expect("a hash is plain data")
}

/// Writes the `file` of this patch's statements where [`amended_manifest`] finds it.
pub(crate) fn keep_statements_in(folder: &Place, patch: PatchId, file: &[u8]) -> Result<(), Error> {
    let write = |path| files::write_durably(path, file, Readers::Anyone);
    paths(folder, patch).into_iter().try_for_each(write)
}

fn amended(state: &Place, manifest: &Manifest) -> Result<Manifest, Error> {
    let statements = match paths(state, manifest.id()).map(|path| read(&path)) {
        // Both are synced before anything is confirmed, so either can stand for the other.
        [Ok(sound), Err(Error::File { reason, .. })]
        | [Err(Error::File { reason, .. }), Ok(sound)]
            if platform::is_unreadable(&reason)
                && !sound.is_empty()
                && sound.iter().all(|it| manifest.is_signed(it)) =>
        {
            sound
        }
        [first, spare] => [first?, spare?].concat(),
    };
    Ok(manifest.amended_by_any(&statements))
}

fn read(path: &Place) -> Result<Vec<Statement>, Error> {
    let bytes = files::persistently(|| files::read_own(path)).to("read", path)?.unwrap_or_default();
    Ok(Statement::from_file(&bytes).unwrap_or_default())
}

/// Named for their patch, so that a withdrawal outlasts the folder's use for another. There are two,
/// since a lone origin could not learn of it again after rot.
fn paths(state: &Place, patch: PatchId) -> [Place; 2] {
    ["statement", "statement-spare"].map(|kind| state.join(format!("{patch}.{kind}")))
}
