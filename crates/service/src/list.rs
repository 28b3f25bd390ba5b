//! Signs the list of seeders, and puts it beside each channel. Newcomers find it there while every server is down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use patchswarm_store::{Polled, Settings, Store, Version};
use patchswarm_trust::{Identity, Ledger, ListNotes, ListedSeeder, SeederList};

/// The only files in the game's store that a server writes.
#[derive(Default)]
pub(crate) struct Lists {
    store: Option<Store>,
    /// Each file as it was last seen. A damaged one holds no list.
    seen: BTreeMap<String, (Version, Option<Arc<SeederList>>)>,
}

/// Of seeders that share a key or an address, the first counts. Regions beyond the most join the last.
pub(crate) fn sign(
    seeders: Vec<(&str, ListedSeeder)>,
    barred: Vec<[u8; 8]>,
    key: &Identity,
) -> Option<SeederList> {
    let (mut keys, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    let distinct =
        seeders.into_iter().filter(|(_, it)| keys.insert(it.key) && addresses.insert(it.address));
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (region, seeder) in distinct.take(SeederList::SEEDERS_MAX) {
        by_name.entry(region.to_owned()).or_default().push(seeder);
    }
    while by_name.len() > SeederList::REGIONS_MAX {
        let (_, further) = by_name.pop_last()?;
        by_name.last_entry()?.get_mut().extend(further);
    }
    let (names, regions) = by_name.into_iter().unzip();
    let signed = SeederList::sign_with(regions, ListNotes { names, barred }, key);
    signed.inspect_err(|error| tracing::error!(%error, "the seeders cannot be listed")).ok()
}

/// Its seeders, with their regions.
pub(crate) fn entries(list: &SeederList) -> impl Iterator<Item = (&str, ListedSeeder)> {
    let named =
        list.regions().iter().enumerate().filter_map(|(at, it)| Some((list.name_of(at)?, it)));
    named.flat_map(|(name, seeders)| seeders.iter().map(move |&it| (name, it)))
}

impl Lists {
    /// The list beside this channel now.
    pub(crate) fn read(
        &mut self,
        settings: &Settings,
        channel: &str,
    ) -> Result<Option<Arc<SeederList>>, String> {
        let store = match &mut self.store {
            Some(store) => store,
            none => none.insert(Store::open(settings).map_err(|it| it.to_string())?),
        };
        let known = self.seen.get(channel).map(|it| &it.0);
        match store.read_if_changed(&file_of(channel), known).map_err(|it| it.to_string())? {
            Polled::Unchanged => {}
            Polled::Missing => _ = self.seen.remove(channel),
            Polled::Changed(stored) => {
                let list = SeederList::from_bytes(&stored.bytes).ok().map(Arc::new);
                self.seen.insert(channel.into(), (stored.version, list));
            }
        }
        Ok(self.seen.get(channel).and_then(|it| it.1.clone()))
    }

    /// Puts it beside a channel whose list has just been [read](Self::read), unless it is there. A list that the studio has
    /// signed by hand stays, and an empty one is not begun.
    pub(crate) fn publish(
        &self,
        channel: &str,
        ledger: &Ledger,
        list: &SeederList,
    ) -> Result<(), String> {
        let (is_empty, seen) = (list.count() == 0 && !list.bars_any(), self.seen.get(channel));
        let is_by_hand = |it: &SeederList| {
            it.signer() != list.signer() && !ledger.keys().revoked.contains(&it.signer())
        };
        match seen.and_then(|it| it.1.as_deref()) {
            Some(found) if found == list || (is_empty && is_by_hand(found)) => Ok(()),
            None if is_empty => Ok(()),
            Some(found) if is_by_hand(found) => {
                Err(format!("{} was signed by hand; delete it from the store", file_of(channel)))
            }
            // If another server has been quicker, the next round compares the two.
            _ => {
                let store = self.store.as_ref().expect("it has been read");
                let swapped = store.swap(&file_of(channel), seen.map(|it| &it.0), list.to_bytes());
                swapped.map(drop).map_err(|it| it.to_string())
            }
        }
    }
}

fn file_of(channel: &str) -> String {
    format!("{channel}{}", SeederList::SUFFIX)
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::PeerId;

    use super::*;

    #[test]
    fn any_fleet_gives_a_valid_list() {
        let names = Vec::from_iter((0..14).map(|it| format!("r{it:02}")));
        let seeder = |key: u8, host| ListedSeeder {
            key: PeerId([key; 32]),
            address: ([127, 0, 0, host], 1).into(),
        };
        let mut seeders =
            Vec::from_iter((0..).zip(&names).map(|(at, name)| (name.as_str(), seeder(at, at))));
        // A machine that has come back with a new key, and one that has moved.
        seeders.extend([("r00", seeder(99, 3)), ("r00", seeder(3, 99))]);
        let list = sign(seeders, Vec::new(), &Identity::from_bytes(&[1; 32])).unwrap();
        assert_eq!((list.count(), list.regions().len()), (14, 12));
        assert!(entries(&list).any(|it| it == ("r03", seeder(3, 3))));
    }
}
