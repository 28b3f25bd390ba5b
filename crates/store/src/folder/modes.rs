//! The modes of a store's folders. Some file systems have none, and another user may have made a folder meanwhile,
//! so a failure to set one is no error.

use std::path::Path;

/// Lets a web server enter the folder, whatever the umask.
#[cfg(unix)]
pub(super) fn let_all_enter(folder: &Path) {
    use std::os::unix::fs::PermissionsExt;

    if let Ok(found) = folder.metadata() {
        let mode = PermissionsExt::from_mode(found.permissions().mode() | 0o555);
        std::fs::set_permissions(folder, mode).ok();
    }
}

/// Lets whoever may write the folder's parent write the folder too, whoever has made it.
#[cfg(unix)]
pub(super) fn copy_from_parent(folder: &Path) {
    use std::os::unix::fs::{MetadataExt, lchown};

    if let Some(Ok(parent)) = folder.parent().map(Path::metadata) {
        // Only root can change the owner.
        lchown(folder, Some(parent.uid()), Some(parent.gid()))
            .or_else(|_| lchown(folder, None, Some(parent.gid())))
            .ok();
        std::fs::set_permissions(folder, parent.permissions()).ok();
    }
}

#[cfg(not(unix))]
pub(super) fn let_all_enter(_: &Path) {}

/// A new folder inherits its parent's rights here.
#[cfg(not(unix))]
pub(super) fn copy_from_parent(_: &Path) {}
