//! The time by which the service judges tokens, dates tickets and ends leases.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use patchswarm_monitor::Monitor;
use patchswarm_runtime::unix_ms;
use patchswarm_time::Client;
use tokio::time::{sleep, timeout};

/// An origin asks its time servers as its first release starts, and they have answered this much later.
const ORIGINS_CHECK: Duration = Duration::from_secs(2);

/// With no word from the time servers by then, the machine's clock has to do.
const UNCHECKED_MAX: Duration = Duration::from_secs(30);

/// A service with no origin asks so often, and waits so long for the answers.
const ASK_EVERY: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(2);

/// The origin's checked clock. A service with no origin beside it asks the time servers itself.
pub(crate) struct Clock {
    monitor: Monitor,
    began_at: Instant,
    /// From when it can be believed, once that is known.
    checked_at: OnceLock<Instant>,
    /// What such a service has found the machine's clock to lack.
    correction_ms: AtomicI64,
}

impl Clock {
    pub(crate) fn new(monitor: Monitor, has_time_servers: bool) -> Self {
        let began_at = Instant::now();
        let checked_at = if has_time_servers { OnceLock::new() } else { began_at.into() };
        Self { monitor, began_at, checked_at, correction_ms: 0.into() }
    }

    /// The Unix time in milliseconds.
    pub(crate) fn now_ms(&self) -> u64 {
        let own = || unix_ms().saturating_add_signed(self.correction_ms.load(Ordering::Relaxed));
        self.monitor.now_ms().unwrap_or_else(own)
    }

    /// False while a wrong clock may have yet to be found out. To be called about once a second.
    pub(crate) fn is_checked(&self) -> bool {
        if self.monitor.now_ms().is_some() {
            self.checked_at.get_or_init(|| Instant::now() + ORIGINS_CHECK);
        }
        *self.checked_at.get().unwrap_or(&(self.began_at + UNCHECKED_MAX)) <= Instant::now()
    }

    /// Runs for ever. The names have been checked.
    pub(crate) async fn keep_asking(&self, names: &[String]) {
        let mut client = Client::start(names.iter().filter_map(|it| it.parse().ok()).collect());
        for query in 0.. {
            client.ask(query, PATIENCE, PATIENCE);
            let mut errors = Vec::new();
            let gather = async {
                while errors.len() < names.len()
                    && let Some(it) = client.answer().await
                {
                    errors
                        .extend((it.query == query).then(|| it.unix_ms as i64 - unix_ms() as i64));
                }
            };
            timeout(PATIENCE, gather).await.ok();
            if let Some(error) = agreed(errors, names.len()) {
                self.correction_ms.store(error, Ordering::Relaxed);
                self.checked_at.get_or_init(Instant::now);
                sleep(ASK_EVERY).await;
            }
            sleep(PATIENCE).await;
        }
    }
}

/// What most of so many `servers` agree on.
fn agreed(mut errors_ms: Vec<i64>, servers: usize) -> Option<i64> {
    errors_ms.sort_unstable();
    let is_close =
        |it: &&[i64]| u128::from(it[0].abs_diff(it[it.len() - 1])) <= PATIENCE.as_millis();
    errors_ms.windows(servers / 2 + 1).find(is_close).map(|it| it[it.len() / 2])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_one_time_server_of_three_moves_the_clock() {
        let found =
            [vec![7, -90_000, 9], vec![7, 9], vec![7, 90_000], vec![7]].map(|it| agreed(it, 3));
        assert_eq!(found, [Some(9), Some(9), None, None]);
    }
}
