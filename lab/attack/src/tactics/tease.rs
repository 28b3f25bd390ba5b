//! `tease`: says that it holds all of every generation but one block, and so may always answer that
//! it has nothing new. It says so as late as it safely can, while its victim asks nobody else.
//!
//! As a real process it also shows its victims a queue on their downlinks that is not there.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::wire::{LIST_MAX, Message, Request};
use patchswarm_protocol::{LinkId, Time};

use super::Tactic;
use crate::Abuse;
use crate::pace::Pace;
use crate::stage::Stage;

/// Just short of being overtaken at a download's end, for a quick rival and for a slow one.
const DELAYS: [Duration; 2] = [Duration::from_millis(330), Duration::from_millis(900)];

/// Good blocks that come first, so that it is trusted with more and thought to be quick.
const BAIT: u32 = 8;

const RANK: u8 = GENERATION_BLOCKS as u8 - 1;

pub(super) struct Tease {
    pace: Pace,
    victims: BTreeMap<LinkId, Victim>,
}

#[derive(Default)]
struct Victim {
    fed: u32,
    waiting: Vec<(Time, Request)>,
}

impl Tease {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace, victims: BTreeMap::new() }
    }
}

impl Tactic for Tease {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        match (message, self.victims.get_mut(&id)) {
            (Message::Request(request), Some(victim)) => {
                if victim.fed < BAIT || !self.pace.take(stage.time()) {
                    victim.fed += u32::from(request.blocks);
                    for _ in 0..request.blocks {
                        let block = stage.good_block(request.generation);
                        stage.send(id, Message::Block(block));
                    }
                } else {
                    victim.waiting.push((stage.time() + stage.variant(id, &DELAYS), request));
                }
                None
            }
            // It takes nothing, so that all the harm is this attack's.
            (Message::Have(_) | Message::HaveAll | Message::Cancel, _) => None,
            (message, _) => Some(message),
        }
    }

    fn say(&mut self, _: &mut Stage, _: LinkId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Hello(hello) => hello.isolated = true,
            Message::Have(_) | Message::HaveAll => return None,
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        self.victims.retain(|id, _| stage.links.contains_key(id));
        let is_new = |id: &LinkId| !self.victims.contains_key(id);
        let new = stage.links.iter().find(|(id, link)| link.is_target() && is_new(id));
        if let Some((&id, _)) = new {
            self.victims.insert(id, Victim::default());
            greet(stage, id);
        }
        let now = stage.time();
        for (&id, victim) in &mut self.victims {
            for (_, request) in victim.waiting.extract_if(.., |(at, _)| *at <= now) {
                let Request { generation, blocks, .. } = request;
                let nothing = Message::Shortfall { generation, blocks };
                stage.commit(id, ("tease: nothing after all", nothing));
                // A rank that falls and rises again makes the victim forget what it has tried.
                stage.send(id, Message::Have(vec![(generation, 0), (generation, RANK)]));
            }
        }
    }
}

fn greet(stage: &mut Stage, id: LinkId) {
    let ranks: Vec<_> = (0..stage.manifest.layout().generations()).map(|it| (it, RANK)).collect();
    ranks.chunks(LIST_MAX).for_each(|part| stage.send(id, Message::Have(part.to_vec())));
    let victim = stage.coven.lore().contact(&stage.links[&id].peer).filter(|it| !it.seeder);
    stage.links.entry(id).and_modify(|link| link.abuse = victim.map(Abuse::FalseQueue));
}
