//! When things happened, for the timeline of the HTML report.

use std::collections::BTreeMap;

use patchswarm_scenario::{Action, Plan, Stop, seconds};

use super::{Injector, Report};
use crate::spans;
use crate::swarm::Swarm;

/// Seconds from release, by what happened. Kinds sort in the order in which they are shown.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Moments(pub(crate) BTreeMap<(Theme, &'static str), Vec<f64>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Theme {
    Players,
    Fault,
    Attack,
    Expulsion,
    Violation,
}

impl Moments {
    /// The arrivals, faults and attacks that the plan has up to `end_s`.
    pub fn planned(plan: &Plan, end_s: f64) -> Self {
        let mut moments = Self::default();
        let mut add = |theme, what, at_us| {
            moments.add(theme, what, Some(seconds(at_us)).filter(|&at| at <= end_s));
        };
        for peer in &plan.peers {
            if peer.scored {
                add(Theme::Players, "player arrives", peer.arrive_us);
            }
            if !plan.clock_in_bounds(peer.clock_offset_us) {
                add(Theme::Fault, "wrong clock arrives", peer.arrive_us);
            }
            if let Some(attack) = peer.attack {
                add(Theme::Attack, "attacker turns", attack.from_us.max(peer.arrive_us));
            }
        }
        for step in &plan.steps {
            let what = match step.action {
                Action::Stop(_, Stop::Leave) => "peer leaves",
                Action::Stop(_, Stop::Crash) => "peer crashes",
                Action::Stop(_, Stop::Wipe) => "disk is wiped",
                Action::Stop(_, Stop::Rollback(_)) => "disk is rolled back",
                Action::Rot(..) => "disk rots",
                Action::Pause(_) | Action::Freeze(_) => "peer is paused",
                Action::NewPort(_) => "new ports",
                Action::StepClock(..) => "clock jumps",
                Action::Cut(_) => "partition begins",
                Action::Heal(_) => "partition heals",
                Action::Start(_) | Action::Snapshot(..) | Action::Resume(_) => continue,
            };
            add(Theme::Fault, what, step.at_us);
        }
        moments
    }

    /// Adds scored players' saves.
    pub fn add_saves(&mut self, times: impl IntoIterator<Item = f64>) {
        self.add(Theme::Players, "player saves", times);
    }

    fn add(&mut self, theme: Theme, what: &'static str, times: impl IntoIterator<Item = f64>) {
        for time in times.into_iter().filter(|time| time.is_finite()) {
            self.0.entry((theme, what)).or_default().push(time);
        }
    }
}

impl Report {
    /// `injectors` is all of them, and not only the slowest.
    pub(super) fn add_moments(&mut self, swarm: &Swarm, injectors: &[Injector]) {
        let mut moments = Moments::planned(swarm.plan, self.end_s);
        let saves = swarm.plan.scored().filter_map(|peer| swarm.conduct(peer)?.saved);
        moments.add_saves(saves.map(spans::seconds));
        for machine in &self.machines {
            let outages = machine.outages.iter().map(|outage| seconds(outage.from_us));
            moments.add(Theme::Fault, "machine loses power", outages);
            let steps = machine.clock_steps.iter().map(|step| seconds(step.at_us));
            moments.add(Theme::Fault, "machine's clock jumps", steps);
        }
        for injector in injectors {
            moments.add(Theme::Attack, "key's first injection", [injector.injected_s]);
            moments.add(Theme::Expulsion, "expelled by a first peer", injector.first_proof_s);
            moments.add(Theme::Expulsion, "shut out by the last", injector.last_peer_s);
        }
        moments.add(Theme::Violation, "promise broken", self.violations.iter().map(|v| v.time_s));
        self.moments = moments;
    }
}
