//! Only the key that has signed a release can sign a statement about it. So a handover notes, beside the
//! new key, where the old one lies, and a command that is given the new key finds the old by that.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Identity, PeerId};

use crate::studio::{folders_around, if_sound, note_in, real_path, unless_barred, with_its_target};
use crate::ways;

/// The key in the file `previous` has handed over to `new`, which lies in `new_file`. The secret itself is
/// not copied, since it may sign other games too.
pub(crate) fn note(previous: &Path, (new, new_file): (PeerId, &Path)) {
    let Ok(previous) = previous.canonicalize() else { return };
    let write = |beside: &Path| {
        let (line, path) =
            (ways::line(&beside.with_file_name(""), &previous)?, beside.with_file_name(name(new)));
        // Each game's key may hand over to this one.
        let before = note_in(&path)?;
        let lines = [&*line].into_iter().chain(before.lines().filter(|it| *it != line));
        let text = String::from_iter(lines.flat_map(|it| [it, "\n"]));
        files::write_durably(path, text.as_bytes(), Readers::OwnerOnly)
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
    let (keys, unread) = search(given);
    match keys.into_iter().find(|(key, _)| key.id() == wanted) {
        None => unread.map(|()| None),
        found => Ok(found),
    }
}

/// All those keys, but for any that is closed to this user. Fails if a note or a key cannot be read.
pub(crate) fn all(given: (PeerId, &Path)) -> Result<Vec<Found>, Error> {
    let (keys, unread) = search(given);
    unless_barred(unread).map(|()| keys)
}

/// Those that can be read, the latest first, and the first failure. Each counts once, so a circle of notes ends.
fn search((key, file): (PeerId, &Path)) -> (Vec<Found>, Result<(), Error>) {
    let (mut keys, mut unread) = (Vec::<Found>::new(), Ok(()));
    let (mut next, mut done) = (Some((key, file.to_owned())), 0);
    while let Some((new, file)) = next {
        for found in previous(new, &file) {
            match found {
                Ok(found) if keys.iter().all(|it| it.0.id() != found.0.id()) => keys.push(found),
                found => unread = unread.and(found.map(drop)),
            }
        }
        next = keys.get(done).map(|(key, file)| (key.id(), file.clone()));
        done += 1;
    }
    (keys, unread)
}

/// The keys that have handed over directly to the one in this `file`.
fn previous(new: PeerId, file: &Path) -> Vec<Result<Found, Error>> {
    let in_folder = |folder: PathBuf| match note_in(&folder.join(name(new))) {
        Ok(note) => note.lines().filter_map(|it| key_at(&folder, it).transpose()).collect(),
        Err(error) => vec![Err(error)],
    };
    let around = |files: Vec<PathBuf>| -> Result<Vec<_>, _> {
        files.iter().map(|it| folders_around(&it.with_file_name(""))).collect()
    };
    match with_its_target(file).and_then(around) {
        Ok(folders) => folders.into_iter().flatten().flat_map(in_folder).collect(),
        Err(error) => vec![Err(error)],
    }
}

/// The key that this `line` of a note in that `folder` leads to.
fn key_at(folder: &Path, line: &str) -> Result<Option<Found>, Error> {
    for path in ways::places(folder, line) {
        if files::is_file(&path)?
            && let Some(found) = if_sound(files::read_key(&path))?
        {
            return Ok(Some((found, real_path(&path)?.unwrap_or(path))));
        }
    }
    Ok(None)
}

fn name(new: PeerId) -> String {
    format!("{new:.16}.previous")
}
