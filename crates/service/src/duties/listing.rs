//! Makes the list of seeders and bans, for the origin beside the service and for the game's store.

use std::sync::{Arc, Weak};
use std::time::Instant;

use patchswarm_monitor::Trouble;
use patchswarm_trust::{PeerId, SeederList};

use crate::bars::ListReader;
use crate::list::{self, Lists};
use crate::records::{AccountId, Rules};
use crate::service::Service;
use crate::{fleet, lock};

/// Gives the origin each new list. It asks no store, so none holds up a ban.
#[derive(Default)]
pub(super) struct Barring(Turns);

#[derive(Default)]
pub(super) struct Publishing {
    turns: Turns,
    lists: Lists,
}

/// When a list was last made, and of which rules.
#[derive(Default)]
struct Turns(Option<(Instant, Weak<Rules>)>);

impl Turns {
    /// The rules, if they have changed or a round has passed. Old ones could list a seeder that has been revoked.
    fn take(&mut self, service: &Service) -> Option<Arc<Rules>> {
        let rules = rules_to_sign(service)?;
        let is_due = |(at, last): &(Instant, Weak<Rules>)| {
            last.as_ptr() != Arc::as_ptr(&rules) || at.elapsed() >= service.list_round()
        };
        self.0.as_ref().is_none_or(is_due).then(|| {
            self.0 = Some((Instant::now(), Arc::downgrade(&rules)));
            rules
        })
    }
}

impl Barring {
    pub(super) fn bar(&mut self, service: &Service) {
        let Some(list) = self.0.take(service).and_then(|it| sign(service, &it)) else { return };
        // The origin has started with the published list, which may bar accounts that are free by now.
        let published = lock(&service.state).published.clone();
        if is_of_use(service, &list)
            || published.as_ref().is_some_and(|it| it.signer() == list.signer())
        {
            let mut changes = lock(&service.list_changes);
            changes.advance(&list);
            published.inspect(|it| changes.lead_from(it));
            drop(changes);
            service.bars.take(Arc::new(list));
        }
    }
}

impl Publishing {
    pub(super) fn publish(&mut self, service: &Service) {
        let Some(ledger) = self.turns.take(service).and(service.game.ledger()) else { return };
        let channels = Vec::from_iter(ledger.channels().map(|it| it.0));
        let found =
            Vec::from_iter(channels.iter().map(|it| self.lists.read(&service.settings, it)));
        let signer = service.secrets.admission.id();
        let ours = found.iter().flatten().flatten().find(|it| it.signer() == signer);
        let mut state = lock(&service.state);
        state.published = ours.cloned().or(state.published.take());
        drop(state);
        // The reads may have been slow.
        let Some(list) = rules_to_sign(service).and_then(|it| sign(service, &it)) else { return };
        let publish = |(channel, found): (&&str, Result<_, _>)| {
            found.and_then(|_| self.lists.publish(channel, &ledger, &list))
        };
        let failure = channels.iter().zip(found).map(publish).fold(Ok(()), Result::and).err();
        // A studio with no seeders and no bans need not let its servers write to the store.
        let text = |why| format!("The list of seeders is not kept up to date: {why}.");
        service
            .note((Trouble::List, "list"), failure.filter(|_| is_of_use(service, &list)).map(text));
    }
}

/// A server that can make no list goes by the one that the others publish, as a seeder does.
pub(super) fn follow_the_others(service: &Service, reader: &mut ListReader) {
    let is_needed = || rules_to_sign(service).is_none();
    if is_needed()
        && let Some(channel) = service.game.channel_urls().first()
        && let Some(list) = reader.read(channel, &service.controls).filter(|_| is_needed())
    {
        service.bars.offer(list, None);
    }
}

fn rules_to_sign(service: &Service) -> Option<Arc<Rules>> {
    service.ledger().ok().and(service.records.fresh_rules())
}

fn is_of_use(service: &Service, list: &SeederList) -> bool {
    list.count() > 0 || list.bars_any() || service.controls.seeders().is_some()
}

fn sign(service: &Service, rules: &Rules) -> Option<SeederList> {
    let (view, round) = (service.view(), service.list_round());
    let mut seeders = view.fleet.listed(service.now_ms());
    let state = lock(&service.state);
    // After every server has been down, the seeders need a lease's time to be heard again. And without the others' views,
    // the list would lose their seeders.
    let lacks_views = state.others_read_at.is_none_or(|it| it.elapsed() > fleet::lease(round) / 2);
    let is_early =
        |it: &SeederList| service.began_at.elapsed() < fleet::lease(fleet::beat(it.count()));
    let published = state.published.clone().filter(|it| lacks_views || is_early(it));
    drop(state);
    let stays = |key: &PeerId| view.fleet.0.get(key).is_none_or(|it| !it.has_left);
    seeders
        .extend(published.iter().flat_map(|it| list::entries(it)).filter(|(_, it)| stays(&it.key)));
    seeders.retain(|(_, it)| !rules.is_banned(&AccountId::of_seeder(&it.key)));
    list::sign(seeders, rules.barred(), &service.secrets.admission)
}
