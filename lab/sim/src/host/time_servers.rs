//! An origin's queries to the plan's time servers.

use std::collections::BTreeMap;

use patchswarm_protocol::{Input, TimeAnswer};
use patchswarm_scenario::{PeerIndex, Plan, TIME_SERVER_ROUND_TRIP_US, TIME_SERVERS};

use crate::time::{MICROSECOND, NEVER, Nanos, RELEASE_MS};

/// The answers that are on their way, by when they arrive. They wait out a pause, as in a socket.
#[derive(Default)]
pub(super) struct TimeAnswers(BTreeMap<(Nanos, usize), TimeAnswer>);

impl TimeAnswers {
    /// The servers are at even steps from near to far.
    pub(super) fn ask(&mut self, plan: &Plan, origin: PeerIndex, query: u64, now: Nanos) {
        for server in 0..TIME_SERVERS {
            let round_trip_us =
                TIME_SERVER_ROUND_TRIP_US * (server as u64 + 1) / TIME_SERVERS as u64;
            let read_us = now / MICROSECOND + round_trip_us / 2;
            let Some(error_us) = plan.time_server_error(origin, server, read_us) else { continue };
            let unix_ms = (RELEASE_MS + (read_us as i64 + error_us).div_euclid(1000)) as u64;
            let arrives_at = now + round_trip_us * MICROSECOND;
            self.0.insert((arrives_at, server), TimeAnswer { query, server, unix_ms });
        }
    }

    pub(super) fn next_at(&self) -> Nanos {
        self.0.first_key_value().map_or(NEVER, |(&(at, _), _)| at)
    }

    pub(super) fn take_next(&mut self) -> Option<Input> {
        self.0.pop_first().map(|(_, answer)| Input::Time(answer))
    }
}
