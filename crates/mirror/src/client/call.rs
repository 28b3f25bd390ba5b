//! One request that carries a secret, to a service and not for a file.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT};
use tokio::time::timeout;
use url::{Host, Url};

use super::Client;
use super::connector::AGENT;
use crate::FetchError;

/// What to send. No redirect is followed, so the secret goes nowhere else.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    /// Such as `POST`.
    pub method: &'a str,
    /// It must be HTTPS, unless it is on this machine.
    pub url: &'a str,
    /// The `Authorization` header.
    pub authorization: Option<&'a str>,
    /// JSON, or nothing.
    pub body: &'a [u8],
    /// The most bytes in the reply.
    pub len_max: usize,
    /// The time for the whole exchange.
    pub within: Duration,
}

/// A server's answer, whatever its status.
#[derive(Debug)]
pub struct Reply {
    /// HTTP's status.
    pub status: u16,
    /// How long the server asks to be left alone.
    pub retry_after: Option<Duration>,
    /// The whole body.
    pub body: Bytes,
}

impl Client {
    /// Sends the call once.
    pub async fn call(&self, call: Call<'_>) -> Result<Reply, FetchError> {
        let url = Url::parse(call.url).map_err(|it| FetchError::Unreachable(it.to_string()))?;
        let is_local = match url.host() {
            Some(Host::Ipv4(ip)) => ip.is_loopback(),
            Some(Host::Ipv6(ip)) => ip.is_loopback(),
            host => host == Some(Host::Domain("localhost")),
        };
        if url.scheme() != "https" && !(is_local && self.proxies.intercept(&url)?.is_none()) {
            return Err(FetchError::Insecure);
        }
        let mut request = hyper::Request::builder().method(call.method).uri(url.as_str());
        if let Some(secret) = call.authorization {
            request = request.header(AUTHORIZATION, secret);
        }
        let request = request
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, AGENT)
            .body(Full::new(Bytes::copy_from_slice(call.body)))
            .map_err(|it| self.certificates.explain(&it))?;
        let exchange = async {
            let response = self.pools.with_buffer(None).request(request).await;
            let (head, body) = response.map_err(|it| self.certificates.explain(&it))?.into_parts();
            let body = Limited::new(body, call.len_max).collect().await;
            let seconds =
                head.headers.get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
            Ok(Reply {
                status: head.status.as_u16(),
                retry_after: seconds.map(Duration::from_secs),
                body: body.map_err(|it| self.certificates.explain(&*it))?.to_bytes(),
            })
        };
        timeout(call.within, exchange).await.map_err(|_| FetchError::Stalled)?
    }
}
