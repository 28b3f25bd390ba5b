//! The generations that an update fetches, and the file in which they wait to be applied.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

pub(crate) use patchswarm_runtime::Cleared;
use patchswarm_runtime::files::FileContext;
use patchswarm_trust::{Manifest, PatchId};
use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::pace::Pace;
use super::plan::{Plan, bytes_of};
use super::reading::{self, Patience, is_present};
use super::step::{Body, Step};
use crate::Error;
use crate::format::Payload;

const FOLDER: &str = "download";
const NOTE: &str = "download/selection";
const FILE: &str = "download/payload";
const PARTIAL: &str = "download/payload.partial";

/// Which generations the file holds, end to end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Download {
    patch: PatchId,
    /// The payload's place in the index.
    pub(crate) payload: usize,
    /// Rising.
    pub(crate) generations: Vec<u32>,
    generation_len: u64,
}

/// Where the generations come from: the swarm, or in tests a local file.
pub(crate) trait Supply {
    /// Starts fetching to `output`, or resumes. Any earlier fetch has been ended.
    fn start(&mut self, download: &Download, output: &Path) -> Result<(), Error>;

    /// What has come since the last call. It may wait a moment first if `is_idle`.
    fn news(&mut self, is_idle: bool) -> Result<News, Error>;

    /// Reads from a generation that has come, at an offset in `output`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The publisher's reason, if the release is known to have been withdrawn.
    fn withdrawal(&self) -> Result<Option<String>, Error>;

    /// Waits for a yes: that the release is not withdrawn at this moment. Fails if it is.
    fn clearance(&mut self) -> Result<Cleared, Error>;

    /// Stops fetching and serving, and lets go of `output`.
    fn end(&mut self);
}

#[derive(Default)]
pub(crate) struct News {
    pub(crate) decoded: Vec<u32>,
    /// All of it is verified and synced, under the name `output`.
    pub(crate) is_saved: bool,
}

impl Download {
    #[cfg(test)]
    pub(crate) fn empty(manifest: &Manifest) -> Self {
        Self { patch: manifest.id(), payload: 0, generations: Vec::new(), generation_len: 1 }
    }

    /// What an earlier run began, if that covers the plan. Its file is then resumed, though the plan
    /// has shrunk by the pieces that were staged.
    pub(super) fn for_plan(disk: &Disk, manifest: &Manifest, plan: &Plan) -> Result<Self, Error> {
        let covers = |earlier: &Self| {
            plan.generations.iter().all(|it| earlier.generations.binary_search(it).is_ok())
        };
        Ok(Self::begun(disk, manifest)?.filter(covers).unwrap_or_else(|| Self {
            patch: manifest.id(),
            payload: plan.payload,
            generations: plan.generations.iter().copied().collect(),
            generation_len: manifest.layout().stride(),
        }))
    }

    /// All of the payload at this place in the index.
    pub(super) fn of_payload(manifest: &Manifest, place: usize, payload: &Payload) -> Self {
        let (layout, bytes) = (manifest.layout(), payload.offset..payload.offset + payload.size());
        let generations = Body { bytes, made: 0 }.generations(layout).collect();
        Self { patch: manifest.id(), payload: place, generations, generation_len: layout.stride() }
    }

    pub(super) fn begun(disk: &Disk, manifest: &Manifest) -> Result<Option<Self>, Error> {
        Ok(disk.recall::<Self>(NOTE)?.filter(|earlier| earlier.is_of(manifest)))
    }

    /// A note that was planted may name this patch, and generations that it does not have.
    fn is_of(&self, manifest: &Manifest) -> bool {
        let layout = manifest.layout();
        self.patch == manifest.id()
            && self.generation_len == layout.stride()
            && self.generations.is_sorted_by(|a, b| a < b)
            && self.generations.iter().all(|&it| layout.offset(it) < layout.size())
    }

    pub(super) fn size(&self, manifest: &Manifest) -> u64 {
        bytes_of(&self.generations.iter().copied().collect::<BTreeSet<_>>(), manifest.layout())
    }

    /// The disk that a download has taken. It is used again, or else freed before the next.
    pub(super) fn bytes_held(disk: &Disk) -> Result<u64, Error> {
        Ok(reading::bytes_held(&disk.own(FILE))? + reading::bytes_held(&disk.own(PARTIAL))?)
    }

    /// Those that have come. An unfinished file is hashed to tell.
    pub(super) fn generations_held(
        self,
        disk: &Disk,
        manifest: &Manifest,
        pace: &Pace,
    ) -> Result<Vec<u32>, Error> {
        if is_present(&disk.own(FILE))? {
            return Ok(self.generations);
        }
        let (partial, mut held) = (disk.place(&disk.own(PARTIAL)), Vec::new());
        for (place, &generation) in (0..).zip(&self.generations) {
            pace.go_on()?;
            let mut bytes = vec![0; manifest.layout().file_len(generation)];
            let offset = place * self.generation_len;
            reading::read_from(&partial, offset, &mut bytes).to("read", &partial)?;
            held.extend(manifest.matches(generation, &bytes).then_some(generation));
        }
        Ok(held)
    }

    /// Whether offsets into it can be worked out.
    pub(super) fn is_bounded(&self) -> bool {
        (1..=u32::MAX.into()).contains(&self.generation_len)
    }

    pub(crate) fn file(disk: &Disk) -> PathBuf {
        disk.own(FILE)
    }

    /// Makes way for this download, unless it is the one that is there.
    pub(super) fn prepare(&self, disk: &Disk, manifest: &Manifest) -> Result<(), Error> {
        let earlier = Self::begun(disk, manifest)?;
        if earlier.as_ref() == Some(self) {
            return Ok(());
        }
        let moves = earlier.map(|earlier| self.places_after(&earlier)).unwrap_or_default();
        if moves.is_empty() {
            Self::discard(disk)?;
            disk.make_own_folder(&disk.own(FOLDER))?;
        } else {
            self.carry_over(disk, &moves, self.size(manifest))?;
        }
        disk.keep(NOTE, self)
    }

    /// The old and the new place of each generation that both have.
    fn places_after(&self, earlier: &Self) -> Vec<(u64, u64)> {
        let places = |(to, generation)| {
            Some((earlier.generations.binary_search(generation).ok()? as u64, to))
        };
        (0..).zip(&self.generations).filter_map(places).collect()
    }

    /// Moves what an earlier plan fetched to where this one wants it, within the one file. The peer
    /// hashes whatever it finds there, so a crash on the way costs only fetching some of it again.
    fn carry_over(&self, disk: &Disk, moves: &[(u64, u64)], len: u64) -> Result<(), Error> {
        let (saved, partial) = (disk.own(FILE), disk.own(PARTIAL));
        if is_present(&saved)? {
            disk.remove(&partial)?;
            disk.rename(&saved, &partial)?;
        }
        let Some(found) = reading::metadata(&partial)? else { return Ok(()) };
        let file = disk.open(&partial, found.len().max(len))?;
        // In this order, no generation is overwritten before it has moved.
        let down = moves.iter().filter(|(from, to)| to < from);
        let up = moves.iter().rev().filter(|(from, to)| to > from);
        let mut bytes = vec![0; self.generation_len as usize];
        for (from, to) in down.chain(up) {
            reading::read_at(&file, from * self.generation_len, &mut bytes).to("read", &partial)?;
            disk.write((&file, &partial), to * self.generation_len, &bytes)?;
        }
        disk.open(&partial, len)?;
        disk.sync(&partial)
    }

    pub(super) fn discard(disk: &Disk) -> Result<(), Error> {
        disk.remove_own(&disk.own(FOLDER))
    }

    /// The step's segment, or nothing if it has none.
    pub(super) fn read(
        &self,
        disk: &Disk,
        step: &Step,
        read: impl FnOnce(u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<Vec<u8>, Error> {
        let Some(body) = &step.body else { return Ok(Vec::new()) };
        let (start, stride) = (body.bytes.start, self.generation_len);
        let place = self.generations.partition_point(|&it| u64::from(it) < start / stride);
        let mut bytes = vec![0; (body.bytes.end - start) as usize];
        read(place as u64 * stride + start % stride, &mut bytes).to("read", &Self::file(disk))?;
        Ok(bytes)
    }

    /// The same, from the saved file. If that has gone, the step fails its hash.
    pub(super) fn read_saved(
        &self,
        disk: &Disk,
        step: &Step,
        patience: &mut Patience,
    ) -> Result<Vec<u8>, Error> {
        self.read(disk, step, |offset, bytes| {
            patience.insist(|| reading::read_from(&disk.place(&Self::file(disk)), offset, bytes))
        })
    }
}
