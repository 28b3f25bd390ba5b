//! One request and its redirects. Whatever a server sends, they take bounded time.

use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use hyper::header::{
    ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CACHE_CONTROL, IF_NONE_MATCH, LOCATION, PRAGMA,
    PROXY_AUTHORIZATION, RANGE, USER_AGENT,
};
use hyper::http::request::Builder;
use percent_encoding::percent_decode_str;
use tokio::time::timeout;
use url::{Position, Url};

use super::Client;
use super::connector::{AGENT, Http};
use crate::body::{Body, Response, STALL};
use crate::caches::{Caches, Doubts, Novelty};
use crate::proxy::reads_requests;
use crate::{FetchError, Miss};

/// More are taken for a loop.
const REDIRECTS_MAX: usize = 10;

/// The name of the random number in a query.
const BYPASS: &str = "fresh";

/// What to ask a server for.
#[derive(Clone)]
pub(super) struct Request {
    pub(super) url: Url,
    pub(super) range: Option<Range<u64>>,
    pub(super) caches: Caches,
    /// What the answers to it, and to its clones, have shown of caches.
    pub(super) doubts: Doubts,
    /// How long the answer may take to begin.
    pub(super) wait: Duration,
}

impl Request {
    pub(super) fn new(url: Url, wait: Duration) -> Self {
        Self { url, range: None, caches: Caches::MayAnswer, doubts: Doubts::default(), wait }
    }
}

impl Client {
    /// Waits until the answer has [begun](Body::begin). It comes into a [`buffer`](crate::Throttle::buffer) of that size.
    pub(super) async fn send(
        &self,
        request: &Request,
        buffer: Option<usize>,
    ) -> Result<Body, FetchError> {
        let begin = async {
            let (response, url) = self.follow(&self.pools.with_buffer(buffer), request).await?;
            match response.status() {
                // A proxy that has changed the headers may say 203 for 200.
                StatusCode::OK
                | StatusCode::NON_AUTHORITATIVE_INFORMATION
                | StatusCode::PARTIAL_CONTENT => Body::begin(response, url).await,
                status => Err(self.busy.note(&url, status, response.headers())),
            }
        };
        timeout(request.wait, begin).await.map_err(|_| FetchError::Stalled)?
    }

    async fn follow(&self, http: &Http, request: &Request) -> Result<(Response, Url), FetchError> {
        let (mut url, mut may_be_signed) = (request.url.clone(), false);
        for _ in 0..=REDIRECTS_MAX {
            let response = self.hop(http, &url, request, may_be_signed).await?;
            if !matches!(response.status().as_u16(), 301..=303 | 307 | 308) {
                return Ok((response, url));
            }
            let location = response.headers().get(LOCATION).map(|it| it.as_bytes());
            let mut next = redirected(&url, location.and_then(|it| str::from_utf8(it).ok()))?;
            if let Caches::Bypassed(number, _) = request.caches {
                remove_from_query(&mut next, &format!("{BYPASS}={number:x}"));
                // The server strips queries, which is one way to refuse ours.
                if next == url {
                    return Err(FetchError::Status(StatusCode::FORBIDDEN));
                }
            }
            may_be_signed = next.query().is_some() && next.query() != request.url.query();
            url = next;
        }
        Err(FetchError::Redirect("too many times"))
    }

    /// One request. If a signed link refuses our addition to its query, it is asked without that.
    async fn hop(
        &self,
        http: &Http,
        url: &Url,
        request: &Request,
        may_be_signed: bool,
    ) -> Result<Response, FetchError> {
        let proxy = self.proxies.intercept(url)?.filter(|it| reads_requests(it, url));
        self.busy.check(url)?;
        let get = async |novelty| {
            let mut get = Self::prepare(url, request, novelty);
            if let Some(login) = proxy.as_ref().and_then(|it| it.basic_auth()) {
                get = get.header(PROXY_AUTHORIZATION, login);
            }
            let get = get.body(<_>::default()).map_err(|it| self.certificates.explain(&it))?;
            http.request(get).await.map_err(|error| self.certificates.explain(&error))
        };
        let is_bypass = matches!(request.caches, Caches::Bypassed(..));
        let mut novelty = if is_bypass { Novelty::Unique } else { Novelty::Common };
        let mut response = get(novelty).await?;
        let is_refused = FetchError::Status(response.status()).miss() == Miss::Refused;
        if is_bypass && may_be_signed && is_refused {
            novelty = Novelty::JustSigned;
            response = get(novelty).await?;
        }
        request.doubts.note(response.headers(), novelty);
        Ok(response)
    }

    fn prepare(url: &Url, request: &Request, novelty: Novelty) -> Builder {
        let mut sent = url.clone();
        if let (Caches::Bypassed(number, _), Novelty::Unique) = (&request.caches, novelty) {
            sent.query_pairs_mut().append_pair(BYPASS, &format!("{number:x}"));
        }
        let (scheme, rest) = (sent.scheme(), &sent[Position::BeforeHost..Position::AfterQuery]);
        let mut get = hyper::Request::get(format!("{scheme}://{rest}"));
        if !url.username().is_empty() || url.password().is_some() {
            let login = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            let login = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&login)));
            get = get.header(AUTHORIZATION, format!("Basic {login}"));
        }
        // A range of a compressed copy would be of no use.
        get =
            get.header(ACCEPT_ENCODING, "identity").header(ACCEPT, "*/*").header(USER_AGENT, AGENT);
        if let Some(range) = &request.range {
            get = get.header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        // Two files may have one tag.
        if let Caches::Bypassed(_, Some((tagged, tag))) = &request.caches
            && (tagged.origin(), tagged.path()) == (url.origin(), url.path())
        {
            get = get.header(IF_NONE_MATCH, tag);
        }
        match request.caches {
            Caches::MayAnswer => get,
            _ => get.header(CACHE_CONTROL, "no-cache").header(PRAGMA, "no-cache"),
        }
    }
}

/// Goes on waiting after it has told.
pub(super) async fn tell_if_slow<T>(answer: impl Future<Output = T>, tell: impl FnOnce()) -> T {
    let mut answer = std::pin::pin!(answer);
    if let Ok(answer) = timeout(STALL, &mut answer).await {
        return answer;
    }
    tell();
    answer.await
}

/// A redirect may pass our own addition on. The other pairs keep their spelling, which may be signed.
fn remove_from_query(url: &mut Url, pair: &str) {
    let rest =
        url.query().map(|it| Vec::from_iter(it.split('&').filter(|it| *it != pair)).join("&"));
    url.set_query(rest.as_deref().filter(|it| !it.is_empty()));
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
