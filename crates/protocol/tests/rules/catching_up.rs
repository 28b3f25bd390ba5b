//! A peer that was away for a moment learns of the newest culprits first, however many came before.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Status, Tally};

use crate::HONEST;
use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};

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
    rig.link(name);
    let status = Status {
        wall_ms: rig.now.wall_ms,
        distance: None,
        key: None,
        convicted: Tally { count, sum: [0; 16] },
        suspended: 0,
        expected_wait_ms: 0,
        serving: true,
        relay: None,
    };
    rig.say(name, Message::Status(status));
    rig.wait(INTERVAL / 5);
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
