//! `flood`: whatever makes a neighbour keep something or do something, as fast as it will take it.
//!
//! Nothing here is a signed wrong block, so the flooder is never expelled. What cannot be said as
//! a message, such as a half-sent frame, is asked of the driver as an [`Abuse`].

use std::sync::Arc;

use patchswarm_coding::GENERATION_BLOCKS;
use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{LIST_MAX, Lane, Message, Request, Suspect};
use patchswarm_trust::{
    Block, CHAIN_LEN_MAX, ChainId, Digest, Identity, KeyRelease, LogId, PeerId, Proof, Ticket,
};
use rand::RngExt;

use super::Tactic;
use super::eclipse::ghosts;
use super::false_suspect::{self, Pretext};
use crate::Abuse;
use crate::link::Link;
use crate::pace::{Pace, UNCLOCKED_PER_S};
use crate::stage::{Deed, Stage};

/// Small messages are cheap, so an unlimited flooder sends this many times more of them.
const CHATTER_FACTOR: f64 = 10.0;

/// Blocks on their way out at once, over all links.
const LEAVING_MAX: usize = 8;

/// A victim that puts up with a variant for this long is not hurt by it. A new link gets another.
const STAY_INTERVALS: u32 = 6;

/// Small messages made up at once after a lull.
const BURST_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Blocks,
    Chatter,
    /// Breaks no rule: takes every offer, for ever.
    Leech,
    Abuse,
}

type Make = fn(&mut Stage, u32) -> (Deed, Message);

const BLOCKS: [Make; 5] = [unrequested, unrequested, unsigned, out_of_range, oversized];

const CHATTER: [Make; 13] = [
    |stage, _| ("flood: seals", Message::Seal(Digest::random(&mut stage.rng))),
    |stage, _| ("flood: contacts", Message::Peers(ghosts(stage, LIST_MAX))),
    |stage, _| ("flood: culprits", Message::HaveProofs(strangers(stage))),
    |stage, _| ("flood: requests for proofs", Message::GetProofs(strangers(stage))),
    |stage, _| {
        let log = stage
            .coven
            .lore()
            .log
            .as_ref()
            .map_or(LogId { origin: 0, run: [0; 8], begun: stage.manifest.date() }, |it| it.log);
        ("flood: requests for culprits", Message::GetLog(log, 0))
    },
    |_, _| ("flood: requests for peers", Message::GetPeers),
    |_, _| ("flood: cancellations", Message::Cancel),
    costly_key,
    change_of_heart,
    throwaway_conviction,
    ask_pages,
    request,
    suspect,
];

pub(super) struct Flood {
    blocks: Pace,
    chatter: Pace,
}

impl Flood {
    pub(super) fn new(per_s: Option<f64>, stage: &Stage) -> Self {
        let (now, slack, half) = (stage.time(), stage.interval(), per_s.map(|per_s| per_s / 2.0));
        let chatter = half.unwrap_or(UNCLOCKED_PER_S * CHATTER_FACTOR);
        Self { blocks: Pace::new(now, half, slack), chatter: Pace::new(now, Some(chatter), slack) }
    }
}

impl Tactic for Flood {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        if let Message::Hello(_) = message {
            plan_abuse(stage, id);
        }
        if conduct(&stage.links[&id]) != Conduct::Leech {
            return Some(message);
        }
        let link = stage.links.get_mut(&id)?;
        let own = (&*stage.manifest, &stage.identity);
        if let Some(voucher) = link.takings.hear(own, &link.peer, &message) {
            stage.send(id, voucher);
        }
        match message {
            Message::Block(_) => leech(stage, id, 1),
            Message::Shortfall { .. } | Message::GetVoucher { .. } => None,
            Message::Status(_) => {
                leech(stage, id, 8);
                Some(message)
            }
            _ => Some(message),
        }
    }

    fn say(&mut self, stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
        match (&mut message, conduct(&stage.links[&id])) {
            (Message::Status(status), _) => status.expected_wait_ms = u32::MAX,
            (Message::ExpectedWait(ms), _) => *ms = u32::MAX,
            (Message::HaveAll, Conduct::Leech) => return None,
            _ => {}
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        let (now, stay) = (stage.time(), stage.interval() * STAY_INTERVALS);
        let is_spent = |link: &Link| conduct(link) != Conduct::Leech && now - link.since > stay;
        if let Some(id) = stage.target(is_spent) {
            stage.close(id);
        }
        while self.blocks.is_due(now)
            && stage.leaving() < LEAVING_MAX
            && let Some(id) =
                stage.target(|link| conduct(link) == Conduct::Blocks && link.has_room())
        {
            self.blocks.spend(now);
            let Some(()) = flood(stage, id, &BLOCKS) else { break };
        }
        // Small messages overtake blocks, and must not starve the flooder's own.
        if stage.leaving() == 0 {
            stage.drained_at = now;
        } else if now - stage.drained_at > stage.interval() / 8 {
            return;
        }
        for _ in 0..BURST_MAX {
            if !self.chatter.is_due(now) {
                break;
            }
            let Some(id) = stage.target(|link| conduct(link) == Conduct::Chatter) else { break };
            self.chatter.spend(now);
            flood(stage, id, &CHATTER);
        }
    }
}

/// By the whim's top bits, which have no bearing on the variant.
fn conduct(link: &Link) -> Conduct {
    match link.whim >> 29 {
        0 => Conduct::Blocks,
        1 | 2 => Conduct::Leech,
        3 => Conduct::Abuse,
        _ => Conduct::Chatter,
    }
}

fn plan_abuse(stage: &mut Stage, id: LinkId) {
    let link = &stage.links[&id];
    let crowd = stage.coven.lore().contact(&link.peer).map(Abuse::Crowd);
    let abuse = match conduct(link) {
        Conduct::Leech => stage.variant(id, &[None, Some(Abuse::StopReading)]),
        Conduct::Abuse => {
            let frames = [Abuse::Oversized, Abuse::HalfSent, Abuse::Garbage, Abuse::EmptyChunks];
            stage.variant(id, &[Some(stage.variant(id, &frames)), crowd, Some(Abuse::HalfSent)])
        }
        Conduct::Blocks | Conduct::Chatter => None,
    };
    stage.links.entry(id).and_modify(|link| link.abuse = abuse);
}

fn flood(stage: &mut Stage, id: LinkId, variants: &[Make]) -> Option<()> {
    let generation = stage.any_generation()?;
    let deed = stage.variant(id, variants)(stage, generation);
    stage.commit(id, deed);
    Some(())
}

/// Good and signed, so the victim owes it a verdict; and of any generation, so it needs new tags.
fn unrequested(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    ("flood: unrequested blocks", Message::Block(stage.good_block(generation)))
}

fn unsigned(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    let mut block = stage.good_block(generation);
    stage.flip_a_bit(&mut block.signature.of_root.0);
    ("flood: unsigned blocks", Message::Block(block))
}

fn out_of_range(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    let (vector, payload) = stage.any_mix(generation);
    let beyond = stage.rng.random_range(stage.manifest.layout().generations()..=u32::MAX);
    ("flood: blocks of no generation", Message::Block(stage.sign(beyond, vector, payload)))
}

/// Longer than a block, yet short enough to be taken in as a frame.
fn oversized(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    let (vector, mut payload) = stage.any_mix(generation);
    payload.resize(Lane::Bulk.frame_max(&stage.manifest) - size_of::<Block>() - 64, 0);
    ("flood: oversized blocks", Message::Block(stage.sign(generation, vector, payload)))
}

fn strangers(stage: &mut Stage) -> Vec<PeerId> {
    (0..LIST_MAX).map(|_| PeerId(stage.rng.random())).collect()
}

/// The newest true chain and key, or made-up ones if none is known.
pub(super) fn newest_key(stage: &mut Stage) -> (ChainId, u32) {
    let known = stage.coven.lore().keys.last().map(|key| (key.chain, key.index));
    known.unwrap_or_else(|| (ChainId { origin: 0, anchor: stage.rng.random() }, 1))
}

/// Takes a whole chain's hashing to refute.
fn costly_key(stage: &mut Stage, _: u32) -> (Deed, Message) {
    let key =
        KeyRelease { chain: newest_key(stage).0, index: CHAIN_LEN_MAX, secret: stage.rng.random() };
    ("flood: false keys", Message::Key(key))
}

/// Each page costs an origin a generation's read, and each forwarder a place in a table.
fn ask_pages(stage: &mut Stage, _: u32) -> (Deed, Message) {
    let (chain, newest) = newest_key(stage);
    let index = stage.rng.random_range(newest.saturating_sub(4).max(1)..newest + 8);
    let generations = (0..LIST_MAX).filter_map(|_| stage.any_generation()).collect();
    ("flood: requests for tags", Message::GetPages { chain, index, generations })
}

/// One who had everything and now does not must be told all that we have, in a far longer message.
fn change_of_heart(stage: &mut Stage, _: u32) -> (Deed, Message) {
    let message = if stage.rng.random() { Message::HaveAll } else { Message::Have(Vec::new()) };
    ("flood: changes of heart", message)
}

/// A true proof against a key made for the purpose, for the whole swarm to keep and pass on. Its
/// ticket is ours, or signed by us, or that and said to be from the admission key.
fn throwaway_conviction(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    let (vector, mut payload) = stage.any_mix(generation);
    payload[0] ^= 1;
    let signer = Identity::generate(&mut stage.rng);
    let (block, header) = Block::sign(&stage.manifest, &signer, generation, vector, payload.into());
    let home_made = stage.ticket_of(&signer.id());
    let ticket = match stage.rng.random_range(0..3) {
        0 => stage.ticket_of(&stage.identity.id()),
        1 => home_made,
        _ => Ticket { issuer: stage.manifest.terms().admission, ..home_made },
    };
    let (header, bytes) =
        (header.with_ticket(Arc::new(ticket)), stage.patch.generation(generation));
    let proof = Proof::at_column(&stage.manifest, &header, &block.payload, bytes, 0)
        .expect("every block has a first column");
    ("flood: proofs against throwaway keys", Message::Proof(Box::new(proof)))
}

/// Asks for blocks that it has no use for.
fn leech(stage: &mut Stage, id: LinkId, blocks: u8) -> Option<Message> {
    let request = Request { generation: stage.any_generation()?, blocks, gaps: Vec::new() };
    stage.commit(id, ("flood: blocks asked for and wasted", Message::Request(request)));
    None
}

pub(super) fn request(_: &mut Stage, generation: u32) -> (Deed, Message) {
    let request = Request { generation, blocks: GENERATION_BLOCKS as u8, gaps: Vec::new() };
    ("flood: requests for blocks", Message::Request(request))
}

/// A good block that is to be passed on and on. It is an honest peer's, if the coven has one.
fn suspect(stage: &mut Stage, generation: u32) -> (Deed, Message) {
    let (signer, block) = super::false_proof::honest_block(stage)
        .unwrap_or_else(|| (stage.identity.id(), stage.good_block(generation)));
    let (_, suspect) = false_suspect::make(stage, Pretext::None, signer, block);
    let suspect = Suspect { hops_left: u8::MAX, ..suspect };
    ("flood: suspects", Message::Suspect(Box::new(suspect)))
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::ProofError;

    use super::*;
    use crate::fixture::Launch;

    #[test]
    fn proofs_against_throwaway_keys_lack_nothing_but_a_ticket() {
        let mut launch = Launch::new(256);
        let mut stage = launch.stage();
        for _ in 0..20 {
            let (_, Message::Proof(proof)) = throwaway_conviction(&mut stage, 0) else {
                panic!("not a proof");
            };
            assert_eq!(proof.verify(&launch.manifest), Err(ProofError::Ticket));
        }
    }
}
