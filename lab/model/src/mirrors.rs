//! What web mirrors give: whatever the swarm leaves a paced player short of, as far as the lines allow.

use patchswarm_scenario::Role;
use rayon::prelude::*;

use crate::swarm::Swarm;

impl Swarm<'_> {
    /// The blocks that each peer takes from mirrors in this step, once the links' flows are settled.
    /// It is empty if there is no mirror that serves the true bytes.
    pub(crate) fn draw_from_mirrors(&self) -> Vec<f32> {
        let Self { peers, physics, clock, market, .. } = self;
        let mirrors = self.plan.mirrors.iter().filter(|it| it.honest());
        let uplink: f32 =
            mirrors.map(|it| physics.upload_rate((it.up_mbit * 1e6 / 8.0) as f32, 0, 0.0)).sum();
        if uplink == 0.0 {
            return Vec::new();
        }
        let want = |id: usize| {
            let peer = &peers[id];
            let is_fetching =
                peer.role == Role::Player && peer.running && peer.ready_at < clock.end();
            let Some(pace) = peer.pace.filter(|_| is_fetching && peer.is_honest()) else {
                return 0.0;
            };
            let inflow = market.inflow(id);
            let lack = (peer.lack - inflow.useful).max(0.0);
            let line = physics.download_rate(peer.down, peer.links.len(), peer.giving) * clock.span;
            pace.allows(*clock, lack, peer.best_rate).min(lack).min((line - inflow.all).max(0.0))
        };
        let mut wants: Vec<f32> = (0..peers.len()).into_par_iter().map(want).collect();
        let served = (uplink * clock.span / wants.iter().sum::<f32>()).min(1.0);
        wants.iter_mut().for_each(|it| *it *= served);
        wants
    }
}
