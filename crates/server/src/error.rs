//! Why a server could not start or go on. Each message says what to do.

use std::path::PathBuf;

use patchswarm_runtime::Code;

/// A failure that ends a server, or one of its releases.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
    #[error(transparent)]
    Http(#[from] patchswarm_monitor::ListenError),
    #[error(transparent)]
    Store(#[from] patchswarm_store::Error),
    #[error(
        "{0} holds files that --follow did not put there, and might delete; give --store a new folder"
    )]
    NotAStore(PathBuf),
    #[error("another patchswarm is using {0}; stop it, or choose another --store")]
    StoreInUse(PathBuf),
    #[error(
        "this release was withdrawn, but the statement is lost here; run `withdraw` on it again"
    )]
    WithdrawalLost,
    #[error(
        "{0} is for another game than this origin serves; give that game's settings to --config"
    )]
    OtherGamesSettings(PathBuf),
}

impl Error {
    /// Its kind, for a program to act on.
    pub fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::Http(error) => error.code(),
            Self::Store(error) => error.code(),
            Self::NotAStore(_) => Code::Conflict,
            Self::StoreInUse(_) => Code::InUse,
            Self::WithdrawalLost => Code::Withdrawn,
            Self::OtherGamesSettings(_) => Code::Usage,
        }
    }
}
