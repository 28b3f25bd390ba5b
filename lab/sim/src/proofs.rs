//! The proofs on simulated disks. Each is in memory once, and a disk has only a pointer to it.

use std::borrow::Borrow;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex};

use foldhash::HashSet;
use foldhash::quality::RandomState;
use patchswarm_trust::{Manifest, PeerId, Proof};

/// One copy of each proof that any peer has kept, by its culprit.
#[derive(Default)]
pub(crate) struct AllProofs(papaya::HashMap<PeerId, Mutex<Vec<Arc<Proof>>>, RandomState>);

impl AllProofs {
    pub(crate) fn share(&self, proof: &Proof) -> Arc<Proof> {
        let all = self.0.pin();
        let known = all.get_or_insert_with(proof.accused(), Mutex::default);
        let mut known = known.lock().expect("a panic ends the simulation");
        let place = known.iter().position(|copy| **copy == *proof).unwrap_or_else(|| {
            known.push(Arc::new(proof.clone()));
            known.len() - 1
        });
        known[place].clone()
    }
}

/// One disk's: at most one against each culprit.
#[derive(Clone, Default)]
pub(crate) struct KeptProofs(HashSet<ByCulprit>);

#[derive(Clone, Eq)]
struct ByCulprit(Arc<Proof>);

impl KeptProofs {
    pub(crate) fn insert(&mut self, proof: Arc<Proof>) {
        self.0.replace(ByCulprit(proof));
    }

    pub(crate) fn remove(&mut self, culprit: &PeerId) {
        self.0.remove(culprit);
    }

    /// Deletes those that are void under this manifest. Returns their culprits, in order.
    pub(crate) fn void(&mut self, manifest: &Manifest) -> Vec<PeerId> {
        let void = self.0.extract_if(|kept| kept.0.is_void(manifest));
        let mut culprits = Vec::from_iter(void.map(|kept| kept.0.signer));
        culprits.sort_unstable();
        culprits
    }

    pub(crate) fn get(&self, culprit: &PeerId) -> Option<&Proof> {
        self.0.get(culprit).map(|kept| &*kept.0)
    }

    /// In order.
    pub(crate) fn culprits(&self) -> Vec<PeerId> {
        let mut culprits: Vec<_> = self.0.iter().map(|kept| kept.0.signer).collect();
        culprits.sort_unstable();
        culprits
    }

    /// In no order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Arc<Proof>> {
        self.0.iter().map(|kept| &kept.0)
    }
}

impl Borrow<PeerId> for ByCulprit {
    fn borrow(&self) -> &PeerId {
        &self.0.signer
    }
}

impl Hash for ByCulprit {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.signer.hash(state);
    }
}

impl PartialEq for ByCulprit {
    fn eq(&self, other: &Self) -> bool {
        self.0.signer == other.0.signer
    }
}
