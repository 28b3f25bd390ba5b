//! The generations that an update fetches, and the folder of objects in which they wait to be applied.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZero;
use std::path::{Path, PathBuf};

pub(crate) use patchswarm_runtime::Cleared;
use patchswarm_runtime::PARTIAL;
use patchswarm_runtime::files::{FileContext, with_suffix};
use patchswarm_trust::{Manifest, Object, PatchId};
use serde::{Deserialize, Serialize};

use super::disk::{Disk, OBJECTS};
use super::pace::Pace;
use super::profile::Reserved;
use super::reading::{self, Patience, is_folder, zeroed};
use super::step::{Body, Step};
use crate::Error;

pub(super) const FOLDER: &str = "download";
pub(super) const NOTE: &str = "download/selection";
/// Earlier releases of patchswarm kept the generations end to end in this file.
pub(super) const PACKED: &str = "download/payload";

/// Which generations are fetched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Download {
    pub(super) patch: PatchId,
    /// The payload's place in the index.
    pub(crate) payload: usize,
    /// Rising.
    pub(crate) generations: Vec<u32>,
    generation_len: u64,
    /// One for each generation. Empty if they lie in [`PACKED`].
    #[serde(skip)]
    pub(super) objects: Vec<Object>,
    /// If the disk cannot hold them all, how many it can. Each is then deleted once it is applied.
    #[serde(skip)]
    pub(crate) held_max: Option<NonZero<u32>>,
}

/// Where the generations come from: the swarm, or in tests a local file.
pub(crate) trait Supply {
    /// Starts fetching to `output`, or resumes. Any earlier fetch has been ended.
    fn start(&mut self, download: &Download, output: &Path) -> Result<(), Error>;

    /// Whether it has saved all of this for a pre-load, and still serves that.
    fn has_preloaded(&self, _download: &Download) -> bool {
        false
    }

    /// What has come since the last call. It may wait a moment first if `is_idle`.
    fn news(&mut self, is_idle: bool) -> Result<News, Error>;

    /// Whether web mirrors offer all of these generations.
    fn is_on_mirrors(&self, generations: &[u32]) -> bool {
        generations.is_empty()
    }

    /// Reads within a generation that has come, at an offset of the patch.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Nothing will read this generation again.
    fn applied(&mut self, generation: u32);

    /// The publisher's reason, if the release is known to have been withdrawn.
    fn withdrawal(&self) -> Result<Option<String>, Error>;

    /// Waits for a confirmation that the release is not withdrawn at this moment. Fails if it is.
    fn clearance(&mut self) -> Result<Cleared, Error>;

    /// The same, but it gives up once nobody has answered in the usual time.
    fn prompt_clearance(&mut self) -> Result<Cleared, Error> {
        self.clearance()
    }

    /// For a game that seems up to date. Fails if an origin in reach knows better, and needs none.
    fn ensure_current(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// The objects of earlier fetches whose files it still needs, since blocks in them await a verdict.
    fn unfinished(&self) -> Vec<Object> {
        Vec::new()
    }

    /// Stops fetching and serving, and lets go of `output`.
    fn end(&mut self);

    /// The same before a [`start`](Self::start), where the disk has room to spare. It may go on trading meanwhile, and the
    /// next fetch also serves the `kept` generations.
    fn carry_on(&mut self, _kept: &[u32]) {
        self.end();
    }
}

#[derive(Default)]
pub(crate) struct News {
    pub(crate) decoded: Vec<u32>,
    /// All of it is verified and synced, each object under its own name.
    pub(crate) is_saved: bool,
    /// For a long while none of the rest has come, though the origins are heard. These generations are on offer.
    pub(crate) offered_instead: Option<Vec<u32>>,
}

impl Download {
    pub(crate) fn empty(manifest: &Manifest) -> Self {
        Self::new(manifest, 0, Vec::new())
    }

    pub(super) fn new(manifest: &Manifest, payload: usize, generations: Vec<u32>) -> Self {
        let objects = generations.iter().filter_map(|&it| manifest.object(it)).collect();
        let (patch, generation_len) = (manifest.id(), manifest.layout().stride());
        Self { patch, payload, generations, generation_len, objects, held_max: None }
    }

    pub(super) fn begun(disk: &Disk, manifest: &Manifest) -> Result<Option<Self>, Error> {
        let noted = disk.recall::<Self>(NOTE)?.filter(|earlier| earlier.is_of(manifest));
        Ok(noted.map(|noted| Self::new(manifest, noted.payload, noted.generations)))
    }

    /// What an earlier run fetched for this release, and did not clear away.
    pub(crate) fn leftover(disk: &Disk, manifest: &Manifest) -> Result<Option<Self>, Error> {
        let Some(begun) = Self::begun(disk, manifest)? else { return Ok(None) };
        Ok((begun.bytes_here(disk)? > 0).then_some(begun))
    }

    /// A note that was planted may name this patch, and generations that it does not have.
    fn is_of(&self, manifest: &Manifest) -> bool {
        let layout = manifest.layout();
        self.patch == manifest.id()
            && self.generation_len == layout.stride()
            && self.generations.is_sorted_by(|a, b| a < b)
            && self.generations.iter().all(|&it| it < layout.generations())
    }

    pub(super) fn size(&self) -> u64 {
        self.objects.iter().map(|object| u64::from(object.len)).sum()
    }

    /// The disk that earlier downloads have taken, which is used again or freed, and what a pre-load has brought
    /// of this one.
    pub(super) fn bytes_here(&self, disk: &Disk) -> Result<u64, Error> {
        let others = &reserved(disk)? - &names(disk, self.objects.iter().copied());
        files_held(disk)?.difference(&others).map(|path| reading::bytes_held(path)).sum()
    }

    pub(super) fn bytes_of_its_own(&self, disk: &Disk) -> Result<u64, Error> {
        Self::bytes_of(disk, self.objects.iter().copied())
    }

    /// An unfinished object has its room already.
    pub(super) fn bytes_to_come(&self, disk: &Disk) -> Result<u64, Error> {
        Ok(self.size().saturating_sub(self.bytes_of_its_own(disk)?))
    }

    /// Whether each object lies under its own name.
    pub(super) fn is_all_here(&self, disk: &Disk) -> Result<bool, Error> {
        let found = files_held(disk)?;
        Ok(self.objects.iter().all(|&it| found.contains(&Self::path_of(disk, it))))
    }

    /// Those of this release that have come, for it or for another. Partial ones are hashed to tell, and one that
    /// a disk has cut short does not count.
    pub(super) fn generations_held(
        disk: &Disk,
        manifest: &Manifest,
        pace: &Pace,
    ) -> Result<Vec<u32>, Error> {
        let (found, mut held) = (files_held(disk)?, Vec::new());
        for (generation, object) in (0..).zip(manifest.objects()) {
            pace.go_on()?;
            let path = Self::path_of(disk, object);
            let partial = disk.place(&with_suffix(&path, PARTIAL));
            let has_its_len = |it: std::fs::Metadata| it.len() == u64::from(object.len);
            let mut is_whole =
                found.contains(&path) && reading::metadata(&path)?.is_some_and(has_its_len);
            if found.contains(&*partial) {
                let mut bytes = vec![0; object.len as usize];
                reading::read_from(&partial, 0, &mut bytes).to("read", &partial)?;
                is_whole = manifest.matches(generation, &bytes);
            }
            held.extend(is_whole.then_some(generation));
        }
        Ok(held)
    }

    /// Deletes the objects of which only a part has come, if the last run was short of disk and so left no
    /// note. The next peer would not count them, and would begin others beside them. A pre-load leaves no
    /// such note either, and its objects stay.
    pub(super) fn drop_unfinished(
        disk: &Disk,
        manifest: &Manifest,
        pace: &Pace,
    ) -> Result<(), Error> {
        if reading::is_present(&disk.own(NOTE))? {
            return Ok(());
        }
        let found = unreserved(disk)?;
        if found.is_empty() {
            return Ok(());
        }
        let held = Self::generations_held(disk, manifest, pace)?;
        let lacking =
            (0..).zip(manifest.objects()).filter(|(it, _)| held.binary_search(it).is_err());
        let partial = lacking.map(|(_, object)| with_suffix(&Self::path_of(disk, object), PARTIAL));
        partial.filter(|it| found.contains(it)).try_for_each(|it| disk.remove_own(&it))
    }

    /// Whether offsets into it can be worked out.
    pub(super) fn is_bounded(&self) -> bool {
        (1..=u32::MAX.into()).contains(&self.generation_len)
    }

    pub(crate) fn folder(disk: &Disk) -> PathBuf {
        disk.own(OBJECTS)
    }

    pub(super) fn path_of(disk: &Disk, object: Object) -> PathBuf {
        disk.own(&format!("{OBJECTS}/{}", object.path()))
    }

    /// Whether [`prepare`](Self::prepare) would delete nothing that this release has a use for.
    pub(super) fn spares_all(&self, disk: &Disk, manifest: &Manifest) -> Result<bool, Error> {
        Ok(self.surplus(disk)?.is_disjoint(&names(disk, manifest.objects())))
    }

    /// Makes way for this download. Whatever it shares with an earlier one stays, and so do the `kept` generations.
    /// What the `supply` has yet to judge goes only with the rest of the download.
    pub(super) fn prepare(
        &self,
        disk: &Disk,
        manifest: &Manifest,
        kept: &[u32],
        supply: &dyn Supply,
    ) -> Result<(), Error> {
        if Self::begun(disk, manifest)?.as_ref() == Some(self) {
            return Ok(());
        }
        // A short disk has been [drained](super::room) of all that may go.
        if self.held_max.is_none() {
            // Listed first, since the supply may go on beginning objects.
            let surplus = self.surplus(disk)?;
            let kept = kept.iter().filter_map(|&it| manifest.object(it));
            let kept = names(disk, kept.chain(supply.unfinished()));
            surplus.difference(&kept).try_for_each(|path| disk.remove_own(path))?;
        }
        disk.make_own_folder(&disk.own(FOLDER))?;
        // The next run must not fetch again what this one has applied and deleted.
        if self.held_max.is_some() { disk.forget(NOTE) } else { disk.keep(NOTE, self) }
    }

    /// Deletes what is no longer reserved once `reserve` has run, but for the `spared`. An update's download stays.
    pub(super) fn after_reserving<T>(
        disk: &Disk,
        spared: impl IntoIterator<Item = Object>,
        reserve: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let earlier = &files_held(disk)? & &reserved(disk)?;
        let outcome = reserve()?;
        let ended = &(&earlier - &reserved(disk)?) - &names(disk, spared.into_iter());
        if !ended.is_empty() {
            delete(disk, ended)?;
        }
        Ok(outcome)
    }

    pub(super) fn bytes_of(
        disk: &Disk,
        objects: impl Iterator<Item = Object>,
    ) -> Result<u64, Error> {
        names(disk, objects).iter().map(|path| reading::bytes_held(path)).sum()
    }

    /// Deletes these of a release's objects, even if they are reserved. Says whether any was here.
    pub(super) fn free(
        disk: &Disk,
        manifest: &Manifest,
        generations: impl IntoIterator<Item = u32>,
    ) -> Result<bool, Error> {
        let mut had_any = false;
        for path in names(disk, generations.into_iter().filter_map(|it| manifest.object(it))) {
            if reading::is_present(&path)? {
                // The next run must not fetch them again.
                if !std::mem::replace(&mut had_any, true) && reading::is_present(&disk.own(NOTE))? {
                    disk.forget(NOTE)?;
                }
                disk.remove_own(&path)?;
            }
        }
        Ok(had_any)
    }

    pub(super) fn delete_all_else(&self, disk: &Disk) -> Result<(), Error> {
        delete(disk, self.surplus(disk)?)
    }

    pub(super) fn bytes_of_all_else(&self, disk: &Disk) -> Result<u64, Error> {
        self.surplus(disk)?.iter().map(|path| reading::bytes_held(path)).sum()
    }

    fn surplus(&self, disk: &Disk) -> Result<BTreeSet<PathBuf>, Error> {
        Ok(&unreserved(disk)? - &names(disk, self.objects.iter().copied()))
    }

    pub(super) fn discard(disk: &Disk) -> Result<(), Error> {
        match reserved(disk)?.is_empty() || !is_folder(&disk.own(FOLDER))? {
            true => disk.remove_own(&disk.own(FOLDER)),
            false => delete(disk, unreserved(disk)?),
        }
    }

    /// Fills `buffer` with the step's segment, if it has one. `read` is given offsets of the patch, and
    /// never a range that crosses the end of a generation.
    pub(super) fn read(
        &self,
        disk: &Disk,
        step: &Step,
        buffer: &mut Vec<u8>,
        mut read: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
    ) -> Result<(), Error> {
        let Some(Body { bytes: range, .. }) = &step.body else { return Ok(()) };
        let (bytes, mut at) = (zeroed(buffer, (range.end - range.start) as usize), range.start);
        while at < range.end {
            let len = (self.generation_len - at % self.generation_len).min(range.end - at);
            let part = &mut bytes[(at - range.start) as usize..][..len as usize];
            read(at, part).to("read", &Self::folder(disk))?;
            at += len;
        }
        Ok(())
    }

    /// Reads within an object that [has come](Self::generations_held), under either of its names.
    pub(super) fn read_held(
        disk: &Disk,
        manifest: &Manifest,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let layout = manifest.layout();
        let object =
            manifest.object(layout.generation_at(offset)).ok_or(io::ErrorKind::NotFound)?;
        let path = Self::path_of(disk, object);
        let partial = with_suffix(&path, PARTIAL);
        let path = if partial.try_exists()? { partial } else { path };
        reading::read_from(&disk.place(&path), offset % layout.stride(), buffer).map(drop)
    }

    /// Like [`read`](Self::read), from the saved objects. If one has gone, the step fails its hash.
    pub(super) fn read_saved(
        &self,
        disk: &Disk,
        step: &Step,
        buffer: &mut Vec<u8>,
        patience: &mut Patience,
    ) -> Result<(), Error> {
        let stride = self.generation_len;
        self.read(disk, step, buffer, |offset, bytes| {
            let place = self.generations.partition_point(|&it| u64::from(it) < offset / stride);
            let (path, start) = match self.objects.get(place) {
                Some(&object) => (Self::path_of(disk, object), 0),
                None => (disk.own(PACKED), place as u64 * stride),
            };
            patience
                .insist(|| reading::read_from(&disk.place(&path), start + offset % stride, bytes))
        })
    }
}

pub(super) fn delete(disk: &Disk, objects: BTreeSet<PathBuf>) -> Result<(), Error> {
    disk.forget(NOTE)?;
    objects.iter().try_for_each(|path| disk.remove_own(path))
}

/// The paths that a pre-load's objects can have.
fn reserved(disk: &Disk) -> Result<BTreeSet<PathBuf>, Error> {
    Reserved::read(disk)?.objects().map_or_else(|| files_held(disk), |it| Ok(names(disk, it)))
}

pub(super) fn unreserved(disk: &Disk) -> Result<BTreeSet<PathBuf>, Error> {
    Ok(&files_held(disk)? - &reserved(disk)?)
}

/// Whatever lies where objects do.
pub(super) fn files_held(disk: &Disk) -> Result<BTreeSet<PathBuf>, Error> {
    let mut files = BTreeSet::new();
    for child in reading::children(&Download::folder(disk))? {
        files.extend(if is_folder(&child)? { reading::children(&child)? } else { vec![child] });
    }
    Ok(files)
}

/// Both paths that each of these objects can have.
fn names(disk: &Disk, objects: impl Iterator<Item = Object>) -> BTreeSet<PathBuf> {
    let own = objects.map(|object| Download::path_of(disk, object));
    own.flat_map(|path| [with_suffix(&path, PARTIAL), path]).collect()
}
