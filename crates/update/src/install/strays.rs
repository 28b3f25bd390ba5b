//! The empty files and folders of a release that was [taken back](super::untouched).
//!
//! Nothing shows whether the update made them, and the old game may have no record. So they have a note
//! of their own, and the next update removes those that are still empty.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Job;
use super::disk::Disk;
use crate::Error;
use crate::format::{Build, Entry};

pub(super) const NAME: &str = "strays";

type Kept = Vec<(u32, Vec<Arc<Entry>>)>;

/// Part of each such release's build.
pub(super) fn read(disk: &Disk) -> Result<Vec<Build>, Error> {
    let kept = disk.recall::<Kept>(NAME)?.into_iter().flatten();
    Ok(kept.filter_map(|(piece_len, entries)| Build::new(entries, piece_len).ok()).collect())
}

impl Job<'_> {
    /// These paths are as `new` has them, and nothing was there before.
    pub(super) fn keep_strays(&mut self, added: &[&str], new: &Build) -> Result<(), Error> {
        let mut paths = BTreeSet::new();
        for &path in added {
            paths.extend(path.match_indices('/').map(|(at, _)| &path[..at]).chain([path]));
        }
        if paths.is_empty() {
            return Ok(());
        }
        let entries = new.entries().iter().filter(|entry| paths.contains(&*entry.path));
        let strays = Build::new(entries.cloned().collect(), new.piece_len())?;
        self.strays.retain(|earlier| *earlier != strays);
        self.strays.push(strays);
        let kept = self.strays.iter().map(|build| (build.piece_len(), build.entries().to_vec()));
        self.disk.keep(NAME, &kept.collect::<Kept>())
    }
}
