//! A proof that no log lists is offered to every neighbour, and each of them needs it in time.

use std::ops::Range;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Role};

use crate::HONEST;
use crate::pairs::claim_route;
use crate::rig::{INTERVAL, Launch, Name, Rig, id};

const NEIGHBOURS: Range<Name> = 10..30;
const CULPRIT: Name = 100;

/// It has no route, and its uplink carries twenty proofs in an interval. Its last neighbour claims a route.
fn slow_holder() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.give(Input::UplinkSpeed(500_000));
    NEIGHBOURS.chain([HONEST]).for_each(|name| assert!(rig.link(name)));
    claim_route(&mut rig, NEIGHBOURS.end - 1, 3);
    let proof = rig.proof_against(CULPRIT);
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    rig
}

fn offered(rig: &mut Rig) -> Vec<Name> {
    let is_offer = |it: &Message| matches!(it, Message::HaveProofs(_)).then_some(());
    NEIGHBOURS.filter(|&name| !rig.take(name, is_offer).is_empty()).collect()
}

#[test]
fn a_slow_peer_offers_a_proof_to_a_few_at_first_and_soon_to_all() {
    let mut rig = slow_holder();
    let first = offered(&mut rig).len();
    assert!((1..=3).contains(&first), "{first}");
    rig.wait(INTERVAL / 3);
    assert_eq!(first + offered(&mut rig).len(), NEIGHBOURS.len() - 1);
}

#[test]
fn those_who_ask_for_an_unlisted_proof_are_put_off_only_once_the_line_is_full() {
    let [slow, fast] = [500_000, 10_000_000].map(|speed| {
        let mut rig = slow_holder();
        rig.give(Input::UplinkSpeed(speed));
        rig.sent.clear();
        NEIGHBOURS.for_each(|name| rig.say(name, Message::GetProofs(vec![id(CULPRIT)])));
        let is_proof = |it: &Message| matches!(it, Message::Proof(_) | Message::UrgentProof(_));
        rig.sent.iter().filter(|it| is_proof(&it.1)).count()
    });
    assert!(slow < 10 && fast == NEIGHBOURS.len(), "{slow} and {fast}");
}

/// A newcomer is offered dozens, and would fill its uplink with two copies of each.
#[test]
fn a_proof_that_was_offered_is_only_named_to_a_parent() {
    let mut rig = slow_holder();
    rig.sent.clear();
    rig.say(HONEST, Message::HaveProofs(vec![id(CULPRIT + 1)]));
    let proof = rig.proof_against(CULPRIT + 1);
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    let sent = rig.take(NEIGHBOURS.end - 1, |it| Some(it.clone()));
    assert_eq!(sent, [Message::HaveProofs(vec![id(CULPRIT + 1)])]);
}
