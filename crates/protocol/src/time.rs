//! Time as the driver hands it in. The protocol never reads a clock.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of the peer's own monotonic clock. It decides speed, never safety.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    /// Half the size of a `Duration`, and a node holds thousands. It stops after 584 years.
    nanos: u64,
}

/// A limit on something that a neighbour can make us do. It starts full.
pub(crate) type Allowance = patchswarm_pacing::Bucket<Time>;

impl Time {
    /// The clock's arbitrary start.
    pub const ZERO: Self = Self { nanos: 0 };

    /// The time this long after the clock's start.
    #[inline]
    pub const fn from_start(elapsed: Duration) -> Self {
        let whole = elapsed.as_secs().saturating_mul(1_000_000_000);
        Self { nanos: whole.saturating_add(elapsed.subsec_nanos() as u64) }
    }

    /// How long after the clock's start this is.
    pub const fn since_start(self) -> Duration {
        Duration::from_nanos(self.nanos)
    }

    pub(crate) fn millis(self) -> i64 {
        self.since_start().as_millis() as i64
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self { nanos: self.nanos.saturating_add(Self::from_start(span).nanos) }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.nanos.saturating_sub(earlier.nanos))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Time({:?})", self.since_start())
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
