//! The part of a ledger that only the game's owner may change.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::error::{GRANTS_MAX, LedgerError, check_count, check_name, check_text};
use super::history::ChangeId;
use super::table::{Branches, Side};
use crate::{ORIGINS_MAX, Origin, PeerId, TermsError};

/// A game's keys, origins and store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// The keys that may do one job in the owner's place, unless they are revoked.
    pub grants: BTreeMap<PeerId, GrantedKey>,
    /// Never shrinks. A revoked key signs nothing, and no release that names it is confirmed.
    pub revoked: BTreeSet<PeerId>,
    /// The origins that the next release names, in its order. The spare ones come last.
    pub origins: Vec<RosterOrigin>,
    /// The key that signs tickets for the next release.
    pub admission: Option<PeerId>,
    /// Where the authoritative copy of the ledger lies, once `init` has named a store.
    pub store: Option<NamedStore>,
    /// Never shrinks.
    pub amnesties: BTreeSet<Amnesty>,
    /// Lies apart from the rest in the file, since the first format lacks it.
    #[serde(skip)]
    pub provenance: Provenance,
}

/// Where the parts of a game's [`Keys`] have come from. All is empty in keys of the first format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The change that set the roster. `None` stands for the one that set all the keys.
    pub origins_set_by: Option<ChangeId>,
    /// The same for the admission key.
    pub admission_set_by: Option<ChangeId>,
    /// The same for the store's addresses.
    pub store_set_by: Option<ChangeId>,
    /// The origins' keys that a thief of an owner's key may be able to work out, each with that owner.
    pub derived: BTreeMap<PeerId, PeerId>,
}

/// What the owner has granted to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantedKey {
    /// By which the studio knows the key.
    pub name: String,
    /// What the key may do.
    pub role: KeyRole,
}

/// The jobs that the owner can grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyRole {
    /// Signs releases, withdrawals and ledgers, but not [`Keys`].
    Push,
    /// Puts off the channels' expiry.
    Renew,
    /// Signs the list of seeders.
    ListSeeders,
    /// Signs nothing any more, and its name is free. Unless the key is revoked too, the releases that the ledger
    /// keeps still count.
    Ended,
}

/// An origin's key, bound to its address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterOrigin {
    /// Signs the origin's stamps and tag pages.
    pub key: PeerId,
    /// `HOST:PORT`, or `None` for a spare origin.
    pub address: Option<String>,
}

/// The addresses of a game's store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedStore {
    /// The folder or the bucket, as the studio reaches it. Everyone can read it, so it has no secret.
    pub address: String,
    /// Serves the store's files, maybe through a cache.
    pub url: String,
    /// Serves them with no cache, so that a read there can confirm a release.
    pub direct: Option<String>,
    /// What a player needs a ticket for.
    pub access: Access,
    /// The URLs at which the studio's service gives tickets. Players send their login tokens nowhere else.
    pub services: Vec<String>,
}

impl NamedStore {
    /// The ledger's URL at the store's direct address, if it has one.
    pub fn direct_ledger(&self) -> Option<String> {
        Some(crate::WebUrl::parse(self.direct.as_deref()?).ok()?.inside("ledger").to_string())
    }
}

/// What a player of a game in a store needs a ticket for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// For every download.
    Tickets,
    /// For nothing. Releases are pushed as [open](crate::Terms::open) ones.
    Open,
    /// For the swarm. An update with no ticket uses the CDN.
    CdnWithoutTicket,
}

/// A span of [dates](crate::Date) whose expulsions the owner has voided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amnesty {
    /// The date of the ledger that was in force when the span began, or an earlier one.
    pub from_ms: u64,
    /// The date of the ledger that brings the amnesty, which is not in the span.
    pub until_ms: u64,
}

impl Keys {
    /// The unrevoked keys that have this role.
    pub fn with_role(&self, role: KeyRole) -> impl Iterator<Item = PeerId> {
        let holders = self.grants.iter().filter(move |(_, grant)| grant.role == role);
        holders.map(|(key, _)| *key).filter(|key| !self.revoked.contains(key))
    }

    /// Whether `key` had a grant that has [ended](KeyRole::Ended).
    pub fn has_ended(&self, key: PeerId) -> bool {
        self.grants.get(&key).is_some_and(|it| it.role == KeyRole::Ended)
    }

    /// Whether `key` is the admission key, or a running or a spare origin's.
    pub fn has_server_key(&self, key: PeerId) -> bool {
        self.admission == Some(key) || self.origins.iter().any(|it| it.key == key)
    }

    /// The origins that have an address.
    pub fn running_origins(&self) -> impl Iterator<Item = Origin> {
        let origin = |it: &RosterOrigin| Some(Origin { key: it.key, address: it.address.clone()? });
        self.origins.iter().map_while(origin)
    }

    /// The keys of the spare origins.
    pub fn spare_origins(&self) -> impl Iterator<Item = PeerId> {
        self.origins.iter().skip(self.running_origins().count()).map(|origin| origin.key)
    }

    /// Whether these keys have every revocation and amnesty of the `earlier` ones.
    pub(super) fn keep_the_stops_of(&self, earlier: &Self) -> bool {
        self.revoked.is_superset(&earlier.revoked) && self.amnesties.is_superset(&earlier.amnesties)
    }

    /// The same keys, with the change that has set them all named for each part that names none.
    pub(super) fn resolved(&self, set_by: ChangeId) -> Self {
        let mut keys = self.clone();
        let Provenance { origins_set_by, admission_set_by, store_set_by, .. } =
            &mut keys.provenance;
        [origins_set_by, admission_set_by, store_set_by]
            .into_iter()
            .for_each(|it| _ = it.get_or_insert(set_by));
        keys
    }

    /// Names `change` for each part that differs from the [resolved](Self::resolved) keys `before` it.
    pub(super) fn note_changes(&mut self, before: &Self, change: ChangeId) {
        let set_by =
            |is_same: bool, old: Option<ChangeId>| old.filter(|_| is_same).or(Some(change));
        let (new, old) = (&mut self.provenance, &before.provenance);
        new.origins_set_by = set_by(self.origins == before.origins, old.origins_set_by);
        new.admission_set_by = set_by(self.admission == before.admission, old.admission_set_by);
        new.store_set_by = set_by(self.store == before.store, old.store_set_by);
    }

    /// The keys after two branches have each changed them. Both must be [resolved](Self::resolved).
    ///
    /// Each part comes from the branch that has changed it. Where both have, the later one gets what it lacks from the
    /// other, and no revoked key keeps a job that another key can have.
    pub(super) fn folded(&self, theirs: &Self, branches: &Branches) -> Self {
        let (later, earlier) =
            if branches.are_they_later { (theirs, self) } else { (self, theirs) };
        let mut keys = later.clone();
        keys.add_the_stops_of(earlier);
        keys.provenance.derived.extend(&earlier.provenance.derived);
        for (key, grant) in &earlier.grants {
            keys.grants.entry(*key).or_insert_with(|| grant.clone());
        }
        keys.grants.retain(|key, _| !keys.revoked.contains(key));

        let choose = |set_by: fn(&Provenance) -> Option<ChangeId>| {
            let [ours, their_change] =
                [self, theirs].map(|it| set_by(&it.provenance).unwrap_or(branches.change));
            match branches.side(ours, their_change) {
                Side::Ours => (Some(self), Some(ours)),
                Side::Theirs => (Some(theirs), Some(their_change)),
                Side::Conflict => (None, Some(branches.change)),
            }
        };
        let winner;
        (winner, keys.provenance.origins_set_by) = choose(|it| it.origins_set_by);
        keys.origins = winner.map_or_else(|| keys.roster_with(earlier), |it| it.origins.clone());
        let winner;
        (winner, keys.provenance.admission_set_by) = choose(|it| it.admission_set_by);
        let both = later.admission.into_iter().chain(earlier.admission);
        keys.admission = winner
            .map_or_else(|| both.min_by_key(|it| keys.revoked.contains(it)), |it| it.admission);
        let winner;
        (winner, keys.provenance.store_set_by) = choose(|it| it.store_set_by);
        keys.store = winner
            .map_or(later.store.as_ref().or(earlier.store.as_ref()), |it| it.store.as_ref())
            .cloned();
        keys
    }

    /// This roster, with the `other`'s further origins and its successors of revoked keys.
    fn roster_with(&self, other: &Self) -> Vec<RosterOrigin> {
        let stands = |key: &PeerId| !self.revoked.contains(key);
        let mut running = Vec::from_iter(self.running_origins());
        for origin in other.running_origins().filter(|it| stands(&it.key)) {
            let is_listed = running.iter().any(|it| it.key == origin.key);
            match running.iter_mut().find(|it| it.address == origin.address) {
                Some(there) if !is_listed && !stands(&there.key) => *there = origin,
                None if !is_listed => running.push(origin),
                _ => {}
            }
        }
        let spares = if self.origins.is_empty() { other } else { self }.spare_origins();
        let spares = spares.filter(|key| stands(key) && running.iter().all(|it| it.key != *key));
        let listed = running
            .iter()
            .map(|it| RosterOrigin { key: it.key, address: Some(it.address.clone()) });
        listed
            .chain(spares.map(|key| RosterOrigin { key, address: None }))
            .take(ORIGINS_MAX)
            .collect()
    }

    pub(super) fn add_the_stops_of(&mut self, other: &Self) {
        self.revoked.extend(&other.revoked);
        self.amnesties.extend(&other.amnesties);
    }

    pub(super) fn check(&self) -> Result<(), LedgerError> {
        check_count(self.grants.len(), GRANTS_MAX)?;
        self.grants.values().try_for_each(|grant| check_name(&grant.name))?;
        if self.origins.len() > ORIGINS_MAX {
            return Err(TermsError::OriginCount(self.origins.len()).into());
        }
        Origin::check_all(&Vec::from_iter(self.running_origins()))?;
        let store = self.store.iter();
        store.clone().try_for_each(|it| check_count(it.services.len(), ORIGINS_MAX))?;
        store
            .flat_map(|it| [&it.address, &it.url].into_iter().chain(&it.direct).chain(&it.services))
            .try_for_each(|text| check_text(text))
    }
}
