//! The files and folders of a patch that is a folder. Its bytes are the files', end to end.
//!
//! Anyone can publish, so a listing is a stranger's until it has been checked here. The rules are
//! the same on every system, so that a studio on Linux cannot publish what Windows cannot hold.

mod names;

use std::cmp::Ordering;
use std::collections::HashSet;

pub use names::folded;
use serde::{Deserialize, Serialize};

/// With the limit on their paths, this keeps a listing under 32 MiB, in a manifest and in memory.
pub const ENTRIES_MAX: usize = 250_000;
const PATHS_LEN_MAX: usize = 24 << 20;

/// Entries that stay inside their root and name different things on any system.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    entries: Vec<Entry>,
    size: u64,
}

/// One file or folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// From the root, with `/` between names.
    pub path: String,
    /// What is there.
    pub kind: EntryKind,
}

/// There is no kind for a link, so no path can lead through one that the patch made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// Listed before what it holds.
    Folder,
    /// A plain file.
    File {
        /// Its bytes.
        len: u64,
        /// Whether it may be run.
        executable: bool,
    },
}

/// Why entries do not make a listing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ListingError {
    /// One path breaks a rule.
    #[error("the path {path:?} {reason}; the publisher must rename or remove it")]
    Path {
        /// As it was listed.
        path: String,
        /// Completes the sentence.
        reason: &'static str,
    },
    /// There is too much to list.
    #[error("a folder may list {ENTRIES_MAX} paths, of 24 MiB in all; pack some into archives")]
    TooLong,
    /// The lengths overflow, or are not the patch's.
    #[error("the listed files do not add up to the patch; the publisher must publish it again")]
    Size,
}

impl Listing {
    /// Checks entries that are in the order of [`Entry::order`].
    pub fn new(entries: Vec<Entry>) -> Result<Self, ListingError> {
        Self::objections(&entries).next().map_or(Ok(()), Err)?;
        let size = entries.iter().try_fold(0_u64, |size, entry| size.checked_add(entry.size()));
        Ok(Self { entries, size: size.ok_or(ListingError::Size)? })
    }

    /// Every rule that these entries break, so that a publisher can mend them all at once.
    pub fn objections(entries: &[Entry]) -> impl Iterator<Item = ListingError> {
        Self::objections_to(entries.iter().map(|it| (&*it.path, it.kind == EntryKind::Folder)))
    }

    /// The same for paths, each with whether it is a folder's.
    pub fn objections_to<'p>(
        paths: impl ExactSizeIterator<Item = (&'p str, bool)> + Clone,
    ) -> impl Iterator<Item = ListingError> {
        let too_long = Self::check_len(paths.clone().map(|(path, _)| path)).err();
        let (mut folders, mut taken, mut last) =
            (HashSet::new(), HashSet::with_capacity(paths.len()), None);
        let of_paths = paths.filter_map(move |(path, is_folder)| {
            let reason = if let Some(reason) = names::objection(path) {
                Some(reason)
            } else if path.rsplit_once('/').is_some_and(|(parent, _)| !folders.contains(parent)) {
                Some("is not in a listed folder")
            } else if !taken.insert(names::Folded(path)) {
                Some("is the same as another on Windows or macOS")
            } else if last >= Some(path) {
                Some("is listed out of order")
            } else {
                None
            };
            folders.extend(is_folder.then_some(path));
            last = Some(path);
            reason.map(|reason| ListingError::Path { path: path.into(), reason })
        });
        too_long.into_iter().chain(of_paths)
    }

    /// Fails if these are more than one listing may have.
    pub fn check_len<'p>(
        paths: impl ExactSizeIterator<Item = &'p str>,
    ) -> Result<(), ListingError> {
        let fits =
            paths.len() <= ENTRIES_MAX && paths.map(str::len).sum::<usize>() <= PATHS_LEN_MAX;
        if fits { Ok(()) } else { Err(ListingError::TooLong) }
    }

    /// Each folder comes before what it holds.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The sum of the files' lengths.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The place of `path` among the entries.
    pub fn find(&self, path: &str) -> Option<usize> {
        self.entries.binary_search_by(|entry| entry.path.as_str().cmp(path)).ok()
    }
}

impl Entry {
    /// By the bytes of the path, so that one tree has one listing.
    pub fn order(&self, other: &Self) -> Ordering {
        self.path.cmp(&other.path)
    }

    /// Its share of the patch's bytes.
    pub fn size(&self) -> u64 {
        match self.kind {
            EntryKind::Folder => 0,
            EntryKind::File { len, .. } => len,
        }
    }

    /// The folder that holds it, unless that is the root.
    pub fn parent(&self) -> Option<&str> {
        self.path.rsplit_once('/').map(|(parent, _)| parent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(path: &str, len: u64) -> Entry {
        Entry { path: path.into(), kind: EntryKind::File { len, executable: false } }
    }

    #[test]
    fn ordinary_names_are_listed() {
        let paths = ["..a", ".git", "COM10", "a b.c", "backup~", "console.cfg", "été", "地図"];
        let listing = Listing::new(paths.map(|path| file(path, 2)).into()).unwrap();
        assert_eq!((listing.size(), listing.find("a b.c"), listing.find("b")), (16, Some(3), None));
    }

    #[test]
    fn sizes_and_counts_are_bounded() {
        assert_eq!(Listing::new(vec![file("a", u64::MAX), file("b", 1)]), Err(ListingError::Size));
        assert_eq!(Listing::new(vec![file("a", 0); ENTRIES_MAX + 1]), Err(ListingError::TooLong));
    }
}
