//! Standing requests: what they cost the sender, and in what order they are served.

use patchswarm_protocol::wire::{Message, Request, Status};
use patchswarm_protocol::{Event, Fault, Input, Role};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const TAKERS: std::ops::Range<Name> = 10..30;

fn seeder_with_takers() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(20), Role::Seeder);
    TAKERS.for_each(|name| assert!(rig.link(name)));
    rig
}

#[test]
fn a_slow_uplink_has_only_the_next_blocks_mixed_however_many_are_asked_for() {
    let mut rig = seeder_with_takers();
    TAKERS.for_each(|name| (0..8).for_each(|_| rig.ask(name, 32)));
    for _ in 0..100 {
        assert!(rig.let_one_leave(|_| true).is_some());
        // Three each, and more only for those who have just taken some.
        assert!(TAKERS.map(|name| rig.waiting_for(name)).sum::<usize>() <= 3 * TAKERS.len() + 12);
    }
}

#[test]
fn a_slow_taker_earns_batches_of_eight_and_loses_them_by_cancelling() {
    let mut rig = seeder_with_takers();
    let most_waiting = |rig: &mut Rig, blocks| {
        (0..4).for_each(|_| rig.ask(TAKERS.start, 32));
        let take_one = |_| {
            rig.wait(INTERVAL / 2);
            assert!(rig.let_one_leave(|_| true).is_some());
            rig.waiting_for(TAKERS.start)
        };
        (0..blocks).map(take_one).max()
    };
    assert_eq!(most_waiting(&mut rig, 7), Some(3));
    assert_eq!(most_waiting(&mut rig, 20), Some(9));
    rig.say(TAKERS.start, Message::Cancel);
    rig.wait(INTERVAL);
    assert_eq!(most_waiting(&mut rig, 7), Some(3));
}

#[test]
fn a_fast_taker_that_has_filled_its_memory_is_still_mixed_for_in_batches() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(20), Role::Seeder, 256 << 10);
    rig.link(HONEST);
    (0..40).for_each(|_| rig.ask(HONEST, 32));
    // No time passes, so it has taken ever more of late.
    (0..1000).for_each(|_| rig.give(Input::BlockLeft(rig.link_to(HONEST).unwrap())));
    let mixes = rig.events.iter().filter(|event| matches!(event, Event::Send { .. })).count();
    let blocks = rig.sent.iter().filter(|(_, it)| matches!(it, Message::Block(_))).count();
    // That is all of its allowance.
    assert!(blocks == 768 && mixes < 100, "{blocks} blocks in {mixes} mixes");
}

#[test]
fn takers_that_do_not_read_keep_nobody_waiting() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(20), Role::Seeder, 8 << 20);
    for name in TAKERS {
        rig.link(name);
        rig.ask(name, 32);
    }
    rig.link(HONEST);
    assert_eq!(rig.serve(&[HONEST], 60).len(), 60);
}

#[test]
fn two_thousand_takers_that_do_not_read_pin_one_block_each_beside_the_common_budget() {
    const BLOCKS_IN_BUDGET: usize = 128 * 4;
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Seeder, 256 << 10);
    rig.give(Input::Places(2001));
    for name in 10..2010 {
        assert!(rig.link(name));
        rig.ask(name, 32);
        rig.sent.retain(|(_, message)| matches!(message, Message::Block(_)));
    }
    assert!((2000..=2000 + BLOCKS_IN_BUDGET).contains(&rig.sent.len()), "{}", rig.sent.len());
    assert!(rig.link(HONEST));
    assert_eq!(rig.serve(&[HONEST], 5).len(), 5);
    (3000..3010).for_each(|name| _ = rig.link(name));
    assert_eq!(rig.node.progress().links, 2001);
}

#[test]
fn a_wide_line_has_twice_the_common_budget_and_no_more() {
    let served_after = |taken: u8| {
        let mut rig = Rig::with_block_cost(&Launch::of_generations(10), Role::Seeder, 8 << 20);
        rig.link(HONEST);
        for _ in 0..taken {
            rig.ask(HONEST, 1);
            rig.give(Input::BlockLeft(rig.link_to(HONEST).unwrap()));
        }
        rig.give(Input::ReadyLinks(1_000));
        for name in 10..60 {
            assert!(rig.link(name));
            rig.ask(name, 1);
        }
        (10..60).filter(|&name| rig.waiting_for(name) > 0).count()
    };
    // No time passes, so these count as a quarter of a second's.
    let [narrow, wide, widest] = [10, 61, 200].map(served_after);
    assert!(
        narrow <= 16 && narrow < wide && wide < widest && widest <= 32,
        "{narrow} {wide} {widest}"
    );
}

#[test]
fn a_crowd_waits_for_memory_only_while_the_uplink_has_enough_to_send() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Seeder, 8 << 20);
    rig.give(Input::ReadyLinks(100));
    for name in 10..110 {
        rig.link(name);
        rig.ask(name, 8);
    }
    let served = |rig: &Rig| (10..110).filter(|&name| rig.waiting_for(name) > 0).count();
    assert!((1..=16).contains(&served(&rig)), "128 MiB hold 16 of these blocks");
    rig.give(Input::ReadyLinks(0));
    assert_eq!(served(&rig), 100);
}

#[test]
fn nothing_is_mixed_while_the_transport_has_no_room_even_if_the_uplink_idles() {
    let mut rig = seeder_with_takers();
    rig.give(Input::SendRoom(0));
    TAKERS.for_each(|name| rig.ask(name, 8));
    let served = |rig: &Rig| TAKERS.filter(|&name| rig.waiting_for(name) > 0).count();
    assert_eq!(served(&rig), 0);
    rig.give(Input::SendRoom(100));
    assert_eq!(served(&rig), TAKERS.len());
}

#[test]
fn a_player_whose_memory_is_full_mixes_whole_batches_unless_its_uplink_would_idle() {
    let mut rig = crate::paced::player(1, true);
    rig.link_holder(HONEST);
    rig.upload_all(HONEST, Flaw::None);
    rig.give(Input::ReadyLinks(TAKERS.len()));
    let takers = Vec::from_iter(TAKERS.filter(|&name| rig.link(name)));
    takers.iter().for_each(|&name| (0..40).for_each(|_| rig.ask(name, 8)));
    let mixes = |rig: &Rig| rig.events.iter().filter(|it| matches!(it, Event::Send { .. })).count();
    let serve = |rig: &mut Rig, blocks| {
        for _ in 0..blocks {
            assert!(rig.let_one_leave(|_| true).is_some());
        }
        mixes(rig)
    };
    let (before, after) = (serve(&mut rig, 400), serve(&mut rig, 400));
    assert!(after - before <= 400 / 7, "{} mixes", after - before);

    rig.give(Input::ReadyLinks(0));
    assert!(takers.iter().all(|&name| rig.link_to(name).is_none() || rig.waiting_for(name) > 0));
}

#[test]
fn a_cancellation_settles_every_block_and_cannot_keep_us_mixing() {
    let mut rig = seeder_with_takers();
    rig.link(ATTACKER);
    let mut mixed = 0;
    for _ in 0..20 {
        rig.ask(ATTACKER, 32);
        mixed += rig.waiting_for(ATTACKER);
        rig.say(ATTACKER, Message::Cancel);
        let refused = rig.take(ATTACKER, |message| match *message {
            Message::Shortfall { blocks, .. } => Some(blocks),
            _ => None,
        });
        assert_eq!((refused.iter().sum::<u8>(), rig.waiting_for(ATTACKER)), (32, 0));
        rig.wait(INTERVAL / 20);
    }
    assert!(mixed <= 6, "{mixed} blocks were mixed in an interval");
}

#[test]
fn blocks_that_are_cancelled_while_the_workers_mix_them_are_refused_and_not_sent() {
    let mut rig = seeder_with_takers();
    rig.holds_jobs = true;
    rig.ask(TAKERS.start, 8);
    rig.say(TAKERS.start, Message::Cancel);
    rig.finish_jobs();
    let refused = rig.take(TAKERS.start, |message| match *message {
        Message::Shortfall { blocks, .. } => Some(blocks),
        _ => None,
    });
    assert_eq!((refused.iter().sum::<u8>(), rig.waiting_for(TAKERS.start)), (8, 0));
}

#[test]
fn too_many_standing_requests_cost_the_link() {
    let mut rig = seeder_with_takers();
    rig.link(ATTACKER);
    (0..300).for_each(|_| rig.ask(ATTACKER, 32));
    assert_eq!(rig.link_to(ATTACKER), None);
}

#[test]
fn only_senders_that_are_asked_hear_of_the_wait_between_statuses() {
    let mut rig = keyed_player(20);
    rig.link(TAKER);
    rig.link_holder(HONEST);
    for _ in 0..4 {
        // Delivers all that it owes, and is asked again.
        while rig.sent.iter().any(|(_, it)| matches!(it, Message::Request(_))) {
            rig.upload(HONEST, 32, Flaw::None);
        }
        assert!(rig.upload(HONEST, 1, Flaw::None) > 0);
        rig.wait(INTERVAL / 2);
    }
    let is_wait = |message: &Message| matches!(message, Message::ExpectedWait(_)).then_some(());
    assert_eq!((rig.take(HONEST, is_wait).len(), rig.take(TAKER, is_wait).len()), (4, 0));
}

#[test]
fn requests_that_stand_at_busy_neighbours_leave_a_full_downlink_room_to_ask_others() {
    let mut rig = keyed_player(12);
    rig.link_holder(HONEST);
    (0..100).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
    // Recent deliveries would make room too.
    rig.hang_up(HONEST);
    rig.give(Input::DownlinkFull);
    for name in 100..120 {
        rig.link_holder(name);
        assert!(!rig.offer(name, 1).is_empty(), "{name} was not asked");
    }
}

#[test]
fn a_newcomer_states_no_wait_at_a_hundredth_of_the_patch_and_does_at_a_half() {
    let mut rig = keyed_player(100);
    rig.link_holder(HONEST);
    let mut wait_after = |blocks: usize| {
        (0..blocks).for_each(|_| assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1));
        (0..2).for_each(|_| rig.key_round(ORIGIN));
        let stated = rig.take(HONEST, |message| match message {
            Message::ExpectedWait(wait) => Some(*wait),
            Message::Status(status) => Some(status.expected_wait_ms),
            _ => None,
        });
        *stated.last().unwrap()
    };
    assert_eq!(wait_after(32), 0);
    assert!(wait_after(49 * 32) > 0);
}

#[test]
fn a_newcomer_is_served_ahead_of_one_whose_wait_is_the_usual() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    let takers = Vec::from_iter(TAKERS.take(8));
    for &name in &takers {
        rig.link(name);
        rig.say(name, Message::ExpectedWait(if name == TAKERS.start { 0 } else { 60_000 }));
    }
    let served = rig.serve(&takers, 40);
    let had = |name| served.iter().filter(|&&taker| taker == name).count();
    assert!(takers[1..].iter().all(|&other| had(takers[0]) > had(other)), "{served:?}");
}

#[test]
fn requests_that_bring_no_block_and_shortfalls_of_nothing_cost_the_link() {
    let floods = [
        Message::Request(Request { generation: 0, blocks: 1, gaps: Vec::new() }),
        Message::Shortfall { generation: 0, blocks: 0 },
    ];
    for message in floods {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ATTACKER);
        (0..2000).for_each(|_| rig.say(ATTACKER, message.clone()));
        assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Flood), "{message:?}");
    }
}

#[test]
fn a_peer_that_stops_serving_says_so_before_it_refuses() {
    let mut rig = Rig::new(&Launch::of_generations(20), Role::Seeder);
    rig.link(TAKER);
    (0..4).for_each(|_| rig.ask(TAKER, 32));
    rig.take(TAKER, |message| matches!(message, Message::Status(_)).then_some(()));
    rig.give(Input::Allow { download: true, upload: false });
    while rig.let_one_leave(|_| true).is_some() {}
    let serves = rig.take(TAKER, |message| match message {
        Message::Status(status) => Some(Some(status.serving)),
        Message::Shortfall { .. } => Some(None),
        _ => None,
    });
    assert_eq!(serves[..2], [Some(false), None]);
}

#[test]
fn refusals_are_no_fault_in_a_neighbour_that_has_stopped_serving() {
    for (serving, fault) in [(false, None), (true, Some(Fault::Useless))] {
        let mut rig = keyed_player(20);
        rig.link_holder(HONEST);
        for _ in 0..8 {
            rig.say(HONEST, Message::Status(rig.plain_status()));
            rig.wait(INTERVAL * 3 / 4);
            rig.say(HONEST, Message::Status(Status { serving, ..rig.plain_status() }));
            for Request { generation, blocks, .. } in rig.requests(HONEST) {
                rig.say(HONEST, Message::Shortfall { generation, blocks });
            }
        }
        assert_eq!(rig.fault_of(HONEST), fault);
    }
}

/// The workers are behind, so no job finishes.
#[test]
fn calling_again_does_not_queue_mixes_without_limit() {
    let mixes = |tickets: Name| {
        let mut rig = Rig::with_block_cost(&Launch::of_generations(4), Role::Seeder, 256 << 10);
        rig.holds_jobs = true;
        for name in (100..100 + tickets).cycle().take(500) {
            rig.link(name);
            (0..2).for_each(|_| rig.ask(name, 1));
            rig.hang_up(name);
            rig.idle(INTERVAL / 100);
        }
        rig.jobs.len()
    };
    assert!(mixes(1) <= 20, "one ticket has two mixes in each half of an interval");
    assert!(mixes(500) <= 66);
}

#[test]
fn idle_liars_cannot_take_an_honest_share_below_the_least() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(100), Role::Seeder, 256 << 10);
    let liars = [10, 11];
    liars.into_iter().chain([TAKER, ATTACKER]).for_each(|name| assert!(rig.link(name)));
    [TAKER, ATTACKER].into_iter().for_each(|name| rig.ask(name, 2));
    let mut honest = 0;
    for _ in 0..1000 {
        liars.into_iter().for_each(|name| rig.say(name, Message::ExpectedWait(1)));
        rig.say(TAKER, Message::ExpectedWait(3_600_000));
        let name = rig.let_one_leave(|_| true).unwrap();
        honest += usize::from(name == TAKER);
        rig.ask(name, 1);
    }
    assert!(honest >= 1000 / 33, "{honest} blocks of 1,000");
}
