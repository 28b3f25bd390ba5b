//! The releases that come out during a launch.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Numbers a launch's releases: 0 is the first, and `n` is the `n`th of its hotfixes.
pub type Release = usize;

/// A release that is built on the live one, and comes out during the launch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hotfix {
    /// When the studio pushes it.
    pub at_s: f64,
    /// Its new bytes, as a share of the game.
    pub percent: f64,
    /// The share of its base's objects that it no longer lists.
    #[serde(default)]
    pub drops_percent: f64,
    /// At first only so many of each hundred players get it.
    pub rollout_percent: Option<u8>,
    /// At first only the closed beta channel names it.
    #[serde(default)]
    pub beta: bool,
    /// When such a rollout or beta goes to all players; by default, never.
    pub complete_s: Option<f64>,
    /// When it is withdrawn, and the channels go back to its base; by default, never.
    pub rollback_s: Option<f64>,
    /// The studio calls this many origins, and the others have to read the store; by default, all.
    pub origins: Option<usize>,
}

/// One thing that the studio does with a hotfix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Turn {
    /// Makes it live for everyone.
    Promotion,
    /// Gives it to so many of each hundred players.
    Rollout(u8),
    /// Gives it to the beta channel.
    Beta,
    /// Withdraws it.
    Rollback,
}

impl FromStr for Hotfix {
    type Err = toml::de::Error;

    /// Reads its keys as in a scenario, with commas between them.
    fn from_str(keys: &str) -> Result<Self, Self::Err> {
        toml::from_str(&keys.replace(',', "\n"))
    }
}

impl Hotfix {
    /// What the studio does with it, and when, in order.
    pub fn turns(&self) -> impl Iterator<Item = (f64, Turn)> {
        let first = match self.rollout_percent {
            Some(percent) => Turn::Rollout(percent),
            None if self.beta => Turn::Beta,
            None => Turn::Promotion,
        };
        let complete = self.complete_s.map(|at_s| (at_s, Turn::Promotion));
        let rollback = self.rollback_s.map(|at_s| (at_s, Turn::Rollback));
        [(self.at_s, first)].into_iter().chain(complete).chain(rollback)
    }

    /// Whether only some players get it at first.
    pub(crate) fn is_a_trial(&self) -> bool {
        self.beta || self.rollout_percent.is_some()
    }
}
