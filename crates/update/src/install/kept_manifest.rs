//! The manifest of an update that has begun to change the game, so that it can end though the web
//! server is out of reach, or has taken the manifest down.

use std::path::Path;

use patchswarm_trust::{Digest, Manifest};

use super::Job;
use super::record::Record;
use super::verify::existing;
use crate::Error;

pub(super) const NAME: &str = "manifest";

/// With the [place](place_of) that it came from.
type Kept = (Digest, Vec<u8>);

/// A hash, since a URL may hold a password.
pub(crate) fn place_of(location: &Path) -> Digest {
    Digest::of(location.as_os_str().as_encoded_bytes())
}

/// What came from `location`, if the game is half updated to that release.
pub(crate) fn kept_manifest(install: &Path, location: &Path) -> Result<Option<Manifest>, Error> {
    let Some(disk) = existing(install)? else { return Ok(None) };
    let Some(record) = Record::read(&disk)?.filter(|it| !it.installed.ready) else {
        return Ok(None);
    };
    let kept = disk.recall::<Kept>(NAME)?.filter(|(place, _)| *place == place_of(location));
    let manifest = kept.and_then(|(_, bytes)| Manifest::from_bytes(&bytes).ok());
    Ok(manifest.filter(|it| it.id() == record.installed.release))
}

impl Job<'_> {
    pub(super) fn keep_manifest(&self) -> Result<(), Error> {
        let Some(place) = self.wishes.fetched_from else { return Ok(()) };
        let kept: Kept = (place, self.release.manifest().to_bytes());
        self.disk.keep(NAME, &kept)
    }
}
