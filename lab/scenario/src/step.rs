//! What a harness does to its peers.

use serde::{Deserialize, Serialize};

use crate::PeerIndex;

/// One thing for the harness to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// When, from release.
    pub at_us: u64,
    /// What.
    pub action: Action,
}

/// What a harness does.
///
/// A peer's steps are consistent: it is started only while stopped, and stopped
/// or paused only while running. The plan cannot know when a player leaves of
/// its own accord, so the harness skips the steps of one that has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// The peer arrives, or starts again on its disk.
    Start(PeerIndex),
    /// The peer's process ends.
    Stop(PeerIndex, Stop),
    /// Copy the peer's disk, for the rollback that gives the same number.
    Snapshot(PeerIndex, usize),
    /// Flip bytes of the peer's stored data, chosen by this seed.
    Rot(PeerIndex, u64),
    /// The peer stops running, while its clocks go on.
    Pause(PeerIndex),
    /// The peer stops running, and so do its clocks.
    Freeze(PeerIndex),
    /// Ends a pause or a freeze.
    Resume(PeerIndex),
    /// The peer's wall clock jumps by this many microseconds.
    StepClock(PeerIndex, i64),
    /// The peer's NAT forgets all UDP flows, and gives it other outside ports.
    NewPort(PeerIndex),
    /// This entry of [`Plan::cuts`] begins.
    Cut(usize),
    /// This entry of [`Plan::cuts`] ends.
    Heal(usize),
}

/// How a process is ended, and what then happens to its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// It is asked to.
    Leave,
    /// It is killed.
    Crash,
    /// It is killed, and all that it downloaded is deleted.
    Wipe,
    /// It is killed, and its disk goes back to the snapshot of this number.
    Rollback(usize),
}

impl Action {
    /// The peer that it is done to; cuts have none.
    pub fn peer(self) -> Option<PeerIndex> {
        match self {
            Self::Start(peer)
            | Self::Stop(peer, _)
            | Self::Snapshot(peer, _)
            | Self::Rot(peer, _)
            | Self::Pause(peer)
            | Self::Freeze(peer)
            | Self::Resume(peer)
            | Self::NewPort(peer)
            | Self::StepClock(peer, _) => Some(peer),
            Self::Cut(_) | Self::Heal(_) => None,
        }
    }
}
