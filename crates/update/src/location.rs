//! Reading a release's manifest for an install.

use std::path::Path;

use patchswarm_runtime::{self as runtime, Controls, Error as Failed, Manifest, Trust};

use crate::install::{kept_manifest, memory_and_cohort_of, pinned_publisher};
use crate::locking::default_state;
use crate::release::loader;
use crate::{Error, locking};

/// Like [`runtime::load_manifest`], to update the game in `install`.
///
/// A first pin is noted there at once. An install that has been pinned stays so, so a URL
/// then needs no other pin. A channel goes by the install's ledger, if that is later. If the fetch fails while the game is half updated from this very URL, the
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
    locking::remember_pin(&locking::InstallLock::new(install), pinned.pin())?;
    load(location, pinned, install, controls, tell)
}

/// Like [`load_manifest`], but it writes nothing. A withdrawal that the install has kept applies too.
pub fn load_manifest_to_verify(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
) -> Result<Manifest, Error> {
    let loaded = load(location, pinned.into(), install, &Controls::default(), &drop)?;
    Ok(runtime::amended_manifest(&default_state(install), &loaded.manifest)?)
}

/// Like [`load_manifest`], for [`status`](crate::status()). It writes nothing, and never gives the kept
/// manifest, which may not be the latest.
pub fn load_manifest_for_status(
    location: &Path,
    pinned: impl Into<Trust>,
    install: &Path,
    controls: &Controls,
) -> Result<Manifest, Error> {
    let trust = remembered(pinned.into(), install)?;
    let (memory, cohort) = memory_and_cohort_of(install)?;
    Ok(loader(trust, memory.as_ref(), controls)
        .choosing_for(Some(cohort))
        .manifest(location)?
        .into())
}

/// The install's own pin, unless the caller has named one.
fn remembered(trust: Trust, install: &Path) -> Result<Trust, Error> {
    match trust {
        Trust::Pinned(_) => Ok(trust),
        _ => Ok(pinned_publisher(install)?.map_or(trust, Trust::Pinned)),
    }
}

fn load(
    location: &Path,
    trust: Trust,
    install: &Path,
    controls: &Controls,
    tell: runtime::Tell,
) -> Result<runtime::Loaded, Error> {
    let (pinned, trust) = (trust.pin(), remembered(trust, install)?);
    let (memory, cohort) = memory_and_cohort_of(install)?;
    let loader = loader(trust, memory.as_ref(), controls).choosing_for(Some(cohort));
    // Read first, since a slow fetch has the game finished meanwhile, and the record then drops it.
    let kept = kept_manifest(install, location);
    let loaded = loader.telling(tell).manifest(location);
    // A captive portal answers with a web page.
    if let Err(
        error @ (Failed::Fetch { .. }
        | Failed::File { .. }
        | Failed::Manifest { .. }
        | Failed::Ledger { .. }
        | Failed::NotAChannel(_)
        | Failed::OtherRelease(_)
        | Failed::OtherGame(_)
        | Failed::OlderChannel(_)
        | Failed::NoRelease(_)
        | Failed::ChannelEnded(_)
        | Failed::StoppedKey(_)
        | Failed::Statement { .. }),
    ) = &loaded
        && let Some(kept) = kept?
        && trust.pin().is_none_or(|pin| kept.manifest.matches_pin(pin))
    {
        tracing::warn!(%error, "the game is half updated, so the same release is used again");
        return Ok(kept);
    }
    loaded.map_err(|error| match error {
        runtime::Error::Stopped if controls.is_cancelled() => {
            locking::cancel_run(install, true).err().unwrap_or(Error::Stopped)
        }
        runtime::Error::WrongPublisher { signer, pinned: recorded } if pinned.is_none() => {
            Error::OtherPublisher { signer, pinned: recorded }
        }
        other => other.into(),
    })
}
