//! The copies of a proof that go to its witnesses.
//!
//! Once an origin has the proof, no deadline hangs on these: the log shuts the culprit out, and a
//! witness keeps its block. With a crowd of culprits they would fill a slow origin's line, ahead of the
//! tag pages that catch the next ones. So only a few are hurried, and the rest are collected.

use std::time::Duration;

use patchswarm_trust::PeerId;

use super::Proofs;
use crate::context::Context;
use crate::{LinkId, Output, Role};

/// An origin's unasked copies take one part in so many of its uplink.
const REWARDS_PER_LINE: u32 = 32;

/// About the length of a proof.
const PROOF_LEN: usize = 3 << 10;

/// A witness hurries for so many proofs of listed culprits in so many intervals.
const HURRIED: (u32, u32) = (2, 32);

impl Proofs {
    /// Sends a new proof to the neighbours that brought us its accusation.
    pub(crate) fn reward(&mut self, cx: &mut Context, culprit: PeerId, accusers: Vec<LinkId>) {
        let cost = cx.upload_time(PROOF_LEN).filter(|_| cx.role == Role::Origin);
        let cost = cost.map_or(Duration::ZERO, |it| it * REWARDS_PER_LINE);
        for link in accusers {
            if self.pace.rewards.spend(cx.now, cost, cx.interval) {
                cx.outputs.push_back(Output::SendProof(link, culprit));
            }
        }
    }

    /// Whether to fetch at once one more proof that we want only because we were a witness.
    pub(crate) fn may_hurry_as_witness(&mut self, cx: &Context) -> bool {
        self.pace.witnessed.take(cx.now, HURRIED.0, cx.interval * HURRIED.1)
    }
}
