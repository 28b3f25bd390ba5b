//! A player that wants only one of the payloads in a patch.

use std::num::NonZero;

use patchswarm_protocol::wire::{Hello, Message};
use patchswarm_protocol::{Event, Input, Role, Selection, Verdict};

use crate::rig::{Flaw, INTERVAL, Launch, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// It has fetched generations 1 and 2, out of four.
fn finished_player() -> Rig {
    finished(keyed_player(4))
}

fn finished(mut rig: Rig) -> Rig {
    rig.settings.selection = Some(Selection {
        payload: NonZero::<u8>::MIN,
        generations: [1, 2].into(),
        held_max: None,
        kept: [].into(),
    });
    rig.restart();
    rig.link(ORIGIN);
    rig.link_holder(HONEST);
    for _ in 0..3 {
        rig.upload_all(HONEST, Flaw::None);
        rig.key_round(ORIGIN);
    }
    rig
}

#[test]
fn it_fetches_its_selection_and_nothing_else() {
    let rig = finished_player();
    let received = rig.events.iter().filter(|event| matches!(event, Event::Recv { .. }));
    assert!(rig.saving);
    assert_eq!(received.count(), 2 * 32);
}

#[test]
fn it_tells_a_neighbour_which_generations_it_has_and_that_it_wants_no_more() {
    let mut rig = finished_player();
    rig.link(TAKER);
    rig.wait(INTERVAL / 10);
    let said =
        |message: Message| rig.sent.iter().position(|sent| *sent == (TAKER, message.clone()));
    let ranks = said(Message::Have(vec![(1, 32), (2, 32)])).unwrap();
    assert!(ranks < said(Message::HaveAll).unwrap());
}

#[test]
fn it_stays_to_judge_a_block_of_a_generation_that_it_does_not_hold() {
    for flaw in [Flaw::None, Flaw::Bit(0)] {
        let mut rig = finished_player();
        rig.end_save();
        rig.link(ATTACKER);
        assert!(rig.node.stay_as_witness().is_zero());
        let (block, is_bad) = (rig.mix(ATTACKER, 3, flaw), !matches!(flaw, Flaw::None));
        rig.say(ATTACKER, Message::Block(block));
        assert!(!rig.node.stay_as_witness().is_zero());
        rig.key_round(ORIGIN);
        assert_eq!(rig.mac_verdicts(Verdict::Fail), usize::from(is_bad));
        assert_eq!(rig.node.stay_as_witness().is_zero(), !is_bad);
    }
}

/// It wants four generations, has room for two, and has fetched what it can.
fn cramped_player() -> (Rig, Vec<u32>) {
    let mut rig = keyed_player(4);
    let (generations, held_max) = ((0..4).collect(), NonZero::new(2));
    rig.settings.selection =
        Some(Selection { payload: NonZero::<u8>::MIN, generations, held_max, kept: [].into() });
    rig.restart();
    rig.link(ORIGIN);
    rig.link_holder(HONEST);
    let whole = fetch_what_fits(&mut rig);
    (rig, whole)
}

fn fetch_what_fits(rig: &mut Rig) -> Vec<u32> {
    for _ in 0..4 {
        rig.upload_all(HONEST, Flaw::None);
        rig.key_round(ORIGIN);
    }
    let whole =
        |it: &Event| if let Event::Whole { generation } = *it { Some(generation) } else { None };
    rig.events.iter().filter_map(whole).collect()
}

#[test]
fn with_little_disk_it_fetches_one_more_generation_for_each_that_is_freed() {
    let (mut rig, whole) = cramped_player();
    assert_eq!((whole.len(), rig.node.importable().count()), (2, 0));
    for (freed, generation) in (1..).zip(whole) {
        assert!(!rig.saving);
        rig.give(Input::Free(generation));
        assert_eq!(fetch_what_fits(&mut rig).len(), 2 + freed);
    }
    assert!(rig.saving && !rig.events.iter().any(|it| matches!(it, Event::Damaged { .. })));
}

#[test]
fn a_freed_generation_is_not_offered_and_a_bad_block_of_it_still_fails() {
    let (mut rig, whole) = cramped_player();
    rig.give(Input::Free(whole[0]));
    rig.link(ATTACKER);
    rig.wait(INTERVAL / 10);
    assert!(rig.sent.contains(&(ATTACKER, Message::Have(vec![(whole[1], 32)]))));
    let block = rig.mix(ATTACKER, whole[0], Flaw::Bit(0));
    rig.say(ATTACKER, Message::Block(block));
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
}

#[test]
fn a_starved_player_names_what_it_lacks_to_those_that_fetch_a_payload() {
    let mut rig = keyed_player(4);
    rig.link(TAKER);
    rig.connect(HONEST, false);
    let hello = Hello { payload: 2, ..rig.hello(Some(rig.launch.ticket(HONEST)), false) };
    rig.say(HONEST, Message::Hello(hello));
    let named = |it: &Message| matches!(it, Message::Wanted(_)).then(|| it.clone());
    rig.wait(INTERVAL * 5);
    assert_eq!(rig.take(HONEST, named), []);
    rig.wait(INTERVAL * 4);
    assert_eq!(rig.take(HONEST, named).first(), Some(&Message::Wanted(vec![0, 1, 2, 3])));
    assert_eq!(rig.take(TAKER, named), []);
}

#[test]
fn a_lingering_player_fetches_what_is_named_only_while_its_blocks_are_taken() {
    // Its memory has room for one generation.
    let launch = Launch::of_generations(4);
    let mut rig = finished(Rig::with_block_cost(&launch, Role::Player, 1 << 20));
    rig.give(Input::SaveEnded { damaged: Vec::new() });
    rig.link(TAKER);
    let own_bytes = rig.node.progress().verified_bytes;
    let serves = |rig: &mut Rig, generation| {
        for _ in 0..3 {
            rig.say(TAKER, Message::Wanted(vec![u32::MAX, 1, generation]));
            rig.wait(INTERVAL / 2);
            rig.upload_all(HONEST, Flaw::None);
            rig.key_round(ORIGIN);
        }
        rig.download(TAKER, generation).unwrap().len() == 1
    };
    assert!(serves(&mut rig, 0));
    assert!(!serves(&mut rig, 3));
    (0..8).for_each(|_| _ = rig.download(TAKER, 0));
    assert!(serves(&mut rig, 3));
    assert_eq!(rig.download(TAKER, 1).unwrap().len(), 1);
    assert_eq!(rig.node.progress().verified_bytes, own_bytes);
}
