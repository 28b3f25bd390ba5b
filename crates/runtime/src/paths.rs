//! Names that are made from other names.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// `path` with `suffix` added to its name, after any extension and in place of a last `/`.
pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = OsString::from(path.components().as_path());
    name.push(suffix);
    name.into()
}

/// Whether this names something on the web, and not a file.
pub fn is_url(location: &Path) -> bool {
    let scheme = location.to_str().and_then(|text| text.split_once("://")).map(|parts| parts.0);
    scheme.is_some_and(|it| it.eq_ignore_ascii_case("http") || it.eq_ignore_ascii_case("https"))
}

pub(crate) fn as_url(location: &Path) -> Option<&str> {
    location.to_str().filter(|_| is_url(location))
}
