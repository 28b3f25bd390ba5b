//! How a request can fail.

use std::time::Duration;

use hyper::StatusCode;

/// Why a fetch failed. Each message completes a sentence about the server.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum FetchError {
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    #[error("is not a proper URL: {0}")]
    Url(#[from] patchswarm_trust::UrlError),
    #[error("cannot be reached, since the proxy in {variable} cannot be used: {why}")]
    UnusableProxy { variable: String, why: String },
    #[error("is not reached by HTTPS, so no token is sent there")]
    Insecure,
    #[error("answered {0}")]
    Status(StatusCode),
    #[error("answered {0} some time ago, and a cache on the way still repeats that")]
    CachedAbsence(StatusCode),
    #[error("answered {status}, and asks to be left alone for {:.0} s", wait.as_secs_f64())]
    Busy { status: StatusCode, wait: Duration },
    #[error("redirects {0}")]
    Redirect(&'static str),
    #[error("redirects to another page, by a scheme that is not secure")]
    SentElsewhere,
    #[error(
        "sent something else in place of the file, as a network does that wants you to sign in \
         with a browser first"
    )]
    Page,
    #[error("sent the file in an encoding that is unknown or damaged: {0:?}")]
    Encoding(String),
    #[error("ignores requests for a range of bytes")]
    IgnoresRanges,
    #[error("sent another range of bytes than was asked for")]
    OtherRange,
    #[error("has a file of {0} bytes, where the manifest has one of {1}")]
    OtherLength(u64, u64),
    #[error("has stopped sending, or a cache or a scanning proxy on the way holds its answer back")]
    Slow,
    #[error("stopped sending")]
    Stalled,
    #[error("sent less than was asked for")]
    Truncated,
    #[error("sent more than such a file can hold")]
    TooLong,
    #[error("sent bytes that do not match the manifest")]
    Wrong,
}

/// What a failed fetch shows about the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// The server says that it has no such file: 404 or 410.
    Absent,
    /// It will not say, or give it. Buckets answer so for a missing file, and so do firewalls and
    /// signed links for one that exists.
    Refused,
    /// Something came that is not the whole file: a portal's or the site's own page, or a cut body.
    Garbled,
    /// The server was not reached, or is not able to answer now.
    NoAnswer,
}

impl FetchError {
    /// What this shows about the file.
    pub fn miss(&self) -> Miss {
        match self {
            Self::Status(status) => match status.as_u16() {
                404 | 410 => Miss::Absent,
                // A proxy that wants a login has not even asked the server.
                407 | 408 | 425 | 429 => Miss::NoAnswer,
                400..500 => Miss::Refused,
                511 | ..400 => Miss::Garbled,
                _ => Miss::NoAnswer,
            },
            Self::CachedAbsence(_) => Miss::Absent,
            Self::SentElsewhere
            | Self::Page
            | Self::Encoding(_)
            | Self::IgnoresRanges
            | Self::OtherRange
            | Self::OtherLength(..)
            | Self::Truncated
            | Self::TooLong
            | Self::Wrong => Miss::Garbled,
            Self::Unreachable(_)
            | Self::Url(_)
            | Self::UnusableProxy { .. }
            | Self::Insecure
            | Self::Busy { .. }
            | Self::Redirect(_)
            | Self::Slow
            | Self::Stalled => Miss::NoAnswer,
        }
    }

    /// Whether the same request may well succeed in a moment.
    pub(crate) fn may_pass(&self) -> bool {
        let is_lasting = matches!(
            self,
            Self::Url(_)
                | Self::UnusableProxy { .. }
                | Self::Redirect(_)
                | Self::IgnoresRanges
                | Self::OtherLength(..)
                | Self::TooLong
        );
        let is_lasting =
            is_lasting || matches!(self, Self::Status(status) if status.as_u16() < 400);
        !is_lasting && matches!(self.miss(), Miss::Garbled | Miss::NoAnswer)
    }
}
