//! What an update tells its owner, and how it hears that it should pause or stop.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::Controls;
use patchswarm_trust::{Manifest, PatchId, PeerId};
use serde::Serialize;

use crate::Error;

/// A phase's progress is told this often at most.
const REPORT_EVERY: Duration = Duration::from_millis(250);

/// How soon a change to the controls is noticed while nothing else happens.
pub(crate) const POLL: Duration = Duration::from_millis(20);

/// A wait for a yes that takes longer than this counts as a pause, after which the game is hashed again.
const WAIT_MAX: Duration = Duration::from_secs(600);

/// Something that the owner of an update may want to show. As JSON, it is what `--json` prints.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Report {
    /// The update is about to work on this release, whose parts have `game_bytes` in all. It comes again if the
    /// channel goes on. `is_installed` and [`quick`](crate::Options::quick) tell how much work to expect.
    Release {
        release: PatchId,
        version: String,
        game_bytes: u64,
        is_installed: bool,
        quick: bool,
        #[serde(skip)]
        manifest: Box<Manifest>,
    },
    /// When a phase begins, and a few times a second during it.
    Phase { phase: Phase, done_bytes: u64, total_bytes: u64 },
    /// The install has been checked. `from` names the build whose delta is used, if any is. If the
    /// result turns out wrong, as when a file is changed meanwhile, another plan follows.
    Planned { from: Option<String>, download_bytes: u64, disk_bytes: u64, in_place: Vec<String> },
    /// The game is about to be half updated, so it must not be started until it is playable or saved. A stop that has
    /// come by the time that this is told leaves the game as it is. It is not told of a game that is half updated already.
    Changing,
    /// The file at a listed path may be the player's own, so it has been moved here and not deleted.
    SetAside {
        path: String,
        #[serde(serialize_with = "patchswarm_runtime::serialize_path")]
        to: PathBuf,
    },
    /// An old version had a file at this path, and no record says whether the one there now is that
    /// or the player's own. It has been left where it is.
    Left { path: String },
    /// The install is verified and synced, and the game may be started. The bytes are this run's.
    Saved { version: String, swarm_bytes: u64, mirror_bytes: u64 },
    /// For a release with parts: these are verified and synced, and the game may be started. Any others follow.
    Playable { version: String, parts: Vec<String> },
    /// A sealed release is downloaded. The update shares it, and waits for its key. The game is unchanged.
    Sealed { version: String },
    /// Ends an update that [only fetches](crate::Options::fetch_only), in place of `Saved`.
    Fetched { version: String, swarm_bytes: u64, mirror_bytes: u64 },
    /// The update was to linger, but holds no download, and so ends.
    NothingToShare,
    /// The channel has gone on to this release, and the update waits to be
    /// [given](Controls::set_ticket) a ticket for it and for this peer key.
    NeedsTicket { release: PatchId, peer: PeerId },
    /// From the peer that fetches the payload, and serves it afterwards.
    #[serde(untagged)]
    Peer(Box<patchswarm_runtime::Report>),
}

/// The stages of an update, in their order. Checking comes again before the commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Hashing files.
    Checking,
    /// Fetching the payload, and making the new files from it as it comes. The bytes are those made;
    /// the peer's own progress has those fetched. The old version can still be played.
    Downloading,
    /// The download is complete, and the last of the new files are being made.
    Applying,
    /// Rewriting large files where they lie. The game cannot be played until the update ends.
    Rewriting,
    /// Syncing the new files and moving them into place.
    Committing,
}

#[derive(Clone)]
pub(crate) struct Pace {
    pub(crate) controls: Controls,
    pub(crate) tell: Arc<dyn Fn(Report) + Send + Sync>,
    /// The reason that one of the update's peers was given. On a full disk, the state folder does
    /// not have it.
    pub(crate) withdrawn: Arc<OnceLock<String>>,
    /// The version that the owner has been told it may start.
    pub(crate) playable: Arc<OnceLock<String>>,
    /// The version that was put in place just as its channel went on, and why it is withdrawn, if it is.
    pub(crate) passed: Arc<OnceLock<(String, Option<String>)>>,
    /// Held by whoever reports progress: the peer for as long as it runs, or else the heartbeat.
    pub(crate) reporter: Arc<Mutex<()>>,
    heeds_withdrawals: Arc<AtomicBool>,
    long_waits: Arc<AtomicU64>,
}

/// One phase's progress, which any thread may add to.
pub(super) struct Meter<'a> {
    pace: &'a Pace,
    phase: Phase,
    done: AtomicU64,
    total_bytes: u64,
    told_at: Mutex<Instant>,
}

impl Pace {
    pub(crate) fn new(controls: Controls, tell: Arc<dyn Fn(Report) + Send + Sync>) -> Self {
        let (withdrawn, playable, passed, reporter, heeds_withdrawals, long_waits) =
            Default::default();
        Self {
            controls,
            tell,
            withdrawn,
            playable,
            passed,
            reporter,
            heeds_withdrawals,
            long_waits,
        }
    }

    /// For work that nobody watches or stops.
    pub(crate) fn unwatched() -> Self {
        Self::new(Controls::default(), Arc::new(drop))
    }

    /// For work that can be stopped, within a phase that has been told already.
    pub(super) fn untold(&self) -> Self {
        Self { tell: Arc::new(drop), ..self.clone() }
    }

    pub(crate) fn telling_only(&self, is_told: fn(&Report) -> bool) -> Self {
        let tell = self.tell.clone();
        let tell = move |report| {
            if is_told(&report) {
                tell(report);
            }
        };
        Self { tell: Arc::new(tell), ..self.clone() }
    }

    /// For work that is told, and after which the game can be played again.
    pub(super) fn unstoppable(&self) -> Self {
        Self::new(Controls::default(), self.tell.clone())
    }

    /// Whether a withdrawal ends a pause, and the update with it.
    pub(super) fn heed_withdrawals(&self, heeds: bool) {
        self.heeds_withdrawals.store(heeds, Ordering::SeqCst);
    }

    /// Waits out a pause, and fails if the owner has said to stop.
    pub(crate) fn go_on(&self) -> Result<(), Error> {
        while self.controls.is_paused() && !self.controls.is_stopped() {
            if let Some(reason) = self.withdrawn.get()
                && self.heeds_withdrawals.load(Ordering::SeqCst)
            {
                return Err(patchswarm_runtime::Error::Withdrawn(reason.clone()).into());
            }
            thread::sleep(POLL);
        }
        if self.controls.is_stopped() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// The same, after a check that a pause would make stale: a player may pause in order to play.
    pub(super) fn go_on_after<T>(
        &self,
        mut check: impl FnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            self.go_on()?;
            let pauses = self.controls.pauses_ended();
            let checked = check()?;
            let is_held = self.controls.is_paused() || self.controls.is_stopped();
            if !is_held && self.controls.pauses_ended() == pauses {
                return Ok(checked);
            }
        }
    }

    /// For an answer that may take as long as an outage does.
    pub(super) fn wait_for<T>(&self, answer: impl FnOnce() -> T) -> T {
        let (since, answer) = (Instant::now(), answer());
        self.long_waits.fetch_add((since.elapsed() > WAIT_MAX).into(), Ordering::SeqCst);
        answer
    }

    /// How many pauses and long waits have ended.
    pub(super) fn waits_ended(&self) -> u64 {
        self.controls.pauses_ended() + self.long_waits.load(Ordering::SeqCst)
    }

    pub(super) fn start(&self, phase: Phase, total_bytes: u64) -> Meter<'_> {
        (self.tell)(Report::Phase { phase, done_bytes: 0, total_bytes });
        Meter { pace: self, phase, done: 0.into(), total_bytes, told_at: Instant::now().into() }
    }
}

impl Meter<'_> {
    /// Also a good moment to pause or stop.
    pub(super) fn add(&self, bytes: u64) -> Result<(), Error> {
        let Self { pace, phase, total_bytes, .. } = *self;
        let mut told_at = self.told_at.lock().unwrap_or_else(PoisonError::into_inner);
        let done_bytes = self.done.fetch_add(bytes, Ordering::Relaxed) + bytes;
        if bytes > 0 && told_at.elapsed() >= REPORT_EVERY {
            *told_at = Instant::now();
            (pace.tell)(Report::Phase { phase, done_bytes, total_bytes });
        }
        drop(told_at);
        pace.go_on()
    }
}
