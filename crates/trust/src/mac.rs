//! Keys for the linear MAC: an origin's, for one interval, and a peer's own.

use std::fmt;
use std::sync::Arc;

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, LinearMac, SourceTagger, Tag};
use rand::CryptoRng;

use crate::domain::Derive;
use crate::ids::random_bytes;
use crate::manifest::Subject;
use crate::{ChainId, Key, KeyRelease, Layout, Manifest};

/// A chain's key, expanded so that it can tag blocks and unmask pages.
pub struct MacKey {
    pub(crate) release: KeyRelease,
    secrets: Secrets,
}

/// A key that a peer never discloses, with which it catches its own rot before signing
/// (design rule 9).
///
/// Within a generation the tag is linear in the coefficients and the payload together, so the
/// tag of a mix is the same mix of the tags. A change to either, or to the generation, shows.
#[derive(Clone)]
pub struct PrivateMac(Arc<Secrets>, Layout);

impl Key {
    /// Derives the MAC's matrices and the key to the masks.
    pub fn expand(&self, manifest: &Manifest) -> MacKey {
        MacKey::new(manifest, &self.release())
    }
}

/// Gathers a generation's source tags under one key, so that one reading can serve many keys.
pub struct Tagger<'a> {
    secrets: &'a Secrets,
    subject: Subject,
    tagger: SourceTagger<'a>,
}

impl MacKey {
    pub(crate) fn new(manifest: &Manifest, key: &KeyRelease) -> Self {
        let KeyRelease { chain, index, secret } = key;
        let material: [&[u8]; _] =
            [&manifest.swarm().0, &[chain.origin], &chain.anchor, &index.to_le_bytes(), secret];
        Self { release: key.clone(), secrets: Secrets::derive(manifest.layout(), &material) }
    }

    /// The chain that the key is from.
    pub fn chain(&self) -> ChainId {
        self.release.chain
    }

    /// The key's place in its chain.
    pub fn index(&self) -> u32 {
        self.release.index
    }

    /// The MAC of a payload. A good block's is its coefficients' mix of the unmasked tags.
    ///
    /// # Panics
    /// If the payload has a length that no block of this patch could have.
    pub fn tag(&self, block: &[u8]) -> Tag {
        self.secrets.mac.tag(block)
    }

    pub(crate) fn unmasked(
        &self,
        subject: Subject,
        tags: [Tag; GENERATION_BLOCKS],
    ) -> [Tag; GENERATION_BLOCKS] {
        self.secrets.toggle_masks(subject, tags)
    }

    pub(crate) fn tagger(&self, subject: Subject) -> Tagger<'_> {
        self.secrets.tagger(subject)
    }
}

impl PrivateMac {
    /// Draws a new key.
    pub fn new(manifest: &Manifest, rng: &mut impl CryptoRng) -> Self {
        let secrets = Secrets::derive(manifest.layout(), &[&random_bytes(rng)]);
        Self(Arc::new(secrets), manifest.layout().clone())
    }

    /// The same key, for a [catalogue](crate::Catalogue) that has grown.
    pub fn extended_to(&self, manifest: &Manifest) -> Self {
        Self(self.0.clone(), manifest.layout().clone())
    }

    /// The tag of a block.
    ///
    /// # Panics
    /// If the payload has a length that no block of this patch could have.
    pub fn tag(&self, generation: u32, coefficients: &Coefficients, payload: &[u8]) -> Tag {
        self.0.mac.tag(payload)
            ^ Tag::combine(coefficients, &self.0.masks(Subject::Generation(generation)))
    }

    /// The tags of a generation's source blocks, each with its unit vector for coefficients.
    ///
    /// # Panics
    /// If `bytes` is shorter than the generation's part of the file. Padding is optional.
    pub fn source_tags(&self, generation: u32, bytes: &[u8]) -> [Tag; GENERATION_BLOCKS] {
        self.0.masked_tags(
            generation,
            &self.1.pad(generation, bytes).expect("the caller has the whole generation"),
        )
    }

    /// For the same tags, from a generation that comes in pieces.
    pub fn tagger(&self, generation: u32) -> Tagger<'_> {
        self.0.tagger(Subject::Generation(generation))
    }

    /// The same tags if the generation matches `manifest`, without holding it. Each piece is
    /// tagged and hashed from one reading; see [`Manifest::matches_in_pieces`].
    ///
    /// # Panics
    /// If `buffer` is shorter than the generation, and not a multiple of 2 KiB.
    pub fn source_tags_in_pieces<E>(
        &self,
        manifest: &Manifest,
        generation: u32,
        buffer: &mut [u8],
        mut read: impl FnMut(u64, &mut [u8]) -> Result<(), E>,
    ) -> Result<Option<[Tag; GENERATION_BLOCKS]>, E> {
        let mut tagger = self.tagger(generation);
        let read = |offset, piece: &mut [u8]| read(offset, piece).map(|()| tagger.add(piece));
        let matches = manifest.matches_in_pieces(generation, buffer, read)?;
        Ok(matches.then(|| tagger.finish()))
    }
}

impl Tagger<'_> {
    /// Takes the next piece. All but the last must be multiples of 2 KiB; padding is optional.
    pub fn add(&mut self, piece: &[u8]) {
        self.tagger.add(piece);
    }

    /// The masked tags.
    pub fn finish(self) -> [Tag; GENERATION_BLOCKS] {
        self.secrets.toggle_masks(self.subject, self.tagger.finish())
    }
}

impl fmt::Debug for MacKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MacKey({}, {})", self.chain(), self.index())
    }
}

impl fmt::Debug for PrivateMac {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PrivateMac").finish_non_exhaustive()
    }
}

struct Secrets {
    mac: LinearMac,
    mask_key: [u8; 32],
}

impl Secrets {
    fn derive(layout: &Layout, material: &[&[u8]]) -> Self {
        let (mut a, mut m) = (Derive::MacA.stream(material), Derive::MacM.stream(material));
        let mac = LinearMac::new(layout.block_len(), |out| a.fill(out), |out| m.fill(out));
        Self { mac, mask_key: Derive::MaskKey.hash(material) }
    }

    fn tagger(&self, subject: Subject) -> Tagger<'_> {
        Tagger { secrets: self, subject, tagger: self.mac.source_tagger() }
    }

    /// One mask for each source block of each generation (design rule 3). Any nine bare tags are
    /// linearly dependent, and the same mix of their blocks is an error that the MAC cannot see.
    fn masks(&self, subject: Subject) -> [Tag; GENERATION_BLOCKS] {
        let mut masks = [[0; 8]; GENERATION_BLOCKS];
        blake3::Hasher::new_keyed(&self.mask_key)
            .update(&subject.bytes())
            .finalize_xof()
            .fill(masks.as_flattened_mut());
        masks.map(Tag)
    }

    fn toggle_masks(
        &self,
        subject: Subject,
        tags: [Tag; GENERATION_BLOCKS],
    ) -> [Tag; GENERATION_BLOCKS] {
        let masks = self.masks(subject);
        std::array::from_fn(|source| tags[source] ^ masks[source])
    }

    fn masked_tags(&self, generation: u32, padded: &[u8]) -> [Tag; GENERATION_BLOCKS] {
        self.toggle_masks(Subject::Generation(generation), self.mac.source_tags(padded))
    }
}

#[cfg(test)]
mod tests;
