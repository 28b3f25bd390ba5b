//! What a block failed under, so that anyone can repeat the check without holding the patch.

use patchswarm_coding::Tag;
use serde::{Deserialize, Serialize};

use crate::{KeyRelease, Manifest, SignedHeader, TagPage};

/// An origin's tags for a generation, and the disclosed key that unmasks them.
///
/// A good block passes under all true grounds, so nobody has any against it. They justify asking
/// for a proof, and no more: the origin's tags could be wrong (design rule 5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// It names the key.
    pub page: TagPage,
    /// The key.
    pub secret: [u8; 32],
}

impl Grounds {
    /// Whether the page and the key are an origin's, and the signed `payload` fails under them.
    /// Freshness does not matter, since knowing a key never helps to make a good block fail.
    pub fn condemn(&self, manifest: &Manifest, header: &SignedHeader, payload: &[u8]) -> bool {
        let id = self.page.id;
        let fails = || {
            let page = self.page.clone().verify(manifest).ok()?;
            let release = KeyRelease { chain: id.chain, index: id.index, secret: self.secret };
            let key = release.verify(manifest, None).ok()?.expand(manifest);
            Some(key.tag(payload) != Tag::combine(header.coefficients(), &key.unmask(&page)?))
        };
        id.generation == header.generation()
            && payload.len() == manifest.layout().block_len_of(id.generation)
            && header.covers(payload)
            && fails() == Some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ORIGINS, Patch, STRANGER, alterations, flipped, identity};

    fn grounds(patch: &Patch, signer: u8, generation: u32) -> Grounds {
        let (key, bytes) = (patch.chain(3, 0).key(2), patch.generation(generation));
        let mac = key.expand(&patch.manifest);
        let page = TagPage::issue(&patch.manifest, &identity(signer), &mac, generation, &bytes);
        Grounds { page: page.signed().clone(), secret: key.release().secret }
    }

    #[test]
    fn one_wrong_bit_is_grounds() {
        let patch = Patch::typical();
        let (good, _) = patch.good_block(2, 0);
        let (bad, header) = patch.sign(2, good.coefficients, &flipped(&good.payload, 9));
        assert!(grounds(&patch, ORIGINS[0], 2).condemn(&patch.manifest, &header, &bad.payload));
    }

    #[test]
    fn there_are_none_against_a_good_block() {
        let patch = Patch::typical();
        let (block, header) = patch.good_block(0, 0);
        let real = grounds(&patch, ORIGINS[0], 0);
        assert!(!real.condemn(&patch.manifest, &header, &flipped(&block.payload, 9)));

        let others = [real.clone(), grounds(&patch, ORIGINS[0], 1), grounds(&patch, STRANGER, 0)];
        for grounds in alterations(&real).into_iter().chain(others) {
            assert!(!grounds.condemn(&patch.manifest, &header, &block.payload));
        }
    }
}
