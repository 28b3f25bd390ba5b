//! The requests. Whatever a server sends, they take bounded time and memory.

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_trust::{Generation, Manifest};
use reqwest::header::{ACCEPT_ENCODING, CONNECTION, RANGE};
use reqwest::{RequestBuilder, Response, StatusCode, Url, Version};
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use crate::Throttle;
use crate::ranges::{self, Piece};

/// A server must answer within this long, and then send [`TRICKLE_BYTES`] in each such time.
const STALL: Duration = Duration::from_secs(10);
const TRICKLE_BYTES: usize = 16 << 10;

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

/// Why a fetch failed. Each message completes a sentence about the server.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum FetchError {
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    #[error("answered {0}")]
    Status(StatusCode),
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

/// A response whose server must keep sending.
struct Body {
    response: Response,
    /// What is left of the time for the next [`TRICKLE_BYTES`], and how many of them have come.
    patience: Duration,
    recent_bytes: usize,
}

impl Client {
    /// Reads the system's certificates, so it may block for a moment. With `https_only`, not even
    /// a redirect leads to plain HTTP.
    pub fn new(https_only: bool) -> Result<Self, FetchError> {
        let agent = concat!("patchswarm/", env!("CARGO_PKG_VERSION"));
        let builder = reqwest::Client::builder().user_agent(agent).https_only(https_only);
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
    ) -> Result<Generation, FetchError> {
        let url = Url::parse(url).map_err(|error| FetchError::Unreachable(error.to_string()))?;
        let mut bytes = Vec::with_capacity(manifest.layout().padded_len(generation));
        for piece in ranges::pieces(manifest, &url, generation) {
            self.append(piece, &mut bytes, throttle).await?;
        }
        let manifest = manifest.clone();
        let check = move || Generation::check(&manifest, generation, bytes);
        tokio::task::spawn_blocking(check).await.ok().flatten().ok_or(FetchError::Wrong)
    }

    /// Fetches a whole file of at most `len_max` bytes.
    pub async fn get_small(&self, url: &str, len_max: usize) -> Result<SmallFile, FetchError> {
        let url = Url::parse(url).map_err(|error| FetchError::Unreachable(error.to_string()))?;
        let mut body = Body::of(self.0.get(url.clone())).await?;
        let mut bytes = Vec::new();
        while body.read(&mut bytes, len_max + 1).await? > 0 {
            if bytes.len() > len_max {
                return Err(FetchError::TooLong);
            }
        }
        let mut found = body.response.url().clone();
        // A redirect within one site keeps the login, which the answer's URL leaves out.
        if found.origin() == url.origin() {
            found.set_username(url.username()).and(found.set_password(url.password())).ok();
        }
        found.set_fragment(url.fragment());
        Ok(SmallFile { bytes, moved_to: (found != url).then(|| found.into()) })
    }

    async fn append(
        &self,
        Piece { url, range }: Piece,
        bytes: &mut Vec<u8>,
        throttle: &Throttle,
    ) -> Result<(), FetchError> {
        let wanted = format!("bytes={}-{}", range.start, range.end - 1);
        throttle.uplink.request(url.as_str()).await;
        let body = Body::of(self.0.get(url.clone()).header(RANGE, wanted)).await;
        let answered_at = body.as_ref().map_or(&url, |body| body.response.url());
        if *answered_at != url {
            throttle.uplink.request(answered_at.as_str()).await;
        }
        if !body.as_ref().is_ok_and(|body| body.keeps_connection(range.end - range.start)) {
            throttle.uplink.connection(answered_at.as_str()).await;
        }
        let mut body = body?;
        let is_range = body.response.status() == StatusCode::PARTIAL_CONTENT;
        if !is_range && range.start > 0 {
            return Err(FetchError::IgnoresRanges);
        }
        let end = bytes.len() + (range.end - range.start) as usize;
        while bytes.len() < end {
            match body.read(bytes, end).await? {
                0 => return Err(FetchError::Truncated),
                count => throttle.pass(count).await,
            }
        }
        Ok(())
    }
}

impl LazyClient {
    /// The client, which follows redirects to plain HTTP.
    pub async fn get(&self) -> Result<&Client, FetchError> {
        let make = || async {
            let made = tokio::task::spawn_blocking(|| Client::new(false)).await;
            made.unwrap_or_else(|error| Err(FetchError::Unreachable(error.to_string())))
        };
        self.0.get_or_try_init(make).await
    }
}

impl FetchError {
    /// Whether the server has said that it has no such file. Storage buckets say 403 for that, and
    /// some sites send a long page.
    pub fn means_absent(&self) -> bool {
        match self {
            Self::Status(StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS) => false,
            Self::Status(status) => !status.is_server_error(),
            other => matches!(other, Self::TooLong),
        }
    }
}

impl Body {
    async fn of(request: RequestBuilder) -> Result<Self, FetchError> {
        // A range of a compressed copy would be of no use.
        let response = timeout(STALL, request.header(ACCEPT_ENCODING, "identity").send()).await;
        let response = response.map_err(|_| FetchError::Stalled)??;
        match response.status() {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => {
                Ok(Self { response, patience: STALL, recent_bytes: 0 })
            }
            status => Err(FetchError::Status(status)),
        }
    }

    /// Whether its connection can serve another request once `len` bytes are read.
    fn keeps_connection(&self, len: u64) -> bool {
        let said = self.response.headers().get(CONNECTION).map(|it| it.as_bytes());
        self.response.version() == Version::HTTP_11
            && !said.is_some_and(|said| said.eq_ignore_ascii_case(b"close"))
            && self.response.content_length().is_none_or(|whole| whole <= len)
    }

    /// Appends what comes next, as far as `len_max`, and says how much came. Zero is the end.
    async fn read(&mut self, bytes: &mut Vec<u8>, len_max: usize) -> Result<usize, FetchError> {
        let began = Instant::now();
        let chunk = timeout(self.patience, self.response.chunk()).await;
        let chunk = chunk.map_err(|_| FetchError::Stalled)?.map_err(|_| FetchError::Truncated)?;
        let chunk = chunk.unwrap_or_default();
        self.patience = self.patience.saturating_sub(began.elapsed());
        self.recent_bytes += chunk.len();
        if self.recent_bytes >= TRICKLE_BYTES {
            (self.patience, self.recent_bytes) = (STALL, 0);
        }
        bytes.extend_from_slice(&chunk[..chunk.len().min(len_max - bytes.len())]);
        Ok(chunk.len())
    }
}

impl From<reqwest::Error> for FetchError {
    /// The outer errors only repeat the URL. The innermost says what happened.
    fn from(error: reqwest::Error) -> Self {
        let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
        Self::Unreachable(cause.map_or_else(|| error.to_string(), ToString::to_string))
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
