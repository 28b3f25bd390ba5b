//! An ordered set in one sorted ring, for a few small keys that come and go all the time.

use std::collections::VecDeque;

/// It has the methods and the order of a `BTreeSet`. A change moves the keys between it and the nearer
/// end, so it suits some thousands at most.
#[derive(Clone, Debug)]
pub(crate) struct FlatSet<K>(VecDeque<K>);

impl<K: Ord> FlatSet<K> {
    pub(crate) fn insert(&mut self, key: K) -> bool {
        self.0.binary_search(&key).map_err(|at| self.0.insert(at, key)).is_err()
    }

    pub(crate) fn remove(&mut self, key: &K) -> bool {
        self.0.binary_search(key).map(|at| self.0.remove(at)).is_ok()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn first(&self) -> Option<&K> {
        self.0.front()
    }

    /// The first that is no less than `key`.
    pub(crate) fn first_from(&self, key: &K) -> Option<&K> {
        self.0.get(self.0.partition_point(|it| it < key))
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &K> {
        self.0.iter()
    }
}

impl<K> Default for FlatSet<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_answers_as_a_btree_set_does() {
        let (mut flat, mut tree) = (FlatSet::default(), BTreeSet::new());
        for step in 0..2000_u32 {
            let key = step.wrapping_mul(2_654_435_761) >> 27;
            match step % 5 {
                0..3 => assert_eq!(flat.insert(key), tree.insert(key)),
                _ => assert_eq!(flat.remove(&key), tree.remove(&key)),
            }
            assert_eq!(flat.first_from(&key), tree.range(key..).next());
            assert!(flat.iter().eq(&tree));
        }
    }
}
