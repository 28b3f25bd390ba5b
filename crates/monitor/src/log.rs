//! A peer's reports as an operator's log has them.

use patchswarm_runtime::{Report, Status};
use tracing::{debug, error, info, warn};

fn progress(Status { done_bytes, bytes_per_s, detail, totals, .. }: &Status) {
    let (links, sent_bytes) = (detail.links, totals.sent_bytes);
    debug!(done_bytes, bytes_per_s, links, sent_bytes, "progress");
}

/// Gives the report to `tracing`. Each message is fixed text, so that it can be searched for, and the rest is in
/// fields.
pub fn log_report(report: &Report) {
    match report {
        Report::Started { peer, role, listen } => info!(%peer, ?role, %listen, "started"),
        Report::Progress(status) => progress(status),
        Report::Fetching { done_bytes } => debug!(done_bytes, "fetching the manifest"),
        Report::Checking { done_bytes, total_bytes } => info!(done_bytes, total_bytes, "checking"),
        Report::Amended { serial, origins, mirrors } => {
            info!(serial, ?origins, ?mirrors, "the publisher has changed the servers");
        }
        Report::Unlocked { .. } => info!("the publisher has unlocked the release"),
        Report::Superseded { release, .. } => info!(%release, "the channel names another release"),
        Report::Withdrawn { reason } => warn!(reason, "the publisher has withdrawn the patch"),
        Report::Unconfirmed { reason, message } => warn!(?reason, advice = message, "unconfirmed"),
        Report::BudgetSpent { sent_bytes } => warn!(sent_bytes, "the budget for uploads is spent"),
        Report::Stalled { reason, message } => warn!(?reason, advice = message, "stalled"),
        Report::Census(census) => {
            debug!(answers = census.answers.len(), one_in = census.one_in, "surveyed the swarm");
        }
        Report::Surroundings(it) => {
            debug!(origins = ?it.origins, failures = ?it.failures, "surroundings")
        }
        Report::Decoded { generation } => debug!(generation, "decoded"),
        Report::Saved { swarm_bytes, mirror_bytes, confirmed } => {
            info!(swarm_bytes, mirror_bytes, confirmed, "saved")
        }
        Report::MirrorUsed { reason } => info!(?reason, "using a web mirror"),
        Report::MirrorFailed { message, .. } => warn!(reason = message, "a web mirror has failed"),
        Report::Changed { generation } => {
            warn!(
                generation,
                "the saved output has changed; that part is no longer served from it"
            );
        }
        Report::SetAside { to } => {
            warn!(to = %to.display(), "what was in the way may be somebody's work, and is kept");
        }
        Report::Matched => info!("the file matches the manifest"),
        Report::Damaged { generation } => warn!(generation, "damage on disk; fetching it again"),
        Report::Expelled { culprit, proof } => {
            info!(%culprit, proof = %proof.display(), "expelled a peer for a forged block");
        }
        Report::Suspended { culprits } => debug!(count = culprits.len(), "suspended peers"),
        Report::Refused { error_ms } => {
            error!(error_ms, "refused; set this machine's clock right");
        }
        Report::Corrected { by_ms: 0 } => info!("using the system's time again"),
        Report::Corrected { by_ms } => warn!(by_ms, "using the origins' time instead"),
        Report::Doubted { error_ms } => {
            warn!(error_ms, "the time servers show that this machine's clock is wrong; set it");
        }
        Report::Abstaining { is_abstaining: true } => {
            warn!(
                "stamps tell no time; check the time servers or, with none, this machine's clock"
            );
        }
        Report::Abstaining { is_abstaining: false } => info!("stamps tell the time again"),
        Report::OwnClock { is_synchronised: false } => {
            warn!("no time service keeps this machine's clock in step; give --time-server");
        }
        Report::OwnClock { is_synchronised: true } => info!("a time service keeps this clock"),
        Report::PortFaults { faults } => faults.iter().for_each(|it| warn!("{}", it.advice())),
        Report::Admitted => info!("the clock is right again"),
        Report::NoTicket { message, .. } => warn!("{message}"),
        Report::Slowed => warn!("this key has had its allowance; the servers now send slowly"),
        Report::TurnedAway { expelled } => {
            error!(expelled, "an origin turned this peer away; it needs a new ticket");
        }
    }
}
