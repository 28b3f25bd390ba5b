//! What lasts from one release to the next within one run: the install's lock, the ledger, the place in the swarm, and
//! the time to linger.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{ChannelCopy, Controls, Manifest, Swarms};
use patchswarm_trust::PatchId;

use crate::Report;
use crate::channel::Channel;
use crate::install::Pace;
use crate::locking::InstallLock;
use crate::release::loader_for;
use crate::waits::Stopwatch;

/// Between tries at the manifest of a rollout's other release.
const RETRY_PAUSE: Duration = Duration::from_secs(30);

pub(crate) struct Session {
    pub(crate) swarms: Swarms,
    pub(crate) lock: Arc<InstallLock>,
    pub(crate) channel: Channel,
    /// Present for an update.
    pub(crate) stopwatch: Option<Arc<Stopwatch>>,
    linger: Duration,
    /// When the game was first ready, or all was first fetched.
    ready_at: OnceLock<Instant>,
    /// Whether the present work is a fetch that nobody has asked for, while the update lingers.
    is_in_the_background: AtomicBool,
    /// The other releases whose manifests have been asked for.
    companions: Arc<Mutex<BTreeSet<PatchId>>>,
    /// Stopped at the end, for the threads that load those.
    loading: Controls,
}

impl Session {
    /// `seed` is the install's lot.
    pub(crate) fn new(
        install: &Path,
        seed: Option<[u8; 16]>,
        linger: Duration,
        pace: &Pace,
    ) -> Self {
        let lock = Arc::new(InstallLock::new(install));
        let channel = Channel::new(lock.clone(), seed);
        let tell = pace.tell.clone();
        let swarms =
            Swarms::of_a_player(&pace.controls, move |it| tell(Report::Peer(Box::new(it))));
        let (ready_at, is_in_the_background, companions, loading) = Default::default();
        Self {
            swarms,
            lock,
            channel,
            stopwatch: None,
            linger,
            ready_at,
            is_in_the_background,
            companions,
            loading,
        }
    }

    /// How much longer the update lingers. The first call begins that.
    pub(crate) fn linger_left(&self) -> Duration {
        self.linger.saturating_sub(self.ready_at.get_or_init(Instant::now).elapsed())
    }

    /// Whether that has begun.
    pub(crate) fn is_lingering(&self) -> bool {
        self.ready_at.get().is_some()
    }

    pub(crate) fn is_in_the_background(&self) -> bool {
        self.is_in_the_background.load(Ordering::Relaxed)
    }

    pub(crate) fn set_in_the_background(&self, is: bool) {
        self.is_in_the_background.store(is, Ordering::Relaxed);
    }

    /// Two peers trade only if they hold a release in common, so each side of a rollout loads the other's manifest.
    pub(crate) fn hold_the_rest_of(&self, manifest: &Manifest) {
        let Some(channel) = manifest.channel_state().filter(|_| self.swarms.is_running()) else {
            return;
        };
        let others = channel.live.into_iter().chain(channel.next).filter(|it| *it != manifest.id());
        // The channel's new live release is about to be loaded anyway.
        for patch in others.filter(|_| channel.gives(manifest.id(), manifest.cohort())) {
            if self.companions.lock().unwrap_or_else(PoisonError::into_inner).insert(patch) {
                let (by, swarms, controls) =
                    (manifest.clone(), self.swarms.clone(), self.loading.clone());
                let load = move || load(&by, patch, &controls).map(|it| swarms.hold(it));
                thread::Builder::new().name("rollout".into()).spawn(load).ok();
            }
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.loading.stop();
        self.swarms.close();
    }
}

/// Tries until the `controls` are stopped.
fn load(by: &Manifest, patch: PatchId, controls: &Controls) -> Option<Manifest> {
    let channel = ChannelCopy::of(by)?;
    loop {
        match loader_for(by, controls).release(&channel, patch) {
            Ok(manifest) => return Some(manifest),
            Err(error) => tracing::debug!(%error, "a rollout's other release is not shared yet"),
        }
        controls.sleep(RETRY_PAUSE).then_some(())?;
    }
}
