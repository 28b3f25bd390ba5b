//! The changes of the rules that nobody has asked for: proofs become bans, and amnesties end those.
//!
//! The proofs are on the origin's disk, so none is lost while the records are down.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use patchswarm_trust::{Ledger, PeerId, SeederList};

use crate::Error;
use crate::records::{AccountId, Order, Rules};
use crate::service::Service;

/// A proof that could not be read is tried again after this long. The origin fetches it anew meanwhile.
const PROOF_RETRY: Duration = Duration::from_secs(60);

/// An open game's culprits have no end, and their proofs come and go.
const SEEN_MAX: usize = SeederList::BARRED_MAX * 4;

#[derive(Default)]
pub(super) struct Bans {
    /// The proofs that need not be read again, or only after some time.
    seen: BTreeMap<(PeerId, u64), Option<Instant>>,
    /// The order for a least speed that this run's settings end. It is looked for only once, since a server that has yet to
    /// be restarted must not end one that was given under the new settings.
    outdated_speed: Option<Option<Order>>,
}

impl Bans {
    pub(super) fn act(&mut self, service: &Service) -> Result<(), Error> {
        let written_back = service.records.write_back();
        // The reader of the rules says why there are none.
        let Some(rules) = service.records.fresh_rules() else { return Ok(()) };
        let mut done = written_back.and(self.end_an_old_speed(service, &rules));
        if let Some(ledger) = service.game.ledger() {
            done = done.and(self.convict(service, &rules, &ledger));
            done = done.and(pardon(service, &rules, &ledger));
        }
        done
    }

    fn end_an_old_speed(&mut self, service: &Service, rules: &Rules) -> Result<(), Error> {
        let look = || rules.outdated_least_speed(service.configured_kbit());
        if let Some(order) = *self.outdated_speed.get_or_insert_with(look) {
            service.records.change_rules(|it| it.end_least_speed(order))?;
            self.outdated_speed = Some(None);
        }
        Ok(())
    }

    fn convict(&mut self, service: &Service, rules: &Rules, ledger: &Ledger) -> Result<(), Error> {
        let is_over = self.seen.len() >= SEEN_MAX;
        self.seen.retain(|_, until| !is_over && until.is_none_or(|it| it > Instant::now()));
        let mut found = Vec::new();
        for (file @ (culprit, _), proof) in service.monitor.proofs(|it| !self.seen.contains_key(it))
        {
            let Some(proof) = proof else {
                self.seen.insert(file, Some(Instant::now() + PROOF_RETRY));
                continue;
            };
            let grant = service.grant_in(&proof.ticket, &culprit, ledger);
            let account = grant.filter(|it| !it.account.is_empty()).map(|it| AccountId(it.account));
            let proof = (culprit, proof.signature.date);
            match account.filter(|it| !ledger.pardons(proof.1) && !rules.has_acted_on(it, proof)) {
                Some(account) => found.push((file, account, proof)),
                None => _ = self.seen.insert(file, None),
            }
        }
        if !found.is_empty() {
            service.records.change_rules(|rules| {
                let order = rules.next_order(service.now_ms());
                found.iter().for_each(|(_, id, proof)| rules.convict(id, *proof, order));
            })?;
            tracing::info!(proofs = found.len(), "accounts are banned for forged blocks");
            self.seen.extend(found.into_iter().map(|it| (it.0, None)));
        }
        Ok(())
    }
}

fn pardon(service: &Service, rules: &Rules, ledger: &Ledger) -> Result<(), Error> {
    if rules.has_proofs(|it| ledger.pardons(it)) {
        service.records.change_rules(|rules| rules.pardon(|it| ledger.pardons(it)))?;
        tracing::info!("an amnesty has voided proofs, and the bans that rested on them");
    }
    Ok(())
}
