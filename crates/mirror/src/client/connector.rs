//! Opens connections to web servers, directly or through a proxy. TLS to the server is put on top, in the same way
//! for every route.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::Uri;
use hyper::header::{HeaderMap, HeaderValue, USER_AGENT};
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::proxy::{SocksV4, SocksV5, Tunnel};
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::client::proxy::matcher::Intercept;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::ClientConfig;
use tokio::net::{TcpStream, lookup_host};
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, service_fn};
use url::Url;

use crate::body::STALL;
use crate::proxy::{Proxies, reads_requests};

pub(super) const AGENT: &str = concat!("patchswarm/", env!("CARGO_PKG_VERSION"));

/// A kept connection is probed so often, so that a NAT does not forget it, and is given up after so long a silence.
const PROBE_EVERY: Duration = Duration::from_secs(15);
const PROBES_MAX: u32 = 3;

/// It speaks HTTP/1.1 alone. HTTP/2 would put every range on one TCP connection, which a lossy path slows more.
pub(super) type Http = Client<Connector, Full<Bytes>>;
type Connector = BoxCloneSyncService<Uri, MaybeHttpsStream<Route>, BoxError>;

#[derive(Clone)]
struct Router {
    tcp: HttpConnector,
    /// For a proxy that is itself reached by HTTPS.
    tls: Arc<ClientConfig>,
    proxies: Arc<Proxies>,
}

/// A connection that leads to the server, or to a proxy that passes each request on.
pub(super) struct Route {
    stream: MaybeHttpsStream<TokioIo<TcpStream>>,
    ends_at_proxy: bool,
}

/// A pool of connections for each size of receive buffer. `None` leaves that to the system.
#[derive(Debug)]
pub(super) struct Pools {
    proxies: Arc<Proxies>,
    tls: Arc<ClientConfig>,
    by_buffer: Mutex<BTreeMap<Option<usize>, Http>>,
}

impl Pools {
    pub(super) fn new(proxies: Arc<Proxies>, tls: Arc<ClientConfig>) -> Self {
        Self { proxies, tls, by_buffer: Mutex::default() }
    }

    pub(super) fn with_buffer(&self, buffer: Option<usize>) -> Http {
        let make = || http(self.proxies.clone(), self.tls.clone(), buffer);
        let mut pools = self.by_buffer.lock().unwrap_or_else(PoisonError::into_inner);
        pools.entry(buffer).or_insert_with(make).clone()
    }
}

fn http(proxies: Arc<Proxies>, tls: Arc<ClientConfig>, buffer: Option<usize>) -> Http {
    let mut tcp = HttpConnector::new();
    tcp.set_recv_buffer_size(buffer);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    // It is shared among a name's addresses, so that a dead one leaves time for the next.
    tcp.set_connect_timeout(Some(STALL));
    tcp.set_keepalive(Some(PROBE_EVERY));
    tcp.set_keepalive_interval(Some(PROBE_EVERY));
    tcp.set_keepalive_retries(Some(PROBES_MAX));
    #[cfg(target_os = "linux")]
    tcp.set_tcp_user_timeout(Some(2 * PROBE_EVERY));
    let router = Router { tcp, tls: tls.clone(), proxies };
    let secured = HttpsConnector::from((service_fn(move |site| router.clone().open(site)), tls));
    let connector = Connector::new(Timeout::new(secured, STALL));
    Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector)
}

impl Router {
    async fn open(mut self, site: Uri) -> Result<Route, BoxError> {
        let url = Url::parse(&site.to_string())?;
        let proxy = self.proxies.intercept(&url)?;
        let ends_at_proxy = proxy.as_ref().is_some_and(|it| reads_requests(it, &url));
        let mut to_proxy = HttpsConnector::from((self.tcp.clone(), self.tls));
        let stream = match proxy {
            None => self.tcp.call(site).await?.into(),
            Some(proxy) if ends_at_proxy => to_proxy.call(proxy.uri().clone()).await?,
            Some(proxy) if matches!(proxy.uri().scheme_str(), Some("http" | "https")) => {
                let agent = HeaderMap::from_iter([(USER_AGENT, HeaderValue::from_static(AGENT))]);
                let mut tunnel = Tunnel::new(proxy.uri().clone(), to_proxy).with_headers(agent);
                if let Some(login) = proxy.basic_auth() {
                    tunnel = tunnel.with_auth(login.clone());
                }
                tunnel.call(site).await?
            }
            Some(proxy) => through_socks(&proxy, self.tcp, &url).await?.into(),
        };
        Ok(Route { stream, ends_at_proxy })
    }
}

async fn through_socks(
    proxy: &Intercept,
    tcp: HttpConnector,
    url: &Url,
) -> Result<TokioIo<TcpStream>, BoxError> {
    let (kind, address) = (proxy.uri().scheme_str().unwrap_or_default(), proxy.uri().clone());
    let (host, port) = url.host_str().zip(url.port_or_known_default()).ok_or("it has no host")?;
    let mut target = format!("{host}:{port}");
    // The other two kinds leave the name to the proxy.
    if ["socks4", "socks5"].contains(&kind) {
        let found = lookup_host(target).await?.find(|it| it.is_ipv4() || kind == "socks5");
        target = found.ok_or("it has no address that the proxy can call")?.to_string();
    }
    let target: Uri = format!("{}://{target}", url.scheme()).parse()?;
    if kind.starts_with("socks4") {
        return Ok(SocksV4::new(address, tcp).call(target).await?);
    }
    if let Some((user, password)) = proxy.raw_auth() {
        let socks = SocksV5::new(address.clone(), tcp.clone());
        match socks.with_auth(user.into(), password.into()).call(target.clone()).await {
            // The proxy takes no login at all. The library offers one method a call, and hides its errors' type.
            Err(error) if error.to_string().contains("authentication") => {}
            stream => return Ok(stream?),
        }
    }
    Ok(SocksV5::new(address, tcp).call(target).await?)
}

impl Connection for Route {
    fn connected(&self) -> Connected {
        self.stream.connected().proxy(self.ends_at_proxy)
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl Read for Route {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, to: ReadBufCursor) -> Polled<()> {
        Pin::new(&mut self.stream).poll_read(cx, to)
    }
}

impl Write for Route {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
