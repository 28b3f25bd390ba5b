//! A launch whose publisher has listed its seeders.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use patchswarm_protocol::wire::{Contact, Message, Status};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{ListedSeeder, SeederList, Terms};

use crate::ATTACKER;
use crate::rig::{
    INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, OWN_PEER, PUBLISHER, Rig, id, identity,
};

/// The round trip to each is its first name in hundredths of a millisecond, so the last is the nearest.
const REGIONS: [Range<Name>; 3] = [2000..2300, 1000..1300, 300..600];
const NEAR: Range<Name> = 300..600;
const NEXT: Range<Name> = 1000..1300;

fn listing(launch: Launch, regions: &[Vec<Name>]) -> Launch {
    let listed = |&name| ListedSeeder { key: id(name), address: ([127, 0, 0, 1], name).into() };
    let regions = regions.iter().map(|names| names.iter().map(listed).collect()).collect();
    let list = SeederList::sign(regions, &identity(PUBLISHER)).unwrap();
    Launch { manifest: Arc::new(launch.manifest.with_seeders(list).unwrap()), ..launch }
}

fn launch() -> Launch {
    listing(Launch::of_generations(1), &REGIONS.map(Vec::from_iter))
}

/// The node starts again as this peer.
fn become_peer(rig: &mut Rig, name: Name) {
    (rig.settings.identity, rig.settings.ticket) = (identity(name), Some(rig.launch.ticket(name)));
    rig.dials.clear();
    rig.dialled_addresses.clear();
    rig.restart();
}

/// One of the many that are not drawn to call the origins.
fn player(launch: &Launch, name: Name) -> Rig {
    let mut rig = Rig::new(launch, Role::Player);
    let spares_origins = |_| {
        become_peer(&mut rig, name);
        !has_called_an_origin(&rig)
    };
    assert!((0..4).any(spares_origins));
    rig
}

fn has_called_an_origin(rig: &Rig) -> bool {
    [ORIGIN, OWN_ORIGIN].iter().any(|&it| rig.dials.contains_key(&id(it)))
}

fn seeders(rig: &Rig) -> Vec<Name> {
    REGIONS.into_iter().flatten().filter(|&name| rig.link_to(name).is_some()).collect()
}

/// For so many tenths of an interval, the seeders that are up take calls and pass on stamps and keys.
fn run(rig: &mut Rig, tenths: u32, is_up: impl Fn(&Name) -> bool) {
    for _ in 0..tenths {
        rig.wait(INTERVAL / 10);
        answer(rig, &is_up);
    }
}

fn answer(rig: &mut Rig, is_up: impl Fn(&Name) -> bool) {
    for name in std::mem::take(&mut rig.dialled_addresses).iter().map(SocketAddr::port) {
        let Some(region) = REGIONS.into_iter().find(|it| it.contains(&name) && is_up(&name)) else {
            continue;
        };
        rig.connect(name, true);
        let Some(link) = rig.link_to(name) else { continue };
        rig.give(Input::RoundTrip(link, Duration::from_micros(10) * region.start.into()));
        rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
        rig.say(name, Message::Status(Status { distance: Some(1), ..rig.plain_status() }));
    }
    let key = (rig.now.wall_ms % 1000 == 800).then(|| rig.disclose());
    for name in seeders(rig).into_iter().filter(&is_up) {
        let stamps = rig.stamp_seals(name);
        stamps.into_iter().chain(key.clone()).for_each(|message| rig.say(name, message));
    }
}

#[test]
fn a_player_ends_up_at_four_seeders_of_the_nearest_region_and_calls_no_origin() {
    let mut rig = player(&launch(), 10);
    run(&mut rig, 16, |_| true);
    let seeders = seeders(&rig);
    assert!(seeders.len() == 4 && seeders.iter().all(|it| NEAR.contains(it)), "{seeders:?}");
    assert!(seeders.iter().any(|&it| rig.sent.contains(&(it, Message::GetPeers))));
    assert!(!has_called_an_origin(&rig));
}

#[test]
fn a_player_whose_region_is_down_takes_the_next() {
    let mut rig = player(&launch(), 10);
    run(&mut rig, 16, |name| !NEAR.contains(name));
    let seeders = seeders(&rig);
    assert!(seeders.len() == 4 && seeders.iter().all(|it| NEXT.contains(it)), "{seeders:?}");
}

#[test]
fn players_whose_seeders_are_all_down_call_the_origins_at_different_times_in_half_an_interval() {
    let mut rig = Rig::new(&launch(), Role::Player);
    let waits = BTreeSet::from_iter((10..40).filter_map(|name| {
        become_peer(&mut rig, name);
        (!has_called_an_origin(&rig)).then(|| {
            (1..=11).find(|_| {
                rig.wait(INTERVAL / 20);
                has_called_an_origin(&rig)
            })
        })
    }));
    assert!(waits.len() >= 4 && waits.first() >= Some(&Some(5)), "{waits:?}");
}

#[test]
fn a_player_whose_seeders_pass_on_stamps_but_no_log_calls_the_origins() {
    for is_withheld in [false, true] {
        let mut rig = player(&launch(), 10);
        run(&mut rig, 2, |_| true);
        let (parts, via) = (rig.sign_log([ATTACKER]), seeders(&rig)[0]);
        parts.into_iter().filter(|_| !is_withheld).for_each(|it| rig.say(via, Message::Log(it)));
        rig.give(Input::Allow { download: false, upload: true });
        run(&mut rig, 16, |_| true);
        assert_eq!(has_called_an_origin(&rig), is_withheld);
    }
}

#[test]
fn with_a_short_list_every_player_calls_the_origins_at_once() {
    let launch = listing(Launch::of_generations(1), &[(300..316).collect()]);
    let mut rig = Rig::new(&launch, Role::Player);
    for name in 10..40 {
        become_peer(&mut rig, name);
        assert!(has_called_an_origin(&rig) && rig.dialled_addresses.len() == 4);
    }
}

#[test]
fn only_the_top_of_the_seeders_tree_calls_the_origins_and_every_seeder_is_near_it() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    let (mut reached, mut calls) = (BTreeSet::new(), Vec::new());
    for name in REGIONS.into_iter().flatten() {
        become_peer(&mut rig, name);
        reached.extend(has_called_an_origin(&rig).then_some(name));
        calls.extend(rig.dialled_addresses.iter().map(|it| (name, it.port())));
    }
    assert_eq!(reached.len(), 129);
    let below = Vec::from_iter(calls.iter().filter(|it| reached.contains(&it.1)).map(|it| it.0));
    reached.extend(below);
    assert_eq!(reached.len(), 900);
}

#[test]
fn players_at_one_address_call_one_seeder_which_names_them_to_each_other() {
    let (launch, router) = (launch(), |name| SocketAddr::from(([203, 0, 113, 9], name)));
    let contact = |name| Contact { peer: id(name), address: router(name).into(), seeder: false };
    let [first, second] = [10, 11].map(|name| {
        let mut rig = player(&launch, name);
        run(&mut rig, 3, |_| true);
        rig.dialled_addresses.clear();
        rig.say(seeders(&rig)[0], Message::Peers(vec![contact(name)]));
        rig.dialled_addresses
    });
    assert!(first.len() == 1 && first == second, "{first:?} and {second:?}");

    let mut seeder = Rig::new(&launch, Role::Seeder);
    become_peer(&mut seeder, first[0].port());
    for name in [10, 11] {
        seeder.connect_from(name, Some(router(name)), false);
        seeder.greet(name);
    }
    seeder.say(11, Message::GetPeers);
    let named =
        seeder.take(11, |it| if let Message::Peers(it) = it { Some(it.clone()) } else { None });
    assert!(named[0].windows(2).any(|it| it == [contact(11), contact(10)]), "{named:?}");
}

/// All state no wait, so only the list tells the attackers, who call every seeder, from the rest.
#[test]
fn a_listed_seeder_serves_last_the_tickets_that_would_choose_others() {
    let names = Vec::from_iter((300..339).chain([OWN_PEER]));
    let launch = listing(Launch::of_generations(4), std::slice::from_ref(&names));
    let mut player = Rig::new(&launch, Role::Player);
    let (own, mut others): (Vec<Name>, Vec<Name>) = (1000..1300).partition(|&name| {
        become_peer(&mut player, name);
        player.dials.contains_key(&id(OWN_PEER))
    });
    others.truncate(own.len());
    let (mut seeder, takers) = (Rig::new(&launch, Role::Seeder), [&own[..], &others].concat());
    takers.iter().for_each(|&name| _ = seeder.link(name));
    let served = seeder.serve(&takers, own.len() * 30);
    let taken = served.iter().filter(|name| others.contains(name)).count();
    assert!(own.len() > 20 && taken * 10 <= served.len(), "{taken} of {}", served.len());
}

#[test]
fn a_ticket_that_has_had_a_quarter_of_the_patch_from_a_seeder_goes_behind_newcomers() {
    let names = Vec::from_iter((300..319).chain([OWN_PEER]));
    let launch = listing(Launch::of_generations(4), std::slice::from_ref(&names));
    let mut player = Rig::new(&launch, Role::Player);
    let own = Vec::from_iter((1000..1150).filter(|&name| {
        become_peer(&mut player, name);
        player.dials.contains_key(&id(OWN_PEER))
    }));
    let mut seeder = Rig::new(&launch, Role::Seeder);
    seeder.link(own[0]);
    assert_eq!(seeder.serve(&own[..1], 64).len(), 64, "an idle seeder serves anyone");
    own.iter().for_each(|&name| _ = seeder.link(name));
    let served = seeder.serve(&own, own.len() * 16);
    assert!(served.iter().filter(|&&name| name == own[0]).count() <= 2);
}

#[test]
fn with_no_origin_every_player_finds_the_only_seeder_that_is_up() {
    let launch = launch();
    for name in 10..14 {
        let mut rig = player(&launch, name);
        // The list has 900, and a dozen may be dialled in an interval.
        let finds_it = (0..150).any(|_| {
            run(&mut rig, 10, |&it| it == NEXT.start);
            !seeders(&rig).is_empty()
        });
        assert!(finds_it, "player {name}");
    }
}

#[test]
fn a_seeder_that_goes_through_the_whole_list_leaves_itself_out() {
    let launch = listing(Launch::of_generations(1), &[vec![300, 301, 302]]);
    let mut rig = Rig::new(&launch, Role::Seeder);
    become_peer(&mut rig, 300);
    (0..200).for_each(|_| rig.wait(INTERVAL / 10));
    assert_eq!([300, 301, 302].map(|it| rig.dials.contains_key(&id(it))), [false, true, true]);
}

#[test]
fn an_origin_spreads_a_crowd_over_the_list_and_not_over_the_few_seeders_that_have_called_it() {
    let mut rig = Rig::new(&launch(), Role::Origin);
    for name in NEAR.take(4) {
        rig.connect(name, false);
        rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
    }
    let mut named = Vec::new();
    for name in 10..110 {
        assert!(rig.link(name));
        let peers =
            |it: &Message| if let Message::Peers(it) = it { Some(it.clone()) } else { None };
        named
            .extend(rig.take(name, peers).concat().iter().filter(|it| it.seeder).map(|it| it.peer));
    }
    named.sort_unstable();
    let most = named.chunk_by(PartialEq::eq).map(<[_]>::len).max();
    assert!(named.len() >= 400 && most <= Some(10), "{most:?} of {}", named.len());
}

#[test]
fn a_listed_seeder_that_the_launcher_names_too_is_dialled_once() {
    let mut rig = Rig::new(&listing(Launch::of_generations(1), &[vec![300]]), Role::Player);
    let address = SocketAddr::from(([127, 0, 0, 1], 300)).into();
    rig.dials.clear();
    rig.restart_with(&[Contact { peer: id(300), address, seeder: true }]);
    assert_eq!(rig.dials[&id(300)], 1);
}

/// Stops at a point in the interval that goes by the `name`. The download is paused, since no blocks come here.
fn settle(rig: &mut Rig, name: Name) {
    run(rig, 16, |_| true);
    rig.give(Input::Allow { download: false, upload: true });
    run(rig, 10 + u32::from(name % 10), |_| true);
}

/// The seeders that are down keep their links, and say nothing on them. Returns those that were dialled.
fn run_through_a_crash(rig: &mut Rig, tenths: u32, is_up: impl Fn(&Name) -> bool) -> Vec<Name> {
    let mut dialled = Vec::new();
    for _ in 0..tenths {
        rig.idle(INTERVAL / 20);
        // A dial that took no time would make its region the nearest.
        rig.pause(INTERVAL / 20);
        dialled.extend(rig.dialled_addresses.iter().map(SocketAddr::port));
        answer(rig, &is_up);
    }
    dialled
}

#[test]
fn the_players_of_a_region_that_fails_spread_over_the_others_and_call_no_origin() {
    let (launch, mut in_the_next) = (launch(), 0);
    for name in 10..50 {
        let mut rig = player(&launch, name);
        settle(&mut rig, name);
        let dialled = run_through_a_crash(&mut rig, 15, |it| !NEAR.contains(it));
        assert!(seeders(&rig).iter().filter(|it| !NEAR.contains(it)).count() >= 4, "player {name}");
        in_the_next += usize::from(dialled[..4].iter().all(|it| NEXT.contains(it)));
        run_through_a_crash(&mut rig, 40, |it| !NEAR.contains(it));
        assert!(!has_called_an_origin(&rig), "player {name}");

        rig.give(Input::Allow { download: true, upload: true });
        run(&mut rig, 60, |_| true);
        assert!(seeders(&rig).iter().any(|it| NEAR.contains(it)), "player {name} stays away");
    }
    assert!((12..=28).contains(&in_the_next), "{in_the_next} of 40");
}

#[test]
fn a_player_whose_every_region_fails_calls_the_origins_in_good_time() {
    let launch = launch();
    for name in 10..20 {
        let mut rig = player(&launch, name);
        settle(&mut rig, name);
        run_through_a_crash(&mut rig, 25, |_| false);
        assert!(has_called_an_origin(&rig), "player {name}");
    }
}

/// A handshake and the log of culprits must still fit into the two intervals.
/// See journal/bugs/players-that-lose-every-region-hear-of-a-polluter-late.md.
#[test]
fn a_player_whose_every_region_fails_calls_the_origins_within_an_interval_and_a_half() {
    let launch = launch();
    let late = Vec::from_iter((10..30).filter(|&name| {
        let mut rig = player(&launch, name);
        settle(&mut rig, name);
        run_through_a_crash(&mut rig, 15, |_| false);
        !has_called_an_origin(&rig)
    }));
    assert!(late.is_empty(), "the origins were spared for too long by {late:?}");
}

/// How many of thirty players call an origin as they start, if the game has so many origins.
fn first_callers(origins: usize) -> usize {
    let launch = Launch::of_generations(1);
    let terms = launch.manifest.terms().clone();
    let launch = launch.under(Terms { origins: terms.origins[..origins].to_vec(), ..terms });
    let mut rig = Rig::new(&listing(launch, &REGIONS.map(Vec::from_iter)), Role::Player);
    let calls = |&name: &Name| {
        become_peer(&mut rig, name);
        run(&mut rig, 16, |_| true);
        let has_called = has_called_an_origin(&rig);
        seeders(&rig).into_iter().for_each(|it| rig.hang_up(it));
        has_called
    };
    (10..40).filter(calls).count()
}

#[test]
fn a_long_list_spares_a_lone_origin_as_it_does_two() {
    let [of_two, of_one] = [2, 1].map(first_callers);
    assert!(of_two <= 15, "{of_two}");
    assert!(of_one <= 15, "{of_one}, and {of_two} of two");
}

/// A seeder's links to the hundred others, a minute after its origin was away for so many intervals.
fn links_after_an_outage(intervals: u32) -> usize {
    let launch = listing(Launch::of_generations(1), &[NEAR.take(101).collect()]);
    let mut rig = Rig::new(&launch, Role::Seeder);
    become_peer(&mut rig, NEAR.start);
    let run_beside_the_origin = |rig: &mut Rig, intervals| {
        assert!(rig.link(ORIGIN));
        for _ in 0..intervals * 10 {
            run(rig, 1, |_| true);
            rig.stamp_seals(ORIGIN).into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
        }
        assert!(rig.link_to(ORIGIN).is_some());
    };
    run_beside_the_origin(&mut rig, 3);
    rig.hang_up(ORIGIN);
    let address = |name| SocketAddr::from(([127, 0, 0, 1], name)).into();
    let contact = |name| Contact { peer: id(name), address: address(name), seeder: true };
    let mut others = NEAR.skip(1).take(100).map(contact).cycle();
    for _ in 0..intervals * 10 {
        // The others take calls and name each other, but have no stamps or keys to pass on.
        rig.wait(INTERVAL / 10);
        for name in std::mem::take(&mut rig.dialled_addresses).iter().map(SocketAddr::port) {
            rig.connect(name, true);
            rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
        }
        for (name, message) in std::mem::take(&mut rig.sent) {
            if message == Message::GetPeers {
                rig.say(name, Message::Peers(others.by_ref().take(20).collect()));
            }
        }
    }
    run_beside_the_origin(&mut rig, 60);
    seeders(&rig).len()
}

#[test]
fn a_seeder_sheds_the_links_of_an_outage_once_an_origin_is_back() {
    let [usual, after] = [0, 25].map(links_after_an_outage);
    assert!(usual <= 25, "{usual}");
    assert!(after <= usual.max(6), "{after}, and not {usual}");
}

#[test]
fn a_listed_seeder_on_a_thin_line_keeps_its_places_however_many_have_called() {
    let mut seeder = Rig::new(&launch(), Role::Seeder);
    become_peer(&mut seeder, NEAR.start);
    seeder.give(Input::UplinkSpeed(20_000_000));
    (3000..3400).for_each(|name| _ = seeder.link(name));
    assert_eq!(seeder.node.progress().links as usize, Role::Seeder.links_max());
}
