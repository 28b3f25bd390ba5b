//! The release on which a push builds, and the release that most players have.
//!
//! A release lists its base's objects, so whoever may fetch it may fetch those. A channel therefore builds on its own
//! release or on the players', and never unasked on another, which may be old, private or sealed.

use std::collections::BTreeSet;

use patchswarm_trust::{ChannelState, Draft, Ledger, PatchId};
use patchswarm_update::{Mistake, Release};

use super::{NamedStore, channel_name, find_release};
use crate::Error;
use crate::placing::{is_distrusted, version_of};

/// The players' channel. No ledger can show which that is: a beta that is ahead of the players has the same history as
/// the players' channel has beside an old beta.
pub(super) const PLAYERS: &str = "live.channel";

/// The release on which a push builds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BaseChoice {
    /// The channel's latest release. For a new channel or a new pre-load it is that of `live` or, in a game with no
    /// such channel, the one that all its channels have.
    Usual,
    /// The release with this version's name or id.
    Named(String),
    /// The whole build is uploaded, and has deltas only from [`Recipe::from`](patchswarm_update::Recipe::from).
    Nothing,
}

/// What a push to one channel may build on.
pub(super) struct Bases<'a> {
    pub(super) store: &'a NamedStore,
    /// The store's manifests are read under this.
    pub(super) ledger: &'a Ledger,
    /// The channel's name in the ledger.
    pub(super) file: &'a str,
    pub(super) is_sealed: bool,
    pub(super) is_forced: bool,
}

impl Bases<'_> {
    pub(super) fn choose(
        &self,
        draft: &Draft,
        choice: &BaseChoice,
    ) -> Result<Option<PatchId>, Error> {
        match choice {
            BaseChoice::Usual => self.usual(draft),
            BaseChoice::Named(name) => Ok(Some(find_release(draft.releases(), name)?)),
            BaseChoice::Nothing => Ok(None),
        }
    }

    fn usual(&self, draft: &Draft) -> Result<Option<PatchId>, Error> {
        if let Some(own) = draft.channel(self.file).and_then(|it| latest(draft, it)) {
            // A pre-load is for the players of `live`, whatever its channel was last used for, unless it mends another.
            let mends_it =
                || Ok::<_, Error>(draft.withdrawal(own).is_none() && self.is_secret(own)?);
            if !self.is_sealed || self.file == PLAYERS || mends_it()? {
                return Ok(Some(own));
            }
        }
        let mut open = BTreeSet::new();
        for patch in maybe_the_players(draft) {
            open.extend((!self.is_secret(patch)?).then_some(patch));
        }
        if open.len() <= 1 {
            // The players' first release shares nothing with what testers have had.
            return Ok(open.pop_first().filter(|_| self.file != PLAYERS));
        }
        let lives = draft.channels().filter_map(|(file, it)| Some((file, it.live?)));
        let told = |(file, live)| format!("{} on {}", version_of(draft, live), channel_name(file));
        let doubt =
            Mistake::BaseInDoubt(lives.filter(|it| open.contains(&it.1)).map(told).collect());
        Ok(Mistake::refuse(vec![doubt], self.is_forced).map(|()| None)?)
    }

    fn is_secret(&self, patch: PatchId) -> Result<bool, Error> {
        Ok(Release::maybe_sealed(self.store.manifest(self.ledger, patch)?, None)?.is_sealed())
    }
}

/// The release of another channel that this one's releases go on to replace, if the ledger shows one.
pub(super) fn players_release(draft: &Draft, file: &str) -> Option<PatchId> {
    let own = draft.channel(file);
    if draft.channel(PLAYERS).is_some_and(|it| it.live.is_some()) {
        return maybe_the_players(draft).pop_first().filter(|_| file != PLAYERS);
    }
    let mut others = maybe_the_players(draft);
    others.retain(|patch| own.is_none_or(|own| !own.has_left(*patch)));
    others.pop_first().filter(|_| others.is_empty())
}

/// The release of `live`, or else those of all channels.
fn maybe_the_players(draft: &Draft) -> BTreeSet<PatchId> {
    let lives = match draft.channel(PLAYERS).and_then(|it| it.live) {
        Some(live) => vec![live],
        None => draft.channels().filter_map(|(_, it)| it.live).collect(),
    };
    lives.into_iter().filter(|it| !is_distrusted(draft, *it)).collect()
}

/// After a fork or a revocation, a channel's players have what it named before.
fn latest(draft: &Draft, state: &ChannelState) -> Option<PatchId> {
    let mut all = state.next.into_iter().chain(state.live).chain(state.former());
    all.find(|it| draft.release(*it).is_some() && !is_distrusted(draft, *it))
        .filter(|_| !state.has_ended)
}
