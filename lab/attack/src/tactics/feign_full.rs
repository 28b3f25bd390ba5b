//! `feign-full`: calls only to say that it has no room, so as to spend its victims' allowance of dials.

use patchswarm_protocol::wire::{CloseReason, Message};
use patchswarm_protocol::{LinkId, Output};
use rand::seq::IndexedRandom;

use super::Tactic;
use crate::link::Side;
use crate::pace::Pace;
use crate::stage::Stage;

/// Calls a second, unless the plot sets a rate.
pub(super) const CALLS_PER_S: f64 = 10.0;

pub(super) struct FeignFull(pub(super) Pace);

impl Tactic for FeignFull {
    /// A stranger needs no ticket, and one that has shown a seeder's is taken for a full seeder.
    fn say(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        if !matches!(message, Message::Hello(_)) || stage.links[&id].side != Side::Victim {
            return Some(message);
        }
        if stage.variant(id, &[true, false]) {
            stage.commit(id, ("feign-full: a seeder's hello", message));
        }
        stage.commit(id, ("feign-full: goodbye", Message::Goodbye(CloseReason::Full)));
        None
    }

    fn act(&mut self, stage: &mut Stage) {
        if self.0.take(stage.time()) {
            let lore = stage.coven.lore();
            let victim = lore.contacts.choose(&mut stage.rng);
            let victim = victim.filter(|it| !lore.members.contains(&it.peer));
            stage.outputs.extend(victim.map(|it| Output::Dial(it.peer, it.address)));
        }
    }
}
