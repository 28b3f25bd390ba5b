//! Whether the peer is doing its job.
//!
//! Only what is wrong with this peer fails the check. What is wrong around it is a warning, or an
//! origin's outage would have a supervisor restart every seeder.

use std::time::{Duration, Instant};

use patchswarm_protocol::Role;
use patchswarm_runtime::{Code, without_password};
use serde::Serialize;

use crate::board::Board;
use crate::launch::Launch;

/// The peer reports every second. A busy machine may delay that, but not for this long.
const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, Default, Serialize)]
pub(crate) struct Health {
    pub(crate) healthy: bool,
    failures: Vec<&'static str>,
    warnings: Vec<&'static str>,
    /// What the warnings about a game's ledger, the port, the service or a chore mean, and what to do.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    reasons: Vec<String>,
}

impl Health {
    /// That of the `shown` release, if any has begun, and what is wrong with any other.
    pub(crate) fn of_process(launch: &Launch, shown: Option<&Board>, now: Instant) -> Self {
        let starting = || Self { failures: vec!["starting"], ..Self::default() };
        let mut health = shown.map_or_else(starting, |it| Self::in_launch(launch, it, now));
        // A server that goes from one release to the next has started long ago.
        health.failures.retain(|&it| it != "starting" || launch.main.is_none());
        for other in launch.boards.values().filter(|it| !it.withdrawn) {
            let Self { failures, warnings, .. } = Self::in_launch(launch, other, now);
            add_troubles(&mut health.failures, failures);
            add_troubles(&mut health.warnings, warnings);
        }
        // A manifest that the web does not give is no fault of ours.
        // Nor is a release that was made for other keys, while ours fit another channel's.
        let serves_a_live =
            launch.boards.keys().any(|it| launch.is_live(*it) && !launch.ended.contains_key(it));
        let mut own = launch.ended.iter().filter(|(_, it)| match it.0 {
            Code::Network | Code::Manifest => false,
            Code::Usage | Code::Credentials => !serves_a_live,
            _ => true,
        });
        let lacks_the_live = own.any(|(&it, _)| !launch.live_on(it).is_empty());
        health.failures.extend(lacks_the_live.then_some("live_release_ended"));
        let of_all = those_that_hold([
            (!launch.ended.is_empty(), "release_ended"),
            (launch.channels.values().any(|it| it.status.trouble.is_some()), "channel_failed"),
            (
                launch.totals().generations_damaged > 0 && shown.is_none_or(|it| !it.withdrawn),
                "disk_has_rotted",
            ),
        ]);
        add_troubles(&mut health.warnings, of_all);
        for (name, reason) in launch.ledger_troubles() {
            add_troubles(&mut health.warnings, vec![name]);
            health.reasons.push(reason);
        }
        let of_the_service = launch.service.iter().flat_map(|it| &it.troubles);
        let chores = launch.chores.iter().map(|(&name, reason)| (name, reason));
        for (name, reason) in of_the_service.map(|(it, reason)| (it.name(), reason)).chain(chores) {
            health.warnings.push(name);
            health.reasons.push(without_password(reason));
        }
        Self { healthy: health.failures.is_empty(), ..health }
    }

    /// An earlier release may name a port that the studio has left since.
    pub(crate) fn in_launch(launch: &Launch, board: &Board, now: Instant) -> Self {
        let mut health = Self::of(board, now);
        health.warnings.retain(|&it| it != "wrong_port" || launch.is_live(board.manifest.id()));
        // Its peer stops for a repair, which a restart would cut off with the live release.
        if board.is_at_other_work && !launch.is_live(board.manifest.id()) {
            health.failures.retain(|&it| it != "not_disclosing_keys");
        }
        health
    }

    /// All but what is normal before a launch, or in a container that cannot ask about its clock or set its buffers.
    pub(crate) fn troubles(self) -> impl Iterator<Item = &'static str> {
        self.failures.into_iter().chain(self.warnings).filter(is_trouble)
    }

    fn of(board: &Board, now: Instant) -> Self {
        // It must stay up to tell callers so, and a supervisor should not restart it for its silence.
        if board.withdrawn {
            return Self { healthy: true, warnings: vec!["withdrawn"], ..Self::default() };
        }
        let Some((status, heard_at)) = &board.status else {
            let failures = those_that_hold([(!board.is_at_other_work, "starting")]);
            let warnings = those_that_hold([(board.is_stuck(now), "stuck")]);
            return Self { healthy: failures.is_empty(), failures, warnings, reasons: Vec::new() };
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
        let mut warnings = those_that_hold([
            (detail.links == 0, "no_neighbours"),
            (keyless && !is_origin, "no_keys"),
            (board.role != Role::Player && !board.is_whole(), "incomplete"),
            (board.doubts_its_clock(), "clock_doubted"),
            (board.is_abstaining && !board.is_unsynchronised, "time_servers_failed"),
            (board.is_unsynchronised, "clock_unsynchronised"),
            (board.totals().generations_damaged > 0, "disk_has_rotted"),
            (board.is_stuck(now), "stuck"),
            (board.unsure_since.is_some_and(|it| now - it > board.patience()), "no_yes"),
            (board.is_on_the_wrong_port(), "wrong_port"),
        ]);
        warnings.extend(board.port_faults.iter().copied().map(<&str>::from));
        let reasons = board.port_faults.iter().map(|it| it.advice().into()).collect();
        Self { healthy: failures.is_empty(), failures, warnings, reasons }
    }
}

fn is_trouble(name: &&str) -> bool {
    !["starting", "no_neighbours", "clock_unsynchronised", "small_socket_buffers"].contains(name)
}

fn add_troubles(names: &mut Vec<&'static str>, mut more: Vec<&'static str>) {
    more.retain(|it| is_trouble(it) && !names.contains(it));
    names.append(&mut more);
}

fn those_that_hold(checks: impl IntoIterator<Item = (bool, &'static str)>) -> Vec<&'static str> {
    checks.into_iter().filter_map(|(holds, name)| holds.then_some(name)).collect()
}

#[cfg(test)]
mod tests {
    use patchswarm_runtime::{PortFault, Report, Status};

    use super::*;

    #[test]
    fn a_fault_of_the_port_is_a_warning_with_advice_while_it_lasts() {
        let now = Instant::now();
        let mut board = Board::example(Role::Seeder, now);
        board.observe(&Report::Progress(Status::default()), now);
        let told = [vec![PortFault::BehindNat], Vec::new()].map(|faults| {
            board.observe(&Report::PortFaults { faults }, now);
            let Health { healthy, warnings, reasons, .. } = Health::of(&board, now);
            (
                healthy,
                warnings.contains(&"behind_nat"),
                reasons.concat().contains("--public-address"),
            )
        });
        assert_eq!(told, [(true, true, true), (true, false, false)]);
    }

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
