//! Tags that origins hand out ahead of their key. They are signed, so anyone may forward them.

use patchswarm_coding::{GENERATION_BLOCKS, SourceTagger, Tag};
use serde::{Deserialize, Serialize};

use crate::domain::{Kind, Message};
use crate::manifest::Subject;
use crate::tripwire::{TAGS_LEN, Tripwires};
use crate::{
    ChainId, Identity, Key, KeyRelease, MacKey, Manifest, Signature, SignedHeader, Tagger,
    Tripwire, TripwireTags, VerifyError,
};

/// Names the tags of one generation under one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    /// The key's chain.
    pub chain: ChainId,
    /// The key's place in it.
    pub index: u32,
    /// The generation that is tagged.
    pub generation: u32,
}

/// A page of tags as it travels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagPage {
    /// What the tags are for.
    pub id: PageId,
    /// Each source block's tag, hidden until the key is disclosed.
    pub masked: [Tag; GENERATION_BLOCKS],
    /// Its tags under the key's tripwires, each hidden until that tripwire is disclosed.
    pub tripwires: TripwireTags,
    /// By the chain's origin.
    pub signature: Signature,
}

/// A page that its chain's origin signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page(TagPage, Subject);

/// A key with its tripwires: all that its origin needs to make its pages.
pub struct PageKey {
    key: MacKey,
    tripwires: Tripwires,
}

/// Gathers one page's tags, so that one reading of a generation can serve many keys.
pub struct PageTagger<'a> {
    id: PageId,
    subject: Subject,
    key: &'a PageKey,
    tags: Tagger<'a>,
    tripwire_tags: SourceTagger<'a, TAGS_LEN>,
}

impl PageKey {
    /// Expands a key of one's own chain.
    pub fn new(manifest: &Manifest, key: &Key) -> Self {
        Self::of(manifest, &key.release())
    }

    fn of(manifest: &Manifest, key: &KeyRelease) -> Self {
        Self { key: MacKey::new(manifest, key), tripwires: Tripwires::of(manifest, key) }
    }

    /// Begins a generation's page.
    pub fn tagger(&self, manifest: &Manifest, generation: u32) -> PageTagger<'_> {
        let subject = manifest.subject(generation);
        PageTagger {
            subject,
            id: PageId { chain: self.key.chain(), index: self.key.index(), generation },
            key: self,
            tags: self.key.tagger(subject),
            tripwire_tags: self.tripwires.mac.source_tagger(),
        }
    }
}

impl PageTagger<'_> {
    /// Takes the next piece. All but the last must be multiples of 2 KiB; padding is optional.
    pub fn add(&mut self, piece: &[u8]) {
        self.tags.add(piece);
        self.tripwire_tags.add(piece);
    }

    /// The caller must have checked the very bytes that it added, as for [`TagPage::issue`].
    pub fn sign(self, manifest: &Manifest, origin: &Identity) -> Page {
        let Self { id, subject, key, tags, tripwire_tags } = self;
        let tripwires = key.tripwires.mask(subject, tripwire_tags.finish());
        let page = TagPage { id, masked: tags.finish(), tripwires, signature: Signature([0; 64]) };
        Page(TagPage { signature: origin.sign(&page.message(manifest)), ..page }, subject)
    }
}

impl TagPage {
    /// Tags a generation. The caller must have passed this very buffer through
    /// [`Manifest::matches`], since one rotten bit fails nearly every honest block (design rule 5).
    ///
    /// # Panics
    /// If `bytes` is shorter than the generation's part of the file. Padding is optional.
    pub fn issue(
        manifest: &Manifest,
        origin: &Identity,
        key: &MacKey,
        generation: u32,
        bytes: &[u8],
    ) -> Page {
        let key = PageKey::of(manifest, &key.release);
        let mut tagger = key.tagger(manifest, generation);
        tagger.add(&bytes[..manifest.layout().file_len(generation)]);
        tagger.sign(manifest, origin)
    }

    /// Checks that the origin which the page names signed it, for this patch.
    pub fn verify(self, manifest: &Manifest) -> Result<Page, VerifyError> {
        manifest.check_generation(self.id.generation)?;
        let origin = manifest.origin_key(self.id.chain.origin)?;
        origin.verify(&self.message(manifest), &self.signature)?;
        let subject = manifest.subject(self.id.generation);
        Ok(Page(self, subject))
    }

    fn message(&self, manifest: &Manifest) -> Message {
        Message::new(Kind::TagPage, manifest.swarm())
            .key(self.id.chain, self.id.index)
            .field(manifest.subject(self.id.generation).bytes())
            .field(self.masked.map(|tag| tag.0).as_flattened())
            .field(self.tripwires.as_flattened())
    }
}

impl Page {
    /// What the tags are for.
    pub fn id(&self) -> PageId {
        self.0.id
    }

    /// The page in the form that is forwarded.
    pub fn signed(&self) -> &TagPage {
        &self.0
    }
}

impl Tripwire {
    /// Whether this payload is wrong for the header, by a page that is for both it and this tripwire.
    /// A no means nothing, since the tag is short and the tripwire may have been public.
    ///
    /// # Panics
    /// If the payload has a length that no block of this patch could have.
    pub fn fails(&self, page: &Page, header: &SignedHeader, payload: &[u8]) -> bool {
        let (release, generation) = (self.release(), header.generation());
        let expected = || self.expected(page.1, &page.0.tripwires, header.coefficients());
        page.id() == PageId { chain: release.chain, index: release.index, generation }
            && self.tag(payload) != expected()
    }
}

impl MacKey {
    /// The tags of the source blocks of the page's generation, if the page is for this key.
    pub fn unmask(&self, page: &Page) -> Option<[Tag; GENERATION_BLOCKS]> {
        let id = page.id();
        ((id.chain, id.index) == (self.chain(), self.index()))
            .then(|| self.unmasked(page.1, page.signed().masked))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ORIGINS, Patch, STRANGER, alterations, identity};

    fn page(patch: &Patch, signer: u8) -> Page {
        let key = patch.chain(3, 0).key(2).expand(&patch.manifest);
        TagPage::issue(&patch.manifest, &identity(signer), &key, 0, &patch.generation(0))
    }

    #[test]
    fn a_forwarder_cannot_pollute_or_relabel_a_page() {
        let patch = Patch::typical();
        let page = page(&patch, ORIGINS[0]);
        for altered in alterations(page.signed()) {
            assert!(altered.verify(&patch.manifest).is_err());
        }
        assert_eq!(
            page.signed().clone().verify(&patch.twin().manifest),
            Err(VerifyError::Signature)
        );
        assert_eq!(page.signed().clone().verify(&patch.manifest), Ok(page));
    }

    #[test]
    fn only_the_origin_that_a_chain_names_can_sign_its_pages() {
        let patch = Patch::typical();
        for signer in [ORIGINS[1], STRANGER] {
            let page = page(&patch, signer).signed().clone();
            assert_eq!(page.verify(&patch.manifest), Err(VerifyError::Signature));
        }
    }
}
