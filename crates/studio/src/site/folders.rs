//! A site's folders: making them, and who may read them.

use std::path::{Path, PathBuf};

use patchswarm_runtime::{Error, files};

/// Makes a folder and any missing parents, so that everyone may read those.
pub(crate) fn create(folder: &Path) -> Result<(), Error> {
    let existing = folder.ancestors().find(|it| it.as_os_str().is_empty() || files::may_exist(it));
    files::create_folder(folder)?;
    let_all_read(existing.unwrap_or(folder), &[folder.into()]);
    Ok(())
}

/// These paths, and the folders between the `site` and them, whatever the umask. Or the web server would show
/// the channel, and not its release. What another user has put there stays as it is.
#[cfg(unix)]
pub(super) fn let_all_read(site: &Path, paths: &[PathBuf]) {
    use std::os::unix::fs::PermissionsExt;

    for path in paths.iter().flat_map(|it| it.ancestors().take_while(|&it| it != site)) {
        let Ok(found) = path.metadata() else { continue };
        let (mode, wanted) =
            (found.permissions().mode(), if found.is_dir() { 0o555 } else { 0o444 });
        if mode & wanted != wanted {
            std::fs::set_permissions(path, PermissionsExt::from_mode(mode | wanted)).ok();
        }
    }
}

#[cfg(not(unix))]
pub(super) fn let_all_read(_: &Path, _: &[PathBuf]) {}
