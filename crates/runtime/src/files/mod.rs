//! Small files: manifests, keys and tickets, and writing them so that a crash leaves no half.

mod own;
mod place;

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;
use std::time::Duration;

use patchswarm_trust::{Identity, Manifest, Ticket, UnlockKey};

pub use crate::error::FileContext;
pub use crate::paths::with_suffix;
pub use crate::platform::{Access, Kind, Marks, is_executable, marks_at, version_of};
use crate::{Error, platform};
pub(crate) use own::ensure_own;
pub use own::{Lock, create_own_folder, open_own, open_plain, read_own};
pub use place::Place;

/// More than the largest manifest. Someone who gives the patch itself in place of a small file
/// gets an error, and not 40 GB read into memory.
pub(crate) const SMALL_FILE_MAX: u64 = 65 << 20;

/// Virus scanners and indexers let go of a new file well within this time.
const HELD_OPEN_MAX: Duration = Duration::from_secs(10);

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

/// Reads and checks a manifest as it was published. A launcher uses [`crate::load_manifest`], which also heeds a withdrawal.
pub fn read_manifest(path: &Path) -> Result<Manifest, Error> {
    Manifest::from_bytes(&read_small(path)?)
        .map_err(|reason| Error::Manifest { path: path.into(), reason })
}

/// Reads a secret key.
pub fn read_key(path: &Path) -> Result<Identity, Error> {
    Identity::from_text(&read_credential(path)?)
        .map_err(|reason| Error::KeyOrTicketFile { path: path.into(), reason })
}

/// Reads the key of a sealed release.
pub fn read_unlock_key(path: &Path) -> Result<UnlockKey, Error> {
    UnlockKey::from_text(&read_credential(path)?)
        .map_err(|reason| Error::KeyOrTicketFile { path: path.into(), reason })
}

/// Reads a ticket, without verifying it.
pub fn read_ticket(path: &Path) -> Result<Ticket, Error> {
    let ticket = read_credential(path)?.parse();
    ticket.map_err(|reason| Error::KeyOrTicketFile { path: path.into(), reason })
}

fn read_credential(path: &Path) -> Result<String, Error> {
    match read_small(path) {
        Err(Error::File { reason, .. }) if reason.kind() == ErrorKind::NotFound => {
            Err(Error::NoKeyOrTicketFile(path.into()))
        }
        bytes => Ok(text(&bytes?)),
    }
}

/// Gives UTF-8 for text as people save it: also with a byte order mark, or in the UTF-16 that
/// Windows PowerShell writes.
pub fn decoded(text: impl Read) -> impl Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new().build(text)
}

/// A file's bytes, [`decoded`].
pub fn text(bytes: &[u8]) -> String {
    let mut utf8 = Vec::new();
    decoded(bytes).read_to_end(&mut utf8).expect("reading from memory does not fail");
    String::from_utf8_lossy(&utf8).into_owned()
}

/// Reads a file, but no further than any of patchswarm's own small files could reach.
pub fn read_small(path: &Path) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    let file = File::open(path).to("read", path)?;
    file.take(SMALL_FILE_MAX).read_to_end(&mut bytes).to("read", path)?;
    Ok(bytes)
}

/// Puts `bytes` at `path`, in place of whatever was there. After a power cut the file is either
/// the old one or the new one, and once this returns it is the new one.
pub fn write_durably(place: impl Into<Place>, bytes: &[u8], readers: Readers) -> Result<(), Error> {
    let place = place.into();
    let draft = place.with_suffix(".new");
    write_draft(&draft, bytes, readers).and_then(|file| file.sync_all()).to("write", &place)?;
    draft.replace(&place).to("write", &place)?;
    sync_folder_of(&place)
}

/// Like [`write_durably`], but it fails if anything is there.
pub fn write_new(place: impl Into<Place>, bytes: &[u8], readers: Readers) -> Result<(), Error> {
    let place = place.into();
    let draft = place.with_suffix(".new");
    write_draft(&draft, bytes, readers).and_then(|file| file.sync_all()).to("write", &place)?;
    draft.move_to(&place).inspect_err(|_| drop(draft.remove_file())).to("write", &place)?;
    sync_folder_of(&place)
}

/// Like [`write_durably`] as far as a kill goes, but it never waits for the disk.
pub(crate) fn write_whole(place: &Place, draft: &Place, bytes: &[u8]) -> Result<(), Error> {
    write_draft(draft, bytes, Readers::Anyone).to("write", place)?;
    draft.replace(place).to("write", place)
}

/// The same for a secret.
pub(crate) fn write_secret_whole(place: &Place, bytes: &[u8]) -> Result<(), Error> {
    let draft = place.with_suffix(".new");
    write_draft(&draft, bytes, Readers::OwnerOnly).to("write", place)?;
    draft.replace(place).to("write", place)
}

/// Opens, renames or deletes something, and tries again for a while if another program may have
/// it open. Only on Windows does that get in the way.
pub fn patiently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let (mut pause, mut waited) = (Duration::from_millis(1), Duration::ZERO);
    loop {
        match attempt() {
            Err(error) if platform::may_be_held_open(&error) && waited < HELD_OPEN_MAX => {}
            result => return result,
        }
        std::thread::sleep(pause);
        (waited, pause) = (waited + pause, (pause * 2).min(HELD_OPEN_MAX / 20));
    }
}

/// Reads something, and tries twice more after an error, so that one which passes costs nothing.
pub(crate) fn persistently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    attempt().or_else(|_| attempt()).or_else(|_| attempt())
}

/// Readies a new file of this length to be written in any order. On Windows it becomes sparse, and
/// [`finish_writing`] undoes that.
pub fn begin_writing(file: &File, len: u64) {
    platform::begin_writing(file, len);
}

/// To be called before a file that was given to [`begin_writing`] is put to use.
pub fn finish_writing(place: impl Into<Place>) {
    let place = place.into();
    if cfg!(windows)
        && let Ok(found) = place.symlink_metadata()
    {
        platform::finish_writing(&found, || place.open(Access::Write));
    }
}

/// Makes a folder and any missing parents, so that a power cut does not undo it. Of a plain path,
/// even the last name may be a link.
pub fn create_folder(place: impl Into<Place>) -> Result<(), Error> {
    let place = place.into();
    let path = &*place;
    let is_there = || match place.loose_folder() {
        Some(_) => path.is_dir(),
        None => place.kind().is_ok_and(|kind| kind == Kind::Folder),
    };
    if is_there() {
        return Ok(());
    }
    create_folder_for(&place)?;
    let made = place.make_folder().or_else(|error| if is_there() { Ok(()) } else { Err(error) });
    made.to("create the folder", path)?;
    match platform::sync_folder(folder_of(path)) {
        // Windows lets a user make a folder in `C:\`, but not open that to sync it. Syncing the new
        // folder writes out the same log.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => sync_folder(path),
        result => result,
    }
    .to("sync", folder_of(path))
}

/// The same for the folder that is to hold `place`.
pub(crate) fn create_folder_for(place: &Place) -> Result<(), Error> {
    let folder = place.guarded_folder().or_else(|| place.loose_folder().map(Place::from));
    folder.filter(|folder| **folder != **place).map_or(Ok(()), create_folder)
}

/// Makes the next reads of a file come from the disk, except for what is yet to be written there.
///
/// The system reports a failed write-back once, and then keeps the lost bytes in its cache as if
/// they were safe. So call this before hashing what an earlier run wrote, and sync it as well.
pub fn forget_cached(path: &Path) -> io::Result<()> {
    patiently(|| platform::forget_cached(path))
}

/// Has the disk begin on what was just written there, and does not wait for it.
pub fn start_write_back(file: &File, offset: u64, len: usize) {
    platform::start_write_back(file, offset, len);
}

/// `None` only if the path, or a folder on the way to it, is not there.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Makes the names in a folder survive a power cut, on any disk that can be asked to.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    patiently(|| platform::sync_folder(path))
}

pub(crate) fn sync_file(place: &Place) -> Result<(), Error> {
    // Windows syncs only what is open for writing.
    place.open(Access::Write).and_then(|file| file.sync_all()).to("sync", place)
}

/// Makes the creation or renaming of `path` survive a power cut.
pub(crate) fn sync_folder_of(path: &Path) -> Result<(), Error> {
    sync_folder(folder_of(path)).to("sync", folder_of(path))
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn remove_if_present(place: &Place) -> io::Result<()> {
    match place.remove_file() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn write_draft(draft: &Place, bytes: &[u8], readers: Readers) -> io::Result<File> {
    // A draft that a crash left may have other permissions, so it is never reused.
    remove_if_present(draft)?;
    let mut file = match readers {
        Readers::Anyone | Readers::Everyone => draft.open(Access::CreateNew)?,
        Readers::OwnerOnly => draft.open(Access::CreatePrivate)?,
    };
    if readers == Readers::Everyone {
        crate::platform::let_all_read(&file);
    }
    file.write_all(bytes)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// As an ordinary user's is in `C:\`.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_is_made_in_one_that_cannot_be_opened_to_be_synced() {
        use std::os::unix::fs::PermissionsExt;

        use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
        // Root heeds no mode, so this thread gives up that power.
        let mut powers = capabilities(None).unwrap();
        powers.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
        set_capabilities(None, powers).unwrap();
        let drive = tempfile::tempdir().unwrap();
        let set_mode = |mode| fs::set_permissions(&drive, fs::Permissions::from_mode(mode));
        set_mode(0o311).unwrap();
        assert!(sync_folder(drive.path()).is_err());
        create_folder(drive.path().join("games/one")).unwrap();
        set_mode(0o700).unwrap();
    }

    #[test]
    fn a_rename_replaces_neither_a_file_nor_an_empty_folder() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        ["a", "b"].into_iter().for_each(|name| fs::write(path(name), name).unwrap());
        ["c", "d"].into_iter().for_each(|name| fs::create_dir(path(name)).unwrap());
        for (from, to) in [("a", "b"), ("c", "d")] {
            let refused = Place::from(path(from)).move_to(&path(to).into()).unwrap_err();
            assert_eq!(refused.kind(), ErrorKind::AlreadyExists);
        }
        Place::from(path("a")).move_to(&path("e").into()).unwrap();
        assert_eq!([fs::read(path("b")).unwrap(), fs::read(path("e")).unwrap()], [b"b", b"a"]);
    }
}
