//! A folder with one file for each generation, named by its content. Other releases' objects may
//! lie beside ours, and are never touched.

mod download;
mod replacing;
mod storage;

use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_protocol::store::Disk;
use patchswarm_trust::Manifest;
use same_file::Handle;

use super::file::{probe, read_or_zeros};
use super::open_files::OpenFiles;
use super::sectors::BadSectors;
use super::storage::Syncs;
use super::volume::Volume;
use crate::files::{self, Access, FileContext, Place};
use crate::{Error, platform};
pub(crate) use download::ObjectDownload;

/// Ends the name of an object that a player has yet to verify and sync.
pub const PARTIAL: &str = ".partial";

pub(super) struct ObjectFolder {
    root: Place,
    root_handle: Handle,
    owner: Owner,
    manifest: Manifest,
    /// For each generation.
    is_wanted: Vec<AtomicBool>,
    /// For each generation. Locked while its file is opened or renamed.
    names: Vec<Mutex<Name>>,
    open: Mutex<OpenFiles>,
    writable: AtomicBool,
    /// For each generation. All start true, since a killed run may have left any of them unsynced.
    unsynced: Vec<AtomicBool>,
    syncs: Syncs,
    bad_sectors: BadSectors,
    volume: Volume,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Owner {
    /// It writes only verified generations, and [replaces](replacing) their files. No other server has its number.
    Source(u64),
    /// It writes coded blocks, and so never under an object's own name, which a server may be reading.
    Player,
}

#[derive(Clone, Copy, PartialEq)]
enum Name {
    Own,
    Partial,
}

impl ObjectFolder {
    /// `root` is held open, and nothing but what lies in it is ever changed.
    pub(super) fn read_only(
        root: Place,
        owner: Owner,
        manifest: &Manifest,
        wanted: Arc<[u32]>,
    ) -> Result<Self, Error> {
        let all = || 0..manifest.layout().generations();
        let folder = Self {
            volume: Volume::of(&root),
            root_handle: Handle::from_path(&*root).to("read", &root)?,
            root,
            owner,
            manifest: manifest.clone(),
            is_wanted: all().map(|it| wanted.binary_search(&it).is_ok().into()).collect(),
            names: all().map(|_| Mutex::new(Name::Own)).collect(),
            open: Mutex::new(OpenFiles::new(platform::open_files_max())),
            writable: false.into(),
            unsynced: all().map(|_| true.into()).collect(),
            syncs: Syncs::default(),
            bad_sectors: BadSectors::default(),
        };
        if owner == Owner::Player {
            folder.find_partial_objects()?;
        }
        Ok(folder)
    }

    /// An earlier run has left some. So may the last release's download, which goes on until this one takes over.
    fn find_partial_objects(&self) -> Result<(), Error> {
        for generation in self.wanted() {
            let mut name = self.name_of(generation);
            if *name == Name::Own && super::names::exists(&self.place(generation, Name::Partial))? {
                *name = Name::Partial;
                self.close(generation);
            }
        }
        Ok(())
    }

    /// For a player's object that another release's download may have begun, or saved.
    fn open_under_either_name(&self, generation: u32, name: &mut Name) -> io::Result<File> {
        let other = if *name == Name::Own { Name::Partial } else { Name::Own };
        match files::if_present(self.place(generation, *name).open(Access::Read))? {
            Some(file) => Ok(file),
            None => self.place(generation, other).open(Access::Read).inspect(|_| *name = other),
        }
    }

    fn wanted(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.is_wanted).filter(|it| it.1.load(Ordering::SeqCst)).map(|it| it.0)
    }

    /// The bytes of the objects that are wanted, and have not been freed.
    fn size(&self) -> u64 {
        self.wanted().map(|it| self.len_of(it)).sum()
    }

    fn place(&self, generation: u32, name: Name) -> Place {
        let object = self.manifest.object(generation).expect("only generations have names");
        self.root.join(object.path() + if name == Name::Partial { PARTIAL } else { "" })
    }

    /// Where the generation's bytes are now.
    fn current(&self, generation: u32) -> Place {
        self.place(generation, *self.name_of(generation))
    }

    fn name_of(&self, generation: u32) -> MutexGuard<'_, Name> {
        self.names[generation as usize].lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn open_files(&self) -> MutexGuard<'_, OpenFiles> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn len_of(&self, generation: u32) -> u64 {
        self.manifest.layout().file_len(generation) as u64
    }

    /// The generation at an offset of the patch, and the offset in its file. No job crosses its end.
    fn find(&self, offset: u64) -> io::Result<(u32, u64)> {
        let layout = self.manifest.layout();
        match layout.generation_at(offset) {
            generation if generation < layout.generations() => {
                Ok((generation, offset - layout.offset(generation)))
            }
            _ => Err(io::ErrorKind::InvalidInput.into()),
        }
    }

    fn written(&self, generation: u32) {
        self.unsynced[generation as usize].store(true, Ordering::SeqCst);
        self.syncs.written();
    }

    fn file(&self, generation: u32, writable: bool) -> io::Result<Arc<File>> {
        if writable && !self.writable.load(Ordering::SeqCst) {
            return Err(io::Error::other("the objects are held read-only"));
        }
        let mut name = self.name_of(generation);
        if let Some(file) = self.open_files().get(generation as usize, writable) {
            return Ok(file);
        }
        if writable {
            *name = Name::Partial;
        }
        let place = self.place(generation, *name);
        let file = Arc::new(match (writable, self.owner) {
            (true, _) => self.open_to_write(&place, generation)?,
            (false, Owner::Player) => self.open_under_either_name(generation, &mut name)?,
            // A studio may link to an earlier release's objects. What is read is hashed before it counts.
            (false, Owner::Source(_)) if place.metadata()?.is_file() => {
                files::patiently(|| File::open(&*place))?
            }
            (false, Owner::Source(_)) => return Err(io::ErrorKind::NotFound.into()),
        });
        let _displaced = self.open_files().insert(generation as usize, file.clone(), writable);
        Ok(file)
    }

    fn make_folder_for(&self, place: &Place) -> io::Result<()> {
        match self.root.find(files::folder_of(place)).make_folder() {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }

    fn open_to_write(&self, place: &Place, generation: u32) -> io::Result<File> {
        let file = match files::open_own(place.clone()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.make_folder_for(place).and_then(|()| files::open_own(place.clone()))
            }
            opened => opened,
        }?;
        if file.metadata()?.len() == 0 {
            // Or the blocks of the many objects that grow at once would lie mixed on the disk.
            platform::allocate(&file, self.len_of(generation))?;
        }
        Ok(file)
    }
}

impl Disk for ObjectFolder {
    /// A missing object reads as zeros, and so is fetched like one that is damaged.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (generation, in_file) = self.find(offset)?;
        let open = || self.file(generation, false);
        let file = match self.owner {
            Owner::Source(_) => self.volume.open(open)?,
            Owner::Player => files::if_present(open())?,
        };
        let Some(file) = file else {
            buffer.fill(0);
            return Ok(());
        };
        let probe = |at| {
            let (generation, in_file) = self.find(at).ok()?;
            match files::if_present(self.file(generation, false)) {
                Ok(file) => probe(&*file?, in_file),
                Err(_) => Some(false),
            }
        };
        let read = |offset, buffer: &mut [u8]| read_or_zeros(&file, offset, buffer);
        self.bad_sectors.read(offset - in_file, in_file, buffer, read, probe)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (generation, in_file) = self.find(offset)?;
        match self.owner {
            Owner::Source(server) => self.replace(generation, bytes, server)?,
            Owner::Player => {
                platform::write_all_at(&*self.file(generation, true)?, bytes, in_file)?
            }
        }
        self.written(generation);
        self.bad_sectors.written(offset, bytes.len());
        Ok(())
    }

    fn fetch(&self, offset: u64, len: usize) -> usize {
        let fetch = |(generation, in_file)| {
            Ok(platform::start_reading(&*self.file(generation, false)?, in_file, len))
        };
        self.find(offset).and_then(fetch).unwrap_or(0)
    }

    fn settle(&self, offset: u64, len: usize) {
        let Ok((generation, in_file)) = self.find(offset) else { return };
        let file = self.open_files().get(generation as usize, true);
        if let Some(file) = file {
            platform::start_write_back(&file, in_file, len);
        }
    }
}
