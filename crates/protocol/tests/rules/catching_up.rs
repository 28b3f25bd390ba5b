//! A peer that was away for a moment learns of the newest culprits first, however many came before.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{LIST_MAX, Message, Status, Tally};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{HONEST, TAKER};

const CONVICTED: u32 = 140;

/// It has had these proofs, and no notice of them. Notices are paced by the cost of a block, which
/// is therefore that of the smallest real one.
fn player_with_many_proofs() -> Rig {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Player, 16 << 10);
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
    for culprit in (100..).take(CONVICTED as usize) {
        let block = rig.mix(culprit, 0, Flaw::Bit(0));
        let proof = rig.launch.proof(culprit, &block, 0).unwrap();
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    }
    rig
}

fn link_with_proofs(rig: &mut Rig, name: Name, count: u32) {
    tell_tally(rig, name, count);
    rig.wait(INTERVAL / 5);
}

fn tell_tally(rig: &mut Rig, name: Name, count: u32) {
    rig.link(name);
    let status = Status { convicted: Tally { count, sum: [0; 16] }, ..rig.plain_status() };
    rig.say(name, Message::Status(status));
}

#[test]
fn the_end_of_a_long_list_is_read_first() {
    let mut rig = player_with_many_proofs();
    link_with_proofs(&mut rig, HONEST, CONVICTED + 2);
    let asked = rig.take(HONEST, |message| match message {
        Message::AskConvicted(from) => Some(*from),
        _ => None,
    });
    assert!((CONVICTED - 32..=CONVICTED).contains(&asked[0]), "{asked:?}");
}

#[test]
fn a_peer_that_has_only_the_latest_notices_passes_them_on() {
    let mut rig = player_with_many_proofs();
    for culprit in [50, 51] {
        rig.referee.guilty.insert(id(culprit));
        rig.say(ORIGIN, Message::Notice(rig.notice(vec![id(culprit)])));
    }
    link_with_proofs(&mut rig, HONEST, CONVICTED);
    let notices = rig.take(HONEST, |message| matches!(message, Message::Notice(_)).then_some(()));
    assert_eq!(notices.len(), 2);
}

/// A newcomer's notices may miss the oldest culprits, and the others' proofs keep it busy for long.
#[test]
fn a_list_that_names_more_than_we_shut_out_is_read_while_proofs_are_coming() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Player, 16 << 10);
    let named: Vec<_> = (100..).take(LIST_MAX).map(id).collect();
    let proofs: Vec<_> = (100..).take(LIST_MAX).map(|it| rig.proof_against(it)).collect();
    rig.link(ORIGIN);
    rig.say(ORIGIN, Message::Notice(rig.notice(named.clone())));
    rig.say(ORIGIN, Message::Convicted(named.clone()));
    rig.wait(INTERVAL / 2);

    for (name, count, is_read) in [(TAKER, LIST_MAX, false), (HONEST, LIST_MAX + 40, true)] {
        let mut asked = rig.take(ORIGIN, |message| match message {
            Message::AskProofs(culprits) => Some(culprits[0]),
            _ => None,
        });
        let wanted = asked.pop().unwrap();
        let proof = proofs.iter().find(|proof| proof.accused() == wanted).unwrap();
        rig.say(ORIGIN, Message::Proof(Box::new(proof.clone())));
        tell_tally(&mut rig, name, count as u32);
        rig.wait(INTERVAL / 10);
        let lists = rig.take(name, |it| matches!(it, Message::AskConvicted(_)).then_some(()));
        assert_eq!(!lists.is_empty(), is_read);
    }
}
