//! Whether the peer is doing its job.
//!
//! Only what is wrong with this peer fails the check. What is wrong around it is a warning, or an
//! origin's outage would have a supervisor restart every seeder.

use std::time::{Duration, Instant};

use patchswarm_protocol::Role;
use serde::Serialize;

use crate::board::Board;
use crate::launch::Launch;

/// The peer reports every second. A busy machine may delay that, but not for this long.
const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub(crate) struct Health {
    pub(crate) healthy: bool,
    failures: Vec<&'static str>,
    warnings: Vec<&'static str>,
}

impl Health {
    /// That of one release, if any has begun, with warnings about the rest of the process.
    pub(crate) fn of_process(launch: &Launch, board: Option<&Board>, now: Instant) -> Self {
        let starting = || Self { healthy: false, failures: vec!["starting"], warnings: Vec::new() };
        let mut health = board.map_or_else(starting, |it| Self::of(it, now));
        health.warnings.extend(those_that_hold([
            (!launch.ended.is_empty(), "release_ended"),
            (launch.channels.values().any(|it| it.trouble.is_some()), "channel_failed"),
        ]));
        health
    }

    /// All but what is normal before a launch.
    pub(crate) fn troubles(self) -> impl Iterator<Item = &'static str> {
        let all = self.failures.into_iter().chain(self.warnings);
        all.filter(|it| !["starting", "no_neighbours"].contains(it))
    }

    pub(crate) fn of(board: &Board, now: Instant) -> Self {
        // It must stay up to tell callers so, and a supervisor should not restart it for its silence.
        if board.withdrawn {
            return Self { healthy: true, failures: Vec::new(), warnings: vec!["withdrawn"] };
        }
        let Some((status, heard_at)) = &board.status else {
            let failures = those_that_hold([(!board.is_at_other_work, "starting")]);
            return Self { healthy: failures.is_empty(), failures, warnings: Vec::new() };
        };
        let (detail, is_origin) = (&status.detail, board.role == Role::Origin);
        let key_age_s = board.key_age_s(now).unwrap_or((now - board.started_at).as_secs_f64());
        let keyless = key_age_s > board.patience().as_secs_f64();
        let failures = those_that_hold([
            (now - *heard_at > SILENCE_MAX && !board.is_at_other_work, "stalled"),
            (detail.refused, "clock_refused"),
            (board.turned_away && detail.links == 0, "turned_away"),
            (keyless && is_origin, "not_disclosing_keys"),
        ]);
        let warnings = those_that_hold([
            (detail.links == 0, "no_neighbours"),
            (keyless && !is_origin, "no_keys"),
            (board.role != Role::Player && !board.is_whole(), "incomplete"),
            (board.doubted_ms.is_some(), "clock_doubted"),
            (status.totals.generations_damaged > 0, "disk_has_rotted"),
        ]);
        Self { healthy: failures.is_empty(), failures, warnings }
    }
}

fn those_that_hold(checks: impl IntoIterator<Item = (bool, &'static str)>) -> Vec<&'static str> {
    checks.into_iter().filter_map(|(holds, name)| holds.then_some(name)).collect()
}

#[cfg(test)]
mod tests {
    use patchswarm_runtime::{Report, Status};

    use super::*;

    #[test]
    fn silence_is_a_stall_only_while_a_peer_should_be_reporting() {
        let start = Instant::now();
        let mut board = Board::example(Role::Player, start);
        let failures = |board: &Board| Health::of(board, start + 2 * SILENCE_MAX).failures;
        for otherwise in ["starting", "stalled", "stalled"] {
            assert_eq!(failures(&board), [otherwise]);
            board.is_at_other_work = true;
            assert!(failures(&board).is_empty());
            board.observe(&Report::Progress(Status::default()), start);
        }
    }
}
