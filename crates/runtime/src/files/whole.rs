//! Writing a small file so that a crash leaves no half. It is made as a draft, and then renamed.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use super::{Access, FileContext, Place, if_present, remove_if_present, sync_folder_of};
use crate::{Error, platform};

/// Who may read a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readers {
    /// Whoever the system's defaults allow.
    Anyone,
    /// All, whatever the umask: for what a web server must not fail to show.
    Everyone,
    /// For secrets.
    OwnerOnly,
}

/// One step on a disk, before which a crash test may stop a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// To a file's bytes, length or mode.
    Write,
    /// Making, renaming or deleting.
    Name,
    /// Of one file or folder.
    Sync,
    /// Of a file system.
    SyncAll,
}

/// Asked before each step, which its error prevents.
type Gate<'a> = &'a dyn Fn(Change, &Path) -> io::Result<()>;

const NO_GATE: Gate = &|_, _| Ok(());

/// Puts `bytes` at `place`, in place of whatever was there. After a power cut the file is either
/// the old one or the new one, and once this returns it is the new one.
pub fn write_durably(place: impl Into<Place>, bytes: &[u8], readers: Readers) -> Result<(), Error> {
    let place = place.into();
    replace_synced(&place, bytes, readers, NO_GATE).to("write", &place)?;
    sync_folder_of(&place)
}

/// Like [`write_durably`], for a caller that syncs the folder itself. `gate` is asked before each step.
pub fn replace_synced(place: &Place, bytes: &[u8], readers: Readers, gate: Gate) -> io::Result<()> {
    let draft = synced_draft(place, bytes, readers, gate)?;
    gate(Change::Name, place)?;
    draft.replace(place)
}

/// Like [`write_durably`], but it fails if anything is there.
pub fn write_new(place: impl Into<Place>, bytes: &[u8], readers: Readers) -> Result<(), Error> {
    let place = place.into();
    let draft = synced_draft(&place, bytes, readers, NO_GATE).to("write", &place)?;
    draft.move_to(&place).inspect_err(|_| drop(draft.remove_file())).to("write", &place)?;
    sync_folder_of(&place)
}

/// Writes and syncs a new file, for a caller that renames it into place.
pub fn write_synced(place: impl Into<Place>, bytes: &[u8], readers: Readers) -> io::Result<()> {
    write_draft(&place.into(), bytes, readers, NO_GATE)?.sync_all()
}

/// Like [`write_durably`] as far as a kill goes, but it never waits for the disk.
pub(crate) fn write_whole(place: &Place, draft: &Place, bytes: &[u8]) -> Result<(), Error> {
    write_draft(draft, bytes, Readers::Anyone, NO_GATE).to("write", place)?;
    draft.replace(place).to("write", place)
}

/// The same for a secret.
pub(crate) fn write_secret_whole(place: &Place, bytes: &[u8]) -> Result<(), Error> {
    let draft = place.with_suffix(".new");
    write_draft(&draft, bytes, Readers::OwnerOnly, NO_GATE).to("write", place)?;
    draft.replace(place).to("write", place)
}

fn synced_draft(place: &Place, bytes: &[u8], readers: Readers, gate: Gate) -> io::Result<Place> {
    let draft = place.with_suffix(".new");
    let file = write_draft(&draft, bytes, readers, gate)?;
    gate(Change::Sync, &draft)?;
    file.sync_all().map(|()| draft)
}

fn write_draft(draft: &Place, bytes: &[u8], readers: Readers, gate: Gate) -> io::Result<File> {
    // A draft that a crash left may have other permissions, so it is never reused.
    if if_present(draft.kind())?.is_some() {
        gate(Change::Name, draft)?;
        remove_if_present(draft)?;
    }
    gate(Change::Write, draft)?;
    let mut file = match readers {
        Readers::Anyone | Readers::Everyone => draft.open(Access::CreateNew)?,
        Readers::OwnerOnly => draft.open(Access::CreatePrivate)?,
    };
    if readers == Readers::Everyone {
        platform::let_all_read(&file);
    }
    gate(Change::Write, draft)?;
    file.write_all(bytes).map(|()| file)
}
