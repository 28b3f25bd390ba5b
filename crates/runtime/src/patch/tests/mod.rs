//! Downloads and repairs on a real disk, with the network left out: a run writes what a node would.

#[cfg(target_os = "linux")]
mod early;
mod intruders;
mod large;
mod model;
mod objects;
mod repairs;
mod spooling;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::Stored;
use patchswarm_protocol::store::Disk;
use patchswarm_trust::{Entry, EntryKind, Identity, Layout, Listing, Manifest, PatchKind, Terms};
use tempfile::TempDir;

use super::scan::GiveUp;
use super::{Attempt, Download, Found, Patch, Source};
use crate::Error;
use crate::state::State;

const NEVER: GiveUp = &|| false;
pub(super) const CLEAR: super::Clear = &|| Ok(Some(crate::Cleared::unasked()));

/// The name of the output, or of the source's copy.
const GAME: &str = "game";

/// A patch with generations of 2 KiB.
struct Published {
    manifest: Manifest,
    bytes: Vec<u8>,
    /// By their paths from the home folder.
    files: BTreeMap<PathBuf, Vec<u8>>,
}

/// A folder with the game in it, and all that lies beside that.
#[derive(Clone)]
struct Home(Arc<TempDir>);

/// Asked before each write. It may meddle, and says whether the run is killed there.
type Fate<'a> = &'a mut dyn FnMut() -> bool;

#[derive(Debug, PartialEq)]
enum Ended {
    Whole,
    Killed,
}

impl Published {
    fn file(bytes: Vec<u8>) -> Self {
        Self::new(None, bytes.clone(), [(GAME.into(), bytes)].into())
    }

    /// It always has the empty folder `saves`.
    fn folder(files: &[(&str, Vec<u8>)]) -> Self {
        let folders = files.iter().filter_map(|(path, _)| Some(path.rsplit_once('/')?.0));
        let folders = folders.chain(["saves"]).map(|path| (path, EntryKind::Folder));
        let file = |len: usize| EntryKind::File { len: len as u64, executable: false };
        let entries = files.iter().map(|(path, bytes)| (*path, file(bytes.len()))).chain(folders);
        let mut entries: Vec<_> =
            entries.map(|(path, kind)| Entry { path: path.into(), kind }).collect();
        entries.sort_by(Entry::order);
        entries.dedup_by(|a, b| a.path == b.path);
        let contents = |entry: &Entry| files.iter().find(|(path, _)| *path == entry.path);
        let bytes = entries.iter().filter_map(contents).flat_map(|it| it.1.clone()).collect();
        let files = files.iter().map(|(path, bytes)| (Path::new(GAME).join(path), bytes.clone()));
        Self::new(Some(Listing::new(entries).unwrap()), bytes, files.collect())
    }

    fn new(listing: Option<Listing>, bytes: Vec<u8>, files: BTreeMap<PathBuf, Vec<u8>>) -> Self {
        let terms = Terms { open: true, ..Terms::example(identity().id()) };
        let layout = Layout::new(bytes.len() as u64, 64).unwrap();
        let manifest = Manifest::sign(
            &bytes[..],
            listing.as_ref().map_or(PatchKind::File, PatchKind::Folder),
            [0; 16],
            layout,
            terms,
            &identity(),
        );
        Self { manifest: manifest.unwrap(), bytes, files }
    }

    /// Fills each damaged generation's slots with coded blocks, and then decodes it.
    fn fetch(&self, patch: &Patch, disk: &dyn Disk, fate: Fate) -> Result<Ended, Error> {
        let layout = &patch.layout;
        for generation in patch.scan(NEVER, || Ok(()))?.unwrap() {
            let (start, slot_len) = (layout.offset(generation), layout.block_len_of(generation));
            let coded = vec![0xcd; slot_len];
            let slots = [0, 17, 31].map(|slot| (start + (slot * slot_len) as u64, &coded[..]));
            let decoded = &self.bytes[start as usize..][..layout.file_len(generation)];
            for (offset, bytes) in slots.into_iter().chain([(start, decoded)]) {
                if fate() {
                    return Ok(Ended::Killed);
                }
                crate::files::FileContext::to(disk.write(offset, bytes), "write", GAME.as_ref())?;
            }
        }
        Ok(if fate() { Ended::Killed } else { Ended::Whole })
    }
}

impl Home {
    fn new() -> Self {
        // Thousands of syncs take far less long in memory.
        Self(TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap().into())
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    fn open(&self, patch: &Published, repair: bool) -> Result<(Download, Found), Error> {
        let state = Arc::new(State::open(self.path("state"), &patch.manifest)?);
        let opened =
            Download::open(self.path(GAME), repair, &patch.manifest, &identity(), &state, NEVER)?;
        match opened.unwrap() {
            (download, Found::ToOverwrite) => {
                download.begin_overwriting(crate::Cleared::unasked())?;
                Ok((download, Found::Leftovers))
            }
            opened => Ok(opened),
        }
    }

    fn get(&self, patch: &Published, repair: bool, fate: Fate) -> Result<Ended, Error> {
        let (download, found) = self.open(patch, repair)?;
        let mut verified = if let Found::Output(verified) = found { Some(verified) } else { None };
        loop {
            if let Some(verified) = verified.take() {
                if fate() {
                    return Ok(Ended::Killed);
                }
                if download.hand_over(verified)? {
                    return Ok(Ended::Whole);
                }
                download.unsave()?;
            }
            if patch.fetch(&download.patch, &*download.lent, fate)? == Ended::Killed {
                return Ok(Ended::Killed);
            }
            if let Attempt::Saved(saved) = download.save(NEVER, CLEAR)? {
                verified = Some(saved);
            }
        }
    }

    /// Opens the game as a server does, whose state folder has this name.
    fn serve(
        &self,
        patch: &Published,
        state: &str,
        repair: bool,
    ) -> Result<(Source, Stored), Error> {
        let state = Arc::new(State::open(self.path(state), &patch.manifest)?);
        Source::open(&self.path(GAME), repair, &patch.manifest, &identity(), &state, None, NEVER)
            .map(Option::unwrap)
    }

    fn seed(&self, patch: &Published, repair: bool, fate: Fate) -> Result<Ended, Error> {
        let (source, stored) = self.serve(patch, "state", repair)?;
        // A second passes at every other step. The save meets any error again.
        let mut has_passed = false;
        let fate = &mut || {
            has_passed = !has_passed;
            has_passed.then(|| source.tick(&[], NEVER));
            fate()
        };
        if stored == Stored::Everything {
            return Ok(Ended::Whole);
        }
        loop {
            if patch.fetch(&source.patch, &*source.repair, fate)? == Ended::Killed {
                return Ok(Ended::Killed);
            }
            if let Attempt::Matched = source.save(NEVER)? {
                return Ok(Ended::Whole);
            }
        }
    }

    fn holds(&self, patch: &Published) -> bool {
        let holds = |(path, bytes)| fs::read(self.path(path)).ok().as_ref() == Some(bytes);
        patch.files.iter().all(holds)
    }

    /// Every plain file, by its path from here.
    fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let (mut files, mut unread) = (BTreeMap::new(), vec![PathBuf::new()]);
        while let Some(folder) = unread.pop() {
            for child in fs::read_dir(self.path(&folder)).unwrap().map(Result::unwrap) {
                let (path, kind) = (folder.join(child.file_name()), child.file_type().unwrap());
                if kind.is_file() {
                    files.insert(path, fs::read(child.path()).unwrap());
                } else if kind.is_dir() {
                    unread.push(path);
                }
            }
        }
        files
    }

    fn has_anywhere(&self, work: &[u8]) -> bool {
        self.files().values().any(|bytes| bytes.windows(work.len()).any(|it| it == work))
    }

    /// Writes in place. Rot, and some modding tools, leave the time as it was.
    fn edit(&self, name: impl AsRef<Path>, offset: u64, bytes: &[u8], keeps_time: bool) {
        let file = File::options().write(true).open(self.path(name)).unwrap();
        let time = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(bytes, offset).unwrap();
        file.set_modified(time + Duration::from_secs((!keeps_time).into())).unwrap();
    }
}

fn identity() -> Identity {
    Identity::from_bytes(&[1; 32])
}

/// Root heeds no mode, so this thread gives up that power. Linux keeps it for each thread.
fn heed_modes() {
    #[cfg(target_os = "linux")]
    {
        let mut powers = rustix::thread::capabilities(None).unwrap();
        powers.effective -= rustix::thread::CapabilitySet::DAC_OVERRIDE;
        powers.effective -= rustix::thread::CapabilitySet::DAC_READ_SEARCH;
        rustix::thread::set_capabilities(None, powers).unwrap();
    }
}

fn noise(len: usize) -> Vec<u8> {
    (0..len).map(|_| rand::random()).collect()
}

fn killed_at(step: usize) -> impl FnMut() -> bool {
    let mut steps = 0..;
    move || steps.next() == Some(step)
}
