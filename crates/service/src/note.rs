//! A file in a server's own folder, whose write is tried again until it has succeeded.

use std::path::PathBuf;
use std::sync::Mutex;

use patchswarm_runtime::files::{self, FileContext, Readers};

use crate::{Error, lock};

pub(crate) struct Note {
    path: PathBuf,
    unsaved: Mutex<Option<Vec<u8>>>,
    /// Held while saving, so that no earlier text lands over a later one.
    saving: Mutex<()>,
}

impl Note {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, unsaved: Mutex::default(), saving: Mutex::default() }
    }

    /// `None` only if there is none.
    pub(crate) fn read(&self) -> Result<Option<Vec<u8>>, Error> {
        Ok(files::read_own(&self.path).to("read", &self.path)?)
    }

    /// Never waits for the disk.
    pub(crate) fn set(&self, bytes: Vec<u8>) {
        *lock(&self.unsaved) = Some(bytes);
    }

    /// Writes what has been set, unless the disk has it.
    pub(crate) fn save(&self) -> Result<(), Error> {
        let _alone = lock(&self.saving);
        let Some(bytes) = lock(&self.unsaved).take() else { return Ok(()) };
        let saved = files::write_durably(&self.path, &bytes, Readers::OwnerOnly);
        Ok(saved.inspect_err(|_| _ = lock(&self.unsaved).get_or_insert(bytes))?)
    }
}

/// Tries every note, and tells the monitor of the first that fails.
pub(crate) fn save_all(notes: &[&Note], monitor: &patchswarm_monitor::Monitor) {
    let failure = notes.iter().map(|it| it.save()).fold(Ok(()), Result::and).err();
    let text = |error| format!("A restart would lose what this server has learnt: {error}.");
    monitor.note_chore("not_saved", failure.map(text));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_write_is_made_up_for_with_the_latest_text() {
        let folder = tempfile::tempdir().unwrap();
        let note = Note::new(folder.path().join("notes/note"));
        for text in ["first", "second"] {
            note.set(text.into());
            assert!(note.save().is_err());
        }
        std::fs::create_dir(folder.path().join("notes")).unwrap();
        note.save().unwrap();
        assert_eq!(note.read().unwrap().unwrap(), b"second");
    }
}
