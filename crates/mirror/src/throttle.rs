//! Keeps what comes from mirrors and from the swarm, together, under the user's limit.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_pacing::Bucket;

use crate::Uplink;

/// A pause that is not used is saved up for this long, which covers a coarse timer.
const BURST: Duration = Duration::from_millis(50);

/// The swarm's bytes hold mirrors back for no longer than this.
const SWARM_DEBT_MAX: Duration = Duration::from_secs(2);

/// Headers count towards the limit, and take this share of a full TCP packet.
const HEADER_SHARE: f64 = 0.045;

/// Counts the bytes from mirrors, and says when to read more.
#[derive(Debug)]
pub struct Throttle {
    account: Mutex<Account>,
    /// Reading makes us send, so it waits for this too.
    pub uplink: Uplink,
}

#[derive(Debug)]
struct Account {
    bits_per_s: Option<u64>,
    bucket: Bucket<Instant>,
    /// What that would be with no mirror.
    swarm_alone: Bucket<Instant>,
    /// All that the swarm has been charged.
    swarm_cost: Duration,
    mirror_bytes: u64,
    swarm_bytes: u64,
}

/// The account just after a mirror's bytes were charged.
#[derive(Clone, Copy)]
struct Turn {
    bucket: Bucket<Instant>,
    swarm_cost: Duration,
}

impl Default for Throttle {
    fn default() -> Self {
        let bucket = Bucket::new(Instant::now());
        let account = Mutex::new(Account {
            bits_per_s: None,
            bucket,
            swarm_alone: bucket,
            swarm_cost: Duration::ZERO,
            mirror_bytes: 0,
            swarm_bytes: 0,
        });
        Self { account, uplink: Uplink::default() }
    }
}

impl Throttle {
    /// `None` is no limit.
    pub fn set_limit(&self, bits_per_s: Option<u64>) {
        let mut account = self.account();
        if std::mem::replace(&mut account.bits_per_s, bits_per_s) != bits_per_s {
            account.bucket = Bucket::new(Instant::now());
            account.swarm_alone = account.bucket;
        }
    }

    /// The swarm has delivered this much in all. It never waits, so mirrors get what it leaves.
    pub fn count_swarm(&self, total_bytes: u64) {
        let mut account = self.account();
        let bytes = total_bytes - std::mem::replace(&mut account.swarm_bytes, total_bytes);
        // The swarm keeps to the limit by itself, and what it overshoots must not pile up.
        if account.swarm_alone.debt(Instant::now()) < SWARM_DEBT_MAX {
            let cost = account.charge(bytes);
            account.swarm_alone.charge(Instant::now() - BURST, cost);
            account.swarm_cost += cost;
        }
    }

    /// All that mirrors have sent, good or bad.
    pub fn mirror_bytes(&self) -> u64 {
        self.account().mirror_bytes
    }

    /// Counts bytes from a mirror, and waits until more may be read.
    pub(crate) async fn pass(&self, bytes: usize) {
        let turn = self.account().take_turn(bytes as u64);
        self.uplink.acknowledge(bytes).await;
        self.wait(turn).await;
    }

    /// The same for the head of an answer, which for a small file is much of it, but is no data.
    pub(crate) async fn pass_head(&self, bytes: usize) {
        let turn = {
            let mut account = self.account();
            account.charge(bytes as u64);
            account.take_turn(0)
        };
        self.wait(turn).await;
    }

    async fn wait(&self, turn: Turn) {
        // In steps, so that a limit that is lifted meanwhile ends the wait.
        loop {
            let wait = self.account().wait_for(turn);
            if wait.is_zero() {
                return;
            }
            tokio::time::sleep(wait.min(Duration::from_secs(1))).await;
        }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Account {
    fn take_turn(&mut self, bytes: u64) -> Turn {
        self.mirror_bytes += bytes;
        self.charge(bytes);
        Turn { bucket: self.bucket, swarm_cost: self.swarm_cost }
    }

    /// What the swarm has brought since goes ahead, and what other mirrors have does not.
    fn wait_for(&self, Turn { mut bucket, swarm_cost }: Turn) -> Duration {
        bucket.postpone(self.swarm_cost - swarm_cost);
        let now = Instant::now();
        bucket.debt(now).min(self.bucket.debt(now))
    }

    /// Returns how long these bytes take at the limit.
    fn charge(&mut self, bytes: u64) -> Duration {
        let Some(bits_per_s) = self.bits_per_s else { return Duration::ZERO };
        let cost_s = bytes as f64 * 8.0 * (1.0 + HEADER_SHARE) / bits_per_s.max(1) as f64;
        let cost = Duration::from_secs_f64(cost_s);
        self.bucket.charge(Instant::now() - BURST, cost);
        cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A minute's worth at the limit.
    const MINUTE: u64 = 7_500_000;

    fn limited() -> Throttle {
        let throttle = Throttle::default();
        throttle.set_limit(Some(1_000_000));
        throttle
    }

    fn minutes_owed(throttle: &Throttle) -> f64 {
        (throttle.account().bucket.debt(Instant::now()).as_secs_f64() / 60.0).round()
    }

    #[test]
    fn the_swarms_bytes_count_while_a_mirror_is_in_debt() {
        let throttle = limited();
        throttle.account().charge(MINUTE);
        throttle.count_swarm(MINUTE);
        assert_eq!(minutes_owed(&throttle), 2.0);
    }

    #[test]
    fn a_waiting_mirror_yields_to_the_swarm_and_not_to_other_mirrors() {
        let throttle = limited();
        let turn = throttle.account().take_turn(MINUTE);
        throttle.account().take_turn(5 * MINUTE);
        throttle.count_swarm(MINUTE);
        assert_eq!((throttle.account().wait_for(turn).as_secs_f64() / 60.0).round(), 2.0);
    }

    #[test]
    fn what_the_swarm_overshoots_does_not_pile_up() {
        let throttle = limited();
        (1..=5).for_each(|minutes| throttle.count_swarm(minutes * MINUTE));
        assert_eq!(minutes_owed(&throttle), 1.0);
    }
}
