//! The one note beside a key, which lists the folders that hold copies of a ledger.
//!
//! No guarantee rests on the note. An origin whose source was missed gives no receipt.
//!
//! A line has the path from the note's folder, a tab, and the whole path. The first keeps a copy of the studio's
//! whole tree within itself, and the second still holds once only the note's folder has moved.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};

use crate::paths::{path_from, read_if_file};

const NAME: &str = "folders.txt";

pub(crate) fn path_in(folder: &Path) -> PathBuf {
    folder.join(NAME)
}

/// The folders that the note in `folder` lists, the latest first. `None` if there is no note.
pub(crate) fn read(folder: &Path) -> Result<Option<Vec<PathBuf>>, Error> {
    Ok(read_if_file(&path_in(folder))?.map(|bytes| parse(folder, &bytes)))
}

/// A folder that is out of reach is given by its whole path. The note in a copy of the studio's tree, as for a
/// rehearsal, never leads out of that copy.
pub(crate) fn parse(folder: &Path, note: &[u8]) -> Vec<PathBuf> {
    let text = files::text(note);
    let lines = text.lines().filter(|it| !it.trim().is_empty());
    let lines = Vec::from_iter(lines.map(|line| {
        let (relative, whole) = line.split_once('\t').unwrap_or((line, line));
        (folder.join(relative).canonicalize().ok(), folder.join(whole))
    }));
    let is_a_copy = lines.iter().any(|(near, whole)| {
        near.as_ref().is_some_and(|near| whole.canonicalize().is_ok_and(|it| it != *near))
    });
    lines.into_iter().filter_map(|(near, whole)| near.or((!is_a_copy).then_some(whole))).collect()
}

/// Makes the note in `folder` list these folders, whose paths must be whole.
pub(crate) fn write<'a>(
    folder: &Path,
    listed: impl IntoIterator<Item = &'a PathBuf>,
) -> Result<(), Error> {
    let own = folder.canonicalize().to("read", folder)?;
    let mut text = String::new();
    for other in listed.into_iter().filter(|it| **it != own) {
        let Some(whole) = other.to_str().filter(|it| !it.contains(char::is_control)) else {
            continue;
        };
        if let Ok(Some(relative)) = path_from(&own, other) {
            text.extend([&relative, "\t"]);
        }
        text.extend([whole, "\n"]);
    }
    match read_if_file(&path_in(folder))?.unwrap_or_default() == text.as_bytes() {
        true => Ok(()),
        false => files::write_durably(path_in(folder), text.as_bytes(), Readers::Anyone),
    }
}

/// Puts one folder at the top of the note in `folder`.
pub(crate) fn add(folder: &Path, latest: &Path) -> Result<(), Error> {
    let latest = latest.canonicalize().to("read", latest)?;
    let listed = read(folder)?.unwrap_or_default().into_iter();
    let mut listed = Vec::from_iter(listed.map(|it| it.canonicalize().unwrap_or(it)));
    listed.retain(|it| *it != latest);
    write(folder, [&latest].into_iter().chain(&listed))
}
