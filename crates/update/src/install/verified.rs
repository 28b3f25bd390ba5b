//! The proof that a commit takes.

use super::changes::Changes;
use super::survey::Survey;

/// One survey has read back every piece of the new build, in its place or in the stage, and found it
/// right. Only a quick update leaves some unread. The fields are private, so that nothing else can say so.
pub(super) struct Verified<'s> {
    changes: Changes<'s>,
    survey: &'s Survey,
}

impl<'s> Verified<'s> {
    /// `None` if something is still to be made, or to be read.
    pub(super) fn check(changes: Changes<'s>, survey: &'s Survey) -> Option<Self> {
        let is_verified = !survey.is_only_for_a_plan && survey.has_staged(&changes.placed);
        is_verified.then_some(Self { changes, survey })
    }

    pub(super) fn into_parts(self) -> (Changes<'s>, &'s Survey) {
        (self.changes, self.survey)
    }
}
