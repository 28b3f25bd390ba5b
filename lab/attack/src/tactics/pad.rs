//! `pad`: forwards stamps promptly, by paths just as long as a victim accepts. With the victim's own
//! steps they are too long for its children, who get no stamp from a forwarder that finds all well.

use std::collections::VecDeque;

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Digest, NoncePath, NonceStep};

use super::{Tactic, lure_seals};
use crate::pace::Pace;
use crate::stage::Stage;

/// The longest path that a victim takes.
const STEPS: usize = 96;

/// More seals than wait for their stamps at once.
const SEALS_MAX: usize = 512;

pub(super) struct Pad {
    pace: Pace,
    /// Each seal as we passed it on, as it came, and the steps between.
    seals: VecDeque<(Digest, Digest, NoncePath)>,
    /// The true path is known only afterwards, so the last one stands for it.
    true_steps: usize,
}

impl Pad {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, seals: VecDeque::new(), true_steps: 0 }
    }
}

impl Tactic for Pad {
    fn hear(&mut self, stage: &mut Stage, _: LinkId, message: Message) -> Option<Message> {
        let Message::Seal(seal) = message else { return Some(message) };
        if !self.pace.take(stage.time()) {
            return Some(message);
        }
        let steps = vec![NonceStep::Left(seal); STEPS.saturating_sub(self.true_steps)];
        let padding = NoncePath { steps };
        let padded = padding.root_from(&seal);
        self.seals.truncate(SEALS_MAX - 1);
        self.seals.push_front((padded, seal, padding));
        Some(Message::Seal(padded))
    }

    fn say(&mut self, stage: &mut Stage, _: LinkId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Status(status) => lure_seals(status),
            Message::Stamp(reply) => {
                if let Some((_, seal, padding)) = self.seals.iter().find(|it| it.0 == reply.seal) {
                    self.true_steps = reply.path.steps.len();
                    (reply.seal, reply.path) = (*seal, padding.then(&reply.path));
                    stage.count("pad: stamp by a padded path");
                }
            }
            _ => {}
        }
        Some(message)
    }
}
