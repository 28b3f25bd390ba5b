//! The protocol's own figures, under the names that they have in `crates/protocol`.
//! A change there belongs here too. Times are seconds.

use patchswarm_protocol::Role as Part;
use patchswarm_protocol::lag::{Forecast, Usual};
use patchswarm_scenario::Role;

// mesh/dialling.rs
pub(crate) const SEEDERS_WANTED: usize = 4;
pub(crate) const PLAYERS_WANTED: usize = 6;
pub(crate) const PLAYER_LINKS_WANTED: usize = 11;
pub(crate) const LINKS_MIN: usize = 6;
pub(crate) const ORIGINS_WANTED: usize = 2;
pub(crate) const DIAL_PATIENCE: f32 = 0.8;
pub(crate) const ASK_PAUSE: (f32, f32) = (0.5, 8.0);

// The rest of mesh/
pub(crate) const BAN_INTERVALS: (f32, f32) = (2.0, 16.0);
pub(crate) const INTRODUCED: (usize, usize) = (6, 18);
pub(crate) const ENTRIES_MAX: usize = 256;
pub(crate) const ORIGIN_ENTRIES_MAX: usize = 16_384;
pub(crate) const ORIGIN_EVICTION_SAMPLE: usize = 16;
pub(crate) const DOUBLINGS_MAX: u8 = 4;
pub(crate) const EVICTION_SAMPLE: usize = 4;
pub(crate) const SLACK: f32 = 2.0;

// freshness/routes.rs
pub(crate) const PLAYER_HOP: u8 = 3;

// justice/ledger.rs
pub(crate) const OWED_MAX: f32 = 256.0;

// transfer/
pub(crate) const BATCH: (f32, f32) = (0.12, (4 << 20) as f32);
pub(crate) const UNFINISHED_MAX: f32 = 16.0;
pub(crate) const STALL_CUT: f32 = 16.0;

/// `up` is in bytes a second.
pub(crate) fn links_max(role: Role, up: f32) -> usize {
    match role {
        Role::Origin => Part::Origin.links_max(),
        Role::Seeder => patchswarm_runtime::places::when_full(f64::from(up) * 8.0),
        Role::Player | Role::Mirror => Part::Player.links_max(),
    }
}

/// A neighbour's share of an uplink, from its forecast and what is usual among its rivals.
pub(crate) fn weight(taker: Forecast, usual: Option<Usual>) -> f32 {
    let share = |usual: Usual| {
        usual.share_for(Forecast { wait: taker.wait.min(usual.wait_max(taker.solo)), ..taker })
    };
    usual.map_or(1.0, share) as f32
}

pub(crate) fn long_idle(interval: f32) -> f32 {
    interval * 4.0 + SLACK * 6.0
}

/// How long a peer leaves seeders alone once so many have been full.
pub(crate) fn seeders_pause(found_full: u32, interval: f32) -> f32 {
    interval * ((1 << found_full.min(8)) / 4) as f32
}
