//! What has been learnt of one mirror and of the path to it. Its fetches share that.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use url::Url;

use crate::FetchError;
use crate::body::Body;
use crate::fit::Fit;

/// Some caches send the whole file until they have stored it. After so many in a row, it is of no use
/// to ask for a range. A mirror that has given ranges must also keep that up for a while, since
/// reading its file through would fetch again all that it has given.
const WHOLE_ANSWERS_MAX: u32 = 4;
const WHOLE_ANSWERS_TIME: Duration = Duration::from_secs(5);

/// A web server that holds the patch.
pub struct Mirror {
    pub(crate) url: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    fit: Fit,
    has_given_range: bool,
    /// How many have come since the last range, and when the first did.
    whole_answers: Option<(u32, Instant)>,
    gives_no_range: bool,
    /// An answer with a whole file, which the next generation can read on from.
    parked: Option<Stream>,
    probes: HashMap<Url, Arc<tokio::sync::Mutex<Probe>>>,
    setback: Option<FetchError>,
}

/// An answer, and where in its file it has got to.
pub(crate) struct Stream {
    pub(crate) file: Url,
    pub(crate) body: Body,
    pub(crate) at: u64,
    pub(crate) end: u64,
    /// Its connection's [buffer](crate::Throttle::buffer).
    pub(crate) buffer: Option<usize>,
}

/// The first request for a large file. It is kept here, so that it outlives a fetch that is called off.
#[derive(Default)]
pub(crate) enum Probe {
    #[default]
    Unsent,
    Waiting(BoxFuture<'static, Result<Body, FetchError>>),
    Answered,
}

impl Mirror {
    /// `url` is that of the patch: the file, or the folder.
    pub fn new(url: &str) -> Self {
        Self { url: url.into(), state: Mutex::default() }
    }

    /// Whether it sends whole files, so that its generations must be fetched one by one, in order.
    pub fn ignores_ranges(&self) -> bool {
        let state = self.state();
        state.gives_no_range || (state.whole_answers.is_some() && !state.has_given_range)
    }

    /// The first trouble since the last call that a fetch has not given up for.
    pub fn take_setback(&self) -> Option<FetchError> {
        self.state().setback.take()
    }

    pub(crate) fn note_setback(&self, error: FetchError) {
        self.state().setback.get_or_insert(error);
    }

    pub(crate) fn fit<T>(&self, with: impl FnOnce(&mut Fit) -> T) -> T {
        with(&mut self.state().fit)
    }

    pub(crate) fn note_range(&self) {
        let mut state = self.state();
        (state.has_given_range, state.gives_no_range) = (true, false);
        (state.whole_answers, state.parked) = (None, None);
    }

    /// Returns whether it is of no use to ask for a range again.
    pub(crate) fn note_whole_answer(&self) -> bool {
        let mut state = self.state();
        let (count, since) = state.whole_answers.unwrap_or((0, Instant::now()));
        let has_lasted = !state.has_given_range || since.elapsed() >= WHOLE_ANSWERS_TIME;
        state.whole_answers = Some((count.saturating_add(1), since));
        state.gives_no_range = count >= WHOLE_ANSWERS_MAX - 1 && has_lasted;
        state.gives_no_range
    }

    /// Keeps an answer that has more to give, unless one has got further in the same file.
    pub(crate) fn park(&self, stream: Stream) {
        if stream.at < stream.end && !stream.body.is_range() && self.ignores_ranges() {
            let parked = &mut self.state().parked;
            if !parked.as_ref().is_some_and(|it| it.file == stream.file && it.at > stream.at) {
                *parked = Some(stream);
            }
        }
    }

    /// The parked answer, if it gets to the byte `at` of this file within `skip_max` bytes. One that
    /// is past that byte is closed.
    pub(crate) fn unpark(&self, file: &Url, at: u64, skip_max: u64) -> Option<Stream> {
        let parked = &mut self.state().parked;
        let taken = parked.take_if(|it| it.file == *file && at.saturating_sub(it.at) <= skip_max);
        taken.filter(|it| it.at <= at)
    }

    pub(crate) fn probe(&self, file: &Url) -> Arc<tokio::sync::Mutex<Probe>> {
        self.state().probes.entry(file.clone()).or_default().clone()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
