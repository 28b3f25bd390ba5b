//! What an attacker does for its colluders from the start: it tells them what it hears, and keeps
//! its honest node from learning of their guilt.

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{CloseReason, Hello, Message, Tally};
use patchswarm_trust::{LOG_PAGE_LEN, LogId, PeerId, Review};

use crate::Note;
use crate::link::Side;
use crate::stage::Stage;

/// True proofs that the coven gathers, for framers to alter and withholders to tout.
const PROOFS_WANTED: usize = 16;

/// Takes note of a message, and returns what the honest node may see of it.
pub(crate) fn screen(stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
    let link = stage.links.get_mut(&id)?;
    // Word of a new colluder may travel more slowly than its first dial.
    if link.side == Side::Victim && stage.coven.lore().members.contains(&link.peer) {
        link.side = Side::Colluder;
    }
    match &mut message {
        Message::Hello(_) => link.hello_heard = true,
        Message::HaveAll => link.has_all = true,
        // The node convicts nobody, and would keep asking about any sum but its own.
        Message::Status(status) => link.tally = std::mem::take::<Tally>(&mut status.convicted),
        _ => {}
    }
    if link.side == Side::Colluder {
        return Some(message);
    }
    let (sender, side, me) = (link.peer, link.side, stage.identity.id());
    match &mut message {
        Message::Hello(Hello { ticket: Some(ticket), .. }) => {
            stage.coven.share(Note::Ticket(sender, ticket.clone()))
        }
        Message::Ticket(ticket) => stage.coven.share(Note::Ticket(me, ticket.clone())),
        Message::Peers(contacts) | Message::Stranded { contacts, .. } => {
            contacts.iter().for_each(|&contact| stage.coven.share(Note::Contact(contact)));
        }
        Message::Tripwire(tripwire) => stage.coven.share(Note::Tripwire(tripwire.clone())),
        Message::Key(key) => stage.coven.share(Note::Key(key.clone())),
        Message::Status(status) => {
            status.key.iter().for_each(|key| stage.coven.share(Note::Key(key.clone())));
        }
        // An origin cannot be accused, so its blocks are no use to a framer.
        Message::Block(block) if side == Side::Victim => {
            stage.coven.share(Note::Block(sender, block.clone()))
        }
        Message::Pages(pages) => {
            pages.iter().for_each(|page| stage.coven.share(Note::Page(Box::new(page.clone()))));
        }
        Message::Goodbye(CloseReason::Expelled) => stage.convicted = true,
        _ => {}
    }
    screen_evidence(stage, (id, side), message)
}

fn screen_evidence(
    stage: &mut Stage,
    (id, side): (LinkId, Side),
    mut message: Message,
) -> Option<Message> {
    let me = stage.identity.id();
    match &mut message {
        Message::Suspect(suspect) if stage.is_colluder(&suspect.signer) => return None,
        // Either answer wastes the accuser's uplink, and lets it think that it has been heard.
        Message::Inquiry { signer, sketch, .. } if stage.is_colluder(signer) => {
            let answer = match stage.variant(id, &[true, false]) {
                true => Message::WrongChunk { signer: *signer, salt: sketch.salt, chunk: 0 },
                false => Message::GetSuspect(*signer),
            };
            stage.send(id, answer);
            return None;
        }
        // Nothing says whose blocks these are, so it vouches for all, or points to a wrong chunk.
        Message::Audit { audit, .. } => {
            let review = match stage.variant(id, &[true, false]) {
                true => Review::Agrees,
                false => Review::Chunks(vec![[0; 4]]),
            };
            stage.send(
                id,
                Message::Review { audit: audit.id(&stage.manifest), review: Box::new(review) },
            );
            return None;
        }
        Message::Excerpt(excerpt) if stage.is_colluder(&excerpt.signer) => return None,
        Message::Proof(proof) | Message::UrgentProof(proof)
            if stage.is_colluder(&proof.accused()) =>
        {
            stage.convicted |= proof.accused() == me;
            stage.coven.share(Note::Proof(proof.clone()));
            return None;
        }
        Message::LogLengths(lengths) => {
            for &(log, len) in lengths.iter().filter(|_| side == Side::Origin) {
                let last_page = len.saturating_sub(1) / LOG_PAGE_LEN;
                stage.send(id, Message::GetLog(log, last_page * LOG_PAGE_LEN));
            }
            tout(stage, lengths);
            return None;
        }
        Message::Log(part) => {
            stage.convicted |= part.culprits.contains(&me);
            stage.coven.share(Note::Log(part.clone()));
            tout(stage, &[(part.log, part.end())]);
            if side == Side::Origin {
                ask_for_proofs(stage, id, &part.culprits);
            }
            return None;
        }
        Message::HaveProofs(culprits) => {
            stage.convicted |= culprits.contains(&me);
            culprits.retain(|culprit| !stage.is_colluder(culprit));
            if culprits.is_empty() {
                return None;
            }
        }
        _ => {}
    }
    Some(message)
}

/// Nobody pushes proofs down the routes, so attackers must ask.
fn ask_for_proofs(stage: &mut Stage, id: LinkId, culprits: &[PeerId]) {
    let held: Vec<PeerId> = stage.coven.lore().proofs.iter().map(|proof| proof.accused()).collect();
    let wanted: Vec<_> = culprits.iter().copied().filter(|it| !held.contains(it)).take(4).collect();
    if held.len() < PROOFS_WANTED && !wanted.is_empty() {
        stage.send(id, Message::GetProofs(wanted));
    }
}

/// Says that it has each new page of a log too, so that victims ask it for that in vain.
fn tout(stage: &mut Stage, lengths: &[(LogId, u32)]) {
    for &(log, len) in lengths {
        let page = len / LOG_PAGE_LEN;
        if stage.touted.get(&log).is_none_or(|&touted| touted < page) {
            stage.touted.insert(log, page);
            let victims =
                stage.links.iter().filter(|(_, it)| it.is_target() && it.side == Side::Victim);
            for id in victims.map(|(&id, _)| id).collect::<Vec<_>>() {
                stage.send(id, Message::LogLengths(vec![(log, len)]));
            }
        }
    }
}
