//! The pacer's part in a [`Race`](patchswarm_pacing::Race) between UDP and TCP.

use std::time::{Duration, Instant};

use patchswarm_pacing::Brought;
use tokio::sync::watch;

use super::{Link, Pacer};
use crate::path::Path;

/// A packet that we have turned away is missed within this long.
const OWN_DROPS_SHOW: Duration = Duration::from_secs(1);

impl Pacer {
    /// Says whether links to sources should go by TCP.
    pub(crate) fn wants_tcp(&self) -> watch::Receiver<bool> {
        self.wants_tcp.subscribe()
    }

    /// Has a link that we dialled go by the other protocol, unless it does already. The ping makes
    /// the other end follow.
    pub(crate) fn move_link(&mut self, link: u64, path: Path) {
        let (by_tcp, seconds) = (path.is_tcp(), self.budget.seconds(Instant::now()));
        let round_trip = self.change(link, |Link { route, channel, moved_at, .. }| {
            (route.path().is_tcp() != by_tcp).then(|| {
                tracing::debug!(link, by_tcp, "moving a link");
                route.move_to(path);
                *moved_at = Some(Instant::now());
                channel.on_new_protocol();
                channel.ping();
                channel.round_trip().as_secs_f64()
            })
        });
        // What the downlink's controller has measured may be a policer, and not the line.
        if round_trip.flatten().is_some_and(|it| by_tcp && self.race.on_moved(seconds, it)) {
            self.downlink.start_anew(seconds);
        }
    }

    /// Counts what a link has brought. Returns the missed packets that may be the downlink's doing.
    pub(super) fn count_for_race(&mut self, link: u64, bytes: usize, missed: usize) -> usize {
        let Some(Link { route, told, .. }) = self.links.get(&link) else { return missed };
        let (path, round_trip) = (route.path(), told.round_trip.as_secs_f64());
        // The configured limit turns packets away too.
        let is_ours = self.dropped_at.is_some_and(|at| at.elapsed() < OWN_DROPS_SHOW);
        if !matches!(*path, Path::Relayed { .. }) {
            let missed = if is_ours { 0 } else { missed };
            self.race.received(Brought { by_tcp: path.is_tcp(), bytes, missed, round_trip });
        }
        if self.race.udp_ceiling().is_some() { 0 } else { missed }
    }

    pub(super) fn advance_race(&mut self, seconds: f64) {
        self.race.advance(seconds);
        let wants = self.race.wants_tcp();
        self.wants_tcp.send_if_modified(|told| std::mem::replace(told, wants) != wants);
    }
}
