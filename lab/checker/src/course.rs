//! When a peer reached each stage of its download, and what its line carried meanwhile.

use serde::{Deserialize, Serialize};

use crate::spans::{Span, Time};

/// A launch is cut into this many slices of time, so that a summary does not grow with its length.
const SLICES: usize = 64;

/// One honest peer's way to its first save.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Course {
    pub(crate) first_link: Option<Time>,
    /// The first data that it was sent, by a peer or a mirror.
    pub(crate) first_block: Option<Time>,
    pub(crate) last_block: Option<Time>,
    /// When the last generation matched the manifest.
    pub(crate) whole: Option<Time>,
    /// The payloads that it uploaded, during the whole launch.
    pub(crate) sent: Sliced,
}

impl Course {
    pub(crate) fn link(&mut self, time: Time) {
        self.first_link.get_or_insert(time);
    }

    pub(crate) fn receive(&mut self, time: Time) {
        self.first_block.get_or_insert(time);
        self.last_block = self.last_block.max(Some(time));
    }
}

/// Bytes, by the slice of the launch in which they fell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sliced {
    slice: Time,
    bytes: Vec<u64>,
}

impl Sliced {
    /// For a launch that lasted until `end`.
    pub(crate) fn new(end: Time) -> Self {
        Self { slice: end.max(0) / SLICES as Time + 1, bytes: Vec::new() }
    }

    pub(crate) fn add(&mut self, time: Time, bytes: u64) {
        self.bytes.resize(SLICES, 0);
        self.bytes[((time.max(0) / self.slice) as usize).min(SLICES - 1)] += bytes;
    }

    /// Takes each slice's bytes to be spread evenly over it.
    pub(crate) fn within(&self, window: Span) -> f64 {
        let part = |(index, &bytes): (Time, &u64)| {
            let (from, until) = (index * self.slice, (index + 1) * self.slice);
            let overlap = (until.min(window.until) - from.max(window.from)).max(0);
            bytes as f64 * overlap as f64 / self.slice as f64
        };
        (0..).zip(&self.bytes).map(part).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_gets_its_part_of_each_slice() {
        let mut sent = Sliced::new(99 * SLICES as Time);
        for (time, bytes) in [(-5, 10), (150, 1000), (1_000_000, 7)] {
            sent.add(time, bytes);
        }
        assert_eq!(sent.within(Span::new(0, 125)), 260.0);
        assert_eq!(sent.within(Span::new(125, 1_000_000)), 757.0);
    }
}
