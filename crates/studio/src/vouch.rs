//! `vouch`: the owner's attestation to origins that cannot read the ledger past every cache.

use std::time::{Duration, Instant};

use patchswarm_runtime::{Answer, Lack, OriginCalls, OriginReport};
use patchswarm_trust::{Identity, Ledger, Origin};

use crate::change::{Delivery, Origins, Outcome, Request, change_with};
use crate::store::NamedStore;
use crate::subject::{Selection, Subject, ensure_owns};
use crate::telling::Told;
use crate::{Error, roster};

/// A deployment script may have started an origin a moment ago.
const START_WAIT: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(500);

/// What the origins have answered to an attestation.
#[derive(Debug)]
pub struct Vouched {
    /// One for each origin of the release.
    pub told: Vec<Told>,
    /// Why the command has failed: the release is withdrawn, or an origin is still unsure.
    pub failure: Option<Error>,
}

/// Tells the origins of a release what the studio's folders hold, so that one that cannot read the ledger
/// itself confirms releases until its machine reboots.
pub fn vouch(selection: &Selection) -> Result<Vouched, Error> {
    let mut subject = Subject::open(selection, &[], false)?;
    let patch = subject.manifest.id();
    let origins = subject.manifest.terms().origins.clone();
    let mut calls = OriginCalls::open(subject.folders.game(), &origins, Some(&subject.key))?;
    calls.wait_for_all(START_WAIT);
    let reports = calls.reports(&Vec::from_iter(subject.folders.latest().cloned()));

    // The folders are read after the links were opened, so no origin can have lost a later change.
    let reports = Vec::from_iter(reports.iter().filter_map(|(_, answer)| answer.given()));
    let ledger = latest_ledger(&mut subject, &reports)?;
    let withdrawal = ledger.as_ref().and_then(|it| it.withdrawal(patch)?.reason_for(patch));
    if withdrawal.is_none() {
        subject.folders.ensure_all_read()?;
    }
    let required = ledger.as_ref().map_or(origins, |it| roster::origins_of(&subject.manifest, it));
    let answers = calls.attest(ledger.as_ref());
    let told = Vec::from_iter(required.into_iter().map(|origin| answer_of(origin, &answers)));
    let failure = match withdrawal {
        Some(reason) => Some(patchswarm_runtime::Error::Withdrawn(reason.into()).into()),
        None => lack_of_sureness(&told),
    };
    Ok(Vouched { told, failure })
}

/// The same for every origin of a game in a store. The one routine attests whatever the owner has swapped in.
pub fn vouch_in_store(store: &mut NamedStore, owner: &Identity) -> Result<Vouched, Error> {
    let (mut origins, began) = (Origins::default(), Instant::now());
    let request = Request::new(owner, Delivery::AtOnce);
    loop {
        let changed =
            change_with(&mut origins, store, &request, |draft, _| ensure_owns(draft, owner))?;
        let answer_of = |origin: Origin| {
            let outcome = match changed.receipts.iter().find(|it| it.origin == origin) {
                Some(it) if it.is_sure => Outcome::Receipt,
                Some(it) if it.outcome == Outcome::Receipt => Outcome::Unsure,
                answer => answer.map_or(Outcome::NoAnswer, |it| it.outcome.clone()),
            };
            Told { origin, outcome, has_moved: false }
        };
        let told = Vec::from_iter(changed.ledger.keys().running_origins().map(answer_of));
        let failure = lack_of_sureness(&told);
        if failure.is_none() || began.elapsed() > START_WAIT {
            return Ok(Vouched { told, failure });
        }
        std::thread::sleep(ASK_EVERY);
    }
}

fn lack_of_sureness(told: &[Told]) -> Option<Error> {
    let unsure = told.iter().filter(|it| it.outcome != Outcome::Receipt);
    let unsure = Vec::from_iter(unsure.map(|it| format!("{} {}", it.origin.address, it.outcome)));
    (!unsure.is_empty()).then(|| Error::NotVouched(unsure.join(", ")))
}

/// The ledger that has all that the folders and the origins hold. A new one is signed only if no copy has it all.
fn latest_ledger(
    subject: &mut Subject,
    reports: &[&OriginReport],
) -> Result<Option<Ledger>, Error> {
    let mut copies = subject.folders.read_afresh()?;
    copies.extend(reports.iter().flat_map(|it| it.ledgers.iter().cloned()));
    let mut withdrawn = reports.iter().flat_map(|it| &it.withdrawals).map(|(patch, _)| *patch);
    let latest = subject.folders.latest().cloned();
    let has_it_all = match &latest {
        None => copies.is_empty() && withdrawn.next().is_none(),
        Some(latest) => {
            latest.keys().store.is_none()
                && copies.iter().all(|it| latest.follows(it))
                && withdrawn.all(|patch| latest.withdrawal(patch).is_some())
        }
    };
    if has_it_all && !subject.folders.has_loose_statements() {
        return Ok(latest);
    }
    let (act, home) = subject.act();
    Ok(Some(act.change(home, |_, _| Ok(()))?.ledger))
}

/// An origin with a source of its own needs no attestation, and counts once it is sure.
fn answer_of(origin: Origin, answers: &[(Origin, Answer<patchswarm_runtime::Receipt>)]) -> Told {
    let outcome = match answers.iter().find(|it| it.0 == origin).map(|it| &it.1) {
        Some(Answer::Given(receipt)) => match &receipt.lack {
            Some(Lack::NotSaved | Lack::StillSaving) => Outcome::NotSaved,
            Some(Lack::Forked) => Outcome::Forked,
            _ if receipt.is_sure => Outcome::Receipt,
            _ => Outcome::Unsure,
        },
        Some(Answer::OtherVersion) => Outcome::OtherVersion,
        Some(Answer::OtherGame) => Outcome::OtherGame,
        Some(Answer::Silent) | None => Outcome::NoAnswer,
    };
    Told { origin, outcome, has_moved: false }
}
