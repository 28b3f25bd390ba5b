//! The builds that are withdrawn for good, under whichever ids they have been signed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Digest, PatchId};

type Salt = [u8; 16];

/// A manifest, as far as a ledger must know it in order to withdraw its build.
pub trait SignedBuild {
    /// The id under which it is signed.
    fn patch(&self) -> PatchId;

    /// The random bytes with which it was first signed.
    fn build_salt(&self) -> Salt;

    /// The hash of its list of objects, and its index. A plain patch has neither.
    fn contents(&self) -> Option<(Digest, &[u8])>;
}

/// Each build's salt, and the start of a hash of its contents. Signing a release again changes neither.
///
/// The salt alone would let a thief's release, once withdrawn, take a good one with it. It comes first so that a
/// release which stands, and is asked about for every stamp, is never hashed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Builds(BTreeSet<(Salt, [u8; 16])>);

impl Builds {
    /// A plain patch is never signed again.
    pub(super) fn add(&mut self, release: &impl SignedBuild) {
        self.0.extend(hash_of(release).map(|hash| (release.build_salt(), hash)));
    }

    pub(super) fn add_all(&mut self, other: &Self) {
        self.0.extend(&other.0);
    }

    pub(super) fn has(&self, release: &impl SignedBuild) -> bool {
        !self.0.is_empty() && {
            let salt = release.build_salt();
            let mut salted = self.0.range((salt, [0; 16])..=(salt, [u8::MAX; 16]));
            salted.any(|(_, hash)| hash_of(release) == Some(*hash))
        }
    }

    pub(super) fn has_all_of(&self, other: &Self) -> bool {
        self.0.is_superset(&other.0)
    }
}

fn hash_of(release: &impl SignedBuild) -> Option<[u8; 16]> {
    let (objects, index) = release.contents()?;
    let both = [objects.0, Digest::of(index).0];
    Digest::of(both.as_flattened()).0.first_chunk().copied()
}
