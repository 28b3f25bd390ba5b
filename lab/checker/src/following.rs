//! What a peer did with each release of a game on a channel.

use std::collections::BTreeMap;

use patchswarm_scenario::Release;
use serde::{Deserialize, Serialize};

use crate::name::Name;
use crate::spans::{SECOND, Span, Time};

/// Objects count for the release that has brought them. All is empty unless the launch has a channel.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Following {
    /// Each save that the harness found to be some release.
    pub(crate) saves: Vec<(Time, Release)>,
    /// When each run began, and with which release.
    pub(crate) starts: Vec<(Time, Release)>,
    /// The payloads of good blocks.
    pub(crate) received: PerSecond,
    pub(crate) sent: BTreeMap<Release, PerSecond>,
    /// When it first sent each neighbour anything of each hotfix.
    pub(crate) first_shown: BTreeMap<(Release, Name), Time>,
}

impl Following {
    pub(crate) fn show(&mut self, release: Release, to: Name, time: Time) {
        let first = self.first_shown.entry((release, to)).or_insert(time);
        *first = time.min(*first);
    }

    /// The release that it had last saved by then.
    pub(crate) fn saved_by(&self, time: Time) -> Option<Release> {
        self.saves.iter().rfind(|&&(saved, _)| saved <= time).map(|&(_, release)| release)
    }
}

/// Bytes, by the second of the launch in which they fell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PerSecond(Vec<u64>);

impl PerSecond {
    /// A `time` outside the launch, which lasts until `end`, counts for its first or last second.
    pub(crate) fn add(&mut self, time: Time, end: Time, bytes: u64) {
        let second = (time.min(end).max(0) / SECOND) as usize;
        self.0.resize(self.0.len().max(second + 1), 0);
        self.0[second] += bytes;
    }

    /// Each second in which there were any.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Span, u64)> + '_ {
        let span = |second: Time| Span::new(second * SECOND, (second + 1) * SECOND);
        (0..).map(span).zip(self.0.iter().copied()).filter(|&(_, bytes)| bytes > 0)
    }
}
