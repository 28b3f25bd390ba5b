//! Neighbours of the same region come first, and nobody can use that to surround or starve a player.

use std::ops::Range;
use std::time::Duration;

use patchswarm_protocol::wire::{Address, Contact, Message, Status};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::PeerId;

use crate::keyed_player;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, OWN_PEER, Rig, id};

const NEAR: Range<Name> = 100..103;
const FAR: Range<Name> = 200..208;
const NEAR_MS: u64 = 20;
const FAR_MS: u64 = 150;

/// Waits that neighbours state, beside which the node's own is short and long.
const LONG_WAIT_MS: u32 = 10_000_000;
const SHORT_WAIT_MS: u32 = 1000;

impl Rig {
    fn link_at(&mut self, name: Name, round_trip_ms: u64, dialled: bool) {
        self.connect(name, dialled);
        let link = self.link_to(name).unwrap();
        self.give(Input::RoundTrip(link, Duration::from_millis(round_trip_ms)));
        self.greet(name);
    }

    pub(crate) fn named_to(&mut self, name: Name) -> Vec<PeerId> {
        let lists = self.take(name, |message| match message {
            Message::Peers(contacts) => Some(contacts.clone()),
            _ => None,
        });
        lists.concat().iter().map(|contact| contact.peer).collect()
    }

    /// For some intervals all neighbours state this wait, and those that `send` answer one request at
    /// each step. Returns the blocks that the far ones sent in the last interval.
    fn trade(&mut self, intervals: u32, wait_ms: u32, sends: impl Fn(Name) -> bool) -> usize {
        let mut from_afar = 0;
        for _ in 0..intervals {
            from_afar = 0;
            for _ in 0..5 {
                for name in NEAR.chain(FAR) {
                    let status = self.plain_status();
                    let status = Status { serving: true, expected_wait_ms: wait_ms, ..status };
                    self.say(name, Message::Status(status));
                    let is_asked =
                        |it: &(_, _)| it.0 == name && matches!(it.1, Message::Request(_));
                    if sends(name) && self.sent.iter().any(is_asked) {
                        from_afar +=
                            self.upload(name, 1, Flaw::None) * usize::from(FAR.contains(&name));
                    }
                }
                self.wait(INTERVAL / 5);
                self.stamp_seals(ORIGIN).into_iter().for_each(|stamp| self.say(ORIGIN, stamp));
            }
            let key = self.disclose();
            self.say(ORIGIN, key);
            self.serve_pages(ORIGIN);
        }
        from_afar
    }
}

/// It has dialled holders in its own region and in another.
fn player() -> Rig {
    let mut rig = keyed_player(100);
    for name in NEAR.chain(FAR) {
        rig.link_at(name, if NEAR.contains(&name) { NEAR_MS } else { FAR_MS }, true);
        rig.say(name, Message::Have((0..100).map(|generation| (generation, 32)).collect()));
    }
    rig
}

fn contact(name: Name) -> Contact {
    let address = Address { direct: Some(([127, 0, 0, 1], name).into()), home: None };
    Contact { peer: id(name), address, seeder: false }
}

#[test]
fn far_neighbours_are_asked_only_by_a_player_that_is_behind() {
    let mut rig = player();
    assert_eq!(rig.trade(6, LONG_WAIT_MS, |_| true), 0);
    assert!(rig.trade(1, SHORT_WAIT_MS, |_| true) > FAR.len());
}

#[test]
fn near_neighbours_that_stop_sending_keep_nobody_from_far_ones() {
    let mut rig = player();
    assert_eq!(rig.trade(6, LONG_WAIT_MS, |_| true), 0);
    assert!(rig.trade(2, LONG_WAIT_MS, |name| FAR.contains(&name)) > FAR.len());
}

#[test]
fn idle_links_to_other_regions_are_replaced_but_for_a_few() {
    let mut rig = player();
    (300..308).for_each(|name| rig.link_at(name, NEAR_MS, false));
    rig.trade(60, LONG_WAIT_MS, |_| true);
    assert_eq!(FAR.filter(|&name| rig.link_to(name).is_some()).count(), 3);
}

#[test]
fn an_origin_names_as_near_those_whose_round_trips_are_like_the_askers() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    (300..360).for_each(|name| rig.link_at(name, NEAR_MS, false));
    FAR.for_each(|name| rig.link_at(name, FAR_MS, false));
    let asker = 400;
    rig.link_at(asker, FAR_MS + 10, false);
    let named = rig.named_to(asker);
    let near = Vec::from_iter(named.into_iter().skip_while(|&peer| peer != id(asker)).skip(1));
    assert_eq!(near.len(), 6);
    assert!(near.iter().all(|&peer| FAR.map(id).any(|it| it == peer)));
}

#[test]
fn attackers_that_name_each_other_as_near_take_the_place_of_no_random_link() {
    let mut rig = player();
    // With these it lacks only near players.
    for seeder in 400..404 {
        rig.connect(seeder, true);
        rig.say(seeder, Message::Hello(rig.hello(Some(rig.launch.ticket(seeder)), true)));
    }
    rig.sent.retain(|(_, message)| *message != Message::GetPeers);
    let (mut friends, mut linked) = (1000.., Vec::new());
    for _ in 0..10 {
        rig.trade(1, SHORT_WAIT_MS, |_| true);
        for name in NEAR {
            if !rig.take(name, |it| (*it == Message::GetPeers).then_some(())).is_empty() {
                let mut names = Vec::from_iter(friends.by_ref().take(30));
                names.insert(10, OWN_PEER);
                rig.say(name, Message::Peers(names.into_iter().map(contact).collect()));
            }
        }
        while let Some(name) = (1000..friends.start).find(|&it| rig.dials.remove(&id(it)).is_some())
        {
            rig.link_at(name, FAR_MS, true);
            linked.push(name);
        }
    }
    assert!((3..=10).contains(&linked.len()), "{linked:?}");

    // It must ask the origin for others, and take those.
    FAR.for_each(|name| rig.hang_up(name));
    rig.dials.clear();
    rig.trade(1, SHORT_WAIT_MS, |_| true);
    assert!(!(1000..friends.start).any(|name| rig.dials.contains_key(&id(name))));
    rig.trade(8, SHORT_WAIT_MS, |_| true);
    rig.say(ORIGIN, Message::Peers((500..510).map(contact).collect()));
    rig.trade(1, SHORT_WAIT_MS, |_| true);
    assert!((500..510).filter(|&name| rig.dials.contains_key(&id(name))).count() >= 3);
}
