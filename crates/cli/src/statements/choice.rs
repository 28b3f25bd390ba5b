//! Which of a channel's releases a command line means.

use std::path::Path;

use patchswarm_runtime::files;
use patchswarm_runtime::{Error, LoadedChannel, load_manifest_as_published};
use patchswarm_trust::{Listed, Manifest, Via};
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::own_out;
use crate::studio::if_sound;

/// With fewer digits, a version's name could be taken for the start of an id.
const ID_DIGITS_MIN: usize = 16;

/// The `given` patch, or any release of the channel by which it came, that has this name or id.
pub(super) fn named(given: Manifest, name: &str) -> Result<Manifest, Failure> {
    let name = name.trim();
    let (read, unread): (Vec<_>, Vec<_>) = others(&given).partition(Result::is_ok);
    let all =
        Vec::from_iter([given.clone()].into_iter().chain(read.into_iter().flatten().flatten()));
    // Two releases may have one name.
    if let Some(error) = unread.into_iter().find_map(Result::err)
        && !all.iter().any(|it| has_the_id(it, name))
    {
        let choice = Vec::from_iter(all.iter().map(label)).join(", ");
        return Err(Failure::NameUnsure { error, choice });
    }
    let is_named =
        |it: &&Manifest| version(it).is_some_and(|it| it.trim() == name) || has_the_id(it, name);
    match Vec::from_iter(all.iter().filter(is_named))[..] {
        [only] => Ok(only.clone()),
        _ => {
            let choice = Vec::from_iter(all.iter().map(label)).join(", ");
            Err(Failure::NoSuchRelease { name: name.into(), choice })
        }
    }
}

fn has_the_id(release: &Manifest, name: &str) -> bool {
    name.len() >= ID_DIGITS_MIN && release.id().to_string().starts_with(&name.to_lowercase())
}

/// Fails if the channel of the `named` release lists another that is gone from its place, and may have had
/// that name too. Its own `--out` can tell, if that is found from this folder of `keys`.
pub(super) fn ensure_no_lost_namesake(
    named: &Manifest,
    name: &str,
    keys: &Path,
) -> Result<(), Failure> {
    let name = name.trim();
    let Some(channel) = named.channel().filter(|_| !has_the_id(named, name)) else { return Ok(()) };
    for (listed, found) in channel.grant().releases[1..].iter().zip(others(named)) {
        let other = match found? {
            None => own_out::manifest(keys, listed.patch)?,
            found => found,
        };
        if listed.patch != named.id()
            && other.as_ref().and_then(version).is_none_or(|it| it.trim() == name)
        {
            let lost =
                format!("{:.ID_DIGITS_MIN$}, which is not where the channel says", listed.patch);
            let choice = format!("{}, {lost}; give an id", label(named));
            return Err(Failure::NoSuchRelease { name: name.into(), choice });
        }
    }
    Ok(())
}

/// Fails if the same command line could once have meant another release than the channel's `live` one:
/// a promotion may have come between. After a step back it always could. Otherwise the key's folder
/// tells, if that is a release's `--out`, or the key must have signed no other release that has been live.
pub(super) fn ensure_meant(live: &Manifest, keys: &Path) -> Result<(), Failure> {
    let Some(channel) = live.channel() else { return Ok(()) };
    let own = keys.join("public").join(Release::MANIFEST);
    let is_an_out = files::is_taken(&own).unwrap_or(true);
    let is_singled_out = || match is_an_out {
        true => files::read_manifest(&own).is_ok_and(|it| it.id() == live.id()),
        false => others(live)
            .all(|it| it.ok().flatten().is_some_and(|it| it.publisher() != live.publisher())),
    };
    let number = Release::maybe_sealed(live.clone(), None)?.index().number;
    let is_meant = number >= channel.grant().highest_number && is_singled_out();
    is_meant.then_some(()).ok_or_else(|| Failure::WhichRelease(label(live)))
}

/// Its version's name, and as much of its id as `--release` needs.
pub(super) fn label(manifest: &Manifest) -> String {
    let id = format!("{:.ID_DIGITS_MIN$}", manifest.id());
    version(manifest).map_or_else(|| id.clone(), |name| format!("{name} ({id})"))
}

fn version(manifest: &Manifest) -> Option<String> {
    Some(Release::maybe_sealed(manifest.clone(), None).ok()?.index().version.clone())
}

/// The other releases of the channel by which the `live` one came. `None` for each that is no longer there.
pub(super) fn others(live: &Manifest) -> impl Iterator<Item = Result<Option<Manifest>, Error>> {
    let load = |via: &Via, listed: &Listed| {
        let Via { channel, location, .. } = via.clone();
        let place = LoadedChannel { channel, location, found_at: None }.place_of(listed);
        let by_key = |key| if_sound(load_manifest_as_published(&place, key)).transpose();
        let found = via.channel.lineage().keys().find_map(by_key).transpose()?;
        let via = Via { manifest_at: vec![place], ..via.clone() };
        Ok(found.filter(|it| it.id() == listed.patch).map(|it| it.found_via(via)))
    };
    let listed = live.via().into_iter();
    listed
        .flat_map(move |via| via.channel.grant().releases[1..].iter().map(move |it| load(via, it)))
}
