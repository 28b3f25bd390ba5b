//! The publisher's statements, as a state folder keeps them.

use std::path::Path;

use patchswarm_trust::{Manifest, Statement};

use super::State;
use crate::Error;
use crate::files::{self, FileContext, Place, Readers};

/// The manifest under the statements that a state folder has kept, where they outrank its own. A
/// damaged file counts as none, but one that cannot be read may hold a withdrawal.
pub fn amended_manifest(state: &Path, manifest: &Manifest) -> Result<Manifest, Error> {
    Ok(manifest.amended_by_any(&read(&path(&Place::named_folder(state), manifest))?))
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
        Ok(self.manifest.amended_by_any(&read(&path(&self.folder, &self.manifest))?))
    }

    /// Once this returns, no power cut takes them.
    pub(crate) fn keep_statements(&self, manifest: &Manifest) -> Result<(), Error> {
        let file = Statement::to_file(manifest.statements());
        files::write_durably(path(&self.folder, manifest), &file, Readers::Anyone)
    }
}

fn read(path: &Place) -> Result<Vec<Statement>, Error> {
    let bytes = files::read_own(path).to("read", path)?.unwrap_or_default();
    Ok(Statement::from_file(&bytes).unwrap_or_default())
}

/// Named for its patch, so that a withdrawal outlasts the folder's use for another.
fn path(state: &Place, manifest: &Manifest) -> Place {
    state.join(format!("{}.statement", manifest.id()))
}
