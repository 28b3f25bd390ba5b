//! Fetching one generation: which failures are borne, and for how long.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use patchswarm_trust::{Generation, Manifest, WebUrl};
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};

use super::Client;
use super::piece::{PROGRESS_MIN, Reader};
use super::request::Request;
use crate::body::STALL;
use crate::ranges::{self, Piece};
use crate::retry::Backoff;
use crate::{FetchError, Mirror, Throttle, way};

/// A generation may hold thousands of small files, and each costs a round trip.
const PIECES_AT_ONCE: usize = 4;

/// Enough bytes to tell a file from a web page that is sent in its place.
const SAMPLE_LEN: u64 = 512;

const FIRST_PAUSE: Duration = Duration::from_millis(20);

/// What has come of a generation is kept while its requests fail for this long: in a way that may pass,
/// or in one that will hardly. Then its place goes to another, which the mirror may be able to give.
const KEEP_THROUGH_OUTAGE: Duration = Duration::from_secs(120);
const KEEP_THROUGH_REFUSAL: Duration = Duration::from_secs(5);

/// How the pieces of one generation have fared so far.
#[derive(Default)]
struct Progress {
    has_any_failed: AtomicBool,
    /// After a failure the requests take turns, since the server may limit our connections.
    turn: RwLock<()>,
}

impl Client {
    /// Fetches a generation, and checks it against the manifest. Once a part has come it goes on
    /// through failures, which [`Mirror::take_setback`] tells of.
    pub async fn generation(
        &self,
        manifest: &Manifest,
        mirror: &Mirror,
        generation: u32,
        throttle: &Throttle,
    ) -> Result<Generation, FetchError> {
        let (layout, progress) = (manifest.layout(), Progress::default());
        let reader = Reader::new(self, mirror, throttle);
        let mut bytes = vec![0; layout.padded_len(generation)];
        bytes.truncate(layout.file_len(generation));
        let (mut rest, mut fetches) = (&mut bytes[..], Vec::new());
        for piece in ranges::pieces(manifest, &WebUrl::parse(&mirror.url)?, generation) {
            let place = rest.split_off_mut(..piece.len() as usize);
            fetches.push((piece, place.expect("the pieces make up the generation")));
        }
        let has_company = fetches.len() > 1;
        // Boxed, since the compiler cannot otherwise tell that the whole may go to another thread.
        let mut ended = stream::iter(fetches)
            .map(|(piece, place)| insist(&reader, piece, place, has_company, &progress))
            .buffer_unordered(PIECES_AT_ONCE)
            .boxed();
        while ended.next().await.transpose()?.is_some() {}
        drop(ended);
        let manifest = manifest.clone();
        let check = move || Generation::check(&manifest, generation, bytes);
        tokio::task::spawn_blocking(check).await.ok().flatten().ok_or(FetchError::Wrong)
    }

    /// Whether the mirror at `url` offers the files that hold a generation. Only the start of each is asked for.
    pub async fn offers(
        &self,
        manifest: &Manifest,
        url: &str,
        generation: u32,
        throttle: &Throttle,
    ) -> bool {
        let Ok(mirror) = WebUrl::parse(url) else { return false };
        for piece in ranges::pieces(manifest, &mirror, generation) {
            let range = Some(piece.range.start..piece.range.start + piece.len().min(SAMPLE_LEN));
            let request = Request { range, ..Request::new(piece.url, STALL) };
            if !self.ask(&request, throttle, || ()).await.answer.is_ok_and(|it| !it.is_page()) {
                return false;
            }
        }
        true
    }
}

/// Once anything has come, one failure must not throw it away: of a thousand requests, one nearly
/// always fails.
async fn insist(
    reader: &Reader<'_>,
    piece: Piece,
    place: &mut [u8],
    has_company: bool,
    progress: &Progress,
) -> Result<(), FetchError> {
    let (mut backoff, mut failing_since, mut done) = (Backoff(FIRST_PAUSE), None, 0);
    let mut was_cut = false;
    loop {
        let is_alone = !has_company || progress.has_any_failed.load(Relaxed);
        let turn = match is_alone {
            true => (Some(progress.turn.write().await), None),
            false => (None, Some(progress.turn.read().await)),
        };
        let done_before = done;
        let fill = reader.fill(&piece, place, &mut done, was_cut);
        let filled = match failing_since.is_some() || reader.mirror.fit(|fit| fit.has_just_failed())
        {
            true => way::go_first(&piece.url, fill).await,
            false => fill.await,
        };
        let Err(error) = filled else { break };
        drop(turn);
        was_cut = done == done_before
            && matches!(error, FetchError::Truncated | FetchError::Unreachable(_));
        if done >= done_before + PROGRESS_MIN {
            (backoff, failing_since) = (Backoff(FIRST_PAUSE), None);
        }
        let failing_for = failing_since.get_or_insert_with(Instant::now).elapsed();
        let is_hopeless = match (&error, reader.has_any_come.load(Relaxed)) {
            (FetchError::IgnoresRanges, _) if reader.is_out_of_order() => true,
            // Either a range comes soon, or the file may be read through.
            (FetchError::IgnoresRanges, has_any_come) => !has_any_come && !reader.is_in_order,
            (_, false) if !error.may_pass() => true,
            // To give up would make the whole mirror rest.
            (_, false) if reader.mirror.fit(|fit| fit.seems_sound()) => {
                failing_for >= KEEP_THROUGH_REFUSAL
            }
            (_, false) => is_alone,
            (_, true) if error.may_pass() => failing_for >= KEEP_THROUGH_OUTAGE,
            (_, true) => failing_for >= KEEP_THROUGH_REFUSAL,
        };
        if is_hopeless {
            return Err(error);
        }
        let pause = backoff.after(&error);
        progress.has_any_failed.store(true, Relaxed);
        reader.mirror.note_setback(error);
        sleep(pause).await;
    }
    Ok(())
}
