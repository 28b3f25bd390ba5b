//! A site's folders: their channels, and who may read them.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_runtime::{Controls, Error, LoadedChannel, file_name_of, load_channel};
use patchswarm_trust::Channel;

/// Those that are damaged are left out.
pub(crate) fn channels_in(site: &Path) -> Result<Vec<LoadedChannel>, Error> {
    let mut channels = Vec::new();
    for path in files::children(&site.join("."))? {
        if file_name_of(&path).ends_with(Channel::SUFFIX) && files::is_file(&path)? {
            match load_channel(&path, None, &Controls::default()) {
                Err(error @ Error::File { .. }) => return Err(error),
                loaded => channels.extend(loaded),
            }
        }
    }
    Ok(channels)
}

/// Makes a folder and any missing parents, so that everyone may read those.
pub(crate) fn create(folder: &Path) -> Result<(), Error> {
    let existing = folder.ancestors().find(|it| it.as_os_str().is_empty() || it.exists());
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
