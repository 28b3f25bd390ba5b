//! Which key each origin of a new launch gets. It must be the one that the server there runs with.

use std::path::Path;

use patchswarm_runtime::files;
use patchswarm_trust::{Identity, Manifest, ORIGINS_MAX, Origin, PeerId};
use patchswarm_update::Release;

use super::earlier::Earlier;
use crate::Error;
use crate::origin_keys::{OriginSecret, draw, origin_name, spares_in};

/// The folder of `--keys`.
pub(super) struct OriginKeys<'a> {
    pub(super) folder: &'a Path,
    pub(super) earlier: &'a Earlier,
    pub(super) publisher: &'a Identity,
}

/// One origin of the new launch.
pub(super) struct NewOrigin {
    pub(super) address: String,
    pub(super) secret: OriginSecret,
}

/// Where an address gets its key, in the order of the new manifest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Binding {
    /// From the folder's origin with this number.
    Own(usize),
    /// From an origin that only the ledger or another release lists, at this place in its list.
    Elsewhere(usize, PeerId),
    /// The origin is new.
    Unbound,
}

/// An origin in the folder of `--keys`.
struct Slot {
    /// `None` if no manifest lists the origin, and its file is damaged.
    key: Option<PeerId>,
    /// Its present address and the one that it was published at, as far as those are known.
    addresses: [Option<String>; 2],
}

impl OriginKeys<'_> {
    /// The origins at these addresses, in the manifest's order. Those whose numbers are `replaced` get new keys.
    ///
    /// An address keeps its key and its rank, so that one server can serve both launches. An unknown address is
    /// taken for a move of the first origin that is left out.
    pub(super) fn assign(
        &self,
        addresses: &[String],
        replaced: &[usize],
    ) -> Result<Vec<NewOrigin>, Error> {
        let slots = self.slots()?;
        let bindings = self.bind(addresses, &slots);
        let mut bound = Vec::from_iter(bindings.into_iter().zip(addresses));
        bound.sort_by_key(|(binding, _)| *binding);
        let (mut origins, mut numbers) = (Vec::new(), Vec::new());
        for (binding, address) in bound {
            let number = match binding {
                Binding::Own(number) => number,
                _ => origins.len().max(numbers.last().map_or(0, |last| last + 1)),
            };
            numbers.push(number);
            let secret = match binding {
                _ if replaced.contains(&number) => OriginSecret::random(draw()),
                Binding::Own(number) => self.own_secret(number)?,
                Binding::Elsewhere(_, key) => self.other_secret(key, address, number)?,
                Binding::Unbound => OriginSecret::random(draw()),
            };
            if secret.derived_from.is_some_and(|it| it != self.publisher.id()) {
                return Err(Error::DerivedOriginKey(number));
            }
            origins.push(NewOrigin { address: address.clone(), secret });
        }
        match replaced.iter().find(|it| !numbers.contains(it)) {
            Some(number) => Err(Error::NoSuchServer(format!("origin {number}"))),
            None => Ok(origins),
        }
    }

    /// The folder's spare keys that have never run under its release, and new ones to fill the list.
    ///
    /// The key of an origin that a later release has added is a spare too. A release that is made from this one can
    /// then tell that origin from a retired one.
    pub(super) fn spares(&self, origins: &[NewOrigin]) -> Result<Vec<Identity>, Error> {
        let has_run = |key: PeerId| {
            let running = self.earlier.own.iter().flat_map(|it| it.terms().origins.clone());
            let moved_in = self.earlier.known_origins().into_iter();
            let at_our_addresses =
                moved_in.filter(|it| origins.iter().any(|new| is_at(it, &new.address)));
            running.chain(at_our_addresses).any(|it| it.key == key)
                || origins.iter().any(|it| it.secret.key.id() == key)
                || self.earlier.ledger().is_some_and(|it| it.keys().revoked.contains(&key))
        };
        let mut kept = spares_in(self.folder)?;
        for added in self.relatives().0.iter().flat_map(|it| &it.terms().origins) {
            let is_new = origins.iter().all(|it| !is_at(added, &it.address));
            if is_new && kept.iter().all(|it| it.id() != added.key) {
                let secret = OriginSecret::find(added.key, &self.earlier.folders())?;
                kept.splice(..0, secret.filter(|it| it.derived_from.is_none()).map(|it| it.key));
            }
        }
        let kept = kept.into_iter().filter(|it| !has_run(it.id()));
        Ok(kept
            .chain(std::iter::repeat_with(draw))
            .take(ORIGINS_MAX.saturating_sub(origins.len()))
            .collect())
    }

    fn slots(&self) -> Result<Vec<Slot>, Error> {
        let known = self.earlier.known_origins();
        let address_of = |key| known.iter().find(|it| it.key == key).map(|it| it.address.clone());
        let mut slots = Vec::new();
        if let Some(own) = &self.earlier.own {
            for (index, origin) in own.terms().origins.iter().enumerate() {
                let published = own.published_origins().get(index).map(|it| it.address.clone());
                slots.push(Slot {
                    key: Some(origin.key),
                    addresses: [Some(origin.address.clone()), published],
                });
            }
            return Ok(slots);
        }
        while files::exists(&self.folder.join(origin_name(slots.len())))? {
            let read = crate::paths::if_sound(files::read_key(
                &self.folder.join(origin_name(slots.len())),
            ))?;
            let key = read.map(|it| it.id());
            slots.push(Slot { key, addresses: [key.and_then(address_of), None] });
        }
        // With nothing to tell how many origins there have been, a missing file is not taken for a new origin.
        if slots.is_empty() {
            slots.push(Slot { key: None, addresses: [None, None] });
        }
        Ok(slots)
    }

    fn bind(&self, addresses: &[String], slots: &[Slot]) -> Vec<Binding> {
        let mut bindings = vec![Binding::Unbound; addresses.len()];
        let offer = |bindings: &mut Vec<Binding>, address: &str, binding: Binding| {
            let is_taken = bindings.iter().any(|it| match (it, binding) {
                (Binding::Elsewhere(_, a), Binding::Elsewhere(_, b)) => *a == b,
                _ => *it == binding,
            });
            let at = addresses.iter().position(|it| it.eq_ignore_ascii_case(address));
            if let Some(at) = at.filter(|it| bindings[*it] == Binding::Unbound && !is_taken) {
                bindings[at] = binding;
            }
        };
        for age in 0..2 {
            for (number, slot) in slots.iter().enumerate() {
                slot.addresses[age]
                    .iter()
                    .for_each(|it| offer(&mut bindings, it, Binding::Own(number)));
            }
        }
        for (place, origin) in self.listed_elsewhere() {
            let own = slots.iter().position(|it| it.key == Some(origin.key));
            offer(
                &mut bindings,
                &origin.address,
                own.map_or(Binding::Elsewhere(place, origin.key), Binding::Own),
            );
        }
        for address in addresses {
            (0..slots.len()).for_each(|number| offer(&mut bindings, address, Binding::Own(number)));
        }
        if slots.len() > 1 && slots.iter().all(|it| it.addresses[0].is_none()) {
            tracing::warn!(
                "no manifest or ledger tells where these keys' origins are, so they go by the order of --origin"
            );
        }
        bindings
    }

    /// The origins of the ledger, of the base, and of the game's other releases, each with its place in its list.
    ///
    /// An origin that only an earlier release lists has been retired, unless the folder's own has its key as a spare.
    fn listed_elsewhere(&self) -> Vec<(usize, Origin)> {
        let is_a_spare =
            |key| self.earlier.own.as_ref().is_some_and(|it| it.origin_index(&key).is_some());
        let places = |it: &Manifest| it.terms().origins.clone().into_iter().enumerate();
        let (later, older) = self.relatives();
        let of_older = older.iter().flat_map(places).filter(|it| is_a_spare(it.1.key));
        let known = self.earlier.known_origins().into_iter().enumerate();
        let known = known.filter(|it| !self.was_added_only_to_the_withdrawn(&it.1));
        known.chain(later.iter().flat_map(places)).chain(of_older).collect()
    }

    /// The releases that were made after the folder's own, and then the others, each the latest first.
    fn relatives(&self) -> (Vec<Manifest>, Vec<Manifest>) {
        let number = |it: &Manifest| {
            Release::maybe_sealed(it.clone(), None).map_or(0, |it| it.index().number)
        };
        let own = self.earlier.own.as_ref().map_or(0, number);
        let mut all =
            Vec::from_iter(self.earlier.relatives().into_iter().map(|it| (number(&it), it)));
        all.sort_by_key(|it| std::cmp::Reverse(it.0));
        let later = all.iter().filter(|it| it.0 > own).count();
        let mut all = Vec::from_iter(all.into_iter().map(|it| it.1));
        let older = all.split_off(later);
        (all, older)
    }

    /// Such an origin's key may be the very reason for the withdrawal.
    fn was_added_only_to_the_withdrawn(&self, origin: &Origin) -> bool {
        let Some(ledger) = self.earlier.ledger() else { return false };
        let lists_it = |patch| {
            ledger.servers(patch).is_some_and(|it| it.origins.iter().any(|it| is_at(origin, it)))
        };
        let is_standing_with_it =
            |it: &Manifest| it.withdrawal().is_none() && it.terms().origins.contains(origin);
        ledger.withdrawals().any(|(patch, _)| lists_it(patch))
            && !ledger
                .releases()
                .any(|(patch, _)| ledger.withdrawal(patch).is_none() && lists_it(patch))
            && !self.earlier.relatives().iter().chain(&self.earlier.base).any(is_standing_with_it)
    }

    fn own_secret(&self, number: usize) -> Result<OriginSecret, Error> {
        let own = self.earlier.own.as_ref();
        let added = own.filter(|it| number >= it.published_origins().len());
        if let Some(origin) = added.map(|it| &it.terms().origins[number]) {
            // `amend` has written its file beside the publisher's key, wherever that lay.
            return self.other_secret(origin.key, &origin.address, number);
        }
        let path = self.folder.join(origin_name(number));
        let secret = OriginSecret::read(&path)?;
        self.earlier.ensure_intact(
            &path,
            &secret.key,
            own.map(|it| it.terms().origins[number].key),
        )?;
        Ok(self.marked(secret))
    }

    fn other_secret(
        &self,
        key: PeerId,
        address: &str,
        number: usize,
    ) -> Result<OriginSecret, Error> {
        let relatives = self.earlier.relatives();
        let mut manifests = self.earlier.own.iter().chain(&self.earlier.base).chain(&relatives);
        let secret = match manifests.find_map(|it| OriginSecret::derived(it, key, self.publisher)) {
            None => OriginSecret::find(key, &self.earlier.folders())?,
            derived => derived,
        };
        secret
            .map(|it| self.marked(it))
            .ok_or(Error::OriginKeyElsewhere { address: address.into(), number })
    }

    /// Earlier programs carried a derived key on with no mark, so any key from before ledgers counts as one.
    fn marked(&self, secret: OriginSecret) -> OriginSecret {
        let keys = self.earlier.ledger().map(|it| it.keys());
        let listed = keys.and_then(|it| it.provenance.derived.get(&secret.key.id()).copied());
        let source = secret.derived_from.or(listed).or(self.earlier.publisher_before_ledgers());
        OriginSecret { derived_from: source, ..secret }
    }
}

fn is_at(origin: &Origin, address: &str) -> bool {
    origin.address.eq_ignore_ascii_case(address)
}
