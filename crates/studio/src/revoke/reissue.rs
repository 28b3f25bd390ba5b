//! A revocation's second step: which releases get the owner's signature, and where each channel goes.
//!
//! The thief of a granted key can write any entry of the ledger. So only a manifest's own signature, or the studio's
//! word, shows that a build is good.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{Draft, Hint, Identity, Ledger, Manifest, PatchId, Terms};
use patchswarm_update::Release;

use super::{Distrusted, Reissued, Revoked, awaiting, awaiting_rollouts};
use crate::change::{Request, change};
use crate::error::{Error, NamedError};
use crate::named::channel_name;
use crate::placing::{self, version_of};
use crate::store::NamedStore;
use crate::{KeyError, roster};

/// A thief could make a release whose id begins with fewer digits of a good one's.
const KEPT_DIGITS_MIN: usize = 16;

/// The releases that the studio has named as good.
pub(super) struct Kept(BTreeSet<PatchId>);

/// One attempt at the second step in a store.
struct Step<'a> {
    store: &'a NamedStore,
    ledger: &'a Ledger,
    kept: &'a Kept,
    owner: &'a Identity,
    /// The new id of each release that has been signed again, by its old one.
    successors: BTreeMap<PatchId, PatchId>,
    done: Revoked,
}

impl Kept {
    /// A release that an earlier run has signed again has only its withdrawal left, and is passed over.
    pub(super) fn find(known: &Draft, ids: &[String]) -> Result<Self, Error> {
        let mut kept = BTreeSet::new();
        for id in ids {
            let start = id.to_ascii_lowercase();
            let is_meant =
                |it: &PatchId| start.len() >= KEPT_DIGITS_MIN && it.to_string().starts_with(&start);
            match known.releases().map(|(patch, _)| patch).find(is_meant) {
                Some(patch) if known.awaits_reissue(patch) => _ = kept.insert(patch),
                Some(patch) => {
                    placing::ensure_stands(known, patch).map(|()| _ = kept.insert(patch))?
                }
                None if known.withdrawn().any(|it| is_meant(&it)) => {}
                None => return Err(KeyError::NothingToKeep(id.chars().take(200).collect()).into()),
            }
        }
        Ok(Self(kept))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the release is withdrawn only for a key that it names, and is an owner's or has been named as good.
    pub(super) fn may_sign_again(&self, draft: &Draft, manifest: &Manifest) -> bool {
        draft.may_sign_again(manifest.id(), manifest.publisher(), self.0.contains(&manifest.id()))
            && roster::names_a_revoked_key(draft, manifest)
    }
}

/// Signs the kept releases again, and gives a release to each channel that the `ledger` has left with none.
pub(super) fn in_a_store(
    store: &mut NamedStore,
    ledger: &Ledger,
    kept: &Kept,
    request: &Request,
    revoked: &mut Revoked,
) -> Result<(), Error> {
    let reader = store.reopened();
    let mut changed = change(store, request, |draft, _| {
        let (owner, successors, done) = (request.signer, BTreeMap::new(), Revoked::default());
        Step { store: &reader, ledger, kept, owner, successors, done }.take(draft)
    })?;
    let failure = changed.unpublished.take().or_else(|| changed.lack_of_receipts());
    let Revoked { reissued, distrusted, failure: stopped, .. } = changed.value;
    (revoked.reissued, revoked.distrusted, revoked.failure) =
        (reissued, distrusted, stopped.or(failure));
    Ok(())
}

impl Step<'_> {
    fn take(mut self, draft: &mut Draft) -> Result<Revoked, Error> {
        for (channel, live) in awaiting(self.ledger) {
            if draft.channel(&channel).is_some_and(|it| it.live == Some(live))
                && draft.awaits_reissue(live)
            {
                self.refill(draft, &channel, live)?;
            }
        }
        for (channel, next) in awaiting_rollouts(self.ledger) {
            if draft.channel(&channel).is_some_and(|it| it.next == Some(next))
                && draft.awaits_reissue(next)
            {
                self.go_on_rolling_out(draft, channel, next)?;
            }
        }
        for &old in &self.kept.0 {
            let is_left = !self.successors.contains_key(&old) && draft.release(old).is_some();
            if is_left && let Some(patch) = self.usable(draft, old)?.filter(|it| *it != old) {
                let version = version_of(draft, patch);
                self.done.reissued.push(Reissued { channel: None, version, patch });
            }
        }
        // A version's name stands for one release.
        for (old, new) in self.successors {
            draft.remove_release(old);
            remember_successor(draft, old, new);
        }
        Ok(self.done)
    }

    /// The channel keeps its `live` build if that may be signed again, and steps back if a revoked key has made it.
    fn refill(&mut self, draft: &mut Draft, channel: &str, live: PatchId) -> Result<(), Error> {
        let version = version_of(draft, live);
        if self.try_release(draft, channel, live)? {
            return Ok(());
        }
        let maker = self.manifest(live)?.map(|it| it.publisher());
        let maker = maker.or(draft.release(live).map(|it| it.signer));
        let Some(maker) = maker.filter(|it| !draft.game().has_owner(*it)) else {
            self.done.failure = Some(KeyError::NotReissued(channel.into()).into());
            return Ok(());
        };
        // Nothing speaks against this build, so players must not be sent back unasked.
        if !draft.keys().revoked.contains(&maker) {
            let channel = channel_name(channel).into();
            self.done.failure = Some(KeyError::NotKept { channel, version, patch: live }.into());
            return Ok(());
        }
        let (state, mut back_to) = (draft.channel(channel).cloned().unwrap_or_default(), None);
        for older in Vec::from_iter(placing::older_releases(draft, &state)) {
            if self.try_release(draft, channel, older)? {
                back_to = Some(version_of(draft, older));
                break;
            }
        }
        self.done.distrusted.push(Distrusted {
            channel: channel.into(),
            version,
            patch: live,
            back_to,
        });
        Ok(())
    }

    /// A rollout keeps its build if that may be signed again, and ends if a revoked key has made it.
    fn go_on_rolling_out(
        &mut self,
        draft: &mut Draft,
        channel: String,
        next: PatchId,
    ) -> Result<(), Error> {
        let version = version_of(draft, next);
        if let Some(patch) = self.usable(draft, next)? {
            self.done.reissued.push(Reissued { channel: Some(channel), version, patch });
        } else if draft.release(next).is_none_or(|it| draft.keys().revoked.contains(&it.signer)) {
            placing::edit(draft, &channel, |it| it.end_rollout());
            let back_to =
                draft.channel(&channel).and_then(|it| it.live).map(|it| version_of(draft, it));
            self.done.distrusted.push(Distrusted { channel, version, patch: next, back_to });
        } else {
            let channel = channel_name(&channel).into();
            self.done.failure = Some(KeyError::NotKept { channel, version, patch: next }.into());
        }
        Ok(())
    }

    /// Makes this build live if it is [usable](Self::usable), and returns whether it was.
    fn try_release(
        &mut self,
        draft: &mut Draft,
        channel: &str,
        old: PatchId,
    ) -> Result<bool, Error> {
        let Some(patch) = self.usable(draft, old)? else { return Ok(false) };
        placing::put_instead(draft, channel, patch)?;
        if patch != old {
            let (channel, version) = (Some(channel.into()), version_of(draft, patch));
            self.done.reissued.push(Reissued { channel, version, patch });
        }
        Ok(true)
    }

    /// The release itself if it stands, or else its build under a new signature, if it may have one.
    fn usable(&mut self, draft: &mut Draft, old: PatchId) -> Result<Option<PatchId>, Error> {
        if let Some(new) = self.successors.get(&old) {
            return Ok(Some(*new));
        }
        let Some(manifest) = self.manifest(old)? else { return Ok(None) };
        if draft.withdrawal(old).is_none() && !roster::names_a_revoked_key(draft, &manifest) {
            roster::apply_to(draft, &manifest);
            return Ok(Some(old));
        } else if !self.kept.may_sign_again(draft, &manifest) {
            return Ok(None);
        }
        let release = sign_again(draft, &manifest, self.owner, &version_of(draft, old))?;
        let new = release.manifest().id();
        self.store.store.put(&Hint::default_location(new), release.manifest().to_bytes())?;
        self.successors.insert(old, new);
        Ok(Some(new))
    }

    fn manifest(&self, patch: PatchId) -> Result<Option<Manifest>, Error> {
        match self.store.manifest(self.ledger, patch) {
            Err(Error::Named(NamedError::LostManifest(_))) => Ok(None),
            read => read.map(Some),
        }
    }
}

/// Lets each channel that once had `old` roll back to `new`, and each rollout of it go on.
fn remember_successor(draft: &mut Draft, old: PatchId, new: PatchId) {
    for name in Vec::from_iter(draft.channels().map(|(name, _)| name.to_owned())) {
        placing::edit(draft, &name, |state| state.note_successor(old, new));
    }
}

/// Enters the same objects and index under the game's present keys, with the old release's amendments.
pub(super) fn sign_again(
    draft: &mut Draft,
    old: &Manifest,
    owner: &Identity,
    name: &str,
) -> Result<Release, Error> {
    let (keys, amended) = (draft.keys(), roster::terms_of(draft, old));
    let terms = Terms {
        origins: keys.running_origins().collect(),
        spare_origins: keys.spare_origins().collect(),
        admission: keys.admission.unwrap_or(amended.admission),
        deadline: draft.deadline(old.id()).unwrap_or(amended.deadline),
        game: Some(draft.game().clone()),
        ..amended
    };
    let new =
        old.reissued(terms, owner).map_err(|_| Error::Key(KeyError::NotReissued(name.into())))?;
    let release = Release::maybe_sealed(new, None)?;
    // A game ticket must reach the same releases as before.
    let added_ms = draft.release(old.id()).map_or(u64::MAX, |it| it.added_ms).min(unix_ms());
    placing::enter(draft, &release, added_ms);
    draft.note_reissue(old.id(), release.manifest().id());
    if let Some(unlocking) = draft.unlock(old.id()) {
        draft.set_unlock(release.manifest().id(), unlocking);
    }
    Ok(release)
}
