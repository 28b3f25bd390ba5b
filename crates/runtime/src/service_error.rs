//! How a request to the studio's service can fail.

use serde::{Deserialize, Serialize};

use crate::Code;

/// The body of every refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// A name for programs, such as `token_expired`.
    pub error: String,
    /// What has happened, and what to do.
    pub message: String,
}

/// Why the service has not given what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ServiceError {
    #[error("the game's service refuses: {} ({})", .0.message, .0.error)]
    Refused(Refusal),
    #[error("the game's service at {url} {reason}; try again later")]
    Down { url: String, reason: String },
    #[error("the login or the game's service is slow to answer; try again later")]
    Slow,
    #[error("the game names no service; its studio sets one up with [service] in patchswarm.toml")]
    NotNamed,
    #[error("there is no token: {0}")]
    NoToken(String),
}

impl ServiceError {
    /// Its kind, for a program to act on.
    pub fn code(&self) -> Code {
        if matches!(self, Self::Down { .. } | Self::Slow) {
            Code::Network
        } else {
            Code::Credentials
        }
    }
}
