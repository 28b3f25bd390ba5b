//! Whether a peer needs a mirror now, and for how many bytes. The swarm comes first.

use std::time::Duration;

use patchswarm_protocol::{Supply, Time};
use serde::Serialize;

/// A peer with no direct link turns to a mirror after this long. A false alarm costs the mirror a
/// generation or two, while every moment of patience is lost to a player whose UDP is blocked.
const UNLINKED_MAX: Duration = Duration::from_millis(250);

/// Stamps and blocks may fail to come for this many key intervals, or for [`SILENCE_MIN`] if that
/// is longer. The swarm mends its own routes within two.
const SILENT_INTERVALS: u32 = 3;
const SILENCE_MIN: Duration = Duration::from_secs(5);

/// A peer that has never heard from an origin waits only this long for a block.
const FIRST_BLOCK_MAX: Duration = Duration::from_secs(3);

/// Why a peer uses a mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The swarm refuses our clock, our ticket or our key.
    Refused,
    /// We have no link, or only slow ones through relays.
    NoLink,
    /// No origin answers, not even through neighbours.
    NoOrigin,
    /// We have neighbours, but they send nothing.
    Starved,
    /// The swarm alone falls short of the [pace](patchswarm_protocol::pace).
    Behind,
}

/// Why a mirror is needed, and the most to take from it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Need {
    pub(crate) reason: Reason,
    pub(crate) bytes: f64,
}

pub(crate) struct Needs {
    silence_max: Duration,
    /// Without origins, no link is worth waiting for.
    pub(crate) expects_links: bool,
    /// When we last had a direct link, and when we last wanted nothing.
    linked_at: Time,
    sated_at: Time,
}

impl Needs {
    pub(crate) fn new(now: Time, key_interval: Duration) -> Self {
        Self {
            silence_max: (key_interval * SILENT_INTERVALS).max(SILENCE_MIN),
            expects_links: true,
            linked_at: now,
            sated_at: now,
        }
    }

    /// The peer wants nothing now, so the time until it does again is nobody's fault.
    pub(crate) fn idle(&mut self, now: Time) {
        self.sated_at = now;
    }

    pub(crate) fn assess(&mut self, now: Time, supply: Supply, refused: bool) -> Option<Need> {
        if supply.has_direct_link {
            self.linked_at = now;
        }
        let since = |at: Time| now - at.max(self.sated_at);
        let unfed_max =
            if supply.stamped_at.is_some() { self.silence_max } else { FIRST_BLOCK_MAX };
        let reason = if refused {
            Reason::Refused
        } else if since(self.linked_at) > UNLINKED_MAX
            || !(self.expects_links || supply.has_direct_link)
        {
            Reason::NoLink
        } else if since(supply.stamped_at.unwrap_or(self.sated_at)) > self.silence_max {
            Reason::NoOrigin
        } else if since(supply.fed_at) > unfed_max {
            Reason::Starved
        } else {
            let bytes = supply.shortfall;
            return (bytes > 0.0).then_some(Need { reason: Reason::Behind, bytes });
        };
        Some(Need { reason, bytes: f64::INFINITY })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: f64) -> Time {
        Time::from_start(Duration::from_secs_f64(seconds))
    }

    fn healthy(now: Time) -> Supply {
        Supply { has_direct_link: true, stamped_at: Some(now), fed_at: now, shortfall: 0.0 }
    }

    #[test]
    fn each_way_of_being_stranded_has_its_reason_and_its_patience() {
        let reason = |seconds, refused, change: fn(&mut Supply)| {
            let mut supply = healthy(at(seconds));
            change(&mut supply);
            let mut needs = Needs::new(Time::ZERO, Duration::from_secs(5));
            needs.assess(at(seconds), supply, refused).map(|need| need.reason)
        };
        assert_eq!(reason(0.0, true, |_| {}), Some(Reason::Refused));
        type Change = fn(&mut Supply);
        let cases: [(f64, Change, _); 4] = [
            (0.25, |it| it.has_direct_link = false, Reason::NoLink),
            (15.0, |it| it.stamped_at = Some(Time::ZERO), Reason::NoOrigin),
            (15.0, |it| it.fed_at = Time::ZERO, Reason::Starved),
            (3.0, |it| (it.fed_at, it.stamped_at) = (Time::ZERO, None), Reason::Starved),
        ];
        for (patience, change, expected) in cases {
            assert_eq!(reason(patience - 0.1, false, change), None);
            assert_eq!(reason(patience + 0.1, false, change), Some(expected));
        }
    }
}
