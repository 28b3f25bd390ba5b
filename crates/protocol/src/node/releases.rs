//! Holding further releases of the game, letting them go, and what each link then reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use patchswarm_trust::{Catalogue, Manifest, Object, PatchId, Ticket};

use super::Node;
use crate::reach::Own;
use crate::store::Task;
use crate::transfer::Wish;
use crate::wire::{CloseReason, Listed, RELEASES_MAX};
use crate::{Event, Holding, LinkId, Now, Output, Progress, Role, Settings, Stored, Time};

/// A link is closed once it has shared no release for so many intervals, or its seeder has lacked our lead for as long.
/// One end may be about to load the other's.
const ESTRANGED_INTERVALS: u32 = 6;

/// The same for an origin that lacks our lead. It may serve that from another node, which only a new call reaches.
const ORIGINS_INTERVALS: u32 = 1;

/// What a node was told about its releases.
pub(super) struct Holdings {
    /// The numbers that a player fetches of its lead, unless that is all.
    selection: Option<BTreeSet<u32>>,
    /// For the releases that the ticket in our hello does not cover.
    tickets: BTreeMap<PatchId, Ticket>,
}

impl Holdings {
    pub(super) fn new(settings: &Settings) -> Self {
        let selection = settings.selection.as_ref().filter(|_| settings.manifest.has_game_swarm());
        Self { selection: selection.map(|it| it.generations.clone()), tickets: BTreeMap::new() }
    }
}

impl Node {
    /// The numbers that this node, its jobs and its events have for objects.
    pub fn catalogue(&self) -> &Catalogue {
        &self.cx.reaches.catalogue
    }

    /// The lead, under its latest ledger and with the catalogue's objects for its generations.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.cx.manifest
    }

    /// The release that a player fetches and saves, and whose name the driver dials under.
    pub fn lead(&self) -> PatchId {
        self.cx.manifest.id()
    }

    /// Whether the driver should answer calls under this release's name.
    pub fn holds(&self, release: PatchId) -> bool {
        self.statements.manifests().any(|it| it.id() == release)
    }

    /// Whether [`crate::Input::Hold`] would do anything. If not, the release needs a node of its own.
    pub fn can_hold(&self, release: &Manifest) -> bool {
        self.catalogue_with(release).is_some()
    }

    /// Whether the object with this number is on the disk, and has matched its hash in this run.
    pub fn is_whole(&self, number: u32) -> bool {
        self.inventory.is_verified(number)
    }

    /// The objects in whose files blocks lie that may await a verdict. Deleting one could free a polluter.
    pub fn unfinished_objects(&self) -> Vec<Object> {
        self.inventory
            .unfinished()
            .into_iter()
            .filter_map(|it| self.cx.manifest.object(it))
            .collect()
    }

    /// Whether blocks of a release that we no longer fetch have yet to be judged, or their evidence to travel.
    /// That takes the release's files, and a place among those that we hold.
    pub fn is_judging(&self, release: PatchId) -> bool {
        let Some(numbering) = self.catalogue().numbering(release) else { return false };
        !self.is_withdrawn()
            && (self
                .inventory
                .unwanted_and_unfinished()
                .any(|it| numbering.generation(it).is_some())
                || self.evidence.has_lately_witnessed(&self.cx))
    }

    /// [`Self::progress`], with the verified bytes of all that one release lists.
    pub fn progress_of(&self, release: PatchId) -> Progress {
        let numbers = self.catalogue().numbering(release).into_iter().flat_map(|it| it.numbers());
        let whole = numbers.filter(|&it| self.inventory.is_whole(it));
        let verified_bytes = whole.map(|it| self.cx.manifest.layout().file_len(it) as u64).sum();
        Progress { verified_bytes, ..self.progress() }
    }

    /// The number of an object that a neighbour has named to us.
    pub fn number_of(&self, name: u32) -> Option<u32> {
        self.catalogue().number_of(name)
    }

    /// The number of one that we have named on this link.
    pub fn number_sent(&self, link: LinkId, name: u32) -> Option<u32> {
        self.cx.reaches.number_sent(link, name)
    }

    /// What we would name an object on this link.
    pub fn name_on(&self, link: LinkId, number: u32) -> Option<u32> {
        self.cx.reaches.name_on(link, number)
    }

    fn catalogue_with(&self, release: &Manifest) -> Option<Catalogue> {
        let has_room = self.statements.manifests().len() < RELEASES_MAX || self.holds(release.id());
        (release.has_game_swarm() && has_room && !self.is_withdrawn())
            .then(|| self.catalogue().with(release))?
    }

    pub(super) fn begin_with_first_release(&mut self) {
        if self.cx.manifest.has_game_swarm() {
            self.take_stock_of_releases();
            self.cx
                .outputs
                .insert(1, Output::Event(Event::Hold { release: self.lead(), leads: true }));
        }
    }

    pub(super) fn hold(&mut self, now: Now, holding: Holding) {
        let Holding { manifest, leads, ticket, selection, stored, places } = holding;
        let Some(catalogue) = self.catalogue_with(&manifest) else { return };
        let (release, former_lead) = (manifest.id(), self.cx.reaches.own[0].numbering.clone());
        let numbering = catalogue.numbering(release).expect("it has just been added").clone();
        let numbers =
            |it: &BTreeSet<u32>| Vec::from_iter(it.iter().filter_map(|&it| numbering.number(it)));
        self.cx.reaches.catalogue = catalogue;
        self.cx.report(Event::Hold { release, leads });
        if let Some(ticket) =
            ticket.map(|it| it.naming(&manifest)).filter(|it| Some(it) != self.mesh.own_ticket())
        {
            self.holdings.tickets.insert(release, ticket);
        }
        self.statements.hold(now, &manifest, places, &self.cx.reaches);
        if leads {
            self.statements.lead_with(release);
        }
        if self.cx.role == Role::Player {
            // Only a source can be whole in several releases.
            let payload = selection
                .as_ref()
                .filter(|_| leads)
                .map_or(self.cx.payload.max(1), |it| it.payload.get());
            if std::mem::replace(&mut self.cx.payload, payload) == 0 {
                self.announcer.retract(&mut self.cx, self.mesh.neighbours());
            }
            if leads {
                self.holdings.selection =
                    selection.as_ref().map(|it| numbers(&it.generations).into_iter().collect());
                self.inventory.start_over(selection.as_ref().and_then(|it| it.held_max));
                self.begin_another_download();
            }
        }
        self.releases_changed((stored, &selection.map(|it| numbers(&it.kept)).unwrap_or_default()));
        if self.lead() != former_lead.release() {
            self.upload.lead_changed(&mut self.cx, &former_lead);
        }
        self.backup.moved();
        self.cx.work(Task::Relabel(self.inventory.unfinished()));
    }

    pub(super) fn let_go(&mut self, release: PatchId) {
        if self.statements.let_go(release) {
            self.holdings.tickets.remove(&release);
            self.cx.reaches.catalogue.compact(release);
            self.cx.report(Event::LetGo { release });
            self.releases_changed((Stored::Unknown, &[]));
        }
    }

    fn begin_another_download(&mut self) {
        if std::mem::take(&mut self.saving) && !self.saved {
            self.cx.outputs.push_back(Output::Unsave);
        }
        if std::mem::take(&mut self.saved) {
            (self.waited_before, self.waiting_since) = (std::time::Duration::ZERO, self.cx.now);
        }
        // Its plan was for other bytes.
        self.download.paid.pace.restart();
    }

    /// Takes in the releases as they now stand: which are held, which leads, their ledger and their withdrawals.
    pub(super) fn releases_changed(&mut self, found: (Stored, &[u32])) {
        let former = self.cx.manifest.clone();
        self.take_stock_of_releases();
        if self.cx.manifest.has_game_swarm() && !self.is_withdrawn() {
            self.renew_wishes(found);
            self.pages.catalogue_grew(&self.cx);
            for link in Vec::from_iter(self.mesh.neighbours()) {
                self.review_reach(link, true);
            }
        }
        self.billing.ledger_changed(&self.cx, &former);
        self.mesh.ledger_changed(&mut self.cx);
        self.mind_the_ledgers_date(&former);
    }

    fn take_stock_of_releases(&mut self) {
        let (cx, mut manifests) = (&mut self.cx, self.statements.manifests().peekable());
        let lead = *manifests.peek().expect("the lead is always held");
        cx.patch_generations = lead.layout().generations();
        cx.manifest = Arc::new(cx.reaches.catalogue.renumbered(lead).with_seeders_of(&cx.manifest));
        let own = |it: &Manifest| {
            let numbering =
                cx.reaches.catalogue.numbering(it.id()).filter(|_| it.has_game_swarm())?.clone();
            Some(Own {
                numbering,
                manifest: it.with_seeders_of(&cx.manifest),
                ticket: self.holdings.tickets.get(&it.id()).cloned(),
            })
        };
        cx.reaches.own = manifests.filter_map(own).collect();
    }

    fn renew_wishes(&mut self, found: (Stored, &[u32])) {
        let cx = &mut self.cx;
        let mut wishes = vec![Wish::Forget; cx.generations() as usize];
        for (place, own) in cx.reaches.own.iter().enumerate() {
            let is_fetched = |number| match cx.role {
                _ if own.manifest.withdrawal().is_some() => false,
                Role::Player => {
                    place == 0
                        && self.holdings.selection.as_ref().is_none_or(|it| it.contains(&number))
                }
                Role::Origin | Role::Seeder => true,
            };
            for number in own.numbering.numbers() {
                let wish = &mut wishes[number as usize];
                *wish = if *wish == Wish::Fetch || is_fetched(number) {
                    Wish::Fetch
                } else {
                    Wish::Keep
                };
            }
        }
        let wanted = || (0..).zip(&wishes).filter(|it| *it.1 == Wish::Fetch).map(|it| it.0);
        cx.wanted = wanted().count() as u32;
        self.surveys.wanted_bytes =
            wanted().map(|it| cx.manifest.layout().file_len(it) as u64).sum();
        let was_complete = self.inventory.is_complete();
        self.inventory.wish(cx, &wishes, found, self.backup.is_unread());
        self.download.reselected(cx);
        if was_complete && !self.inventory.is_complete() {
            (self.download.fed_at, self.download.gained_at) = (cx.now, cx.now);
            // Before the neighbours hear of the release, in which they would take us to be whole.
            self.announcer.retract(cx, self.mesh.neighbours());
        }
    }

    pub(super) fn on_releases(&mut self, link: LinkId, releases: Vec<Listed>, payload: u8) {
        // Each ticket may cost a signature's check.
        self.cx.message_cost += 1024 * releases.iter().filter(|it| it.ticket.is_some()).count();
        self.mesh.set_interest(&self.cx, link, payload, &releases);
        for release in self.cx.reaches.heard(link, releases) {
            self.statements.joined(link, release);
        }

        self.review_reach(link, true);
    }

    /// A neighbour that is not `greeted` yet is about to hear all our ranks.
    pub(super) fn review_reach(&mut self, link: LinkId, is_greeted: bool) {
        let cx = &mut self.cx;
        let Some(change) = cx.reaches.review(cx.now, link, cx.payload) else { return };
        change.news.into_iter().for_each(|it| cx.send(link, it));
        self.download.set_reach(link, change.reach);
        if is_greeted {
            self.announcer.extend(cx, link, &change.gained, &self.inventory);
        }
    }

    /// Closes what the releases that we hold have no more use for.
    pub(super) fn tick_releases(&mut self) {
        let cx = &mut self.cx;
        let is_over = |link, lacks_lead: Time, lacks_all: Option<Time>| {
            let is_past = |at, intervals| cx.now - at > cx.interval * intervals;
            match self.mesh.neighbour(link).map(|it| it.role).filter(|_| !cx.manifest.is_stopped())
            {
                Some(Role::Origin) if cx.role != Role::Origin => {
                    is_past(lacks_lead, ORIGINS_INTERVALS)
                }
                Some(Role::Seeder) if cx.role == Role::Player => {
                    is_past(lacks_lead, ESTRANGED_INTERVALS)
                }
                _ => lacks_all.is_some_and(|at| is_past(at, ESTRANGED_INTERVALS)),
            }
        };
        for link in cx.reaches.estranged(is_over) {
            self.mesh.close(cx, link, CloseReason::Rewiring);
        }
        if !self.saved {
            self.carrier.wind_up(cx, &mut self.inventory);
        }
        self.inventory.retire(cx);
        self.gate.end_idle_refetch(&self.inventory);
    }
}
