//! Keeps what is sent to mirrors under the user's limit. The system's TCP does not say what it sends,
//! so that is estimated, on the high side.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use patchswarm_pacing::Bucket;
use tokio::sync::Notify;

/// Mirrors may take this much of the limit, so that the swarm's urgent messages always have room.
const SHARE: f64 = 0.5;

/// A pause that is not used is saved up for this long, which covers a coarse timer.
const BURST: Duration = Duration::from_millis(30);

/// Bytes are counted in steps of this time at the limit, so that the swarm never pays for many at once.
const STEP_S: f64 = 0.025;

/// TCP over IPv6, with timestamps.
const PACKET_HEADERS: usize = 72;

/// A request's headers besides its URL, TLS's framing, its packet, and the answer's acknowledgement.
const REQUEST: usize = 100 + 30 + 2 * PACKET_HEADERS;

/// Opening and closing a connection, and what TLS adds to that.
const CONNECTION: usize = 4 * PACKET_HEADERS;
const TLS_HANDSHAKE: usize = 500 + 4 * PACKET_HEADERS;

/// One for every second packet is usual, which is a fortieth. But on a line that loses packets there
/// is one for each, with 28 bytes that say what is missing, and we cannot tell which line we have.
/// That is a fourteenth. The rest is for bursts, since the system acknowledges what we cannot read yet.
const RECEIVED_PER_ACKNOWLEDGEMENT_BYTE: usize = 10;

/// Counts the bytes that go to mirrors, and says when more may. With no limit it does nothing.
#[derive(Debug)]
pub struct Uplink {
    account: Mutex<Account>,
    step_sent: Notify,
}

#[derive(Debug)]
struct Account {
    bytes_per_s: Option<f64>,
    bucket: Bucket<Instant>,
    untaken: usize,
}

impl Default for Uplink {
    fn default() -> Self {
        let bucket = Bucket::new(Instant::now());
        let account = Mutex::new(Account { bytes_per_s: None, bucket, untaken: 0 });
        Self { account, step_sent: Notify::new() }
    }
}

impl Uplink {
    /// The limit on all that is sent, to the swarm too.
    pub fn set_limit(&self, bits_per_s: Option<u64>) {
        let (mut account, limit) = (self.account(), bits_per_s.map(|it| it.max(8) as f64 / 8.0));
        if std::mem::replace(&mut account.bytes_per_s, limit) != limit {
            account.bucket = Bucket::new(Instant::now());
        }
    }

    /// The bytes since the last call, for which the swarm must make room.
    pub fn take_sent(&self) -> usize {
        std::mem::take(&mut self.account().untaken)
    }

    /// Waits until it is time to [take](Self::take_sent) those. Safe to cancel.
    pub async fn has_sent(&self) {
        self.step_sent.notified().await;
    }

    /// Counts a request that does not wait here. Those that do, then wait for it too. Returns how long it
    /// takes at the whole limit.
    pub(crate) fn count_request(&self, url: &str) -> Duration {
        let bytes = REQUEST + url.len() + connection_bytes(url);
        let mut account = self.account();
        let Some(bytes_per_s) = account.charge(bytes).and(account.bytes_per_s) else {
            return Duration::ZERO;
        };
        account.untaken += bytes;
        Duration::from_secs_f64(bytes as f64 / bytes_per_s)
    }

    /// Waits until a request may go.
    pub(crate) async fn request(&self, url: &str) {
        self.send(REQUEST + url.len()).await;
    }

    /// Waits for what it has cost to make a connection for one request.
    pub(crate) async fn connection(&self, url: &str) {
        self.send(connection_bytes(url)).await;
    }

    /// Waits for what it has cost to receive so many bytes.
    pub(crate) async fn acknowledge(&self, bytes: usize) {
        self.send(bytes.div_ceil(RECEIVED_PER_ACKNOWLEDGEMENT_BYTE)).await;
    }

    async fn send(&self, mut bytes: usize) {
        while bytes > 0 {
            let Some(bytes_per_s) = self.account().bytes_per_s else { return };
            let step_max = (bytes_per_s * STEP_S).ceil() as usize;
            let step = bytes.min(step_max);
            let Some(wait) = self.account().charge(step) else { return };
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
            }
            let mut account = self.account();
            account.untaken += step;
            if account.untaken >= step_max {
                self.step_sent.notify_one();
            }
            bytes -= step;
        }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Account {
    /// Says how long until these bytes are paid for, if there is a limit.
    fn charge(&mut self, bytes: usize) -> Option<Duration> {
        let (now, cost_s) = (Instant::now(), bytes as f64 / (self.bytes_per_s? * SHARE));
        self.bucket.charge(now - BURST, Duration::from_secs_f64(cost_s));
        Some(self.bucket.debt(now))
    }
}

fn connection_bytes(url: &str) -> usize {
    CONNECTION + if url.starts_with("https") { TLS_HANDSHAKE } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn acknowledgements_wait_for_half_of_the_limit_and_are_passed_on_to_the_swarm() {
        let uplink = Uplink::default();
        uplink.acknowledge(1 << 30).await;
        assert_eq!(uplink.take_sent(), 0);

        let since = Instant::now();
        uplink.set_limit(Some(800_000));
        tokio::join!(uplink.acknowledge(50_000), uplink.acknowledge(50_000));
        assert!(since.elapsed() >= Duration::from_millis(199));
        assert_eq!([uplink.take_sent(), uplink.take_sent()], [10_000, 0]);
    }

    #[tokio::test]
    async fn there_is_room_to_acknowledge_every_packet_as_after_a_loss() {
        let uplink = Uplink::default();
        uplink.set_limit(Some(1_000_000_000));
        uplink.acknowledge(1500 - PACKET_HEADERS).await;
        assert!(uplink.take_sent() >= PACKET_HEADERS + 28);
    }
}
