//! Why a key cannot be granted, revoked or used. Each message says what to do.

use std::path::PathBuf;

use patchswarm_runtime::Code;
use patchswarm_trust::PeerId;

/// A failure that has to do with a granted or a revoked key.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum KeyError {
    #[error(
        "a granted key may only push with no seal, promote and roll back; give --publisher-key the key that \
         owns the game"
    )]
    OnlyGranted,
    #[error("another key has the name {0}; revoke that one, or choose another name")]
    GrantTaken(String),
    #[error("the key in {} has another job, or has been revoked; give --out a new file", .0.display())]
    UsedKey(PathBuf),
    #[error(
        "{0} is neither a granted key's name nor the id of one of this game's keys; `list` shows them"
    )]
    NoSuchKey(String),
    #[error(
        "a key that has owned the game cannot be revoked; hand over with `promote --previous-key`"
    )]
    RevokingTheOwner,
    #[error(
        "the release {0} names a key that has been revoked; make it again with the present keys"
    )]
    StoppedRelease(String),
    #[error(
        "the key is revoked, but the live release of {0} cannot be signed again from here; make a new release, \
         and promote it there"
    )]
    NotReissued(String),
    #[error(
        "the game is handed over, which has ended the granted key that pushed the live release of {channel}, so \
         players cannot update; to sign it again, run `patchswarm revoke {key}` with the new --publisher-key"
    )]
    GrantEnded { channel: String, key: PeerId },
    #[error(
        "{0} has been replaced as the renewal key, and may have leaked; name a new file with --renewal-key"
    )]
    RetiredRenewer(PathBuf),
}

impl KeyError {
    /// The error's kind, which is also the command's exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::OnlyGranted => Code::Credentials,
            Self::NotReissued(_) | Self::GrantEnded { .. } => Code::Conflict,
            Self::GrantTaken(_)
            | Self::UsedKey(_)
            | Self::NoSuchKey(_)
            | Self::RevokingTheOwner
            | Self::StoppedRelease(_)
            | Self::RetiredRenewer(_) => Code::Usage,
        }
    }
}
