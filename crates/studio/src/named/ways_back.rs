//! The deltas back that `push` stores, and which of them a channel offers.
//!
//! A way back is a second manifest of an earlier build. It is entered as a release only once a channel offers it.

use std::collections::{BTreeSet, HashSet};

use patchswarm_trust::{ChannelState, Draft, Ledger, Manifest, PatchId, ReleaseEntry, WayBack};
use patchswarm_update::Release;

use super::{NamedError, NamedStore, bases};
use crate::{Error, roster};

/// A release keeps the ways from so many later ones, since one that stays live may see many betas.
const KEPT_MAX: usize = 8;

/// A channel offers so many ways at once. Each takes one of a server's places.
const OFFERED_MAX: usize = 4;

/// The releases to which a `new` one may be rolled back: its own channel's live one, and the players' if it is ahead of
/// that. A delta to a release that it will never replace would cost each hotfix a read of the whole difference.
pub(super) fn destinations(
    store: &NamedStore,
    ledger: &Ledger,
    (file, new): (&str, &Release),
) -> Result<BTreeSet<PatchId>, Error> {
    let stands = |it: &PatchId| ledger.withdrawal(*it).is_none();
    let mut all = BTreeSet::from_iter(ledger.channel(file).and_then(|it| it.live).filter(stands));
    let players = bases::players_release(&Draft::after(ledger, ledger.change()), file);
    if let Some(players) = players.filter(|it| stands(it) && !all.contains(it))
        && !is_left_behind(store, ledger, (file, new), players)?
    {
        all.insert(players);
    }
    Ok(all)
}

/// Whether the `players`' release has moved much further than the `new` one from the last that both channels had, as
/// beside a channel that keeps an old version of the game.
fn is_left_behind(
    store: &NamedStore,
    ledger: &Ledger,
    (file, new): (&str, &Release),
    players: PatchId,
) -> Result<bool, Error> {
    let theirs = ledger.channels().map(|it| it.1).filter(|it| it.live == Some(players));
    let theirs = BTreeSet::from_iter(theirs.flat_map(|it| it.former()).chain([players]));
    let mut own =
        ledger.channel(file).into_iter().flat_map(|it| it.live.into_iter().chain(it.former()));
    let Some(fork) = own.find(|it| theirs.contains(it)).filter(|it| *it != players) else {
        return Ok(false);
    };
    let distance = |patch| match store.manifest(ledger, patch) {
        Err(Error::Named(NamedError::LostManifest(_))) => Ok(None),
        read => Ok::<_, Error>(Some(new.pieces_lacking_of(&Release::maybe_sealed(read?, None)?))),
    };
    Ok(distance(players)?.zip(distance(fork)?).is_some_and(|(far, near)| far > 2 * near + 1))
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

/// Has a channel that has just changed offer the ways to its live release from those that players may have to leave:
/// that of its rollout, and those that it named `before`. The store is read under the `ledger`.
pub(super) fn offer(
    store: &NamedStore,
    ledger: &Ledger,
    draft: &mut Draft,
    (file, before): (&str, &ChannelState),
) {
    let next = draft.channel(file).and_then(|it| it.next);
    for from in [before.next, before.live, next].into_iter().flatten() {
        offer_from(store, ledger, draft, (file, from));
    }
}

fn offer_from(
    store: &NamedStore,
    ledger: &Ledger,
    draft: &mut Draft,
    (file, from): (&str, PatchId),
) -> Option<()> {
    let mut state = draft.channel(file)?.clone();
    let (live, to) = (state.live?, draft.release(state.live?)?.to_entry());
    let way = to.ways_back.iter().find(|it| it.from == from)?;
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
    draft.set_release(
        way.manifest,
        ReleaseEntry { predecessors: vec![live], turn: to.turn, ..entry },
    );
    roster::apply_to(draft, &manifest);
    // An install that came to that build by a way back holds the way's id.
    let others =
        draft.release(from).into_iter().flat_map(|it| it.ways_back()).map(|it| it.manifest);
    let ids = [from].into_iter().chain(others.filter(|it| draft.release(*it).is_some()));
    state.ways_back.splice(..0, ids.map(|from| WayBack { from, ..*way }));
    let mut offered = BTreeSet::new();
    state.ways_back.retain(|it| {
        offered.contains(&it.manifest) || offered.len() < OFFERED_MAX && offered.insert(it.manifest)
    });
    draft.set_channel(file, state);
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
