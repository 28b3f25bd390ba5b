//! How many culprits a key interval leaves time for. It is a rule of thumb: see docs/guide/capacity.md.

use std::time::Duration;

/// Evidence crosses a route of two hops seven times. Each hop takes half a round trip of 100 ms, and a
/// queue of 100 ms.
const ON_THE_WAY_S: f64 = 7.0 * 2.0 * (0.05 + 0.1);

/// The names of a whole launch's culprits, on a downlink of 20 Mbit/s.
const NAMES_S: f64 = 12_500.0 * 32.0 * 8.0 / 20e6;

/// The evidence against one culprit, on an uplink of 2 Mbit/s.
const EVIDENCE_S: f64 = 8192.0 * 8.0 / 2e6;

/// So many may turn at once behind one player's line, and still be expelled in two intervals. The first
/// of those goes on waiting for a key.
pub(super) fn culprits_at_once(key_interval: Duration) -> u32 {
    ((key_interval.as_secs_f64() - ON_THE_WAY_S - NAMES_S) / EVIDENCE_S) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_interval_leaves_time_for_none() {
        let counts = [1, 2, 3, 5, 10].map(|seconds| culprits_at_once(Duration::from_secs(seconds)));
        assert_eq!(counts, [0, 0, 22, 83, 236]);
    }
}
