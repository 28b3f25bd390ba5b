//! What saving and repairing need of a folder of objects.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use patchswarm_protocol::store::Disk;

use super::{Name, ObjectFolder, Owner};
use crate::files::{self, Access, FileContext, Place, Watch};
use crate::patch::aside::{Aside, Span};
use crate::patch::storage::{self, Storage, Version};
use crate::{Error, platform};

impl ObjectFolder {
    /// Shows `visit` each wanted generation, its place, and the file that is there, if any.
    fn each(
        &self,
        mut visit: impl FnMut(u32, &Place, Option<Metadata>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.wanted().try_for_each(|generation| {
            let place = self.current(generation);
            let found = match self.owner {
                Owner::Source(_) => place.metadata(),
                Owner::Player => place.symlink_metadata(),
            };
            let found = files::if_present(found).to("read", &place)?;
            visit(generation, &place, found.filter(Metadata::is_file))
        })
    }

    /// What its bytes are called once they are set aside.
    fn short_name(&self, generation: u32) -> PathBuf {
        self.place(generation, Name::Own).file_name().unwrap_or_default().into()
    }

    /// Makes the names of these generations' files survive a power cut.
    pub(super) fn sync_names(&self, generations: &[u32]) -> io::Result<()> {
        let folder_of = |&it: &u32| files::folder_of(&self.current(it)).to_owned();
        let folders = Vec::from_iter(BTreeSet::from_iter(generations.iter().map(folder_of)));
        storage::sync_many(&self.root_handle, &folders, |it| platform::sync_folder(it))?;
        platform::sync_folder(&self.root)
    }

    fn sync_objects(&self) -> io::Result<()> {
        let is_due = |&it: &u32| self.unsynced[it as usize].swap(false, Ordering::SeqCst);
        let due = Vec::from_iter(self.wanted().filter(is_due));
        storage::sync_many(&self.root_handle, &due, |&it| files::sync_if_file(&self.current(it)))?;
        self.sync_names(&due)
    }
}

impl Storage for ObjectFolder {
    fn name(&self) -> &Path {
        &self.root
    }

    fn map(&self, offset: u64, len: usize) -> Option<platform::Mapping> {
        let (generation, in_file) = self.find(offset).ok()?;
        platform::Mapping::new(&*self.file(generation, false).ok()?, in_file, len)
    }

    fn watch(&self, offset: u64, _: usize, watch: &mut Watch) -> Option<()> {
        let generation = self.find(offset).ok()?.0;
        match self.file(generation, false) {
            Ok(file) => watch.add(&file, &self.current(generation)),
            // It has been applied and deleted, and the save will not ask for it.
            Err(_) => (!self.is_wanted[generation as usize].load(Ordering::SeqCst)).then_some(()),
        }
    }

    fn allow_writes(&self, path: &Path) -> Result<(), Error> {
        self.ensure_at(path)?;
        self.writable.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// A file that its owner has made read-only is not replaced either. What a link leads to stays as it is.
    fn check_writable(&self, _: &Path, ranges: &[Range<u64>], _: bool) -> Result<(), Error> {
        let generation = |range: &Range<u64>| self.manifest.layout().generation_at(range.start);
        let hit = BTreeSet::from_iter(ranges.iter().map(generation));
        self.each(|generation, place, found| match found {
            Some(_) if place.is_symlink() => Ok(()),
            Some(found) if hit.contains(&generation) || found.len() != self.len_of(generation) => {
                storage::check_writable(place)
            }
            _ => Ok(()),
        })
    }

    /// A file that we hold open for reading may have been replaced.
    fn prepare_write(&self, offset: u64, _len: usize) -> io::Result<()> {
        let generation = self.find(offset)?.0;
        match self.owner {
            Owner::Source(_) => self.close(generation),
            Owner::Player => _ = self.file(generation, true)?,
        }
        Ok(())
    }

    fn copy_range(&self, _: u64, offset: u64, bytes: &[u8], aside: &Aside) -> Result<(), Error> {
        let (generation, in_file) = self.find(offset).to("read", &self.root)?;
        let start = offset - in_file;
        let file = Span { disk: self, range: start..start + self.len_of(generation) };
        let place = self.current(generation);
        if self.owner == Owner::Player {
            return aside.keep(&self.short_name(generation), file, in_file, bytes);
        }
        if place.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            return aside.take(&place, &self.short_name(generation));
        }
        // A server replaces the whole file.
        let Some(old) = files::if_present(self.file(generation, false)).to("read", &place)? else {
            return Ok(());
        };
        aside.keep(&self.short_name(generation), file, in_file, bytes)?;
        storage::copy_tail(
            &place,
            &old,
            &self.short_name(generation),
            self.len_of(generation),
            aside,
        )
    }

    fn copy_tails(&self, _size: u64, aside: &Aside) -> Result<(), Error> {
        self.each(|generation, place, found| {
            let len = self.len_of(generation);
            if found.is_none_or(|found| found.len() <= len) {
                return Ok(());
            }
            let file = self.file(generation, false).to("read", place)?;
            storage::copy_tail(place, &file, &self.short_name(generation), len, aside)
        })
    }

    fn forget_cached(&self, _: &Path) -> Result<(), Error> {
        self.each(|_, place, found| {
            found.map_or(Ok(()), |_| files::forget_cached(place).to("read", place))
        })
    }

    fn ensure_at(&self, path: &Path) -> Result<(), Error> {
        storage::ensure_at(&self.root_handle, path)
    }

    fn rename(&self, from: &Place, _to: &Place) -> Result<(), Error> {
        Err(io::Error::other("other releases may use its objects")).to("rename", from)
    }

    fn delete(&self, _: &Place) -> Result<(), Error> {
        self.empty()
    }

    /// Only partial objects go, since a finished one may be another release's too.
    fn empty(&self) -> Result<(), Error> {
        self.open_files().close_all();
        self.wanted().try_for_each(|generation| {
            let place = self.place(generation, Name::Partial);
            files::remove_if_present(&place).to("delete", &place)
        })
    }

    fn version(&self) -> Result<Version, Error> {
        // A file that we hold open may have been replaced, and a hash must see the new one.
        self.open_files().close_all();
        let mut version = Version::default();
        self.each(|generation, place, found| {
            if found.as_ref().is_none_or(|found| found.len() != self.len_of(generation)) {
                version.misfit.get_or_insert_with(|| place.to_path_buf());
            }
            let add = |file| version.add_file(&file, platform::marks_at(place, &file)?);
            found.map_or(Ok(()), add).to("read", place)
        })?;
        Ok(version)
    }

    /// Each object takes its space with its first block.
    fn reserve(&self, _len: u64) -> Result<(), Error> {
        storage::ensure_room(
            self.size().saturating_sub(self.version()?.held),
            &self.root.join("00"),
        )
    }

    fn trim(&self, _len: u64) -> Result<(), Error> {
        self.each(|generation, place, found| {
            let len = self.len_of(generation);
            // An object of zeros matches before it has a file.
            if found.is_some_and(|found| found.len() == len) {
                return Ok(());
            }
            if let Owner::Source(server) = self.owner {
                let mut bytes = vec![0; len as usize];
                self.read(self.manifest.layout().offset(generation), &mut bytes)
                    .to("read", place)?;
                // Otherwise the hash that follows finds it damaged.
                if self.manifest.matches(generation, &bytes) {
                    self.replace(generation, &bytes, server).to("write", place)?;
                }
            } else {
                let file = self.open_to_write(place, generation);
                file.and_then(|file| file.set_len(len)).to("write", place)?;
            }
            self.written(generation);
            Ok(())
        })
    }

    /// A finished object keeps its time, by which a server knows that it need not hash it first.
    fn finish_writing(&self, time: SystemTime) -> io::Result<()> {
        // Windows may move a file's time when its last handle closes.
        self.open_files().close_all();
        let finish = |generation| {
            let file = self.current(generation).open(Access::Write)?;
            platform::finish_writing(&file.metadata()?, || file.try_clone());
            file.set_modified(time)
        };
        let partial = self.wanted().filter(|&it| *self.name_of(it) == Name::Partial);
        partial.map(finish).fold(Ok(()), io::Result::and)
    }

    fn hand_over(&self) -> Result<(), Error> {
        self.writable.store(false, Ordering::SeqCst);
        self.open_files().close_all();
        Ok(())
    }

    fn is_unsynced(&self) -> bool {
        self.syncs.is_due()
    }

    fn sync(&self) -> Result<(), Error> {
        self.syncs.run(|| self.sync_objects()).to("sync", &self.root)
    }
}
