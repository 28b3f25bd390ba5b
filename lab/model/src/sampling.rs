//! The state of the swarm, noted as the launch goes.

use patchswarm_scenario::{Role, seconds};

use crate::log::Moment;
use crate::peer::Peer;
use crate::physics::PAGE;
use crate::swarm::Swarm;

/// Moments noted between the release and the deadline.
const MOMENTS: f32 = 36.0;

impl Swarm<'_> {
    pub(crate) fn sample(&mut self) {
        let every = seconds(self.plan.deadline_us) as f32 / MOMENTS;
        if self.clock.end() < every * (self.log.moments.len() + 1) as f32 {
            return;
        }
        let all = || {
            self.peers
                .iter()
                .zip(&self.routes.of)
                .filter(|(peer, _)| peer.running && peer.is_honest())
        };
        let of = |role| all().filter(move |(peer, _)| peer.role == role);
        let hungry = || all().filter(|(peer, _)| peer.is_hungry());
        let uplink_use = |role| {
            let sum = |part: fn(&Peer) -> f32| {
                of(role).map(|(peer, _)| f64::from(part(peer))).sum::<f64>()
            };
            rounded(
                (sum(|peer| peer.giving) / sum(|peer| peer.up).max(1.0)) as f32
                    * self.physics.block_len,
            )
        };
        let pages_mbit = |role| {
            let most =
                of(role).filter_map(|(_, route)| Some(route.as_ref()?.pages)).fold(0.0, f32::max);
            rounded(most * PAGE * 8e-6 / self.physics.interval)
        };
        let takers =
            |peer: &Peer| peer.links.iter().filter(|link| self.peer(link.peer).is_hungry()).count();
        let mut takers: Vec<usize> = of(Role::Seeder).map(|(peer, _)| takers(peer)).collect();
        takers.sort_unstable();
        let moment = Moment {
            at_s: self.clock.end().round() as u32,
            downloading: hungry().count(),
            without_source: hungry()
                .filter(|(peer, _)| peer.links.iter().all(|link| link.role == Role::Player))
                .count(),
            seeder_uplink_use: uplink_use(Role::Seeder),
            player_uplink_use: uplink_use(Role::Player),
            seeder_takers: [1, 5, 9]
                .map(|tenth| takers.get(takers.len() * tenth / 10).copied().unwrap_or(0)),
            route_hops_max: self
                .routes
                .of
                .iter()
                .flatten()
                .map(|route| route.hops)
                .max()
                .unwrap_or(0),
            without_route: all().filter(|(_, route)| route.is_none()).count(),
            origin_pages_mbit: pages_mbit(Role::Origin),
            seeder_pages_mbit: pages_mbit(Role::Seeder),
        };
        self.log.moments.push(moment);
    }
}

fn rounded(value: f32) -> f32 {
    (value * 1e3).round() / 1e3
}
