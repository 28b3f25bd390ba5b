//! The work of auditing blocks that no key has judged. None of it can pass a block.
//!
//! A witness's jobs read slots that may be freed or rewritten meanwhile. That spoils an audit, which is
//! then made again, and nothing else: a proof holds only for the bytes that were signed.

use std::io;

use patchswarm_trust::{Audit, Blend, Conviction, PeerId, Print, Quote, Review};

use super::{Held, Scratch, Store};
use crate::{Arrival, LinkId};

/// The blocks that are audited together: all that wait in a generation, or one signer's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Subject {
    pub(crate) generation: u32,
    pub(crate) signer: Option<PeerId>,
}

/// An audit to be made.
pub(crate) struct Recipe {
    pub(crate) subject: Subject,
    pub(crate) chunk: Option<u32>,
    /// With their random weights.
    pub(crate) blocks: Vec<(Held, [u8; 2])>,
    pub(crate) salt: [u8; 8],
    /// Who is sent it, and whether each says that it holds the generation.
    pub(crate) to: Vec<(LinkId, bool)>,
}

/// A block that is wrong in a quoted column. With no conviction, our copy is not what was signed.
pub(crate) type Refuted = (Arrival, Option<Conviction>);

impl Store {
    pub(super) fn blend(
        &self,
        recipe: &Recipe,
        scratch: &mut Scratch,
    ) -> io::Result<Option<(Audit, Vec<Print>)>> {
        let Some(mut blend) = Blend::new(&self.manifest, recipe.subject.generation, recipe.chunk)
        else {
            return Ok(None);
        };
        for (held, weights) in &recipe.blocks {
            let part = self.part(held, blend.range(), scratch)?;
            blend.add(held.header().coefficients(), part, *weights);
        }
        Ok(Some(blend.audit(recipe.salt)))
    }

    /// An error names the generation, which has rotted.
    pub(super) fn review(&self, audit: &Audit) -> io::Result<Result<Option<Review>, u32>> {
        let review = self.load(audit.generation, |bytes| audit.review(&self.manifest, bytes))?;
        Ok(review.ok_or(audit.generation))
    }

    /// The quote is true, and of these blocks' generation.
    pub(super) fn refute(
        &self,
        quote: &Quote,
        blocks: &[Held],
        scratch: &mut Scratch,
    ) -> io::Result<Vec<Refuted>> {
        let (len, mut refuted) =
            (self.manifest.layout().block_len_of(quote.generation), Vec::new());
        for held in blocks {
            let header = held.header();
            if quote.refutes(header.coefficients(), self.part(held, quote.range(), scratch)?) {
                let payload = self.part(held, 0..len, scratch)?;
                let conviction = quote.convict(&self.manifest, header, payload);
                if conviction.is_some() || !header.covers(payload) {
                    refuted.push((held.arrival(), conviction));
                }
            }
        }
        Ok(refuted)
    }
}
