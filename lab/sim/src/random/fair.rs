//! Whether a plan leaves every scored player a way to finish. Only the plan is looked at, never
//! how a run of it went.

use std::collections::BTreeSet;

use patchswarm_scenario::{Action, Nat, PeerIndex, Plan, Role};

/// What has become of a peer once the last fault is over.
#[derive(Clone, Copy)]
struct Fate {
    running: bool,
    rotted: bool,
    clock_error_us: i64,
}

pub(super) fn promises_apply(plan: &Plan, rotting_carriers: bool, wrong_origins: bool) -> bool {
    let fates = fates(plan);
    plan.scored().next().is_some()
        && time_is_known(plan, &fates) != wrong_origins
        && all_are_fed(plan, &fates, rotting_carriers)
}

/// The least time in which the players that are walled in can be sent their copies.
///
/// A player behind a NAT that reaches no origin can link only to peers that can be dialled, so it
/// costs those a whole copy. The bound misses this twice over: it lets cone NATs meet with no
/// relay, and it counts on players beside an origin to stay, though they finish and leave.
pub(super) fn copies_s(plan: &Plan) -> f64 {
    let fates = fates(plan);
    let reaches = |a, b: PeerIndex| fates[b].running && plan.uncut(a, b, plan.deadline_us);
    let sees_origin = |peer| plan.origins().any(|origin| reaches(peer, origin));
    let is_walled_in = |&it: &PeerIndex| plan.peers[it].nat != Nat::None && !sees_origin(it);
    // Even attackers, who may choose to help.
    let may_feed = |it: PeerIndex| {
        (plan.peers[it].nat == Nat::None && plan.clock_in_bounds(fates[it].clock_error_us))
            && !(plan.peers[it].linger_us.is_some() && sees_origin(it))
    };
    let feeders = |player| -> BTreeSet<PeerIndex> {
        (0..plan.peers.len()).filter(|&it| may_feed(it) && reaches(player, it)).collect()
    };
    let walled_in: Vec<_> = plan.scored().filter(is_walled_in).map(feeders).collect();
    let time_s = |feeders: &BTreeSet<PeerIndex>| {
        let copies = walled_in.iter().filter(|theirs| theirs.is_subset(feeders)).count();
        let up_mbit: f64 = feeders.iter().map(|&feeder| plan.peers[feeder].up_mbit).sum();
        copies as f64 * plan.patch_bytes as f64 * 8e-6 / up_mbit
    };
    walled_in.iter().map(time_s).fold(0.0, f64::max)
}

/// Whether every scored player ends up in reach of a whole group of honest sources that stay, and can be dialled.
pub(super) fn all_reach_a_source(plan: &Plan) -> bool {
    let (fates, all) = (fates(plan), Vec::from_iter(0..plan.peers.len()));
    let groups = all.chunk_by(|&a, &b| plan.peers[a].group == plan.peers[b].group);
    plan.scored().all(|player| {
        let serves = |&it: &PeerIndex| {
            let (peer, fate) = (&plan.peers[it], fates[it]);
            (peer.role != Role::Player && peer.honest() && peer.nat == Nat::None)
                && (fate.running && plan.clock_in_bounds(fate.clock_error_us))
                && plan.uncut(player, it, plan.deadline_us)
        };
        groups.clone().any(|group| group.iter().all(serves))
    })
}

fn fates(plan: &Plan) -> Vec<Fate> {
    let fate = |clock_error_us| Fate { running: false, rotted: false, clock_error_us };
    let mut fates: Vec<_> = plan.peers.iter().map(|peer| fate(peer.clock_offset_us)).collect();
    let mut frozen_at_us = vec![None; fates.len()];
    for step in &plan.steps {
        match step.action {
            Action::Start(peer) => fates[peer].running = true,
            Action::Stop(peer, _) | Action::Pause(peer) => fates[peer].running = false,
            Action::Freeze(peer) => {
                fates[peer].running = false;
                frozen_at_us[peer] = Some(step.at_us);
            }
            Action::Resume(peer) => {
                let lost_us = frozen_at_us[peer].take().map_or(0, |at_us| step.at_us - at_us);
                fates[peer].running = true;
                fates[peer].clock_error_us -= lost_us as i64;
            }
            Action::Rot(peer, _) => fates[peer].rotted = true,
            Action::StepClock(peer, by_us) => fates[peer].clock_error_us += by_us,
            Action::Snapshot(..) | Action::NewPort(_) | Action::Cut(_) | Action::Heal(_) => {}
        }
    }
    fates
}

/// In the usual draw an origin's clock ends up right, or so wrong that it shows, and at most one is
/// wrong, beside one that is right. With `wrong_origins`, only the other launches are drawn.
fn time_is_known(plan: &Plan, fates: &[Fate]) -> bool {
    let running = plan.origins().filter(|&origin| fates[origin].running);
    let (right, wrong): (Vec<_>, Vec<_>) =
        running.map(|origin| fates[origin].clock_error_us.unsigned_abs()).partition(|&e| e == 0);
    match wrong[..] {
        [] => true,
        [error_us] => !right.is_empty() && error_us > 2 * plan.max_skew_us,
        _ => false,
    }
}

/// Whether the patch can flow from a holder that never rots to every scored player.
///
/// A peer may be told of any two members of a group, so a group carries the patch only if all its
/// members are honest, stay for good with their clocks in bounds, and can be dialled. A player
/// whose disk rots does too, but counts only with `rotting_carriers`, so that the plain draw's
/// seeds keep their launches.
fn all_are_fed(plan: &Plan, fates: &[Fate], rotting_carriers: bool) -> bool {
    let all: Vec<PeerIndex> = (0..plan.peers.len()).collect();
    let is_steady = |&index: &PeerIndex| {
        let (peer, fate) = (&plan.peers[index], fates[index]);
        (peer.honest() && peer.nat == Nat::None && peer.linger_us.is_none())
            && (rotting_carriers || peer.role != Role::Player || !fate.rotted)
            && (fate.running && plan.clock_in_bounds(fate.clock_error_us))
    };
    let holds = |&index: &PeerIndex| plan.peers[index].role != Role::Player && !fates[index].rotted;
    let groups = all.chunk_by(|&a, &b| plan.peers[a].group == plan.peers[b].group);
    let (mut fed, mut hungry): (Vec<_>, Vec<_>) = groups
        .filter(|group| group.iter().all(is_steady))
        .partition(|group| group.iter().all(holds));

    let reaches = |fed: &[&[PeerIndex]], peer: PeerIndex| {
        let whole = |group: &&[_]| group.iter().all(|&m| plan.uncut(peer, m, plan.deadline_us));
        fed.iter().any(whole)
    };
    while let Some(next) = hungry.iter().position(|group| group.iter().all(|&m| reaches(&fed, m))) {
        fed.push(hungry.swap_remove(next));
    }
    plan.scored().all(|player| reaches(&fed, player))
}
