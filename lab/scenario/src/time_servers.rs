//! The time servers that a launch's origins name. They stand beside the origins, so no cut parts the two.

use crate::{Action, PeerIndex, Plan, Role, TimeFault, micros, signed_micros};

/// How many there are, if any.
pub const TIME_SERVERS: usize = 3;

/// From an origin to the furthest of them and back.
pub const TIME_SERVER_ROUND_TRIP_US: u64 = 30_000;

impl TimeFault {
    /// When it begins, and when it ends if it does, in microseconds.
    pub fn span_us(&self) -> (u64, Option<u64>) {
        (micros(self.at_s), self.for_s.map(|for_s| micros(self.at_s + for_s)))
    }
}

impl Plan {
    /// How far ahead of the true time this server's answer to this origin is, unless it gives none.
    pub fn time_server_error(&self, origin: PeerIndex, server: usize, at_us: u64) -> Option<i64> {
        let strikes = |fault: &&TimeFault| {
            let (from_us, until_us) = fault.span_us();
            (from_us..until_us.unwrap_or(u64::MAX)).contains(&at_us)
                && fault.servers.contains(&server)
                && fault.group.as_ref().is_none_or(|group| *group == self.peers[origin].group)
        };
        self.time_faults.iter().filter(strikes).map(|fault| fault.by_s.map(signed_micros)).sum()
    }

    /// Whether the origins' own clocks would not do.
    pub fn needs_time_servers(&self) -> bool {
        let is_origin = |peer: PeerIndex| self.peers[peer].role == Role::Origin;
        let spoils_a_clock = |action| matches!(action, Action::Freeze(peer) | Action::StepClock(peer, _) if is_origin(peer));
        !self.time_faults.is_empty()
            || self.origins().any(|origin| self.peers[origin].clock_offset_us != 0)
            || self.steps.iter().any(|step| spoils_a_clock(step.action))
    }
}
