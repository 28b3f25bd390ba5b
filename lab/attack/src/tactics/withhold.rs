//! `withhold`: draws requests and seals, and sits on them. No attacker ever forwards evidence.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{LinkId, Time};
use patchswarm_trust::Proof;

use super::{Service, Tactic, lure_seals};
use crate::pace::Pace;
use crate::stage::Stage;

/// How much gets through. The subtler variants look alive for longer.
#[derive(Clone, Copy, PartialEq)]
enum Lets {
    Nothing,
    /// A drip of blocks, and stamps and tags, but never the key that they wait for.
    AllButKeys,
    /// A drip of blocks, and stamps, but neither tags nor keys.
    Stamps,
}

const VARIANTS: [Lets; 3] = [Lets::Nothing, Lets::AllButKeys, Lets::Stamps];

/// A drip starts just short of what a victim would call a stall, and slows as the victim gets
/// used to it.
const DRIP_GAP: Duration = Duration::from_secs(1);
const DRIPS_AT_FIRST_GAP: u8 = 4;
const DRIP_GROWTH: f64 = 1.3;

pub(super) struct Withhold {
    pace: Pace,
    drips: BTreeMap<LinkId, Drip>,
    proofs_touted: usize,
}

#[derive(Default)]
struct Drip {
    sent: u8,
    next_at: Option<Time>,
}

impl Withhold {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, drips: BTreeMap::new(), proofs_touted: 0 }
    }
}

impl Tactic for Withhold {
    fn say(&mut self, stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
        let deed = match (&mut message, stage.variant(id, &VARIANTS)) {
            (Message::Status(status), _) => {
                lure_seals(status);
                status.key = None;
                return Some(message);
            }
            (Message::Key(_) | Message::Tripwire(_), _) => "withhold: key",
            (Message::Pages(_), Lets::Nothing | Lets::Stamps) => "withhold: tags",
            (Message::Stamp(_), Lets::Nothing) => "withhold: stamp",
            _ => return Some(message),
        };
        if !self.pace.take(stage.time()) {
            return Some(message);
        }
        stage.count(deed);
        None
    }

    fn serve(&mut self, stage: &mut Stage, id: LinkId, _: u32) -> Service {
        let now = stage.time();
        let drip = self.drips.entry(id).or_default();
        match drip.next_at {
            Some(at) if now < at => Service::Later,
            Some(_) => {
                (drip.next_at, drip.sent) = (None, drip.sent + 1);
                Service::Honest
            }
            None if !self.pace.take(now) => Service::Honest,
            None if stage.variant(id, &VARIANTS) == Lets::Nothing => {
                stage.count("withhold: block");
                Service::Done
            }
            None => {
                let slowdown =
                    DRIP_GROWTH.powi(drip.sent.saturating_sub(DRIPS_AT_FIRST_GAP).into());
                drip.next_at = Some(now + DRIP_GAP.mul_f64(slowdown));
                stage.count("withhold: block, for a while");
                self.drips.retain(|id, _| stage.links.contains_key(id));
                Service::Later
            }
        }
    }

    /// Says that it has each new proof, so that victims ask it and not someone who would answer.
    fn act(&mut self, stage: &mut Stage) {
        let culprit = stage.coven.lore().proofs.get(self.proofs_touted).map(Proof::accused);
        let Some(culprit) = culprit else { return };
        self.proofs_touted += 1;
        let targets = stage.links.iter().filter(|(_, link)| link.is_target());
        for id in targets.map(|(&id, _)| id).collect::<Vec<_>>() {
            if self.pace.take(stage.time()) {
                stage.commit(
                    id,
                    ("withhold: proof that it touted", Message::HaveProofs(vec![culprit])),
                );
            }
        }
    }
}
