//! One game's memory on a server's disk: `games/GAME` and `games/GAME.spare` in the state folder, and `games/GAME` in
//! any spare folder. Any one of them is enough.

use std::collections::BTreeSet;
use std::path::PathBuf;

use patchswarm_trust::{Digest, GameId, LedgerError, Memory};

use super::KeeperSetup;
use super::boot_note::BootNote;
use crate::Error;
use crate::files::{self, FileContext, Readers};

const FOLDER: &str = "games";

#[derive(Debug)]
pub(super) struct Disk {
    paths: Vec<PathBuf>,
    note: Option<BootNote>,
    /// That of the last memory that was loaded or saved, or of no bytes.
    digest: Digest,
    /// Whether every copy has that memory.
    is_whole: bool,
    /// Whether there were copies at the start, and none could be read.
    is_lost: bool,
    /// Whether the last save has failed, so that the origin knows more than the disk.
    is_behind: bool,
}

/// The games of which these folders hold a memory.
pub(super) fn names(setup: &KeeperSetup) -> BTreeSet<GameId> {
    let folders = setup.spare.iter().chain([&setup.state]).map(|it| it.join(FOLDER));
    // What cannot be listed is looked for again by its name, once its game is known.
    let paths = folders.flat_map(|it| files::children(&it).unwrap_or_default());
    let name = |path: PathBuf| path.file_name()?.to_str()?.trim_end_matches(".spare").parse().ok();
    paths.filter_map(name).collect()
}

impl Disk {
    pub(super) fn new(setup: &KeeperSetup, name: GameId) -> Self {
        let path = |folder: &PathBuf| folder.join(FOLDER).join(name.to_string());
        let own = [path(&setup.state), files::with_suffix(&path(&setup.state), ".spare")];
        Self {
            paths: own.into_iter().chain(setup.spare.iter().map(path)).collect(),
            note: setup.origin.and_then(|origin| BootNote::find(origin, name, &setup.state)),
            digest: Digest::of(&[]),
            is_whole: true,
            is_lost: false,
            is_behind: false,
        }
    }

    /// All that the sound copies hold. Fails only for a later program's copy, which must not be overwritten.
    pub(super) fn load(&mut self) -> Result<Option<Memory>, Error> {
        let mut sound = Vec::<Memory>::new();
        for path in &self.paths {
            let read = files::persistently(|| files::read_own(path)).to("read", path);
            self.is_lost |= !matches!(read, Ok(None));
            match read.map(|bytes| bytes.map(|it| Memory::from_shared(&it.into()))) {
                Ok(None) => {}
                Ok(Some(Ok(memory))) => sound.push(memory),
                Ok(Some(Err(reason @ LedgerError::Newer))) => {
                    return Err(std::io::Error::other(reason)).to("read", path);
                }
                Ok(Some(Err(_))) => {
                    tracing::warn!(path = %path.display(), "this copy of the game's ledger is damaged");
                }
                Err(error) => tracing::warn!(%error, "a copy of the game's ledger cannot be read"),
            }
        }
        let Some(mut all) = sound.first().cloned() else { return Ok(None) };
        self.is_lost = false;
        sound[1..].iter().for_each(|it| all.merge(it));
        self.is_whole = sound.len() == self.paths.len() && sound.iter().all(|it| *it == all);
        self.digest = Digest::of(&all.to_bytes());
        Ok(Some(all))
    }

    /// Whether a copy no longer has the memory that was last saved.
    pub(super) fn has_rotted(&self) -> bool {
        let is_sound = |path| {
            files::read_own(path).is_ok_and(|it| Digest::of(&it.unwrap_or_default()) == self.digest)
        };
        !self.paths.iter().all(is_sound)
    }

    pub(super) fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub(super) fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Whether the origin was sure of what the disk holds, earlier in this boot.
    pub(super) fn was_sure(&self) -> bool {
        self.note.as_ref().is_some_and(|it| it.names(self.digest))
    }

    /// Once this succeeds, no power cut takes the memory, and no note speaks for an earlier one. Nor does one once
    /// this has failed, since the origin has acted on what the disk lacks.
    pub(super) fn save(&mut self, memory: &Memory, is_sure: bool) -> Result<(), Error> {
        let bytes = memory.to_bytes();
        let digest = Digest::of(&bytes);
        self.note(&[if self.is_behind { digest } else { self.digest }, digest], is_sure).ok();
        let write = |path: &PathBuf| {
            files::create_folder(files::folder_of(path))?;
            files::write_durably(path, &bytes, Readers::Anyone)
        };
        // One full disk must not keep it from the others.
        let written = self.paths.iter().map(write).fold(Ok(()), Result::and);
        self.is_behind = written.is_err();
        written.inspect_err(|_| _ = self.note(&[digest], is_sure))?;
        self.digest = digest;
        self.note_what_is_saved(is_sure)
    }

    pub(super) fn note_what_is_saved(&self, is_sure: bool) -> Result<(), Error> {
        self.note(&[self.digest], is_sure)
    }

    fn note(&self, digests: &[Digest], is_sure: bool) -> Result<(), Error> {
        self.note.iter().try_for_each(|it| it.write(if is_sure { digests } else { &[] }))
    }
}
