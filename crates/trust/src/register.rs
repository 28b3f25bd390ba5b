//! A register keeps each culprit's name once, so that a set of culprits takes a bit for each.
//!
//! Nodes in one process may share a register, which is how a simulation holds thousands of culprits
//! at each of 100,000 peers. A name's number then depends on who came first, so nothing may depend on it.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use fixedbitset::FixedBitSet;

use crate::{Key, MacKey, Manifest, PatchId, PeerId, Signature};

/// Only proven or listed names are entered, and nobody sees the order, so a quick seeded hash will do.
type HashMap<K, V> = papaya::HashMap<K, V, foldhash::quality::RandomState>;

/// Names, pages of logs and expanded keys, each kept once. Clones share them.
#[derive(Clone, Default)]
pub struct Register(Arc<Tables>);

/// A simulation's threads read these far more often than they write, so reading takes no lock.
struct Tables {
    numbers: HashMap<PeerId, u32>,
    names: boxcar::Vec<PeerId>,
    pages: HashMap<Signature, Weak<SignedPage>>,
    expanded: Mutex<Vec<(PatchId, Weak<MacKey>)>>,
}

impl Default for Tables {
    fn default() -> Self {
        // A table that grows bit by bit is searched twice until later writes have moved all of it.
        let builder = papaya::HashMap::builder().resize_mode(papaya::ResizeMode::Blocking);
        let numbers = builder.hasher(Default::default()).build();
        let (names, pages, expanded) = Default::default();
        Self { numbers, names, pages, expanded }
    }
}

/// A page of a log as far as it had been filled, and the signature that covers that much.
#[derive(PartialEq)]
pub(crate) struct SignedPage {
    pub(crate) culprits: Box<[PeerId]>,
    pub(crate) signature: Signature,
}

impl Register {
    /// Enters the name for good, unless it is there.
    pub fn number(&self, name: PeerId) -> u32 {
        let Tables { numbers, names, .. } = &*self.0;
        let (numbers, mut is_new) = (numbers.pin(), false);
        let number = *numbers.get_or_insert_with(name, || {
            is_new = true;
            names.push(name) as u32
        });
        // Left to itself a table grows only when it is nearly full, and is then slow to search.
        if is_new && number.is_power_of_two() {
            numbers.reserve(2 * number as usize);
        }
        number
    }

    /// As [`Key::expand`] does, unless somebody holds the result already.
    pub fn expand(&self, key: &Key, manifest: &Manifest) -> Arc<MacKey> {
        let mut expanded = self.0.expanded.lock().unwrap_or_else(PoisonError::into_inner);
        let of_patch = expanded.iter().rev().filter(|(patch, _)| *patch == manifest.swarm());
        let mut held = of_patch.filter_map(|(_, mac)| mac.upgrade());
        held.find(|mac| mac.release == key.release()).unwrap_or_else(|| {
            let mac = Arc::new(key.expand(manifest));
            expanded.retain(|(_, mac)| mac.strong_count() > 0);
            expanded.push((manifest.swarm(), Arc::downgrade(&mac)));
            mac
        })
    }

    /// # Panics
    /// If this register did not give out the number.
    pub fn name(&self, number: u32) -> PeerId {
        *self.0.names.get(number as usize).expect("a name is entered before its number is known")
    }

    fn find(&self, name: &PeerId) -> Option<usize> {
        self.0.numbers.pin().get(name).map(|&number| number as usize)
    }

    /// The copy that somebody holds already, or else this one.
    pub(crate) fn share_page(&self, page: SignedPage) -> Arc<SignedPage> {
        let pages = self.0.pages.pin();
        let held = pages.get(&page.signature).and_then(Weak::upgrade);
        held.filter(|held| **held == page).unwrap_or_else(|| {
            let page = Arc::new(page);
            pages.insert(page.signature, Arc::downgrade(&page));
            page
        })
    }

    /// Forgets the page if nobody else holds it.
    pub(crate) fn release_page(&self, page: Arc<SignedPage>) {
        if let Some(page) = Arc::into_inner(page) {
            self.0.pages.pin().remove(&page.signature);
        }
    }
}

/// A set of names. Sets that are compared with each other must have one register.
#[derive(Clone)]
pub struct PeerSet {
    register: Register,
    members: FixedBitSet,
    len: usize,
}

impl PeerSet {
    /// An empty set.
    pub fn new(register: &Register) -> Self {
        Self { register: register.clone(), members: FixedBitSet::new(), len: 0 }
    }

    /// Says whether the name is new.
    pub fn insert(&mut self, name: PeerId) -> bool {
        let number = self.register.number(name) as usize;
        self.members.grow(number + 1);
        let is_new = !self.members.put(number);
        self.len += usize::from(is_new);
        is_new
    }

    /// Says whether the name was there.
    pub fn remove(&mut self, name: &PeerId) -> bool {
        let number = self.find(name);
        number.inspect(|&number| self.members.remove(number));
        self.len -= usize::from(number.is_some());
        number.is_some()
    }

    /// Removes every name.
    pub fn clear(&mut self) {
        *self = Self::new(&self.register);
    }

    /// Whether the name is in the set.
    pub fn contains(&self, name: &PeerId) -> bool {
        self.find(name).is_some()
    }

    /// How many names there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Adds all of the `other`'s names.
    pub fn union_with(&mut self, other: &Self) {
        self.members.union_with(&other.members);
        self.len = self.members.count_ones(..);
    }

    /// The names that the `other` lacks, in order.
    pub fn difference(&self, other: &Self) -> Vec<PeerId> {
        let numbers = self.members.difference(&other.members);
        let mut names: Vec<_> = numbers.map(|number| self.register.name(number as u32)).collect();
        names.sort_unstable();
        names
    }

    fn find(&self, name: &PeerId) -> Option<usize> {
        if self.is_empty() {
            return None;
        }
        self.register.find(name).filter(|&number| self.members.contains(number))
    }
}

impl fmt::Debug for PeerSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.difference(&Self::new(&self.register))).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_that_share_a_register_share_no_member_and_no_order() {
        let (register, [x, y, z]) = (Register::default(), [1, 2, 3].map(|it| PeerId([it; 32])));
        let [mut ours, mut theirs] = [(); 2].map(|()| PeerSet::new(&register));
        assert_eq!([z, y, z].map(|name| theirs.insert(name)), [true, true, false]);
        assert!(ours.insert(x) && !ours.contains(&y) && !ours.remove(&z));
        assert_eq!((theirs.difference(&ours), theirs.len()), (vec![y, z], 2));

        ours.union_with(&theirs);
        assert!(theirs.remove(&y) && ours.contains(&y) && !theirs.contains(&y));
        assert_eq!((ours.difference(&theirs), ours.len(), theirs.len()), (vec![x, y], 3, 1));
    }

    #[test]
    fn an_expanded_key_is_shared_only_for_the_same_key_and_patch() {
        let (register, patch) = (Register::default(), crate::fixture::Patch::typical());
        let (chain, twin) = (patch.chain(3, 0), patch.twin());
        let first = register.expand(&chain.key(1), &patch.manifest);
        assert!(Arc::ptr_eq(&first, &register.expand(&chain.key(1), &patch.manifest)));
        for (index, manifest) in [(2, &patch.manifest), (1, &twin.manifest)] {
            let (key, block) = (chain.key(index), [7; 64]);
            assert_eq!(
                register.expand(&key, manifest).tag(&block),
                key.expand(manifest).tag(&block)
            );
        }
        assert_eq!(register.0.expanded.lock().unwrap().len(), 2, "one that nobody held has gone");
    }

    #[test]
    fn a_page_is_kept_once_and_only_while_somebody_holds_it() {
        let register = Register::default();
        let page = |name| {
            let (culprits, signature) = ([PeerId([name; 32])].into(), Signature([0; 64]));
            register.share_page(SignedPage { culprits, signature })
        };
        let (first, second) = (page(1), page(1));
        assert!(Arc::ptr_eq(&first, &second));
        register.release_page(first);
        assert_eq!(register.0.pages.len(), 1);
        assert_eq!(*page(2).culprits, [PeerId([2; 32])]);
        register.release_page(second);
        assert_eq!(register.0.pages.len(), 0);
    }
}
