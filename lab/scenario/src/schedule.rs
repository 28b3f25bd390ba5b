//! Turns a scenario's faults into steps that a harness can follow blindly.
//!
//! Repeats, overlaps and absent victims are settled here, once, so that the
//! test bed and the simulator cannot disagree about them.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Action, Cut, Fault, FaultKind, Peer, PeerIndex, Plan, Role, Starvation, Step, Stop, micros,
    signed_micros,
};

/// Fills in the plan's steps and cuts, and who is scored.
pub(crate) fn schedule(plan: &mut Plan, faults: &[Fault], rng: &mut ChaCha8Rng) {
    let mut strikes = vec![Vec::new(); plan.peers.len()];
    // Changes of port move no other fault's victims, so that a launch can be run without them.
    let mut ports_rng = ChaCha8Rng::seed_from_u64(!plan.seed);
    for fault in faults {
        let rng = if fault.kind == FaultKind::NewPort { &mut ports_rng } else { &mut *rng };
        let members = members(plan, &fault.group);
        let every_us = fault.every_s.map_or(usize::MAX, |s| micros(s).max(1) as usize);
        for at_us in (micros(fault.at_s)..plan.deadline_us).step_by(every_us) {
            let count = fault.count.unwrap_or(members.len());
            let victims: Vec<_> = members.sample(rng, count).copied().collect();
            let until_us = fault.for_s.map(|s| at_us.saturating_add(micros(s)));
            if matches!(fault.kind, FaultKind::Partition | FaultKind::Unlink) {
                add_cut(plan, fault, victims, at_us, until_us);
                continue;
            }
            if let Some(cores) = fault.cores {
                plan.starvations.push(Starvation { victims, from_us: at_us, until_us, cores });
                continue;
            }
            for victim in victims {
                strikes[victim].push(Strike { at_us, until_us, fault, seed: rng.random() });
            }
        }
    }
    let mut wrong_clocks = Vec::new();
    for (index, mut strikes) in strikes.into_iter().enumerate() {
        strikes.sort_by_key(|strike| strike.at_us);
        let mut life = Life::new(index, &plan.peers[index]);
        strikes.iter().for_each(|strike| life.suffer(strike));
        wrong_clocks.extend((!plan.clock_in_bounds(life.final_clock_error_us)).then_some(index));
        let peer = &mut plan.peers[index];
        peer.scored = peer.role == Role::Player && peer.honest() && life.lasts();
        plan.steps.extend(life.steps.into_values());
    }
    let deadline_us = plan.deadline_us;
    plan.steps.retain(|step| step.at_us < deadline_us);
    // Stable, so cuts are in place before anyone who starts at the same instant.
    plan.steps.sort_by_key(|step| step.at_us);
    // A correction takes an origin's stamp.
    for peer in wrong_clocks {
        plan.peers[peer].scored &= plan.correct_clocks && !plan.loses_all_origins(peer);
    }
}

fn members(plan: &Plan, group: &str) -> Vec<PeerIndex> {
    (0..plan.peers.len()).filter(|&i| plan.peers[i].group == group).collect()
}

fn add_cut(
    plan: &mut Plan,
    fault: &Fault,
    victims: Vec<PeerIndex>,
    from_us: u64,
    until_us: Option<u64>,
) {
    let whole_groups = fault.groups.iter().flat_map(|group| members(plan, group));
    let side = whole_groups.chain(victims).collect();
    let other_side = fault.from.as_ref().map(|group| members(plan, group).into_iter().collect());
    let index = plan.cuts.len();
    plan.cuts.push(Cut { from_us, until_us, side, other_side });
    plan.steps.push(Step { at_us: from_us, action: Action::Cut(index) });
    plan.steps.extend(until_us.map(|at_us| Step { at_us, action: Action::Heal(index) }));
}

/// One repeat of a fault, on one victim.
#[derive(Clone)]
struct Strike<'a> {
    at_us: u64,
    until_us: Option<u64>,
    fault: &'a Fault,
    seed: u64,
}

/// One peer's steps, built strike by strike in order of time.
struct Life {
    peer: PeerIndex,
    arrive_us: u64,
    /// By the order of their making, which settles ties in time.
    steps: BTreeMap<usize, Step>,
    made: usize,
    /// When its process last started, or next will; `u64::MAX` is never.
    starts_us: u64,
    halt: Option<Halt>,
    final_clock_error_us: i64,
}

/// The latest pause or freeze.
struct Halt {
    from_us: u64,
    until_us: u64,
    frozen: bool,
    resume_step: usize,
}

impl Life {
    fn new(index: PeerIndex, peer: &Peer) -> Self {
        let mut life = Self {
            peer: index,
            arrive_us: peer.arrive_us,
            steps: BTreeMap::new(),
            made: 0,
            starts_us: peer.arrive_us,
            halt: None,
            final_clock_error_us: peer.clock_offset_us,
        };
        life.add(peer.arrive_us, Action::Start(index));
        life
    }

    fn lasts(&self) -> bool {
        self.starts_us != u64::MAX && self.halt.as_ref().is_none_or(|h| h.until_us != u64::MAX)
    }

    fn suffer(&mut self, strike: &Strike) {
        let (peer, at_us) = (self.peer, strike.at_us);
        if at_us < self.starts_us {
            return;
        }
        match strike.fault.kind {
            FaultKind::Leave => self.stop(strike, Stop::Leave),
            FaultKind::Crash => self.stop(strike, Stop::Crash),
            FaultKind::Wipe => self.stop(strike, Stop::Wipe),
            FaultKind::Rollback => {
                let number = self.made;
                self.add(self.arrive_us.midpoint(at_us), Action::Snapshot(peer, number));
                self.stop(strike, Stop::Rollback(number));
            }
            FaultKind::Rot => self.add(at_us, Action::Rot(peer, strike.seed)),
            FaultKind::NewPort => self.add(at_us, Action::NewPort(peer)),
            FaultKind::Pause => self.halt(strike, false),
            FaultKind::Freeze => self.halt(strike, true),
            FaultKind::ClockStep => {
                let by_us = signed_micros(strike.fault.by_s.unwrap_or(0.0));
                self.add(at_us, Action::StepClock(peer, by_us));
                match strike.until_us {
                    Some(until_us) => self.add(until_us, Action::StepClock(peer, -by_us)),
                    None => self.final_clock_error_us += by_us,
                }
            }
            FaultKind::Partition | FaultKind::Unlink | FaultKind::Starve => {
                unreachable!("these are no steps of a peer")
            }
        }
    }

    fn stop(&mut self, strike: &Strike, how: Stop) {
        // Stopping a halted process ends the halt early.
        if let Some(halt) = self.halt.take().filter(|halt| halt.until_us > strike.at_us) {
            self.steps.remove(&halt.resume_step);
            self.add(strike.at_us, Action::Resume(self.peer));
            self.final_clock_error_us += halt.lag_us(halt.until_us) - halt.lag_us(strike.at_us);
        }
        self.add(strike.at_us, Action::Stop(self.peer, how));
        self.starts_us = strike.until_us.unwrap_or(u64::MAX);
        self.add(self.starts_us, Action::Start(self.peer));
    }

    fn halt(&mut self, strike: &Strike, frozen: bool) {
        if self.halt.as_ref().is_some_and(|halt| halt.until_us > strike.at_us) {
            return;
        }
        let action = if frozen { Action::Freeze(self.peer) } else { Action::Pause(self.peer) };
        self.add(strike.at_us, action);
        let until_us = strike.until_us.unwrap_or(u64::MAX);
        let halt = Halt { from_us: strike.at_us, until_us, frozen, resume_step: self.made };
        self.add(until_us, Action::Resume(self.peer));
        self.final_clock_error_us -= halt.lag_us(until_us);
        self.halt = Some(halt);
    }

    fn add(&mut self, at_us: u64, action: Action) {
        self.steps.insert(self.made, Step { at_us, action });
        self.made += 1;
    }
}

impl Halt {
    /// How far behind it leaves the clocks if it ends at `end_us`.
    fn lag_us(&self, end_us: u64) -> i64 {
        if self.frozen && end_us != u64::MAX { (end_us - self.from_us) as i64 } else { 0 }
    }
}

#[cfg(test)]
mod tests;
