//! What is counted and noted during a launch, for its report.

use serde::Serialize;

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) handshakes: u64,
    pub(crate) origin_handshakes: u64,
    pub(crate) origin_calls: u64,
    pub(crate) scans: u64,
    /// Blocks that crashes and wipes cost.
    pub(crate) lost: f64,
    pub(crate) moments: Vec<Moment>,
}

/// The swarm at one time. A use is blocks sent over the line's rate, so headers keep it below 1.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Moment {
    pub(crate) at_s: u32,
    pub(crate) downloading: usize,
    /// Those of them that are linked to no seeder or origin.
    pub(crate) without_source: usize,
    pub(crate) seeder_uplink_use: f32,
    pub(crate) player_uplink_use: f32,
    /// Downloading neighbours of a seeder: the 10th, 50th and 90th percentile.
    pub(crate) seeder_takers: [usize; 3],
    pub(crate) route_hops_max: u8,
    pub(crate) without_route: usize,
    /// Tag pages leaving the busiest origin, and the busiest seeder.
    pub(crate) origin_pages_mbit: f32,
    pub(crate) seeder_pages_mbit: f32,
}
