//! `rollback`: withdraws a channel's live release, and steps back on every channel that has it, in one swap.
//!
//! A withdrawal cannot be undone, so the command never guesses. After a rollback the same command line means the same
//! release, until the channel is promoted again.

use std::collections::BTreeMap;

use patchswarm_trust::{ChannelState, Draft, Identity, Manifest, PatchId, Statement};
use serde::Serialize;

use super::{NamedError, NamedStore, channel_file, channel_name, find_release, ways_back};
use crate::placing::{self, version_of};
use crate::telling::{Act, Announcement};
use crate::{Error, roster};

/// What to roll back.
#[derive(Clone, Debug)]
pub struct Rollback {
    /// The channel's name.
    pub channel: String,
    /// The name or id of the release to withdraw. The channel must name it, unless it is withdrawn already. By default
    /// it is that of a rollout, or else the live one.
    pub release: Option<String>,
    /// One line that players are shown.
    pub reason: Option<String>,
}

/// The outcome of a rollback. The store has it.
#[derive(Debug, Serialize)]
pub struct RolledBack {
    /// The withdrawn release.
    pub patch: PatchId,
    /// What that was called.
    pub version: String,
    /// Whether an earlier run had done it all, so that this one has only asked the origins again.
    pub repeated: bool,
    /// The live release of the given channel, and of each other that had the withdrawn one. `None` for one that had
    /// no earlier release, and gives players nothing until its next promotion.
    pub channels: BTreeMap<String, Option<String>>,
    /// The origins' answers. It has a failure until each has given a receipt.
    #[serde(skip)]
    pub announcement: Announcement,
}

/// Withdraws the live release of a channel, and makes live again what each channel had before it.
pub fn rollback(
    store: &mut NamedStore,
    rollback: &Rollback,
    signer: &Identity,
) -> Result<RolledBack, Error> {
    let (file, ledger) = (channel_file(&rollback.channel)?, store.ledger()?);
    let known = Draft::after(&ledger, ledger.change());
    let patch = rollback.target(&known, &file)?;
    let (manifest, version) = (store.manifest(&ledger, patch)?, version_of(&known, patch));
    let steps = steps_back(&known, patch).into_values().flatten();
    let earlier = steps.map(|it| store.manifest(&ledger, it)).collect::<Result<Vec<_>, _>>()?;
    let reason = rollback.reason.as_deref().unwrap_or("it has been rolled back");
    let withdrawal = Statement::withdrawal(patch, signer, reason)?;
    store.concerning(patch);

    let act = Act { manifest: &manifest, signer, peers: &[], live_on: None };
    let reader = store.reopened();
    let changed = act.change(store, |draft, _| {
        // A hotfix may have gone live meanwhile, or the origins may know more than a restored store.
        if rollback.target(draft, &file)? != patch {
            return Err(NamedError::RollbackOvertaken(rollback.channel.clone()).into());
        }
        let (steps, was_withdrawn) = (steps_back(draft, patch), draft.withdrawal(patch).is_some());
        draft.withdraw(patch, withdrawal.clone());
        for (file, to) in &steps {
            let before = draft.channel(file).cloned().unwrap_or_default();
            to.iter().try_for_each(|to| step_back(draft, file, *to, &earlier))?;
            ways_back::offer(&reader, &ledger, draft, (file, &before));
        }
        let repeated = was_withdrawn && steps.values().all(Option::is_none);
        let standing = |file: &String| draft.channel(file)?.live.filter(|it| *it != patch);
        let live = |file: &String| {
            (channel_name(file).to_owned(), standing(file).map(|it| version_of(draft, it)))
        };
        Ok((repeated, BTreeMap::from_iter(steps.keys().chain([&file]).map(live))))
    })?;
    let ((repeated, channels), mut announcement) = act.announce(changed)?;
    let origins = roster::origins_of(&manifest, &announcement.ledger);
    announcement.fail(announcement.lack_of_receipts(&origins));
    announcement.failure = announcement.failure.take().map(|cause| {
        let (channel, version) = (rollback.channel.clone(), version.clone());
        NamedError::RollbackUnconfirmed { cause: cause.into(), channel, version }.into()
    });
    let files = Vec::from_iter(channels.keys().flat_map(|it| channel_file(it)));
    let is_concerned = |file: &str| files.iter().any(|it| it == file);
    announcement.fail(store.ensure_releases_of(&announcement.ledger, is_concerned).err());
    Ok(RolledBack { patch, version, repeated, channels, announcement })
}

impl Rollback {
    /// The release to withdraw.
    fn target(&self, draft: &Draft, file: &str) -> Result<PatchId, NamedError> {
        let channel = || self.channel.clone();
        let state = draft.channel(file).ok_or_else(|| NamedError::NothingLive(channel()))?;
        let live = state.live.ok_or_else(|| NamedError::NothingLive(channel()))?;
        let last = last_rollback(draft, state).filter(|_| state.next.is_none());
        let target = match (&self.release, last) {
            (Some(name), _) => find_release(draft.releases(), name)?,
            (None, None) => state.next.unwrap_or(live),
            (None, Some(last)) => {
                let given = draft.withdrawal(last).and_then(|it| it.reason_for(last));
                if self.reason.as_deref().is_some_and(|it| Some(it) != given) {
                    let (last, live) = (version_of(draft, last), version_of(draft, live));
                    return Err(NamedError::RolledBackAlready { channel: channel(), last, live });
                }
                last
            }
        };
        let version = version_of(draft, target);
        match target == live {
            true if release_before(draft, state).is_none() => {
                Err(NamedError::NothingEarlier { channel: channel(), version })
            }
            false if draft.withdrawal(target).is_none() && state.next != Some(target) => {
                Err(NamedError::NotLive {
                    channel: channel(),
                    version,
                    live: version_of(draft, live),
                })
            }
            _ => Ok(target),
        }
    }
}

/// The withdrawn release from which the channel's last promotion stepped back, if it did.
fn last_rollback(draft: &Draft, state: &ChannelState) -> Option<PatchId> {
    // A release that has been signed again has no entry under its old id.
    let (live, last) =
        (state.live?, *state.former.iter().find(|it| draft.release(**it).is_some())?);
    let is_one = draft.withdrawal(last).is_some()
        && !draft.awaits_reissue(last)
        && draft.release(last)?.number > draft.release(live)?.number;
    // A live release that has been withdrawn since is what a rollback must leave.
    (is_one && draft.withdrawal(live).is_none()).then_some(last)
}

/// The last of the channel's [older releases](placing::older_releases) that still stands.
fn release_before(draft: &Draft, state: &ChannelState) -> Option<PatchId> {
    let is_revoked =
        |patch| draft.release(patch).is_some_and(|it| draft.keys().revoked.contains(&it.signer));
    placing::older_releases(draft, state)
        .find(|it| draft.withdrawal(*it).is_none() && !is_revoked(*it))
}

/// Where each channel goes on which this release is live, or is being rolled out.
fn steps_back(draft: &Draft, patch: PatchId) -> BTreeMap<String, Option<PatchId>> {
    let having = draft.channels().filter(|(_, it)| [it.live, it.next].contains(&Some(patch)));
    let step = |state: &ChannelState| match state.live.filter(|_| state.next == Some(patch)) {
        Some(live) if draft.withdrawal(live).is_none() => Some(live),
        _ => release_before(draft, state),
    };
    having.map(|(file, state)| (file.into(), step(state))).collect()
}

fn step_back(
    draft: &mut Draft,
    file: &str,
    to: PatchId,
    manifests: &[Manifest],
) -> Result<(), Error> {
    manifests.iter().filter(|it| it.id() == to).for_each(|it| roster::apply_to(draft, it));
    placing::put_instead(draft, file, to)
}
