//! The proof that a commit takes.

use super::changes::Changes;
use super::survey::Survey;
use crate::format::Entry;

/// One survey has read back every piece of the new build, in its place or in the stage, and found it
/// right. The fields are private, so that nothing else can say so.
pub(super) struct Verified<'s> {
    changes: Changes<'s>,
    survey: &'s Survey,
}

impl<'s> Verified<'s> {
    /// `None` if something is still to be made.
    pub(super) fn check(changes: Changes<'s>, survey: &'s Survey) -> Option<Self> {
        let is_staged = |entry: &&Entry| {
            entry.size() == 0 || survey.staged.get(&entry.path).is_some_and(|it| it.is(entry))
        };
        changes.placed.iter().all(is_staged).then_some(Self { changes, survey })
    }

    pub(super) fn into_parts(self) -> (Changes<'s>, &'s Survey) {
        (self.changes, self.survey)
    }
}
