//! What attackers could do with hundreds of tickets: hold places, fill an origin's introductions,
//! and aim our dials at a third party.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use patchswarm_protocol::wire::{Address, Contact, Message};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::PeerId;

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, OWN_PEER, Rig, id};
use crate::{ATTACKER, HONEST, keyed_player};

/// What a real dial that nobody answers sends, and what a real greeting costs.
const DIAL_BYTES: usize = 9000;
const GREETING_BYTES: usize = 3000;

impl Rig {
    /// Calls an origin and hangs up with a goodbye, and returns whom it introduced.
    fn visit(&mut self, name: Name, seeder: bool) -> Vec<Contact> {
        self.connect(name, false);
        let ticket =
            if seeder { self.launch.ticket(name) } else { self.launch.player_ticket(name) };
        self.say(name, Message::Hello(self.hello(Some(ticket), seeder)));
        let lists = self.take(name, |message| match message {
            Message::Peers(contacts) => Some(contacts.clone()),
            _ => None,
        });
        self.say(name, Message::Goodbye(patchswarm_protocol::wire::CloseReason::Rewiring));
        self.sent.clear();
        lists.concat()
    }

    /// Answers every request for addresses for a while, and returns what that cost in bytes.
    fn gossip(&mut self, name: Name, address: impl Fn(u16) -> SocketAddr) -> usize {
        let (mut bytes, mut ghosts) = (GREETING_BYTES, (1000..).map(|number| (number, id(number))));
        for _ in 0..150 {
            if !self.take(name, |it| (*it == Message::GetPeers).then_some(())).is_empty() {
                let ghost = |(number, peer)| {
                    let address = Address { direct: Some(address(number)), home: None };
                    Contact { peer, address, seeder: number % 3 == 0 }
                };
                let list = Message::Peers(ghosts.by_ref().take(24).map(ghost).collect());
                bytes += list.encoded_len();
                self.say(name, list);
            }
            self.wait(INTERVAL / 5);
            // What `wait` says on each link.
            bytes += 2;
        }
        bytes
    }
}

#[test]
fn tickets_that_hold_a_place_and_take_nothing_keep_nobody_out_however_often_they_call() {
    for role in [Role::Seeder, Role::Origin] {
        let mut rig = Rig::new(&Launch::of_generations(1), role);
        let hoarders = 100..370;
        for newcomer in 10..30 {
            hoarders.clone().for_each(|name| _ = rig.link(name));
            rig.wait(INTERVAL * 2);
            hoarders.clone().for_each(|name| _ = rig.link(name));
            if newcomer >= 15 {
                assert!(rig.link(newcomer), "{newcomer} found the {role:?} full");
                hoarders.clone().for_each(|name| _ = rig.link(name));
                assert!(rig.link_to(newcomer).is_some(), "{newcomer} lost its place at once");
            }
        }
    }
}

/// Those of 2,000 players whom an origin with 401 seeders sends to the rig's own.
fn players_sent_here(launch: &Launch) -> Vec<Name> {
    let mut origin = Rig::new(launch, Role::Origin);
    (1000..1400).chain([Name::MAX]).for_each(|name| _ = origin.visit(name, true));
    let is_sent_here = |&name: &Name| {
        origin.visit(name, false).iter().any(|contact| contact.peer == id(Name::MAX))
    };
    let players: Vec<Name> = (2000..4000).filter(is_sent_here).collect();
    assert!(players.len() > 15);
    players
}

/// The attackers really download, so nothing in their conduct tells them from the others.
#[test]
fn busy_attackers_who_call_every_seeder_keep_out_nobody_that_an_origin_sent_there() {
    let launch = Launch::of_generations(1);
    let players = players_sent_here(&launch);
    let mut seeder = Rig::new(&launch, Role::Seeder);
    let crowd_in = |seeder: &mut Rig| (100..900).for_each(|name| _ = seeder.link(name));
    crowd_in(&mut seeder);
    for &name in &players {
        seeder.connect(name, false);
        seeder.say(name, Message::Hello(seeder.hello(Some(launch.player_ticket(name)), false)));
    }
    crowd_in(&mut seeder);
    assert!(players.iter().all(|&name| seeder.link_to(name).is_some()));
}

/// How many of a seeder's blocks go to attackers that hold a third of its busy places, and how many
/// there are. They `choose` so many of their tickets, which are a twentieth of all.
fn blocks_taken_by_attackers(choose: impl Fn(&Launch, usize) -> Vec<Name>) -> (usize, usize) {
    let launch = Launch::of_generations(1);
    let players = players_sent_here(&launch);
    let attackers = choose(&launch, players.len() / 2);
    let takers = [&attackers[..], &players].concat();
    let mut seeder = Rig::new(&launch, Role::Seeder);
    for &name in &takers {
        seeder.connect(name, false);
        seeder.say(name, Message::Hello(seeder.hello(Some(launch.player_ticket(name)), false)));
    }
    // Too few for anyone to have had the whole patch, after which it would go last.
    let steps = takers.len() * 10;
    let served = seeder.serve(&takers, steps);
    assert_eq!(served.len(), steps);
    (served.iter().filter(|name| attackers.contains(name)).count(), steps)
}

/// Twice their share of the tickets would be fair enough.
#[test]
fn busy_attackers_who_call_every_seeder_get_little_of_its_uplink() {
    let (taken, all) = blocks_taken_by_attackers(|_, count| (100..).take(count).collect());
    assert!(taken * 10 <= all, "{taken} of {all} blocks");
}

/// As `Priority::of` has it, which attackers can work out as well as the seeder.
fn priority_here(launch: &Launch, name: Name) -> u64 {
    let first = |bytes: &[u8]| u64::from_le_bytes(bytes[..8].try_into().unwrap());
    let mut mixed = first(&launch.player_ticket(name).signature.0) ^ first(&id(OWN_PEER).0);
    for multiplier in [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
        mixed = (mixed ^ (mixed >> 30)).wrapping_mul(multiplier);
    }
    mixed ^ (mixed >> 31)
}

#[test]
#[should_panic(expected = "known issue: attackers' best tickets take much of a seeder")]
fn busy_attackers_who_use_their_best_tickets_at_each_seeder_get_little_of_its_uplink() {
    let (taken, all) = blocks_taken_by_attackers(|launch, count| {
        let mut names = Vec::from_iter(100..200);
        names.sort_by_cached_key(|&name| priority_here(launch, name));
        names[..count].to_vec()
    });
    assert!(
        taken * 10 <= all,
        "known issue: attackers' best tickets take much of a seeder: {taken} of {all} blocks"
    );
}

/// A twentieth of the tickets come all at once, early or late, and then call over and over.
#[test]
fn attackers_are_at_most_twice_their_share_of_an_origins_introductions() {
    for first_call in [0, 1000, 2000] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
        let attackers: BTreeSet<PeerId> = (100..300).map(id).collect();
        let (mut callers, mut hostile, mut all) = ((100..300).cycle(), 0, 0);
        for turn in 0..3800 {
            let calls = if turn == first_call { 200 } else { usize::from(turn > first_call) };
            callers.by_ref().take(calls).for_each(|name| _ = rig.visit(name, false));
            let contacts = rig.visit(1000 + turn, false);
            all += contacts.len();
            hostile += contacts.iter().filter(|it| attackers.contains(&it.peer)).count();
            rig.events.clear();
        }
        assert!(hostile * 10 <= all, "{hostile} of {all}, with the first call at {first_call}");
    }
}

#[test]
fn an_origin_names_hoarders_only_for_want_of_others() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    (100..200).for_each(|name| _ = rig.link(name));
    rig.wait(INTERVAL * 2);
    (10..28).for_each(|name| _ = rig.visit(name, false));
    let named: BTreeSet<PeerId> = rig.visit(28, false).iter().map(|it| it.peer).collect();
    assert_eq!(named, (10..28).map(id).collect());
}

#[test]
fn an_origin_does_not_introduce_a_player_that_has_exited() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(HONEST);
    assert_eq!(rig.visit(10, false).len(), 1);
    rig.hang_up(HONEST);
    assert!(rig.visit(10, false).is_empty());
}

#[test]
fn gossip_sends_a_third_party_at_most_three_times_what_it_cost() {
    for has_origin in [true, false] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        if has_origin {
            rig.link(ORIGIN);
        }
        rig.connect_from(ATTACKER, Some(([198, 51, 100, 7], 4000).into()), true);
        rig.greet(ATTACKER);
        let cost = rig.gossip(ATTACKER, |ghost| ([203, 0, 113, ghost as u8], ghost).into());
        rig.restart();
        rig.wait(INTERVAL * 10);
        let dials = rig.dialled_addresses.iter().filter(|it| it.port() != 4000).count();
        assert!(dials > 0 && dials * DIAL_BYTES <= cost * 3, "{dials} dials for {cost} bytes");
    }
}

#[test]
fn a_peer_on_the_internet_cannot_aim_us_at_our_own_network() {
    let mut rig = keyed_player(1);
    rig.connect_from(ATTACKER, Some(([198, 51, 100, 7], 4000).into()), true);
    rig.greet(ATTACKER);
    let inside = ["192.168.1.1:53", "127.0.0.1:53", "[::ffff:10.0.0.1]:53", "224.0.0.1:53"];
    rig.gossip(ATTACKER, |ghost| inside[usize::from(ghost) % inside.len()].parse().unwrap());
    assert_eq!(rig.dialled_addresses, []);
}

#[test]
fn a_peer_that_answers_through_a_relay_has_not_proved_the_address_that_it_was_named_with() {
    let mut rig = keyed_player(1);
    rig.connect_from(ATTACKER, Some(([198, 51, 100, 7], 4000).into()), true);
    rig.greet(ATTACKER);
    let address = Address { direct: Some(([203, 0, 113, 1], 53).into()), home: Some(0.into()) };
    rig.say(ATTACKER, Message::Peers(vec![Contact { peer: id(10), address, seeder: false }]));
    rig.connect_from(10, None, true);
    rig.greet(10);
    rig.hang_up(10);
    for _ in 0..40 {
        rig.wait(INTERVAL);
        rig.give(Input::DialFailed(id(10)));
    }
    assert_eq!(rig.dialled_addresses.len(), 1);
}
