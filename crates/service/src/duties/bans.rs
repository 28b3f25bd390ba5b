//! The changes of the rules that nobody has asked for: proofs become bans, and amnesties end those.
//!
//! A proof is taken from the origin's memory, since its disk may be full, and from that disk, since the records may be
//! down until after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use patchswarm_runtime::Sharer;
use patchswarm_trust::{Ledger, PeerId, Proof, SeederList};

use crate::Error;
use crate::records::{AccountId, Order, ProofId, Rules};
use crate::service::Service;

/// A proof that could not be read is tried again after this long. The origin fetches it anew meanwhile.
const PROOF_RETRY: Duration = Duration::from_secs(60);

/// An open game's culprits have no end, and their proofs come and go.
const SEEN_MAX: usize = SeederList::BARRED_MAX * 4;

#[derive(Default)]
pub(super) struct Bans {
    /// The proofs that need not be read again, or only after some time.
    seen: BTreeMap<(PeerId, u64), Option<Instant>>,
    /// The origin's convictions in this run.
    posted: Option<Sharer>,
    /// What has yet to be in the rules.
    unsaved: BTreeSet<(AccountId, ProofId)>,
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
        let mut note = |culprit: PeerId, proof: &Proof| {
            let grant = service
                .grant_in(&proof.ticket, &culprit, ledger)
                .filter(|it| !it.account.is_empty());
            self.unsaved
                .extend(grant.map(|it| (AccountId(it.account), (culprit, proof.signature.date))));
        };
        for (file, proof) in service.monitor.proofs(|it| !self.seen.contains_key(it)) {
            self.seen.insert(file, proof.is_none().then(|| Instant::now() + PROOF_RETRY));
            proof.inspect(|it| note(file.0, it));
        }
        let posted = self
            .posted
            .get_or_insert_with(|| service.convictions.for_a_node_of(ledger.game().id()));
        let batches =
            std::iter::repeat_with(|| posted.take(|_| true)).take_while(|it| !it.is_empty());
        batches.flatten().for_each(|it| note(it.culprit(), it.proof()));
        self.unsaved
            .retain(|(id, proof)| !ledger.pardons(proof.1) && !rules.has_acted_on(id, *proof));
        if !self.unsaved.is_empty() {
            service.records.change_rules(|rules| {
                let order = rules.next_order(service.now_ms());
                self.unsaved.iter().for_each(|(id, proof)| rules.convict(id, *proof, order));
            })?;
            tracing::info!(proofs = self.unsaved.len(), "accounts are banned for forged blocks");
            self.unsaved.clear();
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
