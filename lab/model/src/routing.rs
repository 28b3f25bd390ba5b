//! The tree along which seals go up, and keys, pages and logs come down.

use patchswarm_scenario::Role;
use rayon::prelude::*;

use crate::peer::{Id, Peer};
use crate::physics::{HOP_QUEUE, NAME, PAGE};
use crate::route::{Route, Routes};
use crate::rules::{PLAYER_HOP, UNFINISHED_MAX};
use crate::swarm::Swarm;

/// Every seal goes to two parents, so a forwarder has twice as many children as the tree shows, and
/// each of them gets every notice twice.
const PARENTS: f32 = 2.0;

impl Swarm<'_> {
    /// Routes are found afresh for each key: the model has no time in which they are being mended.
    pub(crate) fn find_routes(&mut self) {
        self.routes.of.fill(None);
        let mut order = self.origins.clone();
        order.retain(|&origin| self.peer(origin).running);
        order.iter().for_each(|&origin| self.routes.of[origin as usize] = Some(Route::default()));
        // A hop through a player counts as several, so seeders find each other first.
        for players_too in [false, true] {
            let fits = |peer: &Peer| {
                peer.running && peer.is_honest() && (players_too || peer.role == Role::Seeder)
            };
            loop {
                let lost = |&id: &Id| self.routes.of[id as usize].is_none() && fits(self.peer(id));
                let found = self.ids().into_par_iter().filter(lost);
                let found: Vec<_> =
                    found.filter_map(|id| Some((id, self.best_route(id)?))).collect();
                if found.is_empty() {
                    break;
                }
                for (id, route) in found {
                    self.routes.of[id as usize] = Some(route);
                    order.push(id);
                }
            }
        }
        self.load_routes(&order);
        // A peer without a route tries the origins again, even those that were full.
        for (peer, route) in self.peers.iter_mut().zip(&self.routes.of) {
            if route.is_none() && peer.is_honest() && peer.running {
                peer.timers.full_origins.clear();
            }
        }
    }

    /// Of equals the oldest link wins, as in the protocol.
    fn best_route(&self, id: Id) -> Option<Route> {
        let peer = self.peer(id);
        let offers = peer
            .links
            .iter()
            .filter_map(|link| Some((link, self.routes.of[link.peer as usize].as_ref()?)));
        let (link, above) = offers.min_by_key(|(_, route)| route.distance)?;
        let batching = match link.role {
            Role::Origin => 0.0,
            Role::Seeder => self.physics.interval / 50.0,
            Role::Player | Role::Mirror => self.physics.interval / 16.0,
        };
        let round_trip = self.physics.round_trip(peer.site, self.peer(link.peer).site);
        Some(Route {
            parent: Some(link.peer),
            distance: above.distance.saturating_add(if peer.role == Role::Player {
                PLAYER_HOP
            } else {
                1
            }),
            hops: above.hops.saturating_add(1),
            delay: above.delay + round_trip / 2.0 + HOP_QUEUE,
            batching: above.batching + batching,
            ..Route::default()
        })
    }

    /// `order` lists parents before their children.
    fn load_routes(&mut self, order: &[Id]) {
        let Self { peers, physics, routes: Routes { of }, clock, .. } = self;
        let generations = physics.generations.max(1.0);
        for &id in order.iter().rev() {
            let peer = &mut peers[id as usize];
            let Some(route) = of[id as usize] else { continue };
            peer.chores += physics.in_blocks(route.pages * PAGE);
            let Some(parent) = route.parent else { continue };
            // A stamp counts as a gift, so a parent is never given up as idle.
            if let Some(link) = peer.links.iter_mut().find(|link| link.peer == parent) {
                link.gave_at = clock.now;
            }
            let blocks = peer.taking * physics.interval;
            let demand = route.demand + blocks.min(blocks / 32.0 + UNFINISHED_MAX);
            if let Some(above) = &mut of[parent as usize] {
                above.children += 1;
                above.demand += demand;
                // A forwarder asks once for a page that several below it need.
                above.pages += generations * (1.0 - (-demand / generations).exp());
            }
        }
        for &id in order {
            let Some(parent) = of[id as usize].and_then(|route| route.parent) else { continue };
            let above = of[parent as usize].unwrap_or_default();
            let sending = above.children as f32 / peers[parent as usize].up;
            let slowest = NAME * PARENTS * sending.max(1.0 / peers[id as usize].down);
            if let Some(route) = &mut of[id as usize] {
                route.per_name = above.per_name.max(slowest);
            }
        }
    }
}
