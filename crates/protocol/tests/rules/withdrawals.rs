//! When an origin confirms, and what a node does once it holds a withdrawal.

use std::time::Duration;

use patchswarm_protocol::statements::{Answer, Heard, Order};
use patchswarm_protocol::wire::{Address, Contact, Message};
use patchswarm_protocol::{Fault, Input, Role};
use patchswarm_trust::{Change, Digest, Statement};

use crate::publishers_word::{A_ROUND, BOTH, beside, file, mirror, started};
use crate::rig::{INTERVAL, ORIGIN, Rig, id, identity};
use crate::{ATTACKER, HONEST, TAKER};

/// The bit of the node, if it is an origin.
const OWN: u16 = 0b10;

impl Rig {
    fn tell_withdrawal(&mut self, via: u16) {
        self.say(via, Message::Statement(Box::new(self.withdrawal())));
    }

    pub(crate) fn sync_statements(&mut self) {
        for order in Vec::from_iter(self.orders.extract_if(.., |it| matches!(it, Order::Keep(_)))) {
            let Order::Keep(manifest) = order else { unreachable!() };
            self.hear(Heard::Kept(manifest));
        }
    }

    pub(crate) fn receipts(&mut self, name: u16) -> usize {
        self.take(name, |it| matches!(it, Message::Receipt).then_some(())).len()
    }
}

#[test]
fn an_origin_confirms_nothing_until_it_has_heard_the_other_origins_and_the_mirrors() {
    let mut rig = started(Role::Origin, &[mirror()]);
    assert_eq!(rig.speaks_for(), Some(0));
    rig.link(ORIGIN);
    rig.wait(INTERVAL);
    assert_eq!(rig.speaks_for(), Some(0));
    rig.drive(INTERVAL, |_| Answer::Absent);
    assert_eq!(rig.speaks_for(), Some(BOTH));

    let mut rig = started(Role::Origin, &[mirror()]);
    rig.drive(Duration::from_secs(7), |_| Answer::Absent);
    assert_eq!(rig.speaks_for(), Some(0));
    rig.drive(A_ROUND, |_| Answer::Absent);
    assert_eq!(rig.speaks_for(), Some(OWN));
}

#[test]
fn nor_until_a_seeder_that_it_remembers_has_spoken_or_has_had_its_time() {
    for answers in [false, true] {
        let mut rig = started(Role::Origin, &[]);
        let address = Address { direct: Some(([127, 0, 0, 1], HONEST).into()), home: None };
        rig.restart_with(&[Contact { peer: id(HONEST), address, seeder: true }]);
        rig.link(ORIGIN);
        rig.wait(INTERVAL * 3);
        assert_eq!(rig.speaks_for(), Some(0));
        match answers {
            true => assert!(rig.link(HONEST)),
            false => rig.wait(INTERVAL * 2),
        }
        assert_eq!(rig.speaks_for(), Some(BOTH));
    }
}

#[test]
fn an_origin_with_an_empty_disk_learns_of_a_withdrawal_from_a_mirror() {
    let mut rig = started(Role::Origin, &[mirror()]);
    let upload = file(Statement::to_file([&rig.withdrawal()]));
    rig.drive(INTERVAL, |_| upload.clone());
    assert!(rig.node.is_withdrawn() && rig.speaks_for().is_none());
}

#[test]
fn it_soon_asks_again_a_mirror_that_was_down_when_it_started() {
    let mut rig = started(Role::Origin, &[mirror()]);
    rig.link(ORIGIN);
    rig.drive(Duration::from_millis(4200), |_| Answer::Silent);
    assert_eq!(rig.speaks_for(), Some(BOTH));
    let upload = file(Statement::to_file([&rig.withdrawal()]));
    rig.drive(INTERVAL, |_| upload.clone());
    assert!(rig.node.is_withdrawn());
}

#[test]
fn a_cut_withdrawal_on_a_mirror_silences_an_origin_that_starts_and_none_that_runs() {
    for is_there_at_the_start in [false, true] {
        let mut rig = started(Role::Origin, &[mirror()]);
        let cut = file(Statement::to_file([&rig.withdrawal()])[..60].into());
        rig.link(ORIGIN);
        rig.drive(INTERVAL, |_| if is_there_at_the_start { cut.clone() } else { Answer::Absent });
        rig.drive(A_ROUND, |_| cut.clone());
        assert_eq!(rig.speaks_for(), Some(if is_there_at_the_start { 0 } else { BOTH }));
    }
}

#[test]
fn an_origin_stops_speaking_for_one_that_falls_silent_and_for_anyone_after_a_sleep() {
    let mut rig = started(Role::Origin, &[]);
    rig.link(ORIGIN);
    assert_eq!(rig.speaks_for(), Some(BOTH));
    rig.idle(INTERVAL * 2);
    assert_eq!(rig.speaks_for(), Some(OWN));
    rig.pause(INTERVAL * 3);
    rig.say(ORIGIN, Message::HaveProofs(Vec::new()));
    assert_eq!(rig.speaks_for(), Some(0));
}

#[test]
fn an_origin_that_cannot_read_its_statement_confirms_nothing_until_it_can() {
    let mut rig = started(Role::Origin, &[beside()]);
    rig.link(ORIGIN);
    for trouble in [file(Vec::new()), file(b"patchswarm statement 1\n".into()), Answer::Silent] {
        rig.drive(INTERVAL * 2, |_| trouble.clone());
        assert_eq!(rig.speaks_for(), Some(0));
        rig.drive(INTERVAL * 2, |_| Answer::Absent);
        assert_eq!(rig.speaks_for(), Some(BOTH));
    }
}

#[test]
fn a_stranger_gets_one_stamp_for_any_number_of_seals() {
    let mut rig = started(Role::Origin, &[]);
    rig.connect(ATTACKER, false);
    (0..100).for_each(|it| rig.say(ATTACKER, Message::Seal(Digest([it; 32]))));
    rig.idle(INTERVAL);
    assert_eq!(rig.take(ATTACKER, |it| matches!(it, Message::Stamp(_)).then_some(())).len(), 1);
}

#[test]
fn a_seeder_carries_the_seal_of_one_who_has_no_node() {
    let mut rig = started(Role::Seeder, &[]);
    rig.link(ORIGIN);
    rig.key_round(ORIGIN);
    rig.connect(TAKER, false);
    rig.say(TAKER, Message::Seal(Digest([1; 32])));
    rig.stamp_for_an_interval(ORIGIN);
    let manifest = rig.launch.manifest.clone();
    let verified = rig.take(TAKER, |it| match it {
        Message::Stamp(it) => it.stamp.verify(&manifest, &Digest([1; 32]), &it.path).ok(),
        _ => None,
    });
    assert_eq!(verified.len(), 1);
}

#[test]
fn a_withdrawal_is_passed_on_at_once_confirmed_once_it_is_synced_and_ends_all_serving() {
    let mut rig = started(Role::Seeder, &[]);
    rig.link(TAKER);
    assert_eq!(rig.download(TAKER, 0).map(|it| it.len()), Some(1));
    rig.connect(HONEST, false);
    rig.tell_withdrawal(HONEST);
    assert_eq!(rig.take(TAKER, |it| matches!(it, Message::Statement(_)).then_some(())).len(), 1);
    assert_eq!(rig.download(TAKER, 0).map(|it| it.len()), Some(0));

    rig.idle(A_ROUND);
    assert!(
        rig.receipts(HONEST) == 0 && !rig.orders.iter().any(|it| matches!(it, Order::Withdrawn))
    );
    rig.sync_statements();
    assert!(
        rig.receipts(HONEST) == 1 && rig.orders.iter().any(|it| matches!(it, Order::Withdrawn))
    );
    assert!(rig.link_to(HONEST).is_none() && rig.link_to(TAKER).is_none());
}

#[test]
fn a_player_leaves_once_its_neighbours_know() {
    let mut rig = started(Role::Player, &[]);
    rig.link(HONEST);
    rig.link(TAKER);
    rig.tell_withdrawal(HONEST);
    rig.sync_statements();
    let has_left = |rig: &Rig| rig.orders.iter().any(|it| matches!(it, Order::Leave));
    rig.idle(INTERVAL);
    assert!(!has_left(&rig));
    rig.tell_withdrawal(TAKER);
    rig.idle(INTERVAL / 2);
    assert!(has_left(&rig));
}

#[test]
fn a_forged_withdrawal_costs_its_sender_the_link() {
    let mut rig = started(Role::Seeder, &[]);
    rig.link(ATTACKER);
    let forged = Statement::issue(&rig.launch.manifest, &identity(ORIGIN), rig.withdrawal().change);
    rig.say(ATTACKER, Message::Statement(Box::new(forged)));
    assert!(!rig.node.is_withdrawn() && rig.fault_of(ATTACKER) == Some(Fault::Garbage));
}

#[test]
fn a_seeder_calls_an_origin_that_has_the_withdrawal_ever_less_often_and_then_no_more() {
    let mut rig = started(Role::Seeder, &[]);
    rig.connect(HONEST, false);
    rig.tell_withdrawal(HONEST);
    rig.sync_statements();
    let mut calls = Vec::new();
    for second in 0..3 * 3600 {
        if rig.dials.remove(&id(ORIGIN)).is_some() {
            calls.push(second);
            rig.connect(ORIGIN, true);
            rig.tell_withdrawal(ORIGIN);
        }
        rig.idle(Duration::from_secs(1));
    }
    assert!((5..20).contains(&calls.len()) && calls.last() < Some(&3700), "{calls:?}");
}

#[test]
fn it_calls_soon_again_once_that_origin_has_gone_down() {
    let mut rig = started(Role::Seeder, &[]);
    rig.connect(ORIGIN, true);
    rig.tell_withdrawal(ORIGIN);
    rig.sync_statements();
    rig.connect(ORIGIN, true);
    rig.tell_withdrawal(ORIGIN);
    rig.idle(Duration::from_secs(600));
    rig.give(Input::DialFailed(id(ORIGIN)));
    rig.dials.clear();
    rig.idle(Duration::from_secs(6));
    assert!(rig.dials[&id(ORIGIN)] >= 3);
}

#[test]
fn an_earlier_programs_notice_beside_the_manifest_is_kept_and_not_passed_on() {
    let mut rig = started(Role::Seeder, &[beside()]);
    let notice = rig.signed(Change::Other { kind: 1, body: vec![8] });
    rig.drive(INTERVAL * 3, |_| file(Statement::to_file([&notice])));
    assert!(
        rig.orders.iter().any(|it| matches!(it, Order::Keep(it) if it.statements().eq([&notice])))
    );
    assert!(rig.link(TAKER) && !rig.node.is_withdrawn());
    assert!(rig.take(TAKER, |it| matches!(it, Message::Statement(_)).then_some(())).is_empty());
}
