//! An ordered map for a few large values, such as one for each link.
//!
//! A `BTreeMap` makes room for eleven values at a time, and rising keys leave half of that empty.
//! This one takes room only for the values that it has. It has the same methods and the same order.
//! Adding or removing a key moves all later keys, so it suits some thousands of entries at most.

use std::ops::{Bound, Index, Range, RangeBounds};
use std::{iter, slice};

type Slot<K, V> = (K, Box<V>);
type Iter<'a, K, V> = iter::Map<slice::Iter<'a, Slot<K, V>>, fn(&Slot<K, V>) -> (&K, &V)>;
type IterMut<'a, K, V> =
    iter::Map<slice::IterMut<'a, Slot<K, V>>, fn(&mut Slot<K, V>) -> (&K, &mut V)>;

/// Keys in order, each with its value.
#[derive(Clone, Debug)]
pub struct SlimMap<K, V>(Vec<Slot<K, V>>);

/// A key's place in a [`SlimMap`], whether or not it has a value.
pub struct Entry<'a, K, V> {
    slots: &'a mut Vec<Slot<K, V>>,
    key: K,
    place: Result<usize, usize>,
}

#[allow(missing_docs, reason = "each does what `BTreeMap`'s method of that name does")]
impl<K: Ord, V> SlimMap<K, V> {
    pub const fn new() -> Self {
        Self(Vec::new())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place(key).is_ok()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.place(key).ok().map(|at| &*self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place(key).ok().map(|at| &mut *self.0[at].1)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        Entry { place: self.place(&key), key, slots: &mut self.0 }
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.place(&key) {
            Ok(at) => return Some(std::mem::replace(&mut self.0[at].1, value)),
            Err(at) => self.0.insert(at, (key, Box::new(value))),
        }
        None
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.place(key).ok().map(|at| *self.0.remove(at).1)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain_mut(|(key, value)| keep(key, value));
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> + ExactSizeIterator + Clone {
        self.0.iter().map(open)
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = (&K, &mut V)> {
        self.0.iter_mut().map(open_mut)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = &K> + ExactSizeIterator + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + ExactSizeIterator + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> Iter<'_, K, V> {
        self.0[self.places(keys)].iter().map(open)
    }

    pub fn range_mut(&mut self, keys: impl RangeBounds<K>) -> IterMut<'_, K, V> {
        let places = self.places(keys);
        self.0[places].iter_mut().map(open_mut)
    }

    fn place(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(other, _)| other.cmp(key))
    }

    fn places(&self, keys: impl RangeBounds<K>) -> Range<usize> {
        let from = (keys.start_bound(), Bound::Unbounded);
        let start = self.0.partition_point(|(key, _)| !from.contains(key));
        start..start + self.0[start..].iter().take_while(|(key, _)| keys.contains(key)).count()
    }
}

#[allow(missing_docs, reason = "each does what `BTreeMap`'s method of that name does")]
impl<'a, K, V> Entry<'a, K, V> {
    pub fn and_modify(self, change: impl FnOnce(&mut V)) -> Self {
        if let Ok(at) = self.place {
            change(&mut self.slots[at].1);
        }
        self
    }

    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        let at = self.place.unwrap_or_else(|at| {
            self.slots.insert(at, (self.key, Box::new(make())));
            at
        });
        &mut self.slots[at].1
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

fn open<K, V>((key, value): &Slot<K, V>) -> (&K, &V) {
    (key, value)
}

fn open_mut<K, V>((key, value): &mut Slot<K, V>) -> (&K, &mut V) {
    (key, value)
}

impl<K, V> Default for SlimMap<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Ord, V> Index<&K> for SlimMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the map")
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for SlimMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::new();
        entries.into_iter().for_each(|(key, value)| _ = map.insert(key, value));
        map
    }
}

impl<'a, K, V> IntoIterator for &'a SlimMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter().map(open)
    }
}

impl<'a, K, V> IntoIterator for &'a mut SlimMap<K, V> {
    type Item = (&'a K, &'a mut V);
    type IntoIter = IterMut<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter_mut().map(open_mut)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_answers_as_a_btree_map_does() {
        let (mut slim, mut tree) = (SlimMap::new(), BTreeMap::new());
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
            assert!(slim.iter().eq(&tree) && slim.range(..key).eq(tree.range(..key)));
            let keys = (Bound::Excluded(key / 2), Bound::Included(key));
            assert!(slim.range_mut(keys).eq(tree.range_mut(keys)));
        }
    }
}
