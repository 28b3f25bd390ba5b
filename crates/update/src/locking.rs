//! An install's lock, and the small changes that are made under it outside an update.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime as runtime;
use patchswarm_runtime::files::{self, FileContext, Lock, Place};

use crate::Error;
use crate::format::OWN_FOLDER;
use crate::install::{Disk, Download, POLL};

const LOCK: &str = "lock";
const SHARING_LOCK: &str = "sharing.lock";
/// An update makes this file to ask for the sharing lock.
const MAKE_WAY: &str = "make-way";

/// A sharer that is stopped lets go within a second, unless its disk hangs.
const MAKE_WAY_WITHIN: Duration = Duration::from_secs(20);

/// An install's lock for a whole run. It is taken at its first use, since that makes the game's folder.
pub(crate) struct InstallLock {
    install: PathBuf,
    /// With the updater's folder, and the game's.
    held: OnceLock<(Lock, Place, Place)>,
}

impl InstallLock {
    pub(crate) fn new(install: &Path) -> Self {
        Self { install: install.into(), held: OnceLock::new() }
    }

    pub(crate) fn install(&self) -> &Path {
        &self.install
    }

    /// Takes the lock, unless it is held already.
    pub(crate) fn disk(&self) -> Result<Disk, Error> {
        if let Some(disk) = self.disk_if_held() {
            return Ok(disk);
        }
        let taken = take(&self.install)?;
        let (_, own, root) = self.held.get_or_init(|| taken);
        Ok(Disk::of(own.clone(), root.clone()))
    }

    pub(crate) fn disk_if_held(&self) -> Option<Disk> {
        self.held.get().map(|(_, own, root)| Disk::of(own.clone(), root.clone()))
    }
}

/// The first thing that an update does, so that the pin outlasts whatever becomes of the run.
pub(crate) fn remember_pin(
    lock: &InstallLock,
    pinned: Option<runtime::PeerId>,
) -> Result<(), Error> {
    match pinned {
        // Notes that cannot be read are met again when the release is admitted.
        Some(publisher) if matches!(crate::install::pinned_publisher(&lock.install), Ok(None)) => {
            crate::install::pin_first(&lock.disk()?, publisher)
        }
        _ => Ok(()),
    }
}

/// Deletes what stopped updates have fetched and staged. The error says if anything is kept. It is for a
/// [cancel](Controls::cancel) that came before the update had its manifest, or after it had ended.
pub fn cancel(install: &Path) -> Result<(), Error> {
    cancel_run(install, false)
}

/// The same. If the run was [only to fetch](Options::fetch_only), the game's choice of parts stays.
pub fn cancel_run(install: &Path, fetch_only: bool) -> Result<(), Error> {
    cancel_under(&InstallLock::new(install), fetch_only)
}

/// The same, for a run that may hold the lock.
pub(crate) fn cancel_under(lock: &InstallLock, fetch_only: bool) -> Result<(), Error> {
    let own = lock.install.join(OWN_FOLDER);
    if files::if_present(own.symlink_metadata()).to("read", &own)?.is_none() {
        return Ok(());
    }
    let disk = lock.disk()?;
    ensure_nothing_kept(&disk, crate::install::clear_cancelled(&disk, None, fetch_only)?)
}

/// Deletes what has been fetched ahead for these releases.
pub(crate) fn cancel_fetches(install: &Path, releases: &[runtime::Manifest]) -> Result<(), Error> {
    let lock = InstallLock::new(install);
    releases.iter().try_for_each(|release| {
        crate::install::clear_cancelled(&lock.disk()?, Some(release), true).map(drop)
    })
}

pub(crate) fn ensure_nothing_kept(disk: &Disk, is_cleared: bool) -> Result<(), Error> {
    let folder = disk.place(&Download::folder(disk));
    match files::if_present(folder.symlink_metadata()).to("read", &folder)? {
        _ if !is_cleared => Err(Error::CancelledMidway),
        Some(_) => Err(Error::CancelledButKept),
        None => Ok(()),
    }
}

/// See [`Options::default_state`](crate::Options::default_state).
pub(crate) fn default_state(install: &Path) -> PathBuf {
    install.join(OWN_FOLDER).join("state")
}

/// The peer reaches what it has in the updater's folder as the updater does.
pub(crate) fn kept_within(
    disk: &Disk,
    install: &Path,
    peer: &runtime::Options,
) -> runtime::Options {
    let own = disk.own("");
    let state = peer.state.strip_prefix(install.join(OWN_FOLDER));
    let state = state.map_or_else(|_| peer.state.clone(), |name| own.join(name));
    runtime::Options { state, root: Some(disk.place(&own)), ..peer.clone() }
}

/// Takes the install's lock. A launcher that only shares from there is first asked to make way.
fn take(install: &Path) -> Result<(Lock, Place, Place), Error> {
    let take = || {
        let (own, root) = open_folders(install)?;
        let _no_sharer = await_the_sharer(&own)?;
        Ok(Lock::take(own.join(LOCK))?.map(|lock| (lock, own, root)))
    };
    let lock = take().map_err(|error| match &error {
        runtime::Error::File { reason, .. }
            if [ErrorKind::PermissionDenied, ErrorKind::ReadOnlyFilesystem]
                .contains(&reason.kind()) =>
        {
            Error::ReadOnly(install.into())
        }
        runtime::Error::NotOurs(path) if !path.ends_with(OWN_FOLDER) => {
            Error::OtherOwner(install.into())
        }
        _ => error.into(),
    })?;
    lock.ok_or_else(|| Error::InstallInUse(install.into()))
}

fn open_folders(install: &Path) -> Result<(Place, Place), runtime::Error> {
    files::create_folder(install)?;
    // The way to the game may lead through links. But whoever owns its folder could swap ours.
    let root = files::create_own_folder(install.canonicalize().to("read", install)?)?;
    Ok((files::create_own_folder(root.join(OWN_FOLDER))?, root))
}

/// Returns the sharers' lock, if any launcher has ever shared here.
fn await_the_sharer(own: &Place) -> Result<Option<Lock>, runtime::Error> {
    let (lock, since) = (own.join(SHARING_LOCK), Instant::now());
    while files::if_present(lock.symlink_metadata()).to("read", &lock)?.is_some() {
        if let Some(taken) = Lock::take(lock.clone())? {
            return Ok(Some(taken));
        } else if since.elapsed() > MAKE_WAY_WITHIN {
            return Err(runtime::Error::OutputInUse(own.to_path_buf()));
        }
        // This makes the file, and a sharer looks for no more.
        Lock::take(own.join(MAKE_WAY))?;
        thread::sleep(POLL);
    }
    Ok(None)
}

/// The right to serve an install's objects, and to write its notes. It keeps no update out: its holder must let go as
/// soon as it [is asked to](Self::is_asked_for).
pub(crate) struct SharingLock {
    _lock: Lock,
    request: Place,
}

impl SharingLock {
    /// Fails at once while an update runs, or another launcher shares.
    pub(crate) fn take(install: &Path) -> Result<(Self, Disk), Error> {
        let (own, root) = open_folders(install)?;
        let in_use = || Error::InstallInUse(install.into());
        let lock = Lock::take(own.join(SHARING_LOCK))?.ok_or_else(in_use)?;
        Lock::take(own.join(LOCK))?.ok_or_else(in_use)?;
        let request = own.join(MAKE_WAY);
        files::if_present(request.remove_file()).to("delete", &request)?;
        Ok((Self { _lock: lock, request }, Disk::of(own, root)))
    }

    pub(crate) fn is_asked_for(&self) -> bool {
        self.request.symlink_metadata().is_ok()
    }
}
