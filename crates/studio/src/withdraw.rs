//! `withdraw`: stopping a release for good.

use patchswarm_runtime::{Code, exchange_statements};
use patchswarm_store::Settings;
use patchswarm_trust::Statement;

use crate::change::Home;
use crate::named::{NamedError, Selected, withdraw_at_the_origins, withdraw_by_name};
use crate::subject::{Report, Selection, Subject, label_of};
use crate::telling::{Act, Announcement};
use crate::{Error, roster};

/// Stops everyone from fetching or serving a release or a patch. Players are shown the `reason`.
///
/// The report has a failure until every origin of the release has the withdrawal, and has seen it at its source.
pub fn withdraw(selection: &Selection, reason: &str) -> Result<Report, Error> {
    if selection.is_in_a_store()? {
        return in_a_store(selection, reason);
    }
    let mut subject = Subject::open(selection, &[], true)?;
    subject.ensure_meant()?;
    let missed = subject.folders.missing_site_of(&subject.manifest);
    let (act, home) = subject.act();
    let mut announcement = withdraw_in(home, &act, reason)?;
    announcement.fail(missed.map(Error::CopyOutOfReach));
    Ok(subject.report(Some("withdraw"), announcement))
}

/// A withdrawal needs no store in order to act, so whatever is wrong with that, the origins get it.
fn in_a_store(selection: &Selection, reason: &str) -> Result<Report, Error> {
    let key = selection.read_key()?;
    let settings = Settings::read(selection.config.as_deref().unwrap_or(Settings::FILE.as_ref()))?;
    let unstored = |error: Error| match withdraw_at_the_origins(selection, &settings, &key, reason)
    {
        Err(refusal @ (Error::Key(_) | Error::Statement(_))) => refusal,
        told => {
            let told = told.inspect_err(|it| tracing::warn!("no origin was told: {it}"));
            NamedError::WithdrawalUnstored(error.into(), told.unwrap_or(0)).into()
        }
    };
    let mut store = selection.open_store().map_err(unstored)?;
    let ledger = store.ledger().map_err(unstored)?;
    if let Ok(manifest) = selection.manifest_in(&store, &ledger) {
        let mut selected = Selected::new(selection, (store, ledger), manifest, key)?;
        let (act, home) = selected.act();
        let announcement = withdraw_in(home, &act, reason)?;
        return Ok(selected.report(announcement));
    }
    let changed = withdraw_by_name(&mut store, selection, &key, reason);
    let changed = changed.map_err(|it| if is_of_the_store(&it) { unstored(it) } else { it })?;
    let (patch, mut announcement) = Announcement::of_the_roster(changed);
    // A cache may still have the manifest, and players look beside that.
    store.concerning(patch);
    announcement.fail(store.publish(&announcement.ledger).err());
    let label = label_of(patch, announcement.ledger.release(patch).map(|it| it.version));
    Ok(store.report(patch, label, announcement))
}

fn is_of_the_store(error: &Error) -> bool {
    match error {
        Error::Named(_) => error.code() != Code::Usage,
        _ => matches!(error, Error::Store(_) | Error::InDoubt(_) | Error::Contended),
    }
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
        _ if is_of_the_store(&error) => {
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
