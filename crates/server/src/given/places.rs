//! Where an origin that is given its manifests reads the ledger.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, Options, SourceKind, is_url, statement_location};
use patchswarm_trust::{Game, Manifest};
use patchswarm_update::Release;

use super::GivenRelease;
use super::sites::Sites;
use crate::readers;
use crate::server::Server;

/// What one reader reads.
pub(super) enum Place {
    File(PathBuf, SourceKind),
    Sites(Sites),
}

impl Place {
    /// Keeps reading it until the server stops.
    pub(super) fn watch(&self, server: &Server) {
        let (sources, controls) = (&server.sources, &server.controls);
        match self {
            Self::File(location, _) => readers::watch_place(sources, location, controls),
            Self::Sites(sites) => sources.keep_reading(controls, readers::READ_EVERY, |round| {
                sources.place_read(&sites.note, round, &sites.read());
                true
            }),
        }
    }

    fn location(&self) -> &Path {
        match self {
            Self::File(location, _) => location,
            Self::Sites(sites) => &sites.note,
        }
    }

    fn kind(&self) -> SourceKind {
        match self {
            Self::File(_, kind) => *kind,
            Self::Sites(_) => SourceKind::Copy,
        }
    }
}

/// Tells the server's sources of each game's places, and returns them all. A game has none unless each of its
/// releases has one, since a withdrawal need not have been written to another release's.
pub(super) fn name_sources(
    server: &Server,
    releases: &mut [GivenRelease],
) -> Result<Vec<Place>, Error> {
    let Some(origin) = &server.config.origin else { return Ok(Vec::new()) };
    let mut found = Vec::new();
    for GivenRelease { options, keeper, .. } in releases {
        found.push((keeper.clone(), places_of(options, keeper.memory().game(), &origin.key)?));
        if let Some(followed) = options.manifest.followed() {
            keeper.set_channels(vec![followed.name.clone()], Default::default());
        }
    }
    let lacking = Vec::from_iter(found.iter().filter(|it| it.1.is_empty()).map(|it| it.0.clone()));
    let mut all = Vec::<Place>::new();
    for (keeper, places) in found {
        let has_a_channel = places.iter().any(|it| it.kind() == SourceKind::Channel);
        if has_a_channel || !lacking.iter().any(|it| it.is(&keeper)) {
            for place in places {
                server.sources.set_place(place.location(), place.kind(), Some(&keeper));
                if all.iter().all(|it| it.location() != place.location()) {
                    all.push(place);
                }
            }
        }
    }
    Ok(all)
}

fn places_of(options: &mut Options, game: &Game, key: &Path) -> Result<Vec<Place>, Error> {
    let location = options.location.clone();
    let location = location.as_deref();
    if options.manifest.index().is_none() {
        return copy_beside_the_publishers_key(location, game);
    } else if let Some(followed) = options.manifest.followed() {
        return Ok(vec![Place::File(followed.location.clone(), SourceKind::Channel)]);
    } else if let Some(url) = location.filter(|it| is_url(it)) {
        let urls = [url].into_iter().chain(options.found_at.as_deref());
        return Ok(urls.map(|it| Place::File(statement_location(it), SourceKind::Copy)).collect());
    }
    let mut copies = Vec::new();
    for out in own_folders(location, &options.manifest, key)? {
        let manifest = out.join("public").join(Release::MANIFEST);
        let beside_key = out.join(format!("{:.16}.ledger", game.id()));
        let sites = Sites::that_may_stop(&out, &beside_key, options.manifest.id());
        copies.extend(
            [statement_location(&manifest), beside_key].map(|it| Place::File(it, SourceKind::Copy)),
        );
        copies.extend(sites.map(Place::Sites));
        // An earlier program's withdrawal may lie there too.
        if !location.is_some_and(|it| it.canonicalize().is_ok_and(|it| it == manifest)) {
            options.also_at.push(manifest);
        }
    }
    Ok(copies)
}

/// A plain patch has a source only if its manifest lies in the folder that `publish` has written.
fn copy_beside_the_publishers_key(
    manifest: Option<&Path>,
    game: &Game,
) -> Result<Vec<Place>, Error> {
    let Some(manifest) = manifest.filter(|it| !is_url(it)) else { return Ok(Vec::new()) };
    let copy = manifest.with_file_name(format!("{:.16}.ledger", game.id()));
    let is_the_studios = files::is_file(&manifest.with_file_name("publisher.key"))?;
    let copies = [statement_location(manifest), copy].map(|it| Place::File(it, SourceKind::Copy));
    Ok(if is_the_studios { copies.into() } else { Vec::new() })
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
