//! Limits the prompt answers to packets that are short and end no frame.
//!
//! An acknowledgement, an echo or a response goes ahead of all blocks, and is as long as the ping
//! that asks for it. So a stranger could fill a slow uplink with them, long before [`super::waste`]
//! ended its link, and then call again.

use std::time::{Duration, Instant};

use patchswarm_pacing::Bucket;

/// A packet of this length costs its sender ten times what the answer costs us.
pub(super) const WORTH_ANSWER: usize = 1000;
/// Each packet that is long or ends a frame earns one prompt answer to another, and so does this time.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// So many can be saved up, which is enough for the probes after a run of lost acknowledgements.
const ANSWERS_SAVED: u32 = 4;
/// Other packets are only acknowledged, and after this long.
pub(super) const LATE_ACK_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Answers(Bucket<Instant>);

impl Answers {
    pub(super) fn new(now: Instant) -> Self {
        Self(Bucket::new(now))
    }

    /// Whether a packet that asks for an answer may have it promptly.
    pub(super) fn allow(&mut self, is_worth_it: bool, now: Instant) -> bool {
        if is_worth_it {
            self.0.give_back(now, ANSWER_TIME);
        }
        is_worth_it || self.0.take(now, ANSWERS_SAVED, ANSWER_TIME * ANSWERS_SAVED)
    }
}
