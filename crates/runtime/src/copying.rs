//! Fills a server's copy of a release from the studio's own folders, on a disk or on the web. The first
//! origin has nobody else to ask.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{LazyLock, Mutex, PoisonError};

use patchswarm_mirror::{Client, Mirror, Throttle, without_password};
use patchswarm_trust::Manifest;

use crate::controls::Wishes;
use crate::files::{self, FileContext, Readers};
use crate::paths::as_url;
use crate::web::on_the_web;
use crate::{Controls, Error, workers};

/// So many generations are on their way at once.
const LANES: usize = 8;

/// Two releases may share an object, and so its draft's name.
static WRITING: Mutex<()> = Mutex::new(());

/// All the lanes of all the releases keep to one limit.
static THROTTLE: LazyLock<Throttle> = LazyLock::new(Throttle::default);

/// For a server whose peer runs beside a copy. The copies get what these bytes from the swarm leave of the limit.
pub fn count_beside_copies(bytes: u64) {
    static TOTAL: Mutex<u64> = Mutex::new(0);
    let mut total = TOTAL.lock().unwrap_or_else(PoisonError::into_inner);
    *total += bytes;
    THROTTLE.count_swarm(*total);
}

/// Makes the patch at `to` whole, with each generation from any of the paths and URLs `from` that has it.
/// Those for which `is_there` says so are not looked at. It stops at the first that none has.
pub fn copy_patch(
    manifest: &Manifest,
    (from, to): (&[PathBuf], &Path),
    is_there: &(dyn Fn(u32) -> bool + Sync),
    controls: &Controls,
) -> Result<(), Error> {
    let (next, count) = (AtomicU32::new(0), manifest.layout().generations());
    let copy = async |client: &Client, _: &Throttle| {
        let mut sources = Vec::from_iter(from.iter().map(|it| (it, as_url(it).map(Mirror::new))));
        let taken = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&it| it < count);
        for generation in std::iter::from_fn(taken) {
            if controls.is_stopped() {
                return Err(Error::Stopped);
            } else if !is_there(generation) && read(manifest, to, generation).is_err() {
                let bytes = loop {
                    until(controls, false).await;
                    tokio::select! {
                        bytes = find(manifest, generation, &mut sources, client) => break bytes?,
                        () = until(controls, true) => {}
                    }
                };
                write(manifest, to, generation, &bytes)?;
            }
        }
        Ok(())
    };
    // Under a low limit, many requests would each seem to have stalled.
    let lanes = if controls.wishes().limits.down.is_some() { 1 } else { LANES };
    let first_url = from.iter().find_map(|it| as_url(it)).unwrap_or_default();
    let lane = || {
        on_the_web(first_url, controls, &drop, copy)
            .inspect_err(|_| next.store(count, Ordering::Relaxed))
    };
    std::thread::scope(|scope| {
        let threads = (0..lanes).map(|_| std::thread::Builder::new().spawn_scoped(scope, lane));
        Vec::from_iter(threads)
            .into_iter()
            .try_for_each(|it| workers::join(it.map_err(Error::System)?))
    })
}

/// Waits until the copy `is_paused`, or is not, and heeds new limits meanwhile.
async fn until(controls: &Controls, is_paused: bool) {
    let has_come = |wishes: &Wishes| {
        THROTTLE.set_limit(wishes.limits.down);
        THROTTLE.uplink.set_limit(wishes.limits.up);
        wishes.paused == is_paused
    };
    controls.watch().wait_for(has_come).await.ok();
}

/// The source that has it goes to the front, since it is likely to have the next too.
async fn find(
    manifest: &Manifest,
    generation: u32,
    sources: &mut [(&PathBuf, Option<Mirror>)],
    client: &Client,
) -> Result<Vec<u8>, Error> {
    let mut first_error = None;
    for at in 0..sources.len() {
        let found = match &sources[at] {
            (path, None) => read_source(manifest, path, generation),
            (url, Some(mirror)) => {
                match client.generation(manifest, mirror, generation, &THROTTLE).await {
                    Ok(verified) => Ok(verified.bytes().to_vec()),
                    Err(reason) => {
                        Err(Error::Fetch { url: without_password(&url.to_string_lossy()), reason })
                    }
                }
            }
        };
        match found {
            Ok(bytes) => {
                sources[..=at].rotate_right(1);
                return Ok(bytes);
            }
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    Err(first_error.unwrap_or_else(|| Error::NoObject(place(manifest, "".as_ref(), generation).0)))
}

/// The file that has this generation, and the offset there.
fn place(manifest: &Manifest, patch: &Path, generation: u32) -> (PathBuf, u64) {
    match manifest.object(generation).filter(|_| manifest.layout().has_objects()) {
        Some(object) => (patch.join(object.path()), 0),
        None => (patch.into(), manifest.layout().offset(generation)),
    }
}

/// A store has each object in the folder that the manifest names, and a server's own copy has no such folders.
fn read_source(manifest: &Manifest, patch: &Path, generation: u32) -> Result<Vec<u8>, Error> {
    match manifest.object_folder(generation) {
        "" => read(manifest, patch, generation),
        folder => read(manifest, &patch.join(folder), generation)
            .or_else(|error| read(manifest, patch, generation).map_err(|_| error)),
    }
}

fn read(manifest: &Manifest, patch: &Path, generation: u32) -> Result<Vec<u8>, Error> {
    let (path, offset) = place(manifest, patch, generation);
    let mut bytes = vec![0; manifest.layout().file_len(generation)];
    at(File::open(&path), offset).and_then(|mut it| it.read_exact(&mut bytes)).to("read", &path)?;
    manifest.matches(generation, &bytes).then_some(bytes).ok_or(Error::Mismatch(path))
}

fn write(manifest: &Manifest, patch: &Path, generation: u32, bytes: &[u8]) -> Result<(), Error> {
    let (path, offset) = place(manifest, patch, generation);
    let _alone = WRITING.lock().unwrap_or_else(PoisonError::into_inner);
    files::create_folder(files::folder_of(&path))?;
    if manifest.layout().has_objects() {
        return files::write_durably(path, bytes, Readers::Anyone);
    }
    let file = at(File::options().write(true).create(true).truncate(false).open(&path), offset);
    file.and_then(|mut it| it.write_all(bytes).and_then(|()| it.sync_data())).to("write", &path)
}

fn at(file: io::Result<File>, offset: u64) -> io::Result<File> {
    file.and_then(|mut file| file.seek(SeekFrom::Start(offset)).map(|_| file))
}
