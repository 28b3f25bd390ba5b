//! Compare-and-swap of one file in a folder, by renames alone. Locks do not hold between Windows and Linux, and a
//! paused holder would stop everybody. journal/a-swap-with-no-lock.md has the other options.
//!
//! 1. A writer syncs its draft as `.swaps/ID/ID/draft`, beside the file.
//! 2. It takes the file's **turn**, by renaming `.swaps/ID` to `.swaps/NAME.turn`. No system renames a folder onto one
//!    that has anything in it, so a turn holds one draft at most.
//! 3. It compares the file, and renames the draft onto it.
//!
//! Anybody may revoke a turn at any time, by deleting its draft. The holder's last rename then fails. So a rename
//! succeeds only if its draft has held the turn since before the comparison, and no time matters to that.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, FileContext, Readers};

use super::modes;
use crate::Error;

/// The folder of drafts and turns. It is there only during a swap, or after a killed one.
pub(super) const SWAPS: &str = ".swaps";
const TURN: &str = "turn";
const VOID: &str = "void";
const DRAFT: &str = "draft";

/// A turn lasts for one read and one rename, so whoever holds it this long is paused, dead or on a slow line. A
/// writer doubles this whenever its own turn is revoked, so that slow ones come to wait for each other.
const PATIENCE_FIRST: Duration = Duration::from_secs(1);

/// A swap gives up after this long, which only a turn that cannot be revoked takes.
const SWAP_MAX: Duration = Duration::from_secs(60);

/// A draft of this age is a killed writer's.
const DRAFT_LIFE: Duration = Duration::from_secs(3600);

const POLL: Duration = Duration::from_millis(1);

/// Systems refuse a taken turn with different errors. So an error is believed once it has come this many times
/// running while the turn was free.
const REFUSALS_MAX: u32 = 200;

/// One writer's draft, which is deleted with its turn when this is dropped.
struct Draft {
    id: String,
    swaps: PathBuf,
    turn: PathBuf,
}

/// Replaces the file at `path` if `is_as_expected` says so, and returns whether it did. The folder is not synced.
pub(super) fn swap(
    path: &Path,
    bytes: &[u8],
    is_as_expected: impl Fn() -> Result<bool, Error>,
) -> Result<bool, Error> {
    let (deadline, mut patience) = (Instant::now() + SWAP_MAX, PATIENCE_FIRST);
    let mut denials = 0..REFUSALS_MAX;
    loop {
        let draft = Draft::beside(path);
        let written = draft.write(bytes);
        // Another user may have made the folder of drafts, and not yet opened it to us. If that writer was killed
        // there, the folder is empty, and dropping our draft deletes it.
        if written.as_ref().is_err_and(|it| it.kind() == ErrorKind::PermissionDenied)
            && denials.next().is_some()
        {
            std::thread::sleep(POLL);
            continue;
        }
        let has_turn = written.and_then(|()| draft.take_turn(patience, deadline));
        if unless_revoked(has_turn, path)? {
            if !is_as_expected()? {
                return Ok(false);
            } else if unless_revoked(draft.replace(path), path)? {
                return Ok(true);
            }
            patience *= 2;
        }
        if Instant::now() > deadline {
            return Err(Error::Locked(draft.turn.clone()));
        }
    }
}

/// Whether a step was done. One that finds its folder gone has been overtaken, and the swap starts over.
fn unless_revoked(step: io::Result<()>, path: &Path) -> Result<bool, Error> {
    match step {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::TimedOut) => {
            Ok(false)
        }
        step => Ok(step.map(|()| true).to("write", path)?),
    }
}

impl Draft {
    fn beside(path: &Path) -> Self {
        let swaps = path.with_file_name(SWAPS);
        let turn = swaps.join(path.file_name().unwrap_or_default()).with_added_extension(TURN);
        Self { id: format!("{:016x}", rand::random::<u64>()), swaps, turn }
    }

    fn home(&self) -> PathBuf {
        self.swaps.join(&self.id)
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        // `prune` may have deleted the file's folder meanwhile.
        match fs::create_dir_all(&self.swaps) {
            // Another writer has deleted it just after the system found it there. The next step starts over.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            made => made?,
        }
        modes::copy_from_parent(&self.swaps);
        self.delete_old_drafts();
        for folder in [self.home(), self.home().join(&self.id)] {
            fs::create_dir(&folder)?;
            modes::copy_from_parent(&folder);
        }
        files::write_synced(self.home().join(&self.id).join(DRAFT), bytes, Readers::Everyone)
    }

    fn delete_old_drafts(&self) {
        let age = |path: &Path| path.symlink_metadata().ok()?.modified().ok()?.elapsed().ok();
        for other in files::children(&self.swaps).unwrap_or_default() {
            let is_a_turn = other.extension().is_some_and(|it| it == TURN);
            if !is_a_turn && age(&other).is_some_and(|it| it > DRAFT_LIFE) {
                revoke(&other);
            }
        }
    }

    fn take_turn(&self, patience: Duration, deadline: Instant) -> io::Result<()> {
        let (mut holders, mut since, mut refusals) = (Vec::new(), Instant::now(), 0);
        while Instant::now() <= deadline {
            let Err(error) = fs::rename(self.home(), &self.turn) else { return Ok(()) };
            let found = files::children(&self.turn).unwrap_or_default();
            refusals = if found.is_empty() { refusals + 1 } else { 0 };
            if error.kind() == ErrorKind::NotFound || refusals > REFUSALS_MAX {
                return Err(error);
            } else if found != holders {
                (holders, since) = (found, Instant::now());
            } else if since.elapsed() > patience {
                holders.iter().for_each(|holder| revoke(holder));
            }
            // Windows renames nothing onto a folder, even an empty one.
            fs::remove_dir(&self.turn).ok();
            std::thread::sleep(POLL);
        }
        Err(ErrorKind::TimedOut.into())
    }

    fn replace(&self, path: &Path) -> io::Result<()> {
        files::patiently(|| fs::rename(self.turn.join(&self.id).join(DRAFT), path))
    }
}

impl Drop for Draft {
    /// Whatever cannot be deleted here is revoked by a later writer.
    fn drop(&mut self) {
        fs::remove_dir_all(self.turn.join(&self.id)).ok();
        fs::remove_dir(&self.turn).ok();
        fs::remove_dir_all(self.home()).ok();
        fs::remove_dir(&self.swaps).ok();
    }
}

/// Deletes another writer's folder. Windows deletes a file by a handle, which would follow a draft that is just
/// being renamed into place. So the folder is renamed first, which Windows refuses while the draft is open.
fn revoke(folder: &Path) {
    let void = folder.with_extension(VOID);
    if void == folder || fs::rename(folder, &void).is_ok() {
        fs::remove_dir_all(void).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    fn swap_from(path: &Path, expected: &str, new: &str) -> bool {
        swap(path, new.as_bytes(), || Ok(fs::read_to_string(path).unwrap() == expected)).unwrap()
    }

    #[test]
    fn a_writer_that_is_paused_after_its_comparison_stops_nobody_and_overwrites_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let (path, has_paused) = (folder.path().join("ledger"), Cell::new(false));
        fs::write(&path, "first").unwrap();
        let compare_and_pause = || {
            let is_as_expected = fs::read(&path).unwrap() == b"first";
            assert!(has_paused.replace(true) || swap_from(&path, "first", "hotfix"));
            Ok(is_as_expected)
        };
        assert!(!swap(&path, b"late", compare_and_pause).unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"hotfix");
        assert_eq!(files::children(folder.path()).unwrap(), [path]);
    }

    #[test]
    fn a_swap_succeeds_while_other_writers_make_and_delete_the_folder_of_drafts() {
        let folder = tempfile::tempdir().unwrap();
        let (path, swaps) = (folder.path().join("rules"), folder.path().join(SWAPS));
        let is_over = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    fs::create_dir(&swaps).and_then(|()| fs::remove_dir(&swaps)).ok();
                }
            });
            let swapped = (0..300).try_for_each(|_| swap(&path, b"", || Ok(false)).map(drop));
            is_over.store(true, Ordering::Relaxed);
            swapped.unwrap();
        });
    }

    #[test]
    #[cfg(unix)]
    fn the_stores_owner_owns_whatever_folders_root_leaves() {
        use std::os::unix::fs::MetadataExt;

        let folder = tempfile::tempdir().unwrap();
        // Anybody else can make only folders of its own.
        std::os::unix::fs::chown(&folder, Some(54321), Some(54321)).ok();
        let draft = Draft::beside(&folder.path().join("ledger"));
        draft.write(b"killed").unwrap();
        let owner = |path: &Path| path.metadata().map(|it| (it.uid(), it.gid())).unwrap();
        for left in [draft.swaps.clone(), draft.home(), draft.home().join(&draft.id)] {
            assert_eq!(owner(&left), owner(folder.path()));
        }
    }

    #[test]
    fn what_killed_writers_have_left_is_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("live.channel");
        fs::write(&path, "first").unwrap();
        let [holder, waiter] = [(); 2].map(|()| Draft::beside(&path));
        [&holder, &waiter].into_iter().for_each(|it| it.write(b"killed").unwrap());
        holder.take_turn(PATIENCE_FIRST, Instant::now() + SWAP_MAX).unwrap();
        fs::File::open(waiter.home()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();

        assert!(swap_from(&path, "first", "second"));
        assert_eq!(files::children(folder.path()).unwrap(), [path]);
    }
}
