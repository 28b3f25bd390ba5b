//! Why a ledger cannot be made or accepted, and the limits behind that.

use crate::TermsError;

/// The most bytes in the name of a channel or of a granted key.
pub(super) const NAME_LEN_MAX: usize = 100;
/// The most bytes in a path, a URL or a version's name.
pub(super) const TEXT_LEN_MAX: usize = 2000;
/// A withdrawal is checked against each granted key in turn.
pub(super) const GRANTS_MAX: usize = 32;
/// The most releases in one list of a channel, and the most hints in its file.
pub const LISTED_MAX: usize = 256;

/// Why a ledger, or a channel's file, cannot be made or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum LedgerError {
    #[error("this is not a whole patchswarm ledger or channel; copy it again from the publisher")]
    Malformed,
    #[error("a newer patchswarm has written this file; use that one")]
    Newer,
    #[error(
        "an earlier patchswarm has written this channel; the publisher must run `patchswarm \
         repair` on it once"
    )]
    Earlier,
    #[error("a signature in this ledger does not hold; copy it again from the publisher")]
    Signature,
    #[error(
        "{0:?} cannot be a name; use at most {NAME_LEN_MAX} ASCII letters, digits, dots, dashes \
         and underscores"
    )]
    Name(String),
    #[error("a path, a URL or a version's name must be one line of at most {TEXT_LEN_MAX} bytes")]
    Text,
    #[error(
        "the ledger's file is too large, or has more than {GRANTS_MAX} granted keys, or a channel \
         with more than {LISTED_MAX} releases"
    )]
    TooLong,
    #[error("a rollout must have a next release, and go to at most 100 percent")]
    Rollout,
    #[error("this key has handed the game over, or has been revoked; use the game's present key")]
    StoppedKey,
    #[error("this key neither owns the game nor has been granted the right to change it")]
    NoRight,
    #[error("only the key that owns the game can change its keys, origins or store")]
    NeedsOwner,
    #[error("a game cannot go back to an earlier key, or change its key more than 64 times")]
    Handover,
    #[error("this key cannot renew the channel; use the renewal.key that `promote` wrote")]
    NotTheRenewer,
    #[error("this game has no channel {0:?}; keep the name that `promote` gave the file")]
    NoSuchChannel(String),
    #[error(transparent)]
    Terms(#[from] TermsError),
}

pub(super) fn check_name(name: &str) -> Result<(), LedgerError> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let is_valid = (1..=NAME_LEN_MAX).contains(&name.len()) && name.bytes().all(is_plain);
    is_valid.then_some(()).ok_or_else(|| LedgerError::Name(name.chars().take(200).collect()))
}

/// Text from a ledger is printed on terminals.
pub(super) fn check_text(text: &str) -> Result<(), LedgerError> {
    let is_valid = text.len() <= TEXT_LEN_MAX && !text.contains(char::is_control);
    is_valid.then_some(()).ok_or(LedgerError::Text)
}

pub(super) fn check_count(count: usize, max: usize) -> Result<(), LedgerError> {
    (count <= max).then_some(()).ok_or(LedgerError::TooLong)
}
