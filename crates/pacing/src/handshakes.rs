//! The part of an uplink that handshakes may take while other things wait for it.
//!
//! Handshakes go ahead of all blocks, and a caller's key is known only afterwards. So without a
//! limit, anyone who calls often enough would stop a slow peer from serving at all.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::Bucket;

/// Callers get one part in so many of a player's uplink, and of a source's, whose work they are.
const UPLINK_PARTS: (u32, u32) = (4, 2);
/// The handshakes that they may save up. Beyond half of these, the uplink is scarce.
const SAVED: u32 = 16;
/// At a source they may save up at least this long, so that a passing crowd is not held back.
/// Blocks must flow again well before their takers give up on them.
const SAVED_AT_SOURCE: Duration = Duration::from_secs(2);
/// One address then gets one part in so many of the callers' part.
const ADDRESS_PARTS: u32 = 4;

/// While control messages keep an uplink full, answers to newcomers still get one part in so many of it.
/// Our own dials get far less, since each further link brings a slow player yet more control messages.
const PARTS_BESIDE_CONTROL: [u32; 2] = [4, 64];

/// A newcomer is an address that a source has not answered for this long. Culprits who return under
/// new keys would otherwise take the newcomers' part.
pub const CALLER_REMEMBERED: Duration = Duration::from_secs(30);

/// Who has a part of an uplink that control messages fill.
#[derive(Clone, Copy)]
pub enum Claim {
    /// A source's answer to a newcomer.
    Newcomer,
    /// A dial of our own.
    Dial,
}

/// What one handshake costs, and how much of that callers may owe.
#[derive(Clone, Copy)]
pub struct HandshakePrice {
    cost: Duration,
    debt_max: Duration,
}

impl HandshakePrice {
    /// For an uplink that takes this `time` over a handshake.
    pub fn new(time: Duration, is_source: bool) -> Self {
        let cost = time * if is_source { UPLINK_PARTS.1 } else { UPLINK_PARTS.0 };
        let least = if is_source { SAVED_AT_SOURCE } else { Duration::ZERO };
        Self { cost, debt_max: (cost * SAVED).max(least) }
    }

    /// Whether `all` callers together have taken so much that each address must now be known.
    pub fn is_scarce<T: Reading>(self, all: &Bucket<T>, now: T) -> bool {
        all.debt(now) > self.debt_max / 2
    }

    /// Charges for a caller whose address is not known.
    pub fn charge<T: Reading>(self, all: &mut Bucket<T>, now: T) {
        all.charge(now, self.cost);
    }

    /// Charges for a caller from this `address`, unless it must wait.
    pub fn take<T: Reading>(self, all: &mut Bucket<T>, address: &mut Bucket<T>, now: T) -> bool {
        if self.is_scarce(all, now) {
            if all.debt(now) > self.debt_max || !address.debt(now).is_zero() {
                return false;
            }
            address.charge(now, self.cost * ADDRESS_PARTS);
        }
        self.charge(all, now);
        true
    }
}

/// When an uplink has room to begin a handshake, whose datagrams are not paced.
///
/// With too much room, a peer whose messages are late dials more, and none ever leaves again. With
/// none while control messages fill the line, it could never link to whoever would relieve it.
pub struct HandshakeRoom<T> {
    /// For each [`Claim`].
    turns_at: [T; 2],
}

impl<T: Reading> HandshakeRoom<T> {
    /// The first has its turn at once.
    pub fn new(now: T) -> Self {
        Self { turns_at: [now; 2] }
    }

    /// Begins one that takes this `time`, or says how long it must wait. The uplink is so far in `debt`,
    /// and control messages can follow any handshake that begins within the `overdraft`. Beyond that, only
    /// one with a `claim` gets room.
    pub fn begin(
        &mut self,
        (time, claim): (Duration, Option<Claim>),
        (debt, overdraft): (Duration, Duration),
        now: T,
    ) -> Result<(), Duration> {
        let beyond_control = debt.saturating_sub((overdraft + time) * 2);
        let for_turn = |it: Claim| (self.turns_at[it as usize].max(now) - now).max(beyond_control);
        let wait = debt.saturating_sub(overdraft).min(claim.map_or(Duration::MAX, for_turn));
        if !wait.is_zero() {
            return Err(wait);
        }
        self.turns_at = PARTS_BESIDE_CONTROL.map(|parts| now + time * parts);
        Ok(())
    }
}

/// A clock's reading, as [`Bucket`] needs it.
pub trait Reading: Copy + Ord + Add<Duration, Output = Self> + Sub<Output = Duration> {}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> Reading for T {}
