//! Seeders with fewer places than there are players, and origins with more callers than uplink.

use std::ops::Range;

use patchswarm_protocol::wire::{Address, CloseReason, Contact, Home, Message};
use patchswarm_protocol::{Input, Role};

use crate::keyed_player;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};

const SEEDERS: Range<Name> = 10..18;

/// How often a player calls seeders that are always full, from its 32nd interval to its 48th.
fn later_calls(is_downlink_full: bool) -> usize {
    let mut rig = keyed_player(1);
    let address = Address { direct: None, home: Some(Home::default()) };
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    let seeders = SEEDERS.map(|name| Contact { peer: id(name), address, seeder: true });
    rig.say(ORIGIN, Message::Peers(seeders.collect()));
    let calls = [(); 48].map(|()| {
        let called = Vec::from_iter(SEEDERS.filter(|&it| rig.dials.remove(&id(it)).is_some()));
        for &name in &called {
            rig.connect(name, true);
            rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
            rig.say(name, Message::Goodbye(CloseReason::Full));
        }
        for _ in 0..10 {
            if is_downlink_full {
                rig.give(Input::DownlinkFull);
            }
            rig.wait(INTERVAL / 10);
            rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        }
        let key = rig.disclose();
        rig.say(ORIGIN, key);
        called.len()
    });
    calls[32..].iter().sum()
}

#[test]
fn a_player_goes_on_calling_full_seeders_only_while_its_downlink_has_room() {
    let calls = later_calls(false);
    assert!((4..=24).contains(&calls), "{calls}");
    assert_eq!(later_calls(true), 0);
}

#[test]
fn a_newcomer_that_finds_everyone_full_asks_for_a_guest_s_place_within_an_interval() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    let address = Address { direct: None, home: Some(Home::default()) };
    rig.connect(ORIGIN, true);
    rig.greet(ORIGIN);
    rig.say(ORIGIN, Message::Peers(vec![Contact { peer: id(10), address, seeder: true }]));
    rig.say(ORIGIN, Message::Goodbye(CloseReason::Full));
    let says_isolated = [(); 2].map(|()| {
        assert!(rig.dials.remove(&id(10)).is_some());
        rig.connect(10, true);
        rig.say(10, Message::Hello(rig.hello(Some(rig.launch.ticket(10)), true)));
        rig.say(10, Message::Goodbye(CloseReason::Full));
        rig.wait(INTERVAL * 3 / 4);
        rig.take(10, |it| if let Message::Hello(it) = it { Some(it.isolated) } else { None })
    });
    assert_eq!(says_isolated, [[false], [true]]);
}

/// How many of so many callers an origin keeps.
fn players_kept(uplink: u64, callers: Name) -> usize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::UplinkSpeed(uplink));
    (100..100 + callers).for_each(|name| _ = rig.link(name));
    let kept = (100..100 + callers).filter(|&name| rig.link_to(name).is_some()).count();
    assert!(rig.link(ORIGIN), "another origin is always let in");
    kept
}

#[test]
fn an_origin_of_a_large_swarm_keeps_as_many_players_as_its_uplink_can_tell_of_culprits() {
    let kept = [1_000_000, 20_000_000, 1_000_000_000].map(|uplink| players_kept(uplink, 800));
    assert_eq!(kept, [64, 80, 256]);
}

#[test]
fn an_origin_of_a_small_swarm_keeps_everyone() {
    assert_eq!(players_kept(1_000_000, 250), 250);
}

/// How many messages a seeder sends to the first of 100 players, while a log grows by one entry
/// 64 times in each of four intervals. All of it must be known there a quarter of an interval later.
fn news_sent(uplink: u64) -> usize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.give(Input::UplinkSpeed(uplink));
    rig.link(ORIGIN);
    (100..200).for_each(|name| _ = rig.link(name));
    for culprit in 1000..1256 {
        rig.list(ORIGIN, [culprit]);
        rig.wait(INTERVAL / 64);
    }
    rig.wait(INTERVAL * 3 / 10);
    let lengths = rig.take(100, |message| match message {
        Message::Log(part) => Some(part.end()),
        Message::LogLengths(lengths) => Some(lengths[0].1),
        _ => None,
    });
    assert_eq!(lengths.last(), Some(&256));
    lengths.len()
}

#[test]
fn news_of_a_growing_log_goes_less_often_where_it_would_fill_the_uplink() {
    let [slow, fast] = [1_000_000, 1_000_000_000].map(news_sent);
    assert!((14..24).contains(&slow) && fast > 200, "{slow} and {fast}");
}

#[test]
fn a_seeder_spends_little_of_its_line_on_entries_for_those_who_have_other_parents() {
    let sent = news_sent(50_000_000);
    assert!((24..64).contains(&sent), "{sent}");
}
