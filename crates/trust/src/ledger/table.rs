//! One kind of a ledger's entries, and how two branches' are folded.

use std::borrow::Borrow;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::history::{ChangeId, History};

/// Entries of one kind, each with the change that set it, in the ascending order of their keys.
///
/// A draft shares the list until it changes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Table<K, V>(Arc<Vec<(K, ChangeId, V)>>);

/// Two branches that are being folded into one.
pub(super) struct Branches<'a> {
    /// The changes that our branch has seen.
    pub(super) ours: &'a History,
    /// Whether the other branch has seen a change.
    pub(super) they_have_seen: &'a dyn Fn(ChangeId) -> bool,
    /// Whether the other branch was signed later. That decides only where nothing else can.
    pub(super) are_they_later: bool,
    /// The change that does the folding.
    pub(super) change: ChangeId,
}

/// Whose form of an entry stands.
pub(super) enum Side {
    Ours,
    Theirs,
    /// Each branch has changed the entry, unknown to the other.
    Conflict,
}

impl Branches<'_> {
    /// `ours` and `theirs` are the changes that set the two forms of an entry.
    pub(super) fn side(&self, ours: ChangeId, theirs: ChangeId) -> Side {
        match (self.ours.contains(&theirs), (self.they_have_seen)(ours)) {
            _ if ours == theirs => Side::Ours,
            (true, false) => Side::Ours,
            (false, true) => Side::Theirs,
            _ => Side::Conflict,
        }
    }

    pub(super) fn later<V: Clone>(&self, ours: &V, theirs: &V) -> V {
        if self.are_they_later { theirs } else { ours }.clone()
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Ord + Clone, V: Clone> Table<K, V> {
    pub(super) fn of_sorted(entries: impl Iterator<Item = (K, ChangeId, V)>) -> Self {
        Self(Vec::from_iter(entries).into())
    }

    pub(super) fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.find(key).ok().map(|place| &self.0[place].2)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, _, value)| (key, value))
    }

    /// The same entries, with each value converted.
    pub(super) fn map<W>(&self, convert: impl Fn(V) -> W) -> Table<K, W> {
        let converted = self.0.iter().cloned().map(|(key, set_by, it)| (key, set_by, convert(it)));
        Table(Vec::from_iter(converted).into())
    }

    /// The entries that were set by a change which is not among the `seen` ones.
    pub(super) fn unseen(&self, seen: &History) -> impl Iterator<Item = (&K, &V)> {
        let unseen = self.0.iter().filter(|(_, set_by, _)| !seen.contains(set_by));
        unseen.map(|(key, _, value)| (key, value))
    }

    pub(super) fn set(&mut self, key: K, value: V, change: ChangeId) {
        match (self.find(&key), Arc::make_mut(&mut self.0)) {
            (Ok(place), entries) => entries[place] = (key, change, value),
            (Err(place), entries) => entries.insert(place, (key, change, value)),
        }
    }

    pub(super) fn remove(&mut self, key: &K) {
        if let Ok(place) = self.find(key) {
            Arc::make_mut(&mut self.0).remove(place);
        }
    }

    /// An entry that one branch lacks was removed there if that branch has seen its change, so
    /// removals need no tombstones.
    pub(super) fn fold(
        &mut self,
        theirs: &Self,
        branches: &Branches,
        reconcile: impl Fn(&V, &V) -> V,
    ) {
        let of_ours = self.0.iter().filter_map(|ours @ (key, our_change, value)| {
            let Ok(place) = theirs.find(key) else {
                return (!(branches.they_have_seen)(*our_change)).then(|| ours.clone());
            };
            let theirs @ (_, their_change, their_value) = &theirs.0[place];
            Some(match branches.side(*our_change, *their_change) {
                Side::Ours => ours.clone(),
                Side::Theirs => theirs.clone(),
                Side::Conflict => (key.clone(), branches.change, reconcile(value, their_value)),
            })
        });
        let is_new = |(key, set_by, _): &&(K, ChangeId, V)| {
            self.find(key).is_err() && !branches.ours.contains(set_by)
        };
        let mut folded = Vec::from_iter(of_ours.chain(theirs.0.iter().filter(is_new).cloned()));
        folded.sort_by(|a, b| a.0.cmp(&b.0));
        self.0 = folded.into();
    }

    fn find<Q: Ord + ?Sized>(&self, key: &Q) -> Result<usize, usize>
    where
        K: Borrow<Q>,
    {
        self.0.binary_search_by(|it| it.0.borrow().cmp(key))
    }
}

impl<K: Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(output)
    }
}

impl<'de, K: Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let entries = Vec::<(K, ChangeId, V)>::deserialize(input)?;
        match entries.is_sorted_by(|a, b| a.0 < b.0) {
            true => Ok(Self(entries.into())),
            false => Err(D::Error::custom("the entries are not in order")),
        }
    }
}
