//! The part of a ledger that only the game's owner may change.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::error::{GRANTS_MAX, LedgerError, check_count, check_name, check_text};
use super::history::ChangeId;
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

    /// Adds whatever the `other` keys have and these lack. The roster stays, unless it is empty.
    pub(super) fn complete_from(&mut self, other: &Self) {
        for (key, grant) in &other.grants {
            self.grants.entry(*key).or_insert_with(|| grant.clone());
        }
        if self.origins.is_empty() {
            self.origins.clone_from(&other.origins);
        }
        self.admission = self.admission.or(other.admission);
        self.store = self.store.take().or_else(|| other.store.clone());
        self.add_the_stops_of(other);
        self.grants.retain(|key, _| !self.revoked.contains(key));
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
