//! The short ids that one peer knows of, at a bit for each page.

use std::sync::{Mutex, PoisonError};

use fixedbitset::FixedBitSet;

use super::{HashMap, Register};
use crate::short_id::Prefix;
use crate::{CulpritId, PeerId, ShortIds};

/// Every page that any user of a register has, so that a key is hashed only under a few salts.
#[derive(Default)]
pub(super) struct Index {
    /// Held while a page is entered, so that nobody has its number before it can be found.
    numbers: Mutex<std::collections::HashMap<ShortIds, u32>>,
    pages: HashMap<u32, ShortIds>,
    by_prefix: HashMap<Prefix, Box<[u32]>>,
}

impl Index {
    fn number(&self, page: &ShortIds) -> u32 {
        let mut numbers = self.numbers.lock().unwrap_or_else(PoisonError::into_inner);
        let number = numbers.len() as u32;
        *numbers.entry(page.clone()).or_insert_with(|| {
            self.pages.pin().insert(number, page.clone());
            let by_prefix = self.by_prefix.pin();
            for prefix in page.prefixes() {
                let earlier = by_prefix.get(&prefix).map_or(&[][..], |it| it);
                by_prefix.insert(prefix, [earlier, &[number]].concat().into());
            }
            number
        })
    }
}

/// A set of short ids, which come in pages.
pub struct ShortSet {
    register: Register,
    pages: FixedBitSet,
    /// The ids whose keys this set has been shown.
    solved: FixedBitSet,
}

impl ShortSet {
    /// An empty set.
    pub fn new(register: &Register) -> Self {
        Self { register: register.clone(), pages: FixedBitSet::new(), solved: FixedBitSet::new() }
    }

    /// Says whether the page is new.
    pub fn insert(&mut self, page: &ShortIds) -> bool {
        let number = self.register.0.short.number(page) as usize;
        self.pages.grow(number + 1);
        !self.pages.put(number)
    }

    /// Whether this very id is in the set. A key never is.
    pub fn contains(&self, name: &CulpritId) -> bool {
        !self.search(name.prefix(), |page| page.contains(name).then_some(())).is_empty()
    }

    /// Those that fit this key, in order.
    pub fn ids_of(&self, key: &PeerId) -> Vec<CulpritId> {
        let mut ids = self.search(CulpritId::Key(*key).prefix(), |page| page.find(key));
        ids.sort_unstable();
        ids
    }

    /// Notes this as the key behind the ids that fit it. Returns those that had none.
    pub fn solve(&mut self, key: PeerId) -> Vec<CulpritId> {
        let mut ids = self.ids_of(&key);
        ids.retain(|&id| {
            let number = self.register.number(id);
            self.register.0.keys.pin().get_or_insert_with(number, || self.register.number(key));
            self.solved.grow(number as usize + 1);
            !self.solved.put(number as usize)
        });
        ids
    }

    /// The key behind an id, if this set has been shown it.
    pub fn key_of(&self, id: &CulpritId) -> Option<PeerId> {
        let number = self.register.find(id).filter(|&number| self.solved.contains(number))?;
        self.register.key(number as u32)
    }

    fn search<T>(&self, prefix: Prefix, look: impl Fn(&ShortIds) -> Option<T>) -> Vec<T> {
        if self.pages.is_empty() {
            return Vec::new();
        }
        let index = &self.register.0.short;
        let (by_prefix, pages) = (index.by_prefix.pin(), index.pages.pin());
        let numbers = by_prefix.get(&prefix).into_iter().flatten();
        let held = numbers.filter(|&&number| self.pages.contains(number as usize));
        held.filter_map(|number| look(pages.get(number)?)).collect()
    }
}
