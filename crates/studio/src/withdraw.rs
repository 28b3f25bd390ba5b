//! `withdraw`: stopping a release for good.

use patchswarm_trust::Statement;

use crate::change::Home;
use crate::subject::{Report, Selection, Subject};
use crate::telling::{Act, Announcement};
use crate::{Error, roster};

/// Stops everyone from fetching or serving a release or a patch. Players are shown the `reason`.
///
/// The report has a failure until every origin of the release has the withdrawal, and has seen it at its source.
pub fn withdraw(selection: &Selection, reason: &str) -> Result<Report, Error> {
    let mut subject = Subject::open(selection, &[], true)?;
    subject.ensure_meant()?;
    let (act, home) = subject.act();
    let announcement = withdraw_in(home, &act, reason)?;
    Ok(subject.report(Some("withdraw"), announcement))
}

pub(crate) fn withdraw_in(
    home: &mut dyn Home,
    act: &Act,
    reason: &str,
) -> Result<Announcement, Error> {
    let patch = act.manifest.id();
    let withdrawal = Statement::withdrawal(patch, act.signer, reason)?;
    let changed = act.change(home, |draft, _| {
        draft.withdraw(patch, withdrawal.clone());
        Ok(())
    })?;
    let ((), mut announcement) = act.announce(changed)?;
    let origins = roster::origins_of(act.manifest, &announcement.ledger);
    announcement.fail(announcement.lack_of_receipts(&origins));
    Ok(announcement)
}
