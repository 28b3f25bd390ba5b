//! Probes that open our own NAT, and expire before they reach the other end's.
//!
//! Linux's NAT, unless a rule drops strangers' packets, keeps a record of each. A probe that arrives
//! early thus takes the outside port that its answer needs. So no probe goes the whole way to such a
//! NAT until that has been opened from inside. `journal/repairing-paths.md` has the alternatives.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use tokio::time::timeout;

use super::{
    Nat,
    probing::Attempt,
    sending::send_within,
    signal::{Cookie, Request, Signal},
};
use crate::path::Path;

/// The bounds of an opener's hop limit. The least passes a home's router, and the most a carrier's NAT.
const HOPS_MIN: u8 = 2;
const HOPS_MAX: u8 = 6;
/// Each hop limit is tried twice, and each try gets this long.
const ANSWER_MAX: Duration = Duration::from_millis(500);
/// One scan in twenty misses by chance, and so many in a row are put down to our NAT.
const MISSES_MAX: u8 = 2;

/// Half of the way to our home, which is past our NATs and short of most others.
pub(super) struct HopLimit(AtomicU8);

impl Default for HopLimit {
    fn default() -> Self {
        Self(AtomicU8::new(HOPS_MIN))
    }
}

/// Whether a cone takes its NAT for one that tracks strangers, so that a scan needs openers.
///
/// A scan has no later probes to make up for openers that fall short. So they are used only once scans
/// have missed without them, and given up if scans miss with them.
#[derive(Default)]
pub(super) struct Tracking {
    pub(super) is_suspected: bool,
    misses: u8,
}

impl Tracking {
    /// Takes the end of a scan that began while tracking `was_suspected`. Returns whether that has changed.
    pub(super) fn on_scan(&mut self, was_suspected: bool, has_hit: bool) -> bool {
        if was_suspected == self.is_suspected {
            self.misses = if has_hit { 0 } else { self.misses + 1 };
        }
        let changes = self.misses == MISSES_MAX;
        if changes {
            *self = Self { is_suspected: !self.is_suspected, misses: 0 };
        }
        changes
    }
}

pub(super) fn send_opener(nat: &Nat, path: &Path, probe: &Signal) {
    send_within(nat, path, probe, Some(nat.hop_limit.0.load(Relaxed)));
}

/// Sets the hop limit, by asking the server at `home` for sightings with ever more hops allowed.
pub(super) async fn measure(nat: &Arc<Nat>, home: SocketAddr) {
    let is_within_twice = async |hops: u8| {
        let mut attempt = Attempt::new(nat.clone(), rand::random());
        let (token, cookie) = (attempt.nonce, Cookie::default());
        let look = Signal::Request { token, cookie, request: Request::Look };
        for _ in 0..2 {
            send_within(nat, &Path::udp(home), &look, (hops < HOPS_MAX).then_some(2 * hops));
            if timeout(ANSWER_MAX, attempt.hear()).await.is_ok() {
                return Some(hops);
            }
        }
        None
    };
    let answered = join_all((HOPS_MIN..=HOPS_MAX).map(is_within_twice)).await;
    answered.into_iter().flatten().min().inspect(|&it| nat.hop_limit.0.store(it, Relaxed));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_misses_in_a_row_turn_the_suspicion_and_older_scans_do_not_turn_it_back() {
        let mut tracking = Tracking::default();
        let scans = [(false, false), (false, true), (false, false), (false, false), (false, false)];
        let changes = scans.map(|(was_suspected, hit)| tracking.on_scan(was_suspected, hit));
        assert_eq!(changes, [false, false, false, true, false]);
        assert!(!tracking.on_scan(false, false) && !tracking.on_scan(true, false));
        assert!(tracking.is_suspected && tracking.on_scan(true, false) && !tracking.is_suspected);
    }
}
