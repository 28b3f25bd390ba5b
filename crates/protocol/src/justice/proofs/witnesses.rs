//! The copies of a proof that go to its witnesses.
//!
//! Once an origin has the proof, no deadline hangs on these: the log shuts the culprit out, and a
//! witness keeps its block. With a crowd of culprits they would fill a slow line, ahead of the
//! tag pages that catch the next ones. So only a few are hurried, and the rest are collected.

use std::time::Duration;

use super::{PROOF_LEN, Proofs};
use crate::LinkId;
use crate::context::Context;

/// Unasked copies take one part in so many of our uplink, unless we have no route to an origin.
const REWARDS_PER_LINE: u32 = 32;

/// A witness hurries for so many proofs of listed culprits in so many intervals.
const HURRIED: (u32, u32) = (2, 32);

impl Proofs {
    /// Of the neighbours that brought us an accusation, those that are sent its new proof. If we have a
    /// route, a log will soon tell the others, or else we do.
    pub(crate) fn rewarded(
        &mut self,
        cx: &Context,
        mut accusers: Vec<LinkId>,
        has_route: bool,
    ) -> Vec<LinkId> {
        let cost = cx.upload_time(PROOF_LEN).filter(|_| has_route);
        let cost = cost.map_or(Duration::ZERO, |it| it * REWARDS_PER_LINE);
        accusers.retain(|_| self.pace.rewards.spend(cx.now, cost, cx.interval));
        accusers
    }

    /// Whether to fetch at once one more proof that we want only because we were a witness.
    pub(crate) fn may_hurry_as_witness(&mut self, cx: &Context) -> bool {
        self.pace.witnessed.take(cx.now, HURRIED.0, cx.interval * HURRIED.1)
    }
}
