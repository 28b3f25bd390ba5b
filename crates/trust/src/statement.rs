//! What the publisher may say about a patch after publishing it.

mod notice;
mod unlock;

use serde::{Deserialize, Serialize};

use self::notice::NOTICE_LEN_MAX;
pub use self::notice::Notice;
pub use self::unlock::{UnlockKey, Unlocking};
use crate::domain::{Kind, Message};
use crate::{Digest, Identity, PatchId, PeerId, Signature, TermsError};

/// The first bytes of a statement's file.
const FILE_LABEL: &[u8] = b"patchswarm statement 1\n";

/// The byte after the label, if a [`Change::Withdrawal`] comes first.
const WITHDRAWAL_TAG: u8 = 1;

/// The same for [`Change::Servers`].
const SERVERS_TAG: u8 = 0;

/// Each costs a reader a signature's check.
const PER_FILE_MAX: usize = 8;

/// Room for a sentence or two.
const REASON_LEN_MAX: usize = 500;

/// Of the 16 digits in the tag that ends a reason, so many must be right for it to name a patch. Another
/// patch's has that by chance less than once in 10^11.
const TAG_DIGITS_MIN: usize = 12;

/// The publisher's signed word, as it travels. [`Manifest::amended`](crate::Manifest::amended) checks it.
///
/// Of each kind, a peer passes on only the one that [outranks](Self::outranks) all it has seen, so the
/// order in which they arrive, and any replay, make no difference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// What it says.
    pub change: Change,
    /// By the manifest's publisher.
    pub signature: Signature,
}

/// See [`Statement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Replaces the manifest's lists of servers, and those of any lower `serial`.
    Servers {
        /// Higher in each new statement.
        serial: u64,
        /// The `HOST:PORT` of each origin that the manifest lists, and then of spare ones in order.
        origins: Vec<String>,
        /// The URL of each web mirror.
        mirrors: Vec<String>,
    },
    /// Nobody is to fetch or serve the patch any more. Nothing can undo this.
    Withdrawal {
        /// For players to read.
        reason: String,
    },
    /// The patch is not withdrawn. That holds only where a withdrawal would have replaced this, so
    /// no peer keeps it or passes it on.
    Current {
        /// Higher in each new one.
        serial: u64,
        /// The Unix time in milliseconds from which it says nothing, if there is one.
        expires_ms: Option<u64>,
        /// Zeros. Earlier programs named its file here, and no reader looks at it.
        home: Digest,
    },
    /// A [`Notice`], or a kind that only a later program knows. This program passes over those.
    Other {
        /// What the body is.
        kind: u32,
        /// Its fields.
        body: Vec<u8>,
    },
}

/// Why a statement cannot be made or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    /// The bytes are cut short, garbled or something else altogether.
    #[error("this is not a whole patchswarm statement; copy it again from the publisher")]
    Malformed,
    /// It is another key's, or for another patch, or was altered.
    #[error("the statement is not signed by this patch's publisher key, for this patch")]
    Signature,
    /// The reason could not be shown safely.
    #[error("the reason must be one line of at most {REASON_LEN_MAX} bytes")]
    Reason,
    /// A notice would not fit a statement's file.
    #[error("the statement must have at most {NOTICE_LEN_MAX} bytes")]
    TooLong,
    /// The lists of servers are out of range.
    #[error(transparent)]
    Terms(#[from] TermsError),
}

impl Statement {
    /// The most bytes that a valid statement's file can have.
    pub const LEN_MAX: usize = 32 << 10;

    /// Whether this would take the place of the statement that a peer `holds`. It costs little, so
    /// a replay never gets as far as its signature.
    pub fn outranks(&self, holds: Option<&Self>) -> bool {
        // Should the publisher use a number twice, everyone still settles on the same one.
        let rank = |it: &Self| Some((it.change.serial()?, it.signature.0));
        match (&self.change, holds.map(|held| &held.change)) {
            (_, Some(Change::Withdrawal { .. })) => false,
            (Change::Withdrawal { .. }, _) => true,
            _ => rank(self) > holds.and_then(rank),
        }
    }

    /// A file of these statements. A withdrawal must come first.
    pub fn to_file<'a>(statements: impl IntoIterator<Item = &'a Self>) -> Vec<u8> {
        let append = |file, statement| {
            postcard::to_extend(statement, file).expect("a statement is plain data")
        };
        statements.into_iter().fold(FILE_LABEL.to_vec(), append)
    }

    /// Whether these bytes begin as such a file does, and so are not a web server's own page.
    pub fn looks_like_file(bytes: &[u8]) -> bool {
        bytes.starts_with(FILE_LABEL) || (!bytes.is_empty() && FILE_LABEL.starts_with(bytes))
    }

    /// Whether these bytes begin as the file of a withdrawal does, and no amendment's. It proves nothing.
    pub fn begins_as_withdrawal(bytes: &[u8]) -> bool {
        let Some([WITHDRAWAL_TAG, rest @ ..]) = bytes.strip_prefix(FILE_LABEL) else {
            return false;
        };
        // The tags are one bit apart.
        Self::from_file(&[FILE_LABEL, &[SERVERS_TAG], rest].concat()).is_err()
    }

    /// Reads such a file, without checking what it says.
    pub fn from_file(bytes: &[u8]) -> Result<Vec<Self>, StatementError> {
        // Each byte can stand for a whole `String`, so the length bounds what a stranger costs us.
        let body = bytes.strip_prefix(FILE_LABEL).filter(|_| bytes.len() <= Self::LEN_MAX);
        let (mut rest, mut statements) = (body.ok_or(StatementError::Malformed)?, Vec::new());
        while statements.len() < PER_FILE_MAX {
            let Ok((statement, after)) = postcard::take_from_bytes(rest) else { break };
            statements.push(statement);
            rest = after;
            if rest.is_empty() {
                return Ok(statements);
            }
        }
        Err(StatementError::Malformed)
    }

    /// Whether this is, or was before it was damaged, a [withdrawal](Change::withdrawal) of that patch.
    /// It proves nothing.
    pub fn seems_to_withdraw(&self, patch: PatchId) -> bool {
        let Change::Withdrawal { reason } = &self.change else { return false };
        let tag = tag_of(patch);
        let digits = reason.bytes().rev().zip(tag.bytes().rev()).skip(1).take(16);
        digits.filter(|(found, wanted)| found == wanted).count() >= TAG_DIGITS_MIN
    }

    /// Whether its reason ends with the tag of some other patch. That proves nothing either.
    pub fn names_another_than(&self, patch: PatchId) -> bool {
        let tag = tag_of(patch);
        let end =
            self.withdrawal_reason().and_then(|it| it.get(it.len().checked_sub(tag.len())?..));
        end.is_some_and(|it| it != tag && it.starts_with(" [patch "))
    }

    /// Signs a withdrawal of this patch. The `signer` may be its publisher, the game's owner or a granted key.
    pub fn withdrawal(
        patch: PatchId,
        signer: &Identity,
        reason: &str,
    ) -> Result<Self, StatementError> {
        let change = Change::withdrawal(patch, reason);
        let statement = Self { signature: signer.sign(&change.message(patch)), change };
        statement.withdrawal_reason().ok_or(StatementError::Reason)?;
        Ok(statement)
    }

    /// The reason of a withdrawal, for players to read. `None` for any other statement, and for a reason
    /// that could not be shown safely.
    pub fn withdrawal_reason(&self) -> Option<&str> {
        let Change::Withdrawal { reason } = &self.change else { return None };
        (reason.len() <= REASON_LEN_MAX && !reason.contains(char::is_control)).then_some(reason)
    }

    /// The same without the tag that names `patch`.
    pub fn reason_for(&self, patch: PatchId) -> Option<&str> {
        self.withdrawal_reason().map(|it| it.strip_suffix(&tag_of(patch)).unwrap_or(it))
    }

    /// Whether this is a withdrawal of `patch` that `signer` has signed.
    pub fn withdraws(&self, patch: PatchId, signer: PeerId) -> bool {
        self.withdrawal_reason().is_some() && self.verify(patch, signer).is_ok()
    }

    /// Checks it without a manifest, which only a list of servers needs.
    pub fn verify(&self, patch: PatchId, publisher: PeerId) -> Result<(), StatementError> {
        let signed = publisher.verify(&self.change.message(patch), &self.signature);
        signed.map_err(|_| StatementError::Signature)?;
        match &self.change {
            Change::Withdrawal { .. } if self.withdrawal_reason().is_none() => {
                Err(StatementError::Reason)
            }
            Change::Other { body, .. }
                if body.len() > NOTICE_LEN_MAX && self.change.serial().is_some() =>
            {
                Err(StatementError::TooLong)
            }
            _ => Ok(()),
        }
    }
}

/// What ends the reason of a withdrawal. The file has no field for its patch, and the programs in
/// players' hands can read no other format.
fn tag_of(patch: PatchId) -> String {
    format!(" [patch {patch:.16}]")
}

impl Change {
    /// One that names its patch, unless the reason leaves no room for that. So a copy that is damaged
    /// can be told from another patch's.
    pub fn withdrawal(patch: PatchId, reason: &str) -> Self {
        let tagged = Some(format!("{reason}{}", tag_of(patch)));
        let reason =
            tagged.filter(|it| it.len() <= REASON_LEN_MAX).unwrap_or_else(|| reason.into());
        Self::Withdrawal { reason }
    }

    pub(crate) fn message(&self, patch: PatchId) -> Message {
        let change = postcard::to_stdvec(self).expect("a statement is plain data");
        Message::new(Kind::Statement, patch).field(change)
    }
}

#[cfg(test)]
mod tests;
