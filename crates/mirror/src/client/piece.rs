//! Reading a range of one file, from whatever answers its server gives.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hyper::StatusCode;
use tokio::time::{Instant, sleep};
use url::Url;

use super::Client;
use super::request::{Request, tell_if_slow};
use crate::body::Body;
use crate::mirror::{Probe, Stream};
use crate::ranges::Piece;
use crate::throttle::Prepaid;
use crate::{FetchError, Mirror, Throttle};

/// An answer that brings less, and not all that was asked for, counts as a failure. Otherwise a server
/// could have us ask for each byte.
pub(super) const PROGRESS_MIN: usize = 1 << 10;

/// A small buffer carries about so many times its own limit, on a usual path.
const WIDER: u64 = 8;

/// To read past so many bytes of a whole file costs about as much as to ask for the range again.
const SKIP_MAX: u64 = 1 << 20;

/// A smaller file gets into a cache too soon to be worth a probe's round trip.
const PROBED_LEN_MIN: u64 = 256 << 10;

/// A cache's slices are multiples of this.
const SLICE_UNIT: u64 = 64 << 10;

/// Reads the pieces of one generation.
pub(super) struct Reader<'a> {
    client: &'a Client,
    pub(super) mirror: &'a Mirror,
    throttle: &'a Throttle,
    /// The generation was chosen for a mirror that ignores ranges, so nothing before it is wanted.
    pub(super) is_in_order: bool,
    /// Enough to be worth keeping.
    pub(super) has_any_come: AtomicBool,
}

/// Gives what is left of an answer to the mirror's next fetch, even if this one is called off.
struct Borrowed<'a>(Option<Stream>, &'a Mirror);

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|stream| self.1.park(stream));
    }
}

impl<'a> Reader<'a> {
    pub(super) fn new(client: &'a Client, mirror: &'a Mirror, throttle: &'a Throttle) -> Self {
        let (is_in_order, has_any_come) = (mirror.ignores_ranges(), false.into());
        Self { client, mirror, throttle, is_in_order, has_any_come }
    }

    /// Whether the mirror has turned out to ignore ranges since this generation was chosen.
    pub(super) fn is_out_of_order(&self) -> bool {
        !self.is_in_order && self.mirror.ignores_ranges()
    }

    /// Goes on from `done`, which counts the bytes that are in their place.
    ///
    /// A cache cuts an answer where slices of two uploads meet. So if the last try `was_cut` before it
    /// brought anything, the first request ends where a slice may.
    pub(super) async fn fill(
        &self,
        piece: &Piece,
        place: &mut [u8],
        done: &mut usize,
        mut was_cut: bool,
    ) -> Result<(), FetchError> {
        let is_split = piece.len() < piece.file_len || self.mirror.fit(|fit| fit.splits_pieces);
        if is_split && piece.file_len >= PROBED_LEN_MIN && *done == 0 {
            self.probe(piece).await?;
        }
        let mut url = piece.url.clone();
        while *done < place.len() {
            let (before, from) = (*done, piece.range.start + *done as u64);
            self.mirror.fit(|fit| fit.splits_pieces |= before > 0);
            let end = match std::mem::take(&mut was_cut) && !from.is_multiple_of(SLICE_UNIT) {
                true => piece.range.end.min(from.next_multiple_of(SLICE_UNIT)),
                false => piece.range.end,
            };
            let (stream, prepaid) = self.open(piece, from..end, &url).await?;
            url = stream.body.url.clone();
            // Only its end can show that an answer of no stated length is not the file.
            let is_vouched = stream.body.is_range() || stream.body.file_version().is_some();
            let mut borrowed = Borrowed(Some(stream), self.mirror);
            let stream = borrowed.0.as_mut().expect("it was just put there");
            if let Err(error) = self.copy(stream, from, place, done, prepaid).await {
                let is_kept = is_vouched && *done >= before + PROGRESS_MIN;
                (borrowed.0, *done) = (None, if is_kept { *done } else { before });
                return Err(error);
            }
            if self.is_too_narrow(stream) {
                borrowed.0 = None;
            } else if *done < before + PROGRESS_MIN.min((end - from) as usize) {
                return Err(FetchError::Truncated);
            }
        }
        Ok(())
    }

    /// Whether the limit has been raised so far since this answer began that another is worth reading the file's start again.
    fn is_too_narrow(&self, stream: &Stream) -> bool {
        stream
            .buffer
            .is_some_and(|it| self.throttle.slice().is_none_or(|slice| slice >= WIDER * it as u64))
            && (stream.end - stream.at).saturating_mul(WIDER) > stream.at
    }

    /// A cold cache fetches a whole file for each request that it gets meanwhile, and answers a range
    /// when it gets there. So if a file takes several, the first goes alone, and is for the last byte.
    async fn probe(&self, piece: &Piece) -> Result<(), FetchError> {
        let probe = self.mirror.probe(&piece.url);
        let mut probe = probe.lock().await;
        if let Probe::Unsent = *probe {
            self.throttle.uplink.request(piece.url.as_str()).await;
            let range = Some(piece.file_len - 1..piece.file_len);
            let wait = self.mirror.fit(|fit| fit.wait_for_file(piece.file_len));
            let request = Request { range, ..Request::new(piece.url.clone(), wait) };
            let (client, buffer) = (self.client.clone(), self.throttle.buffer());
            *probe = Probe::Waiting(Box::pin(async move { client.send(&request, buffer).await }));
        }
        let Probe::Waiting(answer) = &mut *probe else { return Ok(()) };
        let began = Instant::now();
        let answer = tell_if_slow(answer, || self.mirror.note_setback(FetchError::Slow)).await;
        *probe = Probe::Unsent;
        self.throttle.count_overhead(answer.as_ref().map_or(0, Body::head_len));
        match answer {
            Ok(body) if !body.is_range() => {
                let stream = stream_of(piece, 0..0, body, self.throttle.buffer())?;
                self.mirror.note_whole_answer();
                self.mirror.note_setback(FetchError::IgnoresRanges);
                self.mirror.park(stream);
            }
            // A compressed copy of a patch is a little longer, so that was not quite its last byte.
            Ok(body) if body.is_encoded() => sleep(began.elapsed() / 10).await,
            Ok(body) if body.has_begun() => self.mirror.note_range(),
            Ok(_) => return Err(FetchError::Truncated),
            // What the mirror has of a file that is cut short is still of use.
            Err(FetchError::Status(StatusCode::RANGE_NOT_SATISFIABLE)) => {}
            Err(error) => {
                self.mirror.fit(|fit| fit.failed(1, began.elapsed(), &error));
                return Err(error);
            }
        }
        *probe = Probe::Answered;
        Ok(())
    }

    /// An answer that has not yet passed the start of `range`. `url` is where the last one came from.
    async fn open(
        &self,
        piece: &Piece,
        range: Range<u64>,
        url: &Url,
    ) -> Result<(Stream, Prepaid), FetchError> {
        let (from, near) = (range.start, SKIP_MAX.min(piece.len()));
        if from > 0 && self.is_out_of_order() {
            return Err(FetchError::IgnoresRanges);
        } else if let Some(stream) = self.mirror.unpark(&piece.url, from, near) {
            return Ok((stream, Prepaid::default()));
        }
        let mut answer = self.ask(piece, range.clone(), url).await;
        // The link that we were redirected to may have expired, and some hosts say so with a page.
        if *url != piece.url && answer.as_ref().is_err_and(|it| it.miss() != crate::Miss::NoAnswer)
        {
            answer = self.ask(piece, range, &piece.url).await;
        }
        let (stream, prepaid) = answer?;
        if stream.body.is_range() {
            self.mirror.note_range();
            return Ok((stream, prepaid));
        } else if piece.len() == piece.file_len && from <= near {
            return Ok((stream, prepaid));
        }
        let is_no_use_asking = self.mirror.note_whole_answer();
        if from <= near || (is_no_use_asking && self.is_in_order) {
            return Ok((self.mirror.unpark(&piece.url, from, u64::MAX).unwrap_or(stream), prepaid));
        }
        self.mirror.park(stream);
        Err(FetchError::IgnoresRanges)
    }

    async fn ask(
        &self,
        piece: &Piece,
        Range { start: from, end }: Range<u64>,
        url: &Url,
    ) -> Result<(Stream, Prepaid), FetchError> {
        let fit = self.mirror.fit(|fit| *fit);
        let range = Some(from..end.min(from + fit.len));
        let range = range.filter(|_| from > 0 || !fit.was_encoded);
        let wait = if self.is_in_order { fit.wait_for_file(piece.file_len) } else { fit.wait };
        let mut request = Request { range, ..Request::new(url.clone(), wait) };
        loop {
            let is_slow = || self.mirror.note_setback(FetchError::Slow);
            let buffer = self.throttle.buffer();
            let asked = self.client.ask(&request, self.throttle, is_slow).await;
            // The ranges of a file that is stored compressed are those of the compressed copy.
            let is_useless = match &asked.answer {
                Ok(body) => body.is_range() && body.is_encoded(),
                Err(error) => matches!(error, FetchError::Status(status) if *status == 416),
            };
            if is_useless && request.range.take().is_some() {
                continue;
            }
            let len = asked.prepaid.bytes;
            let stream =
                asked.answer.and_then(|body| stream_of(piece, from..from + len, body, buffer));
            self.mirror.fit(|fit| match &stream {
                Ok(stream) => {
                    fit.was_encoded = stream.body.is_encoded();
                    fit.answered(len, asked.took);
                }
                Err(error) => fit.failed(len, asked.took, error),
            });
            return Ok((stream?, asked.prepaid));
        }
    }

    /// Reads until the place is full or the answer ends. `from` is where `done` lies in the file.
    async fn copy(
        &self,
        stream: &mut Stream,
        from: u64,
        place: &mut [u8],
        done: &mut usize,
        mut prepaid: Prepaid,
    ) -> Result<(), FetchError> {
        let end = stream.end.min(from + (place.len() - *done) as u64);
        while stream.at < end && !self.is_too_narrow(stream) {
            let is_wanted = stream.at >= from;
            let len_max = if is_wanted { end } else { from } - stream.at;
            let chunk = stream.body.read(len_max.try_into().unwrap_or(usize::MAX)).await?;
            let chunk = chunk.ok_or(FetchError::Truncated)?;
            stream.at += chunk.len() as u64;
            if is_wanted {
                place[*done..][..chunk.len()].copy_from_slice(&chunk);
                *done += chunk.len();
                self.has_any_come.fetch_or(*done >= PROGRESS_MIN.min(place.len()), Relaxed);
            }
            self.throttle.pass(chunk.len(), &mut prepaid).await;
        }
        Ok(())
    }
}

/// Works out which of the file's bytes an answer holds. The hash is the judge of whether it does.
fn stream_of(
    piece: &Piece,
    asked: Range<u64>,
    body: Body,
    buffer: Option<usize>,
) -> Result<Stream, FetchError> {
    let Range { start: at, end } = match (body.is_range(), body.file_version()) {
        (true, _) if !body.has_begun() => return Err(FetchError::Truncated),
        (true, _) => match body.content_range() {
            None if body.stated_len.is_none_or(|len| len == asked.end - asked.start) => asked,
            Some((_, Some(len))) if len < asked.end => {
                return Err(FetchError::OtherLength(len, piece.file_len));
            }
            // A cache that keeps files in blocks may begin with a whole one.
            Some((range, _)) if range.contains(&asked.start) => range,
            _ => return Err(FetchError::OtherRange),
        },
        (false, Some((len, _))) if len == piece.file_len => 0..len,
        (false, _) if body.is_page() && !piece.url.path().contains(".htm") => {
            return Err(FetchError::Page);
        }
        (false, Some((len, _))) => return Err(FetchError::OtherLength(len, piece.file_len)),
        (false, None) => 0..piece.file_len,
    };
    Ok(Stream { file: piece.url.clone(), body, at, end, buffer })
}
