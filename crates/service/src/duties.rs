//! What the service does by itself. Each duty has a thread, so that a store that hangs holds up no other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use patchswarm_monitor::{Bill, Trouble};
use patchswarm_runtime::unix_ms;
use patchswarm_store::{Polled, Version};
use patchswarm_trust::{PatchId, PeerId, SeederList};

use crate::list::{self, Lists};
use crate::records::{self, AccountId, Rules};
use crate::service::{Service, View};
use crate::{Error, fleet, lock, repeat};

const ROUND: Duration = Duration::from_secs(1);

/// A proof that could not be read is tried again after this long. The origin fetches it anew meanwhile.
const PROOF_RETRY: Duration = Duration::from_secs(60);

/// The records' folder of the servers' views.
const VIEWS: &str = "servers";

/// Turns the origin's proofs into bans, and ends those that an amnesty voids. The proofs are on its disk, so none is lost while the records are down.
#[derive(Default)]
struct Bans {
    /// The rules that `acted_on` comes from.
    rules: Option<Arc<Rules>>,
    acted_on: BTreeSet<PeerId>,
    /// Culprits whose tickets name no account of ours, or whose proofs are to be read again later.
    passed_over: BTreeMap<PeerId, Option<Instant>>,
}

/// Writes this server's view, and reads the others'.
#[derive(Default)]
pub(crate) struct Sharing {
    /// The version of our own file, and what it holds. `None` until an earlier run's has been taken up.
    own: Option<(Option<Version>, View)>,
    others: BTreeMap<String, (Version, View)>,
    /// What the origin had sent when the bill was last made up.
    sent_bytes: BTreeMap<PatchId, u64>,
}

struct Publishing {
    lists: Lists,
    began_at: Instant,
    /// The list that was published when this server started.
    earlier: Option<Option<Arc<SeederList>>>,
}

/// Returns what shares this server's view, for a last time at the end.
pub(crate) fn start(service: &Arc<Service>) -> Result<Arc<Mutex<Sharing>>, Error> {
    let (own, mut bans) = (service.clone(), Bans::default());
    repeat("rules", &service.controls, move || {
        let failure = own.records.read_rules().and_then(|()| bans.act(&own)).err();
        let failure = failure.map(|it| it.to_string()).or_else(|| own.failed_use_of_records());
        let text = |error| {
            format!("No ticket is given and no ban is saved, since the records fail: {error}.")
        };
        own.note(Trouble::Records, failure.map(text));
        ROUND
    })?;
    let (own, sharing) = (service.clone(), Arc::new(Mutex::new(Sharing::default())));
    let mut publishing =
        Publishing { lists: Lists::default(), began_at: Instant::now(), earlier: None };
    let shared = sharing.clone();
    repeat("seeders", &service.controls, move || {
        // Without the others' views, the list would lose their seeders.
        let done = lock(&shared).share(&own).map_err(|it| it.to_string());
        let failure = done.and_then(|()| publishing.publish(&own)).err();
        let text = |why| format!("The list of seeders is not kept up to date: {why}.");
        own.note(Trouble::List, failure.map(text));
        fleet::beat(lock(&own.state).own.fleet.0.len()) * 2 / 3
    })?;
    let own = service.clone();
    repeat("report", &service.controls, move || {
        look_for_troubles(&own);
        own.report();
        ROUND
    })?;
    Ok(sharing)
}

fn look_for_troubles(service: &Service) {
    let keys = service.login.as_ref().and_then(|it| it.trouble());
    service.note(
        Trouble::LoginKeys,
        keys.map(|why| format!("The login's keys cannot be read from {why}.")),
    );
    let misfit = match (service.game.ledger(), service.ledger()) {
        (None, _) => service.game.trouble().map(|why| format!("No ticket is given until the ledger is read: {why}.")),
        (Some(_), Err(_)) => Some("No ticket is given, since the admission key here is not the game's. Restart this server with the new one.".into()),
        (_, Ok(ledger)) if ledger.keys().store.as_ref().is_none_or(|it| it.services != service.own.urls) => {
            Some("Players are not sent to the URLs under [service]. Run `patchswarm repair`.".into())
        }
        _ => None,
    };
    service.note(Trouble::Ledger, misfit);
}

impl Bans {
    fn act(&mut self, service: &Service) -> Result<(), Error> {
        let Some((rules, ledger)) = service.records.rules().zip(service.game.ledger()) else {
            return Ok(());
        };
        if rules.has_proofs(|it| ledger.pardons(it)) {
            service.records.change_rules(|rules| rules.forget_proofs(|it| ledger.pardons(it)))?;
            tracing::info!("an amnesty has voided proofs, and the bans that rested on them");
            return Ok(());
        }
        if self.rules.replace(rules.clone()).is_none_or(|it| !Arc::ptr_eq(&it, &rules)) {
            self.acted_on = rules.culprits();
        }
        self.passed_over.retain(|_, until| until.is_none_or(|it| it > Instant::now()));
        let is_new =
            |it: &PeerId| !self.acted_on.contains(it) && !self.passed_over.contains_key(it);
        let mut found = Vec::new();
        for (culprit, proof) in service.monitor.proofs(is_new) {
            let date = proof.as_ref().and_then(|it| it.signature.date);
            // The origin may hear of an amnesty later than the service.
            if ledger.pardons(date) {
                continue;
            }
            let retry_at = proof.is_none().then(|| Instant::now() + PROOF_RETRY);
            let grant = proof.and_then(|it| service.grant_in(&it.ticket, &culprit, &ledger));
            match grant.filter(|it| !it.account.is_empty()) {
                Some(grant) => found.push((AccountId(grant.account), (culprit, date))),
                // An open game's culprits have no end, and their proofs come and go.
                None if self.passed_over.len() >= SeederList::BARRED_MAX * 4 => {
                    self.passed_over.clear()
                }
                None => _ = self.passed_over.insert(culprit, retry_at),
            }
        }
        if !found.is_empty() {
            let ban_all = |rules: &mut Rules| {
                found.iter().for_each(|(id, culprit)| rules.ban(id, Some(*culprit), unix_ms()))
            };
            service.records.change_rules(ban_all)?;
            tracing::info!(proofs = found.len(), "accounts are banned for forged blocks");
        }
        Ok(())
    }
}

impl Sharing {
    pub(crate) fn share(&mut self, service: &Service) -> Result<(), Error> {
        self.make_up_the_bill(service);
        self.write_own(service)?;
        let (store, own) = (&service.records.store, service.id.to_string());
        let names = store.children(VIEWS)?;
        self.others.retain(|name, _| names.contains(name));
        for name in names.iter().filter(|it| **it != own && it.parse::<PeerId>().is_ok()) {
            let (file, known) = (format!("{VIEWS}/{name}"), self.others.get(name).map(|it| &it.0));
            if let Polled::Changed(stored) = store.read_if_changed(&file, known)? {
                self.others.insert(name.clone(), (stored.version, view_in(&file, &stored.bytes)));
            }
        }
        let mut others = View::default();
        self.others.values().for_each(|(_, view)| others.add(view));
        others.fleet.forget_the_old(unix_ms());
        lock(&service.state).others = others;
        Ok(())
    }

    fn make_up_the_bill(&mut self, service: &Service) {
        let sent_bytes = service.monitor.load().sent_bytes;
        for (&patch, &now) in &sent_bytes {
            let origin_bytes =
                now.saturating_sub(self.sent_bytes.get(&patch).copied().unwrap_or(0));
            lock(&service.state).own.tally.charge(
                patch,
                Bill { origin_bytes, ..Bill::default() },
                unix_ms(),
            );
        }
        self.sent_bytes = sent_bytes;
    }

    fn write_own(&mut self, service: &Service) -> Result<(), Error> {
        let (store, file) = (&service.records.store, format!("{VIEWS}/{}", service.id));
        let (version, written) = match &mut self.own {
            Some(own) => own,
            none => {
                let stored = store.read_versioned(&file)?;
                let earlier =
                    stored.as_ref().map(|it| view_in(&file, &it.bytes)).unwrap_or_default();
                lock(&service.state).own.add(&earlier);
                none.insert((stored.map(|it| it.version), earlier))
            }
        };
        let mut state = lock(&service.state);
        state.own.fleet.forget_the_old(unix_ms());
        let view = state.own.clone();
        drop(state);
        if view != *written {
            match store.swap(&file, version.as_ref(), records::encode(&file, &view)?)? {
                Some(new) => (*version, *written) = (Some(new), view),
                // Nobody else writes it, so the reply to an earlier write was lost.
                None => *version = store.read_versioned(&file)?.map(|it| it.version),
            }
        }
        Ok(())
    }
}

/// A view holds nothing that must not be lost.
fn view_in(file: &str, bytes: &[u8]) -> View {
    records::decode(file, bytes).inspect_err(|error| tracing::warn!(%error)).unwrap_or_default()
}

impl Publishing {
    fn publish(&mut self, service: &Service) -> Result<(), String> {
        // Each of these is a trouble of its own. Old rules could list a seeder that has been revoked.
        let Some((rules, ledger)) = service.records.fresh_rules().zip(service.ledger().ok()) else {
            return Ok(());
        };
        let (view, key) = (service.view(), &service.secrets.admission);
        let mut failure = None;
        if let (None, Some((channel, _))) = (&self.earlier, ledger.channels().next()) {
            self.earlier =
                self.lists.read(&service.settings, channel).map_err(|it| failure = Some(it)).ok();
        }
        let earlier = self.earlier.clone().flatten();
        let mut seeders = view.fleet.listed(unix_ms());
        // After every server has been down, the seeders need a lease's time to be heard again.
        if let Some(earlier) = earlier
            .as_ref()
            .filter(|it| self.began_at.elapsed() < fleet::lease(fleet::beat(it.count())))
        {
            let stays = |key: &PeerId| view.fleet.0.get(key).is_none_or(|it| !it.has_left);
            seeders.extend(list::entries(earlier).filter(|(_, it)| stays(&it.key)));
        }
        seeders.retain(|(_, it)| !rules.is_banned(&AccountId::of_seeder(&it.key)));
        let Some(list) = list::sign(seeders, rules.barred(), key) else { return Ok(()) };
        let is_of_use = list.count() > 0 || list.bars_any() || service.controls.seeders().is_some();
        let list =
            service.controls.seeders().filter(|it| **it == list).unwrap_or_else(|| Arc::new(list));
        // The origin has started with the published list, which may bar accounts that are free by now.
        if is_of_use || earlier.is_some_and(|it| it.signer() == list.signer()) {
            service.controls.set_seeders(list.clone());
        }
        // A studio with no seeders and no bans need not let its servers write to the store.
        let published =
            failure.map_or_else(|| self.lists.publish(&service.settings, &ledger, &list), Err);
        published.or_else(|why| if is_of_use { Err(why) } else { Ok(()) })
    }
}
