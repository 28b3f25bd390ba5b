//! Ordered maps in one sorted list, for a few entries, such as one for each link.
//!
//! A `BTreeMap` makes room for eleven values at a time, and rising keys leave half of that empty.
//! These take room only for the values that they have. They have the same methods and the same order.
//! Adding or removing a key moves all later keys, so they suit some thousands of entries at most.

use std::borrow::BorrowMut;
use std::marker::PhantomData;
use std::ops::Index;
use std::{iter, slice};

type Iter<'a, K, V, H> = iter::Zip<slice::Iter<'a, K>, iter::Map<slice::Iter<'a, H>, fn(&H) -> &V>>;
type IterMut<'a, K, V, H> =
    iter::Zip<slice::Iter<'a, K>, iter::Map<slice::IterMut<'a, H>, fn(&mut H) -> &mut V>>;

/// Keys in order, each with a large value in a box.
#[derive(Clone, Debug)]
pub struct SlimMap<K, V, H = Box<V>> {
    /// Apart from the values, so that a search reads few lines of the cache.
    keys: Vec<K>,
    values: Vec<H>,
    value: PhantomData<V>,
}

/// The same for small values, which lie side by side.
pub type FlatMap<K, V> = SlimMap<K, V, V>;

/// How a map holds a value: as it is, or in a box.
pub trait Holder<V>: From<V> + BorrowMut<V> {
    /// Gives the value back.
    fn into_value(self) -> V;
}

impl<V> Holder<V> for V {
    fn into_value(self) -> V {
        self
    }
}

impl<V> Holder<V> for Box<V> {
    fn into_value(self) -> V {
        *self
    }
}

/// A key's place in a [`SlimMap`], whether or not it has a value.
pub struct Entry<'a, K, V, H> {
    map: &'a mut SlimMap<K, V, H>,
    key: K,
    place: Result<usize, usize>,
}

/// Inserts into a list that grows by an eighth at a time. One that doubles is a third empty on average.
fn insert_snugly<T>(list: &mut Vec<T>, at: usize, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(list.len() / 8 + 1);
    }
    list.insert(at, item);
}

#[allow(missing_docs, reason = "each does what `BTreeMap`'s method of that name does")]
impl<K: Ord, V, H: Holder<V>> SlimMap<K, V, H> {
    pub const fn new() -> Self {
        Self { keys: Vec::new(), values: Vec::new(), value: PhantomData }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place(key).is_ok()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.place(key).ok().map(|at| self.values[at].borrow())
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place(key).ok().map(|at| self.values[at].borrow_mut())
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V, H> {
        Entry { place: self.place(&key), key, map: self }
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.place(&key) {
            Ok(at) => return Some(std::mem::replace(self.values[at].borrow_mut(), value)),
            Err(at) => self.insert_at(at, key, value),
        }
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let at = self.place(key).ok()?;
        self.keys.remove(at);
        let value = self.values.remove(at).into_value();
        self.trim();
        Some(value)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        let (mut seen, mut kept) = (0, 0);
        self.values.retain_mut(|value| {
            let stays = keep(&self.keys[seen], value.borrow_mut());
            self.keys.swap(kept, seen);
            (seen, kept) = (seen + 1, kept + usize::from(stays));
            stays
        });
        self.keys.truncate(kept);
        self.trim();
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + ExactSizeIterator + Clone {
        self.keys.iter().zip(self.values())
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.keys.iter().zip(self.values.iter_mut().map(H::borrow_mut))
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + ExactSizeIterator + Clone {
        self.keys.iter()
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + ExactSizeIterator + Clone {
        self.values.iter().map(H::borrow)
    }

    pub fn values_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut V> {
        self.values.iter_mut().map(H::borrow_mut)
    }

    fn insert_at(&mut self, at: usize, key: K, value: V) {
        insert_snugly(&mut self.keys, at, key);
        insert_snugly(&mut self.values, at, value.into());
    }

    /// Gives back room once a quarter of it is empty.
    fn trim(&mut self) {
        let len = self.len();
        if self.values.capacity() > len + len / 3 + 2 {
            self.keys.shrink_to(len + len / 8);
            self.values.shrink_to(len + len / 8);
        }
    }

    fn place(&self, key: &K) -> Result<usize, usize> {
        self.keys.binary_search(key)
    }
}

#[allow(missing_docs, reason = "each does what `BTreeMap`'s method of that name does")]
impl<'a, K: Ord, V, H: Holder<V>> Entry<'a, K, V, H> {
    pub fn and_modify(self, change: impl FnOnce(&mut V)) -> Self {
        if let Ok(at) = self.place {
            change(self.map.values[at].borrow_mut());
        }
        self
    }

    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        let at = self.place.unwrap_or_else(|at| {
            self.map.insert_at(at, self.key, make());
            at
        });
        self.map.values[at].borrow_mut()
    }

    pub fn or_insert(self, value: V) -> &'a mut V {
        self.or_insert_with(|| value)
    }

    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with(V::default)
    }
}

impl<K, V, H> Default for SlimMap<K, V, H> {
    fn default() -> Self {
        Self { keys: Vec::new(), values: Vec::new(), value: PhantomData }
    }
}

impl<K: Ord, V, H: Holder<V>> Index<&K> for SlimMap<K, V, H> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Ord, V, H: Holder<V>> FromIterator<(K, V)> for SlimMap<K, V, H> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::new();
        entries.into_iter().for_each(|(key, value)| _ = map.insert(key, value));
        map
    }
}

impl<'a, K, V, H: Holder<V>> IntoIterator for &'a SlimMap<K, V, H> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V, H>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.iter().zip(self.values.iter().map(H::borrow as fn(&H) -> &V))
    }
}

impl<'a, K, V, H: Holder<V>> IntoIterator for &'a mut SlimMap<K, V, H> {
    type Item = (&'a K, &'a mut V);
    type IntoIter = IterMut<'a, K, V, H>;

    fn into_iter(self) -> Self::IntoIter {
        self.keys.iter().zip(self.values.iter_mut().map(H::borrow_mut as fn(&mut H) -> &mut V))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn both_answer_as_a_btree_map_does() {
        compare(SlimMap::<u32, u32>::new());
        compare(FlatMap::new());
    }

    fn compare<H: Holder<u32>>(mut slim: SlimMap<u32, u32, H>) {
        let mut tree = BTreeMap::new();
        for step in 0..2000_u32 {
            let key = step.wrapping_mul(2_654_435_761) >> 27;
            match step % 7 {
                0..2 => assert_eq!(slim.insert(key, step), tree.insert(key, step)),
                2..4 => assert_eq!(slim.remove(&key), tree.remove(&key)),
                4..6 => assert_eq!(
                    slim.entry(key).and_modify(|it| *it += 1).or_default(),
                    tree.entry(key).and_modify(|it| *it += 1).or_default()
                ),
                _ => {
                    slim.retain(|_, it| *it % 11 != 1);
                    tree.retain(|_, it| *it % 11 != 1);
                }
            }
            assert_eq!(slim.get(&(key / 2)), tree.get(&(key / 2)));
            assert!(slim.iter().eq(&tree));
        }
    }
}
