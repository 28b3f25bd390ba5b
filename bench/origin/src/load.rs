//! Half of the control load of `scenarios/kestrel.toml`, as it reaches an origin.

use std::time::Duration;

pub(crate) const PATCH_BYTES: u64 = 38_147 << 20;
pub(crate) const INTERVAL: Duration = Duration::from_secs(5);

const PLAYERS: f64 = 250_000.0;
const ARRIVAL_S: f64 = 1800.0;
const SHARE: f64 = 0.5;

/// Arrivals begin at twice their mean rate, and each newcomer dials two origins.
pub(crate) const JOINS_PER_S: f64 = PLAYERS * 2.0 / ARRIVAL_S * 2.0 * SHARE;

/// Every lasting link of an origin, and all of them seeders with children.
pub(crate) const FORWARDERS: usize = patchswarm_protocol::Role::Origin.links_max();

/// Bits a second. A real seeder has learnt this from its blocks; these forwarders send none, and
/// their pacers would hold their own seals and proofs to a first guess of 2 Mbit/s or less.
pub(crate) const SEEDER_UPLINK: u64 = 1_000_000_000;

/// A seeder that always has seals waiting sends a batch this often.
pub(crate) const BATCH_GAP: Duration = INTERVAL.checked_div(50).unwrap();

/// A player looks for pages to fetch five times an interval.
pub(crate) const ASKS_PER_INTERVAL: f64 = 5.0;

/// At 80 Mbit/s a player completes 6 generations an interval, and has 16 more open.
pub(crate) const PAGES_PER_PLAYER: f64 = 22.0;

pub(crate) const PLAYERS_PER_FORWARDER: f64 = PLAYERS * SHARE / FORWARDERS as f64;

/// All the launch's attackers, not half: every origin gathers every proof.
pub(crate) const CULPRITS: usize = 12_500;

/// Each culprit had about this many victims, and each victim's forwarder names it.
pub(crate) const VICTIMS: usize = 24;

/// The same key shows every culprit up, and the proofs reach the forwarders within this long of it.
pub(crate) const ACCUSING: Duration = Duration::from_secs(1);

/// Loopback has no delay, which would hide too small a window on proofs. So a forwarder hands one over
/// with its first batch after this long: 50 to 150 ms after it was asked.
pub(crate) const ROUND_TRIP_MIN: Duration = Duration::from_millis(50);

/// Peers that lose their route all dial at once. This many overfill an origin's places.
pub(crate) const STAMPEDE: usize = 1000;
