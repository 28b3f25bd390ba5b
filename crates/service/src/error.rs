//! Why the service, or a seeder's enrolment, cannot start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use patchswarm_runtime::Code;

/// Why `serve` has failed, or an operator's command.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error(transparent)]
    Runtime(#[from] patchswarm_runtime::Error),
    #[error(transparent)]
    Store(#[from] patchswarm_store::Error),
    #[error(transparent)]
    Server(#[from] patchswarm_server::Error),
    #[error(
        "{} has no [service]; docs/reference.md says how to add one, and a plain origin needs --key",
        .0.display()
    )]
    NoService(PathBuf),
    #[error(
        "tokens travel only by TLS; give --tls-cert and --tls-key, or, behind a proxy on this machine that does \
         the TLS, a loopback address with --api"
    )]
    NoTls,
    #[error(
        "the URLs under [service] have different ports; say where this server listens with --api"
    )]
    WhichPort,
    #[error("cannot listen on {address}: {reason}; choose another address with --api")]
    Listen { address: SocketAddr, reason: io::Error },
    #[error("{} cannot be used for TLS: {reason}", path.display())]
    Certificate { path: PathBuf, reason: String },
    #[error("the token in {} is easily guessed; use 16 or more random characters", .0.display())]
    WeakToken(PathBuf),
    #[error("{name} in the records is damaged, or a later patchswarm's: {reason}")]
    DamagedRecord { name: String, reason: String },
    #[error(
        "{0} has no `rules`; mount it, or copy that file there from a backup or from `service/` in a server's state, \
         or begin new records with `patchswarm init`"
    )]
    NoRecords(String),
    #[error("other servers keep changing {0} in the records; try again")]
    Contended(String),
    #[error("they do not answer in time")]
    RecordsSlow,
    #[error("the service has sent something that this patchswarm cannot use: {0}")]
    OddReply(&'static str),
}

impl Error {
    pub(crate) fn system(error: io::Error) -> Self {
        patchswarm_runtime::Error::System(error).into()
    }

    /// The program's exit code for this error.
    pub fn code(&self) -> Code {
        match self {
            Self::Runtime(error) => error.code(),
            Self::Store(error) => error.code(),
            Self::Server(error) => error.code(),
            Self::NoService(_) | Self::NoTls | Self::WhichPort => Code::Usage,
            Self::Listen { .. } | Self::Contended(_) | Self::RecordsSlow | Self::OddReply(_) => {
                Code::Network
            }
            Self::Certificate { .. } | Self::WeakToken(_) => Code::Credentials,
            Self::DamagedRecord { .. } => Code::Conflict,
            Self::NoRecords(_) => Code::System,
        }
    }
}
