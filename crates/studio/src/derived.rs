//! The origins' keys that a thief of a publisher's key may be able to work out.
//!
//! Before ledgers, `amend` derived an added origin's key from the publisher's, and later releases carried it on. Such a
//! key looks like any other, so the ledger lists each key from those days that is not shown to be random.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use patchswarm_trust::{Draft, Game, Keys, Manifest, PeerId};

use crate::origin_keys::OriginSecret;
use crate::{Error, KeyError, roster};

/// Lists the running origins' keys on which these releases cast doubt: each that is a spare of one of them, and each
/// that one of them has in any place but the first. The latter counts as the latest such publisher's.
pub(crate) fn enter(draft: &mut Draft, manifests: &[Manifest]) {
    let mut old = latest_publishers_first(draft.game(), manifests);
    old.retain(|it| is_from_before_ledgers(it));
    let spares = old.iter().flat_map(|it| spares_of(it).map(|key| (key, it.publisher())));
    let spares = BTreeMap::from_iter(spares);
    for manifest in old {
        for (index, origin) in roster::terms_of(draft, manifest).origins.into_iter().enumerate() {
            let derived = &mut draft.keys_mut().provenance.derived;
            if let Some(source) = spares.get(&origin.key) {
                derived.insert(origin.key, *source);
            } else if index > 0 {
                derived.entry(origin.key).or_insert(manifest.publisher());
            }
        }
    }
}

/// The same for releases that are new to the ledger, by the keys' files too, which name the source of a derived key.
/// An added origin may have moved up to the first place, so only its file shows that the first key is random.
pub(crate) fn enter_new(
    draft: &mut Draft,
    manifests: &[Manifest],
    key_folders: &[PathBuf],
) -> Result<(), Error> {
    enter(draft, manifests);
    let mut sorted = latest_publishers_first(draft.game(), manifests).into_iter();
    sorted.try_for_each(|it| enter_by_files(draft, it, key_folders))
}

fn enter_by_files(
    draft: &mut Draft,
    manifest: &Manifest,
    key_folders: &[PathBuf],
) -> Result<(), Error> {
    let is_old = is_from_before_ledgers(manifest);
    for origin in roster::terms_of(draft, manifest).origins {
        if !is_old && draft.keys().has_server_key(origin.key) {
            continue;
        }
        let file = OriginSecret::find(origin.key, key_folders)?;
        match file.map(|it| it.derived_from) {
            Some(Some(source)) if draft.game().has_retired(source) => {
                draft.keys_mut().provenance.derived.insert(origin.key, source);
            }
            Some(None) => {}
            None if !is_old => {}
            _ => {
                let derived = &mut draft.keys_mut().provenance.derived;
                derived.entry(origin.key).or_insert(manifest.publisher());
            }
        }
    }
    Ok(())
}

/// The keys that end with the retired `owner`'s, and any that an earlier handover has left.
pub(crate) fn from_owner(known: &Draft, manifests: &[Manifest], owner: PeerId) -> Vec<PeerId> {
    // The first format of ledgers had no list.
    let mut draft = known.clone();
    enter(&mut draft, manifests);
    let is_left =
        |key, source| draft.game().has_retired(source) && !draft.keys().revoked.contains(key);
    let listed = draft.keys().provenance.derived.iter();
    let listed = listed.filter(|(key, source)| **source == owner || is_left(*key, **source));
    let own = manifests.iter().filter(|it| it.terms().game.is_none() && it.publisher() == owner);
    let keys = own.flat_map(spares_of).chain(listed.map(|(key, _)| *key));
    Vec::from_iter(BTreeSet::from_iter(keys))
}

/// Fails if the holder of a retired key may be able to confirm a release that names the roster's origins.
pub(crate) fn ensure_none_is_retired(game: &Game, keys: &Keys) -> Result<(), KeyError> {
    for origin in keys.running_origins() {
        let source = keys.provenance.derived.get(&origin.key);
        if let Some(&source) = source.filter(|it| game.has_retired(**it)) {
            return Err(KeyError::FromARetiredKey { address: origin.address, source_key: source });
        }
    }
    Ok(())
}

pub(crate) fn is_from_before_ledgers(manifest: &Manifest) -> bool {
    manifest.index().is_some() && manifest.terms().game.is_none()
}

fn latest_publishers_first<'a>(game: &Game, manifests: &'a [Manifest]) -> Vec<&'a Manifest> {
    let signed_by = |owner| manifests.iter().filter(move |it| it.publisher() == owner);
    let mut sorted = Vec::from_iter(game.owners().flat_map(signed_by));
    sorted.reverse();
    sorted
}

fn spares_of(manifest: &Manifest) -> impl Iterator<Item = PeerId> {
    manifest.origin_keys().skip(manifest.published_origins().len())
}
