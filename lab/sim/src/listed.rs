//! The keys behind short ids. Peers do not know them, but the harness must, to call in their names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use patchswarm_trust::{PeerId, ShortIds};

#[derive(Default)]
pub(crate) struct Listed(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    keys: BTreeSet<PeerId>,
    by_salt: BTreeMap<[u8; 8], Arc<[PeerId]>>,
}

impl Listed {
    /// An origin says this of a page's keys before anybody has the page.
    pub(crate) fn add(&self, keys: &[PeerId]) {
        self.tables().keys.extend(keys);
    }

    pub(crate) fn keys_of(&self, ids: &ShortIds) -> Arc<[PeerId]> {
        let Tables { keys, by_salt } = &mut *self.tables();
        let found = by_salt.entry(ids.salt).or_insert_with(|| {
            let near = ids.ranges().flat_map(|range| keys.range(range));
            near.copied().filter(|key| ids.find(key).is_some()).collect()
        });
        found.clone()
    }

    fn tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("a panic ends the launch")
    }
}
