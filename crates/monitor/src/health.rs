//! Whether the peer is doing its job.
//!
//! Only what is wrong with this peer fails the check. What is wrong around it is a warning, or an
//! origin's outage would have a supervisor restart every seeder.

use std::time::{Duration, Instant};

use patchswarm_protocol::Role;
use serde::Serialize;

use crate::board::Board;

/// The peer reports every second. A busy machine may delay that, but not for this long.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// Keys are overdue after this many intervals, and the second or two that a report takes.
const KEYLESS: (u32, Duration) = (3, Duration::from_secs(2));

#[derive(Debug, Serialize)]
pub(crate) struct Health {
    pub(crate) healthy: bool,
    failures: Vec<&'static str>,
    warnings: Vec<&'static str>,
}

impl Health {
    pub(crate) fn of(board: &Board, now: Instant) -> Self {
        // It must stay up to tell callers so, and a supervisor should not restart it for its silence.
        if board.withdrawn {
            let warnings =
                those_that_hold([(true, "withdrawn"), (board.has_lost_a_release, "release_ended")]);
            return Self { healthy: true, failures: Vec::new(), warnings };
        }
        let Some((status, heard_at)) = &board.status else {
            let failures = those_that_hold([(!board.is_at_other_work, "starting")]);
            return Self { healthy: failures.is_empty(), failures, warnings: Vec::new() };
        };
        let (detail, is_origin) = (&status.detail, board.role == Role::Origin);
        let patience = board.manifest.terms().key_interval * KEYLESS.0 + KEYLESS.1;
        let key_age_s = board.key_age_s(now).unwrap_or((now - board.started_at).as_secs_f64());
        let keyless = key_age_s > patience.as_secs_f64();
        let failures = those_that_hold([
            (now - *heard_at > SILENCE_MAX && !board.is_at_other_work, "stalled"),
            (detail.refused, "clock_refused"),
            (board.turned_away && detail.links == 0, "turned_away"),
            (keyless && is_origin, "not_disclosing_keys"),
        ]);
        let size = board.manifest.layout().size();
        let warnings = those_that_hold([
            (detail.links == 0, "no_neighbours"),
            (keyless && !is_origin, "no_keys"),
            (board.role != Role::Player && detail.verified_bytes < size, "incomplete"),
            (board.doubted_ms.is_some(), "clock_doubted"),
            (status.totals.generations_damaged > 0, "disk_has_rotted"),
            (board.has_lost_a_release, "release_ended"),
        ]);
        Self { healthy: failures.is_empty(), failures, warnings }
    }
}

fn those_that_hold(checks: impl IntoIterator<Item = (bool, &'static str)>) -> Vec<&'static str> {
    checks.into_iter().filter_map(|(holds, name)| holds.then_some(name)).collect()
}

#[cfg(test)]
mod tests {
    use patchswarm_runtime::{Options, Part, Report, Status};
    use patchswarm_trust::{Identity, Layout, Manifest, Terms};

    use super::*;

    #[test]
    fn silence_is_a_stall_only_while_a_peer_should_be_reporting() {
        let (key, start) = (Identity::from_bytes(&[1; 32]), Instant::now());
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(key.id()));
        let manifest = Manifest::publish(&[0][..], layout, terms, &key).unwrap();
        let part = Part::Player { output: "game".into(), linger: Duration::ZERO, repair: true };
        let mut board = Board::new(&Options::new(manifest, part, "state".into()), start);
        let failures = |board: &Board| Health::of(board, start + 2 * SILENCE_MAX).failures;
        for otherwise in ["starting", "stalled", "stalled"] {
            assert_eq!(failures(&board), [otherwise]);
            board.is_at_other_work = true;
            assert!(failures(&board).is_empty());
            board.observe(&Report::Progress(Status::default()), start);
        }
    }
}
