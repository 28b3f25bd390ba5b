//! Tests of the tree itself.

mod circles;
mod flaws;
mod imports;
mod launchers;
mod removals;
mod skips;
#[cfg(target_os = "linux")]
use std::fs;
use std::path::Path;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// All the Rust at or under this path, as one text.
fn source_in(path: &Path) -> String {
    if path.is_dir() {
        fs::read_dir(path).unwrap().map(|entry| source_in(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}
