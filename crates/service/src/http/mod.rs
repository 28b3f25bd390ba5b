//! An HTTP server for the open internet, whose connections and memory no caller can multiply.

mod tls;

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use patchswarm_net::Descriptors;
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub use self::tls::Certificate;
pub(crate) use self::tls::Tls;
use crate::lock;
use crate::refusal::Refusal;

/// Ten seconds of a launch's arrivals, at 100 KB each at most. Further callers wait in the system's queue.
const CONNECTIONS_MAX: usize = 4096;

/// A request may need a second descriptor, to call a seeder or for the records.
const DESCRIPTORS_OF_A_CONNECTION: usize = 2;

/// So that one host cannot take them all.
const CONNECTIONS_OF_ONE_MAX: usize = 256;

/// For the handshake, for a request's head, and for its body, each.
const STEP_MAX: Duration = Duration::from_secs(5);

/// A connection serves one request, and ends after this long whatever it is doing.
const CONNECTION_LIFE: Duration = Duration::from_secs(30);

/// Room for a token that is well over its limit, so that its sender is told so in words.
const HEAD_LEN_MAX: usize = 64 << 10;
const BODY_LEN_MAX: usize = 32 << 10;

/// How long a caller that is turned away for now is asked to wait.
const RETRY_AFTER_S: u16 = 2;

/// After a failure to accept, such as running out of descriptors, which would otherwise spin.
const REST: Duration = Duration::from_millis(100);

/// A whole request.
pub(crate) struct Request {
    pub(crate) head: Parts,
    pub(crate) body: Bytes,
    pub(crate) caller: IpAddr,
}

pub(crate) trait Answer: Send + Sync + 'static {
    fn answer(
        self: Arc<Self>,
        request: Request,
    ) -> impl Future<Output = Result<Value, Refusal>> + Send;
}

/// The descriptors for the connections. The origin's relay is given those that are left, so this must come first.
pub(crate) struct Room(Descriptors);

/// One of a host's open connections.
struct Place {
    counts: Arc<Mutex<HashMap<IpAddr, usize>>>,
    host: IpAddr,
}

/// What limits are counted by. One IPv6 customer has a whole /64.
pub(crate) fn host_of(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

/// With no `tls`, the listener is on loopback behind a proxy, whose `X-Forwarded-For` is believed.
pub(crate) async fn serve(
    listener: TcpListener,
    tls: Option<Arc<Tls>>,
    room: Room,
    api: Arc<impl Answer>,
) {
    let (free, counts) = (Arc::new(Semaphore::new(room.connections())), Arc::default());
    while let Ok(permit) = free.clone().acquire_owned().await {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(REST).await;
            continue;
        };
        let (api, from) = (api.clone(), from.ip().to_canonical());
        stream.set_nodelay(true).ok();
        let Some(tls) = &tls else {
            tokio::spawn(async move { (converse(stream, from, true, api).await, permit) });
            continue;
        };
        let (acceptor, Some(place)) = (tls.acceptor(), Place::take(&counts, host_of(from))) else {
            continue;
        };
        tokio::spawn(async move {
            if let Ok(Ok(stream)) = timeout(STEP_MAX, acceptor.accept(stream)).await {
                converse(stream, from, false, api).await;
            }
            drop((place, permit));
        });
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    from: IpAddr,
    is_proxied: bool,
    api: Arc<impl Answer>,
) {
    let respond = |request| {
        let api = api.clone();
        async move {
            let answer = async { api.answer(read(request, from, is_proxied).await?).await };
            Ok::<_, Infallible>(response_to(answer.await))
        }
    };
    let mut http = http1::Builder::new();
    http.keep_alive(false)
        .timer(TokioTimer::new())
        .header_read_timeout(STEP_MAX)
        .max_buf_size(HEAD_LEN_MAX);
    let connection = http.serve_connection(TokioIo::new(stream), service_fn(respond));
    if let Ok(Err(error)) = timeout(CONNECTION_LIFE, connection).await {
        tracing::debug!(%error, "a request to the service failed");
    }
}

async fn read(
    request: hyper::Request<Incoming>,
    from: IpAddr,
    is_proxied: bool,
) -> Result<Request, Refusal> {
    let (head, body) = request.into_parts();
    let body = match timeout(STEP_MAX, Limited::new(body, BODY_LEN_MAX).collect()).await {
        Ok(Ok(body)) => body.to_bytes(),
        Ok(Err(error)) if error.is::<LengthLimitError>() => {
            return Err(Refusal::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                "body_too_long",
                "a body has at most 32 KiB",
            ));
        }
        _ => {
            return Err(Refusal::new(
                StatusCode::REQUEST_TIMEOUT,
                "body_cut_short",
                "the body has not come whole",
            ));
        }
    };
    // The proxy's own entry is the last.
    let forwarded =
        head.headers.get_all("x-forwarded-for").iter().next_back().filter(|_| is_proxied);
    let forwarded = forwarded.and_then(|it| last_forwarded(it.to_str().ok()?));
    Ok(Request { caller: forwarded.map_or(from, |it| it.to_canonical()), head, body })
}

/// Some proxies add the caller's port, or brackets.
fn last_forwarded(header: &str) -> Option<IpAddr> {
    let entry = header.rsplit(',').next()?.trim();
    let with_port = entry.parse::<SocketAddr>().map(|it| it.ip());
    with_port.or_else(|_| entry.trim_matches(['[', ']']).parse()).ok()
}

fn response_to(answer: Result<Value, Refusal>) -> Response<Full<Bytes>> {
    let (status, body) = match answer {
        Ok(body) => (StatusCode::OK, body),
        Err(it) => (it.status, json!({ "error": it.name, "message": it.message })),
    };
    let mut response = Response::new(Full::from(format!("{body}\n")));
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    match status {
        StatusCode::UNAUTHORIZED => {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
        }
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            headers.insert(header::RETRY_AFTER, RETRY_AFTER_S.into())
        }
        _ => None,
    };
    response
}

impl Room {
    pub(crate) fn reserve() -> Self {
        Self(Descriptors::reserve(CONNECTIONS_MAX * DESCRIPTORS_OF_A_CONNECTION))
    }

    pub(crate) fn connections(&self) -> usize {
        (self.0.count() / DESCRIPTORS_OF_A_CONNECTION).max(1)
    }
}

impl Place {
    fn take(counts: &Arc<Mutex<HashMap<IpAddr, usize>>>, host: IpAddr) -> Option<Self> {
        let mut all = lock(counts);
        let count = all.entry(host).or_default();
        (*count < CONNECTIONS_OF_ONE_MAX).then(|| {
            *count += 1;
            Self { counts: counts.clone(), host }
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut all = lock(&self.counts);
        if *all.entry(self.host).and_modify(|it| *it -= 1).or_default() == 0 {
            all.remove(&self.host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxy_may_name_the_caller_with_its_port() {
        for (header, caller) in [
            ("10.0.0.1, 192.0.2.7", "192.0.2.7"),
            ("10.0.0.1,192.0.2.7:50123", "192.0.2.7"),
            ("2001:db8::7", "2001:db8::7"),
            ("[2001:db8::7]", "2001:db8::7"),
            ("[2001:db8::7]:50123", "2001:db8::7"),
            ("192.0.2.7, unknown", ""),
        ] {
            assert_eq!(last_forwarded(header), caller.parse().ok());
        }
    }
}
