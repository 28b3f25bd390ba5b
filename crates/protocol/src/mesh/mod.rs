//! A mesh of bounded degree: who is let in, who is dialled, and who is let go.
//!
//! # Whom a peer dials
//!
//! | it wants | when |
//! | --- | --- |
//! | a few origins | always; one that has answered that it is full counts |
//! | every origin | it is an origin, is isolated, or has no route |
//! | a few seeders, and more while they are idle and its downlink has room | it is a source, or is downloading |
//! | random players, more of them the more its uplink carries | it is downloading |
//! | players in its [`region`], and those behind its router, on top of the random ones | it is downloading |
//! | a few neighbours of any kind, for keys and evidence | it has the patch |
//! | peers that may be [`stranded`], once each | the swarm is small |
//! | everyone that it knows of, in turn | it is isolated, its timestamps have stopped, or its evidence gets no answer |
//!
//! All of these go by one rule for [`spending`], in which keys, proofs and blocks come before new links.
//!
//! An isolated peer dials everyone because it cannot tell whether its neighbours are honest: colluders
//! could forward timestamps and hold back all evidence. For the same reason a peer counts as having no
//! route while a timestamp shows log entries that no neighbour brings.
//!
//! # Whom a full peer keeps
//!
//! A neighbour's idle time grows while its link is unused, and reconnecting does not reset it. The first
//! rule that applies closes a link for the newcomer, who is otherwise turned away.
//!
//! 1. A link that we dialled, or one to an origin, replaces the idlest. An origin favours seeders likewise.
//! 2. A caller replaces the idlest link if that has been idle for over twice as long as the caller.
//! 3. At a source, a caller that has not been idle replaces the idlest link of a worse [`priority`].
//! 4. Now and then such a caller replaces the idlest link anyway, so that a full swarm still takes newcomers.
//!
//! No caller replaces a link that we dialled, so callers cannot surround us. Isolated callers have slots
//! of their own, since we may be their only way to an origin.
//!
//! # Whose addresses count
//!
//! An origin's word replaces a neighbour's, but never the reverse: if the origin's address has failed, both
//! are kept and dialled. Half of the draws from the address book choose an introducer first, so attackers
//! gain little by naming many. A private address is never taken from a public neighbour.

mod admission;
mod book;
mod closing;
mod dialling;
mod directory;
mod full_seeders;
mod gossip;
mod history;
mod interest;
mod introductions;
mod line;
mod link;
mod listed;
mod near_contacts;
mod nearness;
mod origins;
mod places;
mod priority;
mod public_address;
mod region;
mod spending;
mod stranded;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_pacing::SlimMap;
use patchswarm_trust::{PeerId, Ticket};

use self::book::Book;
use self::dialling::Dialler;
pub(crate) use self::dialling::{Needs, SEEDERS_MAX, SEEDERS_WANTED};
use self::directory::Directory;
pub(crate) use self::full_seeders::Shortage;
use self::interest::Interest;
use self::line::Line;
use self::link::Link;
use self::listed::Listed;
use self::origins::Origins;
use self::places::GuestQueue;
use self::region::Region;
use self::stranded::Stranded;
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{CloseReason, Contact, Home, Message};
use crate::{LinkId, Output, Role, Settings, Time};

/// Links that every peer keeps up, so that keys and proofs still reach it.
const LINKS_MIN: usize = 6;

pub(crate) struct Mesh {
    links: SlimMap<LinkId, Link>,
    /// The same links by peer, those that have shown no ticket yet, and those of guests. A seeder
    /// has too many to search at each call, or for each culprit.
    by_peer: BTreeSet<(PeerId, LinkId)>,
    strangers: BTreeSet<LinkId>,
    guests: BTreeSet<LinkId>,
    book: Book,
    /// Empty but at an origin, or at a seeder that has a list.
    directory: Directory,
    dialler: Dialler,
    origins: Origins,
    listed: Listed,
    queue: GuestQueue,
    line: Line,
    stranded: Stranded,
    region: Region,
    ticket: Option<Ticket>,
    /// How we are reached, if we are behind a NAT.
    home: Option<Home>,
    /// Links that were let in and have since ended, for the other parts to forget.
    pub(crate) departed: Vec<LinkId>,
    evictions: Allowance,
    rewired_at: Time,
    charged_at: Time,
    /// The most neighbours that we keep, besides guests and these extra ones.
    pub(crate) places: usize,
    /// This machine's own, if it has one.
    public_address: Option<std::net::SocketAddr>,
    /// Links beyond the usual, for a player with a fast line.
    extra_links: usize,
}

/// What the other parts need to know of a neighbour.
#[derive(Clone, Copy)]
pub(crate) struct Neighbour {
    pub(crate) peer: PeerId,
    /// Proven, except that on an open patch a seeder is whoever says so.
    pub(crate) role: Role,
    pub(crate) relayed: bool,
    pub(crate) is_local: bool,
    pub(crate) round_trip: Duration,
    /// See [`crate::wire::Hello::payload`].
    pub(crate) payload: u8,
    pub(crate) rank: Rank,
}

/// At a source, how good a claim the neighbour's ticket has there.
#[derive(Clone, Copy)]
pub(crate) struct Rank {
    /// The part of all tickets that have a better one.
    pub(crate) among_tickets: f64,
    /// With a long list of seeders, how many of our region come before us for this ticket.
    pub(crate) choice: Option<u16>,
}

impl Mesh {
    pub(crate) fn new(cx: &mut Context, settings: &Settings) -> Self {
        let mut book = Book::default();
        let mut directory = Directory::default();
        // The best come first, and so go in last.
        for (from_end, &contact) in settings.contacts.iter().rev().enumerate() {
            book.insert_given(cx, contact, from_end < settings.unproven_contacts);
            if cx.role == Role::Origin {
                directory.called(cx, contact, Interest::default());
            }
        }
        let spares_origins = listed::spares_origins(cx, settings.ticket.as_ref());
        Self {
            links: SlimMap::new(),
            by_peer: BTreeSet::new(),
            strangers: BTreeSet::new(),
            guests: BTreeSet::new(),
            book,
            directory,
            dialler: Dialler::new(),
            origins: Origins::new(cx, spares_origins),
            listed: Listed::default(),
            queue: GuestQueue::default(),
            line: Line::new(),
            stranded: Stranded::default(),
            region: Region::default(),
            ticket: settings.ticket.clone().map(|it| it.naming(&cx.manifest)),
            home: None,
            departed: Vec::new(),
            evictions: Allowance::default(),
            rewired_at: cx.now,
            charged_at: cx.now,
            places: cx.role.links_max(),
            public_address: None,
            extra_links: 0,
        }
    }

    pub(crate) fn neighbour(&self, link: LinkId) -> Option<Neighbour> {
        let link = self.links.get(&link)?;
        Some(Neighbour {
            peer: link.peer,
            role: link.role?,
            relayed: link.relayed,
            is_local: link.is_local,
            round_trip: link.round_trip,
            payload: link.interest.payload,
            rank: Rank { among_tickets: link.priority.rank(), choice: link.choice },
        })
    }

    /// Also of a link that has had no hello.
    pub(crate) fn peer_of(&self, link: LinkId) -> Option<PeerId> {
        self.links.get(&link).map(|link| link.peer)
    }

    /// The neighbour, if it has spoken as lately as a running one does.
    pub(crate) fn live_peer(&self, cx: &Context, link: LinkId) -> Option<PeerId> {
        self.links.get(&link).filter(|link| link.is_live(cx)).map(|link| link.peer)
    }

    pub(crate) fn silence(&self, cx: &Context, link: LinkId) -> Duration {
        self.links.get(&link).map_or(Duration::MAX, |link| cx.now - link.heard_at)
    }

    /// Whether this link's blocks are worth an early check: it is too young for a key to have
    /// tested it, and evidence has far to go. Elsewhere the wait for a key does good, since it is
    /// all that slows down a culprit with tickets to spare.
    pub(crate) fn needs_early_check(&self, cx: &Context, link: LinkId) -> bool {
        let is_new = |link: &Link| cx.now - link.opened_at < cx.interval * 2;
        self.links.get(&link).is_some_and(is_new) && self.is_isolated(cx)
    }

    pub(crate) fn set_round_trip(&mut self, link: LinkId, time: Duration) {
        self.update(link, |link| link.round_trip = time);
        self.shorten_trip(link, time);
    }

    pub(crate) fn shorten_trip(&mut self, link: LinkId, time: Duration) {
        if let Some(link) = self.links.get(&link) {
            self.listed.set_round_trip(&link.peer, time);
        }
        self.update(link, |link| {
            if link.shortest_trip.is_zero() || time < link.shortest_trip {
                link.shortest_trip = time;
            }
        });
    }

    pub(crate) fn set_local(&mut self, link: LinkId) {
        self.links.entry(link).and_modify(|link| link.is_local = true);
    }

    pub(crate) fn set_relayed(&mut self, link: LinkId, relayed: bool) {
        self.links.entry(link).and_modify(|link| link.relayed = relayed);
    }

    pub(crate) fn home(&self) -> Option<Home> {
        self.home
    }

    /// An origin that was full has listed us without a way through our NAT, so we call it again.
    pub(crate) fn set_home(&mut self, home: Option<Home>) {
        if std::mem::replace(&mut self.home, home).is_none() && home.is_some() {
            self.origins.call_again(true);
        }
    }

    pub(crate) fn own_ticket(&self) -> Option<&Ticket> {
        self.ticket.as_ref()
    }

    pub(crate) fn ticket_of(&self, link: LinkId) -> Option<Arc<Ticket>> {
        self.links.get(&link)?.ticket.clone()
    }

    pub(crate) fn neighbours(&self) -> impl Iterator<Item = LinkId> {
        self.admitted().map(|(id, _)| id)
    }

    /// How many neighbours there are.
    pub(crate) fn count(&self) -> usize {
        self.links.len() - self.strangers.len()
    }

    /// Neighbours first: they are the likeliest to be there after a restart. The unproven go last,
    /// and are counted.
    pub(crate) fn contacts(&self) -> (Vec<Contact>, usize) {
        let (linked, mut seen) = (self.links.values().filter_map(Link::contact), BTreeSet::new());
        let mut is_new = |contact: &Contact| seen.insert(contact.peer);
        let best = linked.chain(self.directory.contacts()).chain(self.book.worth_keeping(false));
        let mut all: Vec<Contact> = best.filter(&mut is_new).collect();
        let proven = all.len();
        all.extend(self.book.worth_keeping(true).filter(is_new));
        let unproven = all.len() - proven;
        (all, unproven)
    }

    pub(crate) fn heard(&mut self, cx: &Context, id: LinkId, message: &Message) {
        let Some(link) = self.links.get_mut(&id) else { return };
        (link.heard_at, link.is_given_up) = (cx.now, false);
        if let Message::Seal(_) = message {
            link.sealed_at = cx.now;
        }
        self.book.introducers.received(&link.peer, || message.encoded_len());
    }

    pub(crate) fn gave(&mut self, cx: &Context, id: LinkId) {
        self.update(id, |link| {
            link.gave_at = cx.now;
            link.traded_block(cx);
        });
    }

    pub(crate) fn stamped(&mut self, cx: &Context, id: LinkId) {
        self.update(id, |link| (link.gave_at, link.idle) = (cx.now, Duration::ZERO));
    }

    pub(crate) fn took(&mut self, cx: &Context, id: LinkId) {
        self.update(id, |link| {
            link.took_at = cx.now;
            link.traded_block(cx);
        });
    }

    /// How many takers the players that we chose say they have, at the median. Until some neighbour has
    /// finished this is `None`, since they may have few takers only because they have few blocks.
    pub(crate) fn usual_takers(&self) -> Option<u8> {
        let players = || self.links.values().filter(|it| it.role == Some(Role::Player));
        players().find(|link| link.whole)?;
        let mut takers = Vec::from_iter(players().filter(|it| it.chosen).map(|link| link.takers));
        takers.sort_unstable();
        takers.get(takers.len() / 2).copied()
    }

    pub(crate) fn set_interest(
        &mut self,
        cx: &Context,
        id: LinkId,
        payload: u8,
        releases: &[crate::wire::Listed],
    ) {
        self.update(id, |link| link.interest = Interest::new(cx, payload, releases));
    }

    pub(crate) fn set_takers(&mut self, id: LinkId, takers: u8) {
        self.update(id, |link| link.takers = takers);
    }

    pub(crate) fn set_whole(&mut self, id: LinkId, whole: bool) {
        self.update(id, |link| link.whole = whole);
    }

    pub(crate) fn set_home_of(&mut self, cx: &mut Context, id: LinkId, home: Option<Home>) {
        let Some(link) = self.links.get_mut(&id).filter(|link| link.address.home != home) else {
            return;
        };
        link.address.home = home;
        if let Some(contact) = link.contact() {
            self.met(cx, id, contact, false);
        }
    }

    fn met(&mut self, cx: &mut Context, id: LinkId, contact: Contact, dialled: bool) {
        self.book.met(cx, contact, dialled);
        if cx.keeps_directory() {
            self.directory.called(cx, contact, self.links[&id].interest);
            self.directory.set_round_trip(&contact.peer, self.links[&id].shortest_trip);
        }
    }

    fn is_crowded(&self, cx: &Context) -> bool {
        self.count() >= cx.role.links_max() * 3 / 4
    }

    /// Those who have dialled us, and have not been let in yet.
    pub(crate) fn callers(&self) -> impl Iterator<Item = PeerId> {
        self.waiting().map(|(_, link)| link.peer)
    }

    /// Their links.
    fn waiting(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.strangers.iter().map(|id| (*id, &self.links[id])).filter(|(_, link)| !link.dialled)
    }

    fn admitted(&self) -> impl Iterator<Item = (LinkId, &Link)> {
        self.links.iter().filter(|(_, link)| link.role.is_some()).map(|(&id, link)| (id, link))
    }

    fn links_to(&self, peer: &PeerId) -> impl Iterator<Item = (LinkId, &Link)> {
        let range = self.by_peer.range((*peer, LinkId(0))..=(*peer, LinkId(u64::MAX)));
        range.map(|(_, id)| (*id, &self.links[id]))
    }

    fn ids_of(&self, peer: &PeerId) -> Vec<LinkId> {
        self.links_to(peer).map(|(id, _)| id).collect()
    }

    fn update(&mut self, id: LinkId, change: impl FnOnce(&mut Link)) {
        if let Some(link) = self.links.get_mut(&id) {
            change(link);
        }
    }
}

pub(crate) fn turn_away(cx: &mut Context, id: LinkId, why: CloseReason) {
    cx.send(id, Message::Goodbye(why));
    cx.outputs.push_back(Output::Close(id));
}
