//! The requests. Whatever a server sends, they take bounded time and memory.

mod small;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use patchswarm_trust::{Generation, Manifest, WebUrl};
use reqwest::redirect::Policy;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::sync::{OnceCell, RwLock};
use tokio::time::{Instant, sleep};

pub use self::small::{SmallFile, Wanted};
use crate::body::{Body, STALL};
use crate::ranges::{self, Piece};
use crate::request::Request;
use crate::retry::BusySites;
use crate::throttle::Prepaid;
use crate::{FetchError, Throttle};

/// A generation may hold thousands of small files, and each costs a round trip.
const PIECES_AT_ONCE: usize = 4;

/// A request for one of them is repeated after this pause, and then after twice as long each time,
/// until it has been failing for [`RETRY_FOR`].
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const RETRY_FOR: Duration = Duration::from_secs(5);

/// Fetches from web servers. It uses the system's certificates, and the proxy that the system or
/// `HTTP_PROXY`, `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY` name. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    pub(crate) busy: Arc<BusySites>,
}

/// A [`Client`] that is made at its first use, since most players never need one. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LazyClient(Arc<OnceCell<Client>>);

/// What [`Client::generation`] brings.
pub struct Delivery {
    /// It matches the manifest.
    pub generation: Generation,
    /// The first failure that was mended by asking again.
    pub setback: Option<FetchError>,
}

/// How the pieces of one generation have fared so far.
#[derive(Default)]
struct Fortunes {
    has_any_come: AtomicBool,
    setback: OnceLock<FetchError>,
    /// After a setback the requests take turns, since the server may limit our connections.
    turn: RwLock<()>,
}

impl Client {
    /// Reads the system's certificates, so it may block for a moment.
    pub fn new() -> Result<Self, FetchError> {
        Self::from_builder(reqwest::Client::builder())
    }

    /// The same, but it uses no proxy, whatever the environment says.
    pub fn direct() -> Result<Self, FetchError> {
        Self::from_builder(reqwest::Client::builder().no_proxy())
    }

    fn from_builder(builder: reqwest::ClientBuilder) -> Result<Self, FetchError> {
        let agent = concat!("patchswarm/", env!("CARGO_PKG_VERSION"));
        let builder = builder.user_agent(agent).redirect(Policy::none());
        // HTTP/2 would put every range on one TCP connection, which a lossy path slows more.
        Ok(Self {
            http: builder.tls_backend_preconfigured(tls()).http1_only().build()?,
            busy: Arc::default(),
        })
    }

    /// Fetches a generation from the mirror at `url`, and checks it against the manifest.
    pub async fn generation(
        &self,
        manifest: &Manifest,
        url: &str,
        generation: u32,
        throttle: &Throttle,
    ) -> Result<Delivery, FetchError> {
        let (layout, fortunes) = (manifest.layout(), Fortunes::default());
        let mut bytes = Vec::with_capacity(layout.padded_len(generation));
        bytes.resize(layout.file_len(generation), 0);
        let (mut rest, mut fetches) = (&mut bytes[..], Vec::new());
        for piece in ranges::pieces(manifest, &WebUrl::parse(url)?, generation) {
            let place = rest.split_off_mut(..(piece.range.end - piece.range.start) as usize);
            fetches.push((piece, place.expect("the pieces make up the generation")));
        }
        let has_company = fetches.len() > 1;
        // Boxed, since the compiler cannot otherwise tell that the whole may go to another thread.
        let mut ended = stream::iter(fetches)
            .map(|(piece, place)| self.insist(piece, place, throttle, has_company, &fortunes))
            .buffer_unordered(PIECES_AT_ONCE)
            .boxed();
        while ended.next().await.transpose()?.is_some() {}
        drop(ended);
        let manifest = manifest.clone();
        let check = move || Generation::check(&manifest, generation, bytes);
        let checked = tokio::task::spawn_blocking(check).await.ok().flatten();
        let setback = fortunes.setback.into_inner();
        Ok(Delivery { generation: checked.ok_or(FetchError::Wrong)?, setback })
    }

    /// Once some pieces or slices have come, one failure must not throw them away: of a thousand
    /// requests, one nearly always fails.
    async fn insist(
        &self,
        piece: Piece,
        place: &mut [u8],
        throttle: &Throttle,
        has_company: bool,
        fortunes: &Fortunes,
    ) -> Result<(), FetchError> {
        let (mut pause, mut first_failure, mut done) = (RETRY_PAUSE, None, 0);
        loop {
            let is_alone = !has_company || fortunes.setback.get().is_some();
            let turn = match is_alone {
                true => (Some(fortunes.turn.write().await), None),
                false => (None, Some(fortunes.turn.read().await)),
            };
            let done_before = done;
            let Err(error) = self.fill(&piece, place, &mut done, throttle).await else { break };
            drop(turn);
            if done > done_before {
                (pause, first_failure) = (RETRY_PAUSE, None);
                fortunes.has_any_come.store(true, Relaxed);
            }
            let is_hopeless = is_alone
                && (first_failure.get_or_insert_with(Instant::now).elapsed() >= RETRY_FOR
                    || !fortunes.has_any_come.load(Relaxed));
            if is_hopeless || !error.may_pass() {
                return Err(error);
            }
            fortunes.setback.get_or_init(|| error);
            sleep(pause).await;
            pause *= 2;
        }
        fortunes.has_any_come.store(true, Relaxed);
        Ok(())
    }

    /// Goes on from `done`, which counts the bytes of the slices that have come whole.
    async fn fill(
        &self,
        Piece { url: own, range }: &Piece,
        place: &mut [u8],
        done: &mut usize,
        throttle: &Throttle,
    ) -> Result<(), FetchError> {
        let mut url = own.clone();
        while *done < place.len() {
            let rest = Some(range.start + *done as u64..range.end);
            let request = Request { url: url.clone(), range: rest, is_fresh: false, wait: STALL };
            let asked = self.ask(&request, throttle).await;
            // The link that we were redirected to may have expired, and some hosts say so with a page.
            let is_refused = match &asked {
                Ok((body, _)) => !body.is_range(),
                Err(error) => !error.may_pass(),
            };
            if url != *own && is_refused {
                url = own.clone();
                continue;
            }
            let (mut body, mut prepaid) = asked?;
            let span = match body.is_range() {
                true => *done..*done + prepaid.bytes as usize,
                false if range.start == 0 => 0..place.len(),
                false => return Err(FetchError::IgnoresRanges),
            };
            // A whole file that is cut short has overwritten the slices before it.
            *done = span.start;
            let mut slice = &mut place[span.clone()];
            while !slice.is_empty() {
                let chunk = body.read(slice.len()).await?.ok_or(FetchError::Truncated)?;
                let (filled, rest) = slice.split_at_mut(chunk.len().min(slice.len()));
                filled.copy_from_slice(&chunk[..filled.len()]);
                slice = rest;
                throttle.pass(chunk.len(), &mut prepaid).await;
            }
            (*done, url) = (span.end, body.url);
        }
        Ok(())
    }

    /// Asks for as much of the start of a range as the limit allows at once.
    async fn ask(
        &self,
        request: &Request,
        throttle: &Throttle,
    ) -> Result<(Body, Prepaid), FetchError> {
        let (url, Range { start, end }) = (&request.url, request.range.clone().unwrap_or_default());
        self.busy.check(url)?;
        throttle.uplink.request(url.as_str()).await;
        let prepaid = throttle.prepay(end - start).await;
        let range = request.range.as_ref().map(|_| start..start + prepaid.bytes);
        let body = self.send(&Request { range, ..request.clone() }).await;
        let answered_at = body.as_ref().map_or(url, |body| &body.url);
        if answered_at != url {
            throttle.uplink.request(answered_at.as_str()).await;
        }
        let is_kept = body.as_ref().is_ok_and(|body| body.keeps_connection(end - start));
        if !is_kept {
            throttle.uplink.connection(answered_at.as_str()).await;
        }
        let body = body?;
        throttle.count_overhead(body.head_len() + if is_kept { 0 } else { body.connection_len() });
        Ok((body, prepaid))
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

#[allow(deprecated, reason = "the transport uses ring too, and nothing that is fetched is secret")]
fn tls() -> ClientConfig {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect("ring has every default version");
    // A system without certificates can still use plain HTTP.
    let verifying = builder.clone().with_platform_verifier().unwrap_or_else(|error| {
        tracing::warn!(%error, "found no certificates, so no HTTPS server will be trusted");
        builder.with_root_certificates(RootCertStore::empty())
    });
    verifying.with_no_client_auth()
}
