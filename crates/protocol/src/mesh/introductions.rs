//! Telling a neighbour of other peers, and being told.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::Duration;

use patchswarm_trust::PeerId;
use rand::seq::SliceRandom;

use super::gossip::Scope;
use super::interest::Interest;
use super::near_contacts::{self, HOUSEMATES_MAX};
use super::{Link, Mesh};
use crate::context::Context;
use crate::wire::{Contact, Message};
use crate::{LinkId, Role};

/// Seeders and players named in one introduction.
const SEEDERS_NAMED: usize = 6;
const PLAYERS_NAMED: usize = 18;

/// No honest introduction is longer, unless it is a housemate's.
const READ_MAX: usize = 35;
const _: () = assert!(READ_MAX == SEEDERS_NAMED + PLAYERS_NAMED + near_contacts::NAMED_MAX);

/// Of those players, how many may be fetching another of a release's payloads than the asker.
const OTHER_PAYLOADS_MAX: usize = 2;

/// No honest neighbour introduces anyone unasked, unless it is turning us away.
const UNASKED_COST: usize = 4 << 10;

/// For this many intervals a peer does not name the same contact again on a link.
const NAMED_FOR: u32 = 8;

/// A tenth of a contact's size. The key is secret, so nobody can make two contacts look alike.
fn fingerprint(contact: &Contact) -> u64 {
    static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    KEY.hash_one(contact)
}

impl Mesh {
    pub(crate) fn asked_for_peers(&mut self, cx: &mut Context, id: LinkId) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.introductions.take(cx.now, 2, Duration::from_secs(2)) {
            self.introduce(cx, id);
        }
    }

    pub(crate) fn introduced(&mut self, cx: &mut Context, id: LinkId, contacts: Vec<Contact>) {
        let Some(link) = self.links.get_mut(&id).filter(|link| link.may_introduce) else {
            cx.message_cost = cx.message_cost.max(UNASKED_COST);
            return;
        };
        link.may_introduce = false;
        if !std::mem::replace(&mut link.has_introduced, true) {
            self.book.greeted_by(link.peer);
        }
        let scope = link.scope(cx);
        let is_listed = cx.is_listed(&link.peer);
        let wants_only_near = std::mem::take(&mut link.was_asked_for_near);
        // Our own contact, once we have come to it. The near ones follow.
        let mut own = None;
        let most = if link.is_local { READ_MAX + HOUSEMATES_MAX } else { READ_MAX };
        for (place, mut contact) in contacts.into_iter().take(most).enumerate() {
            own = own.or((contact.peer == cx.id).then_some(contact));
            if own.is_none() && place >= SEEDERS_NAMED + PLAYERS_NAMED {
                break;
            }
            // Where a seeder is whoever says so, a player could steer us to its friends.
            let is_doubtful = own.is_some() && contact.seeder && link.role == Some(Role::Player);
            if (wants_only_near && own.is_none()) || is_doubtful {
                continue;
            }
            if let Some(address) =
                contact.address.direct.filter(|_| is_listed && contact.peer == cx.id)
            {
                self.listed.seen_at(address.ip());
            }
            let is_out_of_scope =
                contact.address.direct.take_if(|it| Scope::of(*it) < scope).is_some();
            if !is_out_of_scope || contact.address.home.is_some() {
                let near = own.map(|own| near_contacts::guess(link, &own, &contact));
                self.book.insert_named(cx, contact, link.peer, near);
            }
        }
    }

    /// A peer vouches for its neighbours, and for others only if it or the asker is isolated. An origin names any that it has met, so that
    /// newcomers do not all crowd around the few that it stays linked to.
    pub(super) fn introduce(&mut self, cx: &mut Context, to: LinkId) {
        let asker = &self.links[&to];
        let is_cut_off = asker.isolated || self.is_isolated(cx);
        let mut known: Vec<_> = match &asker.ticket {
            Some(ticket) if cx.role == Role::Origin || (cx.keeps_directory() && !is_cut_off) => {
                let seeders = self.directory.seeders_for(cx, ticket, SEEDERS_NAMED + 1);
                let mut players = self.directory.players(cx, 8 * PLAYERS_NAMED);
                let hoards = self.hoarders(cx);
                players.sort_by_cached_key(|(contact, _)| hoards(&contact.peer));
                seeders
                    .into_iter()
                    .map(|seeder| (seeder, Interest::default()))
                    .chain(players)
                    .collect()
            }
            _ if is_cut_off => [self.neighbours_worth_naming(cx), self.acquaintances(cx)].concat(),
            _ => self.neighbours_worth_naming(cx),
        };
        if asker.scope(cx) == Scope::Public {
            let seeders = known.iter_mut().filter(|(it, _)| it.seeder);
            seeders.for_each(|(it, _)| *it = self.directory.in_public(*it));
        }
        known.sort_by_key(|(contact, _)| !contact.address.can_meet(asker.address.home));
        let near = self.near_contacts(cx, asker, &known, self.hoarders(cx));
        let Some(Link { peer, interest, named, .. }) = self.links.get_mut(&to) else { return };
        named.retain(|&(_, at)| cx.now - at < cx.interval * NAMED_FOR);
        let (mut seeders, mut players, mut others) = (Vec::new(), Vec::new(), 0);
        for (contact, its) in known {
            let is_foreign = !contact.seeder && its.is_foreign_to(*interest);
            let print = fingerprint(&contact);
            if contact.peer == *peer || is_foreign || named.iter().any(|&(old, _)| old == print) {
                continue;
            }
            // Players of other payloads carry keys and proofs for the asker, but have no blocks.
            let is_other = interest.payload != 0 && its.payload != 0 && its.differs_from(*interest);
            others += usize::from(is_other);
            if !is_other || others <= OTHER_PAYLOADS_MAX {
                if contact.seeder { &mut seeders } else { &mut players }.push(contact);
            }
        }
        seeders.truncate(SEEDERS_NAMED);
        players.truncate(PLAYERS_NAMED);
        let contacts = [seeders, players, near].concat();
        // A peer that is short of neighbours keeps asking, and a slow uplink may have twenty of them.
        named.reserve_exact(contacts.len());
        named.extend(contacts.iter().map(|contact| (fingerprint(contact), cx.now)));
        if !contacts.is_empty() {
            cx.send(to, Message::Peers(contacts));
        }
    }

    /// Tells the keys that have held a place with us and not used it. In a small launch they can be
    /// most of the tickets.
    fn hoarders(&self, cx: &Context) -> impl Fn(&PeerId) -> bool {
        let linked = self.admitted().map(|(_, link)| (link.peer, link.only_holds_a_place(cx)));
        let linked: BTreeMap<PeerId, bool> = linked.collect();
        move |peer| {
            linked.get(peer).copied().unwrap_or_else(|| cx.conduct.idle(cx.now, peer) > cx.interval)
        }
    }

    /// Those that we know of and have no link to. One that we cannot reach may be the asker's only way out.
    fn acquaintances(&self, cx: &mut Context) -> Vec<(Contact, Interest)> {
        let unlinked =
            self.book.worth_naming().filter(|it| self.links_to(&it.peer).next().is_none());
        let mut contacts: Vec<_> = unlinked.map(|contact| (contact, Interest::default())).collect();
        contacts.shuffle(&mut cx.rng.mesh);
        contacts
    }

    /// In a random order, but with those that only hold their places last.
    fn neighbours_worth_naming(&self, cx: &mut Context) -> Vec<(Contact, Interest)> {
        let mut links: Vec<&Link> = self.links.values().collect();
        links.shuffle(&mut cx.rng.mesh);
        links.sort_by_key(|link| link.only_holds_a_place(cx));
        links.into_iter().filter_map(|link| Some((link.contact()?, link.interest))).collect()
    }
}
