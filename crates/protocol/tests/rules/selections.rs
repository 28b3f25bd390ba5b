//! A player that wants only one of the payloads in a patch.

use std::num::NonZero;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Selection, Verdict};

use crate::rig::{Flaw, INTERVAL, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// It has fetched generations 1 and 2, out of four.
fn finished_player() -> Rig {
    let mut rig = keyed_player(4);
    rig.settings.selection =
        Some(Selection { payload: NonZero::<u8>::MIN, generations: [1, 2].into() });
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
