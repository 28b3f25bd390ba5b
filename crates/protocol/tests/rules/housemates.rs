//! Players behind one router divide the patch, and step in for one that fails them.

use std::collections::BTreeSet;
use std::ops::Range;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Input, Role};

use crate::rig::{Flaw, Name, ORIGIN, Rig, id};
use crate::{HONEST, keyed_player};

const GENERATIONS: usize = 60;
const PARTY: Range<Name> = 100..129;

impl Rig {
    fn link_housemate(&mut self, name: Name, dialled: bool) -> bool {
        self.connect(name, dialled);
        self.give(Input::Local(self.link_to(name).unwrap()));
        let is_kept = self.greet(name);
        self.say(name, Message::Status(Status { serving: true, ..self.plain_status() }));
        is_kept
    }

    /// A holder outside sends all that it is asked for in so many intervals. Returns the generations.
    fn fetch_outside(&mut self, intervals: u32) -> BTreeSet<u32> {
        let mut fetched = BTreeSet::new();
        for _ in 0..intervals {
            self.say(HONEST, Message::Status(Status { serving: true, ..self.plain_status() }));
            self.key_round(ORIGIN);
            while let requests @ [_, ..] = &self.requests(HONEST)[..] {
                for request in requests {
                    fetched.insert(request.generation);
                    for _ in 0..request.blocks {
                        let block = self.mix(HONEST, request.generation, Flaw::None);
                        self.say(HONEST, Message::Block(block));
                    }
                }
            }
        }
        fetched
    }
}

fn party() -> Rig {
    let mut rig = keyed_player(GENERATIONS);
    PARTY.for_each(|name| assert!(rig.link_housemate(name, true)));
    rig.key_round(ORIGIN);
    rig.link_holder(HONEST);
    rig
}

#[test]
fn housemates_have_places_of_their_own_and_are_named_to_each_other() {
    let mut rig = party();
    assert!(PARTY.len() > Role::Player.links_max());
    (0..30).for_each(|_| rig.key_round(ORIGIN));
    rig.say(PARTY.start, Message::GetPeers);
    let named = rig.named_to(PARTY.start);
    assert!(PARTY.into_iter().all(|name| rig.link_to(name).is_some() && named.contains(&id(name))));
}

#[test]
fn a_player_fetches_only_its_part_until_its_housemates_have_kept_it_waiting() {
    let mut rig = party();
    let part = rig.fetch_outside(1).len();
    assert!((1..GENERATIONS / 2).contains(&part), "{part}");
    rig.fetch_outside(20);
    assert!(rig.saving);
}

#[test]
fn what_a_housemate_offers_is_fetched_outside_only_if_it_does_not_send_it() {
    for rank in [1, 31, 32] {
        let mut rig = party();
        let offer = Message::Have((0..GENERATIONS as u32).map(|it| (it, rank)).collect());
        PARTY.for_each(|name| rig.say(name, offer.clone()));
        assert_eq!(rig.fetch_outside(1), BTreeSet::new());
        rig.fetch_outside(40);
        assert!(rig.saving, "housemates that claim rank {rank} held it up");
    }
}
