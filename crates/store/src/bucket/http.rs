//! The HTTP client under `object_store`. That library's own can limit only a whole request, so it cannot tell a
//! silent connection from a slow upload.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::path::Path;
use object_store::{ClientConfigKey, ClientOptions, PutPayload};
use reqwest::Certificate;
use tokio::time::{Instant, timeout_at};

use super::reply::element;
use crate::FILE_LEN_MAX;

const CONNECT_MAX: Duration = Duration::from_secs(5);

/// Enough for eight of the largest objects at once on a line of 2 Mbit/s.
const REQUEST_MAX: Duration = Duration::from_secs(600);

/// An upload shows that it is alive by taking another piece.
const PIECE_LEN: usize = 64 << 10;

/// Makes clients that give a request up once no byte has moved for `silence_max`.
#[derive(Clone, Debug)]
pub(super) struct Connector {
    pub(super) silence_max: Duration,
    pub(super) roots: Vec<Certificate>,
    pub(super) needs_system_roots: bool,
}

#[derive(Debug)]
struct Service {
    client: reqwest::Client,
    silence_max: Duration,
}

/// These bytes as an upload whose progress can be seen. They are not copied.
pub(super) fn in_pieces(bytes: &Bytes) -> PutPayload {
    bytes.chunks(PIECE_LEN).map(|piece| bytes.slice_ref(piece)).collect()
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let builder = reqwest::Client::builder()
            .user_agent(concat!("patchswarm/", env!("CARGO_PKG_VERSION")))
            .https_only(allows_http.as_deref() != Some("true"))
            .http1_only()
            .connect_timeout(CONNECT_MAX)
            .timeout(REQUEST_MAX);
        let builder = match self.needs_system_roots {
            true => builder.tls_certs_merge(self.roots.clone()),
            false => builder.tls_certs_only(self.roots.clone()),
        };
        let client = builder
            .build()
            .map_err(|it| object_store::Error::Generic { store: "S3", source: it.into() })?;
        Ok(HttpClient::new(Service { client, silence_max: self.silence_max }))
    }
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_a_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
        let moved_at = Arc::new(Mutex::new(Instant::now()));
        let stamp = moved_at.clone();
        let request = request.map(|body| match body.as_bytes() {
            Some(whole) => reqwest::Body::from(whole.clone()),
            None => reqwest::Body::wrap(body.map_frame(move |piece| {
                *stamp.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
                piece
            })),
        });
        let mut sent = std::pin::pin!(self.client.execute(request.try_into().map_err(failed)?));
        let deadline =
            || *moved_at.lock().unwrap_or_else(PoisonError::into_inner) + self.silence_max;
        let reply = loop {
            match timeout_at(deadline(), &mut sent).await {
                Ok(reply) => break reply.map_err(failed)?,
                Err(_) if deadline() <= Instant::now() => return Err(self.silent()),
                Err(_) => {}
            }
        };
        let mut response = HttpResponse::new(Bytes::new().into());
        (*response.status_mut(), *response.headers_mut()) =
            (reply.status(), reply.headers().clone());
        let body = self.body_of(reply).await?;
        *response.body_mut() = match is_a_listing {
            true => without_stray_names(&String::from_utf8_lossy(&body)).into(),
            false => body.into(),
        };
        Ok(response)
    }
}

impl Service {
    /// A longer file than any of ours is cut short. The caller refuses it by its stated length.
    async fn body_of(&self, mut reply: reqwest::Response) -> Result<Vec<u8>, HttpError> {
        let mut body =
            Vec::with_capacity(reply.content_length().unwrap_or(0).min(FILE_LEN_MAX) as usize);
        while body.len() as u64 <= FILE_LEN_MAX {
            let next = tokio::time::timeout(self.silence_max, reply.chunk()).await;
            let Some(chunk) = next.map_err(|_| self.silent())?.map_err(failed)? else { break };
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    fn silent(&self) -> HttpError {
        let reason = format!("the connection was silent for {} s", self.silence_max.as_secs());
        HttpError::new(HttpErrorKind::Timeout, io::Error::other(reason))
    }
}

/// The kind matters only to the library's retries, which are off.
fn failed(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}

/// A bucket may hold names such as `a//b`, which are never ours. The library would refuse the whole listing for one.
fn without_stray_names(listing: &str) -> String {
    let entries = [("Contents", "Key"), ("CommonPrefixes", "Prefix")];
    entries.into_iter().fold(listing.into(), |listing: String, (entry, name)| {
        let is_stray = |text: &str| element(text, name).is_some_and(|it| Path::parse(it).is_err());
        let (start, end) = (format!("<{entry}>"), format!("</{entry}>"));
        let kept = listing.split_inclusive(&end).map(|part| match part.split_once(&start) {
            Some((before, text)) if is_stray(text) => before,
            _ => part,
        });
        kept.collect()
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    const SILENCE_MAX: Duration = Duration::from_secs(3);

    /// Uploads 64 MiB to a server that pauses after each MiB, and then does `last`.
    fn upload(pause: Duration, last: fn(std::net::TcpStream)) -> Result<HttpResponse, HttpError> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(in_pieces(&vec![0; 64 << 20].into()).into());
        *request.uri_mut() =
            format!("http://{}/a", listener.local_addr().unwrap()).parse().unwrap();
        *request.method_mut() = reqwest::Method::PUT;
        request.headers_mut().insert("content-length", (64 << 20).into());
        std::thread::spawn(move || {
            let (mut caller, mut piece) = (listener.accept().unwrap().0, vec![0; 1 << 20]);
            for _ in 0..64 {
                caller.read_exact(&mut piece).unwrap();
                std::thread::sleep(pause);
            }
            last(caller);
        });
        crate::bucket::install_tls();
        let connector =
            Connector { silence_max: SILENCE_MAX, roots: Vec::new(), needs_system_roots: false };
        let client = connector.connect(&ClientOptions::new().with_allow_http(true)).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(client.execute(request))
    }

    fn hold_open(mut caller: std::net::TcpStream) {
        caller.read_to_end(&mut Vec::new()).ok();
    }

    #[test]
    fn an_upload_may_last_longer_than_a_silence() {
        let answer = |mut caller: std::net::TcpStream| {
            caller.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").unwrap();
            hold_open(caller);
        };
        assert_eq!(upload(SILENCE_MAX / 50, answer).unwrap().status(), 200);
    }

    #[test]
    fn a_silence_before_or_inside_the_reply_ends_the_request() {
        let begin = |mut caller: std::net::TcpStream| {
            caller.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nhalf").unwrap();
            hold_open(caller);
        };
        for last in [hold_open, begin] {
            assert_eq!(upload(Duration::ZERO, last).unwrap_err().kind(), HttpErrorKind::Timeout);
        }
    }

    #[test]
    fn only_stray_names_leave_a_listing() {
        let file = |name: &str| format!("<Contents><Key>{name}</Key><Size>1</Size></Contents>");
        let folder =
            |name: &str| format!("<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>");
        let listing =
            |entries: &[String]| format!("<L><Prefix>a/</Prefix>{}</L>", entries.concat());
        let all =
            [file("a//b"), file("a/b&amp;c"), file("a/&#10;"), folder("a/c/"), folder("a/../")];
        assert_eq!(
            without_stray_names(&listing(&all)),
            listing(&[file("a/b&amp;c"), folder("a/c/")])
        );
    }
}
