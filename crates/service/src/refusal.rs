//! Why a request gets no answer.

use hyper::StatusCode;
use patchswarm_runtime::service::{BUSY, RATE_LIMITED};

/// docs/reference.md lists the names, on which launchers may rely.
#[derive(Debug, PartialEq)]
pub(crate) struct Refusal {
    pub(crate) status: StatusCode,
    pub(crate) name: &'static str,
    pub(crate) message: String,
}

impl Refusal {
    pub(crate) fn new(status: StatusCode, name: &'static str, message: impl Into<String>) -> Self {
        Self { status, name, message: message.into() }
    }

    pub(crate) fn bad_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    /// The caller has not shown who it is.
    pub(crate) fn unknown(name: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, name, message)
    }

    /// It has, and may not have this.
    pub(crate) fn forbidden(name: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::FORBIDDEN, name, message)
    }

    /// It may try again, here or at another server.
    pub(crate) fn unavailable(name: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, name, message)
    }

    /// The cause is in the log, since it names the studio's bucket.
    pub(crate) fn records_down() -> Self {
        Self::unavailable("records_down", "the studio's records are out of reach just now")
    }

    pub(crate) fn busy() -> Self {
        Self::unavailable(BUSY, "many players are asking for tickets just now")
    }

    pub(crate) fn rate_limited() -> Self {
        Self::new(
            StatusCode::TOO_MANY_REQUESTS,
            RATE_LIMITED,
            "too many requests have come at once",
        )
    }
}
