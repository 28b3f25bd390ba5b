//! Why a command failed, and the exit code that tells a launcher so.

use std::path::PathBuf;

use patchswarm_runtime::{Code, Error};
use patchswarm_trust::ProofError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error(transparent)]
    Runtime(#[from] Error),
    #[error(transparent)]
    Update(#[from] patchswarm_update::Error),
    #[error(transparent)]
    Studio(#[from] patchswarm_studio::Error),
    #[error(
        "{install} differs from the release at {paths} of its paths; `patchswarm update` repairs it"
    )]
    Differs { install: PathBuf, paths: usize },
    #[error("{install} {problem}; `patchswarm update` makes it ready")]
    NotReady { install: PathBuf, problem: String },
    #[error("{path} convicts nobody: {reason}")]
    Proof { path: PathBuf, reason: ProofError },
    #[error(transparent)]
    Http(#[from] patchswarm_monitor::ListenError),
    #[error(transparent)]
    Server(#[from] patchswarm_server::Error),
    #[error(transparent)]
    Service(#[from] patchswarm_service::Error),
    #[error("no URL can be made of the origin {0}; give its service's with --service")]
    NoServiceUrl(String),
    #[error("stopped before the patch was saved; run the same command again to resume")]
    Unfinished,
    #[error("stopped before the patch was saved, and deleted the unfinished download as asked")]
    Cancelled,
    #[error(
        "--web-confirms is no longer taken, since a stale copy on the web could let a withdrawn release in; \
         leave it out, and name a store with `patchswarm init --direct` if players are to update while no \
         origin answers"
    )]
    WebConfirms,
}

impl Failure {
    /// Launchers rely on these numbers, which docs/reference.md lists.
    pub(crate) fn exit_code(&self) -> u8 {
        self.code() as u8
    }

    pub(crate) fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::Http(error) => error.code(),
            Self::Server(error) => error.code(),
            Self::Service(error) => error.code(),
            Self::Update(error) => error.code(),
            Self::Studio(error) => error.code(),
            Self::Differs { .. } | Self::NotReady { .. } => Code::Conflict,
            Self::Unfinished | Self::Cancelled => Code::Stopped,
            Self::WebConfirms | Self::NoServiceUrl(_) => Code::Usage,
            Self::Proof { .. } => Code::BadProof,
        }
    }
}
