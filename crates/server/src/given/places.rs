//! Where an origin that is given its manifests reads the ledger.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, Options, SourceKind, is_url, statement_location};
use patchswarm_trust::{Game, Ledger, Manifest};
use patchswarm_update::Release;

use super::GivenRelease;
use crate::server::Server;

/// Tells the server's sources of each game's places, and returns them all. A game has none unless each of its
/// releases has one, since a withdrawal need not have been written to another release's.
pub(super) fn name_sources(
    server: &Server,
    releases: &mut [GivenRelease],
) -> Result<Vec<PathBuf>, Error> {
    let Some(origin) = &server.config.origin else { return Ok(Vec::new()) };
    let mut found = Vec::new();
    for GivenRelease { options, keeper, .. } in
        releases.iter_mut().filter(|it| it.options.manifest.index().is_some())
    {
        found.push((keeper.clone(), places_of(options, keeper.memory().game(), &origin.key)?));
        if let Some(followed) = options.manifest.followed() {
            keeper.set_channels(vec![followed.name.clone()], Default::default());
        }
    }
    let mut all = Vec::new();
    for (keeper, places) in &found {
        let has_a_channel = places.iter().any(|it| it.1 == SourceKind::Channel);
        if has_a_channel
            || found.iter().all(|(other, places)| !other.is(keeper) || !places.is_empty())
        {
            for (location, kind) in places {
                server.sources.set_place(location, *kind, Some(keeper));
                all.extend((!all.contains(location)).then(|| location.clone()));
            }
        }
    }
    Ok(all)
}

fn places_of(
    options: &mut Options,
    game: &Game,
    key: &Path,
) -> Result<Vec<(PathBuf, SourceKind)>, Error> {
    let location = options.location.clone();
    let location = location.as_deref();
    if let Some(followed) = options.manifest.followed() {
        return Ok(vec![(followed.location.clone(), SourceKind::Channel)]);
    } else if let Some(url) = location.filter(|it| is_url(it)) {
        let urls = [url].into_iter().chain(options.found_at.as_deref());
        return Ok(urls.map(|it| (statement_location(it), SourceKind::Copy)).collect());
    }
    let mut copies = Vec::new();
    for out in own_folders(location, &options.manifest, key)? {
        let manifest = out.join("public").join(Release::MANIFEST);
        let beside_key = out.join(format!("{:.16}.ledger", game.id()));
        let sites = channels_that_may_stop(&out, &beside_key, &options.manifest);
        copies.extend([statement_location(&manifest), beside_key].map(|it| (it, SourceKind::Copy)));
        copies.extend(sites.into_iter().map(|it| (it, SourceKind::Copy)));
        // An earlier program's withdrawal may lie there too.
        if !location.is_some_and(|it| it.canonicalize().is_ok_and(|it| it == manifest)) {
            options.also_at.push(manifest);
        }
    }
    Ok(copies)
}

/// The channels on the sites in `out`'s note that have withdrawn the release, or whose disk fails. A command
/// that was given only a site and a key from elsewhere does not find `out`. The other sites are no sources, or
/// each that was ever deleted or left behind would hold up every receipt.
fn channels_that_may_stop(out: &Path, beside_key: &Path, manifest: &Manifest) -> Vec<PathBuf> {
    let note = std::fs::read(out.join("folders.txt")).unwrap_or_default();
    let known = std::fs::read(beside_key).ok().and_then(|it| Ledger::from_copy(&it).ok());
    let channels_on = |line: &str| {
        let (relative, whole) = line.split_once('\t').unwrap_or((line, line));
        let site = out.join(relative).canonicalize().unwrap_or_else(|_| out.join(whole));
        known.iter().flat_map(Ledger::channels).map(move |(name, _)| site.join(name))
    };
    let may_stop = |copy: &PathBuf| match std::fs::read(copy) {
        Ok(bytes) => {
            Ledger::from_copy(&bytes).is_ok_and(|it| it.withdrawal(manifest.id()).is_some())
        }
        Err(error) => !matches!(
            error.kind(),
            ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
        ),
    };
    files::text(&note).lines().flat_map(channels_on).filter(may_stop).collect()
}

/// The folders of its manifest and its key, if `release` has written them for this release. Servers are given the other
/// keys than the publisher's, and copies of the public folder.
fn own_folders(
    location: Option<&Path>,
    manifest: &Manifest,
    key: &Path,
) -> Result<Vec<PathBuf>, Error> {
    let real = |path: &Path| files::if_present(path.canonicalize()).to("read", path);
    let (location, key) = (location.map_or(Ok(None), real)?, real(&key.with_file_name("."))?);
    let above_public = location.iter().filter_map(|it| Some(it.parent()?.parent()?.to_path_buf()));
    let mut own = Vec::new();
    for out in above_public.chain(key) {
        let listed = out.join("public").join(Release::MANIFEST);
        if !own.contains(&out)
            && files::is_file(&out.join("publisher.key"))?
            && files::read_manifest(&listed).is_ok_and(|it| it.id() == manifest.id())
        {
            own.push(out);
        }
    }
    Ok(own)
}
