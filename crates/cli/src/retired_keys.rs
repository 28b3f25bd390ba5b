//! Only the key that has signed a release can sign a statement about it. So a handover notes, beside the
//! new key, where the old one lies, and a command that is given the new key finds the old by that.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Identity, PeerId};

use crate::studio::{folders_around, if_sound, note_in, real_path};
use crate::ways;

/// As many as a channel holds. A circle of notes must end.
const HANDOVERS_MAX: usize = 64;

/// The key in the file `previous` has handed over to `new`, which lies in `new_file`. The secret itself is
/// not copied, since it may sign other games too.
pub(crate) fn note(previous: &Path, (new, new_file): (PeerId, &Path)) {
    let Ok(previous) = previous.canonicalize() else { return };
    let write = |beside: &Path| {
        let line = ways::line(&beside.with_file_name(""), &previous)? + "\n";
        files::write_durably(beside.with_file_name(name(new)), line.as_bytes(), Readers::OwnerOnly)
    };
    // Later releases have copies of the new key, and lie beside the old one's folder. That may be read-only.
    write(&previous).ok();
    if let Err(error) = write(new_file) {
        tracing::warn!(%error, "`withdraw` and `amend` will need to be given the old key for its releases");
    }
}

/// A key, and its file.
type Found = (Identity, PathBuf);

/// The `wanted` key, if it has handed over to the `given` one, and still lies where it did.
pub(crate) fn find(wanted: PeerId, given: (PeerId, &Path)) -> Result<Option<Found>, Error> {
    all(given).find(|it| it.as_ref().map_or(true, |(key, _)| key.id() == wanted)).transpose()
}

/// All those keys, the latest first. A note or a key that cannot be read ends them with an error.
pub(crate) fn all(given: (PeerId, &Path)) -> impl Iterator<Item = Result<Found, Error>> {
    let next = |last: &Result<Found, Error>| {
        let (key, file) = last.as_ref().ok()?;
        previous((key.id(), file)).transpose()
    };
    std::iter::successors(previous(given).transpose(), next).take(HANDOVERS_MAX)
}

fn previous((key, file): (PeerId, &Path)) -> Result<Option<Found>, Error> {
    for folder in folders_around(&file.with_file_name(""))? {
        let note = note_in(&folder.join(name(key)))?;
        for path in note.lines().take(1).flat_map(|it| ways::places(&folder, it)) {
            if files::is_file(&path)?
                && let Some(found) = if_sound(files::read_key(&path))?
            {
                return Ok(Some((found, real_path(&path)?.unwrap_or(path))));
            }
        }
    }
    Ok(None)
}

fn name(new: PeerId) -> String {
    format!("{new:.16}.previous")
}
