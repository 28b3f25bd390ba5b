//! Names that are made from other names.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// `path` with `suffix` added to its name, after any extension and in place of a last `/`.
pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut name = OsString::from(path.components().as_path());
    name.push(suffix);
    name.into()
}
