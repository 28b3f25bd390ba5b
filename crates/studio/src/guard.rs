//! The checks that `push` makes against its base, made again against the release that a channel's players have.

use patchswarm_trust::{ChannelState, Draft, PatchId};
use patchswarm_update::{Mistake, Release};

use crate::Error;
use crate::placing::{is_distrusted, last_given, older_releases};

/// What the studio has said of the losses that a promotion may bring.
#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// Patterns for the files that players are meant to lose.
    pub drop: Vec<String>,
    /// Goes on in spite of any [`Mistake`].
    pub force: bool,
}

/// Compares one release with those that it would replace.
pub(crate) struct Guard<'a> {
    /// Reads one of those. `None` leaves it out, as when its manifest is lost: a studio gets past that by promoting another.
    pub(crate) read: &'a dyn Fn(PatchId) -> Result<Option<Release>, Error>,
    pub(crate) release: &'a Release,
    pub(crate) losses: &'a Losses,
}

impl Guard<'_> {
    /// A step back to a release that the channel has gone on from is meant to undo what came since, and a release that
    /// it names has been let in before. `base` is the release with which a running push has compared its build.
    pub(crate) fn check(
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
            match (self.read)(replaced) {
                Ok(Some(old)) => {
                    mistakes.extend(self.release.mistakes_in_replacing(&old, &self.losses.drop)?)
                }
                Ok(None) => {}
                Err(error) if self.losses.force => {
                    tracing::warn!(%error, "the release is not compared with the one that it replaces")
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Mistake::refuse(mistakes, self.losses.force)?)
    }
}
