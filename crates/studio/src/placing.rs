//! The one rule for putting a release on a channel, which `promote`, `push` and `rollback` share.

use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChannelFile, ChannelState, Digest, Draft, Exit, PatchId, ReleaseEntry};
use patchswarm_update::Release;

use crate::Error;

/// The name under which a renewal key is granted.
pub(crate) const RENEWER: &str = "renewal";

/// How a release goes on a channel.
pub(crate) struct Placing<'a> {
    /// How many earlier releases the servers go on serving.
    pub(crate) earlier: usize,
    /// For how long the channel holds. `None` is for ever.
    pub(crate) valid: Option<Duration>,
    /// See [`site_of`]. A named store has none.
    pub(crate) site: Option<[u8; 8]>,
    /// Whether one server can serve an earlier release beside the new one.
    pub(crate) can_serve_too: &'a dyn Fn(PatchId) -> bool,
}

/// Keeps a release in the ledger, unless that has it already.
pub(crate) fn enter(draft: &mut Draft, release: &Release, now_ms: u64) {
    let (manifest, index) = (release.manifest(), release.index());
    if draft.release(manifest.id()).is_none() {
        let version = index.version.chars().filter(|it| !it.is_control()).take(400).collect();
        let entry = ReleaseEntry::new(version, index.number, manifest.publisher(), now_ms);
        draft.set_release(manifest.id(), ReleaseEntry { turn: draft.turn(), ..entry });
    }
}

/// Makes a release that has been [entered](enter) the live one of a channel, which may be new. Any rollout ends.
pub(crate) fn put(
    draft: &mut Draft,
    channel: &str,
    patch: PatchId,
    placing: &Placing,
    now_ms: u64,
) -> Result<(), Error> {
    place(draft, channel, patch, placing, now_ms, |state| state.give_to_all(patch))
}

/// Gives a release that has been [entered](enter) to `percent` of a channel's players. The rest keep its live one.
pub(crate) fn roll_out(
    draft: &mut Draft,
    channel: &str,
    (patch, percent): (PatchId, u8),
    placing: &Placing,
    now_ms: u64,
) -> Result<(), Error> {
    place(draft, channel, patch, placing, now_ms, |state| state.give_to_some(patch, percent))
}

/// Replaces the withdrawn live release of a store's channel, which keeps its settings and any other release's rollout.
pub(crate) fn put_instead(draft: &mut Draft, channel: &str, patch: PatchId) -> Result<(), Error> {
    let state = draft.channel(channel).cloned().unwrap_or_default();
    let valid = state.valid_ms.map(Duration::from_millis);
    let placing =
        Placing { earlier: state.earlier.len(), valid, site: None, can_serve_too: &|_| true };
    place(draft, channel, patch, &placing, unix_ms(), |state| state.replace_live(patch))
}

/// Lets `choose` give the release to some of the channel's players, and brings the rest of the entry in line.
fn place(
    draft: &mut Draft,
    channel: &str,
    patch: PatchId,
    placing: &Placing,
    now_ms: u64,
    choose: impl FnOnce(&mut ChannelState),
) -> Result<(), Error> {
    ChannelFile::check_name(channel)?;
    ensure_stands(draft, patch)?;
    let old = draft.channel(channel).cloned().unwrap_or_default();
    let mut state = old.clone();
    choose(&mut state);
    state.past.abandon(|it| draft.is_withdrawn_for_good(it));
    // A way back is of use only beside its own release, so servers keep none as an earlier one.
    let had = old.live.into_iter().chain(old.next).chain(old.earlier.iter().copied());
    let stands = |it: &PatchId| !state.names(*it) && draft.withdrawal(*it).is_none();
    let earlier = had.filter(stands).filter(|it| (placing.can_serve_too)(*it));
    let ranks = old.named().chain([patch]).map(|it| rank(draft, it));
    let state = ChannelState {
        earlier: earlier.take(placing.earlier).collect(),
        highest_rank: ranks.fold(old.highest_rank, u64::max),
        promoted_ms: now_ms,
        valid_ms: placing.valid.map(|it| it.as_millis() as u64),
        site: placing.site,
        ..state
    };
    draft.set_channel(channel, state);
    Ok(())
}

/// Changes a channel's entry, unless `edit` leaves it as it is.
pub(crate) fn edit(draft: &mut Draft, channel: &str, edit: impl FnOnce(&mut ChannelState)) {
    let old = draft.channel(channel).cloned().unwrap_or_default();
    let mut state = old.clone();
    edit(&mut state);
    if state != old {
        draft.set_channel(channel, state);
    }
}

/// The kept releases to which a channel may step back, the last live one first.
pub(crate) fn older_releases(draft: &Draft, state: &ChannelState) -> impl Iterator<Item = PatchId> {
    state.past.returns().filter(|it| draft.release(*it).is_some())
}

/// Whether a key that has been revoked has made the release. It may be a thief's, whose patterns nothing must inherit.
pub(crate) fn is_distrusted(draft: &Draft, patch: PatchId) -> bool {
    draft.release(patch).is_some_and(|it| draft.keys().revoked.contains(&it.signer))
}

/// The release that most of a channel's players have, and that of its rollout. Players keep theirs while it names none.
pub(crate) fn last_given(state: &ChannelState) -> (Option<PatchId>, Option<PatchId>) {
    let rolled_out = state.past.iter().next().filter(|it| it.1 == Exit::RolledOut);
    match state.live {
        Some(live) => (Some(live), state.next),
        None => (state.past.returns().next(), rolled_out.map(|it| it.0)),
    }
}

/// What a release is called in messages.
pub(crate) fn version_of(draft: &Draft, patch: PatchId) -> String {
    draft.release(patch).map_or_else(|| format!("{patch:.16}"), |it| it.version.into())
}

/// Fails if the release is withdrawn.
pub(crate) fn ensure_stands(draft: &Draft, patch: PatchId) -> Result<(), Error> {
    match draft.withdrawal(patch).and_then(|it| it.reason_for(patch)) {
        Some(reason) => Err(patchswarm_runtime::Error::Withdrawn(reason.into()).into()),
        None => Ok(()),
    }
}

/// A release's number, or the time of its unlock if that is higher.
fn rank(draft: &Draft, patch: PatchId) -> u64 {
    let number = draft.release(patch).map_or(0, |it| it.number);
    number.max(draft.unlock(patch).map_or(0, |it| it.at_ms))
}

/// A hash of this machine's name and of a channel's folder, by which a copy of the channel shows.
pub(crate) fn site_of(folder: &Path) -> Result<[u8; 8], Error> {
    let real = folder.canonicalize().or_else(|_| std::path::absolute(folder)).to("read", folder)?;
    let host = gethostname::gethostname();
    let named = [host.as_encoded_bytes(), b"\0", real.as_os_str().as_encoded_bytes()].concat();
    Ok(*Digest::of(&named).0.first_chunk().expect("a hash has 32 bytes"))
}
