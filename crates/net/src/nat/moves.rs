//! Noticing that our outside address has changed, so that links can be [repaired](crate::repair).
//!
//! Nothing on this machine shows that a carrier has given it another port. A link that stops answering
//! hints at it, and a server's sighting settles it.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use patchswarm_pacing::Bucket;
use tokio::sync::watch;

use crate::locks::lock;

/// So many questions to our home in this long, since any neighbour can fall silent at will.
const QUESTIONS_MAX: (u32, Duration) = (2, Duration::from_secs(4));
/// Stand-ins may be hostile, and all together are believed once in this long.
const CLAIM_GAP: Duration = Duration::from_secs(10);

pub(crate) struct Moves {
    questions: Mutex<Bucket<Instant>>,
    claims: Mutex<Bucket<Instant>>,
    pub(super) doubted: watch::Sender<()>,
    pub(super) found: watch::Sender<()>,
}

impl Moves {
    pub(super) fn new(now: Instant) -> Self {
        let (doubted, found) = Default::default();
        let [questions, claims] = [Bucket::new(now); 2].map(Mutex::new);
        Self { questions, claims, doubted, found }
    }

    /// Has our home asked where we are, unless that has been done too often of late.
    pub(crate) fn doubt(&self) {
        if lock(&self.questions).take(Instant::now(), QUESTIONS_MAX.0, QUESTIONS_MAX.1) {
            self.doubted.send_replace(());
        }
    }

    pub(super) fn found_by_stand_in(&self) {
        if lock(&self.claims).spend(Instant::now(), CLAIM_GAP, Duration::ZERO) {
            self.found.send_replace(());
        }
    }

    /// Changes once we have moved, and know what kind of NAT we are now behind.
    pub(crate) fn watch(&self) -> watch::Receiver<()> {
        self.found.subscribe()
    }
}
