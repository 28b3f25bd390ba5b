//! A question gives up on nobody before each of its addresses has had a whole dial.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_protocol::statements::{Act, Heard, Order, Statements};
use patchswarm_protocol::wire::{Address, Contact};
use patchswarm_protocol::{Input, Now, Output, Time};

use crate::rig::{Launch, id};

/// How long a dial takes to fail.
const DIAL_TIME: Duration = Duration::from_millis(3500);
const STEP: Duration = Duration::from_millis(5);

/// As many as a question calls.
const NEIGHBOURS: u8 = 16;

/// Origins' addresses have 0 or 1 in this place, and neighbours' have this.
const NEIGHBOURS_NET: u8 = 2;

fn address(net: u8, host: u8) -> SocketAddr {
    ([192, 0, net, host], 7400).into()
}

/// A player with no node is about to save, and nobody answers. Each of two origins has so many
/// `addresses`, which are found after `lookup`. Returns each dial, and the end.
fn call_the_dead(
    addresses: u8,
    neighbours: u8,
    lookup: Duration,
) -> (Vec<(Duration, SocketAddr)>, Duration) {
    let at = |time: Duration| Now {
        monotonic: Time::ZERO + time,
        wall_ms: time.as_millis() as u64,
        record_us: 0,
    };
    let contacts = Vec::from_iter((0..neighbours).map(|it| Contact {
        peer: id((100 + it).into()),
        address: Address { direct: Some(address(NEIGHBOURS_NET, it)), home: None },
        seeder: false,
    }));
    let manifest = patchswarm_trust::Manifest::clone(&Launch::of_generations(1).manifest);
    let mut asker = Statements::asker(manifest, Vec::new(), &contacts, [0; 32], at(Duration::ZERO));
    let (mut dials, mut lookups, mut running) = (Vec::new(), Vec::new(), Vec::new());
    asker.take(at(Duration::ZERO), Input::Statements(Heard::Question(Act::Save)));
    for time in (0..20_000).map(|step| STEP * step) {
        while let Some(output) = asker.poll() {
            match output {
                Output::Dial(peer, to) => {
                    dials.push((time, to.direct.unwrap()));
                    running.push((time + DIAL_TIME, Input::DialFailed(peer)));
                }
                Output::Statements(Order::LookUp(origin)) => {
                    let net = asker.manifest().origin_index(&origin.key).unwrap();
                    let found = (0..addresses).map(|it| address(net, it)).collect();
                    let answer = Input::Statements(Heard::Addresses(origin, found));
                    lookups.push((time + lookup, answer));
                }
                Output::Statements(Order::Cleared(_)) => return (dials, time),
                _ => {}
            }
        }
        for answers in [&mut lookups, &mut running] {
            for (_, answer) in answers.extract_if(.., |(due, _)| *due <= time + STEP) {
                asker.take(at(time + STEP), answer);
            }
        }
        asker.take(at(time + STEP), Input::Woke);
    }
    panic!("it never ends");
}

#[test]
fn every_address_has_a_whole_dial_however_many_there_are_and_however_late_they_are_found() {
    for lookup in [0, 1, 20].map(Duration::from_secs) {
        let (dials, end) = call_the_dead(12, NEIGHBOURS, lookup);
        let whole = dials.iter().filter(|&&(at, _)| at + DIAL_TIME <= end).map(|dial| dial.1);
        assert_eq!(BTreeSet::from_iter(whole).len(), 2 * 12 + usize::from(NEIGHBOURS));
    }
}

#[test]
fn an_origin_that_is_down_has_two_whole_dials() {
    let (dials, end) = call_the_dead(1, 0, Duration::ZERO);
    for origin in [address(0, 0), address(1, 0)] {
        let whole = dials.iter().filter(|&&(at, to)| to == origin && at + DIAL_TIME <= end);
        assert_eq!(whole.count(), 2, "{dials:?}");
    }
    assert!(end <= 2 * DIAL_TIME + Duration::from_millis(400), "{end:?}");
}

#[test]
fn needless_dials_do_not_hold_up_the_end() {
    let needed = Duration::from_millis(230) * (4 * 12 + u32::from(NEIGHBOURS)) + 2 * DIAL_TIME;
    assert!(call_the_dead(12, NEIGHBOURS, Duration::ZERO).1 <= needed);
}

/// The player does not know its line's speed, and a dial to a dead address takes 7,200 bytes.
#[test]
fn dials_to_the_dead_do_not_crowd_each_other_off_a_slow_line() {
    for pair in call_the_dead(12, NEIGHBOURS, Duration::ZERO).0.windows(2) {
        assert!(8 * 7_200 * 1000 <= 256_000 * (pair[1].0 - pair[0].0).as_millis(), "{pair:?}");
    }
}

#[test]
fn no_address_of_an_origin_waits_behind_a_neighbour() {
    let dials = call_the_dead(12, NEIGHBOURS, Duration::ZERO).0;
    assert!(dials[..24].iter().all(|dial| dial.1 < address(NEIGHBOURS_NET, 0)), "{dials:?}");
}
