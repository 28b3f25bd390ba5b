//! Addresses whose calls are ignored for a while.
//!
//! A caller's key is known only after a handshake, which costs a slow uplink a twentieth of a second.
//! A culprit that keeps calling would take a good part of it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Short, because an address may pass to someone else.
const SHUN_FOR: Duration = Duration::from_secs(60);

/// The oldest is forgiven early rather than let callers grow the list.
const SHUNNED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Shunned(VecDeque<(SocketAddr, Instant)>);

impl Shunned {
    pub(crate) fn add(&mut self, address: SocketAddr, now: Instant) {
        if self.0.len() == SHUNNED_MAX {
            self.0.pop_front();
        }
        self.0.push_back((address, now + SHUN_FOR));
    }

    /// The port counts too: many honest players may share the culprit's IP address.
    pub(crate) fn holds(&self, address: SocketAddr, now: Instant) -> bool {
        let same = |other: &SocketAddr| {
            other.port() == address.port()
                && other.ip().to_canonical() == address.ip().to_canonical()
        };
        self.0.iter().any(|(shunned, until)| same(shunned) && now < *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_that_port_is_shunned_and_only_for_a_while() {
        let (culprit, housemate) = (([127, 0, 0, 1], 1).into(), ([127, 0, 0, 1], 2).into());
        let now = Instant::now();
        let mut shunned = Shunned::default();
        shunned.add(culprit, now);
        assert!(shunned.holds(culprit, now));
        assert!(!shunned.holds(housemate, now));
        assert!(!shunned.holds(culprit, now + SHUN_FOR));
    }
}
