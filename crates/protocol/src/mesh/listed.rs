//! Which seeders of the publisher's list to call, and who calls the origins all the same.
//!
//! A player calls one seeder in each region, and takes the region with the shortest round trip. There
//! it calls the seeders at which its ticket ranks best, and they introduce it to other players.
//! Seeders call each other in a tree, of which only the top calls the origins.

mod outage;
mod sweep;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{ListedSeeder, PeerId, SeederList, Ticket, VerifyError};
use rand::RngExt;

use super::dialling::{DIALS, SEEDERS_MAX, SEEDERS_WANTED, Want, period};
use super::history::{History, Outcome, Urgency};
use super::priority::Priority;
use super::spending::Purpose;
use super::{Link, Mesh, Needs};
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{Address, CloseReason, Message};
use crate::{LinkId, Role, Time};

/// The seeders that call the origins, and how many times as many each further level of the tree has.
pub(super) const TOP_SEEDERS: usize = 128;
const FAN_OUT: usize = 8;

/// A region with no live link to us is down once so many of its seeders are silent. Those are tried again.
const SILENT_MAX: usize = 4;

/// Another region must be this much nearer before we move there, since round trips vary.
const NEARER: f64 = 0.8;

/// The seeders that are tried in turn as the one for our address.
const ADDRESS_SEEDERS: usize = 3;

#[derive(Default)]
pub(super) struct Listed {
    /// Empty without a list, or until we have a ticket. A seeder has one, for its part of the tree.
    regions: Vec<Region>,
    ours: Option<usize>,
    /// Of unanswered dials. It is apart from the others', or dead seeders would hold up the search for a route.
    pace: Allowance,
    /// Each seeder that we have called, and its region.
    called: BTreeMap<PeerId, (usize, History)>,
    /// How many steps we have taken through the whole list.
    swept: usize,
    /// Where a listed seeder has seen us, and the seeders of our region that this address picks.
    address: Option<IpAddr>,
    of_address: Vec<ListedSeeder>,
    outage: outage::Outage,
}

struct Region {
    /// Best first.
    seeders: Vec<ListedSeeder>,
    round_trip: Option<Duration>,
    /// When our seeders there were found to have fallen silent together, unless one has been heard since.
    lost_at: Option<Time>,
}

/// Whether a peer that starts with this ticket calls no origin unless it has to.
pub(super) fn spares_origins(cx: &mut Context, ticket: Option<&Ticket>) -> bool {
    let has_ticket = ticket.is_some_and(|it| !it.is_self_made(&cx.id));
    let Some(list) = cx.manifest.seeders().filter(|_| has_ticket) else { return false };
    match cx.role {
        Role::Origin => false,
        Role::Seeder => list.find(&cx.id).is_some_and(|(region, at)| at >= top_of(list, region)),
        // The origins meet as many players as a short list's seeders do, which keeps their uplinks in use.
        Role::Player => cx.rng.mesh.random_range(0..list.count()) >= SeederList::SHORT_MAX,
    }
}

/// How many seeders of our region come before us in this ticket's order. Where tickets are free, that
/// would bound nothing.
pub(super) fn our_place_for(cx: &Context, ticket: &Ticket) -> Option<u16> {
    let list = cx.manifest.seeders().filter(|it| it.is_long() && !cx.manifest.terms().open)?;
    let (region, ours) = (&list.regions()[list.find(&cx.id)?.0], Priority::of(ticket, &cx.id));
    region.iter().filter(|it| Priority::of(ticket, &it.key) < ours).count().try_into().ok()
}

/// How many of a region's seeders are at the top of the tree.
fn top_of(list: &SeederList, region: usize) -> usize {
    (TOP_SEEDERS * list.regions()[region].len()).div_ceil(list.count())
}

/// So many of the `seeders`, best first.
pub(super) fn best<'a>(
    seeders: impl IntoIterator<Item = &'a ListedSeeder>,
    count: usize,
    priority: impl Fn(&PeerId) -> Priority,
) -> Vec<ListedSeeder> {
    let mut ranked = Vec::from_iter(seeders.into_iter().map(|it| (priority(&it.key), it)));
    if ranked.len() > count {
        ranked.select_nth_unstable(count);
        ranked.truncate(count);
    }
    ranked.sort_unstable();
    ranked.iter().map(|&(_, &seeder)| seeder).collect()
}

impl Listed {
    fn begin(&mut self, cx: &Context, list: &SeederList, ticket: &Ticket) {
        let priority = |key: &PeerId| Priority::of(ticket, key);
        let region = |seeders| Region { seeders, round_trip: None, lost_at: None };
        let Some((own, index)) = list.find(&cx.id) else {
            let ranked = list.regions().iter().map(|it| best(it, SEEDERS_MAX, priority));
            return self.regions = ranked.map(region).collect();
        };
        // Every other call is to any seeder at all, so that the regions hold together without origins.
        let is_other = |it: &&ListedSeeder| it.key != cx.id;
        let above = list.regions()[own].iter().take(top_of(list, own).max(index / FAN_OUT));
        let above = best(above.filter(is_other), SEEDERS_MAX / 2, priority);
        let rest = list.regions().iter().flatten().filter(|it| is_other(it) && !above.contains(it));
        let mut seeders = best(rest, SEEDERS_MAX / 2, priority);
        for (place, seeder) in above.into_iter().enumerate() {
            seeders.insert(seeders.len().min(place * 2), seeder);
        }
        (self.regions, self.ours) = (vec![region(seeders)], Some(0));
    }

    pub(super) fn record(&mut self, cx: &Context, peer: &PeerId, outcome: Outcome) {
        self.called.entry(*peer).and_modify(|(_, history)| history.record(cx.now, outcome));
    }

    pub(super) fn set_round_trip(&mut self, peer: &PeerId, time: Duration) {
        if let Some(&(region, _)) = self.called.get(peer) {
            let least = self.regions[region].round_trip.get_or_insert(time);
            *least = time.min(*least);
        }
    }

    /// The first seeder is believed. A lie costs us only the introduction to our housemates.
    pub(super) fn seen_at(&mut self, address: IpAddr) {
        self.address.get_or_insert(address);
    }

    fn history(&self, seeder: &ListedSeeder) -> History {
        self.called.get(&seeder.key).map(|&(_, history)| history).unwrap_or_default()
    }

    fn region_of(&self, peer: &PeerId) -> Option<usize> {
        self.called.get(peer).map(|&(region, _)| region)
    }
}

impl Mesh {
    /// A server goes by a later list from now on, but keeps the seeders that it has chosen. It leaves the
    /// neighbours whose accounts the list bars.
    pub(crate) fn take_list(&mut self, cx: &mut Context, list: Arc<SeederList>) {
        let Some(manifest) = cx.manifest.with_seeders(list).ok().filter(|_| cx.is_source()) else {
            return;
        };
        cx.manifest = Arc::new(manifest);
        for own in &mut cx.reaches.own {
            own.manifest = own.manifest.with_seeders_of(&cx.manifest);
        }
        let is_barred =
            |it: &Arc<Ticket>| it.covers(&cx.manifest) == Err(VerifyError::TicketBarred);
        let barred =
            self.admitted().filter(|(_, link)| link.ticket.as_ref().is_some_and(is_barred));
        for id in Vec::from_iter(barred.map(|(id, _)| id)) {
            self.close(cx, id, CloseReason::NoTicket);
        }
    }

    /// A player's region, by its place in the list.
    pub(crate) fn region(&self) -> Option<usize> {
        self.listed.ours
    }

    /// A dial has got through. A seeder of our region is asked at once whom it knows.
    pub(super) fn reached_listed(&mut self, cx: &mut Context, id: LinkId, peer: &PeerId) {
        let Some(&(region, history)) = self.listed.called.get(peer) else { return };
        if let Some(at) = history.dialled_at() {
            self.listed.pace.give_back(cx.now, period(cx) / DIALS);
            // One that is full may hang up before the transport has measured anything.
            self.listed.set_round_trip(peer, cx.now - at);
        }
        self.listed.record(cx, peer, Outcome::Linked);
        (self.listed.regions[region].lost_at, self.listed.outage.answered_at) = (None, cx.now);
        self.choose_region(cx);
        if cx.role == Role::Player && self.listed.ours == Some(region) {
            cx.send(id, Message::GetPeers);
        }
    }

    pub(super) fn dial_listed(
        &mut self,
        cx: &mut Context,
        needs: Needs,
        expelled: impl Fn(&PeerId) -> bool,
    ) {
        let Some((list, ticket)) = cx.manifest.seeders().zip(self.ticket.as_ref()) else { return };
        if self.listed.regions.is_empty() {
            self.listed.begin(cx, list, ticket);
        }
        if cx.role == Role::Player && !needs.blocks && !needs.route && self.count() > 0 {
            return;
        }
        self.choose_region(cx);
        let purpose = if needs.route { Purpose::Rescue } else { needs.purpose() };
        let span = period(cx).max(self.least_gap(cx) * DIALS);
        while self.listed.pace.has(cx.now, DIALS, span)
            && let Some(((region, seeder), price)) = self
                .price(cx, purpose)
                .and_then(|price| Some((self.next_listed(cx, needs, &expelled)?, price)))
                .or_else(|| self.next_of_sweep(cx, needs, &expelled))
        {
            self.listed.pace.take(cx.now, DIALS, span);
            self.dialler.call(cx, (seeder.key, Address::from(seeder.address)), Want::Seeder, price);
            let (_, history) =
                self.listed.called.entry(seeder.key).or_insert((region, History::default()));
            history.reachable = true;
            history.record(cx.now, Outcome::Silent);
        }
        if !needs.first_stamp && !needs.route && !needs.starved {
            self.leave_spare_seeder(cx);
        }
    }

    fn choose_region(&mut self, cx: &Context) {
        let distance = |(index, region): (usize, &Region)| {
            let round_trip = region.round_trip.filter(|_| !self.is_down(cx, region))?;
            let weight = if self.listed.ours == Some(index) { NEARER } else { 1.0 };
            Some((round_trip.mul_f64(weight), index))
        };
        let nearest = self.listed.regions.iter().enumerate().filter_map(distance).min();
        let chosen =
            nearest.map(|(round_trip, index)| self.refuge(cx, round_trip).unwrap_or(index));
        if let Some(index) = chosen.filter(|&index| self.listed.ours != Some(index)) {
            (self.listed.ours, self.listed.of_address) = (Some(index), Vec::new());
        }
        let Listed { ours, address, of_address, .. } = &mut self.listed;
        if let (Some(list), Some(ours), Some(address)) = (cx.manifest.seeders(), *ours, *address)
            && of_address.is_empty()
            && cx.role == Role::Player
            && list.is_long()
        {
            let priority = |key: &PeerId| Priority::of_address(address, key);
            *of_address = best(&list.regions()[ours], ADDRESS_SEEDERS, priority);
        }
    }

    fn is_down(&self, cx: &Context, region: &Region) -> bool {
        let is_heard = |it: &ListedSeeder| self.links_to(&it.key).any(|(_, link)| link.is_live(cx));
        let mut first = region.seeders.iter().take(SILENT_MAX);
        region.lost_at.is_some()
            || (first.all(|it| self.is_silent(cx, it) || self.is_linked_to(it))
                && !region.seeders.iter().any(is_heard))
    }

    fn is_silent(&self, cx: &Context, seeder: &ListedSeeder) -> bool {
        let History { outcome, failures, .. } = self.listed.history(seeder);
        outcome == Outcome::Silent && (failures > 1 || !self.dialler.is_hopeful(cx, &seeder.key))
    }

    fn is_linked_to(&self, seeder: &ListedSeeder) -> bool {
        self.links_to(&seeder.key).next().is_some()
    }

    fn is_due(&self, cx: &Context, needs: Needs, seeder: &ListedSeeder) -> bool {
        let history = self.listed.history(seeder);
        let is_urgent = history.outcome == Outcome::Full
            && self.dialler.full_seeders.is_pressing(needs.shortage);
        let urgency = if is_urgent { Urgency::Urgent } else { Urgency::Calm };
        history.due_at(cx, urgency, 1) <= cx.now
            && !self.is_linked_to(seeder)
            && !cx.conduct.is_banned(cx.now, &seeder.key)
    }

    /// The seeder to call now, with its region.
    fn next_listed(
        &self,
        cx: &Context,
        needs: Needs,
        expelled: impl Fn(&PeerId) -> bool,
    ) -> Option<(usize, ListedSeeder)> {
        let Self { listed, dialler, .. } = self;
        let is_due = |it: &&ListedSeeder| self.is_due(cx, needs, it) && !expelled(&it.key);
        let is_called = |seeder: &&ListedSeeder| dialler.is_hopeful(cx, &seeder.key);

        let at_once = (SEEDERS_WANTED / listed.regions.len().max(1)).max(1);
        for (index, region) in listed.regions.iter().enumerate() {
            let ours = listed.ours.and_then(|ours| listed.regions[ours].round_trip);
            let may_be_nearer = region.round_trip.zip(ours).is_none_or(|(theirs, ours)| {
                theirs < ours.mul_f64(NEARER) && self.is_down(cx, region)
            });
            let mut first = region.seeders.iter().take(SILENT_MAX);
            if listed.ours != Some(index)
                && may_be_nearer
                && first.clone().filter(is_called).count() < at_once
                && let Some(&seeder) = first.find(is_due)
            {
                return Some((index, seeder));
            }
        }

        let ours = listed.ours?;
        let seeders = &listed.regions[ours].seeders;
        let (wanted, linked) = (self.seeders_wanted(needs), self.own_seeders().count());
        if linked < wanted
            && let held = linked + seeders.iter().filter(is_called).count()
            && held < wanted
            && dialler.full_seeders.may_call(cx, needs.shortage, held)
            && let Some(&seeder) = seeders.iter().find(is_due)
        {
            return Some((ours, seeder));
        }

        // Housemates have different tickets, and so different seeders. They all call this one once.
        let seeder = listed.of_address.iter().find(|it| !self.is_silent(cx, it))?;
        let is_new = listed.history(seeder).outcome == Outcome::Untried;
        (is_new && is_due(&seeder)).then_some((ours, *seeder))
    }

    /// Whether we have called it as one of the seeders that our ticket picks in our region.
    pub(super) fn is_own_seeder(&self, peer: &PeerId) -> bool {
        let region = self.listed.region_of(peer).filter(|&it| self.listed.ours == Some(it));
        region.is_some_and(|it| self.listed.regions[it].seeders.iter().any(|it| it.key == *peer))
    }

    fn own_seeders(&self) -> impl Iterator<Item = &Link> {
        self.links
            .values()
            .filter(|it| it.role == Some(Role::Seeder) && self.is_own_seeder(&it.peer))
    }

    /// Once we have our own seeders, we leave those that we called only to measure or to ask.
    fn leave_spare_seeder(&mut self, cx: &mut Context) {
        let is_spare = |link: &Link| {
            link.role == Some(Role::Seeder)
                && link.dialled
                && self.listed.called.contains_key(&link.peer)
                && !self.is_own_seeder(&link.peer)
                && (link.has_introduced || cx.now - link.opened_at > self.dialler.patience)
        };
        let spare = self.admitted().find(|(_, link)| is_spare(link)).map(|(id, _)| id);
        // The spare one may be our only parent until these have shown their routes.
        let is_settled = |link: &&Link| cx.now - link.opened_at > link.round_trip * 2;
        if let Some(id) = spare
            && self.own_seeders().filter(is_settled).count() >= SEEDERS_WANTED
        {
            self.close(cx, id, CloseReason::Rewiring);
        }
    }
}
