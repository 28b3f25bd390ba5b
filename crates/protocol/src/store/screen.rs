//! Trying held blocks against a tripwire.
//!
//! Nothing here can make a [`super::Checked`], and its result has no way to say that a block is good.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use patchswarm_trust::{Page, Tripwire};

use super::check::signed_copy;
use super::{Finding, Held, Scratch, Store};

/// Blocks of one generation, with its page for this tripwire.
pub(crate) struct Screening {
    pub(crate) tripwire: Arc<Tripwire>,
    pub(crate) page: Page,
    pub(crate) blocks: Vec<Held>,
}

/// All that a tripwire can say about a block.
pub(super) enum Screened {
    Nothing,
    /// The tags disagree. Here is the payload that was signed.
    Tripped(Bytes),
    /// What we read back is not what was signed: our fault, not the signer's.
    Rotted,
}

impl From<Screened> for Finding {
    fn from(screened: Screened) -> Self {
        match screened {
            Screened::Nothing => Self::Undecided,
            Screened::Tripped(payload) => Self::Failed(payload),
            Screened::Rotted => Self::Rotted,
        }
    }
}

impl Store {
    pub(super) fn trip(
        &self,
        (tripwire, page): (&Tripwire, &Page),
        held: &Held,
        scratch: &mut Scratch,
    ) -> io::Result<Screened> {
        let (header, payload) = (held.header(), self.payload(held, scratch)?);
        Ok(match tripwire.fails(page, header, payload) {
            true => signed_copy(header, payload).map_or(Screened::Rotted, Screened::Tripped),
            false => Screened::Nothing,
        })
    }
}
