//! The one rule for putting a release on a channel, which `promote`, `push` and `rollback` share.

use std::path::Path;
use std::time::Duration;

use patchswarm_runtime::files::FileContext;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChannelFile, ChannelState, Digest, Draft, PatchId, ReleaseEntry};
use patchswarm_update::Release;

use crate::Error;

/// The name under which a renewal key is granted.
pub(crate) const RENEWER: &str = "renewal";

/// How many of the releases that were live before a channel remembers, for `--release` and for rollbacks.
const FORMER_MAX: usize = 32;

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
        draft.set_release(manifest.id(), entry);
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
    ChannelFile::check_name(channel)?;
    ensure_stands(draft, patch)?;
    let mut old = draft.channel(channel).cloned().unwrap_or_default();
    // A way back is no release to go back to, and is of use only beside its own.
    let mut ways_back = std::mem::take(&mut old.ways_back);
    ways_back.retain(|_| old.live == Some(patch));
    let stands = |it: &PatchId| *it != patch && draft.withdrawal(*it).is_none();
    let earlier = old.served().filter(stands).filter(|it| (placing.can_serve_too)(*it));
    let mut former = Vec::new();
    for before in old.named().chain(old.former.iter().copied()) {
        if before != patch && !former.contains(&before) && former.len() < FORMER_MAX {
            former.push(before);
        }
    }
    let ranks = old.named().chain([patch]).map(|it| rank(draft, it));
    let state = ChannelState {
        live: Some(patch),
        ways_back,
        earlier: earlier.take(placing.earlier).collect(),
        former,
        highest_rank: ranks.fold(old.highest_rank, u64::max),
        promoted_ms: now_ms,
        promotions: old.promotions,
        valid_ms: placing.valid.map(|it| it.as_millis() as u64),
        site: placing.site,
        ..ChannelState::default()
    };
    draft.set_channel(channel, state);
    Ok(())
}

/// Gives a release that has been [entered](enter) to `percent` of a channel's players. The rest keep its live one.
pub(crate) fn roll_out(
    draft: &mut Draft,
    channel: &str,
    (patch, percent): (PatchId, u8),
    placing: &Placing,
    now_ms: u64,
) -> Result<(), Error> {
    ensure_stands(draft, patch)?;
    let mut state = draft.channel(channel).cloned().unwrap_or_default();
    if let Some(replaced) = state.next.replace(patch).filter(|it| *it != patch) {
        state.earlier.insert(0, replaced);
        state.former.insert(0, replaced);
    }
    for (list, len) in [(&mut state.earlier, placing.earlier), (&mut state.former, FORMER_MAX)] {
        list.retain(|it| *it != patch);
        list.truncate(len);
    }
    let highest_rank = state.highest_rank.max(rank(draft, patch));
    let valid_ms = placing.valid.map(|it| it.as_millis() as u64);
    let state = ChannelState { percent, highest_rank, promoted_ms: now_ms, valid_ms, ..state };
    draft.set_channel(channel, state);
    Ok(())
}

/// Replaces the withdrawn live release of a store's channel, which keeps its settings.
pub(crate) fn put_instead(draft: &mut Draft, channel: &str, patch: PatchId) -> Result<(), Error> {
    let state = draft.channel(channel).cloned().unwrap_or_default();
    let valid = state.valid_ms.map(Duration::from_millis);
    let placing =
        Placing { earlier: state.earlier.len(), valid, site: None, can_serve_too: &|_| true };
    put(draft, channel, patch, &placing, unix_ms())
}

/// The kept releases to which a channel may step back, the last live one first. One that is newer than the live
/// release was left on purpose.
pub(crate) fn older_releases(draft: &Draft, state: &ChannelState) -> impl Iterator<Item = PatchId> {
    let number = |patch| draft.release(patch).map(|it| it.number);
    let live = state.live.and_then(number);
    state.former.iter().copied().filter(move |it| number(*it).is_some() && number(*it) < live)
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
