//! What a player or seeder does about a wrong clock, and by which time it judges an expiry.

use std::time::Duration;

use patchswarm_trust::Stamp;

/// What a player or seeder does once its clock is refused. The system's clock is never changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClockPolicy {
    /// The peer waits until the system's clock is right.
    Strict,
    /// The peer takes the origins' time for the protocol. Expiry goes by the later of the two times, so a
    /// stolen origin's key cannot revive a release that has expired.
    #[default]
    Correct,
    /// The peer takes the origins' time for the protocol, and for expiry too.
    TrustOrigins,
}

/// The Unix time by a verified stamp that answered a challenge of ours.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginTime {
    earliest_ms: u64,
    /// The origin abstained, so the true time may be any later one.
    is_lower_bound: bool,
}

impl OriginTime {
    /// The time when `stamp` arrived.
    pub fn of(stamp: &Stamp) -> Self {
        Self { earliest_ms: stamp.earliest_ms, is_lower_bound: stamp.abstains() }
    }

    /// The time once `elapsed` has passed on the monotonic clock.
    pub fn after(self, elapsed: Duration) -> Self {
        Self { earliest_ms: self.earliest_ms.saturating_add(elapsed.as_millis() as u64), ..self }
    }
}

impl ClockPolicy {
    /// The Unix time, in milliseconds, by which every expiry is judged. `system_ms` is the system's own
    /// clock with no correction, and `origin` is from the newest stamp, if there is one.
    pub fn expiry_time_ms(self, system_ms: u64, origin: Option<OriginTime>) -> u64 {
        match origin {
            None => system_ms,
            Some(origin) if self == Self::TrustOrigins && !origin.is_lower_bound => {
                origin.earliest_ms
            }
            Some(origin) => origin.earliest_ms.max(system_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ClockPolicy::*;
    use super::*;

    #[test]
    fn only_an_explicit_choice_lets_an_origin_put_expiry_off() {
        let origin = |earliest_ms, is_lower_bound| Some(OriginTime { earliest_ms, is_lower_bound });
        let judged =
            |origin| [Strict, Correct, TrustOrigins].map(|it| it.expiry_time_ms(50, origin));
        assert_eq!(ClockPolicy::default(), Correct);
        assert_eq!(judged(None), [50; 3]);
        assert_eq!(judged(origin(70, false)), [70; 3]);
        assert_eq!(judged(origin(70, true)), [70; 3]);
        assert_eq!(judged(origin(20, false)), [50, 50, 20]);
        assert_eq!(judged(origin(0, true)), [50; 3]);
    }
}
