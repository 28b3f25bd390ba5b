//! The manifest of an update that has begun to change the game, so that it can end though the web
//! server is out of reach, or has taken the manifest down.

use std::path::Path;

use patchswarm_runtime::{Loaded, file_name_of};
use patchswarm_trust::Followed;

use super::disk::Disk;
use super::profile::Profile;
use super::record::Record;
use crate::Error;
use crate::release::with_its_game;

/// What came from `location`, if the game is half updated to that release.
pub(crate) fn kept_manifest(install: &Path, location: &Path) -> Result<Option<Loaded>, Error> {
    let Some(disk) = Disk::existing(install)? else { return Ok(None) };
    let Some(target) = Record::read_commit(&disk)?.map(|it| it.to) else { return Ok(None) };
    let source = target.manifest.as_ref().filter(|(source, _)| source.is_at(location));
    let Some(((source, _), manifest)) = source.zip(target.manifest()) else { return Ok(None) };
    let (mut manifest, found_at) = (with_its_game(&manifest), source.found_at(location));
    let profile = Profile::read(&disk)?;
    if let Some(memory) = profile.memory(&disk)? {
        manifest = manifest.with_memory(&memory);
    }
    let name = file_name_of(location);
    if manifest.ledger().and_then(|ledger| ledger.channel(&name)).is_none() {
        return Ok(Some(Loaded { manifest, found_at }));
    }
    let (location, manifest_at) = (location.into(), Vec::from_iter(found_at));
    // The commit may not have touched the game, and its rollout may have been stopped since.
    let cohort = Some(profile.cohort(&disk)?);
    let followed = Followed { name, location, hints: Vec::new(), manifest_at, cohort };
    Ok(Some(Loaded { manifest: manifest.following(followed), found_at: None }))
}
