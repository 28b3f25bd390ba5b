//! Time as the driver hands it in. The protocol never reads a clock.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of the peer's own monotonic clock. It decides speed, never safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(Duration);

/// A limit on something that a neighbour can make us do. It starts full.
pub(crate) type Allowance = patchswarm_pacing::Bucket<Time>;

impl Time {
    /// The clock's arbitrary start.
    pub const ZERO: Self = Self(Duration::ZERO);

    /// The time this long after the clock's start.
    pub const fn from_start(elapsed: Duration) -> Self {
        Self(elapsed)
    }

    /// How long after the clock's start this is.
    pub const fn since_start(self) -> Duration {
        self.0
    }

    pub(crate) fn millis(self) -> i64 {
        self.0.as_millis() as i64
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// A peer's clocks, read together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Never goes back.
    pub monotonic: Time,
    /// Milliseconds since the Unix epoch. May be wrong, and may jump.
    pub wall_ms: u64,
    /// The record's clock, in microseconds. It runs on while a test freezes the other two, and is
    /// used only to tell the record when a block arrived.
    pub record_us: u64,
}
