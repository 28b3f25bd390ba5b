//! Whom a peer dials, and how fast.

use std::time::Duration;

use patchswarm_protocol::wire::{Address, CloseReason, Contact, Hello, Home, Message, Status};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::Terms;

use crate::ATTACKER;
use crate::pairs::claim_route;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, OWN_PEER, Rig, id};

const SYMMETRIC: Home = Home { server: 0, symmetric: true, ipv6: false };
const CONE: Home = Home { server: 0, symmetric: false, ipv6: false };

/// A newcomer whose dial to an origin took so long, and who has been told of these players.
fn newcomer(handshake: Duration, home: Home, players: &[(Name, Home)]) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.give(Input::HomeChanged(Some(home)));
    rig.pause(handshake);
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    let contact = |&(name, home): &(Name, Home)| Contact {
        peer: id(name),
        address: Address { direct: None, home: Some(home) },
        seeder: false,
    };
    rig.dials.clear();
    rig.say(ORIGIN, Message::Peers(players.iter().map(contact).collect()));
    rig
}

fn dials_to(rig: &Rig, names: std::ops::Range<Name>) -> u32 {
    names.filter_map(|name| rig.dials.get(&id(name))).sum()
}

#[test]
fn a_newcomer_on_a_long_path_dials_all_that_it_needs_at_once_and_then_waits_for_them() {
    let players: Vec<_> = (10..28).map(|name| (name, CONE)).collect();
    let mut rig = newcomer(Duration::from_millis(450), CONE, &players);
    assert_eq!(dials_to(&rig, 10..28), 6);
    rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
    rig.wait(Duration::from_millis(700));
    assert_eq!(dials_to(&rig, 10..28), 6);
}

/// As when two players behind one router start together.
#[test]
fn a_player_that_was_named_before_it_had_a_home_is_dialled_again_as_soon_as_it_has_one() {
    let direct = Some("203.0.113.7:4000".parse().unwrap());
    let named = |home| {
        Message::Peers(vec![Contact {
            peer: id(10),
            address: Address { direct, home },
            seeder: false,
        }])
    };
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, named(None));
    for _ in 0..5 {
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        rig.wait(INTERVAL / 5);
    }
    let before = dials_to(&rig, 10..11);
    rig.say(ORIGIN, named(Some(CONE)));
    rig.wait(INTERVAL / 10);
    assert!(before > 0 && dials_to(&rig, 10..11) > before);
}

#[test]
fn a_peer_behind_a_symmetric_nat_spends_no_dial_on_another() {
    let players: Vec<_> =
        (10..28).map(|name| (name, if name < 25 { SYMMETRIC } else { CONE })).collect();
    let rig = newcomer(Duration::ZERO, SYMMETRIC, &players);
    assert_eq!((dials_to(&rig, 10..25), dials_to(&rig, 25..28)), (0, 3));
}

#[test]
fn nor_is_it_told_of_them_while_there_are_others() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    for name in 10..70 {
        let home = Some(if name % 2 == 0 { CONE } else { SYMMETRIC });
        rig.connect(name, false);
        let hello = Hello { home, ..rig.hello(Some(rig.launch.ticket(name)), false) };
        rig.say(name, Message::Hello(hello));
    }
    let lists = rig.take(69, |message| match message {
        Message::Peers(contacts) => Some(contacts.clone()),
        _ => None,
    });
    let homes: Vec<_> = lists.concat().iter().map(|contact| contact.address.home).collect();
    assert_eq!(homes, [Some(CONE); 18]);
}

#[test]
fn a_full_origin_is_called_again_once_we_know_how_we_are_reached() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Goodbye(CloseReason::Full));
    rig.dials.clear();
    rig.give(Input::HomeChanged(Some(CONE)));
    rig.wait(INTERVAL / 2);
    assert_eq!(rig.dials.get(&id(ORIGIN)), Some(&1));
}

#[test]
fn all_the_reasons_to_dial_share_one_pace() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..200 {
        rig.link(name);
        rig.hang_up(name);
    }
    rig.restart();
    rig.dials.clear();
    rig.wait(INTERVAL * 10);
    assert!((100..=132).contains(&dials_to(&rig, 10..200)), "{}", dials_to(&rig, 10..200));
}

/// Both are behind a symmetric NAT, among 500 players from all over and 100 attackers next door.
#[test]
fn two_players_behind_one_router_find_each_other_and_keep_six_random_links() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    let mut call = |name: Name, ip: [u8; 4], home| {
        origin.connect_from(name, Some((ip, name).into()), false);
        let ticket = Some(origin.launch.player_ticket(name));
        origin.say(name, Message::Hello(Hello { home, ..origin.hello(ticket, false) }));
        origin.take(name, |it| matches!(it, Message::Peers(_)).then(|| it.clone()))
    };
    call(10, [203, 0, 113, 7], Some(SYMMETRIC));
    (100..200).for_each(|name| _ = call(name, [203, 0, 113, name as u8], None));
    (1000..1500).for_each(|name| _ = call(name, [(name / 100) as u8 + 1, name as u8, 0, 1], None));
    let introduction = call(OWN_PEER, [203, 0, 113, 7], Some(SYMMETRIC)).remove(0);

    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.give(Input::HomeChanged(Some(SYMMETRIC)));
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, introduction);
    assert_eq!(dials_to(&rig, 10..11), 1);
    assert_eq!((dials_to(&rig, 100..200), dials_to(&rig, 1000..1500)), (1, 6));
}

#[test]
fn a_player_whose_downlink_has_room_dials_more_seeders_only_while_they_have_few_takers() {
    for (takers, is_full, expected) in [(1, false, 8), (40, false, 4), (1, true, 4)] {
        let mut rig = crate::keyed_player(8);
        let address = Address { direct: None, home: Some(CONE) };
        let seeders = (10..30).map(|name| Contact { peer: id(name), address, seeder: true });
        rig.say(ORIGIN, Message::Peers(seeders.collect()));
        let dialled: Vec<Name> =
            (10..30).filter(|&name| rig.dials.contains_key(&id(name))).collect();
        for &name in &dialled {
            rig.connect(name, true);
            rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
            rig.say(name, Message::HaveAll);
        }
        for _ in 0..3 {
            if is_full {
                rig.give(Input::DownlinkFull);
            }
            rig.upload(dialled[0], 1, Flaw::None);
            let status = Status { takers, serving: false, ..rig.plain_status() };
            dialled.iter().for_each(|&name| rig.say(name, Message::Status(status.clone())));
            rig.wait(Duration::from_millis(60));
        }
        assert_eq!(dials_to(&rig, 10..30), expected, "{takers} takers");
    }
}

#[test]
fn gossip_does_not_slow_a_remote_peers_calls_to_those_that_should_answer() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let contact = |name| {
        let address = Address { direct: None, home: Some(CONE) };
        Contact { peer: id(name), address, seeder: name >= 100 && name % 2 == 0 }
    };
    (10..18).for_each(|name| _ = rig.link(name));
    rig.restart();
    rig.link(30);
    let mut ghosts = (100..).map(contact);
    for _ in 0..40 {
        rig.say(30, Message::Peers(ghosts.by_ref().take(24).collect()));
        rig.wait(INTERVAL / 4);
    }
    assert!(dials_to(&rig, 10..18) >= 64, "{} in ten intervals", dials_to(&rig, 10..18));
}

#[test]
fn an_origin_that_has_come_back_calls_the_seeders_that_it_knows() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.connect(10, false);
    rig.say(10, Message::Hello(rig.hello(Some(rig.launch.ticket(10)), true)));
    rig.restart();
    assert_eq!(dials_to(&rig, 10..11), 1);
}

#[test]
fn a_peer_that_keeps_changing_its_id_takes_up_one_contact() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..40 {
        rig.connect_from(name, Some(([203, 0, 113, 7], 4000).into()), false);
        rig.greet(name);
        rig.hang_up(name);
    }
    assert_eq!(Vec::from_iter(rig.node.contacts().iter().map(|it| it.peer)), [id(39)]);
}

#[test]
fn a_stranger_that_calls_to_say_that_it_is_full_does_not_stop_our_dials() {
    let (contact, stranger) = (2, 3);
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(contact, true);
    rig.greet(contact);
    for call in 0..15 * 62 {
        if call == 15 * 2 {
            rig.hang_up(contact);
        }
        rig.connect(stranger, false);
        rig.say(stranger, Message::Goodbye(CloseReason::Full));
        rig.wait(INTERVAL / 15);
    }
    let dials = dials_to(&rig, contact..contact + 1);
    assert!(dials > 10, "{dials} dials");
}

#[test]
fn a_burst_of_calm_dials_does_not_hold_up_the_search_for_a_route() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let contact = |name: u8| Contact {
        peer: id(name.into()),
        address: Address { direct: Some(([192, 0, 2, name], 7400).into()), home: None },
        seeder: false,
    };
    rig.restart_with(&Vec::from_iter((100..160).map(contact)));
    assert!(rig.link(ORIGIN) && rig.link(ATTACKER));
    claim_route(&mut rig, ATTACKER, 1);
    let dials_within = |rig: &mut Rig, twentieths| {
        let mut count = 0;
        for _ in 0..twentieths {
            rig.wait(INTERVAL / 20);
            for peer in std::mem::take(&mut rig.dials).into_keys() {
                count += usize::from((100..160).any(|name| id(name) == peer));
                rig.give(Input::DialFailed(peer));
            }
        }
        count
    };
    assert!(dials_within(&mut rig, 4) >= 12);
    rig.hang_up(ORIGIN);
    assert!(dials_within(&mut rig, 6) > 0);
}

/// A question gives an origin some seconds, however long the key interval is.
#[test]
fn a_link_that_has_fallen_silent_keeps_no_new_one_out_for_a_long_key_interval() {
    for dialled in [true, false] {
        let launch = Launch::of_generations(1);
        let terms = Terms { key_interval: INTERVAL * 30, ..launch.manifest.terms().clone() };
        let mut rig = Rig::new(&launch.under(terms), Role::Player);
        rig.connect(ORIGIN, dialled);
        rig.greet(ORIGIN);
        let old = rig.link_to(ORIGIN);
        for (silence, is_replaced) in [(1, false), (5, true)] {
            rig.pause(Duration::from_secs(silence));
            rig.connect(ORIGIN, true);
            assert_eq!(rig.link_to(ORIGIN) != old, is_replaced, "{dialled} {silence}");
        }
    }
}

/// The origin has long given that link up, so no hello comes.
#[test]
#[should_panic(expected = "known issue: a pause was taken for a slow handshake")]
fn a_handshake_that_waited_out_our_pause_does_not_put_off_the_next_dial() {
    let dials_again = |pause| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.idle(INTERVAL / 20);
        rig.pause(pause);
        rig.connect(ORIGIN, true);
        rig.idle(INTERVAL / 20);
        rig.dials.clear();
        rig.idle(INTERVAL);
        rig.dials.contains_key(&id(ORIGIN))
    };
    assert!(dials_again(Duration::ZERO));
    assert!(dials_again(INTERVAL * 20), "known issue: a pause was taken for a slow handshake");
}
