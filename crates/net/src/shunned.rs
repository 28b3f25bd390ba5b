//! Addresses whose calls are ignored for a while.
//!
//! A caller's key is known only after a handshake, which costs a slow uplink a twentieth of a second.
//! A culprit that keeps calling would take a good part of it.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZero;
use std::time::{Duration, Instant};

use lru::LruCache;

/// Short, because an address may pass to someone else.
const SHUN_FOR: Duration = Duration::from_secs(60);

/// The oldest is forgiven early rather than let callers grow the list.
const SHUNNED_MAX: NonZero<usize> = NonZero::new(256).unwrap();

/// Until when each is shunned.
pub(crate) struct Shunned(LruCache<(IpAddr, u16), Instant>);

impl Default for Shunned {
    fn default() -> Self {
        Self(LruCache::sparse(SHUNNED_MAX))
    }
}

impl Shunned {
    pub(crate) fn add(&mut self, address: SocketAddr, now: Instant) {
        self.0.put(key(address), now + SHUN_FOR);
    }

    pub(crate) fn holds(&self, address: SocketAddr, now: Instant) -> bool {
        self.0.peek(&key(address)).is_some_and(|&until| now < until)
    }
}

/// The port counts too: many honest players may share the culprit's IP address.
fn key(address: SocketAddr) -> (IpAddr, u16) {
    (address.ip().to_canonical(), address.port())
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
