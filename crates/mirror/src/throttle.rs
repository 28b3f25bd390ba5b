//! Keeps what comes from mirrors and from the swarm, together, under the user's limit.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_pacing::Bucket;

use crate::Uplink;

/// A pause that is not used is saved up for this long, which covers a coarse timer.
const BURST: Duration = Duration::from_millis(50);

/// The swarm's bytes hold mirrors back for no longer than this.
const SWARM_DEBT_MAX: Duration = Duration::from_secs(2);

/// Under a limit, one request asks for what it allows in this time. An answer comes at the line's
/// speed, into the system's buffer, however slowly we read.
const SLICE_TIME: Duration = Duration::from_millis(400);
/// But for no less than this, or the heads would take much of the limit.
const SLICE_MIN: u64 = 4_000;
/// A connection's receive buffer begins at about this size, and the system enlarges it only as fast as we read.
const SYSTEMS_BUFFER: u64 = 128 << 10;

/// Headers count towards the limit, and take this share of a full TCP packet.
const HEADER_SHARE: f64 = 0.045;

/// About what comes back for a statement or a channel: a head, a small file or a site's page, and their packets.
pub(crate) const SMALL_ANSWER: u64 = 1_000;
/// Routine looks for those take one part in so many of either limit.
const LOOKS_PARTS: u32 = 4;
/// So much of that part may go at once, and urgent looks use up no more than the second figure.
const LOOKS_AT_ONCE: Duration = Duration::from_secs(1);
const LOOKS_DEBT_MAX: Duration = Duration::from_secs(5);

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
    looks: Bucket<Instant>,
    /// All that the swarm has been charged.
    swarm_cost: Duration,
    mirror_bytes: u64,
    swarm_bytes: u64,
}

/// Bytes that were charged before they were asked for.
#[derive(Default)]
pub(crate) struct Prepaid {
    pub(crate) bytes: u64,
    /// They count only while this is the limit.
    bits_per_s: Option<u64>,
}

/// The account at the moment from which a mirror waits.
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
            looks: bucket,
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
            (account.swarm_alone, account.looks) = (account.bucket, account.bucket);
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

    /// Counts a request for a statement or a channel, which goes ahead of the mirrors' data.
    pub fn count_look(&self, url: &str) {
        let (sending, mut account, now) =
            (self.uplink.count_request(url), self.account(), Instant::now());
        let cost = account.charge(SMALL_ANSWER).max(sending);
        account.looks.charge(now, cost * LOOKS_PARTS);
        account.looks.forgive_beyond(now, LOOKS_DEBT_MAX);
    }

    /// Whether a look on which nothing depends yet may go now.
    pub fn has_room_to_look(&self) -> bool {
        self.account().looks.debt(Instant::now()) <= LOOKS_AT_ONCE
    }

    pub(crate) fn has_limit(&self) -> bool {
        self.account().bits_per_s.is_some()
    }

    /// What one request may ask for, if there is a limit.
    pub(crate) fn slice(&self) -> Option<u64> {
        self.account().slice()
    }

    /// The receive buffer that holds a server which ignores ranges to about a slice at once, unless the
    /// system's own does. It is a power of two, since each size has its own connections.
    pub(crate) fn buffer(&self) -> Option<usize> {
        let slice = self.slice().filter(|&it| it <= SYSTEMS_BUFFER / 2)?;
        Some(slice.next_power_of_two() as usize)
    }

    /// All that mirrors have sent, good or bad.
    pub fn mirror_bytes(&self) -> u64 {
        self.account().mirror_bytes
    }

    /// Waits until the next request may go, and pays for as much of what is `wanted` as it may ask for.
    pub(crate) async fn prepay(&self, wanted: u64) -> Prepaid {
        let (turn, prepaid) = {
            let mut account = self.account();
            let (turn, bits_per_s) = (account.take_turn(0), account.bits_per_s);
            let bytes = account.slice().map_or(wanted, |slice| slice.min(wanted));
            account.charge(bytes);
            (turn, Prepaid { bytes, bits_per_s })
        };
        self.wait(turn).await;
        prepaid
    }

    /// Counts bytes from a mirror. Beyond those that are `prepaid`, waits until more may be read.
    pub(crate) async fn pass(&self, bytes: usize, prepaid: &mut Prepaid) {
        let turn = {
            let mut account = self.account();
            let holds = prepaid.bits_per_s == account.bits_per_s;
            let paid = if holds { prepaid.bytes.min(bytes as u64) } else { 0 };
            prepaid.bytes -= paid;
            account.mirror_bytes += paid;
            (paid < bytes as u64).then(|| account.take_turn(bytes as u64 - paid))
        };
        self.uplink.acknowledge(bytes).await;
        if let Some(turn) = turn {
            self.wait(turn).await;
        }
    }

    /// Gives back what an answer has not used, as a small file's or a refusal's has not.
    pub(crate) fn refund(&self, prepaid: &mut Prepaid) {
        let (mut account, unused) = (self.account(), std::mem::take(&mut prepaid.bytes));
        if prepaid.bits_per_s == account.bits_per_s {
            let cost = account.cost_of(unused);
            account.bucket.give_back(Instant::now(), cost);
        }
    }

    /// Counts what comes besides the data, which for a small file is much. The next request waits for it.
    pub(crate) fn count_overhead(&self, bytes: usize) {
        self.account().charge(bytes as u64);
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
    fn slice(&self) -> Option<u64> {
        Some(SLICE_MIN.max((self.bits_per_s? as f64 / 8.0 * SLICE_TIME.as_secs_f64()) as u64))
    }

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

    /// Returns the cost.
    fn charge(&mut self, bytes: u64) -> Duration {
        let cost = self.cost_of(bytes);
        if self.bits_per_s.is_some() {
            self.bucket.charge(Instant::now() - BURST, cost);
        }
        cost
    }

    /// How long these bytes take at the limit.
    fn cost_of(&self, bytes: u64) -> Duration {
        let Some(bits_per_s) = self.bits_per_s else { return Duration::ZERO };
        Duration::from_secs_f64(
            bytes as f64 * 8.0 * (1.0 + HEADER_SHARE) / bits_per_s.max(1) as f64,
        )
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

    #[tokio::test]
    async fn what_a_small_answer_has_not_used_holds_up_no_later_request() {
        let throttle = Throttle::default();
        // A slice then takes half a minute.
        throttle.set_limit(Some(1_000));
        let mut prepaid = throttle.prepay(MINUTE).await;
        assert_eq!(minutes_owed(&throttle), 1.0);
        throttle.pass(100, &mut prepaid).await;
        throttle.refund(&mut prepaid);
        assert_eq!(minutes_owed(&throttle), 0.0);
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

    #[test]
    fn looks_for_statements_are_charged_to_the_mirrors_and_wait_only_under_a_low_limit() {
        let low = Some(32_000);
        for (down, up) in [(None, None), (low, None), (None, low)] {
            let throttle = Throttle::default();
            throttle.set_limit(down);
            throttle.uplink.set_limit(up);
            (0..230).for_each(|_| throttle.count_look("http://site/objects.statement"));
            assert_eq!(throttle.has_room_to_look(), down.or(up).is_none());
            assert_eq!(minutes_owed(&throttle), f64::from(down.is_some()));
        }
    }
}
