//! What the tests of statements share: the publisher's signature, and a driver's answers.

use std::time::Duration;

use patchswarm_protocol::statements::{Act, Answer, Cleared, Heard, Order, Place, Why};
use patchswarm_protocol::wire::{Message, StampReply};
use patchswarm_protocol::{Event, Input, Role};
use patchswarm_trust::{Change, Digest, Stamp, Statement, Word};

use crate::rig::{Launch, Name, ORIGIN, OWN_ORIGIN, PUBLISHER, Rig, id, identity};

/// The bits of a stamp that speaks for the scripted origin alone, and for both origins.
pub(crate) const ITSELF: u16 = 0b01;
pub(crate) const BOTH: u16 = 0b11;

/// Longer than anyone is waited for.
pub(crate) const A_ROUND: Duration = Duration::from_secs(12);

pub(crate) fn mirror() -> Place {
    Place::Mirror("http://mirror.test/patch".into())
}

pub(crate) fn beside() -> Place {
    Place::File("/public/manifest".into())
}

/// A node that has just started, and looks in these places.
pub(crate) fn started(role: Role, places: &[Place]) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), role);
    rig.settings.places = places.to_vec();
    rig.orders.clear();
    rig.restart();
    rig
}

pub(crate) fn file(bytes: Vec<u8>) -> Answer {
    Answer::File { bytes, second: Vec::new() }
}

impl Rig {
    pub(crate) fn signed(&self, change: Change) -> Statement {
        Statement::issue(&self.launch.manifest, &identity(PUBLISHER), change)
    }

    pub(crate) fn withdrawal(&self) -> Statement {
        self.signed(Change::withdrawal(self.launch.manifest.id(), "crashes"))
    }

    /// What earlier programs put on the web as a confirmation.
    pub(crate) fn current(&self) -> Vec<u8> {
        let (expires_ms, home) = (None, Digest([0; 32]));
        Statement::to_file([&self.signed(Change::Current { serial: 1, expires_ms, home })])
    }

    pub(crate) fn hear(&mut self, heard: Heard) {
        self.give(Input::Statements(heard));
    }

    pub(crate) fn question(&mut self, act: Act) {
        self.hear(Heard::Question(act));
    }

    /// Stamps the seals that went to this neighbour, as the scripted origin.
    pub(crate) fn stamps(&mut self, via: Name, speaks_for: u16) -> Vec<Message> {
        self.stamps_with(via, &Word { speaks_for, ..Word::default() })
    }

    pub(crate) fn stamps_with(&mut self, via: Name, word: &Word) -> Vec<Message> {
        let plain = self.stamp_seals(via);
        let restamp = |message| {
            let Message::Stamp(reply) = message else { unreachable!() };
            let stamp = Stamp { word: word.clone(), ..reply.stamp };
            let stamp = stamp.signed(&self.launch.manifest, &identity(ORIGIN));
            Message::Stamp(Box::new(StampReply { stamp, ..*reply }))
        };
        plain.into_iter().map(restamp).collect()
    }

    pub(crate) fn answer_seals(&mut self, via: Name, speaks_for: u16) {
        self.stamps(via, speaks_for).into_iter().for_each(|stamp| self.say(via, stamp));
    }

    /// Lets time pass as a driver would whose places all give this answer, and whose dials all fail.
    pub(crate) fn drive(&mut self, span: Duration, answer: impl Fn(&Place) -> Answer) {
        for _ in 0..span.as_millis() / 100 {
            let is_lookup = |it: &mut Order| matches!(it, Order::Fetch(_) | Order::LookUp(_));
            for order in Vec::from_iter(self.orders.extract_if(.., is_lookup)) {
                self.hear(match order {
                    Order::Fetch(place) => Heard::Answer(place.clone(), answer(&place)),
                    Order::LookUp(it) => {
                        Heard::Addresses(it.clone(), vec![it.address.parse().unwrap()])
                    }
                    _ => unreachable!(),
                });
            }
            self.wait(Duration::from_millis(100));
        }
    }

    /// Whether the last clearance was confirmed, if there has been one.
    pub(crate) fn cleared(&self) -> Option<bool> {
        self.clearance().map(Cleared::is_confirmed)
    }

    pub(crate) fn clearance(&self) -> Option<&Cleared> {
        let order = self.orders.iter().rev().find_map(|it| match it {
            Order::Cleared(cleared) => Some(cleared),
            _ => None,
        });
        assert_eq!(
            order.is_some(),
            self.events.iter().any(|it| matches!(it, Event::Cleared { .. }))
        );
        order
    }

    pub(crate) fn why(&self) -> Option<Why> {
        self.orders.iter().rev().find_map(|it| match it {
            Order::Unconfirmed(why) => Some(*why),
            _ => None,
        })
    }

    /// For whom the node, an origin, speaks to a stranger.
    pub(crate) fn speaks_for(&mut self) -> Option<u16> {
        self.word().map(|it| it.speaks_for)
    }

    pub(crate) fn word(&mut self) -> Option<Word> {
        const STRANGER: Name = 77;
        self.connect(STRANGER, false);
        self.say(STRANGER, Message::Seal(Digest([1; 32])));
        let mut stamps = self.take(STRANGER, |it| match it {
            Message::Stamp(reply) => Some(reply.stamp.word.clone()),
            _ => None,
        });
        self.hang_up(STRANGER);
        stamps.pop()
    }

    pub(crate) fn dials_to_the_second_origin(&self) -> u32 {
        self.dials.get(&id(OWN_ORIGIN)).copied().unwrap_or(0)
    }
}
