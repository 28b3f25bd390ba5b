//! Where each object of a catalogue lies: on the disk of one of the releases that list it.

use std::io;
use std::sync::Arc;

use patchswarm_trust::{Catalogue, Numbering, PatchId};

use super::{Disk, Store};

/// A release's own disk, which goes by that release's offsets.
#[derive(Clone)]
pub struct Home {
    /// Whose it is.
    pub release: PatchId,
    /// Its objects.
    pub disk: Arc<dyn Disk>,
    /// See [`Store::with_labels`].
    pub labels: Option<Arc<dyn Disk>>,
}

#[derive(Clone)]
pub(super) struct Site {
    pub(super) numbering: Arc<Numbering>,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) labels: Option<Arc<dyn Disk>>,
}

/// One disk for a whole catalogue.
#[derive(Clone)]
pub(super) struct Homes {
    stride: u64,
    /// An object lies in the first that lists it. The first of all has the backup too.
    sites: Vec<Site>,
    /// The same as they were in the store before.
    former: Vec<Site>,
}

impl Homes {
    pub(super) fn new(catalogue: &Catalogue, disk: Arc<dyn Disk>) -> Self {
        let site = Site { numbering: catalogue.numberings()[0].clone(), disk, labels: None };
        Self {
            stride: catalogue.manifest().layout().stride(),
            sites: vec![site],
            former: Vec::new(),
        }
    }

    pub(super) fn set_labels(&mut self, labels: Arc<dyn Disk>) {
        self.sites[0].labels = Some(labels);
    }

    /// Those that are left out stay for one more store, since blocks may have yet to be read out of them.
    pub(super) fn moved_to(&self, catalogue: &Catalogue, homes: &[Home]) -> Self {
        let site = |Home { release, disk, labels }| {
            Some(Site { numbering: catalogue.numbering(release)?.clone(), disk, labels })
        };
        let sites = Vec::from_iter(homes.iter().cloned().filter_map(site));
        assert!(!sites.is_empty(), "a store has a home for its lead");
        Self { stride: self.stride, sites, former: self.sites.clone() }
    }

    pub(super) fn first(&self) -> &Site {
        &self.sites[0]
    }

    /// Where this object lies, and its generation there.
    pub(super) fn of(&self, number: u32) -> Option<(&Site, u32)> {
        find(&self.sites, number).or_else(|| self.formerly_of(number))
    }

    pub(super) fn formerly_of(&self, number: u32) -> Option<(&Site, u32)> {
        find(&self.former, number)
    }

    /// No read or write reaches beyond its generation.
    fn at(&self, offset: u64) -> Option<(&dyn Disk, u64)> {
        let (site, generation) = self.of((offset / self.stride).try_into().ok()?)?;
        Some((&*site.disk, u64::from(generation) * self.stride + offset % self.stride))
    }
}

fn find(sites: &[Site], number: u32) -> Option<(&Site, u32)> {
    sites.iter().find_map(|it| Some((it, it.numbering.generation(number)?)))
}

impl Disk for Homes {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Some((disk, offset)) = self.at(offset) else {
            buffer.fill(0);
            return Ok(());
        };
        disk.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.at(offset).map_or(Ok(()), |(disk, offset)| disk.write(offset, bytes))
    }

    fn try_in_place(&self, offset: u64, len: usize, attempt: &mut dyn FnMut(&[u8]) -> bool) {
        if let Some((disk, offset)) = self.at(offset) {
            disk.try_in_place(offset, len, attempt);
        }
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        self.at(offset).map_or(0, |(disk, offset)| disk.fetch(offset, len))
    }

    fn settle(&self, offset: u64, len: usize) {
        if let Some((disk, offset)) = self.at(offset) {
            disk.settle(offset, len);
        }
    }
}

impl Store {
    /// The store for a node's new `catalogue`. Each object lies in the first of the `homes` that lists it, so a player's
    /// lead goes first. Jobs may still be running on this store: an object that moves must be the same bytes in both homes.
    ///
    /// # Panics
    /// If the catalogue lists none of the homes' releases.
    pub fn holding(&self, catalogue: &Catalogue, homes: &[Home]) -> Self {
        let manifest = catalogue.manifest().clone();
        let disk = self.disk.over(self.disk.homes.moved_to(catalogue, homes));
        self.source_tags.retain(|number| disk.homes.of(number).is_some());
        Self {
            identity: self.identity.clone(),
            disk,
            recent: self.recent.clone(),
            page_file: self.page_file.clone(),
            private: self.private.extended_to(&manifest),
            source_tags: self.source_tags.clone(),
            batches: Default::default(),
            pool: self.pool.clone(),
            manifest,
        }
    }
}
