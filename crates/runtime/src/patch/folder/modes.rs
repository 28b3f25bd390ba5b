//! Mends executable bits, and tells a file that refuses one from a disk that keeps none.

use std::io::{self, ErrorKind};

use patchswarm_trust::EntryKind;

use super::PatchFolder;
use crate::files::{Access, FileContext, Place};
use crate::patch::storage::unrepairable;
use crate::{Error, platform};

impl PatchFolder {
    pub(super) fn mend_bits(
        &self,
        ensure_changeable: &dyn Fn() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (root, mut wrong, mut are_all_set) = (self.root(), Vec::new(), true);
        self.each_file(&root, |index, _, found| {
            let is_set = platform::is_executable(found);
            are_all_set &= is_set == Some(true);
            if let EntryKind::File { executable, .. } = self.listing.entries()[index].kind
                && is_set == Some(!executable)
            {
                wrong.push((index, executable));
            }
            Ok(())
        })?;
        if wrong.is_empty() {
            return Ok(());
        }
        let mend_all = || {
            ensure_changeable()?;
            wrong.iter().try_for_each(|&(index, wanted)| self.mend_bit(&root, index, wanted))
        };
        match keeps_modes(&root) {
            Ok(false) => Ok(()),
            // So looks a disk without modes that is full or read-only.
            Err(_) if are_all_set => mend_all().or(Ok(())),
            Ok(true) | Err(_) => mend_all(),
        }
    }

    fn mend_bit(&self, root: &Place, index: usize, executable: bool) -> Result<(), Error> {
        let place = root.join(&self.listing.entries()[index].path);
        let found = place.symlink_metadata().to("read", &place)?;
        let names = platform::marks_at(&place, &found).to("read", &place)?.names;
        let mend = || {
            // A mode belongs to all of a file's names, so one that has others is replaced by a copy.
            if names > 1 {
                self.open_to_write(root, index)?;
            }
            let has_stuck = place.set_executable(executable)?;
            has_stuck.then_some(()).ok_or(ErrorKind::PermissionDenied.into())
        };
        let mended = mend().or_else(|reason| unrepairable(&place, reason));
        self.written(index);
        self.parent(index).into_iter().for_each(|parent| self.written(parent));
        mended
    }
}

/// Tries whether a new file in this folder can be marked as a program, and unmarked.
fn keeps_modes(root: &Place) -> io::Result<bool> {
    let trial = root.join(format!("patchswarm-{:016x}.trial", rand::random::<u64>()));
    trial.open(Access::CreateNew)?;
    let sticks = trial.set_executable(true).and_then(|set| Ok(set && trial.set_executable(false)?));
    trial.remove_file().ok();
    sticks.or_else(|error| match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::Unsupported => Ok(false),
        _ => Err(error),
    })
}
