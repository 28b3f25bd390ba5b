//! The generations that an update fetches, and the file in which they wait to be applied.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{FileContext, with_suffix};
use patchswarm_trust::{Manifest, PatchId};
use serde::{Deserialize, Serialize};

use super::disk::{Disk, read_at};
use super::plan::{Plan, bytes_of};
use super::step::{Body, Step};
use crate::Error;
use crate::format::Payload;

const FOLDER: &str = "download";
const NOTE: &str = "download/selection";
const FILE: &str = "download/payload";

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
            generation_len: manifest.layout().offset(1),
        }))
    }

    /// All of the payload at this place in the index.
    pub(super) fn of_payload(manifest: &Manifest, place: usize, payload: &Payload) -> Self {
        let (layout, bytes) = (manifest.layout(), payload.offset..payload.offset + payload.size());
        let generations = Body { bytes, made: 0 }.generations(layout).collect();
        Self { patch: manifest.id(), payload: place, generations, generation_len: layout.offset(1) }
    }

    pub(super) fn begun(disk: &Disk, manifest: &Manifest) -> Result<Option<Self>, Error> {
        Ok(disk.recall::<Self>(NOTE)?.filter(|earlier| earlier.patch == manifest.id()))
    }

    pub(super) fn size(&self, manifest: &Manifest) -> u64 {
        bytes_of(&self.generations.iter().copied().collect::<BTreeSet<_>>(), manifest.layout())
    }

    /// The disk that a download has taken. It is used again, or else freed before the next.
    pub(super) fn bytes_held(disk: &Disk) -> u64 {
        let names = [Self::file(disk), with_suffix(&Self::file(disk), ".partial")];
        names.iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum()
    }

    pub(crate) fn file(disk: &Disk) -> PathBuf {
        disk.own(FILE)
    }

    /// Makes way for this download, unless it is the one that is there.
    pub(super) fn prepare(&self, disk: &Disk) -> Result<(), Error> {
        if disk.recall::<Self>(NOTE)?.as_ref() != Some(self) {
            Self::discard(disk)?;
            disk.make_folder(&disk.own(FOLDER))?;
            disk.keep(NOTE, self)?;
        }
        Ok(())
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
    pub(super) fn read_saved(&self, disk: &Disk, step: &Step) -> Result<Vec<u8>, Error> {
        self.read(disk, step, |offset, bytes| {
            File::open(Self::file(disk)).iter().try_for_each(|file| read_at(file, offset, bytes))
        })
    }
}
