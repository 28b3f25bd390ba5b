//! `shuffle` and `drip`: colluders that try to keep every turn of a victim's to themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{LinkId, Time};

use super::{Service, Tactic};
use crate::stage::Stage;

/// Good blocks that come first, so that it is thought to be quick.
const BAIT: u32 = 8;

/// Too short for a request to be cancelled or overtaken.
const HOLD: Duration = Duration::from_millis(100);

/// Refuses its requests while it says that it does not serve, which is no fault.
#[derive(Default)]
pub(super) struct Shuffle {
    status: Option<Status>,
    fed: BTreeMap<LinkId, u32>,
    refuse_at: BTreeMap<LinkId, Time>,
}

impl Tactic for Shuffle {
    fn say(&mut self, _: &mut Stage, _: LinkId, message: Message) -> Option<Message> {
        if let Message::Status(status) = &message {
            self.status = Some(status.clone());
        }
        Some(message)
    }

    fn serve(&mut self, stage: &mut Stage, id: LinkId, _: u32) -> Service {
        let fed = self.fed.entry(id).or_default();
        if *fed < BAIT {
            *fed += 1;
            return Service::Honest;
        }
        self.refuse_at.entry(id).or_insert(stage.time() + HOLD);
        Service::Later
    }

    fn act(&mut self, stage: &mut Stage) {
        self.fed.retain(|id, _| stage.links.contains_key(id));
        let Some(status) = &self.status else { return };
        let (now, wall_ms) = (stage.time(), stage.now.wall_ms);
        let status = |serving| Message::Status(Status { serving, wall_ms, ..status.clone() });
        for (id, _) in self.refuse_at.extract_if(.., |_, at| *at <= now) {
            let Some(link) = stage.links.get_mut(&id) else { continue };
            let wanted = Vec::from(std::mem::take(&mut link.wanted));
            stage.commit(id, ("shuffle: not serving for a moment", status(false)));
            for run in wanted.chunk_by(u32::eq).flat_map(|run| run.chunks(u8::MAX.into())) {
                stage.send(id, Message::Shortfall { generation: run[0], blocks: run.len() as u8 });
            }
            stage.send(id, status(true));
        }
    }
}

/// Sends only bad blocks, just often enough to stay the one sender of a generation that failed the hash.
#[derive(Default)]
pub(super) struct Drip {
    next_at: BTreeMap<LinkId, Time>,
}

impl Tactic for Drip {
    fn serve(&mut self, stage: &mut Stage, id: LinkId, generation: u32) -> Service {
        self.next_at.retain(|_, at| stage.time() < *at);
        if self.next_at.contains_key(&id) {
            return Service::Later;
        }
        self.next_at.insert(id, stage.time() + stage.interval() * 9 / 10);
        let (coefficients, mut payload) = stage.any_mix(generation);
        stage.flip_a_bit(&mut payload);
        let block = stage.sign(generation, coefficients, payload);
        stage.commit(id, ("drip: bad block", Message::Block(block)));
        Service::Done
    }
}
