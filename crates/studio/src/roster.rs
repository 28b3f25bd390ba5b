//! The ledger's roster, which binds each origin's address to its key.

use patchswarm_trust::{
    Draft, Ledger, Manifest, ORIGINS_MAX, Origin, PeerId, RosterOrigin, Servers, Terms,
};

/// The release's terms under the servers that the draft has for it.
pub(crate) fn terms_of(draft: &Draft, manifest: &Manifest) -> Terms {
    let listed = draft.servers(manifest.id());
    let amended = listed.and_then(|it| manifest.terms_with(&it.origins, &it.mirrors).ok());
    amended.unwrap_or_else(|| manifest.terms().clone())
}

/// Gives a game that has no roster the origins of this release.
pub(crate) fn begin(draft: &mut Draft, manifest: &Manifest) {
    if draft.keys().origins.is_empty() {
        replace(draft, manifest);
    }
}

/// Has the roster follow a release that is going live. If a later one has been live, it only gains origins.
pub(crate) fn take(draft: &mut Draft, manifest: &Manifest) {
    let own = draft.release(manifest.id()).map_or(0, |it| it.number);
    let is_the_latest = draft.releases().all(|(_, it)| it.number <= own);
    match is_the_latest {
        true => replace(draft, manifest),
        false => {
            begin(draft, manifest);
            add(draft, manifest);
        }
    }
}

/// Adds the origins of a served release, since each can confirm it. One address runs with one key.
pub(crate) fn add(draft: &mut Draft, manifest: &Manifest) {
    if names_a_revoked_key(draft, manifest) || draft.withdrawal(manifest.id()).is_some() {
        return;
    }
    for origin in terms_of(draft, manifest).origins {
        let is_known = |it: Origin| it.key == origin.key || it.address == origin.address;
        if !draft.keys().running_origins().any(is_known) {
            bind(draft, &origin);
        }
    }
}

/// Whether the release names a key that has been revoked.
pub(crate) fn names_a_revoked_key(draft: &Draft, manifest: &Manifest) -> bool {
    let mut keys = manifest.origin_keys().chain([manifest.terms().admission, manifest.publisher()]);
    keys.any(|key| key != draft.game().owner() && draft.keys().revoked.contains(&key))
}

fn replace(draft: &mut Draft, manifest: &Manifest) {
    if names_a_revoked_key(draft, manifest) {
        return;
    }
    let before = Vec::from_iter(draft.keys().running_origins());
    let lives = Vec::from_iter(draft.channels().filter_map(|(_, it)| it.live));
    let amendments = Vec::from_iter(lives.iter().filter_map(|it| draft.servers(*it)));
    let was_left = |address: &String| {
        amendments.iter().flat_map(|it| &it.former_origins).any(|it| it.1 == *address)
    };
    // The release may have been made before its origin was moved.
    let current = |listed: Origin| match before.iter().find(|it| it.key == listed.key) {
        Some(moved) if was_left(&listed.address) => moved.clone(),
        _ => listed,
    };
    let mut running = Vec::from_iter(terms_of(draft, manifest).origins.into_iter().map(current));
    // An origin is retired only once no channel's live release can still list it.
    let is_live_everywhere = lives.iter().all(|it| *it == manifest.id());
    for old in before {
        let is_replaced = running.iter().any(|it| it.key == old.key || it.address == old.address);
        if !is_replaced && (!is_live_everywhere || manifest.origin_index(&old.key).is_some()) {
            running.push(old);
        }
    }
    draft.keys_mut().admission = Some(manifest.terms().admission);
    set(draft, running, manifest.terms().spare_origins.clone());
}

/// Gives a release the roster's addresses, since origins may have been moved or added after it was signed.
pub(crate) fn apply_to(draft: &mut Draft, manifest: &Manifest) {
    let (patch, terms) = (manifest.id(), terms_of(draft, manifest));
    let mut origins = Vec::from_iter(terms.origins.iter().map(|it| it.address.clone()));
    let listed = origins.clone();
    for running in draft.keys().running_origins() {
        match manifest.origin_index(&running.key).map(usize::from) {
            Some(index) if index < origins.len() => origins[index] = running.address,
            Some(index) if index == origins.len() => origins.push(running.address),
            _ => {}
        }
    }
    if origins != listed {
        let known = draft.servers(patch).cloned().unwrap_or_default();
        draft.set_servers(
            patch,
            Servers { origins, mirrors: terms.mirrors, imported: None, ..known },
        );
    }
}

/// Gives a release the mirror `new` in place of `old`, if it has that.
pub(crate) fn replace_mirror(draft: &mut Draft, manifest: &Manifest, old: &str, new: &str) {
    let Terms { origins, mut mirrors, .. } = terms_of(draft, manifest);
    if let Some(at) = mirrors.iter().position(|it| it == old) {
        match mirrors.iter().any(|it| it == new) {
            true => _ = mirrors.remove(at),
            false => mirrors[at] = new.into(),
        }
        let mut servers = draft.servers(manifest.id()).cloned().unwrap_or_default();
        servers.former_mirrors.retain(|it| it != old && it != new);
        servers.former_mirrors.insert(0, old.into());
        servers.former_mirrors.truncate(patchswarm_trust::LISTED_MAX);
        let origins = origins.into_iter().map(|it| it.address).collect();
        draft.set_servers(manifest.id(), Servers { origins, mirrors, ..servers });
    }
}

/// Notes that an origin has been added or moved.
pub(crate) fn bind(draft: &mut Draft, origin: &Origin) {
    let mut running = Vec::from_iter(draft.keys().running_origins());
    running.retain(|it| it.key == origin.key || it.address != origin.address);
    match running.iter_mut().find(|it| it.key == origin.key) {
        Some(known) => known.clone_from(origin),
        None => running.push(origin.clone()),
    }
    set(draft, running, draft.keys().spare_origins().collect());
}

/// Replaces the keys of the origins that may be added later.
pub(crate) fn set_spares(draft: &mut Draft, spare: Vec<PeerId>) {
    set(draft, draft.keys().running_origins().collect(), spare);
}

fn set(draft: &mut Draft, running: Vec<Origin>, mut spare: Vec<PeerId>) {
    spare.retain(|key| running.iter().all(|it| it.key != *key));
    let running =
        running.into_iter().map(|it| RosterOrigin { key: it.key, address: Some(it.address) });
    let spare = spare.into_iter().map(|key| RosterOrigin { key, address: None });
    draft.keys_mut().origins = running.chain(spare).take(ORIGINS_MAX).collect();
}

/// The origins that could confirm a release: those that it lists, and any of its spare ones that runs.
pub(crate) fn origins_of(manifest: &Manifest, ledger: &Ledger) -> Vec<Origin> {
    let listed = ledger.servers(manifest.id());
    let amended = listed.and_then(|it| manifest.terms_with(&it.origins, &it.mirrors).ok());
    let mut origins = amended.as_ref().unwrap_or(manifest.terms()).origins.clone();
    for running in ledger.keys().running_origins() {
        let is_listed = origins.iter().any(|it| it.key == running.key);
        if !is_listed && manifest.origin_index(&running.key).is_some() {
            origins.push(running);
        }
    }
    origins
}

/// The addresses that a release's origins have left. A machine may still run there.
pub(crate) fn former_origins(manifest: &Manifest, servers: Option<&Servers>) -> Vec<Origin> {
    let present = manifest.terms().origins.iter().map(|it| it.address.clone()).collect();
    let Servers { origins, former_origins, .. } =
        servers.cloned().unwrap_or(Servers { origins: present, ..Servers::default() });
    let published = manifest.published_origins().iter().map(|it| it.address.clone());
    let mut former = Vec::new();
    for (index, address) in former_origins.into_iter().chain((0..).zip(published)) {
        let is_current = origins.get(usize::from(index)) == Some(&address);
        let origin = manifest.origin_keys().nth(index.into()).map(|key| Origin { key, address });
        former.extend(origin.filter(|it| !is_current && !former.contains(it)));
    }
    former
}
