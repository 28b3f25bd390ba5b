//! Keeps what comes from mirrors and from the swarm, together, under the user's limit.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_pacing::Bucket;

/// A pause that is not used is saved up for this long, which covers a coarse timer.
const BURST: Duration = Duration::from_millis(50);

/// The swarm's bytes hold mirrors back for no longer than this.
const SWARM_DEBT_MAX: Duration = Duration::from_secs(2);

/// Headers count towards the limit, and take this share of a full TCP packet.
const HEADER_SHARE: f64 = 0.045;

/// Counts the bytes from mirrors, and says when to read more.
#[derive(Debug)]
pub struct Throttle(Mutex<Account>);

#[derive(Debug)]
struct Account {
    bits_per_s: Option<u64>,
    bucket: Bucket<Instant>,
    mirror_bytes: u64,
    swarm_bytes: u64,
}

impl Default for Throttle {
    fn default() -> Self {
        let bucket = Bucket::new(Instant::now());
        Self(Mutex::new(Account { bits_per_s: None, bucket, mirror_bytes: 0, swarm_bytes: 0 }))
    }
}

impl Throttle {
    /// `None` is no limit.
    pub fn set_limit(&self, bits_per_s: Option<u64>) {
        let mut account = self.account();
        if std::mem::replace(&mut account.bits_per_s, bits_per_s) != bits_per_s {
            account.bucket = Bucket::new(Instant::now());
        }
    }

    /// The swarm has delivered this much in all. It never waits, so mirrors get what it leaves.
    pub fn count_swarm(&self, total_bytes: u64) {
        let mut account = self.account();
        let bytes = total_bytes - std::mem::replace(&mut account.swarm_bytes, total_bytes);
        // The swarm keeps to the limit by itself, and what it overshoots must not pile up.
        if account.bucket.debt(Instant::now()) < SWARM_DEBT_MAX {
            account.charge(bytes);
        }
    }

    /// All that mirrors have sent, good or bad.
    pub fn mirror_bytes(&self) -> u64 {
        self.account().mirror_bytes
    }

    /// Counts bytes from a mirror, and waits until more may be read.
    pub(crate) async fn pass(&self, bytes: usize) {
        let after_these = {
            let mut account = self.account();
            account.mirror_bytes += bytes as u64;
            account.charge(bytes as u64);
            account.bucket
        };
        // In steps, so that a limit that is lifted meanwhile ends the wait.
        loop {
            let now = Instant::now();
            let wait = after_these.debt(now).min(self.account().bucket.debt(now));
            if wait.is_zero() {
                return;
            }
            tokio::time::sleep(wait.min(Duration::from_secs(1))).await;
        }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Account {
    fn charge(&mut self, bytes: u64) {
        let Some(bits_per_s) = self.bits_per_s else { return };
        let cost_s = bytes as f64 * 8.0 * (1.0 + HEADER_SHARE) / bits_per_s.max(1) as f64;
        self.bucket.charge(Instant::now() - BURST, Duration::from_secs_f64(cost_s));
    }
}
