//! The one layer through which downloads, installs and state folders reach their files.

mod own;
mod place;
mod syncing;
mod whole;

use std::fs::File;
use std::io::{self, BufRead, ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_trust::{Identity, Manifest, Ticket, UnlockKey};

pub use crate::error::FileContext;
pub use crate::paths::with_suffix;
#[cfg(target_os = "linux")]
pub use crate::platform::try_lease;
pub use crate::platform::{
    Access, Kind, Marks, Watch, is_executable, is_held, is_unreadable, marks_at, version_of,
};
use crate::{Error, platform};
pub(crate) use own::ensure_own;
pub use own::{Lock, create_own_folder, open_own, open_plain, read_own};
pub use place::Place;
pub use syncing::{sync_file, sync_file_system, sync_folder, sync_many};
pub(crate) use syncing::{sync_folder_of, sync_if_file};
pub use whole::{Change, Readers, replace_synced, write_durably, write_new, write_synced};
pub(crate) use whole::{write_secret_whole, write_whole};

/// More than the largest manifest. Someone who gives the patch itself in place of a small file
/// gets an error, and not 40 GB read into memory.
pub(crate) const SMALL_FILE_MAX: u64 = 65 << 20;

/// Virus scanners and indexers let go of a new file well within this time.
const HELD_OPEN_MAX: Duration = Duration::from_secs(10);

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
    File::open(path).and_then(|file| read_at_most(file, SMALL_FILE_MAX)).to("read", path)
}

/// Reads a file into a buffer of the right size, which is then never moved.
pub fn read_at_most(file: File, len_max: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(file.metadata().map_or(0, |it| it.len()).min(len_max) as usize).ok();
    file.take(len_max).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Whether a file has exactly these bytes. It is read in short steps, and no further than the first difference.
pub fn holds(file: File, mut expected: &[u8]) -> io::Result<bool> {
    let mut file = io::BufReader::with_capacity(32 << 10, file);
    loop {
        let read = match file.fill_buf() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => read?,
        };
        let len = read.len();
        match expected.strip_prefix(read) {
            Some(rest) if len > 0 => expected = rest,
            rest => return Ok(rest.is_some_and(<[u8]>::is_empty)),
        }
        file.consume(len);
    }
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
        Some(_) => is_folder(path).unwrap_or(false),
        None => place.kind().is_ok_and(|kind| kind == Kind::Folder),
    };
    if is_there() {
        return Ok(());
    }
    create_folder_for(&place)?;
    let made = place.make_folder().or_else(|error| if is_there() { Ok(()) } else { Err(error) });
    made.to("create the folder", path)?;
    syncing::sync_new_folder(path)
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

/// The same for a range of `file`, which is at `path`.
pub fn forget_cached_range(path: &Path, file: &File, range: Range<u64>) -> io::Result<()> {
    patiently(|| platform::forget_cached_range(path, file, range.clone()))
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

/// Like [`Path::exists`], which takes whatever it cannot read for absent. This fails then, as do the next two.
pub fn exists(path: &Path) -> Result<bool, Error> {
    Ok(metadata(path)?.is_some())
}

/// Whether the path leads to a plain file.
pub fn is_file(path: &Path) -> Result<bool, Error> {
    Ok(metadata(path)?.is_some_and(|it| it.is_file()))
}

/// Whether the path leads to a folder.
pub fn is_folder(path: &Path) -> Result<bool, Error> {
    Ok(metadata(path)?.is_some_and(|it| it.is_dir()))
}

/// False only if the path is known to be absent. For a caller whose next step reports what is wrong with it.
pub fn may_exist(path: &Path) -> bool {
    exists(path).unwrap_or(true)
}

/// Whether anything has this name, if only a link that leads nowhere.
pub fn is_taken(path: &Path) -> Result<bool, Error> {
    Ok(if_present(path.symlink_metadata()).to("read", path)?.is_some())
}

fn metadata(path: &Path) -> Result<Option<std::fs::Metadata>, Error> {
    if_present(path.metadata()).to("read", path)
}

/// The paths in a folder. One that is not there has none.
pub fn children(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries = if_present(std::fs::read_dir(folder)).to("read", folder)?;
    entries.into_iter().flatten().map(|it| Ok(it.to("read", folder)?.path())).collect()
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
