//! The requests. Whatever a server sends, they take bounded time and memory.

mod call;
mod connector;
mod generation;
mod piece;
mod request;
mod small;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::sync::OnceCell;
use tokio::time::Instant;

pub use self::call::{Call, Reply};
use self::request::{Request, tell_if_slow};
pub use self::small::{SmallFile, Wanted};
use crate::body::Body;
use crate::certificates::Certificates;
use crate::proxy::Proxies;
use crate::retry::BusySites;
use crate::throttle::Prepaid;
use crate::{FetchError, Throttle};

/// A client may last for only one fetch, so this belongs to the process.
static BUSY_SITES: LazyLock<BusySites> = LazyLock::new(BusySites::default);

/// Fetches from web servers. It uses the system's certificates, and the proxy that the system or
/// `http_proxy`, `https_proxy`, `all_proxy` and `no_proxy` name. Clones share their connections. All clients
/// share what servers have said in `Retry-After`.
#[derive(Clone, Debug)]
pub struct Client {
    pools: Arc<connector::Pools>,
    proxies: Arc<Proxies>,
    certificates: Arc<Certificates>,
    busy: &'static BusySites,
}

/// A [`Client`] that is made at its first use, since most players never need one. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LazyClient(Arc<OnceCell<Client>>);

/// How a request within the user's limits has fared.
struct Asked {
    answer: Result<Body, FetchError>,
    /// As many bytes were asked for.
    prepaid: Prepaid,
    took: Duration,
}

impl Client {
    /// Reads the system's certificates, so it may block for a moment.
    pub fn new() -> Result<Self, FetchError> {
        Self::through(Proxies::from_environment())
    }

    /// The same, but it uses no proxy, whatever the environment says.
    pub fn direct() -> Result<Self, FetchError> {
        Self::through(Proxies::none())
    }

    fn through(proxies: Proxies) -> Result<Self, FetchError> {
        let (proxies, (tls, certificates)) = (Arc::new(proxies), Certificates::load());
        let pools = Arc::new(connector::Pools::new(proxies.clone(), tls.into()));
        Ok(Self { pools, proxies, certificates: Arc::new(certificates), busy: &BUSY_SITES })
    }

    /// Asks for as much of the start of the request's range as the limit allows at once.
    async fn ask(&self, request: &Request, throttle: &Throttle, is_slow: impl FnOnce()) -> Asked {
        let (url, wanted) = (&request.url, request.range.clone().unwrap_or_default());
        if let Err(error) = self.busy.check(url) {
            return Asked { answer: Err(error), prepaid: Prepaid::default(), took: Duration::ZERO };
        }
        throttle.uplink.request(url.as_str()).await;
        let prepaid = throttle.prepay(wanted.end - wanted.start).await;
        let range = request.range.as_ref().map(|it| it.start..it.start + prepaid.bytes);
        let began = Instant::now();
        let slice = Request { range, ..request.clone() };
        let answer = tell_if_slow(self.send(&slice, throttle.buffer()), is_slow).await;
        let took = began.elapsed();
        let answered_at = answer.as_ref().map_or(url, |body| &body.url).clone();
        let is_kept =
            answer.as_ref().is_ok_and(|body| body.keeps_connection(wanted.end - wanted.start));
        if answered_at != *url {
            throttle.uplink.request(answered_at.as_str()).await;
        }
        if !is_kept {
            throttle.uplink.connection(answered_at.as_str()).await;
        }
        if let Ok(body) = &answer {
            let connection_len = if is_kept { 0 } else { body.connection_len() };
            throttle.count_overhead(body.head_len() + connection_len);
        }
        Asked { answer, prepaid, took }
    }
}

impl LazyClient {
    /// Makes it, if this is the first use.
    pub async fn get(&self) -> Result<&Client, FetchError> {
        let make = || async {
            let made = tokio::task::spawn_blocking(Client::new).await;
            made.unwrap_or_else(|error| Err(FetchError::Unreachable(error.to_string())))
        };
        self.0.get_or_try_init(make).await
    }
}
