//! `rollback`: withdraws a channel's live release, and steps back on every channel that has it, in one swap.
//!
//! A withdrawal cannot be undone, so the command never guesses. After a rollback the same command line means the same
//! release, until the channel is promoted again.

use std::collections::BTreeMap;

use patchswarm_trust::{
    ChannelState, Draft, Exit, Identity, LastRollback, Ledger, Manifest, PatchId, Statement,
};
use serde::Serialize;

use super::{NamedError, NamedStore, channel_file, channel_name, find_release, room, ways_back};
use crate::change::{Delivery, Heard, Request, change};
use crate::placing::{self, is_distrusted, version_of};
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
    let (manifest, version) =
        (manifest_unless_lost(store, &ledger, patch)?, version_of(&known, patch));
    let reason = rollback.reason.as_deref().unwrap_or("it has been rolled back");
    let withdrawal = Statement::withdrawal(patch, signer, reason)?;
    store.concerning(patch);

    let reader = store.reopened();
    let edit = |draft: &mut Draft, _: &Heard| {
        // A hotfix may have gone live meanwhile, or the origins may know more than a restored store.
        if rollback.target(draft, &file)? != patch {
            return Err(NamedError::RollbackOvertaken(rollback.channel.clone()).into());
        }
        let (steps, was_withdrawn) = (steps_back(draft, patch), draft.withdrawal(patch).is_some());
        draft.withdraw(patch, withdrawal.clone());
        for (file, to) in &steps {
            let before = draft.channel(file).cloned().unwrap_or_default();
            if let Some(to) = *to {
                step_back((&reader, &ledger), draft, file, (patch, to))?;
            }
            ways_back::offer(&reader, &ledger, draft, (file, &before));
        }
        room::make(draft, patch);
        let repeated = was_withdrawn && steps.values().all(Option::is_none);
        let standing = |file: &String| draft.channel(file)?.live.filter(|it| *it != patch);
        let live = |file: &String| {
            (channel_name(file).to_owned(), standing(file).map(|it| version_of(draft, it)))
        };
        Ok((repeated, BTreeMap::from_iter(steps.keys().chain([&file]).map(live))))
    };
    let ((repeated, channels), mut announcement) = match &manifest {
        Some(manifest) => {
            let act = Act { manifest, signer, peers: &[], live_on: None };
            let (value, mut announcement) = act.announce(act.change(store, edit)?)?;
            let origins = roster::origins_of(manifest, &announcement.ledger);
            announcement.fail(announcement.lack_of_receipts(&origins));
            (value, announcement)
        }
        None => Announcement::of_the_roster(change(
            store,
            &Request::new(signer, Delivery::AtOnce),
            edit,
        )?),
    };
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
        // A rollout, or a live release that has been withdrawn since, is what a rollback must leave.
        let last = state
            .last_rollback
            .filter(|_| state.next.is_none() && !draft.is_withdrawn_for_good(live));
        let target = match (&self.release, last) {
            (Some(name), _) => find_release(draft.releases(), name)?,
            (None, None) => state.next.unwrap_or(live),
            (None, Some(LastRollback { patch: last, is_in_doubt })) => {
                let given = draft.withdrawal(last).and_then(|it| it.reason_for(last));
                if is_in_doubt || self.reason.as_deref().is_some_and(|it| Some(it) != given) {
                    let (last, live) = (version_of(draft, last), version_of(draft, live));
                    return Err(NamedError::RolledBackAlready { channel: channel(), last, live });
                }
                last
            }
        };
        let version = version_of(draft, target);
        match target == live {
            true if release_before(draft, state).is_none() => {
                Err(match last_standing(draft, state) {
                    Some((patch, _)) => NamedError::UnknownPast {
                        channel: channel(),
                        version,
                        before: version_of(draft, patch),
                    },
                    None => NamedError::NothingEarlier { channel: channel(), version },
                })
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

/// The release to which the channel steps back, unless it has none or its history leaves that open.
fn release_before(draft: &Draft, state: &ChannelState) -> Option<PatchId> {
    last_standing(draft, state).filter(|it| it.1 == Exit::Replaced).map(|it| it.0)
}

/// The last kept release that still stands, of those from which the channel may have gone on.
fn last_standing(draft: &Draft, state: &ChannelState) -> Option<(PatchId, Exit)> {
    let stands = |it| {
        draft.release(it).is_some() && draft.withdrawal(it).is_none() && !is_distrusted(draft, it)
    };
    state.past.iter().find(|(patch, exit)| exit.may_be_a_return() && stands(*patch))
}

/// Where each channel goes on which this release is live, or is being rolled out.
fn steps_back(draft: &Draft, patch: PatchId) -> BTreeMap<String, Option<PatchId>> {
    let having = draft.channels().filter(|(_, it)| [it.live, it.next].contains(&Some(patch)));
    let step = |state: &ChannelState| match state.live.filter(|_| state.next == Some(patch)) {
        Some(live) if !draft.is_withdrawn_for_good(live) => Some(live),
        _ => release_before(draft, state),
    };
    having.map(|(file, state)| (file.into(), step(state))).collect()
}

/// Takes a channel `from` a withdrawn release `to` another. The store is read under the `ledger`.
fn step_back(
    (store, ledger): (&NamedStore, &Ledger),
    draft: &mut Draft,
    file: &str,
    (from, to): (PatchId, PatchId),
) -> Result<(), Error> {
    if let Some(manifest) = manifest_unless_lost(store, ledger, to)? {
        roster::apply_to(draft, &manifest);
    }
    if draft.channel(file).is_some_and(|it| it.live != Some(to)) {
        placing::put_instead(draft, file, to)?;
    }
    placing::edit(draft, file, |state| {
        if state.next == Some(from) {
            state.end_rollout();
        }
        state.note_rollback(from);
    });
    Ok(())
}

/// A bad release is stopped whatever the store has lost. Origins and caches may still have the file.
fn manifest_unless_lost(
    store: &NamedStore,
    ledger: &Ledger,
    patch: PatchId,
) -> Result<Option<Manifest>, Error> {
    match store.manifest(ledger, patch) {
        Err(Error::Named(NamedError::LostManifest(_))) => Ok(None),
        read => read.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 8d381e4a pushed a beta and then a hotfix, and promoted the beta.
    const HOTFIX: &[u8] = include_bytes!("../../../cli/tests/stored/8d381e4a-hotfix.ledger");

    #[test]
    fn a_ledger_of_the_first_format_leads_no_rollback_past_a_hotfix() {
        let ledger = Ledger::from_bytes(HOTFIX).unwrap();
        let mut draft = Draft::after(&ledger, ledger.change());
        let rollback = Rollback { channel: "live".into(), release: None, reason: None };
        let refusal = rollback.target(&draft, "live.channel").unwrap_err();
        assert!(
            matches!(&refusal, NamedError::UnknownPast { before, .. } if before == "1.0.1"),
            "{refusal}"
        );

        let beta = draft.channel("live.channel").unwrap().live.unwrap();
        let hotfix = find_release(draft.releases(), "1.0.1").unwrap();
        placing::put_instead(&mut draft, "live.channel", hotfix).unwrap();
        placing::edit(&mut draft, "live.channel", |it| it.past.abandon(|it| it == beta));
        assert_eq!(rollback.target(&draft, "live.channel").unwrap(), hotfix);
        let before = steps_back(&draft, hotfix)["live.channel"].unwrap();
        assert_eq!(version_of(&draft, before), "1.0");
    }
}
