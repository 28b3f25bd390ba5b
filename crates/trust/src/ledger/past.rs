//! A channel's own history: the releases that it has left, in which order, and how.
//!
//! Commands read this, and never infer it from releases' numbers or from clocks. journal/a-channels-history.md says why.

use serde::{Deserialize, Serialize};

use crate::PatchId;

/// A channel remembers so many releases to which it may return, and so that many rollbacks in a row work.
const RETURNS_MAX: usize = 64;

/// The same for all others, which are counted apart so that nightly rollouts push no way back out.
const OTHERS_MAX: usize = 32;

/// How a release has left a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exit {
    /// It was live for everyone, and the channel went on from it. A rollback may return to it.
    Replaced,
    /// It was live for everyone, and the channel stepped back from it, or it can no longer be given out.
    Abandoned,
    /// Only a share of the players had it.
    RolledOut,
    /// A format that listed only ids has left it open whether the channel went on from it or stepped back.
    Unknown,
}

impl Exit {
    /// Whether a rollback may have to return to such a release.
    pub fn may_be_a_return(self) -> bool {
        matches!(self, Self::Replaced | Self::Unknown)
    }
}

/// The releases that a channel has left, the latest first, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past(Vec<(PatchId, Exit)>);

impl Past {
    /// The history of a format that listed only the ids. Each is taken to have been live for everyone.
    pub fn of_ids(patches: impl IntoIterator<Item = PatchId>) -> Self {
        let mut past = Self::default();
        for patch in patches {
            if past.exit_of(patch).is_none() {
                past.0.push((patch, Exit::Replaced));
            }
        }
        past
    }

    /// Every release, with how it left.
    pub fn iter(&self) -> impl Iterator<Item = (PatchId, Exit)> {
        self.0.iter().copied()
    }

    /// The releases to which a rollback may return, in the order in which it tries them.
    pub fn returns(&self) -> impl Iterator<Item = PatchId> {
        self.iter().filter(|it| it.1 == Exit::Replaced).map(|it| it.0)
    }

    /// Notes of each release that `is_doubtful` that it may not be one to return to.
    pub(super) fn doubt(&mut self, is_doubtful: impl Fn(PatchId) -> bool) {
        let doubtful = self.0.iter_mut().filter(|it| it.1 == Exit::Replaced && is_doubtful(it.0));
        doubtful.for_each(|it| it.1 = Exit::Unknown);
    }

    /// Rules out a return to each release that `is_gone`.
    pub fn abandon(&mut self, is_gone: impl Fn(PatchId) -> bool) {
        let gone = self.0.iter_mut().filter(|it| it.1.may_be_a_return() && is_gone(it.0));
        gone.for_each(|it| it.1 = Exit::Abandoned);
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn exit_of(&self, patch: PatchId) -> Option<Exit> {
        self.iter().find(|it| it.0 == patch).map(|it| it.1)
    }

    /// A release that was live for everyone before its rollout keeps its place.
    pub(super) fn add(&mut self, patch: PatchId, exit: Exit) {
        if exit != Exit::RolledOut || !self.exit_of(patch).is_some_and(Exit::may_be_a_return) {
            self.0.retain(|it| it.0 != patch);
            self.0.insert(0, (patch, exit));
            self.forget_the_oldest();
        }
    }

    /// Takes out a release that is live again. If that is a return, the channel has stepped back from all since.
    pub(super) fn take(&mut self, patch: PatchId) {
        if self.exit_of(patch) == Some(Exit::Replaced) {
            let since = Vec::from_iter(self.iter().map(|it| it.0).take_while(|it| *it != patch));
            self.abandon(|it| since.contains(&it));
        }
        self.0.retain(|it| it.0 != patch);
    }

    /// Gives the place of `old` to `new`, which has its build. The old id stays, since installs go by it.
    pub(super) fn add_successor(&mut self, old: PatchId, new: PatchId) {
        let place = self.iter().position(|it| it.0 == old);
        if let (Some(place), None) = (place, self.exit_of(new)) {
            self.0.insert(place, (new, self.0[place].1));
            self.abandon(|it| it == old);
            self.forget_the_oldest();
        }
    }

    /// The history after a fork: what only this branch has left, and then all that the `other` has. A release from
    /// which either has stepped back stays abandoned.
    pub(super) fn merged(&self, other: &Self) -> Self {
        let is_theirs = |(patch, exit): &(PatchId, Exit)| {
            other.exit_of(*patch).is_some_and(|it| it != Exit::RolledOut || *exit == it)
        };
        let mut merged = Self(self.iter().filter(|it| !is_theirs(it)).collect());
        merged.0.extend(Vec::from_iter(other.iter().filter(|it| merged.exit_of(it.0).is_none())));
        merged.abandon(|it| self.exit_of(it) == Some(Exit::Abandoned));
        merged.forget_the_oldest();
        merged
    }

    fn forget_the_oldest(&mut self) {
        let (mut returns, mut others) = (0..RETURNS_MAX, 0..OTHERS_MAX);
        self.0.retain(|it| {
            if it.1 == Exit::Replaced { returns.next() } else { others.next() }.is_some()
        });
    }
}
