//! What keeps a node from leaving, and what it knows when it comes back.

use patchswarm_protocol::wire::Message;

use crate::rig::{Flaw, INTERVAL, ORIGIN, id};
use crate::{ATTACKER, keyed_player};

#[test]
fn an_unfinished_download_stays_for_the_verdict_on_a_block_that_it_asked_for() {
    for (flaw, is_bad) in [(Flaw::None, false), (Flaw::Bit(0), true)] {
        let mut rig = keyed_player(1);
        rig.link_holder(ATTACKER);
        assert_eq!(rig.upload(ATTACKER, 1, flaw), 1);
        assert!(!rig.node.stay_as_witness().is_zero());
        rig.key_round(ORIGIN);
        assert_eq!(rig.node.stay_as_witness().is_zero(), !is_bad);
    }
}

/// The proof comes before the first suspension has lapsed, or after.
#[test]
fn a_proof_that_rots_begins_a_whole_new_suspension() {
    for intervals_without_proof in [1, 17] {
        let mut rig = keyed_player(1);
        rig.referee.guilty.insert(id(ATTACKER));
        rig.list(ORIGIN, [ATTACKER]);
        assert!(!rig.link(ATTACKER));
        (0..intervals_without_proof).for_each(|_| rig.key_round(ORIGIN));
        let proof = rig.proof_against(ATTACKER);
        rig.say(ORIGIN, Message::Proof(Box::new(proof)));
        assert!(rig.has_expelled(ATTACKER));
        (0..17).for_each(|_| rig.key_round(ORIGIN));

        rig.proofs.clear();
        rig.restart();
        rig.link(ORIGIN);
        assert!(!rig.link(ATTACKER));
        (0..14).for_each(|_| rig.key_round(ORIGIN));
        assert!(!rig.link(ATTACKER));
    }
}

#[test]
fn a_proof_that_no_log_lists_keeps_a_node_however_old_it_is_and_after_a_restart() {
    let mut rig = keyed_player(1);
    let proof = rig.proof_against(ATTACKER);
    rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    rig.hang_up(ORIGIN);
    rig.wait(INTERVAL * 5);
    assert!(!rig.node.stay_as_witness().is_zero());
    rig.restart();
    assert!(!rig.node.stay_as_witness().is_zero());
    rig.link(ORIGIN);
    rig.list(ORIGIN, [ATTACKER]);
    assert!(rig.node.stay_as_witness().is_zero());
    rig.restart();
    assert!(rig.node.stay_as_witness().is_zero());
}
