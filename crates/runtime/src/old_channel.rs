//! The commands that have yet to move to ledgers read their channels here. Delete this with its last user.

use std::path::{Path, PathBuf};

use patchswarm_trust::{Channel, Listed, Manifest, PeerId};

use crate::{Controls, Error, Loader, Trust, load_manifest, resolve_hint};

#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct LoadedChannel {
    pub channel: Channel,
    pub location: PathBuf,
    pub found_at: Option<PathBuf>,
}

#[doc(hidden)]
pub fn load_channel(
    location: &Path,
    pinned: Option<PeerId>,
    controls: &Controls,
) -> Result<LoadedChannel, Error> {
    let (bytes, found_at) = Loader::new(pinned, controls).read(location)?;
    let channel = Channel::from_bytes(&bytes)
        .map_err(|reason| Error::Channel { path: location.into(), reason })?;
    Ok(LoadedChannel { channel, location: location.into(), found_at })
}

#[doc(hidden)]
impl LoadedChannel {
    pub fn place_of(&self, listed: &Listed) -> PathBuf {
        resolve_hint(&self.location, &listed.place)
    }

    pub fn load(&self, listed: &Listed, _: &Controls) -> Result<Manifest, Error> {
        load_manifest(&self.place_of(listed), Trust::Source)
    }
}
