//! Finding the list of seeders, beside a manifest or a channel. The game's owner signs it, or a key with that role.
//!
//! A peer can do without one, by calling the origins. So no fault of the list stops a start.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use patchswarm_mirror::{FetchError, Miss, Wanted};
use patchswarm_trust::{Manifest, SeederList};
use tokio::time::sleep;

use crate::paths::as_url;
use crate::statements::with_suffix;
use crate::web::{failure_at, on_the_web};
use crate::{Controls, Error, files};

/// A fetch is given up once it has brought nothing for this long. That counts only once the manifest has come, so a slow
/// path or a busy machine loses no list.
const SILENCE_MAX: Duration = Duration::from_secs(2);

const LIST: Wanted = Wanted {
    len_max: SeederList::LEN_MAX,
    begins_right: SeederList::looks_like_file,
    is_whole: |bytes| SeederList::from_bytes(bytes).is_ok(),
    // A cache's copy will do, and every player fetches it.
    is_last: |_| true,
    tries: 1,
    within: SILENCE_MAX,
};

/// Where the list belongs, for peers that are given this manifest or channel.
pub fn seeder_list_location(beside: &Path) -> PathBuf {
    with_suffix(beside, SeederList::SUFFIX)
}

/// Runs `load`, and gives its manifest the list that lies `beside` this path or URL. The two are
/// fetched at the same time.
pub(crate) fn with_list(
    beside: &Path,
    controls: &Controls,
    load: impl FnOnce() -> Result<Manifest, Error>,
) -> Result<Manifest, Error> {
    let is_loading = AtomicBool::new(true);
    let read = || read_beside(beside, controls, &is_loading);
    let load = || (load(), is_loading.store(false, Ordering::Relaxed)).0;
    let (manifest, bytes) = match as_url(beside) {
        None => (load(), read()),
        Some(_) => std::thread::scope(|scope| {
            let fetching = std::thread::Builder::new().spawn_scoped(scope, read);
            (load(), fetching.map_err(Error::System).and_then(crate::workers::join))
        }),
    };
    let manifest = manifest?;
    let listed = match bytes {
        Ok(None) => return Ok(manifest),
        Ok(Some(bytes)) => SeederList::from_bytes(&bytes)
            .and_then(|list| manifest.with_seeders(list))
            .map_err(|error| error.to_string()),
        Err(Error::Stopped) => return Err(Error::Stopped),
        Err(error) => Err(error.to_string()),
    };
    Ok(listed
        .inspect_err(|why| tracing::warn!("ignoring the list of seeders: {why}"))
        .unwrap_or(manifest))
}

/// The file of the list `beside` this manifest or channel, unchecked. `None` only if there is none.
pub fn read_seeder_list(beside: &Path, controls: &Controls) -> Result<Option<Vec<u8>>, Error> {
    read_beside(beside, controls, &AtomicBool::new(false))
}

fn read_beside(
    beside: &Path,
    controls: &Controls,
    is_loading: &AtomicBool,
) -> Result<Option<Vec<u8>>, Error> {
    let location = seeder_list_location(beside);
    match as_url(&location) {
        // A pipe would never answer.
        None => files::is_file(&location)?.then(|| files::read_small(&location)).transpose(),
        Some(url) => fetch(url, controls, is_loading),
    }
}

fn fetch(
    url: &str,
    controls: &Controls,
    is_loading: &AtomicBool,
) -> Result<Option<Vec<u8>>, Error> {
    on_the_web(url, controls, &drop, async |client, throttle| {
        let silence = async {
            while is_loading.load(Ordering::Relaxed) {
                sleep(SILENCE_MAX / 40).await;
            }
            let mut before = None;
            while before.replace(throttle.mirror_bytes()) != Some(throttle.mirror_bytes()) {
                sleep(SILENCE_MAX).await;
            }
        };
        tokio::select! {
            () = silence => Err(failure_at(url)(FetchError::Stalled)),
            fetched = client.get_fresh(url, &LIST, throttle) => match fetched {
                Ok(file) => Ok(Some(file.bytes)),
                Err(reason) if reason.miss() == Miss::NoAnswer => Err(failure_at(url)(reason)),
                Err(_) => Ok(None),
            },
        }
    })
}
