//! Tells the studio's service when a release's download has begun, and when the release is installed.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use patchswarm_runtime::service::{Wait, servers_of, tell_of_a_wait};
use patchswarm_runtime::{self as runtime, PeerId};

use crate::Report;

/// The start is told once the player's region is known, or after this long.
const REGION_WAIT: Duration = Duration::from_secs(3);

/// A player's exit may wait so long for all that is yet to be told. A handshake and an answer take three round trips.
const TELLING_MAX: Duration = Duration::from_millis(1500);

/// What to tell, for which release, and by when.
type Word = (Wait, runtime::Options, Instant);

/// Watches an update's reports. One that finds its release installed and downloads nothing tells nothing.
pub(crate) struct Stopwatch(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the player began to wait. `None` from a save or a fetch until the next release.
    began_at: Option<Instant>,
    lap: Option<Lap>,
    region: Option<String>,
    /// The thread that tells, once there has been a word for it.
    teller: Option<(Sender<Word>, JoinHandle<()>)>,
}

/// The work on one release.
struct Lap {
    peer: runtime::Options,
    was_installed: bool,
    has_downloaded: bool,
    has_told_of_the_start: bool,
}

impl Stopwatch {
    pub(crate) fn new(began_at: Instant) -> Self {
        Self(Mutex::new(State { began_at: Some(began_at), ..State::default() }))
    }

    /// The reports that follow are of this `peer`'s release.
    pub(crate) fn begin(&self, peer: &runtime::Options, was_installed: bool) {
        let mut state = self.state();
        state.began_at.get_or_insert_with(Instant::now);
        let earlier = state.lap.take().filter(|it| it.peer.manifest.id() == peer.manifest.id());
        let (has_downloaded, has_told_of_the_start) =
            earlier.map(|it| (it.has_downloaded, it.has_told_of_the_start)).unwrap_or_default();
        let lap =
            || Lap { peer: peer.clone(), was_installed, has_downloaded, has_told_of_the_start };
        state.lap = (!servers_of(&peer.manifest, &PeerId([0; 32])).is_empty()).then(lap);
    }

    pub(crate) fn observe(&self, report: &Report) {
        let state = &mut *self.state();
        let Some((lap, began_at)) = state.lap.as_mut().zip(state.began_at) else { return };
        let (finished, mirror_bytes) = match *report {
            Report::Peer(ref report) if let runtime::Report::Progress(status) = &**report => {
                state.region = lap.region(status.region).or(state.region.take());
                lap.has_downloaded |= status.done_bytes < status.total_bytes;
                let is_due = lap.has_downloaded
                    && (state.region.is_some() || began_at.elapsed() >= REGION_WAIT);
                if !is_due || std::mem::replace(&mut lap.has_told_of_the_start, true) {
                    return;
                }
                (false, 0)
            }
            Report::Saved { swarm_bytes, mirror_bytes, .. }
            | Report::Fetched { swarm_bytes, mirror_bytes, .. } => {
                let is_saved = matches!(report, Report::Saved { .. });
                state.region = state.region.take().or_else(|| lap.region(None));
                state.began_at = None;
                let has_downloaded =
                    std::mem::take(&mut lap.has_downloaded) || swarm_bytes + mirror_bytes > 0;
                if !has_downloaded && (lap.was_installed || !is_saved) {
                    return;
                }
                (is_saved, mirror_bytes)
            }
            _ => return,
        };
        let (region, waited_ms) = (state.region.clone(), began_at.elapsed().as_millis() as u64);
        let wait = Wait { region, waited_ms, finished, mirror_bytes, is_counted: false };
        let word = (wait, lap.peer.clone(), Instant::now() + TELLING_MAX);
        state.teller = state.teller.take().or_else(start_a_teller);
        state.teller.as_ref().map(|(outbox, _)| outbox.send(word).ok());
    }

    /// Waits until all has been told.
    pub(crate) fn finish(&self) {
        let State { teller, .. } = std::mem::take(&mut *self.state());
        if let Some((outbox, thread)) = teller {
            drop(outbox);
            thread.join().ok();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lap {
    /// The name of the region at this place in the list, or of its only one.
    fn region(&self, place: Option<usize>) -> Option<String> {
        let list = self.peer.manifest.seeders()?;
        list.name_of(place.or((list.regions().len() == 1).then_some(0))?).map(Into::into)
    }
}

fn start_a_teller() -> Option<(Sender<Word>, JoinHandle<()>)> {
    let (outbox, words) = mpsc::channel();
    let thread = thread::Builder::new().name("waits".into()).spawn(|| tell_each(words));
    Some((outbox, thread.ok()?))
}

fn tell_each(words: Receiver<Word>) {
    let mut counted = BTreeSet::new();
    for (wait, peer, by) in words {
        let (release, within) = (peer.manifest.id(), by.saturating_duration_since(Instant::now()));
        if tell_of_a_wait(&peer, Wait { is_counted: counted.contains(&release), ..wait }, within) {
            counted.insert(release);
        }
    }
}
