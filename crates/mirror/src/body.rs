//! An answer: what its head says, and its bytes, decoded. Its server must keep sending.

use std::io;
use std::ops::Range;
use std::time::Duration;

use async_compression::tokio::bufread::{BrotliDecoder, GzipDecoder, ZlibDecoder, ZstdDecoder};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{
    CONNECTION, CONTENT_ENCODING, CONTENT_RANGE, ETAG, HeaderMap, HeaderName, HeaderValue,
    LAST_MODIFIED, TRANSFER_ENCODING,
};
use hyper::{StatusCode, Version};
use tokio::time::{Instant, timeout};
use tokio_util::io::{ReaderStream, StreamReader};
use url::Url;

use crate::FetchError;

/// Once an answer has begun, its server must send [`TRICKLE_BYTES`] in each such time.
pub(crate) const STALL: Duration = Duration::from_secs(10);
pub(crate) const TRICKLE_BYTES: usize = 16 << 10;

/// About what a server sends to open a connection with TLS, most of it certificates.
const TLS_HANDSHAKE: usize = 4_500;

pub(crate) type Response = hyper::Response<Incoming>;
type Chunks = BoxStream<'static, io::Result<Bytes>>;

pub(crate) struct Body {
    /// The URL that answered, with its login.
    pub(crate) url: Url,
    status: StatusCode,
    version: Version,
    headers: HeaderMap,
    /// The length that the head states, before any decoding.
    pub(crate) stated_len: Option<u64>,
    encoding: Option<String>,
    chunks: Chunks,
    unread: Bytes,
    /// What is left of the time for the next [`TRICKLE_BYTES`], and how many of them have come.
    patience: Duration,
    recent_bytes: usize,
}

impl Body {
    /// Waits for the first [`TRICKLE_BYTES`] or the end, for as long as the caller will. Some scanners
    /// send the head at once, and only a trickle until they are done.
    pub(crate) async fn begin(mut response: Response, url: Url) -> Result<Self, FetchError> {
        let (status, version) = (response.status(), response.version());
        let stated_len = response.body().size_hint().exact();
        let headers = std::mem::take(response.headers_mut());
        let chunks = stream::try_unfold(response.into_data_stream(), |mut data| async {
            let chunk = data.try_next().await.map_err(|_| io::ErrorKind::UnexpectedEof)?;
            Ok(chunk.map(|chunk| (chunk, data)))
        });
        let encoding = encoding(&headers);
        let mut chunks = decoded(chunks.fuse().boxed(), encoding.as_deref())?.fuse();
        let (mut start, mut failure) = (Vec::new(), None);
        while start.len() < TRICKLE_BYTES && failure.is_none() {
            match chunks.next().await {
                Some(Ok(chunk)) => start.extend_from_slice(&chunk),
                Some(Err(error)) => failure = Some(Err(error)),
                None => break,
            }
        }
        let chunks = stream::iter(failure).chain(chunks).boxed();
        let (unread, patience, recent_bytes) = (start.into(), STALL, 0);
        Ok(Self {
            url,
            status,
            version,
            headers,
            stated_len,
            encoding,
            chunks,
            unread,
            patience,
            recent_bytes,
        })
    }

    /// About how many bytes came before the body: the lines of the head, and two packets' headers.
    pub(crate) fn head_len(&self) -> usize {
        let lines = self.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
        32 + 2 * 72 + lines.sum::<usize>()
    }

    /// The same for another request like it, if that needs a new connection.
    pub(crate) fn connection_len(&self) -> usize {
        3 * 72 + if self.url.scheme() == "https" { TLS_HANDSHAKE } else { 0 }
    }

    pub(crate) fn is_range(&self) -> bool {
        self.status == StatusCode::PARTIAL_CONTENT
    }

    /// Whether any of it has come. To be asked before it is read.
    pub(crate) fn has_begun(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether it begins as a web page does. To be asked before it is read.
    pub(crate) fn is_page(&self) -> bool {
        let start = String::from_utf8_lossy(&self.unread[..self.unread.len().min(512)]);
        ["<html", "<!doctype html"].iter().any(|mark| start.to_lowercase().contains(mark))
    }

    pub(crate) fn is_encoded(&self) -> bool {
        self.encoding.is_some()
    }

    pub(crate) fn tag(&self) -> Option<HeaderValue> {
        self.headers.get(ETAG).cloned()
    }

    /// Whether an early end would be an error. It is not if only the connection's close marks the end.
    pub(crate) fn is_framed(&self) -> bool {
        self.stated_len.is_some() || self.headers.contains_key(TRANSFER_ENCODING)
    }

    /// The range that the head says this is, and the whole file's length if it says that too.
    pub(crate) fn content_range(&self) -> Option<(Range<u64>, Option<u64>)> {
        let (_unit, rest) = self.header(CONTENT_RANGE)?.split_once([' ', '='])?;
        let (span, whole) = rest.split_once('/')?;
        let (first, last) = span.trim().split_once('-')?;
        let range = first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?;
        (!range.is_empty()).then(|| (range, whole.parse().ok()))
    }

    /// The whole file's length, and what else the server says of its version.
    pub(crate) fn file_version(&self) -> Option<(u64, [Option<HeaderValue>; 2])> {
        let len = if self.is_range() { self.content_range()?.1 } else { self.stated_len };
        let marks = [ETAG, LAST_MODIFIED].map(|name| self.headers.get(name).cloned());
        len.filter(|_| !self.is_encoded()).map(|len| (len, marks))
    }

    /// Whether its connection can serve another request once `len` bytes are read.
    pub(crate) fn keeps_connection(&self, len: u64) -> bool {
        self.version == Version::HTTP_11
            && !self.header(CONNECTION).is_some_and(|said| said.eq_ignore_ascii_case("close"))
            && self.stated_len.is_none_or(|whole| whole <= len)
    }

    /// What comes next, up to `len_max` bytes of it. `None` is the end. Safe to cancel.
    pub(crate) async fn read(&mut self, len_max: usize) -> Result<Option<Bytes>, FetchError> {
        if self.unread.is_empty() {
            let began = Instant::now();
            let chunk = timeout(self.patience, self.chunks.next()).await;
            let Some(chunk) = chunk.map_err(|_| FetchError::Stalled)? else { return Ok(None) };
            self.unread = chunk.map_err(|error| match (error.kind(), &self.encoding) {
                (io::ErrorKind::UnexpectedEof, _) | (_, None) => FetchError::Truncated,
                (_, Some(encoding)) => FetchError::Encoding(encoding.clone()),
            })?;
            self.patience = self.patience.saturating_sub(began.elapsed());
            self.recent_bytes += self.unread.len();
            if self.recent_bytes >= TRICKLE_BYTES {
                (self.patience, self.recent_bytes) = (STALL, 0);
            }
        }
        Ok(Some(self.unread.split_to(len_max.min(self.unread.len()))))
    }

    fn header(&self, name: HeaderName) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}

/// Amazon S3 may leave `aws-chunked` on a file, which says only how it was uploaded.
fn encoding(headers: &HeaderMap) -> Option<String> {
    let values = headers.get_all(CONTENT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    let names = values.flat_map(|it| it.split(',')).map(|it| it.trim().to_ascii_lowercase());
    let names: Vec<_> = names
        .filter(|it| !["", "identity", "none", "utf-8", "aws-chunked"].contains(&&**it))
        .collect();
    (!names.is_empty()).then(|| names.join(", "))
}

/// We ask for no encoding, but a bucket sends a file as it was stored.
fn decoded(chunks: Chunks, encoding: Option<&str>) -> Result<Chunks, FetchError> {
    let Some(encoding) = encoding else { return Ok(chunks) };
    let reader = StreamReader::new(chunks);
    Ok(match encoding {
        "gzip" | "x-gzip" => {
            let mut decoder = GzipDecoder::new(reader);
            decoder.multiple_members(true);
            ReaderStream::new(decoder).boxed()
        }
        "deflate" => ReaderStream::new(ZlibDecoder::new(reader)).boxed(),
        "br" => ReaderStream::new(BrotliDecoder::new(reader)).boxed(),
        "zstd" => {
            let mut decoder = ZstdDecoder::new(reader);
            decoder.multiple_members(true);
            ReaderStream::new(decoder).boxed()
        }
        _ => return Err(FetchError::Encoding(encoding.into())),
    })
}
