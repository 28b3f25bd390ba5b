//! Only the key that has signed a release can sign a statement about it. So a handover notes, beside the
//! new key, where the old one lies, and a command that is given the new key finds the old by that.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Identity, PeerId};

use crate::studio::folders_around;

/// As many as a channel holds. A circle of notes must end.
const HANDOVERS_MAX: usize = 64;

/// The key in the file `previous` has handed over to `new`, which lies in `new_file`. The secret itself is
/// not copied, since it may sign other games too.
pub(crate) fn note(previous: &Path, (new, new_file): (PeerId, &Path)) {
    let Ok(previous) = previous.canonicalize() else { return };
    let text = format!("{}\n", previous.display());
    let write = |beside: &Path| {
        files::write_durably(beside.with_file_name(name(new)), text.as_bytes(), Readers::OwnerOnly)
    };
    // Later releases have copies of the new key, and lie beside the old one's folder. That may be read-only.
    write(&previous).ok();
    if let Err(error) = write(new_file) {
        tracing::warn!(%error, "`withdraw` and `amend` will need to be given the old key for its releases");
    }
}

/// The `wanted` key and its file, if it has handed over to the `given` one, and still lies where it did.
pub(crate) fn find(wanted: PeerId, given: (PeerId, &Path)) -> Option<(Identity, PathBuf)> {
    all(given).find(|(key, _)| key.id() == wanted)
}

/// All those keys, the latest first.
pub(crate) fn all(given: (PeerId, &Path)) -> impl Iterator<Item = (Identity, PathBuf)> {
    std::iter::successors(previous(given), |(key, file)| previous((key.id(), file)))
        .take(HANDOVERS_MAX)
}

fn previous((key, file): (PeerId, &Path)) -> Option<(Identity, PathBuf)> {
    folders_around(&file.with_file_name("")).ok()?.iter().find_map(|folder| {
        let text = files::text(&files::read_small(&folder.join(name(key))).ok()?);
        let path = Some(PathBuf::from(text.lines().next()?)).filter(|it| it.is_file())?;
        Some((files::read_key(&path).ok()?, path))
    })
}

fn name(new: PeerId) -> String {
    format!("{new:.16}.previous")
}
