//! The checks that `push` makes against its base, made again against the release that a channel's players have.

use patchswarm_trust::{ChannelState, Draft, Identity, Ledger, PatchId, Salt, UnlockKey};
use patchswarm_update::{Mistake, Release};

use super::bases::{is_distrusted, last_given};
use super::{NamedError, NamedStore};
use crate::Error;
use crate::placing::older_releases;

/// What the studio has said of the losses that a promotion may bring.
#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// Patterns for the files that players are meant to lose.
    pub drop: Vec<String>,
    /// Goes on in spite of any [`Mistake`].
    pub force: bool,
}

/// Compares one release with those that it would replace.
pub(super) struct Guard<'a> {
    pub(super) store: &'a NamedStore,
    /// The store's manifests are read under this.
    pub(super) ledger: &'a Ledger,
    pub(super) signer: &'a Identity,
    pub(super) release: &'a Release,
    pub(super) losses: &'a Losses,
}

impl Guard<'_> {
    /// A step back to a release that the channel has gone on from is meant to undo what came since, and a release that
    /// it names has been let in before. `base` is the release with which a running push has compared its build.
    pub(super) fn check(
        &self,
        draft: &Draft,
        state: &ChannelState,
        base: Option<PatchId>,
    ) -> Result<(), Error> {
        let patch = self.release.manifest().id();
        let (live, next) = last_given(state);
        if next.or(live) == base || state.names(patch) || state.may_return_to(patch) {
            return Ok(());
        }
        let mut mistakes = Vec::new();
        // Players are to lose what a withdrawn release brought, and so are owed what a rollback would give them.
        let is_good = |it: &PatchId| {
            draft.release(*it).is_some()
                && !draft.is_withdrawn_for_good(*it)
                && !is_distrusted(draft, *it)
        };
        let live = live.into_iter().chain(older_releases(draft, state)).find(is_good);
        for replaced in live.into_iter().chain(next.filter(is_good)).filter(|it| Some(*it) != base)
        {
            match self.store.release(self.ledger, replaced, self.signer) {
                // Promoting another release is how the studio gets past one that the store has lost.
                Err(Error::Named(NamedError::LostManifest(_))) => {}
                old => {
                    mistakes.extend(self.release.mistakes_in_replacing(&old?, &self.losses.drop)?)
                }
            }
        }
        Ok(Mistake::refuse(mistakes, self.losses.force)?)
    }
}

impl NamedStore {
    /// A release of this store, opened if the `signer` has sealed it.
    pub(super) fn release(
        &self,
        ledger: &Ledger,
        patch: PatchId,
        signer: &Identity,
    ) -> Result<Release, Error> {
        let manifest = self.manifest(ledger, patch)?;
        let key = unlock_key(signer, manifest.salt());
        Ok(Release::maybe_sealed(manifest, Some(key))?)
    }
}

/// The key of a sealed push follows from the key that signed it, so a runner that vanishes loses nothing.
pub(crate) fn unlock_key(signer: &Identity, salt: Salt) -> UnlockKey {
    let material = [&signer.to_bytes()[..], &salt].concat();
    UnlockKey(blake3::derive_key("patchswarm 1 unlock key of a push", &material))
}
