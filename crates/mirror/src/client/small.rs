//! Small files that may change, and are fetched whole: manifests and statements.

use std::time::Duration;

use hyper::StatusCode;
use hyper::header::HeaderValue;
use tokio::time::{Instant, sleep};
use url::Url;

use super::Client;
use super::request::Request;
use crate::body::{Body, STALL, TRICKLE_BYTES};
use crate::caches::{Caches, Doubt};
use crate::retry::Backoff;
use crate::throttle::{Prepaid, SMALL_ANSWER};
use crate::{FetchError, Miss, Throttle, way};

const FIRST_PAUSE: Duration = Duration::from_millis(50);

/// So much is enough to tell a file by its start.
const START_LEN: usize = 64;

/// Any version of one of our files begins with the same so many bytes, and no site's own page does.
const LABEL_LEN: usize = 4;

/// A copy of up to so many bytes is fetched again whole. A 304 would save little, a cache may send that
/// itself and leave out its age, and two versions from one second may have one tag.
const REFETCHED_LEN_MAX: usize = 32 << 10;

/// How to know a file, and how long to try for it.
#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    /// The most that such a file holds. With 0 none of it is read, and the answer only shows where it lies.
    pub len_max: usize,
    /// Whether its first 64 bytes, or all if it has fewer, are those of such a file. If they are not,
    /// the answer is somebody's page.
    pub begins_right: fn(&[u8]) -> bool,
    /// Whether nothing is missing at its end. Asked only if the server has not marked the end, or if
    /// the file is put together from ranges.
    pub is_whole: fn(&[u8]) -> bool,
    /// Whether no later version can follow this one. Then even a cache's copy will do, and no failure
    /// of a second request takes it from us.
    pub is_last: fn(&[u8]) -> bool,
    /// A failure that may pass is followed by another try, up to this many in all. One that has added
    /// to the file, or was told to come back later, does not count.
    pub tries: u32,
    /// No try begins later than this after the first, or after the last that added to the file.
    pub within: Duration,
}

/// What [`Client::get_fresh`] brings.
#[derive(Debug)]
pub struct SmallFile {
    /// The whole file, decoded.
    pub bytes: Vec<u8>,
    /// Where it lies, if the server redirected us.
    pub moved_to: Option<String>,
    /// It may be the copy of a cache that we could not get past.
    pub is_old: bool,
    /// A cache has said that this is its own copy.
    pub is_cached: bool,
    /// See [`Client::is_unchanged`].
    validator: Option<(Url, HeaderValue)>,
}

/// A file as far as it has come.
struct Download<'a> {
    wanted: &'a Wanted,
    throttle: &'a Throttle,
    /// Its URL is the one that answered last.
    request: Request,
    bytes: Vec<u8>,
    /// That of the file from which those came.
    version: Option<(u64, [Option<HeaderValue>; 2])>,
    tag: Option<HeaderValue>,
}

impl Client {
    /// Fetches a file as its server has it now. [`FetchError::miss`] says what a failure shows.
    ///
    /// nginx and most CDNs ignore a request's `no-cache`. So whatever a cache may have kept, be it the
    /// file, a redirect or a refusal, is asked for again by a URL that no cache has seen. If that does
    /// not bring the file, the first copy is returned as [old](SmallFile::is_old).
    pub async fn get_fresh(
        &self,
        url: &str,
        wanted: &Wanted,
        throttle: &Throttle,
    ) -> Result<SmallFile, FetchError> {
        self.get_fresh_unless(url, wanted, throttle, wanted.is_last).await
    }

    /// [`get_fresh`](Self::get_fresh), with this in the place of [`Wanted::is_last`].
    pub async fn get_fresh_unless(
        &self,
        url: &str,
        wanted: &Wanted,
        throttle: &Throttle,
        is_last: impl Fn(&[u8]) -> bool,
    ) -> Result<SmallFile, FetchError> {
        let url = Url::from(patchswarm_trust::WebUrl::parse(url)?);
        let ask = async |caches| {
            let request = Request { caches, ..Request::new(url.clone(), STALL) };
            (self.download(request.clone(), wanted, throttle).await, request.doubts.gravest())
        };
        let (first, doubt) = ask(Caches::MustAsk).await;
        let is_final = match &first {
            Ok(file) => is_last(&file.bytes),
            Err(error) => !matches!(error.miss(), Miss::Absent | Miss::Refused),
        };
        if is_final || doubt == Doubt::None {
            return first.map(|file| file.into_file(&url, Doubt::None));
        }
        let validator = first.as_ref().ok().and_then(Download::validator);
        let (second, second_doubt) = ask(Caches::Bypassed(rand::random(), validator)).await;
        let follows = |later: &[u8], copy: &[u8]| {
            later.get(..LABEL_LEN) == copy.get(..LABEL_LEN) || is_last(later)
        };
        match (first, second) {
            (Ok(copy), Ok(page)) if !follows(&page.bytes, &copy.bytes) => {
                Ok(copy.into_file(&url, doubt))
            }
            (_, Ok(file)) => Ok(file.into_file(&url, second_doubt)),
            (Ok(copy), Err(FetchError::Status(StatusCode::NOT_MODIFIED)))
                if doubt != Doubt::Admitted =>
            {
                Ok(copy.into_file(&url, second_doubt))
            }
            (_, Err(error @ FetchError::Truncated)) => Err(error),
            (_, Err(error)) if error.miss() == Miss::NoAnswer => Err(error),
            (Ok(copy), Err(_)) => Ok(copy.into_file(&url, doubt)),
            (Err(_), Err(error)) if error.miss() == Miss::Absent => {
                Err(with_age(error, second_doubt))
            }
            (Err(error), Err(_)) => Err(with_age(error, doubt)),
        }
    }

    /// Whether the server itself says that this `copy` of a large file is still current, which takes one request and
    /// no body. Any doubt, such as a failure or a file too small to be worth asking about, gives false.
    pub async fn is_unchanged(&self, url: &str, copy: &SmallFile) -> bool {
        let url = patchswarm_trust::WebUrl::parse(url).map(Url::from);
        let (Ok(url), Some(validator), false) = (url, &copy.validator, copy.is_old) else {
            return false;
        };
        let caches = Caches::Bypassed(rand::random(), Some(validator.clone()));
        let request = Request { caches, ..Request::new(url, STALL) };
        let answer = self.send(&request, None).await;
        matches!(answer, Err(FetchError::Status(StatusCode::NOT_MODIFIED)))
            && request.doubts.gravest() == Doubt::None
    }

    async fn download<'a>(
        &self,
        request: Request,
        wanted: &'a Wanted,
        throttle: &'a Throttle,
    ) -> Result<Download<'a>, FetchError> {
        let url = &request.url.clone();
        let mut file =
            Download { wanted, throttle, request, bytes: Vec::new(), version: None, tag: None };
        let (mut began, mut backoff) = (Instant::now(), Backoff(FIRST_PAUSE));
        let (mut tries, mut had) = (1, 0);
        while let Err(error) = file.complete(self, url).await {
            if !file.can_go_on() {
                file.bytes.clear();
            }
            let has_grown = file.bytes.len() >= had + TRICKLE_BYTES;
            had = file.bytes.len();
            if has_grown {
                (began, backoff) = (Instant::now(), Backoff(FIRST_PAUSE));
            }
            let pause = backoff.after(&error);
            let is_over = tries >= wanted.tries || began.elapsed() + pause > wanted.within;
            if is_over || !error.may_pass() {
                return Err(error);
            }
            tries += u32::from(!has_grown && !matches!(error, FetchError::Busy { .. }));
            if matches!(error, FetchError::Stalled) {
                file.request.wait = wanted.within.clamp(STALL, file.request.wait * 2);
            }
            sleep(pause).await;
            file.request.url = url.clone();
        }
        Ok(file)
    }
}

impl Download<'_> {
    fn into_file(self, asked_at: &Url, doubt: Doubt) -> SmallFile {
        let (is_old, is_cached) = (doubt != Doubt::None, doubt == Doubt::Admitted);
        let validator = self.validator();
        let moved_to = (self.request.url != *asked_at).then(|| self.request.url.into());
        SmallFile { bytes: self.bytes, moved_to, is_old, is_cached, validator }
    }

    /// By what to ask whether it is still current, if that is worth it.
    fn validator(&self) -> Option<(Url, HeaderValue)> {
        let tag = self.tag.clone().filter(|_| self.bytes.len() > REFETCHED_LEN_MAX)?;
        Some((self.request.url.clone(), tag))
    }

    async fn complete(&mut self, client: &Client, url: &Url) -> Result<(), FetchError> {
        let _way = way::share(url).await;
        if self.wanted.len_max == 0 {
            self.request.url = client.send(&self.request, self.throttle.buffer()).await?.url;
            return Ok(());
        }
        let is_sliced = self.throttle.has_limit() || !self.bytes.is_empty();
        if !(is_sliced && self.complete_by_ranges(client).await?) {
            (self.request.url, self.request.range) = (url.clone(), None);
            let body = client.send(&self.request, self.throttle.buffer()).await?;
            self.take_whole(body, Prepaid::default()).await?;
        }
        match (self.wanted.begins_right)(&self.bytes[..self.bytes.len().min(START_LEN)]) {
            true => Ok(()),
            false if self.bytes.is_empty() => Err(FetchError::Truncated),
            false => Err(self.reject()),
        }
    }

    /// `false` if the server's ranges are not plainly those of one file, as when it is replaced
    /// meanwhile, or if a later one is refused.
    async fn complete_by_ranges(&mut self, client: &Client) -> Result<bool, FetchError> {
        loop {
            let start = self.bytes.len() as u64;
            let known = self.version.as_ref().filter(|_| start > 0);
            let end = known.map_or(self.wanted.len_max as u64, |it| it.0);
            if start >= end {
                return Ok((self.wanted.is_whole)(&self.bytes));
            }
            self.request.range = Some(start..end);
            match self.take_range(client).await {
                Ok(None) => {}
                Ok(Some(is_complete)) => return Ok(is_complete),
                // An empty file has no range.
                Err(FetchError::Status(status)) if status == 416 => return Ok(false),
                Err(error) if start > 0 && !error.may_pass() => return Ok(false),
                Err(error) => return Err(error),
            }
        }
    }

    /// `None` if it has added to the file. Otherwise, whether it has brought the whole in its place.
    async fn take_range(&mut self, client: &Client) -> Result<Option<bool>, FetchError> {
        let start = self.bytes.len() as u64;
        let mut asked = client.ask(&self.request, self.throttle, || {}).await;
        if let Err(FetchError::Status(_) | FetchError::CachedAbsence(_)) = asked.answer {
            self.throttle.refund(&mut asked.prepaid);
            self.throttle.count_overhead(SMALL_ANSWER as usize);
        }
        let (mut body, prepaid) = (asked.answer?, asked.prepaid);
        if !body.is_range() {
            return self.take_whole(body, prepaid).await.map(|()| Some(true));
        }
        if start == 0 {
            self.version = body.file_version();
        }
        let is_same = self.version.is_some() && self.version == body.file_version();
        let range = body.content_range().filter(|(range, _)| is_same && range.start == start);
        let Some((range, Some(len))) = range else { return Ok(Some(false)) };
        if len > self.wanted.len_max as u64 {
            return Err(FetchError::TooLong);
        }
        let appended = self.append(&mut body, prepaid).await;
        // So little is not worth the risk that it is a proxy's last words.
        if appended.is_err() && self.bytes.len() < start as usize + TRICKLE_BYTES {
            self.bytes.truncate(start as usize);
        }
        appended?;
        self.request.url = body.url;
        Ok((self.bytes.len() as u64 != range.end || range.end > len).then_some(false))
    }

    async fn take_whole(&mut self, mut body: Body, prepaid: Prepaid) -> Result<(), FetchError> {
        (self.bytes, self.version) = (Vec::new(), body.file_version());
        self.append(&mut body, prepaid).await?;
        let may_be_cut = !body.is_framed() && (self.wanted.begins_right)(&self.bytes);
        if may_be_cut && !(self.wanted.is_whole)(&self.bytes) {
            return Err(FetchError::Truncated);
        }
        self.request.url = body.url;
        Ok(())
    }

    async fn append(&mut self, body: &mut Body, mut prepaid: Prepaid) -> Result<(), FetchError> {
        self.tag = body.tag();
        while let Some(chunk) = body.read(usize::MAX).await? {
            self.bytes.extend_from_slice(&chunk);
            if self.bytes.get(..START_LEN).is_some_and(|start| !(self.wanted.begins_right)(start)) {
                return Err(self.reject());
            } else if self.bytes.len() > self.wanted.len_max {
                return Err(FetchError::TooLong);
            }
            self.throttle.pass(chunk.len(), &mut prepaid).await;
        }
        self.throttle.refund(&mut prepaid);
        Ok(())
    }

    fn reject(&mut self) -> FetchError {
        self.bytes.clear();
        FetchError::Page
    }

    /// Only if the server marks the file's version can a later range be known to be of the same file.
    fn can_go_on(&self) -> bool {
        self.version.as_ref().is_some_and(|(_, marks)| marks.iter().any(Option::is_some))
    }
}

fn with_age(error: FetchError, doubt: Doubt) -> FetchError {
    match (&error, error.miss(), doubt) {
        (&FetchError::Status(status), Miss::Absent, Doubt::Admitted) => {
            FetchError::CachedAbsence(status)
        }
        _ => error,
    }
}
