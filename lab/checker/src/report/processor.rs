//! Who used the processors of a run of real processes.

use std::fmt::{self, Formatter};

use patchswarm_scenario::timeline::Machine;
use patchswarm_scenario::{Role, seconds};
use serde::Serialize;

use crate::swarm::Swarm;

/// Real seconds of processor time, on all machines together.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Processor {
    /// All that the machines' cores had during the launch.
    pub available_s: f64,
    /// The part that was not idle, whoever used it.
    pub busy_s: f64,
    /// The part of that which virtual machines' hosts took.
    pub stolen_s: f64,
    /// Honest players.
    pub players_s: f64,
    /// Honest seeders.
    pub seeders_s: f64,
    /// Origins, with their services.
    pub origins_s: f64,
    /// Attackers.
    pub attackers_s: f64,
    /// Web mirrors.
    pub mirrors_s: f64,
    /// The harness, with its delay lines and trunks.
    pub harness_s: f64,
}

impl Processor {
    /// `None` for a simulation.
    pub(super) fn of(swarm: &Swarm, machines: &[Machine]) -> Option<Self> {
        let real_s =
            crate::spans::seconds(swarm.end) * f64::from(machines.first()?.slower.unwrap_or(1));
        let mut used = Self::default();
        for machine in machines {
            let available_s = real_s * machine.cores as f64;
            used.available_s += available_s;
            used.busy_s += available_s * machine.cpu_mean;
            used.stolen_s += available_s * machine.stolen_mean;
            used.mirrors_s += seconds(machine.mirror_cpu_us);
            used.harness_s += seconds(machine.harness_cpu_us);
        }
        for (&index, peer) in &swarm.peers {
            let planned = &swarm.plan.peers[index];
            *match planned.role {
                _ if !planned.honest() => &mut used.attackers_s,
                Role::Player => &mut used.players_s,
                Role::Seeder => &mut used.seeders_s,
                Role::Origin => &mut used.origins_s,
                Role::Mirror => &mut used.mirrors_s,
            } += seconds(peer.life.cpu_us.unwrap_or(0));
        }
        Some(used)
    }
}

impl fmt::Display for Processor {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { available_s, busy_s, stolen_s, players_s, seeders_s, origins_s, .. } = self;
        let Self { attackers_s, mirrors_s, harness_s, .. } = self;
        write!(
            f,
            "{busy_s:.0} of {available_s:.0} s busy: players {players_s:.0}, seeders {seeders_s:.0}, origins {origins_s:.0}, \
             attackers {attackers_s:.0}, mirrors {mirrors_s:.0}, harness {harness_s:.0}, stolen {stolen_s:.0}"
        )
    }
}
