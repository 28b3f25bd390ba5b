//! `withdraw`: stopping a release for good.

use patchswarm_runtime::{Code, exchange_statements};
use patchswarm_trust::Statement;

use crate::change::Home;
use crate::named::{NamedError, Selected, withdraw_at_the_origins};
use crate::subject::{Report, Selection, Subject};
use crate::telling::{Act, Announcement};
use crate::{Error, roster};

/// Stops everyone from fetching or serving a release or a patch. Players are shown the `reason`.
///
/// The report has a failure until every origin of the release has the withdrawal, and has seen it at its source.
pub fn withdraw(selection: &Selection, reason: &str) -> Result<Report, Error> {
    let selected = Selected::open(selection).map_err(|error| match error {
        Error::Store(_) if error.code() != Code::Usage => {
            let told = withdraw_at_the_origins(selection, reason).unwrap_or(0);
            NamedError::WithdrawalUnstored(error.into(), told).into()
        }
        error => error,
    })?;
    if let Some(mut selected) = selected {
        let (act, home) = selected.act();
        let announcement = withdraw_in(home, &act, reason)?;
        return Ok(selected.report(announcement));
    }
    let mut subject = Subject::open(selection, &[], true)?;
    subject.ensure_meant()?;
    let missed = subject.folders.missing_site_of(&subject.manifest);
    let (act, home) = subject.act();
    let mut announcement = withdraw_in(home, &act, reason)?;
    announcement.fail(missed.map(Error::CopyOutOfReach));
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
        // `revoke` may then have signed the build again, for other origins.
        Ok(roster::names_a_revoked_key(draft, act.manifest))
    });
    // A withdrawal needs no store in order to act, so the origins get it by itself.
    let changed = changed.map_err(|error| match error {
        _ if act.manifest.terms().origins.is_empty() && act.peers.is_empty() => error,
        Error::Store(_) | Error::InDoubt(_) | Error::Contended | Error::Named(_) => {
            let withdrawn = act.manifest.amended_by_any([&withdrawal]);
            let origins = [&act.manifest.terms().origins, act.peers].concat();
            let told = exchange_statements(&withdrawn, &origins).map_or(0, |it| it.informed.len());
            NamedError::WithdrawalUnstored(error.into(), told).into()
        }
        error => error,
    })?;
    let unconfirmed = changed.lack_of_receipts();
    let (is_reissued, mut announcement) = act.announce(changed)?;
    let mut origins = roster::origins_of(act.manifest, &announcement.ledger);
    origins.retain(|it| !announcement.ledger.keys().revoked.contains(&it.key));
    announcement.fail(unconfirmed.filter(|_| is_reissued));
    announcement.fail(announcement.lack_of_receipts(&origins));
    Ok(announcement)
}
