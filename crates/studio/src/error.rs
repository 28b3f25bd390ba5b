//! Why a studio's command failed. Each message says what to do.

use patchswarm_runtime::Code;

/// A failure of one of the studio's commands.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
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
            Self::Update(error) => error.code(),
            Self::Statement(_) => Code::Usage,
        }
    }
}
