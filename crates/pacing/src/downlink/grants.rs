//! What senders were allowed, for as long as it may still be arriving.

use std::collections::VecDeque;

use super::{ROUND_TRIP_MAX, SPEED_FIRST};

/// The rates that hold from one round to the next.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    pub(super) at: f64,
    /// For all senders together, and for any one.
    pub(super) total: f64,
    pub(super) each: f64,
}

/// Oldest first.
#[derive(Debug, Default)]
pub(super) struct Grants(VecDeque<Grant>);

impl Grants {
    pub(super) fn push(&mut self, grant: Grant) {
        self.0.push_back(grant);
        while self.0.get(1).is_some_and(|second| grant.at - second.at > 2.0 * ROUND_TRIP_MAX) {
            self.0.pop_front();
        }
    }

    pub(super) fn last_at(&self) -> Option<f64> {
        self.0.back().map(|last| last.at)
    }

    /// The one that held at `time`.
    pub(super) fn at(&self, time: f64) -> Grant {
        let first = Grant { at: time, total: SPEED_FIRST, each: SPEED_FIRST };
        // It is one of the last few.
        self.0.iter().rfind(|grant| grant.at <= time).or(self.0.front()).copied().unwrap_or(first)
    }

    /// The bytes that one sender was allowed between two times.
    pub(super) fn bytes_each(&self, from: f64, mut to: f64) -> f64 {
        let mut bytes = 0.0;
        for grant in self.0.iter().rev() {
            bytes += grant.each * (to - grant.at.max(from));
            to = grant.at;
            if to <= from {
                break;
            }
        }
        bytes
    }
}
