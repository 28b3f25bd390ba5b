//! The peer's one copy of the patch, and when it may be written, renamed or called saved.
//!
//! # Saving
//!
//! `OUTPUT.partial` is synced every minute. At the end it is hashed again, synced and renamed, once whoever is in
//! reach has had its say on a withdrawal. An early hash counts only if it is recent, and nobody else has written to
//! the file since. A lingering player stops serving a part of its saved patch that has changed, and never writes there.
//!
//! # Corruption or an edit
//!
//! The state folder notes a matching file's length, modification time and inode number. Corruption changes none of
//! them. If any has changed, somebody has edited the file, and only `--repair` overwrites it. An edit that puts
//! the time back looks like corruption, so whatever an automatic repair overwrites is first set aside. Without room
//! for that copy, `get` fails and a server waits.
//!
//! # Repairing
//!
//! A repair gathers its blocks in the state folder, and writes a generation only once it matches its hash. So
//! each generation of the file is either as it was or true, whatever neighbours send.
//!
//! | if | then |
//! | --- | --- |
//! | a server's copy is read-only, or its disk is full | It warns, serves a limited number of repaired generations from the state folder, and keeps trying. |
//! | the state folder's disk is nearly full | Blocks wait in memory, and a restart loses them. |
//! | a damaged part can be read again, as after an outage | It is served again, and nothing is written. |
//! | an output is a link, another user's or read-only, or `--repair` would change a hard link to it | It stays as it is, and that is an error. |
//!
//! During a repair, `OUTPUT.repairing` says that `OUTPUT.partial` may hold the player's own files. `--repair` keeps
//! nothing of what it overwrites, so it first asks whether the patch is withdrawn.
//!
//! In a folder, unlisted files are ignored and kept. A link at a listed path is an edit, and is never followed.

mod aside;
mod careful;
mod download;
mod early;
mod file;
mod folder;
mod lent;
mod mapped;
mod names;
mod objects;
mod open;
mod open_files;
mod page_file;
mod patient;
mod repair;
mod saving;
mod scan;
mod sectors;
mod selected;
mod shared_record;
mod source;
mod spool;
mod storage;
#[cfg(all(test, unix))]
mod tests;
mod volume;
mod write_back;

use std::sync::Arc;

use patchswarm_protocol::store::{Disk, Home, Store};
use patchswarm_trust::{Identity, Layout, Manifest};

pub(crate) use aside::Aside;
pub(crate) use download::Download;
pub use names::cancel_download;
pub(crate) use objects::ObjectDownload;
pub use objects::PARTIAL;
pub(crate) use page_file::PageFile;
pub(crate) use saving::{Clear, Found, Verified};
pub(crate) use scan::GiveUp;
pub use selected::Selected;
pub(crate) use source::Source;
pub(crate) use spool::Gathered;
pub(crate) use storage::Storage;
pub use storage::ensure_room;
use write_back::WriteBack;

use crate::EarlyReads;

/// Of the blocks that await a key, so many bytes stay in memory, unless a generation is as large. Decoding and uploads
/// then need all that a fast player may use. `journal/fewer-passes-over-a-payload.md` has the figures.
const RECENT_BYTES: usize = 8 << 20;

/// The file or folder, and the store that works on it.
#[derive(Clone)]
pub(crate) struct Patch {
    pub(crate) file: Arc<dyn Storage>,
    pub(crate) store: Arc<Store>,
    /// How a store that has further releases reaches this one.
    pub(crate) home: Home,
    pub(crate) layout: Layout,
    /// Present if only some generations are wanted.
    pub(crate) selected: Option<Selected>,
    pub(crate) aside: Arc<Aside>,
    /// Its parts are the generations.
    pub(crate) early: Arc<EarlyReads>,
}

/// What one go at saving came to.
#[derive(Debug)]
pub(crate) enum Attempt {
    /// A player's output is in place, verified and synced.
    Saved(Verified),
    /// An origin's or a seeder's file is whole and synced.
    Matched,
    /// These generations do not match.
    Damaged(Vec<u32>),
    /// It was called off.
    Abandoned,
}

/// The rules for the file, which depend on whose it is.
#[derive(Clone)]
pub(crate) enum Custody {
    Download(Arc<Download>),
    Objects(Arc<ObjectDownload>),
    Source(Arc<Source>),
}

impl Patch {
    /// The store reaches `file` through `disk`.
    fn new(
        file: Arc<dyn Storage>,
        disk: Arc<dyn Disk>,
        labels: Option<Arc<dyn Disk>>,
        aside: Arc<Aside>,
        manifest: &Manifest,
        identity: &Identity,
    ) -> Self {
        let shared = Arc::new(manifest.clone());
        let layout = manifest.layout();
        let early = Arc::new(EarlyReads::new(
            (0..layout.generations()).map(|it| layout.file_len(it) as u64),
        ));
        let disk = Arc::new(early::Voiding { disk, early: early.clone(), layout: layout.clone() });
        let disk = Arc::new(WriteBack::new(Arc::new(patient::Patient(disk))));
        let home = Home { release: manifest.id(), disk: disk.clone(), labels: labels.clone() };
        let recent = if layout.stride() < RECENT_BYTES as u64 { RECENT_BYTES } else { 0 };
        let mut store =
            Store::new(shared, identity.clone(), disk, &mut rand::rng()).with_recent_blocks(recent);
        if let Some(labels) = labels {
            store = store.with_labels(labels);
        }
        Self {
            file,
            store: Arc::new(store),
            home,
            layout: manifest.layout().clone(),
            selected: None,
            aside,
            early,
        }
    }

    /// The bytes of the generations that are wanted.
    pub(crate) fn wanted_bytes(&self) -> u64 {
        self.selected.as_ref().map_or(self.layout.size(), |selected| selected.size(&self.layout))
    }

    /// Those that a save must find on the disk.
    fn wanted_generations(&self) -> Arc<[u32]> {
        let all = || (0..self.layout.generations()).collect();
        self.selected.as_ref().map_or_else(all, Selected::unapplied)
    }
}

impl Custody {
    pub(crate) fn rotten_at_start(&self) -> &[u32] {
        match self {
            Self::Source(source) => &source.rotten_at_start,
            Self::Download(download) => &download.rotten_at_start,
            Self::Objects(_) => &[],
        }
    }

    pub(crate) fn patch(&self) -> &Patch {
        match self {
            Self::Download(download) => &download.patch,
            Self::Objects(download) => &download.patch,
            Self::Source(source) => &source.patch,
        }
    }
}

/// The patch's size, with the room that the last generation's slots take past its end.
fn working_len(layout: &Layout) -> u64 {
    let last = layout.generations().checked_sub(1);
    last.map_or(0, |last| layout.offset(last) + layout.padded_len(last) as u64)
}
