//! Reading a release's manifest for an install.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Controls, Error as Failed, Manifest, Trust};

use crate::install::{kept_manifest, pinned_publisher};
use crate::{Error, Options, updater};

/// Like [`runtime::load_manifest`], to update the game in `install`.
///
/// A first pin is noted there at once. An install that has been pinned stays so, which also makes
/// plain HTTP safe for it. If the fetch fails while the game is half updated from this very URL, the
/// manifest is the one that came from it then.
pub fn load_manifest(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
) -> Result<Manifest, Error> {
    load_manifest_unless_stopped(location, pinned, install, &Controls::default(), &drop)
        .map(Manifest::from)
}

/// The same, but a fetch from the web ends once `controls` are stopped. If they are cancelled, what
/// earlier runs have fetched is deleted, and the error is [`Error::Stopped`]. The run may have been only to fetch, so
/// the parts that stopped updates have chosen stay until [`cancel`](crate::cancel).
pub fn load_manifest_unless_stopped(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
    controls: &Controls,
    tell: runtime::Tell,
) -> Result<runtime::Loaded, Error> {
    let pinned = pinned.into();
    updater::remember_pin(install, pinned.pin())?;
    load(location, pinned, install, controls, tell)
}

/// Like [`load_manifest`], but it writes nothing. A withdrawal that the install has kept applies too.
pub fn load_manifest_to_verify(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
) -> Result<Manifest, Error> {
    let loaded = load(location, pinned.into(), install, &Controls::default(), &drop)?;
    Ok(runtime::amended_manifest(&Options::default_state(install), &loaded.manifest)?)
}

/// Like [`load_manifest`], for [`status`](crate::status()). It writes nothing, and never gives the kept
/// manifest, which may not be the latest.
pub fn load_manifest_for_status(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
    controls: &Controls,
) -> Result<Manifest, Error> {
    let pinned = pinned.into();
    let pinned = if pinned.pin().is_none() {
        pinned_publisher(install)?.map_or(pinned, Trust::from)
    } else {
        pinned
    };
    Ok(runtime::load_manifest_unless_stopped(location, pinned, controls, &drop)?.manifest)
}

fn load(
    location: &Path,
    trust: Trust,
    install: &Path,
    controls: &Controls,
    tell: runtime::Tell,
) -> Result<runtime::Loaded, Error> {
    let pinned = trust.pin();
    let recorded = if pinned.is_none() { pinned_publisher(install)? } else { None };
    let loaded = runtime::load_manifest_unless_stopped(
        location,
        recorded.map_or(trust, Trust::from),
        controls,
        tell,
    );
    // A captive portal answers with a web page.
    if let Err(
        error @ (Failed::Fetch { .. }
        | Failed::File { .. }
        | Failed::Manifest { .. }
        | Failed::Channel { .. }
        | Failed::Statement { .. }),
    ) = &loaded
        && let Some(kept) = kept_manifest(install, location)?
        && pinned.or(recorded).is_none_or(|key| kept.manifest.is_from(key))
    {
        tracing::warn!(%error, "the game is half updated, so the same release is used again");
        return Ok(kept);
    }
    loaded.map_err(|error| match error {
        runtime::Error::Stopped if controls.is_cancelled() => {
            updater::cancel_run(install, true).err().unwrap_or(Error::Stopped)
        }
        runtime::Error::WrongPublisher { signer, pinned: recorded } if pinned.is_none() => {
            Error::OtherPublisher { signer, pinned: recorded }
        }
        other => other.into(),
    })
}
