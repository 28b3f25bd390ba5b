//! The updater's notes: small files in its own folder, each with a hash of its contents.

use std::io::Read;
use std::path::Path;

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_trust::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::disk::Disk;
use super::reading::{self, is_present};
use crate::Error;

/// What reading a note has shown.
pub(super) enum Note<T> {
    Present(T),
    Absent,
    /// Something is there, but is damaged or cannot be read. It may have said anything, so no default
    /// may stand in for it.
    Unknown,
}

impl<T> Note<T> {
    pub(super) fn map<U>(self, change: impl FnOnce(T) -> U) -> Note<U> {
        match self {
            Self::Present(note) => Note::Present(change(note)),
            Self::Absent => Note::Absent,
            Self::Unknown => Note::Unknown,
        }
    }
}

impl Disk {
    /// Replaces one of the updater's notes. After a power cut it is the old one or the new one, and
    /// once this returns it is the new one.
    pub(super) fn keep<T: Serialize>(&self, name: &str, note: &T) -> Result<(), Error> {
        self.keep_encoded(name, &encode(note))
    }

    pub(super) fn keep_encoded(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        let (path, gate) = (self.own(name), |change, path: &Path| self.allow(change, path));
        files::replace_synced(&self.place(&path), bytes, Readers::Anyone, &gate)
            .to("write", &path)?;
        self.sync_way_to(path.parent().unwrap_or(self.root()))
    }

    /// Keeps a note under both names. It writes only where that is missing, damaged or different.
    pub(super) fn keep_twice(&self, names: [&str; 2], note: &impl Serialize) -> Result<(), Error> {
        let bytes = encode(note);
        for name in names {
            match self.has_encoded(name, &bytes)? {
                // Whoever wrote it may have died before it reached the disk.
                true => self.sync(&self.own(name))?,
                false => self.keep_encoded(name, &bytes)?,
            }
        }
        self.sync_way_to(&self.own(""))
    }

    /// For a full disk. The note's copy lends its room, until the next write.
    pub(super) fn keep_without_copy(&self, name: &str, note: &impl Serialize) -> Result<(), Error> {
        self.remove(&self.own(&format!("{name}.copy.new")))?;
        self.forget(&format!("{name}.copy"))?;
        self.keep(name, note)
    }

    pub(super) fn has_encoded(&self, name: &str, bytes: &[u8]) -> Result<bool, Error> {
        match self.bytes_of(name, u64::MAX) {
            Err(Error::NoteUnreadable(_)) => Ok(false),
            found => Ok(found? == bytes),
        }
    }

    pub(super) fn read_note<T: DeserializeOwned>(&self, name: &str) -> Result<Note<T>, Error> {
        // Asked before and after, since a reader without the lock may see the note come or go.
        if !is_present(&self.own(name))? {
            return Ok(Note::Absent);
        }
        Ok(match self.recall(name)? {
            Some(note) => Note::Present(note),
            None if is_present(&self.own(name))? => Note::Unknown,
            None => Note::Absent,
        })
    }

    /// Reads a note that is [kept twice](Self::keep_twice), and begins with the number of its format.
    pub(super) fn read_twice<T: DeserializeOwned>(
        &self,
        names: [&str; 2],
        format: u8,
    ) -> Result<Note<T>, Error> {
        Ok(self.read_twice_with_hash(names, format)?.map(|(note, _)| note))
    }

    /// Also gives the hash with which the file begins.
    pub(super) fn read_twice_with_hash<T: DeserializeOwned>(
        &self,
        names: [&str; 2],
        format: u8,
    ) -> Result<Note<(T, Digest)>, Error> {
        let mut found = Note::Absent;
        for name in names {
            // Asked before and after, since a reader without the lock may see the note come or go.
            if !is_present(&self.own(name))? {
                continue;
            }
            let bytes = match self.bytes_of(name, u64::MAX) {
                Err(Error::NoteUnreadable(_)) => Vec::new(),
                bytes => bytes?,
            };
            match if_intact(&bytes) {
                Some((_, &[other, ..])) if other != format => {
                    return Err(Error::NewerInstall(self.root().into()));
                }
                Some((hash, [_, rest @ ..])) if let Ok(note) = postcard::from_bytes(rest) => {
                    return Ok(Note::Present((note, hash)));
                }
                _ if is_present(&self.own(name))? => found = Note::Unknown,
                _ => {}
            }
        }
        Ok(found)
    }

    /// Deletes a note, for good.
    pub(super) fn forget(&self, name: &str) -> Result<(), Error> {
        let path = self.own(name);
        self.remove(&path)?;
        self.sync(path.parent().unwrap_or(self.root()))
    }

    /// For a hint, whose loss costs only time. One that is damaged, or on a bad sector, counts as absent.
    pub(super) fn recall<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        match self.recall_vital(name) {
            Err(Error::NoteUnreadable(_)) => Ok(None),
            recalled => recalled,
        }
    }

    /// For a note without which the game could come to harm. The disk's error may be a passing one.
    pub(super) fn recall_vital<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        Ok(self.body_of(name)?.and_then(|body| postcard::from_bytes(&body).ok()))
    }

    /// What follows a note's hash, if it matches.
    pub(super) fn body_of(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let mut bytes = self.bytes_of(name, u64::MAX)?;
        let is_intact = if_intact(&bytes).is_some();
        bytes.drain(..bytes.len().min(size_of::<Digest>()));
        Ok(is_intact.then_some(bytes))
    }

    /// Whether a note begins with this hash, and so was written with those contents.
    pub(super) fn has_hash(&self, name: &str, hash: Digest) -> bool {
        self.bytes_of(name, hash.0.len() as u64).is_ok_and(|it| it == hash.0)
    }

    pub(super) fn bytes_of(&self, note: &str, len_max: u64) -> Result<Vec<u8>, Error> {
        let path = self.own(note);
        let read = || {
            let mut bytes = Vec::new();
            if let Some(file) = reading::open(&path)? {
                bytes.try_reserve_exact(file.metadata()?.len().min(len_max) as usize).ok();
                file.take(len_max).read_to_end(&mut bytes)?;
            }
            Ok(bytes)
        };
        reading::unless_damaged(read).to("read", &path)?.ok_or(Error::NoteUnreadable(path))
    }
}

/// For a note whose loss does less harm than an update that fails.
pub(super) fn unless_full(written: Result<(), Error>) -> Result<(), Error> {
    written.or_else(|error| if error.is_disk_full() { Ok(()) } else { Err(error) })
}

/// A note's hash and then its body, in one buffer, since a large game's record takes tens of megabytes.
pub(super) fn encode(note: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![0; size_of::<Digest>() + note_len(note) as usize];
    let (hash, body) = bytes.split_at_mut(size_of::<Digest>());
    postcard::to_slice(note, body).expect("a note is plain data");
    hash.copy_from_slice(&Digest::of(body).0);
    bytes
}

/// A note's hash and its body, if they agree.
fn if_intact(note: &[u8]) -> Option<(Digest, &[u8])> {
    let (hash, body) = note.split_first_chunk()?;
    (Digest::of(body).0 == *hash).then_some((Digest(*hash), body))
}

pub(super) fn note_len(note: &impl Serialize) -> u64 {
    postcard::serialize_with_flavor(note, postcard::ser_flavors::Size::default()).unwrap_or(0)
        as u64
}
