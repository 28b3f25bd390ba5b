//! Everyone that has shown an origin or a listed seeder a ticket, in the order of their first calls.
//!
//! Calling again changes a peer's address and nothing else. Players are drawn evenly from the newer
//! half, so however attackers time their calls, they are named at most twice as often as their share
//! of the tickets that have called.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use patchswarm_trust::{PeerId, Ticket};
use rand::seq::{IndexedRandom, index};

use super::interest::Interest;
use super::listed::{self, TOP_SEEDERS};
use super::nearness;
use super::priority::Priority;
use crate::context::Context;
use crate::wire::Contact;
use crate::{Role, Time};

/// Twice a full launch's, in about 150 MB. Only an open patch, whose tickets are free, gets so far.
const PLAYERS_MAX: usize = 1 << 19;
const SEEDERS_MAX: usize = 1 << 14;

/// At a seeder, twice as many as it can have places for.
const SEEDERS_PLAYERS_MAX: usize = 4096;

/// A player that called so long ago has probably left. If it has not, it may be listed anew.
const PLAYER_LIFE: Duration = Duration::from_secs(4 * 3600);

/// Of so few players, all are worth naming.
const RECENT_MIN: usize = 256;

/// Entries on each side of an address that are looked at for near players.
const NEAR_SEARCHED: usize = 8;

#[derive(Default)]
pub(super) struct Directory {
    seeders: List,
    players: List,
}

#[derive(Default)]
struct List {
    entries: VecDeque<Entry>,
    /// Each peer's position, counting the entries that have been dropped from the front.
    numbers: BTreeMap<PeerId, usize>,
    dropped: usize,
    /// The same positions, by the address of each first call.
    by_address: BTreeSet<(IpAddr, usize)>,
}

struct Entry {
    contact: Contact,
    first_ip: Option<IpAddr>,
    /// What a seeder on our private network says. Boxed, since few entries have one.
    public_address: Option<Box<SocketAddr>>,
    interest: Interest,
    listed_at: Time,
    /// From us to it, or zero if it has not called since we started.
    round_trip: Duration,
    /// It has hung up, or has been expelled, and has not called since.
    has_left: bool,
}

impl Directory {
    pub(super) fn called(&mut self, cx: &Context, contact: Contact, interest: Interest) {
        let (list, max) = match contact.seeder {
            true => (&mut self.seeders, SEEDERS_MAX),
            false if cx.role == Role::Origin => (&mut self.players, PLAYERS_MAX),
            false => (&mut self.players, SEEDERS_PLAYERS_MAX),
        };
        if let Some(entry) = list.get_mut(&contact.peer) {
            let direct = contact.address.direct.or(entry.contact.address.direct);
            (entry.contact, entry.interest, entry.has_left) = (contact, interest, false);
            entry.contact.address.direct = direct;
            return;
        }
        let is_old = |entry: &Entry| !contact.seeder && cx.now - entry.listed_at > PLAYER_LIFE;
        while list.entries.len() >= max || list.entries.front().is_some_and(is_old) {
            let oldest = list.entries.pop_front().expect("the list is not empty");
            list.numbers.remove(&oldest.contact.peer);
            oldest.first_ip.map(|ip| list.by_address.remove(&(ip, list.dropped)));
            list.dropped += 1;
        }
        let (number, first_ip) =
            (list.dropped + list.entries.len(), contact.address.direct.map(|it| it.ip()));
        list.numbers.insert(contact.peer, number);
        list.by_address.extend(first_ip.map(|ip| (ip, number)));
        list.entries.push_back(Entry {
            contact,
            first_ip,
            public_address: None,
            interest,
            listed_at: cx.now,
            round_trip: Duration::ZERO,
            has_left: false,
        });
    }

    /// How many have called, whether or not they are still there.
    pub(super) fn len(&self) -> usize {
        self.seeders.entries.len() + self.players.entries.len()
    }

    pub(super) fn left(&mut self, peer: &PeerId) {
        let entries = self.seeders.get_mut(peer).into_iter().chain(self.players.get_mut(peer));
        entries.for_each(|entry| entry.has_left = true);
    }

    pub(super) fn set_round_trip(&mut self, peer: &PeerId, time: Duration) {
        let entries = self.seeders.get_mut(peer).into_iter().chain(self.players.get_mut(peer));
        entries.for_each(|entry| entry.round_trip = time);
    }

    pub(super) fn set_public_address(&mut self, seeder: &PeerId, address: SocketAddr) {
        self.seeders
            .get_mut(seeder)
            .into_iter()
            .for_each(|it| it.public_address = Some(address.into()));
    }

    /// The seeder's contact for a peer on the internet.
    pub(super) fn in_public(&self, mut seeder: Contact) -> Contact {
        let List { entries, numbers, dropped, .. } = &self.seeders;
        let named = numbers
            .get(&seeder.peer)
            .and_then(|it| entries[it - dropped].public_address.as_deref());
        seeder.address.direct = named.copied().or(seeder.address.direct);
        seeder
    }

    pub(super) fn round_trip(&self, contact: &Contact) -> Option<Duration> {
        let list = if contact.seeder { &self.seeders } else { &self.players };
        Some(list.entries[list.numbers.get(&contact.peer)? - list.dropped].round_trip)
    }

    /// So many of the seeders at which this ticket ranks best. Asking again may bring others.
    pub(super) fn seeders_for(
        &self,
        cx: &mut Context,
        ticket: &Ticket,
        count: usize,
    ) -> Vec<Contact> {
        let mut ranked: Vec<_> = self.seeders.present().copied().collect();
        let listed = best_listed(cx, ticket, count * 2).into_iter();
        ranked.extend(listed.filter(|it| !self.seeders.numbers.contains_key(&it.peer)));
        if ranked.len() > count * 2 {
            ranked.select_nth_unstable_by_key(count * 2, |it| Priority::of(ticket, &it.peer));
            ranked.truncate(count * 2);
        }
        ranked.sample(&mut cx.rng.mesh, count).copied().collect()
    }

    /// Up to so many recent players in a random order, each with what it fetches.
    pub(super) fn players(&self, cx: &mut Context, count: usize) -> Vec<(Contact, Interest)> {
        let entries = &self.players.entries;
        let recent = entries.len().min(RECENT_MIN).max(entries.len() / 2);
        let drawn = index::sample(&mut cx.rng.mesh, recent, count.min(recent));
        let drawn = drawn.into_iter().map(|age| &entries[entries.len() - 1 - age]);
        drawn.filter(|entry| !entry.has_left).map(|entry| (entry.contact, entry.interest)).collect()
    }

    /// The players whose addresses are nearest to this one, and of those the newest, in that order.
    pub(super) fn players_near(&self, address: SocketAddr) -> Vec<(Contact, Interest)> {
        let List { entries, by_address, dropped, .. } = &self.players;
        let middle = (address.ip(), usize::MAX);
        let below = by_address.range(..middle).rev().take(NEAR_SEARCHED);
        let around = below.chain(by_address.range(middle..).take(NEAR_SEARCHED));
        let mut near: Vec<_> = around
            .map(|(_, number)| &entries[number - dropped])
            .filter(|entry| !entry.has_left)
            .filter_map(|entry| {
                Some((nearness::distance(address, entry.contact.address.direct?)?, entry))
            })
            .collect();
        near.sort_by_key(|(distance, _)| *distance);
        near.into_iter().map(|(_, entry)| (entry.contact, entry.interest)).collect()
    }

    /// Those worth keeping across a restart: the seeders, and the newest players.
    pub(super) fn contacts(&self) -> impl Iterator<Item = Contact> {
        self.seeders.present().chain(self.players.present().rev()).take(SEEDERS_MAX).copied()
    }
}

/// Only the top of a tree of seeders calls the origins. If they named just those, a crowd that had
/// lost its own seeders would all call the same few.
fn best_listed(cx: &Context, ticket: &Ticket, count: usize) -> Vec<Contact> {
    let list =
        cx.manifest.seeders().filter(|it| cx.role == Role::Origin && it.count() > TOP_SEEDERS);
    let listed = list.into_iter().flat_map(|it| it.regions().iter().flatten());
    let best = listed::best(listed, count, |key| Priority::of(ticket, key));
    Vec::from_iter(best.iter().map(|it| Contact {
        peer: it.key,
        address: it.address.into(),
        seeder: true,
    }))
}

impl List {
    fn get_mut(&mut self, peer: &PeerId) -> Option<&mut Entry> {
        self.entries.get_mut(self.numbers.get(peer)? - self.dropped)
    }

    fn present(&self) -> impl DoubleEndedIterator<Item = &Contact> {
        self.entries.iter().filter(|entry| !entry.has_left).map(|entry| &entry.contact)
    }
}
