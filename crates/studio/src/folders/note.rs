//! Reads and writes the one note beside a key. [`Noted`] has its format.

use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_store::Noted;

use crate::paths::{path_from, read_if_file};

pub(crate) fn path_in(folder: &Path) -> PathBuf {
    folder.join(Noted::FILE)
}

/// The folders that the note in `folder` lists, the latest first. `None` if there is no note.
pub(crate) fn read(folder: &Path) -> Result<Option<Vec<Noted>>, Error> {
    Ok(read_if_file(&path_in(folder))?.map(|bytes| Noted::parse(folder, &bytes)))
}

/// Makes the note in `folder` list these folders, whose paths must be whole.
pub(crate) fn write(folder: &Path, listed: impl IntoIterator<Item = Noted>) -> Result<(), Error> {
    let own = folder.canonicalize().to("read", folder)?;
    let line = |it: Noted| it.line(path_from(&own, &it.folder).ok().flatten().as_deref());
    let text = String::from_iter(listed.into_iter().filter(|it| it.folder != own).filter_map(line));
    match read_if_file(&path_in(folder))?.unwrap_or_default() == text.as_bytes() {
        true => Ok(()),
        false => files::write_durably(path_in(folder), text.as_bytes(), Readers::Anyone),
    }
}

/// Puts a release's `--out` at the top of the note in `folder`.
pub(crate) fn add(folder: &Path, out: &Path) -> Result<(), Error> {
    let latest = Noted { folder: out.canonicalize().to("read", out)?, is_site: false };
    let real = |it: Noted| Noted { folder: it.folder.canonicalize().unwrap_or(it.folder), ..it };
    let mut listed = Vec::from_iter(read(folder)?.unwrap_or_default().into_iter().map(real));
    listed.retain(|it| it.folder != latest.folder);
    write(folder, [latest].into_iter().chain(listed))
}
