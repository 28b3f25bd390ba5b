//! A game's memory and a patch's statements, as a state folder keeps them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_trust::{Manifest, Memory, PatchId, Relation, Statement};

use super::State;
use crate::files::{self, FileContext, Place, Readers};
use crate::{Error, platform};

/// The extensions of a memory's two files.
const MEMORY: [&str; 2] = ["memory", "memory-spare"];

/// The manifest under the memory and the statements that a state folder has kept, besides its own. A
/// damaged file counts as none, but one that cannot be read may hold a withdrawal, unless its twin is sound.
pub fn amended_manifest(state: &Path, manifest: &Manifest) -> Result<Manifest, Error> {
    amended(&Place::named_folder(state), manifest)
}

/// Keeps a withdrawal that came with the manifest, from a file or a URL that the next run may not
/// find. For whoever ends because of it, and starts no peer that would keep it.
pub fn remember_withdrawal(state: impl Into<Place>, manifest: &Manifest) {
    let keep = || {
        let state = State::open(state, manifest)?;
        state.keep_statements(&state.amended_manifest()?)
    };
    if manifest.withdrawal().is_some()
        && let Err(error) = keep()
    {
        tracing::warn!(%error, "the publisher's statement was not saved");
    }
}

impl State {
    pub(crate) fn amended_manifest(&self) -> Result<Manifest, Error> {
        amended(&self.folder, &self.manifest)
    }

    /// Once this returns, no power cut takes them.
    pub(crate) fn keep_statements(&self, manifest: &Manifest) -> Result<(), Error> {
        let folder = &self.folder;
        let memory = manifest.memory().filter(|it| it.ledger().is_some());
        let keep = |it: &Memory| {
            keep_twice(memory_paths(folder, &it.game().id().to_string()), &it.to_bytes())
        };
        let kept = memory.map_or(Ok(()), keep);
        self.keep_statements_alone(manifest).and(kept)
    }

    /// The same without the game's memory.
    pub(crate) fn keep_statements_alone(&self, manifest: &Manifest) -> Result<(), Error> {
        // A file with none would read as a damaged one.
        if manifest.statements().next().is_none() {
            return Ok(());
        }
        keep_twice(paths(&self.folder, manifest.id()), &Statement::to_file(manifest.statements()))
    }

    /// Whether this folder's file is the one that lies beside that `place`.
    pub(crate) fn keeps_statements_at(&self, place: &Path) -> bool {
        *self.folder.join(self.manifest.id().to_string()) == *place
    }
}

fn keep_twice(paths: [Place; 2], file: &[u8]) -> Result<(), Error> {
    paths.iter().try_for_each(|path| files::write_durably(path, file, Readers::Anyone))
}

fn amended(state: &Place, manifest: &Manifest) -> Result<Manifest, Error> {
    let manifest = &remembered(state, manifest)?;
    let statements = match paths(state, manifest.id()).map(|path| read(&path)) {
        // Both are synced before anything is confirmed, so either can stand for the other.
        [Ok(sound), Err(Error::File { reason, .. })]
        | [Err(Error::File { reason, .. }), Ok(sound)]
            if platform::is_unreadable(&reason)
                && !sound.is_empty()
                && sound.iter().all(|it| manifest.is_signed(it)) =>
        {
            sound
        }
        [first, spare] => [first?, spare?].concat(),
    };
    Ok(with_kept_withdrawal(manifest, &statements).amended_by_any(&statements))
}

/// A withdrawal that was kept while its signer owned the game holds after a handover too. Before ledgers, only
/// the patch's own file had it.
fn with_kept_withdrawal(manifest: &Manifest, kept: &[Statement]) -> Manifest {
    let withdrawal = kept.iter().find(|it| it.withdraws(manifest.id(), manifest.publisher()));
    let Some((withdrawal, mut memory)) = withdrawal.zip(manifest.memory().cloned()) else {
        return manifest.clone();
    };
    memory.keep_withdrawal(manifest.id(), withdrawal);
    manifest.with_memory(&memory)
}

/// A release from before ledgers may not know its game's id, so every memory in the folder is tried.
fn remembered(state: &Place, manifest: &Manifest) -> Result<Manifest, Error> {
    let is_memory =
        |it: &&PathBuf| it.extension().is_some_and(|it| MEMORY.iter().any(|kind| it == *kind));
    // Whatever is wrong with the folder, the reading of the statements says so.
    let files = files::children(state).unwrap_or_default();
    let games = BTreeSet::from_iter(
        files.iter().filter(is_memory).filter_map(|it| it.file_stem()?.to_str()),
    );
    let mut manifest = manifest.clone();
    for game in games {
        let mut twins = match memory_paths(state, game).map(|path| read_bytes(&path)) {
            [Err(error), Err(_)] => return Err(error),
            twins => Vec::from_iter(twins.into_iter().flatten()),
        };
        twins.dedup();
        let memories = twins.into_iter().filter_map(|it| Memory::from_shared(&it.into()).ok());
        manifest = memories.fold(manifest, |manifest, kept| with_kept(&manifest, &kept));
    }
    Ok(manifest)
}

/// At a fork the manifest's side stays: its owner may have had that confirmed since the peer last ran.
fn with_kept(manifest: &Manifest, kept: &Memory) -> Manifest {
    let is_its_game =
        manifest.game().is_some() || kept.ledger().is_some_and(|it| it.mentions(manifest.id()));
    let merged = if is_its_game { manifest.with_memory(kept) } else { manifest.clone() };
    match manifest.ledger().filter(|it| kept.relation_of(it) == Relation::Forked) {
        Some(ledger) => merged.with_confirmed_ledger(ledger).0,
        None => merged,
    }
}

fn read(path: &Place) -> Result<Vec<Statement>, Error> {
    Ok(Statement::from_file(&read_bytes(path)?).unwrap_or_default())
}

fn read_bytes(path: &Place) -> Result<Vec<u8>, Error> {
    Ok(files::persistently(|| files::read_own(path)).to("read", path)?.unwrap_or_default())
}

/// Named for their game, so that each release finds what an earlier one has learnt.
fn memory_paths(state: &Place, game: &str) -> [Place; 2] {
    MEMORY.map(|kind| state.join(format!("{game}.{kind}")))
}

/// Named for their patch, so that a withdrawal outlasts the folder's use for another. There are two,
/// since a lone origin could not learn of it again after rot.
fn paths(state: &Place, patch: PatchId) -> [Place; 2] {
    ["statement", "statement-spare"].map(|kind| state.join(format!("{patch}.{kind}")))
}
