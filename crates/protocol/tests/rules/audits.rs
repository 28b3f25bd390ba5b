//! Blocks that no key judges are put to holders, whose word leads to a proof or to nothing.

use std::time::Duration;

use patchswarm_protocol::wire::{Lane, Message};
use patchswarm_protocol::{Event, Fault, Role, Unjudged};
use patchswarm_trust::{Audit, Blend, Quote, Review};

use crate::pairs::{holder, pump};
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

pub(crate) const INJECTOR: Name = 50;

/// One generation, in blocks of four chunks.
pub(crate) fn launch() -> Launch {
    Launch::new(128 << 10, 4 << 10, false)
}

pub(crate) fn player(launch: &Launch) -> Rig {
    let mut rig = Rig::new(launch, Role::Player);
    rig.referee.guilty.insert(id(INJECTOR));
    rig
}

/// It has two good blocks of one signer, and a good and a bad one of the injector's.
pub(crate) fn victim(launch: &Launch) -> Rig {
    let mut rig = player(launch);
    for (name, last) in [(TAKER, Flaw::None), (INJECTOR, Flaw::Bit(2500))] {
        rig.link_holder(name);
        assert_eq!(rig.upload(name, 1, Flaw::None) + rig.upload(name, 1, last), 2);
        rig.hang_up(name);
    }
    rig
}

pub(crate) fn audits(rig: &mut Rig, name: Name) -> Vec<Audit> {
    rig.take(name, |message| match message {
        Message::Audit { audit, .. } => Some(Audit::clone(audit)),
        _ => None,
    })
}

pub(crate) fn answer(rig: &mut Rig, name: Name, audit: &Audit, review: Review) {
    rig.say(
        name,
        Message::Review { audit: audit.id(&rig.launch.manifest), review: Box::new(review) },
    );
}

/// Each in the `row` knows the next as [`HONEST`]. Tenths of an interval until the first has expelled
/// the injector, while `others` plays its other neighbours.
pub(crate) fn tenths_to_expel(row: &mut [Rig], mut others: impl FnMut(&mut [Rig])) -> Option<u32> {
    (0..100).find(|_| {
        others(row);
        for at in (1..row.len()).cycle().take(row.len() * row.len() * 4) {
            let [near, far] = row.get_disjoint_mut([at - 1, at]).unwrap();
            pump((near, HONEST), (far, TAKER));
        }
        row.iter_mut().for_each(|rig| rig.wait(INTERVAL / 10));
        row[0].has_expelled(INJECTOR)
    })
}

pub(crate) fn beside_a_holder(mut victim: Rig) -> [Rig; 2] {
    victim.link_holder(HONEST);
    let holder = holder(&victim.launch, INJECTOR..INJECTOR + 1);
    [victim, holder]
}

#[test]
fn with_no_origin_a_polluter_beside_a_holder_is_expelled_within_an_interval() {
    let mut row = beside_a_holder(victim(&launch()));
    assert!(tenths_to_expel(&mut row, |_| {}).is_some_and(|it| it < 10));
    assert_eq!(row[0].node.progress().expelled, 1);
}

/// Tenths of an interval to expel it, with so many players between the victim and a holder.
fn tenths_behind(players: usize) -> Option<u32> {
    let launch = launch();
    let mut row = vec![victim(&launch)];
    row.extend((0..players).map(|_| player(&launch)));
    row.iter_mut().for_each(|rig| assert!(rig.link(HONEST)));
    row[1..].iter_mut().for_each(|rig| assert!(rig.link(TAKER)));
    row[players].say(HONEST, Message::HaveAll);
    row.push(holder(&launch, INJECTOR..INJECTOR + 1));
    tenths_to_expel(&mut row, |_| {})
}

#[test]
fn so_is_one_whose_holder_lies_behind_three_players_without_the_generation() {
    assert!(tenths_behind(3).is_some_and(|it| it < 10));
}

#[test]
fn so_is_one_whose_holder_lies_behind_nine_or_two_dozen() {
    let took = [8, 9, 24].map(tenths_behind);
    assert!(took.iter().all(|it| it.is_some_and(|it| it < 20)), "{took:?}");
}

/// See journal/bugs/a-holder-can-be-too-many-hops-away.md.
#[test]
#[should_panic(expected = "known issue: the audit ran out of hops")]
fn an_audit_reaches_the_end_of_a_line_of_any_length() {
    let (launch, mut message) = (launch(), Some(false_audit(&launch(), 0)));
    let mut rig = player(&launch);
    for _ in 0..1000 {
        rig.restart();
        assert!(rig.link(TAKER) && rig.link(HONEST));
        rig.say(TAKER, message.expect("known issue: the audit ran out of hops"));
        message =
            rig.take(HONEST, |it| matches!(it, Message::Audit { .. }).then(|| it.clone())).pop();
    }
}

/// Nothing tells its block from a good one. See journal/bugs/no-key-and-no-holder.md.
#[test]
#[should_panic(expected = "known issue: with neither a key nor a holder in reach")]
fn so_is_one_with_no_holder_in_reach() {
    let mut row = [victim(&launch()), player(&launch())];
    assert!(row[0].link(HONEST) && row[1].link(TAKER));
    let took = tenths_to_expel(&mut row, |_| {});
    assert!(took.is_some(), "known issue: with neither a key nor a holder in reach, it stays");
}

/// On a slow line a whole block takes too long, and here it never arrives.
#[test]
fn a_failed_block_convicts_through_a_forwarder_without_being_sent() {
    let mut witness = keyed_player(1);
    witness.link_holder(INJECTOR);
    assert_eq!(witness.upload(INJECTOR, 1, witness.forgery()), 1);
    witness.key_round(ORIGIN);
    witness.link(HONEST);
    let launch = witness.launch.clone();
    let [mut forwarder, mut holder] = beside_a_holder(player(&launch));
    forwarder.link(TAKER);
    for _ in 0..3 {
        witness.wait(INTERVAL / 10);
        witness.sent.retain(|(_, it)| matches!(it, Message::Audit { .. }));
        for _ in 0..3 {
            pump((&mut witness, HONEST), (&mut forwarder, TAKER));
            pump((&mut forwarder, HONEST), (&mut holder, TAKER));
        }
    }
    assert!(witness.has_expelled(INJECTOR));
}

#[test]
fn a_polluter_is_expelled_in_time_when_keys_stop_or_come_without_their_pages() {
    for keys_come in [false, true] {
        let mut victim = keyed_player(1);
        victim.link_holder(INJECTOR);
        assert_eq!(victim.upload(INJECTOR, 1, victim.forgery()), 1);
        let mut tenth = 0;
        let took = tenths_to_expel(&mut beside_a_holder(victim), |row| {
            tenth += 1;
            if keys_come {
                row[0].stamp_seals(ORIGIN).into_iter().for_each(|it| row[0].say(ORIGIN, it));
                let key = (tenth % 10 == 0).then(|| row[0].disclose());
                key.into_iter().for_each(|it| row[0].say(ORIGIN, it));
            }
        });
        assert!(took.is_some_and(|it| it <= 13), "{took:?}");
    }
}

#[test]
fn holders_that_are_silent_or_lie_do_not_keep_a_witness_from_an_honest_one() {
    for lie in [None, Some(Review::Agrees), Some(Review::Chunks(vec![[0; 4]; 4]))] {
        let (mut victim, liars) = (victim(&launch()), 100..120);
        liars.clone().for_each(|name| victim.link_holder(name));
        let took = tenths_to_expel(&mut beside_a_holder(victim), |row| {
            for name in liars.clone() {
                for (audit, lie) in audits(&mut row[0], name).iter().zip(lie.iter().cycle()) {
                    answer(&mut row[0], name, audit, lie.clone());
                }
            }
        });
        assert!(took.is_some_and(|it| it < 10), "{took:?}");
    }
}

#[test]
fn thirty_polluters_that_each_spoil_another_column_are_expelled_together() {
    let (mut victim, polluters) = (player(&launch()), 100..130);
    for name in polluters.clone() {
        victim.link_holder(name);
        assert_eq!(victim.upload(name, 1, Flaw::Bit(usize::from(name - 100) * 128)), 1);
        victim.hang_up(name);
    }
    victim.link_holder(HONEST);
    let mut holder = holder(&launch(), polluters);
    for _ in 0..10 {
        [&mut victim, &mut holder].into_iter().for_each(|rig| rig.wait(INTERVAL / 10));
        pump((&mut victim, HONEST), (&mut holder, TAKER));
    }
    assert_eq!(victim.node.progress().expelled, 30);
}

#[test]
fn no_holders_word_releases_a_block() {
    let mut rig = victim(&launch());
    [ORIGIN, HONEST].into_iter().for_each(|name| rig.link_holder(name));
    rig.wait(INTERVAL);
    for name in [ORIGIN, HONEST] {
        let audit = audits(&mut rig, name).remove(0);
        answer(&mut rig, name, &audit, Review::Agrees);
    }
    rig.wait(INTERVAL * 4);
    rig.link(TAKER);
    assert_eq!(rig.download(TAKER, 0), Some(Vec::new()));
    assert_eq!(rig.node.progress().checked_bytes, 0);
}

#[test]
fn a_true_quote_of_a_good_column_convicts_nobody_and_a_false_one_costs_the_link() {
    for is_true in [true, false] {
        let mut rig = victim(&launch());
        rig.link_holder(ATTACKER);
        rig.wait(INTERVAL * 3 / 5);
        let whole = audits(&mut rig, ATTACKER).remove(0);
        answer(&mut rig, ATTACKER, &whole, Review::Chunks(vec![[0; 4]]));
        let narrowed = audits(&mut rig, ATTACKER).remove(0);
        let mut bytes = rig.launch.generation(0);
        bytes[0] ^= u8::from(!is_true);
        let quote = Quote::new(&rig.launch.manifest, 0, 0, &bytes).unwrap();
        answer(&mut rig, ATTACKER, &narrowed, Review::Column(quote));
        assert_eq!(rig.fault_of(ATTACKER), (!is_true).then_some(Fault::Forgery));
        let progress = rig.node.progress();
        assert_eq!((progress.expelled, progress.unchecked_bytes), (0, 4 * (4 << 10)));
    }
}

#[test]
fn a_block_that_has_rotted_convicts_nobody_and_hides_nobody() {
    let victim = victim(&launch());
    victim.disk.rot(5);
    let mut row = beside_a_holder(victim);
    assert!(tenths_to_expel(&mut row, |_| {}).is_some_and(|it| it < 10));
    assert!(row[0].events.iter().any(|it| matches!(it, Event::Drop { why: Unjudged::Rotted, .. })));
}

#[test]
fn while_keys_come_no_block_is_audited() {
    let mut rig = keyed_player(8);
    [HONEST, TAKER].into_iter().for_each(|name| rig.link_holder(name));
    for _ in 0..6 {
        assert!(rig.upload(HONEST, 8, Flaw::None) > 0);
        rig.key_round(ORIGIN);
    }
    assert!(!rig.sent.iter().any(|(_, it)| matches!(it, Message::Audit { .. })));
}

/// One that no true generation agrees with.
pub(crate) fn false_audit(launch: &Launch, number: u64) -> Message {
    let mut blend = Blend::new(&launch.manifest, 0, None).unwrap();
    blend.add(&Default::default(), &vec![1; blend.range().len()], [1, 1]);
    let audit = Box::new(blend.audit(number.to_le_bytes()).0);
    Message::Audit { audit, hops_left: u8::MAX }
}

/// Twenty neighbours send so many each in a second. The workers end a job after every `per_job` of those.
/// Returns how many messages that brings about.
pub(crate) fn flood(rig: &mut Rig, each: u64, per_job: usize) -> usize {
    (100..120).for_each(|name| assert!(rig.link(name)));
    let mut worked = 0;
    rig.holds_jobs = true;
    for number in 0..each * 20 {
        rig.say(100 + (number % 20) as Name, false_audit(&launch(), number));
        rig.idle(Duration::from_secs(1) / (each * 20) as u32);
        worked += usize::from(!rig.jobs.is_empty());
        if worked == per_job {
            worked = 0;
            rig.finish_job(0);
        }
    }
    rig.holds_jobs = false;
    rig.finish_jobs();
    let is_ours = |it: &Message| matches!(it, Message::Audit { .. } | Message::Review { .. });
    rig.sent.iter().filter(|(_, it)| is_ours(it)).count()
}

#[test]
fn a_flood_of_audits_costs_a_holder_a_bounded_number_of_reads_and_shuts_nobody_out() {
    let mut rig = Rig::with_block_cost(&launch(), Role::Seeder, 256 << 10);
    rig.link(TAKER);
    let answered = flood(&mut rig, 50, 3);
    assert!((32..=100).contains(&answered), "{answered} reads of 8 MiB in a second");
    rig.say(TAKER, false_audit(&launch(), u64::MAX));
    rig.idle(INTERVAL / 5);
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Review { .. }).then_some(())).len(), 1);
}

#[test]
fn a_forwarder_passes_on_little_of_a_flood_and_has_room_for_another_neighbour() {
    let mut rig = player(&launch());
    rig.link_holder(ORIGIN);
    rig.link(TAKER);
    let passed_on = flood(&mut rig, 50, 3);
    assert!((32..=160).contains(&passed_on), "{passed_on} were passed on in a second");
    rig.sent.clear();
    rig.say(TAKER, false_audit(&launch(), u64::MAX));
    assert_eq!(audits(&mut rig, ORIGIN).len(), 1);
}

/// Blocks are audited when their tag pages are late.
#[test]
fn no_review_waits_in_the_lane_of_the_tag_pages() {
    let quote = Quote::new(&launch().manifest, 0, 0, &launch().generation(0)).unwrap();
    for review in [Review::Agrees, Review::Chunks(vec![[0; 4]]), Review::Column(quote)] {
        let message = Message::Review { audit: [0; 16], review: Box::new(review) };
        assert_eq!(message.lane(), Lane::Control);
    }
}
