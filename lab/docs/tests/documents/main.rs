//! Holds the documents to the code, and to each other.

mod constants;
mod limits;
mod links;
mod markdown;
mod messages;
mod vectors;

use std::path::{Path, PathBuf};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// The files under `path` that have this extension, and that git does not ignore.
fn files(path: &str, extension: &str) -> Vec<PathBuf> {
    let mut walk = ignore::WalkBuilder::new(root().join(path));
    let entries = walk.require_git(false).sort_by_file_name(Ord::cmp).build();
    let paths = entries.map(|entry| entry.unwrap().into_path());
    paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

/// A path as it is written from the repository's root.
fn short(path: &Path) -> String {
    path.strip_prefix(root()).unwrap_or(path).display().to_string()
}

/// Fails with all the problems at once, so that one run shows everything to mend.
#[track_caller]
fn assert_none(problems: &[String]) {
    assert!(problems.is_empty(), "\n{}\n", problems.join("\n"));
}
