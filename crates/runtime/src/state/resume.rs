//! What lets a restarted peer pick up where it was: whom it knew, and how long it has waited.

use std::time::Duration;

use patchswarm_protocol::wire::Contact;
use serde::{Deserialize, Serialize};

/// A longer gap between runs is a clock that jumped or a player who went away. Neither should put
/// the player ahead of those who have really been waiting.
const GAP_MAX: Duration = Duration::from_secs(10 * 60);

/// Written every few seconds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub(crate) contacts: Vec<Contact>,
    /// See [`patchswarm_protocol::Settings::unproven_contacts`].
    #[serde(default)]
    pub(crate) unproven: usize,
    /// Since the download first started. Counted on the monotonic clock, except between runs.
    pub(crate) waited_ms: u32,
    /// When this was written.
    pub(crate) wall_ms: u64,
    /// What counts against a budget for uploads.
    #[serde(default)]
    pub(crate) sent_bytes: u64,
}

impl Resume {
    pub(crate) fn new(contacts: Vec<Contact>, waited: Duration, wall_ms: u64) -> Self {
        Self {
            contacts,
            unproven: 0,
            waited_ms: waited.as_millis().try_into().unwrap_or(u32::MAX),
            wall_ms,
            sent_bytes: 0,
        }
    }

    /// The wait so far, for a run that starts at `wall_ms`.
    pub(crate) fn waited(&self, wall_ms: u64) -> Duration {
        let gap = wall_ms.checked_sub(self.wall_ms).map(Duration::from_millis);
        let gap = gap.filter(|gap| *gap <= GAP_MAX).unwrap_or_default();
        Duration::from_millis(self.waited_ms.into()) + gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_is_read_as_earlier_programs_wrote_it() {
        let home: patchswarm_protocol::wire::Home =
            serde_json::from_str(r#"{"origin":2,"symmetric":false,"ipv6":false}"#).unwrap();
        assert_eq!(home, 2.into());
    }

    #[test]
    fn the_gap_between_runs_counts_unless_the_clock_jumped() {
        let written_ms = 1_700_000_000_000;
        let resume = Resume::new(Vec::new(), Duration::from_secs(30), written_ms);
        assert_eq!(resume.waited(written_ms + 5000), Duration::from_secs(35));
        assert_eq!(resume.waited(written_ms - 5000), Duration::from_secs(30));
        assert_eq!(resume.waited(written_ms + 86_400_000), Duration::from_secs(30));
    }
}
