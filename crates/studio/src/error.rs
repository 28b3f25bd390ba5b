//! Why a studio's command failed. Each message says what to do.

use patchswarm_runtime::Code;
use patchswarm_trust::LedgerError;

/// A failure of one of the studio's commands.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
    #[error(transparent)]
    Store(#[from] patchswarm_store::Error),
    #[error(transparent)]
    Named(#[from] crate::named::NamedError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("other commands kept changing the ledger for five minutes; run this again")]
    Contended,
    #[error("{0}; the change may have been made, and making it again does no harm")]
    InDoubt(Box<Error>),
    #[error(
        "this game has no ledger to renew; run `patchswarm repair` with the publisher's key first"
    )]
    NothingToRenew,
    #[error(
        "no one copy of the ledger has all that the others and the origins have, so nothing was renewed; \
         run `patchswarm repair` with the publisher's key"
    )]
    NeedsRepair,
    #[error(transparent)]
    Update(#[from] patchswarm_update::Error),
    #[error(transparent)]
    Statement(#[from] patchswarm_trust::StatementError),
}

impl Error {
    /// The error's kind, which is also the command's exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::Store(error) => error.code(),
            Self::Named(error) => error.code(),
            Self::Ledger(error) => ledger_code(error),
            Self::InDoubt(error) => error.code(),
            Self::Contended | Self::NeedsRepair => Code::Conflict,
            Self::NothingToRenew => Code::Manifest,
            Self::Update(error) => error.code(),
            Self::Statement(_) => Code::Usage,
        }
    }
}

fn ledger_code(error: &LedgerError) -> Code {
    use LedgerError as E;

    match error {
        E::Malformed | E::Newer | E::Earlier | E::Signature => Code::Manifest,
        E::StoppedKey | E::NoRight | E::NeedsOwner | E::NotTheRenewer => Code::Credentials,
        _ => Code::Usage,
    }
}
