//! A page that lists a crowd of culprits by their short ids. It is signed once, and never grows.

use serde::{Deserialize, Serialize};

use super::{LOG_PAGE_LEN, LogId};
use crate::domain::{Kind, Message};
use crate::{Identity, Manifest, ShortIds, Signature, VerifyError};

/// An origin's word that, for each of these ids, it has a proof on disk against a key with that id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortPage {
    /// Whose log it is.
    pub log: LogId,
    /// It takes all of this page's positions, however many ids it has.
    pub page: u32,
    /// The culprits.
    pub culprits: ShortIds,
    /// Covers all of the above.
    pub signature: Signature,
}

impl ShortPage {
    /// Signs `culprits` as this page of a log.
    pub fn issue(
        manifest: &Manifest,
        origin: &Identity,
        (log, page): (LogId, u32),
        culprits: ShortIds,
    ) -> Self {
        let unsigned = Self { log, page, culprits, signature: Signature([0; 64]) };
        Self { signature: origin.sign(&unsigned.message(manifest)), ..unsigned }
    }

    /// Checks the origin's signature.
    pub fn verify(&self, manifest: &Manifest) -> Result<(), VerifyError> {
        manifest.origin_key(self.log.origin)?.verify(&self.message(manifest), &self.signature)
    }

    /// The position in its log at which the next page begins.
    pub fn end(&self) -> u32 {
        self.page.saturating_add(1).saturating_mul(LOG_PAGE_LEN)
    }

    fn message(&self, manifest: &Manifest) -> Message {
        let start = self.log.message(Kind::ShortPage, manifest, self.page);
        start.field(self.culprits.salt).field(&self.culprits.ids)
    }
}
