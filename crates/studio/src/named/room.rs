//! Keeps the releases that a game's channels list within what one server can carry.

use std::collections::BTreeSet;

use patchswarm_trust::{ChannelState, Draft, PatchId};

use super::NamedError;
use crate::placing;

/// A server's node holds so many releases, which is the limit of the wire protocol.
const SERVED_MAX: usize = 64;

/// One place stays free, since a server fetches a release before that replaces another.
const CHOSEN_MAX: usize = SERVED_MAX - 1;

/// Fails if giving this release to `percent` of a channel would make more releases live than a server can carry. A
/// release that takes another's place is never refused. `None` stands for one that is yet to be made.
pub(super) fn ensure_a_place(
    draft: &Draft,
    file: &str,
    (patch, percent): (Option<PatchId>, u8),
) -> Result<(), NamedError> {
    let chosen = |(_, it): (&str, &ChannelState)| it.live.into_iter().chain(it.next);
    let before = BTreeSet::from_iter(draft.channels().flat_map(chosen)).len();
    let staying = draft.channel(file).and_then(|it| it.live).filter(|_| percent < 100);
    let others = draft.channels().filter(|it| it.0 != file).flat_map(chosen);
    let after = BTreeSet::from_iter(others.chain(staying).map(Some).chain([patch])).len();
    match has_servers(draft) && after > before.max(CHOSEN_MAX) {
        true => Err(NamedError::NoPlace(CHOSEN_MAX)),
        false => Ok(()),
    }
}

/// Has servers give up the oldest earlier releases, and then the ways back, until they can carry the rest. They
/// keep the `wanted` release.
pub(super) fn make(draft: &mut Draft, wanted: PatchId) {
    let served =
        |draft: &Draft| BTreeSet::from_iter(draft.channels().flat_map(|it| it.1.served())).len();
    // A release that the channel has never had is waiting for an origin to fetch it.
    let spare = |it: &ChannelState| {
        it.earlier.iter().rposition(|patch| *patch != wanted && it.has_left(*patch))
    };
    while has_servers(draft) && served(draft) > SERVED_MAX {
        let fullest = draft.channels().max_by_key(|(_, it)| (spare(it), it.ways_back.len()));
        let fullest = fullest.filter(|(_, it)| spare(it).is_some() || !it.ways_back.is_empty());
        let Some(file) = fullest.map(|it| it.0.to_owned()) else { return };
        placing::edit(draft, &file, |state| match spare(state) {
            Some(place) => _ = state.earlier.remove(place),
            None => _ = state.ways_back.pop(),
        });
    }
}

fn has_servers(draft: &Draft) -> bool {
    draft.keys().running_origins().next().is_some()
}
