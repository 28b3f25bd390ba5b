//! Why a key cannot be granted, revoked or used. Each message says what to do.

use std::path::PathBuf;

use patchswarm_runtime::Code;
use patchswarm_trust::{PatchId, PeerId};

/// A failure that has to do with a granted or a revoked key.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum KeyError {
    #[error(
        "{0} cannot issue tickets for this patch; use the admission.key that was written with \
         its manifest"
    )]
    NotAnIssuer(PathBuf),
    #[error("{0}")]
    UnfitTicket(&'static str),
    #[error(
        "a granted key may only push without --sealed, promote and roll back; give --publisher-key the key that \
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
        "the revocation of {0} has not ended; run `patchswarm revoke {0}` until it succeeds, or choose another name"
    )]
    StillRevoking(String),
    #[error(
        "the key is revoked, and {channel} gives players nothing, since a granted key has pushed its live release \
         {version}; if you trust that build, run this again with `--keep {patch:.16}`"
    )]
    NotKept { channel: String, version: String, patch: PatchId },
    #[error(
        "{0} is not the id of one of this game's releases; give --keep at least 16 digits of the id that `push` \
         printed, since a thief can choose any version's name"
    )]
    NothingToKeep(String),
    #[error(
        "the game is handed over, but players get no update until the origins' keys that follow from the old key \
         have been replaced: {cause}; to finish, run `patchswarm revoke {arguments}` until it succeeds"
    )]
    HandoverUnfinished { cause: Box<super::Error>, arguments: String },
    #[error(
        "{0} has been replaced as the renewal key, and may have leaked; name a new file with --renewal-key"
    )]
    RetiredRenewer(PathBuf),
    #[error(
        "{} is a key of the game {product:?}, and games must not share it; give --publisher-key a file in a new \
         folder",
        file.display()
    )]
    OfAnotherGame { file: PathBuf, product: String },
    #[error(
        "an origin holds a change of the game's keys that none of your copies has, so nothing was revoked; if you \
         have restored the store, run `patchswarm repair` first; if not, the publisher's key is stolen, so hand \
         the game over with `promote --previous-key` first"
    )]
    KeysOnlyAtAnOrigin,
    #[error(
        "whoever has the game's retired key may be able to work out the key of the origin at {address}; run \
         `patchswarm revoke {source_key}`, and start that origin with the key that it writes"
    )]
    FromARetiredKey { address: String, source_key: PeerId },
    #[error(
        "only a retired key has signed {}, and the ledger lacks what it says; if that is your own change, make it \
         again with the present key and the release's manifest, and otherwise delete that file",
        .0.display()
    )]
    RetiredStatement(PathBuf),
}

impl KeyError {
    /// The error's kind, which is also the command's exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::OnlyGranted | Self::NotAnIssuer(_) => Code::Credentials,
            Self::NotReissued(_)
            | Self::NotKept { .. }
            | Self::OfAnotherGame { .. }
            | Self::FromARetiredKey { .. }
            | Self::RetiredStatement(_)
            | Self::KeysOnlyAtAnOrigin => Code::Conflict,
            Self::HandoverUnfinished { cause, .. } => cause.code(),
            Self::GrantTaken(_)
            | Self::StillRevoking(_)
            | Self::NothingToKeep(_)
            | Self::UsedKey(_)
            | Self::UnfitTicket(_)
            | Self::NoSuchKey(_)
            | Self::RevokingTheOwner
            | Self::StoppedRelease(_)
            | Self::RetiredRenewer(_) => Code::Usage,
        }
    }
}
