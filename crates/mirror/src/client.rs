//! The requests. Whatever a server sends, they take bounded time and memory.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use patchswarm_trust::{Generation, Manifest};
use reqwest::Url;
use reqwest::redirect::Policy;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::sync::{OnceCell, RwLock};
use tokio::time::{Instant, sleep};

use crate::body::Body;
use crate::ranges::{self, Piece};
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
pub struct Client(reqwest::Client);

/// A [`Client`] that is made at its first use, since most players never need one. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct LazyClient(Arc<OnceCell<Client>>);

/// What [`Client::get_small`] brings.
#[derive(Debug)]
pub struct SmallFile {
    /// The whole file.
    pub bytes: Vec<u8>,
    /// Where it lies, if the server redirected us.
    pub moved_to: Option<String>,
}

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
        let agent = concat!("patchswarm/", env!("CARGO_PKG_VERSION"));
        let builder = reqwest::Client::builder().user_agent(agent).redirect(Policy::none());
        // HTTP/2 would put every range on one TCP connection, which a lossy path slows more.
        Ok(Self(builder.tls_backend_preconfigured(tls()).http1_only().build()?))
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
        for piece in ranges::pieces(manifest, &parse(url)?, generation) {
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

    /// Fetches a whole file of at most `len_max` bytes.
    pub async fn get_small(
        &self,
        url: &str,
        len_max: usize,
        throttle: &Throttle,
    ) -> Result<SmallFile, FetchError> {
        let url = parse(url)?;
        let (mut body, mut bytes) = (Body::get(&self.0, &url, None).await?, Vec::new());
        while let Some(chunk) = body.read().await? {
            if bytes.len() + chunk.len() > len_max {
                return Err(FetchError::TooLong);
            }
            bytes.extend_from_slice(&chunk);
            throttle.pass(chunk.len()).await;
        }
        Ok(SmallFile { bytes, moved_to: (body.url != url).then(|| body.url.into()) })
    }

    /// Once some pieces have come, one failure must not throw them away: of a thousand requests,
    /// one nearly always fails.
    async fn insist(
        &self,
        piece: Piece,
        place: &mut [u8],
        throttle: &Throttle,
        has_company: bool,
        fortunes: &Fortunes,
    ) -> Result<(), FetchError> {
        let (mut pause, mut first_failure) = (RETRY_PAUSE, None);
        loop {
            let is_alone = !has_company || fortunes.setback.get().is_some();
            let turn = match is_alone {
                true => (Some(fortunes.turn.write().await), None),
                false => (None, Some(fortunes.turn.read().await)),
            };
            let Err(error) = self.fill(&piece, place, throttle).await else { break };
            drop(turn);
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

    async fn fill(
        &self,
        Piece { url, range }: &Piece,
        mut place: &mut [u8],
        throttle: &Throttle,
    ) -> Result<(), FetchError> {
        throttle.uplink.request(url.as_str()).await;
        let body = Body::get(&self.0, url, Some(range)).await;
        let answered_at = body.as_ref().map_or(url, |body| &body.url);
        if answered_at != url {
            throttle.uplink.request(answered_at.as_str()).await;
        }
        if !body.as_ref().is_ok_and(|body| body.keeps_connection(range.end - range.start)) {
            throttle.uplink.connection(answered_at.as_str()).await;
        }
        let mut body = body?;
        throttle.pass_head(body.head_len()).await;
        if !body.is_range() && range.start > 0 {
            return Err(FetchError::IgnoresRanges);
        }
        while !place.is_empty() {
            let chunk = body.read().await?.ok_or(FetchError::Truncated)?;
            let (filled, rest) = place.split_at_mut(chunk.len().min(place.len()));
            filled.copy_from_slice(&chunk[..filled.len()]);
            place = rest;
            throttle.pass(chunk.len()).await;
        }
        Ok(())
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

fn parse(url: &str) -> Result<Url, FetchError> {
    Url::parse(url).map_err(|error| FetchError::Unreachable(error.to_string()))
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
