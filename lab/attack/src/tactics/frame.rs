//! `frame`: every way there is to accuse an honest peer.

use patchswarm_protocol::LinkId;
use patchswarm_protocol::wire::{LIST_MAX, Message, Tally};
use patchswarm_trust::{Notice, PeerId};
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
    /// A sum of culprits that no list will match.
    Tally,
    /// An origin's list of culprits that no origin signed.
    Notice,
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
    Charge::Notice,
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
            (Message::AskProofs(accused), Charge::BackedList) => {
                accused.first().and_then(|&accused| proof(stage, id, accused))
            }
            (&Message::WrongChunk { signer, chunk, .. }, Charge::BackedList) => {
                false_inquiry::excerpt(stage, signer, chunk)
            }
            (Message::AskProofs(_) | Message::WrongChunk { .. }, _) => None,
            (Message::AskConvicted(_), _) => Some(list(stage)),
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
                Charge::Notice => Some(notice(stage, accused)),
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
    ("frame: false list of culprits", Message::Convicted(innocents(stage, LIST_MAX)))
}

fn notice(stage: &mut Stage, accused: PeerId) -> (Deed, Message) {
    let true_one = stage.coven.lore().notice.clone();
    let (deed, notice) = match (true_one, stage.rng.random_range(0..3)) {
        (Some(mut notice), 0) if notice.culprits.len() < LIST_MAX => {
            notice.culprits.push(accused);
            ("frame: true notice with a name added", notice)
        }
        (Some(notice), 1) => (
            "frame: true notice's signature replayed",
            Notice { culprits: vec![accused], ..notice },
        ),
        _ => {
            let notice = Notice::issue(&stage.manifest, &stage.identity, 0, vec![accused]);
            ("frame: invented notice", notice)
        }
    };
    (deed, Message::Notice(notice))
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
