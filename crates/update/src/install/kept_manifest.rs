//! The manifest of an update that has begun to change the game, so that it can end though the web
//! server is out of reach, or has taken the manifest down.

use std::path::{Path, PathBuf};

use patchswarm_runtime::{Loaded, Options, is_url, without_password};
use patchswarm_trust::{Digest, Manifest};
use serde::{Deserialize, Serialize};

use super::Job;
use super::record::Record;
use super::verify::existing;
use crate::Error;

pub(super) const NAME: &str = "manifest";

type Kept = (WebPlace, Vec<u8>);

/// Where a manifest came from. A URL may hold a password, which is not kept.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WebPlace {
    /// The hash of the URL that was given.
    given: Digest,
    /// Where that led, and so where a withdrawal may lie: so many bytes of the given URL, then these.
    led_to: Option<(usize, String)>,
}

impl WebPlace {
    pub(crate) fn of(options: &Options) -> Option<Self> {
        let given = options.location.as_deref().filter(|it| is_url(it))?.to_str()?;
        let led_to = options.found_at.as_deref().and_then(Path::to_str).and_then(|found| {
            let shared = found.chars().zip(given.chars()).take_while(|(one, other)| one == other);
            let (start, rest) = found.split_at(shared.map(|(it, _)| it.len_utf8()).sum());
            let is_secret = rest.contains('@') && without_password(found) != found;
            (!is_secret).then(|| (start.len(), rest.into()))
        });
        Some(Self { given: Digest::of(given.as_bytes()), led_to })
    }

    fn found_at(&self, location: &Path) -> Option<PathBuf> {
        let (shared, rest) = self.led_to.as_ref()?;
        Some([location.to_str()?.get(..*shared)?, rest].concat().into())
    }
}

/// What came from `location`, if the game is half updated to that release.
pub(crate) fn kept_manifest(install: &Path, location: &Path) -> Result<Option<Loaded>, Error> {
    let Some(disk) = existing(install)? else { return Ok(None) };
    let Some(record) = Record::read(&disk)?.filter(|it| !it.installed.ready) else {
        return Ok(None);
    };
    let given = Digest::of(location.as_os_str().as_encoded_bytes());
    let kept = disk.recall::<Kept>(NAME)?.filter(|(place, _)| place.given == given);
    let loaded = kept.and_then(|(place, bytes)| {
        let manifest = Manifest::from_bytes(&bytes).ok()?;
        Some(Loaded { manifest, found_at: place.found_at(location) })
    });
    Ok(loaded.filter(|it| it.manifest.id() == record.installed.release))
}

impl Job<'_> {
    pub(super) fn keep_manifest(&self) -> Result<(), Error> {
        let Some(place) = self.wishes.fetched_from.clone() else { return Ok(()) };
        let kept: Kept = (place, self.release.manifest().to_bytes());
        self.disk.keep(NAME, &kept)
    }
}
