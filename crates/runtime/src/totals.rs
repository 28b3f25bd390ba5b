//! Running totals, for metrics.

use patchswarm_protocol::{Event, Verdict};
use serde::Serialize;

/// What a peer has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// Bytes of all messages, above the transport.
    pub sent_bytes: u64,
    /// Likewise.
    pub received_bytes: u64,
    /// Bytes that web mirrors sent, good or bad. They are not among `received_bytes`.
    pub mirror_bytes: u64,
    /// Received blocks that were good and of use.
    pub blocks_passed: u64,
    /// Received blocks that were good, and added nothing.
    pub blocks_redundant: u64,
    /// Received blocks that failed a check.
    pub blocks_failed: u64,
    /// Neighbours that were let in.
    pub links_opened: u64,
    /// Links that we ended for misconduct.
    pub links_cut: u64,
    /// Keys that this origin has made public.
    pub keys_disclosed: u64,
    /// Generations that were found rotten on disk.
    pub generations_damaged: u64,
}

impl Totals {
    pub(crate) fn count(&mut self, event: &Event) {
        match event {
            Event::Check { arrivals, verdict, .. } => {
                *match verdict {
                    Verdict::Pass => &mut self.blocks_passed,
                    Verdict::Redundant => &mut self.blocks_redundant,
                    Verdict::Fail => &mut self.blocks_failed,
                } += arrivals.len() as u64;
            }
            Event::Linked { .. } => self.links_opened += 1,
            Event::Unlinked { fault: Some(_), .. } => self.links_cut += 1,
            Event::Disclose { .. } => self.keys_disclosed += 1,
            Event::Damaged { .. } => self.generations_damaged += 1,
            _ => {}
        }
    }
}

impl std::ops::Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes + other.sent_bytes,
            received_bytes: self.received_bytes + other.received_bytes,
            mirror_bytes: self.mirror_bytes + other.mirror_bytes,
            blocks_passed: self.blocks_passed + other.blocks_passed,
            blocks_redundant: self.blocks_redundant + other.blocks_redundant,
            blocks_failed: self.blocks_failed + other.blocks_failed,
            links_opened: self.links_opened + other.links_opened,
            links_cut: self.links_cut + other.links_cut,
            keys_disclosed: self.keys_disclosed + other.keys_disclosed,
            generations_damaged: self.generations_damaged + other.generations_damaged,
        }
    }
}
