//! Peers that reach no origin are told of a way out, and are called by those who may be one.

use std::ops::Range;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Address, Contact, Hello, Message, Status};

use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

fn contact(name: Name) -> Contact {
    let address = Address { direct: Some(([127, 0, 0, 1], name).into()), home: None };
    Contact { peer: id(name), address, seeder: false }
}

#[test]
fn an_isolated_asker_is_told_of_former_neighbours_but_of_no_gossip() {
    let mut rig = keyed_player(1);
    assert!(rig.link(HONEST));
    rig.hang_up(HONEST);
    rig.connect(ATTACKER, true);
    rig.greet(ATTACKER);
    rig.say(ATTACKER, Message::Peers(vec![contact(50)]));

    rig.connect(TAKER, false);
    let hello = Hello { isolated: true, ..rig.hello(Some(rig.launch.ticket(TAKER)), false) };
    rig.say(TAKER, Message::Hello(hello));
    rig.say(TAKER, Message::GetPeers);
    let named = rig.take(TAKER, |message| match message {
        Message::Peers(contacts) => Some(contacts.clone()),
        _ => None,
    });
    assert_eq!(named.concat(), [contact(ATTACKER), contact(HONEST)]);
}

#[test]
fn a_peer_with_links_enough_still_calls_a_contact_that_no_origin_has_named() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..20).for_each(|name| assert!(rig.link(name)));
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers(vec![contact(50)]));
    rig.key_round(ORIGIN);
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Peers(vec![contact(50), contact(51)]));
    rig.wait(INTERVAL / 4);
    assert_eq!([50, 51].map(|name| rig.dials.get(&id(name)).copied()), [None, Some(1)]);
}

/// Any of them may have only just started.
#[test]
fn an_isolated_peer_goes_round_a_dozen_silent_contacts_in_under_two_intervals() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..14).for_each(|name| assert!(rig.link(name)));
    rig.restart();
    rig.connect(ATTACKER, true);
    rig.greet(ATTACKER);
    let address = Address { direct: None, home: Some(0.into()) };
    let named = (50..58).map(|name| Contact { address, ..contact(name) });
    rig.say(ATTACKER, Message::Peers(named.collect()));
    rig.wait(INTERVAL * 6);
    rig.dials.clear();
    rig.wait(INTERVAL * 3 / 2);
    assert!((10..14).chain(50..58).all(|name| rig.dials.contains_key(&id(name))));
}

fn news(names: impl IntoIterator<Item = Name>) -> Message {
    Message::Stranded { is_isolated: false, contacts: names.into_iter().map(contact).collect() }
}

fn news_for(rig: &mut Rig, name: Name) -> Vec<Contact> {
    let told = rig.take(name, |message| match message {
        Message::Stranded { contacts, .. } => Some(contacts.clone()),
        _ => None,
    });
    told.concat()
}

fn link_isolated(rig: &mut Rig, name: Name, dialled: bool) {
    rig.connect(name, dialled);
    let hello = Hello { isolated: true, ..rig.hello(Some(rig.launch.ticket(name)), false) };
    rig.say(name, Message::Hello(hello));
}

/// It has no other reason to dial.
fn crowded_seeder() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (100..250).for_each(|name| assert!(rig.link(name)));
    assert!(rig.link(ORIGIN) && rig.link(HONEST));
    rig.key_round(ORIGIN);
    rig
}

#[test]
fn a_neighbour_is_told_unasked_and_once_of_each_that_is_or_becomes_isolated() {
    let mut rig = keyed_player(1);
    assert!(rig.link(HONEST) && rig.link(ATTACKER));
    link_isolated(&mut rig, TAKER, false);
    rig.wait(INTERVAL / 4);
    assert_eq!(news_for(&mut rig, HONEST), [contact(TAKER)]);
    rig.say(ATTACKER, Message::Stranded { is_isolated: true, contacts: Vec::new() });
    rig.wait(INTERVAL / 4);
    assert_eq!(news_for(&mut rig, HONEST), [contact(ATTACKER)]);
}

#[test]
fn a_peer_with_no_use_for_more_links_calls_one_that_is_said_to_be_stranded_once() {
    let mut rig = crowded_seeder();
    rig.say(HONEST, news([50]));
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    assert_eq!(rig.dials.get(&id(50)), Some(&1));
}

#[test]
fn news_of_the_stranded_aims_no_more_at_a_third_party_than_other_gossip() {
    let mut rig = keyed_player(1);
    assert!(rig.link(ATTACKER));
    let victim = |name| Contact { peer: id(name), ..contact(50) };
    let contacts = (50..70).map(victim).collect();
    rig.say(ATTACKER, Message::Stranded { is_isolated: false, contacts });
    (0..4).for_each(|_| rig.key_round(ORIGIN));
    assert_eq!(
        (50..70).filter_map(|name| rig.dials.get(&id(name)).copied()).collect::<Vec<_>>(),
        [1]
    );
}

#[test]
fn what_an_origin_hands_on_is_dialled_once_however_much_the_origin_sends() {
    let mut rig = keyed_player(1);
    rig.say(ORIGIN, news([50]));
    (0..30).for_each(|_| rig.key_round(ORIGIN));
    assert_eq!(rig.dials.get(&id(50)), Some(&1));
}

/// How many of these newcomers an origin tells of a stranded peer, after its one reporter has gone.
fn newcomers_told(newcomers: Range<Name>) -> usize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    assert!(rig.link(HONEST));
    rig.say(HONEST, news([50]));
    rig.hang_up(HONEST);
    newcomers.clone().for_each(|name| assert!(rig.link(name)));
    rig.wait(INTERVAL / 4);
    newcomers.filter(|&name| news_for(&mut rig, name) == [contact(50)]).count()
}

#[test]
fn an_origin_hands_on_the_news_of_a_peer_that_has_gone_as_far_as_that_has_paid() {
    assert_eq!([10..11, 10..30].map(newcomers_told), [1, 1]);
}

#[test]
fn an_origin_goes_on_to_name_the_older_reports_and_each_once() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    assert!(rig.link(HONEST));
    rig.say(HONEST, news(50..62));
    rig.hang_up(HONEST);
    assert!(rig.link(10));
    rig.wait(INTERVAL * 5 / 4);
    assert_eq!(news_for(&mut rig, 10), Vec::from_iter((50..62).rev().map(contact)));
}

/// Only the first may take calls. See journal/bugs/an-origin-named-only-the-newest-stranded.md.
#[test]
fn an_origin_hands_on_an_old_report_beside_many_newer_ones() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    assert!(rig.link(HONEST));
    rig.say(HONEST, news(50..62));
    rig.hang_up(HONEST);
    assert!(rig.link(10));
    rig.wait(INTERVAL / 4);
    assert!(news_for(&mut rig, 10).contains(&contact(50)));
}

/// Any of them may be the only one that can call it. But the report may as well be a liar's.
#[test]
#[should_panic(expected = "known issue: a path was not looked for")]
fn every_newcomer_that_might_reach_a_stranded_peer_is_told_of_it() {
    assert_eq!(newcomers_told(10..30), 20, "known issue: a path was not looked for");
}

#[test]
fn an_isolated_neighbour_that_falls_silent_is_called_again_and_again() {
    let mut rig = crowded_seeder();
    link_isolated(&mut rig, 50, true);
    for _ in 0..10 {
        for name in (100..250).chain([ORIGIN]) {
            rig.say(name, Message::Status(rig.plain_status()));
        }
        rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        rig.idle(INTERVAL);
    }
    assert!(rig.dials.get(&id(50)).is_some_and(|&dials| dials >= 4));
}

/// None of its neighbours may be able to reach one, however many they are.
#[test]
fn in_a_small_swarm_an_isolated_peer_calls_an_origin_about_once_an_interval() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..33).for_each(|name| assert!(rig.link(name)));
    link_isolated(&mut rig, 33, false);
    rig.wait(INTERVAL * 8);
    assert!((7..=9).contains(&rig.dials[&id(ORIGIN)]), "{:?}", rig.dials);
}

/// The cut may have ended just now. But the address may as well be that of a liar's victim.
#[test]
#[should_panic(expected = "known issue: a path was not looked for")]
fn an_address_that_is_only_hearsay_is_tried_however_long_a_cut_lasts() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Peers(vec![contact(50)]));
    rig.hang_up(HONEST);
    rig.wait(INTERVAL * 5);
    assert!(rig.dials.remove(&id(50)).is_some());
    rig.wait(INTERVAL * 2);
    assert!(rig.dials.contains_key(&id(50)), "known issue: a path was not looked for");
}

#[test]
fn hearsay_is_tried_once_more_when_a_first_link_shows_that_a_cut_has_ended() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Peers(vec![contact(50)]));
    rig.hang_up(HONEST);
    rig.wait(INTERVAL * 7);
    rig.dials.clear();
    assert!(rig.link(TAKER) && rig.link(ATTACKER));
    rig.wait(INTERVAL * 4);
    assert_eq!(rig.dials.get(&id(50)), Some(&1));
}

#[test]
fn an_isolated_neighbour_is_told_unasked_of_those_that_take_calls() {
    let mut rig = keyed_player(1);
    link_isolated(&mut rig, TAKER, false);
    assert!(rig.link(ATTACKER));
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.wait(INTERVAL / 4);
    assert_eq!(news_for(&mut rig, TAKER), [contact(HONEST)]);
}

fn goes_round_four_dozen_silent_contacts_in_two_intervals(uplink_speed: u64) -> bool {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..58).for_each(|name| assert!(rig.link(name)));
    rig.restart();
    rig.give(patchswarm_protocol::Input::UplinkSpeed(uplink_speed));
    rig.wait(INTERVAL * 6);
    rig.dials.clear();
    rig.wait(INTERVAL * 2);
    (10..58).all(|name| rig.dials.contains_key(&id(name)))
}

#[test]
fn an_isolated_peer_goes_round_four_dozen_silent_contacts_in_two_intervals() {
    assert!(goes_round_four_dozen_silent_contacts_in_two_intervals(5_000_000));
}

/// In two intervals, at a peer whose one neighbour passes on stamps and keys.
fn dials_beside_a_forwarder(passes_on_the_log: bool) -> usize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..58).for_each(|name| assert!(rig.link(name)));
    rig.restart();
    rig.give(patchswarm_protocol::Input::UplinkSpeed(5_000_000));
    assert!(rig.link(HONEST));
    rig.say(HONEST, Message::Status(Status { distance: Some(1), ..rig.plain_status() }));
    for part in rig.sign_log([ATTACKER]).into_iter().filter(|_| passes_on_the_log) {
        rig.say(HONEST, Message::Log(part));
    }
    for step in 0..100 {
        if step == 60 {
            rig.dialled_addresses.clear();
        }
        rig.wait(INTERVAL / 20);
        let key = (rig.now.wall_ms % 1000 == 800).then(|| rig.disclose());
        rig.stamp_seals(HONEST).into_iter().chain(key).for_each(|it| rig.say(HONEST, it));
    }
    rig.dialled_addresses.len()
}

#[test]
fn an_isolated_peer_searches_faster_if_its_neighbours_pass_on_stamps_but_no_log() {
    let [content, searching] = [true, false].map(dials_beside_a_forwarder);
    assert!(content <= 28 && searching >= 48, "{content} and {searching} dials");
}

/// The dials are 432 KB, and the line carries 250 KB in that time.
#[test]
#[should_panic(expected = "known issue: a path was found late")]
fn so_does_one_whose_line_cannot_carry_the_dials() {
    let all = goes_round_four_dozen_silent_contacts_in_two_intervals(1_000_000);
    assert!(all, "known issue: a path was found late");
}

#[test]
fn neighbours_that_keep_changing_their_word_draw_only_so_much_news() {
    let mut rig = keyed_player(1);
    (10..30).for_each(|name| assert!(rig.link(name)));
    let mut told = 0;
    for step in 0..48 {
        for name in 10..20 {
            rig.say(name, Message::Stranded { is_isolated: step % 2 == 0, contacts: Vec::new() });
        }
        rig.wait(INTERVAL / 4);
        told += (10..30).map(|name| news_for(&mut rig, name).len()).sum::<usize>();
    }
    assert!((100..=2 * 768).contains(&told), "{told}");
}

fn go_on(rig: &mut Rig) {
    rig.key_round(ORIGIN);
    rig.wait(INTERVAL / 100);
}

/// It has called so many that pose as stranded, and they stay.
fn seeder_among_posers(count: Name) -> Rig {
    let mut rig = crowded_seeder();
    (0..3).for_each(|_| go_on(&mut rig));
    for name in 60..60 + count {
        rig.say(HONEST, news([name]));
        rig.wait(INTERVAL / 100);
        link_isolated(&mut rig, name, true);
        go_on(&mut rig);
    }
    rig
}

#[test]
fn colluders_that_pose_as_stranded_do_not_keep_us_from_calling_one_that_is() {
    for colluders in [7, 8, 9, 16] {
        let mut rig = seeder_among_posers(colluders);
        rig.say(HONEST, news([50]));
        (0..4).for_each(|_| go_on(&mut rig));
        assert!(rig.dials.contains_key(&id(50)), "{colluders}");
    }
}

#[test]
fn nor_from_calling_a_contact_that_no_origin_has_named() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    (10..20).for_each(|name| assert!(rig.link(name)));
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers(vec![contact(10)]));
    (0..3).for_each(|_| go_on(&mut rig));
    for name in 60..68 {
        rig.say(10, news([name]));
        rig.wait(INTERVAL / 100);
        link_isolated(&mut rig, name, true);
        go_on(&mut rig);
    }
    rig.connect(HONEST, true);
    rig.greet(HONEST);
    rig.say(HONEST, Message::Peers(vec![contact(50)]));
    (0..4).for_each(|_| go_on(&mut rig));
    assert_eq!(rig.dials.get(&id(50)), Some(&1));
}

/// None of them can call us.
#[test]
fn stranded_peers_take_turns_at_a_visit_and_the_first_eight_keep_their_places() {
    let (mut rig, visitors) = (seeder_among_posers(8), [50, 51, 52]);
    rig.say(HONEST, news(visitors));
    let mut visits = [0; 3];
    for _ in 0..120 {
        for (name, visits) in visitors.into_iter().zip(&mut visits) {
            if rig.dials.remove(&id(name)).is_some() {
                link_isolated(&mut rig, name, true);
                *visits += 1;
            }
        }
        go_on(&mut rig);
    }
    assert!(visits.iter().all(|visits| (3..=30).contains(visits)), "{visits:?}");
    assert!((60..68).all(|name| rig.link_to(name).is_some()));
}

#[test]
fn a_stranded_peer_that_we_called_is_called_again_if_callers_take_its_place() {
    let mut rig = crowded_seeder();
    (0..3).for_each(|_| go_on(&mut rig));
    rig.say(HONEST, news([50]));
    rig.wait(INTERVAL / 100);
    link_isolated(&mut rig, 50, true);
    rig.dials.clear();
    for _ in 0..12 {
        for name in 300..700 {
            if rig.link_to(name).is_none() {
                link_isolated(&mut rig, name, false);
            }
        }
        go_on(&mut rig);
    }
    assert!(rig.link_to(50).is_none());
    assert!(rig.dials.contains_key(&id(50)));
}
