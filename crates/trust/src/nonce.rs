//! Merkle trees of nonces, so that one stamp answers many peers, through any number of forwarders.
//!
//! Leaves are not hashed apart from inner nodes, on purpose: a forwarder's root is a leaf to the next
//! forwarder. A path shows only that the root was computed after its leaf was known, and that holds
//! whatever else the tree contains.

use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::domain::Derive;

/// Bounds the hashing that a false path can cause. Sixteen forwarders that each batch 256 nonces fit.
pub const NONCE_STEPS_MAX: usize = 128;

/// Nonces, or other batches' roots, gathered under one root.
#[derive(Clone, Debug)]
pub struct NonceBatch {
    /// The leaves first, and last the root alone. An odd node moves up unchanged.
    levels: Vec<Vec<Digest>>,
}

/// The way from a leaf up to a root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoncePath {
    /// Nearest the leaf first.
    pub steps: Vec<NonceStep>,
}

/// A sibling on the way up, and its side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NonceStep {
    /// The sibling is hashed first.
    Left(Digest),
    /// The sibling is hashed second.
    Right(Digest),
}

impl NonceBatch {
    /// Builds the tree. A single leaf is its own root.
    ///
    /// # Panics
    /// If there are no leaves.
    pub fn new(leaves: &[Digest]) -> Self {
        assert!(!leaves.is_empty(), "a batch needs a nonce");
        let mut levels = vec![leaves.to_vec()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, odd) = level.as_chunks();
            let parents = pairs.iter().map(|[left, right]| node(left, right));
            levels.push(parents.chain(odd.iter().copied()).collect());
        }
        Self { levels }
    }

    /// What to have stamped, or to pass to the next forwarder.
    pub fn root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    /// The path from the leaf at place `leaf` to the root.
    ///
    /// # Panics
    /// If there is no such leaf.
    pub fn path(&self, leaf: usize) -> NoncePath {
        assert!(leaf < self.levels[0].len(), "the batch has no leaf {leaf}");
        let steps = self.levels.iter().enumerate().filter_map(|(height, level)| {
            let at = leaf >> height;
            let sibling = *level.get(at ^ 1)?;
            Some(if at & 1 == 1 { NonceStep::Left(sibling) } else { NonceStep::Right(sibling) })
        });
        NoncePath { steps: steps.collect() }
    }
}

impl NoncePath {
    /// This path, and then `above` from where it ends.
    #[must_use]
    pub fn then(&self, above: &Self) -> Self {
        Self { steps: [&self.steps[..], &above.steps[..]].concat() }
    }

    /// Where the path leads from `leaf`.
    pub fn root_from(&self, leaf: &Digest) -> Digest {
        self.steps.iter().fold(*leaf, |value, step| match step {
            NonceStep::Left(sibling) => node(sibling, &value),
            NonceStep::Right(sibling) => node(&value, sibling),
        })
    }
}

fn node(left: &Digest, right: &Digest) -> Digest {
    Digest(Derive::NonceNode.hash(&[&left.0, &right.0]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaves(count: u8) -> Vec<Digest> {
        (0..count).map(|leaf| Digest::of(&[count, leaf])).collect()
    }

    #[test]
    fn each_path_leads_to_the_root_from_its_own_leaf_only() {
        for count in 1..=17 {
            let leaves = leaves(count);
            let batch = NonceBatch::new(&leaves);
            for own in 0..leaves.len() {
                let path = batch.path(own);
                assert!(path.steps.len() <= count.next_power_of_two().ilog2() as usize);
                for (other, leaf) in leaves.iter().enumerate() {
                    assert_eq!(path.root_from(leaf) == batch.root(), own == other);
                }
            }
        }
    }

    #[test]
    fn paths_join_through_forwarders() {
        let nonces = leaves(5);
        let forwarder = NonceBatch::new(&nonces);
        let idle_forwarder = NonceBatch::new(&[forwarder.root()]);
        let origin = NonceBatch::new(&[Digest([1; 32]), idle_forwarder.root(), Digest([2; 32])]);
        let path = forwarder.path(3).then(&idle_forwarder.path(0)).then(&origin.path(1));
        assert_eq!(path.root_from(&nonces[3]), origin.root());
    }
}
