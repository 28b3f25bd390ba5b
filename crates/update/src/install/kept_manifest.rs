//! The manifest of an update that has begun to change the game, so that it can end though the web
//! server is out of reach, or has taken the manifest down.

use std::path::Path;

use patchswarm_runtime::Loaded;
use patchswarm_trust::Via;

use super::channels::Seen;
use super::disk::Disk;
use super::record::Record;
use crate::Error;

/// What came from `location`, if the game is half updated to that release.
pub(crate) fn kept_manifest(install: &Path, location: &Path) -> Result<Option<Loaded>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let record = Record::read(&disk)?;
    let channel = Seen::read(&disk)?.at(location);
    Ok(record.as_ref().and_then(|record| {
        let target = &record.state.commit()?.to;
        let (place, _) = target.manifest.as_ref().filter(|(place, _)| place.is_at(location))?;
        let manifest = target.manifest()?;
        let found_at = place.found_at(location);
        Some(match channel {
            Some(channel) => {
                let (location, manifest_at) = (location.into(), Vec::from_iter(found_at));
                let manifest = manifest.found_via(Via { channel, location, manifest_at });
                Loaded { manifest, found_at: None }
            }
            None => Loaded { manifest, found_at },
        })
    }))
}
