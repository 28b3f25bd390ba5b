//! One request, its redirects and its answer. Whatever a server sends, they take bounded time.

use std::ops::{Deref, Range};
use std::time::Duration;

use reqwest::header::{
    ACCEPT_ENCODING, CONNECTION, CONTENT_RANGE, ETAG, HeaderValue, LAST_MODIFIED, LOCATION, RANGE,
};
use reqwest::{Client, Response, StatusCode, Url, Version};
use tokio::time::{Instant, timeout};

use crate::FetchError;

/// A server must answer within this long, and then send [`TRICKLE_BYTES`] in each such time.
const STALL: Duration = Duration::from_secs(10);
const TRICKLE_BYTES: usize = 16 << 10;

/// About what a server sends to open a connection with TLS, most of it certificates.
const TLS_HANDSHAKE: usize = 4_500;

/// More are taken for a loop.
const REDIRECTS_MAX: usize = 10;

/// A response whose server must keep sending.
pub(crate) struct Body {
    response: Response,
    /// The URL that answered, with its login.
    pub(crate) url: Url,
    /// What is left of the time for the next [`TRICKLE_BYTES`], and how many of them have come.
    patience: Duration,
    recent_bytes: usize,
}

impl Body {
    pub(crate) async fn get(
        client: &Client,
        url: &Url,
        range: Option<&Range<u64>>,
    ) -> Result<Self, FetchError> {
        let answer = timeout(STALL, follow(client, url.clone(), range)).await;
        let (response, url) = answer.map_err(|_| FetchError::Stalled)??;
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => {
                Ok(Self { response, url, patience: STALL, recent_bytes: 0 })
            }
            status => Err(FetchError::Status(status)),
        }
    }

    /// About how many bytes came before the body: the lines of the head, and two packets' headers.
    pub(crate) fn head_len(&self) -> usize {
        let headers = self.response.headers().iter();
        32 + 2 * 72
            + headers.map(|(name, value)| name.as_str().len() + value.len() + 4).sum::<usize>()
    }

    /// The same for another request like it, if that needs a new connection.
    pub(crate) fn connection_len(&self) -> usize {
        3 * 72 + if self.url.scheme() == "https" { TLS_HANDSHAKE } else { 0 }
    }

    /// For a range: the whole file's length, and what else the server says of its version.
    pub(crate) fn version(&self) -> Option<(u64, [Option<HeaderValue>; 2])> {
        let header = |name| self.response.headers().get(name).cloned();
        let len = header(CONTENT_RANGE)?.to_str().ok()?.rsplit_once('/')?.1.parse().ok()?;
        Some((len, [ETAG, LAST_MODIFIED].map(header)))
    }

    pub(crate) fn is_range(&self) -> bool {
        self.response.status() == StatusCode::PARTIAL_CONTENT
    }

    /// Whether its connection can serve another request once `len` bytes are read.
    pub(crate) fn keeps_connection(&self, len: u64) -> bool {
        let said = self.response.headers().get(CONNECTION).map(|it| it.as_bytes());
        self.response.version() == Version::HTTP_11
            && !said.is_some_and(|said| said.eq_ignore_ascii_case(b"close"))
            && self.response.content_length().is_none_or(|whole| whole <= len)
    }

    /// What comes next. `None` is the end.
    pub(crate) async fn read(
        &mut self,
    ) -> Result<Option<impl Deref<Target = [u8]> + use<>>, FetchError> {
        let began = Instant::now();
        let chunk = timeout(self.patience, self.response.chunk()).await;
        let chunk = chunk.map_err(|_| FetchError::Stalled)?.map_err(|_| FetchError::Truncated)?;
        let chunk = chunk.filter(|chunk| !chunk.is_empty());
        self.patience = self.patience.saturating_sub(began.elapsed());
        self.recent_bytes += chunk.as_ref().map_or(0, |chunk| chunk.len());
        if self.recent_bytes >= TRICKLE_BYTES {
            (self.patience, self.recent_bytes) = (STALL, 0);
        }
        Ok(chunk)
    }
}

/// The library would follow redirects too, but would log in to a proxy only for the first request.
async fn follow(
    client: &Client,
    mut url: Url,
    range: Option<&Range<u64>>,
) -> Result<(Response, Url), FetchError> {
    for _ in 0..=REDIRECTS_MAX {
        crate::proxy::check(&url)?;
        // A range of a compressed copy would be of no use.
        let mut request = client.get(url.clone()).header(ACCEPT_ENCODING, "identity");
        if let Some(range) = range {
            request = request.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        let response = request.send().await?;
        if !matches!(response.status().as_u16(), 301..=303 | 307 | 308) {
            return Ok((response, url));
        }
        let location = response.headers().get(LOCATION).map(|it| it.as_bytes());
        url = redirected(&url, location.and_then(|it| str::from_utf8(it).ok()))?;
    }
    Err(FetchError::Redirect("too many times"))
}

fn redirected(from: &Url, location: Option<&str>) -> Result<Url, FetchError> {
    let to = location.and_then(|location| from.join(location).ok());
    let mut to = to.ok_or(FetchError::Redirect("to no proper URL"))?;
    // Whoever is on the path could change a manifest, or hide a withdrawal.
    if to.scheme() != "https" && to.scheme() != from.scheme() {
        let name = from.path().rsplit('/').next().unwrap_or_default();
        return Err(match to.as_str().contains(name) {
            true => FetchError::Redirect("to a scheme that is not secure"),
            false => FetchError::SentElsewhere,
        });
    }
    // A login is for one site only. Joining drops it whenever the location names a host.
    if to.origin() == from.origin() && to.username().is_empty() {
        to.set_username(from.username()).and(to.set_password(from.password())).ok();
    }
    to.set_fragment(from.fragment());
    Ok(to)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redirect_keeps_a_login_within_its_site_and_never_leaves_https() {
        let from = Url::parse("https://me:pw@a/b").unwrap();
        let to = |location| redirected(&from, Some(location)).ok().map(String::from);
        for same in ["/c", "//a/c", "https://a:443/c"] {
            assert_eq!(to(same).unwrap(), "https://me:pw@a/c");
        }
        assert_eq!(to("//other/c").unwrap(), "https://other/c");
        assert_eq!(to("https://a:1/c").unwrap(), "https://a:1/c");
        assert_eq!([to("http://a/c"), to("http:c"), to("file:///c")], [None, None, None]);
    }
}
