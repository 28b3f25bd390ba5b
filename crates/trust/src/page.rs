//! Tags that origins hand out ahead of their key. They are signed, so anyone may forward them.

use patchswarm_coding::{GENERATION_BLOCKS, Tag};
use serde::{Deserialize, Serialize};

use crate::domain::{Kind, Message};
use crate::{ChainId, Identity, MacKey, Manifest, Signature, VerifyError};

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
    /// By the chain's origin.
    pub signature: Signature,
}

/// A page that its chain's origin signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page(TagPage);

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
        Self::sign(manifest, origin, key, generation, key.masked_tags(generation, bytes))
    }

    /// Like [`issue`](Self::issue), with the tags from [`MacKey::tagger`].
    pub fn sign(
        manifest: &Manifest,
        origin: &Identity,
        key: &MacKey,
        generation: u32,
        masked: [Tag; GENERATION_BLOCKS],
    ) -> Page {
        let id = PageId { chain: key.chain(), index: key.index(), generation };
        Page(Self { id, masked, signature: origin.sign(&message(manifest, id, &masked)) })
    }

    /// Checks that the origin which the page names signed it, for this patch.
    pub fn verify(self, manifest: &Manifest) -> Result<Page, VerifyError> {
        manifest.check_generation(self.id.generation)?;
        let origin = manifest.origin_key(self.id.chain.origin)?;
        origin.verify(&message(manifest, self.id, &self.masked), &self.signature)?;
        Ok(Page(self))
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

fn message(manifest: &Manifest, id: PageId, masked: &[Tag; GENERATION_BLOCKS]) -> Message {
    Message::new(Kind::TagPage, manifest.id())
        .key(id.chain, id.index)
        .field(id.generation.to_le_bytes())
        .field(masked.map(|tag| tag.0).as_flattened())
}

impl MacKey {
    /// The tags of the source blocks of the page's generation, if the page is for this key.
    pub fn unmask(&self, page: &Page) -> Option<[Tag; GENERATION_BLOCKS]> {
        let id = page.id();
        ((id.chain, id.index) == (self.chain(), self.index()))
            .then(|| self.unmasked(id.generation, page.signed().masked))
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
