//! Wires that are cut for a while.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::PeerIndex;

/// A partition or an unlink. It cuts wires, so it also holds for a victim that
/// arrives or restarts while it lasts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// When it begins, from release.
    pub from_us: u64,
    /// When it heals, if ever.
    pub until_us: Option<u64>,
    /// The victims.
    pub side: BTreeSet<PeerIndex>,
    /// Whom they cannot reach; `None` is everyone else.
    pub other_side: Option<BTreeSet<PeerIndex>>,
}

impl Cut {
    /// Whether it is in force at that time.
    pub fn active(&self, at_us: u64) -> bool {
        self.from_us <= at_us && self.until_us.is_none_or(|until| at_us < until)
    }

    /// Whether `peer` is among the victims, and whether among those that they
    /// cannot reach. A group that is unlinked from itself is both.
    pub fn sides_of(&self, peer: PeerIndex) -> (bool, bool) {
        let victim = self.side.contains(&peer);
        (victim, self.other_side.as_ref().map_or(!victim, |other| other.contains(&peer)))
    }

    /// Whether it stops packets between `a` and `b`, which it does both ways.
    pub fn separates(&self, a: PeerIndex, b: PeerIndex) -> bool {
        let (a, b) = (self.sides_of(a), self.sides_of(b));
        (a.0 && b.1) || (a.1 && b.0)
    }
}
