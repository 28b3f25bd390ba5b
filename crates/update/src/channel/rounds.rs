//! How often a player that waits asks for news. It asks soon at first, since the studio's steps come seconds apart.

use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_secs(1);

/// The most key intervals between two reads of the channel's site, as during a download.
const SITES_ROUND: u32 = 6;

/// The same for the origins and the direct URL, which no cache shields: 250,000 players that all wait, and that no
/// neighbour tells, then send 2,000 requests a second.
const SERVERS_ROUND: u32 = 24;

/// The first turn is due at once, and the pause between two doubles.
pub(crate) struct Rounds {
    due_at: Instant,
    pause: Duration,
    pause_max: Duration,
}

impl Rounds {
    pub(super) fn of_the_site(key_interval: Duration) -> Self {
        Self::up_to(SITES_ROUND * key_interval)
    }

    pub(crate) fn of_the_servers(key_interval: Duration) -> Self {
        Self::up_to(SERVERS_ROUND * key_interval)
    }

    /// For whoever has just been answered, and expects no news soon.
    pub(crate) fn unhurried(self) -> Self {
        Self { due_at: Instant::now() + self.pause_max, pause: self.pause_max, ..self }
    }

    fn up_to(pause_max: Duration) -> Self {
        Self { due_at: Instant::now(), pause: FIRST_PAUSE.min(pause_max), pause_max }
    }

    /// Says whether one is due.
    pub(crate) fn take_a_turn(&mut self) -> bool {
        let now = Instant::now();
        let is_due = self.due_at <= now;
        if is_due {
            // Players that began to wait together must not stay together.
            self.due_at = now + self.pause.mul_f64(rand::random_range(0.75..1.0));
            self.pause = (2 * self.pause).min(self.pause_max);
        }
        is_due
    }
}
