//! How a request can fail.

use std::error::Error as _;

use reqwest::StatusCode;

/// Why a fetch failed. Each message completes a sentence about the server.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum FetchError {
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    #[error(
        "cannot be reached: the proxy in ALL_PROXY, HTTP_PROXY or HTTPS_PROXY must be a URL that \
         begins with http://, https://, socks4://, socks4a://, socks5:// or socks5h://"
    )]
    UnusableProxy,
    #[error("answered {0}")]
    Status(StatusCode),
    #[error("redirects {0}")]
    Redirect(&'static str),
    #[error("redirects to another page, by a scheme that is not secure")]
    SentElsewhere,
    #[error("ignores requests for a range of bytes")]
    IgnoresRanges,
    #[error("stopped sending")]
    Stalled,
    #[error("sent less than was asked for")]
    Truncated,
    #[error("sent more than such a file can hold")]
    TooLong,
    #[error("sent bytes that do not match the manifest")]
    Wrong,
}

impl FetchError {
    /// Whether the server has said that it has no such file. Storage buckets say 403 for that, and
    /// some sites send a long page, or redirect to one by plain
    /// HTTP. A proxy that wants a login has not even asked the server.
    pub fn means_absent(&self) -> bool {
        match self {
            Self::Status(
                StatusCode::REQUEST_TIMEOUT
                | StatusCode::TOO_MANY_REQUESTS
                | StatusCode::PROXY_AUTHENTICATION_REQUIRED,
            ) => false,
            Self::Status(status) => !status.is_server_error(),
            other => matches!(other, Self::TooLong | Self::SentElsewhere),
        }
    }

    /// Whether the same request may well succeed in a moment.
    pub(crate) fn may_pass(&self) -> bool {
        !self.means_absent()
            && !matches!(self, Self::Redirect(_) | Self::IgnoresRanges | Self::UnusableProxy)
    }
}

impl From<reqwest::Error> for FetchError {
    /// The outer errors only repeat the URL. The innermost says what happened.
    fn from(error: reqwest::Error) -> Self {
        let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
        Self::Unreachable(cause.map_or_else(|| error.to_string(), ToString::to_string))
    }
}
