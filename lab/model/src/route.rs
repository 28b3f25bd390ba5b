//! Each peer's way to an origin.

use crate::peer::Id;

pub(crate) struct Routes {
    pub(crate) of: Vec<Option<Route>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Route {
    pub(crate) parent: Option<Id>,
    pub(crate) distance: u8,
    pub(crate) hops: u8,
    /// One way, from the origin.
    pub(crate) delay: f32,
    /// What forwarders add to a seal's way up, by batching.
    pub(crate) batching: f32,
    /// The time that each name in a notice takes on the slowest hop.
    pub(crate) per_name: f32,
    pub(crate) children: u32,
    /// Pages that it and those below it need in an interval, counting repeats.
    pub(crate) demand: f32,
    /// Pages that it serves in an interval.
    pub(crate) pages: f32,
}

impl Routes {
    pub(crate) fn new(peers: usize) -> Self {
        Self { of: vec![None; peers] }
    }

    /// Blocks that arrive after the seal wait an interval more, and the key takes time to come.
    pub(crate) fn late_share(&self, peer: usize, interval: f32) -> f32 {
        let late = |route: Route| (route.delay * 2.0 + route.batching) * 1.25 + route.delay;
        self.of[peer].map_or(1.0, |route| (late(route) / interval).min(1.0))
    }
}
