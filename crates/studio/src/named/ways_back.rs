//! The deltas back that `push` stores, and which of them a channel offers.
//!
//! A way back is a second manifest of an earlier build. It is entered as a release only once a channel offers it.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::{ChannelState, Draft, Ledger, Manifest, PatchId, ReleaseEntry, WayBack};
use patchswarm_update::Release;

use super::{NamedError, NamedStore};
use crate::{Error, roster};

/// A release keeps the ways from so many later ones, since one that stays live may see many betas.
const KEPT_MAX: usize = 8;

/// The releases to which a push with this `number` may be rolled back: its own channel's live one, and the earliest
/// that is live on any, where a beta goes next.
pub(super) fn destinations(ledger: &Ledger, file: &str, number: u64) -> Vec<PatchId> {
    let number_of = |patch: PatchId| ledger.release(patch).map(|it| it.number);
    let is_usable = |it: &PatchId| {
        ledger.withdrawal(*it).is_none() && number_of(*it).is_some_and(|it| it < number)
    };
    let lives = ledger.channels().filter_map(|(_, it)| it.live).filter(is_usable);
    let own = ledger.channel(file).and_then(|it| it.live).filter(is_usable);
    let both = [own, lives.min_by_key(|it| number_of(*it))];
    Vec::from_iter(BTreeSet::from_iter(both.into_iter().flatten()))
}

/// Lists a way under the release that it leads `to`.
pub(super) fn note(draft: &mut Draft, to: PatchId, way: WayBack) {
    let Some(mut entry) = draft.release(to).map(|it| it.to_entry()) else { return };
    entry.ways_back.insert(0, way);
    let is_offered = |way| draft.channels().any(|(_, it)| it.ways_back.contains(&way));
    let later = entry.ways_back.split_off(KEPT_MAX.min(entry.ways_back.len()));
    entry.ways_back.extend(later.into_iter().filter(|it| is_offered(*it)));
    draft.set_release(to, entry);
}

/// The manifests that are ways back, and no releases to the studio.
pub(super) fn manifests(ledger: &Ledger) -> BTreeSet<PatchId> {
    ledger.releases().flat_map(|(_, it)| it.ways_back()).map(|it| it.manifest).collect()
}

/// Has a channel that has just changed offer the way to its live release from the one that players may have to leave:
/// that of its rollout, or else the latest that it named `before`. The store is read under the `ledger`.
pub(super) fn offer(
    store: &NamedStore,
    ledger: &Ledger,
    draft: &mut Draft,
    (file, before): (&str, &ChannelState),
) -> Option<()> {
    let state = draft.channel(file)?.clone();
    let (live, to) = (state.live?, draft.release(state.live?)?.to_entry());
    let mut left = [state.next, before.live, before.next].into_iter().flatten();
    let way = left.find_map(|from| to.ways_back.iter().find(|it| it.from == from))?;
    if state.ways_back.contains(way) || draft.withdrawal(way.manifest).is_some() {
        return None;
    }
    // Players get back without it too.
    let warn = |error: &Error| tracing::warn!(%error, "players who go back will get no delta");
    let manifest = load(store, ledger, way.manifest, live).inspect_err(warn).ok()?;
    if draft.is_stopped(manifest.publisher()) || roster::names_a_revoked_key(draft, &manifest) {
        return None;
    }
    // It is withdrawn with its predecessor, and a ticket for that admits to it.
    let version = format!("{} (way back {:.8})", to.version, way.manifest);
    let entry = ReleaseEntry::new(version, to.number, manifest.publisher(), to.added_ms);
    draft.set_release(way.manifest, ReleaseEntry { predecessors: vec![live], ..entry });
    roster::apply_to(draft, &manifest);
    draft.set_channel(file, ChannelState { ways_back: vec![*way], ..state });
    Some(())
}

/// The thief of a granted key can list any manifest as a way, so its build is compared with that which it leads `to`.
fn load(store: &NamedStore, ledger: &Ledger, way: PatchId, to: PatchId) -> Result<Manifest, Error> {
    let open = |patch| Ok::<_, Error>(Release::new(store.manifest(ledger, patch)?)?);
    let (way, to) = (open(way)?, open(to)?);
    let (manifest, version) = (way.manifest(), &to.index().version);
    if !way.installs_the_same_as(&to) {
        return Err(NamedError::FalseWayBack(version.clone()).into());
    }
    let shared = HashSet::<_>::from_iter(to.manifest().objects());
    let is_own = |generation| manifest.object(generation).is_some_and(|it| !shared.contains(&it));
    store.ensure_objects(manifest, version, is_own).map(|()| manifest.clone())
}
