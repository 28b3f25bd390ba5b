//! What a test launch is meant to be, and what the harness saw of it.
//!
//! A [`Scenario`] is a file as `scenarios/README.md` describes it. Making its
//! random choices gives a [`Plan`], which the test bed and the simulator both
//! carry out. Each leaves a [`Timeline`], and the checker judges that, with the
//! peers' own records, against the plan and its [`Bound`].

mod audit;
mod bound;
mod cut;
mod draw;
mod file;
mod fleet;
mod folder;
pub mod game;
mod hotfix;
mod line;
mod offer;
mod patch;
mod plan;
mod reach;
mod schedule;
mod step;
mod time_servers;
pub mod timeline;
mod validate;

pub use audit::{Audit, Challenge, ORPHAN_INTERVALS};
pub use bound::{Bound, Jump};
pub use cut::Cut;
pub use file::{
    ArriveShape, AttackKind, Change, Fault, FaultKind, Group, Link, Nat, PortMapping, Role,
    Scenario, TimeFault, Withdrawal,
};
pub use fleet::{Fleet, Partition};
pub use folder::RunFolder;
pub use hotfix::{Hotfix, Release, Turn};
pub use line::{Line, Pie, Policer, Verdict};
pub use offer::Offer;
pub use patch::Patch;
pub use plan::{Attack, Effect, Peer, Plan, PlannedLedger, Starvation};
pub use reach::Crossing;
pub use step::{Action, Step, Stop};
pub use time_servers::{TIME_SERVER_ROUND_TRIP_US, TIME_SERVERS};
pub use timeline::Timeline;
pub use validate::ScenarioError;

/// A peer's index in [`Plan::peers`].
pub type PeerIndex = usize;

/// Seconds as whole microseconds; negative values give zero.
pub fn micros(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

/// Microseconds as seconds.
pub fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

fn signed_micros(seconds: f64) -> i64 {
    (seconds * 1e6).round() as i64
}

#[cfg(test)]
/// One origin and ten players, followed by `rest`.
fn example(rest: &str) -> String {
    format!(
        r#"name = "example"
        seed = 1
        patch_mib = 10
        key_interval_s = 1
        max_skew_s = 0.5
        deadline_s = 60
        [[group]]
        name = "origin"
        role = "origin"
        count = 1
        up_mbit = 1000
        down_mbit = 1000
        [[group]]
        name = "home"
        role = "player"
        count = 10
        up_mbit = 1
        down_mbit = 8.388608
        {rest}"#
    )
}
