//! What a block failed under, so that anyone can repeat the check without holding the patch.

use patchswarm_coding::Tag;
use serde::{Deserialize, Serialize};

use crate::{KeyRelease, Manifest, SignedHeader, TagPage, TripwireRelease};

/// An origin's tags for a generation, and the disclosed key or tripwire that unmasks them.
///
/// A good block passes under all true grounds, so nobody has any against it. They justify asking
/// for a proof, and no more: the origin's tags could be wrong (design rule 5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// It names the key.
    pub page: TagPage,
    /// What the block failed under.
    pub secret: Disclosed,
}

/// What unmasks some of a page's tags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disclosed {
    /// The key that the page names.
    Key([u8; 32]),
    /// One of that key's tripwires.
    Tripwire(TripwireRelease),
}

impl Grounds {
    /// Whether the page and the key are an origin's, and the signed `payload` fails under them.
    /// Freshness does not matter, since knowing a key never helps to make a good block fail.
    pub fn condemn(&self, manifest: &Manifest, header: &SignedHeader, payload: &[u8]) -> bool {
        let id = self.page.id;
        let fails = || {
            let page = self.page.clone().verify(manifest).ok()?;
            let secret = match &self.secret {
                Disclosed::Key(secret) => *secret,
                Disclosed::Tripwire(release) => {
                    return Some(release.verify(manifest).ok()?.fails(&page, header, payload));
                }
            };
            let release = KeyRelease { chain: id.chain, index: id.index, secret };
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

    /// Under key `index`, and under each of its tripwires.
    fn grounds(patch: &Patch, signer: u8, index: u32, generation: u32) -> [Grounds; 4] {
        let (key, bytes) = (patch.chain(3, 0).key(index), patch.generation(generation));
        let (manifest, signer) = (&patch.manifest, identity(signer));
        let page = TagPage::issue(manifest, &signer, &key.expand(manifest), generation, &bytes);
        let tripwire = |number| Disclosed::Tripwire(key.tripwire(manifest, &signer, number));
        [Disclosed::Key(key.release().secret), tripwire(0), tripwire(1), tripwire(2)]
            .map(|secret| Grounds { page: page.signed().clone(), secret })
    }

    #[test]
    fn one_wrong_bit_is_grounds() {
        let patch = Patch::typical();
        let (good, _) = patch.good_block(2, 0);
        let (bad, header) = patch.sign(2, good.coefficients, &flipped(&good.payload, 9));
        for grounds in grounds(&patch, ORIGINS[0], 2, 2) {
            assert!(grounds.condemn(&patch.manifest, &header, &bad.payload));
        }
    }

    #[test]
    fn there_are_none_against_a_good_block() {
        let patch = Patch::typical();
        let (block, header) = patch.good_block(0, 0);
        let mut all = Vec::new();
        for real in grounds(&patch, ORIGINS[0], 2, 0) {
            assert!(!real.condemn(&patch.manifest, &header, &flipped(&block.payload, 9)));
            let of_next_key = grounds(&patch, ORIGINS[0], 3, 0);
            all.extend(of_next_key.map(|it| Grounds { page: real.page.clone(), ..it }));
            all.extend(alterations(&real).into_iter().chain([real]));
        }
        all.extend([grounds(&patch, ORIGINS[0], 2, 1), grounds(&patch, STRANGER, 2, 0)].concat());
        for grounds in all {
            assert!(!grounds.condemn(&patch.manifest, &header, &block.payload));
        }
    }
}
