//! What only Linux can do: tell whether anybody at all has a file open, or has fixed it in its place.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, FileContext, if_present};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags};
use rustix::io::Errno;

use super::{SOME_PROGRAM, Users, file_system_kind};

/// NFS, CIFS and SMB2, which refuse a lease for reasons of their own.
const NETWORK_FILE_SYSTEMS: [u64; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// ext4, XFS, Btrfs, F2FS and tmpfs. One that is stacked on another, as overlayfs and FUSE are, can grant a lease on
/// a file that is mapped, or open under another spelling.
const PLAIN_FILE_SYSTEMS: [u64; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x0102_1994];

/// A launcher's child shares our descriptors from its fork until its exec, which is sooner than this.
pub(super) const EXEC_MAX: Duration = Duration::from_millis(100);

/// The files that are looked for, by their last names, which are the same through any mount. They are
/// [folded](fold), since to some disks every spelling is one file, with a number of its own.
type Sought<'a> = BTreeMap<String, Vec<&'a PathBuf>>;

const FIXED: StatxAttributes = StatxAttributes::IMMUTABLE.union(StatxAttributes::APPEND);

/// False for a mount point, and for what `chattr` has fixed in its place.
pub(crate) fn can_move(path: &Path) -> io::Result<bool> {
    has_none_of(StatxAttributes::MOUNT_ROOT | FIXED, path)
}

/// Whether `chattr` lets a file's mode be changed, or a name be taken out of a folder.
pub(crate) fn can_change(path: &Path) -> io::Result<bool> {
    has_none_of(FIXED, path)
}

fn has_none_of(marks: StatxAttributes, path: &Path) -> io::Result<bool> {
    match rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty()) {
        Err(Errno::NOSYS | Errno::NOENT) => Ok(true),
        found => Ok(!found?.stx_attributes.intersects(marks)),
    }
}

/// Those of these files that some process has open or mapped.
pub(crate) fn find_users(paths: &BTreeSet<PathBuf>) -> Result<Users, Error> {
    let (mut sought, mut alone) = (Sought::new(), Vec::new());
    for path in paths {
        let found = if_present(path.symlink_metadata()).to("read", path)?;
        let Some((found, name)) = found.filter(|it| it.is_file()).zip(path.file_name()) else {
            continue;
        };
        // The search below reads every descriptor and mapping of every process.
        if is_surely_unused(path) {
            continue;
        }
        sought.entry(fold(name)).or_default().push(path);
        // With more names, the user may be running another copy of the game.
        alone.extend((found.nlink() == 1).then_some(path));
    }
    let mut users = Users::new();
    let processes = fs::read_dir("/proc").ok().filter(|_| !sought.is_empty());
    for process in processes.into_iter().flatten().flatten() {
        let Some(id) = process.file_name().to_str().and_then(|it| it.parse::<u32>().ok()) else {
            continue;
        };
        for path in used_by(&process.path(), &sought) {
            let name = fs::read_to_string(process.path().join("comm")).unwrap_or_default();
            users.insert(path.clone(), format!("{} (process {id})", name.trim_end()));
        }
    }
    // Another user's processes, and another container's, cannot be looked into.
    alone.retain(|path| !users.contains_key(*path));
    let mut unseen = refusing_a_lease(alone)?;
    if !unseen.is_empty() {
        std::thread::sleep(EXEC_MAX);
        unseen = refusing_a_lease(unseen)?;
    }
    users.extend(unseen.into_iter().map(|path| (path.clone(), SOME_PROGRAM.into())));
    Ok(users)
}

/// Whether the kernel grants a write lease, on a file system where that counts every user of the file.
fn is_surely_unused(path: &Path) -> bool {
    file_system_kind(path).is_ok_and(|kind| PLAIN_FILE_SYSTEMS.contains(&kind))
        && files::open_plain(path, File::options().read(true)).and_then(|it| try_lease(&it)).is_ok()
}

/// Whether a program of another account could have this file open, unseen by [`find_users`].
pub(crate) fn hides_its_users(path: &Path) -> io::Result<bool> {
    let found = if_present(path.symlink_metadata())?;
    // No lease tells anything there.
    if found.as_ref().is_some_and(is_open_to_others)
        && NETWORK_FILE_SYSTEMS.contains(&file_system_kind(path)?)
    {
        return Ok(true);
    }
    let is_anothers =
        |it: fs::Metadata| it.is_file() && it.uid() != rustix::process::geteuid().as_raw();
    Ok(found.is_some_and(is_anothers)
        && try_lease(&files::open_plain(path, File::options().read(true))?)
            .is_err_and(|error| error.kind() == ErrorKind::PermissionDenied))
}

/// Whether another account may write to this file. Most systems give each account a group of its own.
fn is_open_to_others(file: &fs::Metadata) -> bool {
    let is_shared = file.gid() != rustix::process::getegid().as_raw();
    file.is_file() && file.mode() & if is_shared { 0o022 } else { 0o002 } != 0
}

/// What cannot be read is left out, as when the process has just ended.
fn used_by<'a>(process: &Path, sought: &Sought<'a>) -> BTreeSet<&'a PathBuf> {
    let descriptors = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    let open = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    let maps = fs::read(process.join("maps")).unwrap_or_default();
    let mapped = maps.split(|&byte| byte == b'\n').filter_map(|line| {
        Some(OsStr::from_bytes(&line[line.iter().position(|&byte| byte == b'/')?..]).into())
    });
    // Folders are compared and not files, since copies of a game may share files by hard links.
    let folder = |path: &Path| path.parent()?.metadata().ok().map(|it| (it.dev(), it.ino()));
    let ours = |theirs: PathBuf| {
        let alike = sought.get(&fold(theirs.file_name()?))?;
        let their_folder = folder(&process.join("root").join(theirs.strip_prefix("/").ok()?));
        let is_it = |ours: &Path| match their_folder {
            None => fold(ours.as_os_str()) == fold(theirs.as_os_str()),
            Some(_) => folder(ours) == their_folder || is_another_spelling(ours, &theirs),
        };
        Some(alike.iter().copied().filter(|ours| is_it(ours)).collect::<Vec<_>>())
    };
    open.chain(mapped).filter_map(ours).flatten().collect()
}

/// Two spellings are two paths only if a folder on the way lists both.
fn is_another_spelling(ours: &Path, theirs: &Path) -> bool {
    let is_listed = |path: &Path| {
        let mut children = path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        children.any(|it| Some(&*it.file_name()) == path.file_name())
    };
    let mut steps = ours.ancestors().zip(theirs.ancestors());
    ours != theirs
        && fold(ours.as_os_str()) == fold(theirs.as_os_str())
        && !steps.any(|(a, b)| a.file_name() != b.file_name() && is_listed(a) && is_listed(b))
}

fn fold(name: &OsStr) -> String {
    patchswarm_trust::folded(&name.to_string_lossy())
}

/// A write lease is granted only while nobody else has the file open or mapped.
fn refusing_a_lease(paths: Vec<&PathBuf>) -> Result<Vec<&PathBuf>, Error> {
    let mut refusing = Vec::new();
    for path in paths {
        let opened = if_present(files::open_plain(path, File::options().read(true)));
        let Some(file) = opened.to("read", path)? else { continue };
        if try_lease(&file).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            && !NETWORK_FILE_SYSTEMS.contains(&file_system_kind(path).to("read", path)?)
        {
            refusing.push(path);
        }
    }
    Ok(refusing)
}

pub(super) fn try_lease(file: &File) -> io::Result<()> {
    files::try_lease(file, libc::F_WRLCK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_a_folder_whose_name_only_folds_alike_is_another() {
        let folder = tempfile::tempdir().unwrap();
        let [ours, theirs] = ["game", "Game"].map(|name| {
            fs::create_dir(folder.path().join(name)).unwrap();
            let pak = folder.path().join(name).join("pak");
            fs::write(&pak, "pak").map(|()| pak).unwrap()
        });
        let _game = File::open(theirs).unwrap();
        // Another test's child may share the descriptor that wrote it, until its exec.
        assert!((0..100).any(|_| find_users(&[ours.clone()].into()).unwrap().is_empty()));
    }

    #[test]
    fn a_running_program_is_found_though_it_has_only_mapped_its_file() {
        let running = std::env::current_exe().unwrap();
        assert!(!is_surely_unused(&running));
        assert!(find_users(&[running.clone()].into()).unwrap()[&running].contains("(process "));
    }

    #[test]
    fn a_user_is_found_under_any_name_for_the_folder_and_even_if_it_cannot_be_looked_into() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        fs::create_dir(path("copy")).unwrap();
        fs::write(path("copy/pak"), "pak").unwrap();
        fs::hard_link(path("copy/pak"), path("pak")).unwrap();
        let game = File::open(path("copy/pak")).unwrap();
        std::os::unix::fs::symlink("copy", path("elsewhere")).unwrap();
        let paths = BTreeSet::from([path("pak"), path("elsewhere/pak")]);
        let users = find_users(&paths).unwrap();
        assert!(users.len() == 1 && users[&path("elsewhere/pak")].contains("(process "));

        // Its name for the file is now gone, which leaves only the lease.
        fs::remove_file(path("copy/pak")).unwrap();
        assert_eq!(find_users(&paths).unwrap()[&path("pak")], SOME_PROGRAM);
        drop(game);
        // Another test's child may share the descriptor until its exec.
        assert!((0..100).any(|_| find_users(&paths).unwrap().is_empty()));
    }
}
