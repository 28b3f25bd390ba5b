//! `time-lie`: tries to get honest clocks refused, and to jump the queue for blocks.
//!
//! Colluders all show the same wrong time, in case anybody heeds it. They hold back
//! seals or stamps, so that a victim's clock looks behind or ahead of the time in the stamp.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, StampReply};
use patchswarm_protocol::{Input, LinkId, Time};
use rand::RngExt;

use super::{Tactic, lure_seals};
use crate::pace::Pace;
use crate::stage::Stage;

/// The shown time is off by this many times the allowed skew, and a second more.
const SKEWS_OFF: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Trick {
    DelaySeals,
    DelayStamps,
    /// Answers a seal with the stamp before, and only then with its own.
    ReplayStamps,
}

const TRICKS: [Trick; 3] = [Trick::DelaySeals, Trick::DelayStamps, Trick::ReplayStamps];

pub(super) struct TimeLie {
    pace: Pace,
    /// Seals on their way in and stamps on their way out, by when they move on.
    held: BTreeMap<(Time, LinkId), Message>,
    last_stamp: Option<StampReply>,
}

impl TimeLie {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, held: BTreeMap::new(), last_stamp: None }
    }

    fn plays(&mut self, stage: &Stage, id: LinkId, trick: Trick) -> bool {
        stage.variant(id, &TRICKS) == trick && self.pace.take(stage.time())
    }

    /// From too short to notice, to past both the skew and the next key.
    fn hold(&mut self, stage: &mut Stage, id: LinkId, message: Message) {
        let longest = stage.manifest.terms().max_skew * 2 + stage.interval();
        let delay = longest.mul_f64(stage.rng.random());
        self.held.insert((stage.time() + delay, id), message);
    }
}

impl Tactic for TimeLie {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        if matches!(message, Message::Seal(_)) && self.plays(stage, id, Trick::DelaySeals) {
            stage.count("time-lie: delayed seal");
            self.hold(stage, id, message);
            return None;
        }
        Some(message)
    }

    fn say(&mut self, stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::ExpectedWait(ms) => *ms = u32::MAX,
            Message::Status(status) if self.pace.take(stage.time()) => {
                let off = stage.manifest.terms().max_skew * SKEWS_OFF + Duration::from_secs(1);
                let off = off.as_millis() as i64;
                // All colluders read the same direction from the patch's id.
                let is_ahead = stage.manifest.id().0[0].is_multiple_of(2);
                status.wall_ms =
                    status.wall_ms.saturating_add_signed(if is_ahead { off } else { -off });
                // As if it had taken no time at all, so that the reading looks exact.
                status.your_uptime_ms = Some(u64::MAX);
                status.expected_wait_ms = u32::MAX;
                lure_seals(status);
                stage.count("time-lie: false clock and expected wait");
            }
            Message::Stamp(_) if self.plays(stage, id, Trick::DelayStamps) => {
                stage.count("time-lie: delayed stamp");
                self.hold(stage, id, message);
                return None;
            }
            Message::Stamp(reply) => {
                if let Some(old) = self.last_stamp.replace(*reply.clone())
                    && old.stamp != reply.stamp
                    && self.plays(stage, id, Trick::ReplayStamps)
                {
                    let replay = Box::new(StampReply { seal: reply.seal, ..old });
                    stage.commit(id, ("time-lie: replayed stamp", Message::Stamp(replay)));
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        while let Some(entry) = self.held.first_entry().filter(|it| it.key().0 <= stage.time()) {
            let ((_, id), message) = entry.remove_entry();
            match (&message, stage.links.get(&id)) {
                (Message::Stamp(_), Some(_)) => stage.send(id, message),
                (_, Some(link)) if !link.adopted => {
                    stage.inputs.push_back(Input::Message(id, message))
                }
                _ => {}
            }
        }
    }
}
