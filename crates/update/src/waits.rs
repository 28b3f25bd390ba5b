//! Tells the studio's service when a download has begun, and when the update has finished.

use std::sync::mpsc::{self, Sender};
use std::sync::{Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::service::{Wait, servers_of, tell_of_a_wait};
use patchswarm_runtime::{self as runtime, Manifest, PeerId};

use crate::Report;

/// The start is told once the player's region is known, or after this long.
const REGION_WAIT: Duration = Duration::from_secs(3);

/// Watches an update's reports. One that downloads nothing tells nothing.
pub(crate) struct Stopwatch {
    began_at: Instant,
    manifest: Manifest,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Sends to the thread that tells, until the last word.
    outbox: Option<Sender<Wait>>,
    thread: Option<JoinHandle<()>>,
    region: Option<String>,
    has_downloaded: bool,
    has_told_of_the_start: bool,
}

impl Stopwatch {
    pub(crate) fn start(options: &runtime::Options, began_at: Instant) -> Self {
        let (manifest, mut state) = (options.manifest.clone(), State::default());
        if !servers_of(&manifest, &PeerId([0; 32])).is_empty() {
            let ((outbox, waits), options) = (mpsc::channel(), options.clone());
            let tell = move || {
                let tell = |is_counted, wait| tell_of_a_wait(&options, Wait { is_counted, ..wait });
                waits.into_iter().fold(false, tell);
            };
            state.thread = thread::Builder::new().name("waits".into()).spawn(tell).ok();
            state.outbox = Some(outbox);
        }
        Self { began_at, manifest, state: Mutex::new(state) }
    }

    pub(crate) fn observe(&self, report: &Report) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        let waited = self.began_at.elapsed();
        let wait = |state: &State| Wait {
            region: state.region.clone(),
            waited_ms: waited.as_millis() as u64,
            ..Wait::default()
        };
        match *report {
            Report::Peer(ref report) if let runtime::Report::Progress(status) = &**report => {
                let region = self.region(status.region);
                state.region = region.or(state.region.take());
                state.has_downloaded |= status.done_bytes < status.total_bytes;
                if state.has_downloaded
                    && (state.region.is_some() || waited >= REGION_WAIT)
                    && !std::mem::replace(&mut state.has_told_of_the_start, true)
                {
                    state.outbox.iter().for_each(|it| _ = it.send(wait(&state)));
                }
            }
            Report::Saved { swarm_bytes, mirror_bytes, .. }
            | Report::Fetched { swarm_bytes, mirror_bytes, .. } => {
                state.region = state.region.take().or_else(|| self.region(None));
                let last = Wait { finished: true, mirror_bytes, ..wait(&state) };
                let is_of_note = state.has_downloaded || swarm_bytes + mirror_bytes > 0;
                state.outbox.take().filter(|_| is_of_note).map(|it| it.send(last));
            }
            _ => {}
        }
    }

    /// The name of the region at this place in the list, or of its only one.
    fn region(&self, place: Option<usize>) -> Option<String> {
        let list = self.manifest.seeders()?;
        list.name_of(place.or((list.regions().len() == 1).then_some(0))?).map(Into::into)
    }

    /// Waits until all has been told.
    pub(crate) fn finish(&self) {
        let State { thread, .. } =
            std::mem::take(&mut *self.state.lock().unwrap_or_else(PoisonError::into_inner));
        thread.map(JoinHandle::join);
    }
}
