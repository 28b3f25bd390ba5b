//! The files that file managers leave in a game's folders.

use std::ffi::OsStr;

/// Of the Finder, the Explorer and Dolphin.
const LITTER: [&str; 8] = [
    ".DS_Store",
    ".localized",
    "Icon\r",
    "Thumbs.db",
    "ehthumbs.db",
    "ehthumbs_vista.db",
    "desktop.ini",
    ".directory",
];

/// Whether a file manager makes a file of this name unasked, in any folder that it has shown.
pub(super) fn is_litter(name: &OsStr) -> bool {
    name.to_str().is_some_and(|name| {
        name.starts_with("._") || LITTER.iter().any(|it| it.eq_ignore_ascii_case(name))
    })
}
