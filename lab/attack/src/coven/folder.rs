//! A coven of processes, which append their notes to one file in a shared folder.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Mutex, RwLockReadGuard};

use super::{Coven, Lore, MemoryCoven, Note};

/// A coven whose members are processes on one machine.
pub struct FolderCoven {
    known: MemoryCoven,
    writer: File,
    reader: Mutex<Reader>,
}

struct Reader {
    file: File,
    /// The start of a note whose end has not been read yet.
    pending: Vec<u8>,
}

impl FolderCoven {
    /// Joins the coven in `folder`, founding it if need be.
    pub fn join(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let path = folder.join("notes");
        let writer = File::options().create(true).append(true).open(&path)?;
        let reader = Mutex::new(Reader { file: File::open(&path)?, pending: Vec::new() });
        let coven = Self { known: MemoryCoven::default(), writer, reader };
        coven.catch_up()?;
        Ok(coven)
    }

    /// Reads what the others have told since the last call.
    pub fn catch_up(&self) -> io::Result<()> {
        let Reader { file, pending } = &mut *self.reader.lock().expect("no reader has panicked");
        file.read_to_end(pending)?;
        // Each note ends in the only zero byte that it has, so one that a kill cut short spoils
        // only the next.
        let whole = pending.iter().rposition(|&byte| byte == 0).map_or(0, |end| end + 1);
        for frame in pending[..whole].split_mut(|&byte| byte == 0) {
            if let Ok(note) = postcard::from_bytes_cobs(frame) {
                self.known.share(note);
            }
        }
        pending.drain(..whole);
        Ok(())
    }
}

impl Coven for FolderCoven {
    fn share(&self, note: Note) {
        if self.lore().lacks(&note) {
            let frame = postcard::to_stdvec_cobs(&note).expect("a note is plain data");
            (&self.writer).write_all(&frame).expect("the run's folder has room for a few notes");
            self.known.share(note);
        }
    }

    fn lore(&self) -> RwLockReadGuard<'_, Lore> {
        self.known.lore()
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::PeerId;

    use super::*;

    #[test]
    fn notes_reach_earlier_and_later_members() {
        let folder = tempfile::tempdir().unwrap();
        let [teller, earlier] = [(); 2].map(|()| FolderCoven::join(folder.path()).unwrap());
        teller.share(Note::Member(PeerId([0; 32])));
        teller.share(Note::Member(PeerId([7; 32])));
        earlier.catch_up().unwrap();
        let later = FolderCoven::join(folder.path()).unwrap();
        assert_eq!((earlier.lore().members.len(), later.lore().members.len()), (2, 2));
    }
}
