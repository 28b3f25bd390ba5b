//! Rule 2: a pass needs a stamp that was asked for after the block's last byte. A failure does not.

use patchswarm_protocol::Verdict;

use crate::rig::{Flaw, INTERVAL, ORIGIN};
use crate::{ATTACKER, HONEST, keyed_player};

#[test]
fn a_block_sealed_before_the_key_passes() {
    let mut rig = keyed_player(3);
    rig.link_holder(HONEST);
    assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Pass), 1);
}

/// The attacker holds a true stamp back until the key is public, and forges in the meantime.
#[test]
fn a_stamp_asked_for_before_the_block_arrived_releases_nothing() {
    let mut rig = keyed_player(3);
    rig.link_holder(ATTACKER);
    rig.wait(INTERVAL);
    let stamps = rig.stamp_seals(ORIGIN);
    assert!(!stamps.is_empty());
    let (key, forgery) = (rig.disclose(), rig.forgery());

    assert_eq!(rig.upload(ATTACKER, 1, forgery), 1);
    stamps.into_iter().for_each(|stamp| rig.say(ORIGIN, stamp));
    rig.say(ORIGIN, key);
    rig.serve_pages(ORIGIN);
    assert_eq!((rig.mac_verdicts(Verdict::Pass), rig.mac_verdicts(Verdict::Fail)), (0, 0));

    rig.key_round(ORIGIN);
    assert!(rig.has_accused(ATTACKER));
}

/// The node has not seen the key, which proves nothing: its forwarder kept it back.
#[test]
fn a_stamp_given_after_the_key_was_public_releases_nothing_under_it() {
    let mut rig = keyed_player(3);
    rig.link_holder(ATTACKER);
    let (key, forgery) = (rig.disclose(), rig.forgery());

    assert_eq!(rig.upload(ATTACKER, 1, forgery), 1);
    rig.stamp_for_an_interval(ORIGIN);
    rig.say(ORIGIN, key);
    rig.serve_pages(ORIGIN);
    assert_eq!((rig.mac_verdicts(Verdict::Pass), rig.mac_verdicts(Verdict::Fail)), (0, 0));

    rig.key_round(ORIGIN);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_block_that_missed_the_seal_fails_under_the_very_next_key() {
    let mut rig = keyed_player(3);
    rig.link_holder(ATTACKER);
    rig.stamp_for_an_interval(ORIGIN);

    assert_eq!(rig.upload(ATTACKER, 1, rig.forgery()), 1);
    let key = rig.disclose();
    rig.say(ORIGIN, key);
    rig.serve_pages(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    assert!(rig.has_accused(ATTACKER));
}
