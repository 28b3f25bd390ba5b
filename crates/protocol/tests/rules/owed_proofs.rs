//! A proof that somebody waits for comes in time, whatever else is asked for and in whatever order.

use std::collections::BTreeMap;
use std::ops::Range;

use patchswarm_protocol::wire::{LIST_MAX, Message, Status};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::PeerId;

use crate::pairs::claim_route;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const CULPRIT: Name = 50;

/// Delivers what two real nodes say of culprits. They know each other as `HONEST` and `TAKER`.
pub(crate) fn talk(asker: &mut Rig, neighbour: &mut Rig) {
    let evidence = |it: &Message| {
        use Message::*;
        let asks = matches!(it, GetProofs(_) | HurryProofs(_) | CollectProofs(_) | GetLog(..));
        let tells = matches!(it, HaveProofs(_) | LackProofs(_) | LogLengths(_));
        (asks || tells || matches!(it, Proof(_) | UrgentProof(_) | Log(_))).then(|| it.clone())
    };
    loop {
        let (there, back) = (asker.take(HONEST, evidence), neighbour.take(TAKER, evidence));
        if there.is_empty() && back.is_empty() {
            return;
        }
        there.into_iter().for_each(|it| neighbour.say(TAKER, it));
        back.into_iter().for_each(|it| asker.say(HONEST, it));
    }
}

/// A player whose line brings it 600 proofs an interval from its origin: 3 Mbit/s at five seconds.
struct Player {
    rig: Rig,
    names: BTreeMap<PeerId, Name>,
    asked: Vec<PeerId>,
}

impl Player {
    fn new(listed: Range<Name>) -> Self {
        let mut rig = keyed_player(1);
        rig.list(ORIGIN, listed.clone());
        Self { rig, names: listed.map(|name| (id(name), name)).collect(), asked: Vec::new() }
    }

    fn is_asked_for(&mut self, by: Name, culprits: Range<Name>) {
        assert!(self.rig.link(by));
        for part in Vec::from_iter(culprits.map(id)).chunks(LIST_MAX) {
            self.rig.say(by, Message::GetProofs(part.to_vec()));
        }
    }

    /// Lets a twentieth of an interval pass.
    fn step(&mut self) {
        self.asked.extend(self.rig.proofs_asked_of(ORIGIN));
        for culprit in self.asked.drain(..self.asked.len().min(30)) {
            let proof = self.rig.proof_against(self.names[&culprit]);
            self.rig.say(ORIGIN, Message::Proof(Box::new(proof)));
        }
        self.rig.wait(INTERVAL / 20);
    }
}

#[test]
fn a_callers_proof_does_not_wait_for_all_those_that_neighbours_have_asked_for() {
    let mut player = Player::new(1000..4000);
    (10..20).for_each(|name| player.is_asked_for(name, 1002..4000));
    // Calling again buys no more of a hurry.
    for from in (1002..3900).step_by(100) {
        player.is_asked_for(ATTACKER, from..from + 100);
        player.rig.hang_up(ATTACKER);
    }
    assert!(!player.rig.link(1000));
    player.is_asked_for(TAKER, 1001..1002);
    (0..10).for_each(|_| player.step());
    assert!(player.rig.has_expelled(1000) && player.rig.has_expelled(1001));
}

#[test]
fn a_neighbour_that_many_culprits_have_called_gets_their_proofs_as_fast_as_our_line_allows() {
    let mut player = Player::new(1000..1500);
    player.is_asked_for(TAKER, 1000..1500);
    (0..24).for_each(|_| player.step());
    assert_eq!(player.rig.proofs.len(), 500);
}

#[test]
fn a_request_for_every_proof_goes_no_further_than_the_neighbour_that_it_was_made_of() {
    let [mut first, mut second] = [(); 2].map(|()| Player::new(1000..2200));
    assert!(first.rig.link(HONEST) && second.rig.link(TAKER));
    first.is_asked_for(ATTACKER, 1000..2200);
    for _ in 0..36 {
        talk(&mut first.rig, &mut second.rig);
        first.step();
        second.step();
    }
    assert!(second.rig.proofs.len() < 64, "{}", second.rig.proofs.len());
}

#[test]
fn a_neighbour_that_was_asked_before_it_had_heard_of_the_culprit_hands_the_proof_on() {
    let [mut asker, mut neighbour] =
        [(); 2].map(|()| Rig::new(&Launch::of_generations(1), Role::Player));
    assert!(asker.link(ATTACKER) && neighbour.link(ATTACKER));
    asker.list(ATTACKER, [CULPRIT]);
    assert!(!asker.link(CULPRIT));
    asker.wait(INTERVAL);
    assert!(asker.link(HONEST) && neighbour.link(TAKER));
    neighbour.say(TAKER, Message::GetProofs(asker.proofs_asked_of(HONEST)));

    let proof = neighbour.proof_against(CULPRIT);
    neighbour.say(ATTACKER, Message::UrgentProof(Box::new(proof)));
    for _ in 0..5 {
        talk(&mut asker, &mut neighbour);
        asker.wait(INTERVAL / 10);
        neighbour.wait(INTERVAL / 10);
    }
    assert!(asker.has_expelled(CULPRIT));
}

/// The two travel on different lanes.
#[test]
fn an_offer_counts_though_it_overtakes_the_refusal_that_was_sent_before_it() {
    let mut rig = keyed_player(1);
    rig.list(ORIGIN, [CULPRIT]);
    rig.give(Input::FetchProof(id(CULPRIT)));
    rig.wait(INTERVAL);
    assert!(rig.link(HONEST));
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CULPRIT)]);
    rig.say(HONEST, Message::HaveProofs(vec![id(CULPRIT)]));
    rig.say(HONEST, Message::LackProofs(vec![id(CULPRIT)]));
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CULPRIT)]);
}

#[test]
fn colluders_that_take_the_first_copies_keep_no_new_proof_from_another_way_up() {
    let mut rig = keyed_player(1);
    let proof = rig.proof_against(CULPRIT);
    rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    assert!(rig.link(HONEST));
    rig.say(HONEST, Message::Status(Status { distance: Some(9), ..rig.plain_status() }));
    for name in (10..20).chain([HONEST]) {
        assert!(name == HONEST || rig.link(name));
        rig.say(name, Message::GetProofs(vec![id(CULPRIT)]));
    }
    let is_proof = |it: &Message| matches!(it, Message::Proof(_) | Message::UrgentProof(_));
    assert_eq!(rig.take(HONEST, |it| is_proof(it).then_some(())).len(), 1);
}

#[test]
fn claiming_a_route_buys_one_more_copy_of_a_new_proof_and_not_a_stream_of_them() {
    let mut rig = keyed_player(1);
    let proof = rig.proof_against(CULPRIT);
    rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    assert!(rig.link(ATTACKER));
    rig.say(ATTACKER, Message::Status(Status { distance: Some(9), ..rig.plain_status() }));
    for _ in 0..8 {
        rig.say(ATTACKER, Message::GetProofs(vec![id(CULPRIT); LIST_MAX]));
        rig.wait(INTERVAL / 20);
    }
    let is_proof = |it: &Message| matches!(it, Message::Proof(_) | Message::UrgentProof(_));
    let copies = rig.take(ATTACKER, |it| is_proof(it).then_some(())).len();
    assert!((1..=6).contains(&copies), "{copies}");
}

/// A player that has been asked for 3,000 proofs while no holder was in reach, for 20 intervals.
fn after_a_partition() -> Player {
    let mut player = Player::new(1000..4000);
    player.rig.hang_up(ORIGIN);
    player.is_asked_for(TAKER, 1001..1002);
    player.is_asked_for(ATTACKER, 1002..4000);
    for _ in 0..20 * 8 {
        for name in [TAKER, ATTACKER] {
            let asked = player.rig.proofs_asked_of(name);
            player.rig.say(name, Message::LackProofs(asked));
        }
        player.rig.wait(INTERVAL / 8);
    }
    assert!(player.rig.link(ORIGIN));
    player
}

#[test]
fn requests_that_piled_up_during_a_partition_do_not_hold_up_a_callers_proof() {
    let mut player = after_a_partition();
    assert!(!player.rig.link(1000));
    (0..20).for_each(|_| player.step());
    assert!(player.rig.has_expelled(1000));
}

#[test]
fn a_neighbours_request_outlasts_a_partition_among_thousands_of_others() {
    let mut player = after_a_partition();
    (0..20).for_each(|_| player.step());
    assert!(player.rig.has_expelled(1001));
}

#[test]
fn false_seeders_that_have_never_answered_delay_only_the_first_proof() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..16 {
        rig.connect(name, false);
        rig.say(name, Message::Hello(rig.hello(Some(rig.launch.ticket(name)), true)));
        claim_route(&mut rig, name, 1);
    }
    assert!(rig.link(HONEST));
    claim_route(&mut rig, HONEST, 6);
    rig.list(HONEST, [CULPRIT, CULPRIT + 1]);
    assert!(!rig.link(CULPRIT));
    rig.wait(INTERVAL);
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CULPRIT)]);
    let proof = rig.proof_against(CULPRIT);
    rig.say(HONEST, Message::Proof(Box::new(proof)));

    assert!(!rig.link(CULPRIT + 1));
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CULPRIT + 1)]);
}
