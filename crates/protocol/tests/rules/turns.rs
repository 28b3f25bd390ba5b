//! Every holder gets its turn, however good the others look and however their turns end.

use std::ops::Range;
use std::time::Duration;

use patchswarm_protocol::wire::{Message, Request};
use patchswarm_protocol::{Input, Role, Time};

use crate::paced::*;
use crate::rig::{Flaw, INTERVAL, Launch, Name, Rig};
use crate::{ATTACKER, HONEST};

const COLLUDERS: [Name; 2] = [ATTACKER, 5];

fn link_colluder(rig: &mut Rig, name: Name) {
    rig.link_holder(name);
    say_serving(rig, name, true);
}

/// The colluders seem quicker than the honest holder, and one of them `drops` what it owes in each `period`.
fn download_among_colluders(period: Duration, drops: impl Fn(&mut Rig, Name)) -> Option<Duration> {
    let mut rig = player(4, true);
    let mut honest = Holder::link(&mut rig, HONEST, millis(50), millis(80));
    COLLUDERS.into_iter().for_each(|name| link_colluder(&mut rig, name));
    let mut turns = COLLUDERS.into_iter().cycle();
    run(&mut rig, seconds(60), |rig| {
        honest.step(rig);
        if is_time_for(rig, period) {
            drops(rig, turns.next().unwrap());
        }
    })
}

#[test]
fn colluders_cannot_pass_the_last_blocks_to_each_other_by_ceasing_to_serve() {
    let took = download_among_colluders(millis(50), |rig, name| {
        let owed = rig.requests(name);
        say_serving(rig, name, false);
        for Request { generation, blocks, .. } in owed {
            rig.say(name, Message::Shortfall { generation, blocks });
        }
        say_serving(rig, name, true);
    });
    assert!(took.is_some_and(|took| took < seconds(14)), "{took:?}");
}

/// That earns no demerit, since an honest holder whose copy has rotted does the same.
#[test]
fn colluders_cannot_pass_the_last_blocks_to_each_other_by_retracting_generations() {
    let took = download_among_colluders(millis(50), |rig, name| {
        for Request { generation, blocks, .. } in rig.requests(name) {
            rig.say(name, Message::Have(vec![(generation, 0)]));
            rig.say(name, Message::Shortfall { generation, blocks });
            rig.say(name, Message::Have(vec![(generation, 32)]));
        }
        assert!(rig.link_to(name).is_some());
    });
    assert!(took.is_some_and(|took| took < seconds(14)), "{took:?}");
}

#[test]
fn colluders_cannot_pass_the_last_blocks_to_each_other_by_calling_again() {
    let took = download_among_colluders(millis(50), |rig, name| {
        rig.hang_up(name);
        link_colluder(rig, name);
    });
    assert!(took.is_some_and(|took| took < seconds(14)), "{took:?}");
}

#[test]
fn misses_of_neighbours_that_have_delivered_start_no_turns() {
    let (mut rig, partial_holders) = (player(1, true), 10..34);
    for name in partial_holders.clone() {
        rig.link(name);
        rig.say(name, Message::Have(vec![(0, 31)]));
        say_serving(&mut rig, name, true);
        let mut owed = rig.requests(name);
        let block = rig.mix(name, 0, Flaw::None);
        rig.say(name, Message::Block(block));
        owed[0].blocks -= 1;
        while !owed.is_empty() {
            for Request { generation, blocks, .. } in owed.into_iter().filter(|it| it.blocks > 0) {
                rig.say(name, Message::Shortfall { generation, blocks });
            }
            owed = rig.requests(name);
        }
        say_serving(&mut rig, name, false);
    }
    partial_holders.for_each(|name| rig.hang_up(name));
    let slow = Holder::link(&mut rig, ATTACKER, seconds(4), millis(80));
    let mut holders = [slow, Holder::link(&mut rig, HONEST, millis(50), millis(80))];
    let took = run(&mut rig, seconds(60), |rig| holders.iter_mut().for_each(|it| it.step(rig)));
    assert!(took.is_some_and(|took| took < seconds(4)), "{took:?}");
}

#[test]
fn colluders_cannot_sit_on_requests_for_ever_by_making_our_downlink_seem_full() {
    let mut rig = player(4, true);
    rig.give(Input::DownlinkFull);
    let link = |name| Holder::link(&mut rig, name, seconds(10_000), millis(20));
    let mut holders = Vec::from_iter((10..18).map(link));
    holders.push(Holder::link(&mut rig, HONEST, millis(50), millis(80)));
    let took = run(&mut rig, seconds(300), |rig| {
        rig.give(Input::DownlinkFull);
        holders.iter_mut().for_each(|holder| holder.step(rig));
    });
    assert!(took.is_some(), "{} blocks came", received(&rig));
}

/// With no keys, each polluter sends a whole generation of bad blocks, slowly enough to outlast
/// the other's ban.
fn refetch_among_polluters(rig: Rig, honest_block_time: Duration) -> Option<Duration> {
    refetch_despite(rig, honest_block_time, |_| {})
}

fn refetch_despite(
    mut rig: Rig,
    honest_block_time: Duration,
    mut meddle: impl FnMut(&mut Rig),
) -> Option<Duration> {
    let mut polluters = COLLUDERS.map(|name| Holder::link(&mut rig, name, STEP, Duration::ZERO));
    let mut honest = Holder::link(&mut rig, HONEST, honest_block_time, millis(80));
    let start = rig.now.monotonic;
    while rig.node.progress().verified_bytes == 0 {
        if rig.now.monotonic - start > seconds(1200) {
            return None;
        }
        rig.idle(STEP);
        rig.sent.retain(|(_, it)| matches!(it, Message::Request(_) | Message::Cancel));
        for polluter in &mut polluters {
            let is_nearly_done = rig.node.importable().any(|(_, held)| held >= 28);
            let is_quick = is_nearly_done || received(&rig) < 32;
            (polluter.flaw, polluter.block_time) =
                (Flaw::Bit(0), if is_quick { STEP } else { millis(900) });
            polluter.step(&mut rig);
        }
        honest.step(&mut rig);
        meddle(&mut rig);
    }
    assert!(COLLUDERS.iter().all(|&name| rig.has_expelled(name)));
    Some(rig.now.monotonic - start)
}

#[test]
fn two_polluters_cannot_take_turns_at_a_failed_generation_for_ever() {
    let took = refetch_among_polluters(player(1, false), millis(200));
    assert!(took.is_some_and(|took| took < seconds(100)), "{took:?}");
}

#[test]
fn a_holder_that_takes_many_intervals_for_a_block_still_gets_a_whole_turn() {
    assert!(refetch_among_polluters(player(1, false), seconds(7)).is_some());
}

/// Sixteen callers with fresh tickets come in each `period`, and take the places that are idlest.
fn refetch_among_callers(period: Duration) -> Option<Duration> {
    let (mut callers, mut was_pushed_out) = (100.., false);
    let took = refetch_despite(player(1, false), millis(200), |rig| {
        if is_time_for(rig, period) {
            callers.by_ref().take(16).for_each(|name| _ = rig.link(name));
            was_pushed_out |= rig.link_to(HONEST).is_none();
            assert_eq!(rig.fault_of(HONEST), None);
        }
    });
    assert!(took.is_some() || was_pushed_out);
    took
}

#[test]
fn callers_cannot_push_out_a_holder_that_waits_for_its_turn() {
    let finishes = [3, 4].into_iter().all(|it| refetch_among_callers(INTERVAL * it).is_some());
    assert!(finishes, "callers push out a holder that waits for its turn");
}

#[test]
fn two_polluters_cannot_keep_an_origin_from_mending_its_copy() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(HONEST);
    rig.disk.rot(100);
    rig.download(HONEST, 0);
    rig.hang_up(HONEST);
    let took = refetch_among_polluters(rig, millis(200));
    assert!(took.is_some_and(|took| took < seconds(100)), "{took:?}");
}

/// Hogs call, serve a few blocks to earn credit, sit on the requests that this brings, and call again
/// before they would be banned: with a fresh ticket, if they have `many_tickets`.
fn download_beside_hogs(count: Name, bait: usize, many_tickets: bool) -> Option<Duration> {
    let mut rig = player(200, true);
    let mut honest = Holder::link(&mut rig, HONEST, millis(20), millis(80));
    let mut hogs = Vec::from_iter((10..10 + count).map(|name| (name, 0, Time::ZERO)));
    run(&mut rig, seconds(1000), |rig| {
        honest.step(rig);
        for (name, served, calls_at) in &mut hogs {
            if rig.now.monotonic >= *calls_at {
                rig.hang_up(*name);
                let pause = millis(24_000 + 100 * u64::from(10 + (*name - 10) % count));
                *name += if many_tickets { count } else { 0 };
                rig.link_holder(*name);
                rig.link_to(*name)
                    .into_iter()
                    .for_each(|link| rig.give(Input::RoundTrip(link, seconds(2))));
                (*served, *calls_at) = (0, rig.now.monotonic + pause);
            }
            if is_time_for(rig, INTERVAL / 2) {
                say_serving(rig, *name, true);
            }
            if *served < bait
                && rig.sent.iter().any(|(to, it)| to == name && matches!(it, Message::Request(_)))
            {
                *served += rig.upload(*name, 1, Flaw::None);
            }
        }
    })
}

#[test]
fn neighbours_that_sit_on_requests_do_not_take_the_room_for_all() {
    let alone = download_beside_hogs(0, 0, false).unwrap();
    let beside = [(3, 64), (16, 8)].map(|(count, bait)| download_beside_hogs(count, bait, false));
    assert!(
        beside.iter().all(|took| took.is_some_and(|took| took < alone * 2)),
        "{alone:?}, {beside:?}"
    );
}

#[test]
fn many_fresh_tickets_or_a_larger_bait_take_no_more_of_the_room() {
    let alone = download_beside_hogs(0, 0, true).unwrap();
    let beside = [(16, 8), (2, 128)].map(|(count, bait)| download_beside_hogs(count, bait, true));
    assert!(beside.iter().all(|took| took.is_some_and(|took| took < alone)), "{beside:?}");
}

#[test]
fn fresh_tickets_that_sit_on_requests_do_not_take_the_room_for_all() {
    let [alone, beside] = [0, 3].map(|count| download_beside_hogs(count, 64, true).unwrap());
    assert!(beside < alone * 2, "fresh tickets take the room for requests: {alone:?}, {beside:?}");
}

/// The turns begin when three blocks are missing, and the `waiting` have not been asked yet. The
/// other has just delivered all the rest.
fn at_the_last_blocks(deliverer: Name, waiting: Range<Name>) -> Rig {
    let mut rig = player(1, true);
    waiting.clone().for_each(|name| rig.link_holder(name));
    link_colluder(&mut rig, 5);
    rig.idle(STEP);
    rig.link_holder(deliverer);
    rig.upload_all(deliverer, Flaw::None);
    for _ in 0..12 {
        rig.hang_up(5);
        link_colluder(&mut rig, 5);
    }
    waiting.chain([deliverer]).for_each(|name| say_serving(&mut rig, name, true));
    rig.hang_up(5);
    rig
}

/// It sends what it is asked for, and the others only show that they are alive.
fn last_blocks_from(rig: &mut Rig, name: Name, others: Range<Name>) -> Option<Duration> {
    run(rig, seconds(60), |rig| {
        for Request { generation, blocks, .. } in rig.requests(name) {
            for _ in 0..blocks {
                let block = rig.mix(name, generation, Flaw::None);
                rig.say(name, Message::Block(block));
            }
        }
        others.clone().chain([name]).for_each(|name| say_serving(rig, name, true));
    })
}

#[test]
fn the_last_blocks_do_not_wait_out_backlogged_holders_beside_one_that_delivers() {
    let took = last_blocks_from(&mut at_the_last_blocks(HONEST, 10..16), HONEST, 10..16);
    assert!(took.is_some_and(|took| took < seconds(5)), "{took:?}");
}

/// A colluder holds the blocks until it could be asked again.
#[test]
fn one_that_has_delivered_goes_ahead_of_the_turns_only_until_it_fails() {
    for stalls in [false, true] {
        let mut rig = at_the_last_blocks(ATTACKER, 10..11);
        let owed = rig.requests(ATTACKER);
        assert!(!owed.is_empty());
        [10, ATTACKER].into_iter().for_each(|name| say_serving(&mut rig, name, false));
        rig.wait(if stalls { seconds(6) } else { STEP });
        for Request { generation, blocks, .. } in owed {
            rig.say(ATTACKER, Message::Shortfall { generation, blocks });
        }
        link_colluder(&mut rig, 5);
        rig.wait(seconds(3));
        [10, ATTACKER].into_iter().for_each(|name| say_serving(&mut rig, name, true));
        rig.hang_up(5);
        assert!(rig.requests(ATTACKER).is_empty() && !rig.requests(10).is_empty(), "{stalls}");
    }
}
