//! Players come to hold every proof, while it is new or they are idle, so that no suspension need lapse.

use std::ops::Range;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::owed_proofs::talk;
use crate::pairs::claim_route;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER};

const CULPRITS: Range<Name> = 100..110;
const PAUSE: Input = Input::Allow { download: false, upload: false };

fn holder() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(TAKER));
    rig.list(ORIGIN, CULPRITS);
    for culprit in CULPRITS {
        let proof = rig.proof_against(culprit);
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    }
    rig
}

/// A player that has been beside a holder of the proofs for so many intervals, and is now cut off.
fn cut_off_after(intervals: u32) -> Rig {
    cut_off_while(intervals, |_| {})
}

fn cut_off_while(intervals: u32, meanwhile: impl Fn(&mut Rig)) -> Rig {
    let (mut rig, mut holder) = (Rig::new(&Launch::of_generations(1), Role::Player), holder());
    rig.referee.guilty.extend(CULPRITS.map(id));
    assert!(rig.link(HONEST));
    for _ in 0..intervals * 4 {
        meanwhile(&mut rig);
        holder.wait(INTERVAL / 4);
        talk(&mut rig, &mut holder);
        rig.wait(INTERVAL / 4);
    }
    rig.hang_up(HONEST);
    assert_eq!(rig.node.progress().expelled as usize, CULPRITS.len());
    rig
}

fn lets_a_culprit_in_again(mut rig: Rig) -> bool {
    assert!(CULPRITS.into_iter().all(|culprit| !rig.link(culprit)));
    rig.wait(INTERVAL * 20);
    CULPRITS.into_iter().any(|culprit| rig.link(culprit))
}

fn proofs_sent(rig: &mut Rig, name: Name) -> usize {
    let is_proof = |it: &Message| matches!(it, Message::Proof(_) | Message::UrgentProof(_));
    rig.take(name, |it| is_proof(it).then_some(())).len()
}

#[test]
fn a_partition_lets_no_culprit_back_in_once_a_player_has_had_time_to_collect() {
    assert!(!lets_a_culprit_in_again(cut_off_after(30)));
}

#[test]
fn a_partition_straight_after_the_log_entry_lets_no_culprit_back_in() {
    assert!(!lets_a_culprit_in_again(cut_off_after(1)));
}

#[test]
fn nor_does_one_while_the_line_is_full_of_blocks() {
    let rig = cut_off_while(1, |rig| rig.give(Input::DownlinkFull));
    assert!(!lets_a_culprit_in_again(rig));
}

#[test]
fn nor_does_one_while_the_player_is_paused() {
    let rig = cut_off_while(1, |rig| rig.give(PAUSE));
    assert!(!lets_a_culprit_in_again(rig));
}

fn wishes(rig: &mut Rig, name: Name) -> usize {
    rig.take(name, |it| if let Message::CollectProofs(it) = it { Some(it.len()) } else { None })
        .iter()
        .sum()
}

#[test]
fn a_new_proof_is_asked_of_an_origin_first_and_soon_of_others() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    (10..30).chain([ORIGIN]).for_each(|name| assert!(rig.link(name)));
    rig.list(ORIGIN, [100]);
    assert_eq!(wishes(&mut rig, ORIGIN), 1);
    rig.wait(INTERVAL * 2 / 5);
    assert_eq!((10..30).map(|name| wishes(&mut rig, name)).sum::<usize>(), 1);
}

/// The others can have the proof only through us.
/// Whom a player asks for one proof, in order, under each of several seeds. `routed` claim routes.
fn asked_in_turn(routed: &[Name], tenths: u32) -> Vec<Vec<Name>> {
    let ask = |restarts| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        (0..restarts).for_each(|_| rig.restart());
        (10..30).chain([HONEST]).for_each(|name| assert!(rig.link(name)));
        routed.iter().for_each(|&name| claim_route(&mut rig, name, 1));
        rig.list(HONEST, [100]);
        let mut asked = Vec::new();
        for _ in 0..tenths {
            asked.extend((10..30).chain([HONEST]).filter(|&name| wishes(&mut rig, name) > 0));
            rig.wait(INTERVAL / 10);
        }
        asked
    };
    (0..8).map(ask).collect()
}

/// The first two go to anyone, and nobody is asked twice in a row.
#[test]
fn with_no_origin_the_third_request_goes_to_a_neighbour_that_is_nearer_to_one() {
    for asked in asked_in_turn(&[HONEST], 20) {
        assert!(asked[1..3].contains(&HONEST), "{asked:?}");
        assert!(asked[3..].iter().any(|&it| it != HONEST), "it may be a colluder: {asked:?}");
    }
}

/// Colluders claim routes as short as its own.
#[test]
fn of_the_nearer_neighbours_the_one_that_brought_the_word_is_asked_first() {
    for asked in asked_in_turn(&Vec::from_iter((10..30).chain([HONEST])), 10) {
        assert!(asked[1..3].contains(&HONEST), "{asked:?}");
    }
}

/// Forty are listed in each of ten intervals, and the origin sends each proof that it is asked for.
fn beside_culprits_without_end() -> Rig {
    beside_culprits_while(|rig| rig.give(Input::DownlinkFull))
}

fn beside_culprits_while(meanwhile: impl Fn(&mut Rig)) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN));
    for first in (100..500).step_by(10) {
        meanwhile(&mut rig);
        rig.list(ORIGIN, first..first + 10);
        let wish = |it: &Message| {
            if let Message::CollectProofs(it) = it { Some(it.clone()) } else { None }
        };
        while let Some(names) = rig.take(ORIGIN, wish).pop() {
            for culprit in (100..500).filter(|&it| names.contains(&id(it))) {
                let proof = rig.proof_against(culprit);
                rig.say(ORIGIN, Message::Proof(Box::new(proof)));
            }
        }
        rig.wait(INTERVAL / 4);
    }
    rig
}

/// It has only the eager ones: 32 at first, and then one in each interval.
#[test]
fn culprits_without_end_take_little_of_a_full_downlink() {
    let rig = beside_culprits_without_end();
    assert!((32..=32 + 10 + 1).contains(&rig.proofs.len()), "{}", rig.proofs.len());
}

/// Most downlinks never fill, since the swarm's uplinks are the narrower.
#[test]
fn nor_do_they_take_more_of_one_that_carries_any_blocks() {
    let rig = beside_culprits_while(|rig| {
        let sender = 600 + rig.node.progress().expelled as Name;
        assert!(rig.link(sender));
        let block = rig.mix(sender, 0, Flaw::None);
        rig.say(sender, Message::Block(block));
    });
    assert!((32..=32 + 10 + 1).contains(&rig.proofs.len()), "{}", rig.proofs.len());
}

/// Its downlink is never full, but its loop stands still for half of the twenty intervals.
#[test]
fn culprits_without_end_take_little_of_a_starved_processor() {
    assert_eq!(beside_culprits_while(|_| {}).proofs.len(), 400);
    let rig = beside_culprits_while(|rig| rig.pause(INTERVAL / 4));
    assert!((32..=32 + 20 + 1).contains(&rig.proofs.len()), "{}", rig.proofs.len());
}

/// It has only the eager ones: 32 at first, and then one in each interval.
#[test]
fn culprits_without_end_take_less_of_a_paused_players() {
    let mut rig = beside_culprits_while(|rig| rig.give(PAUSE));
    assert!((32..=32 + 10 + 1).contains(&rig.proofs.len()), "{}", rig.proofs.len());
    rig.wait(INTERVAL * 4);
    wishes(&mut rig, ORIGIN);
    rig.wait(INTERVAL * 40);
    assert_eq!(wishes(&mut rig, ORIGIN), 0);
}

/// See journal/bugs/a-partition-let-a-culprit-back-in.md.
#[test]
#[should_panic(expected = "known issue: a suspension lapsed")]
fn a_partition_lets_none_of_a_large_crowd_back_in_while_the_line_is_full() {
    let mut rig = beside_culprits_without_end();
    rig.hang_up(ORIGIN);
    assert!((200..210).all(|culprit| !rig.link(culprit)));
    rig.wait(INTERVAL * 20);
    assert!((200..210).all(|culprit| !rig.link(culprit)), "known issue: a suspension lapsed");
}

/// The uplink carries 400 proofs in an interval.
#[test]
fn a_holder_saves_up_for_a_crowd_that_wants_a_new_proof() {
    let mut rig = holder();
    rig.give(Input::UplinkSpeed(10_000_000));
    let sent = [(); 10].map(|()| {
        let sent = (10..30).cycle().take(100).map(|name| {
            assert!(rig.link_to(name).is_some() || rig.link(name));
            rig.say(name, Message::CollectProofs(vec![id(CULPRITS.start)]));
            proofs_sent(&mut rig, name)
        });
        let sent: usize = sent.sum();
        rig.wait(INTERVAL);
        sent
    });
    assert!((40..=60).contains(&sent[0]) && sent[1..].iter().all(|&it| it <= 10), "{sent:?}");
}

/// Its uplink carries 400 proofs in an interval, and an eighth of that is saved up.
#[test]
fn a_source_goes_on_giving_a_crowd_new_proofs() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::UplinkSpeed(10_000_000));
    (10..50).for_each(|name| assert!(rig.link(name)));
    for culprit in CULPRITS {
        rig.inject(culprit);
        for name in 10..50 {
            rig.say(name, Message::CollectProofs(vec![id(culprit)]));
            assert_eq!(proofs_sent(&mut rig, name), 1, "{name} lacks {culprit}");
        }
        rig.wait(INTERVAL);
    }
}

/// The line carries twenty proofs in an interval, and nothing is lost by asking: they come unasked.
/// The culprits must be shut out within two intervals, and the line is cut just after that.
#[test]
#[should_panic(expected = "known issue: a suspension lapsed")]
fn nor_does_one_that_comes_before_the_line_could_carry_the_proofs() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN));
    rig.list(ORIGIN, 60..CULPRITS.end);
    for culprit in 60..CULPRITS.start {
        let proof = rig.proof_against(culprit);
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
        rig.wait(INTERVAL / 20);
    }
    rig.hang_up(ORIGIN);
    assert!(!lets_a_culprit_in_again(rig), "known issue: a suspension lapsed");
}

#[test]
fn a_collector_that_pretends_to_have_each_proof_at_once_gets_few_more() {
    let mut rig = holder();
    for culprit in CULPRITS.cycle().take(100) {
        rig.say(TAKER, Message::CollectProofs(vec![id(culprit)]));
    }
    assert!((2..=17).contains(&proofs_sent(&mut rig, TAKER)));
}

#[test]
fn collectors_together_get_only_a_share_of_a_slow_uplink() {
    let mut rig = holder();
    let mut sent = 0;
    for _ in 0..10 {
        for name in 10..20 {
            assert!(rig.link_to(name).is_some() || rig.link(name));
            rig.say(name, Message::CollectProofs(CULPRITS.map(id).collect()));
            sent += proofs_sent(&mut rig, name);
        }
        rig.wait(INTERVAL);
    }
    assert!((1..=(INTERVAL * 10).as_secs() as usize + 1).contains(&sent), "{sent}");
}

#[test]
fn proofs_that_are_waited_for_use_up_that_share_first() {
    let mut rig = holder();
    rig.say(TAKER, Message::GetProofs(CULPRITS.map(id).collect()));
    assert_eq!(proofs_sent(&mut rig, TAKER), CULPRITS.len());
    rig.say(TAKER, Message::CollectProofs(CULPRITS.map(id).collect()));
    assert_eq!(proofs_sent(&mut rig, TAKER), 0);
}

#[test]
fn a_wish_starts_no_search_and_a_paused_player_collects_nothing_that_is_old() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(ATTACKER));
    rig.give(Input::Allow { download: false, upload: true });
    rig.list(ORIGIN, CULPRITS);
    rig.say(ATTACKER, Message::CollectProofs(CULPRITS.map(id).collect()));
    rig.wait(INTERVAL * 4);
    rig.sent.retain(|(_, it)| !matches!(it, Message::CollectProofs(_)));
    rig.say(ATTACKER, Message::CollectProofs(CULPRITS.map(id).collect()));
    rig.wait(INTERVAL * 5);
    let asks = |it: &Message| matches!(it, Message::GetProofs(_) | Message::CollectProofs(_));
    assert!(!rig.sent.iter().any(|(_, it)| asks(it)));
}

#[test]
fn a_neighbour_that_repeats_one_proof_does_not_stop_a_player_collecting() {
    let (mut rig, mut holder) = (Rig::new(&Launch::of_generations(1), Role::Player), holder());
    rig.referee.guilty.extend(CULPRITS.map(id));
    holder.referee.guilty.insert(id(50));
    assert!(rig.link(HONEST) && rig.link(ATTACKER));
    let proof = Message::Proof(Box::new(rig.proof_against(50)));
    for _ in 0..60 * 8 {
        rig.say(ATTACKER, proof.clone());
        holder.wait(INTERVAL / 8);
        talk(&mut rig, &mut holder);
        rig.wait(INTERVAL / 8);
    }
    assert!(CULPRITS.into_iter().all(|culprit| rig.has_expelled(culprit)));
}

/// How many of the proofs a player collects in sixty intervals from its only holder.
fn collected_beside(meddle: impl Fn(&mut Rig)) -> usize {
    let (mut rig, mut holder) = (Rig::new(&Launch::of_generations(1), Role::Player), holder());
    rig.referee.guilty.extend(CULPRITS.map(id));
    assert!(rig.link(HONEST) && holder.link(ATTACKER));
    for _ in 0..60 * 2 {
        meddle(&mut holder);
        holder.wait(INTERVAL / 2);
        talk(&mut rig, &mut holder);
        rig.wait(INTERVAL / 2);
    }
    CULPRITS.filter(|&culprit| rig.has_expelled(culprit)).count()
}

#[test]
fn a_neighbour_that_keeps_asking_a_holder_for_proofs_does_not_stop_others_collecting() {
    assert_eq!(collected_beside(|_| {}), CULPRITS.len());
    let asks = Message::GetProofs(CULPRITS.take(2).map(id).collect());
    let collected = collected_beside(|holder| holder.say(ATTACKER, asks.clone()));
    assert_eq!(collected, CULPRITS.len());
}

#[test]
fn nor_does_one_that_keeps_collecting() {
    let wish = Message::CollectProofs(CULPRITS.map(id).collect());
    assert_eq!(collected_beside(|holder| holder.say(ATTACKER, wish.clone())), CULPRITS.len());
}

#[test]
fn a_neighbour_that_is_giving_proofs_keeps_its_turn_when_news_has_an_origin_asked() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(HONEST));
    rig.list(HONEST, CULPRITS);
    let wish = |it: &_| if let Message::CollectProofs(it) = it { Some(it[0]) } else { None };
    let [asked] = rig.take(HONEST, wish)[..] else { panic!("one proof is asked for") };
    assert!(rig.link(ORIGIN));
    rig.list(HONEST, [200]);
    assert_eq!(wishes(&mut rig, ORIGIN), 1);
    let proof = rig.proof_against(CULPRITS.into_iter().find(|&it| id(it) == asked).unwrap());
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    assert_eq!(wishes(&mut rig, HONEST), 1);
}
