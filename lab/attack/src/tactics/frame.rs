//! `frame`: every way there is to accuse an honest peer.

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{LIST_MAX, Message, Tally};
use patchswarm_trust::{LOG_PAGE_LEN, LogId, LogPart, PeerId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::false_proof::{self, Method};
use super::false_suspect::{self, Pretext};
use super::{Tactic, false_inquiry};
use crate::pace::Pace;
use crate::stage::{Deed, Stage};

#[derive(Clone, Copy, PartialEq)]
enum Charge {
    Proof,
    /// Honest peers listed as convicted. Proofs that are then asked for never come, and nor do
    /// the excerpts for the sketches that go with the list.
    BareList,
    /// The same, but false proofs and excerpts do come.
    BackedList,
    /// A sum of culprits that no list will match, and a log that no origin has.
    Tally,
    /// Entries of an origin's log that it did not sign.
    Log,
    GoodSuspect,
    /// An honest signature on a payload that was changed, so that it does fail the check.
    AlteredSuspect,
}

/// Eight, so that the choice is independent of the choice among nine methods or five pretexts.
const CHARGES: [Charge; 8] = [
    Charge::Proof,
    Charge::Proof,
    Charge::BareList,
    Charge::BackedList,
    Charge::Tally,
    Charge::Log,
    Charge::GoodSuspect,
    Charge::AlteredSuspect,
];

pub(super) struct Frame {
    pace: Pace,
}

impl Frame {
    pub(super) fn new(pace: Pace) -> Self {
        Self { pace }
    }
}

impl Tactic for Frame {
    fn hear(&mut self, stage: &mut Stage, id: LinkId, message: Message) -> Option<Message> {
        let answer = match (&message, stage.variant(id, &CHARGES)) {
            (Message::GetProofs(accused), Charge::BackedList) => {
                accused.first().and_then(|&accused| proof(stage, id, accused))
            }
            (&Message::WrongChunk { signer, chunk, .. }, Charge::BackedList) => {
                false_inquiry::excerpt(stage, signer, chunk)
            }
            (Message::GetProofs(_) | Message::WrongChunk { .. }, _) => None,
            (&Message::GetLog(log, from), _) => {
                let accused = innocents(stage, 1);
                let part =
                    LogPart::issue(&stage.manifest, &stage.identity, (log, from), &[], accused);
                Some(("frame: invented log, when asked", Message::Log(part)))
            }
            _ => return Some(message),
        };
        if let Some(answer) = answer.filter(|_| self.pace.take(stage.time())) {
            stage.commit(id, answer);
        }
        None
    }

    fn say(&mut self, stage: &mut Stage, id: LinkId, mut message: Message) -> Option<Message> {
        if let Message::Status(status) = &mut message
            && stage.variant(id, &CHARGES) == Charge::Tally
            && self.pace.take(stage.time())
        {
            let count = status.convicted.count + stage.rng.random_range(1..1000);
            status.convicted = Tally { count, sum: stage.rng.random() };
            stage.count("frame: false sum of culprits");
            let log = LogId { origin: 0, run: stage.rng.random(), begun: stage.manifest.date() };
            stage.send(id, Message::LogLengths(vec![(log, count)]));
        }
        Some(message)
    }

    fn act(&mut self, stage: &mut Stage) {
        while self.pace.is_overdue(stage.time())
            && let Some(id) = stage.target(|_| true)
        {
            self.pace.spend(stage.time());
            let accused = innocents(stage, 1).pop().unwrap_or(stage.links[&id].peer);
            let accusation = match stage.variant(id, &CHARGES) {
                Charge::Proof => proof(stage, id, accused),
                Charge::Log => Some(log(stage, accused)),
                Charge::GoodSuspect => suspect(stage, id, false),
                Charge::AlteredSuspect => suspect(stage, id, true),
                Charge::BareList | Charge::BackedList | Charge::Tally => {
                    false_inquiry::inquiry(stage).into_iter().for_each(|it| stage.commit(id, it));
                    None
                }
            };
            let accusation = accusation.unwrap_or_else(|| list(stage));
            stage.commit(id, accusation);
        }
    }
}

/// Up to `count` honest peers, and now and then an origin.
fn innocents(stage: &mut Stage, count: usize) -> Vec<PeerId> {
    let lore = stage.coven.lore();
    let origins = stage.manifest.terms().origins.iter().map(|origin| origin.key);
    let origin = origins.take(usize::from(stage.rng.random_ratio(1, 8)));
    let peers = lore.contacts.sample(&mut stage.rng, count).map(|contact| contact.peer);
    origin.chain(peers).filter(|peer| !lore.members.contains(peer)).take(count).collect()
}

fn list(stage: &mut Stage) -> (Deed, Message) {
    ("frame: false list of culprits", Message::HaveProofs(innocents(stage, LIST_MAX)))
}

fn log(stage: &mut Stage, accused: PeerId) -> (Deed, Message) {
    let true_one = stage.coven.lore().log.clone();
    let (deed, part) = match (true_one, stage.rng.random_range(0..3)) {
        (Some(mut part), 0) if part.end() % LOG_PAGE_LEN > 0 => {
            part.culprits.push(accused);
            ("frame: true log with a name added", part)
        }
        (Some(part), 1) => (
            "frame: true log's signature replayed",
            LogPart { from: part.end(), culprits: vec![accused], ..part },
        ),
        _ => {
            let start =
                (LogId { origin: 0, run: stage.rng.random(), begun: stage.manifest.date() }, 0);
            let part = LogPart::issue(&stage.manifest, &stage.identity, start, &[], vec![accused]);
            ("frame: invented log", part)
        }
    };
    (deed, Message::Log(part))
}

fn proof(stage: &mut Stage, id: LinkId, accused: PeerId) -> Option<(Deed, Message)> {
    let (deed, proof) = false_proof::make(stage, stage.variant(id, &Method::ALL), accused)?;
    Some((deed, Message::Proof(Box::new(proof))))
}

fn suspect(stage: &mut Stage, id: LinkId, is_altered: bool) -> Option<(Deed, Message)> {
    let (signer, block) = false_proof::honest_block(stage)?;
    let pretext = if is_altered { Pretext::None } else { stage.variant(id, &Pretext::ALL) };
    let (mut deed, mut suspect) = false_suspect::make(stage, pretext, signer, block);
    if is_altered {
        let mut payload = suspect.block.payload.to_vec();
        stage.flip_a_bit(&mut payload);
        suspect.block.payload = payload.into();
        deed = "frame: altered block as a suspect";
    }
    Some((deed, Message::Suspect(Box::new(suspect))))
}
