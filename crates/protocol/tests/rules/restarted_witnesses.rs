//! A bad block that outlasts its receiver's process still convicts, and nothing else on that disk does.

use patchswarm_coding::Coefficients;
use patchswarm_protocol::store::Disk;
use patchswarm_protocol::store::LABEL_LEN as WHOLE_LABEL_LEN;
use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Kept, Role, Stored, Verdict};
use patchswarm_trust::Digest;

use crate::audits::{beside_a_holder, launch, tenths_to_expel, victim};
use crate::imports::import;
use crate::leftovers::{LABEL_LEN, blocks_to_finish, killed_player};
use crate::rig::{Flaw, Launch, MemoryDisk, Name, ORIGIN, Rig};
use crate::{ATTACKER, HONEST, keyed_player};

const BLOCK_LEN: usize = 64;

fn restart_and_check(rig: &mut Rig) {
    rig.restart();
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
}

fn read(disk: &MemoryDisk, at: usize, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    disk.read(at as u64, &mut bytes).unwrap();
    bytes
}

#[test]
fn the_first_key_after_any_number_of_restarts_catches_the_polluter() {
    let mut rig = killed_player(Flaw::Bit(0));
    (0..3).for_each(|_| rig.restart());
    restart_and_check(&mut rig);
    assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.mac_verdicts(Verdict::Redundant)), (1, 9));
    assert!(rig.has_accused(ATTACKER) && !rig.has_accused(HONEST));
}

#[test]
fn without_keys_a_holder_helps_to_convict_within_an_interval() {
    let mut rig = victim(&launch());
    rig.restart();
    let tenths = tenths_to_expel(&mut beside_a_holder(rig), |_| {});
    assert!(tenths.is_some_and(|tenths| tenths < 10), "{tenths:?}");
}

#[test]
fn a_key_that_was_public_at_the_restart_clears_nothing() {
    let mut rig = keyed_player(1);
    rig.link_holder(ATTACKER);
    let flaw = Flaw::unseen_by(&[rig.mac_key(rig.next_key)]);
    assert_eq!(rig.upload(ATTACKER, 1, flaw), 1);
    let key = rig.disclose();
    rig.restart();
    rig.link(ORIGIN);
    rig.say(ORIGIN, key);
    rig.stamp_for_an_interval(ORIGIN);
    rig.serve_pages(ORIGIN);
    assert!(!rig.events.iter().any(|event| matches!(event, Event::Check { .. })));
    rig.key_round(ORIGIN);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn no_damage_to_a_label_accuses_anyone_or_stops_the_download() {
    for at in (0..LABEL_LEN).step_by(3) {
        let mut rig = killed_player(Flaw::None);
        rig.labels.rot(at);
        assert!(blocks_to_finish(&mut rig) <= 23);
        assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.fault_of(HONEST)), (0, None));
    }
}

/// Whoever writes to the state folder can make a label's check fit, but not its signature.
#[test]
fn an_honest_signature_on_other_bytes_accuses_nobody() {
    for alters_payload in [false, true] {
        let mut rig = killed_player(Flaw::None);
        if alters_payload { &rig.disk } else { &rig.labels }.rot(0);
        let hash = Digest::of(&read(&rig.disk, 0, BLOCK_LEN));
        let check = Digest::of(&[&read(&rig.labels, 0, 32)[..], &hash.0].concat());
        rig.labels.write(32, &check.0[..8]).unwrap();
        restart_and_check(&mut rig);
        assert_eq!(rig.node.progress().unchecked_bytes, 10 * BLOCK_LEN as u64);
        assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.mac_verdicts(Verdict::Redundant)), (0, 9));
        blocks_to_finish(&mut rig);
        assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.fault_of(HONEST)), (0, None));
    }
}

#[test]
fn a_leftover_that_rots_after_it_was_found_accuses_nobody() {
    let mut rig = killed_player(Flaw::None);
    rig.restart();
    rig.disk.rot(0);
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
    assert_eq!((rig.mac_verdicts(Verdict::Fail), rig.mac_verdicts(Verdict::Redundant)), (0, 9));
}

#[test]
fn a_leftover_that_adds_nothing_is_judged_too() {
    let mut rig = killed_player(Flaw::Bit(0));
    let (label, payload) =
        (read(&rig.labels, 9 * LABEL_LEN, LABEL_LEN), read(&rig.disk, 9 * BLOCK_LEN, BLOCK_LEN));
    rig.labels.write(10 * LABEL_LEN as u64, &label).unwrap();
    rig.disk.write(10 * BLOCK_LEN as u64, &payload).unwrap();
    restart_and_check(&mut rig);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 2);
}

#[test]
fn an_expelled_peers_leftover_spoils_nothing() {
    let mut rig = killed_player(Flaw::Bit(0));
    rig.list(ORIGIN, [ATTACKER]);
    assert_eq!(blocks_to_finish(&mut rig), 23);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 0);
}

#[test]
fn unfinished_generations_are_looked_at_before_the_rest_is_hashed() {
    for last in 0..8 {
        let mut rig = keyed_player(8);
        rig.link_holder(HONEST);
        // Some are imported over blocks that had labels.
        rig.upload(HONEST, 8, Flaw::None);
        for generation in (0..8).filter(|&it| it != last) {
            import(&mut rig, generation);
        }
        assert_eq!(rig.upload(HONEST, 1, Flaw::None), 1);
        rig.holds_jobs = true;
        rig.restart();
        (0..2).for_each(|_| rig.finish_job(0));
        assert!(found(&rig) > 0, "generation {last}");
    }
}

fn upload_spare(rig: &mut Rig, name: Name, flaw: Flaw) {
    rig.link_holder(name);
    assert_eq!(rig.offer(name, 1).len(), 1);
    let block = rig.sign(name, 0, Coefficients::default(), flaw);
    rig.say(name, Message::Block(block));
}

fn found(rig: &Rig) -> usize {
    rig.events.iter().filter(|it| matches!(it, Event::Recv { kept: Kept::Leftover, .. })).count()
}

#[test]
fn a_bad_block_that_adds_nothing_outlasts_restarts_however_many_follow_it() {
    let mut rig = keyed_player(1);
    let forgery = rig.forgery();
    upload_spare(&mut rig, ATTACKER, forgery);
    for first in [100, 150] {
        (first..first + 20).for_each(|name| rig.upload_useless(name, 3));
        rig.restart();
    }
    restart_and_check(&mut rig);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_block_that_has_failed_is_kept_until_there_is_a_proof() {
    let mut rig = killed_player(Flaw::Bit(0));
    rig.key_round(ORIGIN);
    assert_eq!(rig.mac_verdicts(Verdict::Fail), 1);
    let slot = |rig: &Rig| read(&rig.disk, 9 * BLOCK_LEN, BLOCK_LEN);
    let bad = slot(&rig);
    rig.upload(HONEST, 2, Flaw::None);
    assert_ne!(slot(&rig), bad);
    restart_and_check(&mut rig);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_block_that_has_failed_convicts_though_the_download_is_gone() {
    let mut rig = killed_player(Flaw::Bit(0));
    rig.key_round(ORIGIN);
    rig.disk.write(0, &[0; 10 * BLOCK_LEN]).unwrap();
    rig.settings.stored = Stored::OnlyLabels;
    restart_and_check(&mut rig);
    assert!(rig.has_accused(ATTACKER));
}

#[test]
fn a_spare_is_judged_by_its_generation_if_that_is_found_whole() {
    let mut rig = keyed_player(1);
    let forgery = rig.forgery();
    upload_spare(&mut rig, ATTACKER, forgery);
    rig.disk.write(0, &rig.launch.bytes).unwrap();
    rig.restart();
    assert!(rig.has_expelled(ATTACKER));
}

#[test]
fn a_spare_that_was_judged_or_whose_copy_is_damaged_is_not_found_again() {
    let mut rig = keyed_player(1);
    upload_spare(&mut rig, HONEST, Flaw::None);
    rig.key_round(ORIGIN);
    rig.restart();
    assert_eq!(found(&rig), 0);

    for at in (0..4 + WHOLE_LABEL_LEN + BLOCK_LEN).step_by(3) {
        let mut rig = keyed_player(1);
        upload_spare(&mut rig, HONEST, Flaw::None);
        rig.labels.rot(32 * WHOLE_LABEL_LEN + at);
        restart_and_check(&mut rig);
        assert_eq!(rig.mac_verdicts(Verdict::Redundant), found(&rig));
        assert!(found(&rig) == 0 || (36..4 + WHOLE_LABEL_LEN).contains(&at));
    }
}

#[test]
#[should_panic(expected = "known issue: the only copy of a bad block is gone")]
fn a_polluter_is_caught_though_its_only_victims_disk_lost_the_block() {
    let mut rig = killed_player(Flaw::Bit(0));
    rig.disk.write(0, &[0; 10 * BLOCK_LEN]).unwrap();
    rig.labels.write(0, &[0; 64 * LABEL_LEN]).unwrap();
    restart_and_check(&mut rig);
    assert!(rig.has_accused(ATTACKER), "known issue: the only copy of a bad block is gone");
}

#[test]
fn a_seeder_that_is_fetching_its_copy_is_a_witness_too() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.disk.rot(0);
    rig.settings.stored = Stored::Unknown;
    restart_and_check(&mut rig);
    let forgery = rig.forgery();
    upload_spare(&mut rig, ATTACKER, forgery);
    restart_and_check(&mut rig);
    assert!(rig.has_accused(ATTACKER));
}
