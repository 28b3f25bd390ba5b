//! A forwarder first passes on only the sketch of a failed block, which it cannot check.

use patchswarm_protocol::wire::Message;
use patchswarm_trust::{Block, Excerpt};

use crate::audits::{INJECTOR, player, tenths_to_expel};
use crate::pairs::{claim_route, holder, pump};
use crate::rig::{Flaw, INTERVAL, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

const SIGNER: Name = 50;

fn inquiries(rig: &mut Rig, name: Name) -> Vec<[u8; 8]> {
    rig.take(name, |it| match it {
        Message::Inquiry { sketch, .. } => Some(sketch.salt),
        _ => None,
    })
}

fn is_asked_for_its_block(rig: &mut Rig, accuser: Name, signer: Name, block: &Block) -> bool {
    rig.say(accuser, rig.launch.inquiry(signer, block));
    !rig.take(accuser, |it| matches!(it, Message::GetSuspect(_)).then_some(())).is_empty()
}

#[test]
fn a_polluter_is_convicted_through_a_forwarder_that_never_has_the_block() {
    let mut rig = keyed_player(1);
    rig.hang_up(ORIGIN);
    rig.link(TAKER);
    rig.link_holder(HONEST);
    let mut holder = holder(&rig.launch, SIGNER..SIGNER + 1);
    let block = rig.mix(SIGNER, 0, Flaw::Bit(0));
    assert!(!is_asked_for_its_block(&mut rig, TAKER, SIGNER, &block));
    pump((&mut rig, HONEST), (&mut holder, TAKER));
    let named =
        |it: &_| if let Message::WrongChunk { chunk, .. } = it { Some(*chunk) } else { None };
    assert_eq!(rig.take(TAKER, named), [0]);
    rig.say(TAKER, rig.launch.excerpt(SIGNER, &block, 0));
    pump((&mut rig, HONEST), (&mut holder, TAKER));
    assert!(holder.has_expelled(SIGNER));
}

#[test]
fn a_witness_gives_a_neighbour_that_relays_a_few_chunks_and_no_more() {
    let mut rig = keyed_player(1);
    rig.link_holder(SIGNER);
    assert_eq!(rig.upload(SIGNER, 1, rig.forgery()), 1);
    rig.key_round(ORIGIN);
    let (signer, salt) = (id(SIGNER), inquiries(&mut rig, ORIGIN)[0]);
    rig.say(ORIGIN, Message::HaveSuspect(signer));
    (0..9).for_each(|_| rig.say(ORIGIN, Message::WrongChunk { signer, salt, chunk: 0 }));
    assert_eq!(rig.take(ORIGIN, |it| matches!(it, Message::Excerpt(_)).then_some(())).len(), 3);
}

/// The holder would ban the forwarder for it.
#[test]
fn an_excerpt_that_would_not_convict_is_not_passed_on() {
    let is_passed_on = |alter: fn(&mut Rig, &Block, &mut Excerpt)| {
        let mut rig = keyed_player(1);
        rig.link(ATTACKER);
        let block = rig.mix(SIGNER, 0, Flaw::Bit(0));
        rig.say(ATTACKER, rig.launch.inquiry(SIGNER, &block));
        let salt = inquiries(&mut rig, ORIGIN)[0];
        rig.say(ORIGIN, Message::WrongChunk { signer: id(SIGNER), salt, chunk: 0 });
        let Message::Excerpt(mut excerpt) = rig.launch.excerpt(SIGNER, &block, 0) else { panic!() };
        alter(&mut rig, &block, &mut excerpt);
        rig.say(ATTACKER, Message::Excerpt(excerpt));
        rig.sent.iter().any(|it| matches!(it.1, Message::Excerpt(_)))
    };
    assert!(is_passed_on(|_, _, _| {}));
    assert!(!is_passed_on(|rig, _, it| it.ticket = rig.launch.ticket(HONEST)));
    assert!(!is_passed_on(|rig, _, it| it.signature = rig.mix(SIGNER, 0, Flaw::None).signature));
    assert!(!is_passed_on(|rig, block, it| {
        let good = rig.sign(SIGNER, 0, block.coefficients, Flaw::None);
        let Message::Excerpt(good) = rig.launch.excerpt(SIGNER, &good, 0) else { panic!() };
        *it = *good;
    }));
}

#[test]
fn a_false_sketch_hides_a_true_one_only_until_its_accuser_asks_again() {
    let mut rig = keyed_player(1);
    assert!(rig.link(ATTACKER) && rig.link(TAKER));
    let [good, bad] = [Flaw::None, Flaw::Bit(0)].map(|flaw| rig.mix(SIGNER, 0, flaw));
    for is_asked in [false, true] {
        is_asked_for_its_block(&mut rig, ATTACKER, SIGNER, &good);
        assert_eq!(is_asked_for_its_block(&mut rig, TAKER, SIGNER, &bad), is_asked);
        rig.wait(INTERVAL / 2);
    }
}

#[test]
fn few_false_sketches_are_relayed_and_only_towards_the_origins() {
    let mut rig = keyed_player(1);
    assert!(rig.link(ATTACKER) && rig.link(TAKER));
    claim_route(&mut rig, TAKER, 9);
    for signer in 100..120 {
        let block = rig.mix(signer, 0, Flaw::None);
        assert_eq!(is_asked_for_its_block(&mut rig, ATTACKER, signer, &block), signer >= 104);
    }
    assert_eq!([ORIGIN, TAKER].map(|name| inquiries(&mut rig, name).len()), [4, 0]);
}

/// Tenths of an interval to expel a polluter whose witness is four forwarders from a holder. A colluder
/// beside each keeps sending it false sketches of these signers' blocks.
fn tenths_behind_false_sketches(signers: &[Name]) -> Option<u32> {
    let mut witness = keyed_player(1);
    witness.link_holder(INJECTOR);
    assert_eq!(witness.upload(INJECTOR, 1, witness.forgery()), 1);
    witness.key_round(ORIGIN);
    witness.hang_up(ORIGIN);
    let launch = witness.launch.clone();
    let mut row = Vec::from_iter([witness].into_iter().chain((0..4).map(|_| player(&launch))));
    row.iter_mut().for_each(|rig| assert!(rig.link(HONEST)));
    for rig in &mut row[1..] {
        assert!(rig.link(TAKER) && rig.link(ATTACKER));
        claim_route(rig, HONEST, 3);
    }
    row[4].say(HONEST, Message::HaveAll);
    row.push(holder(&launch, INJECTOR..INJECTOR + 1));
    tenths_to_expel(&mut row, |row| {
        for (at, &signer) in (1..5).flat_map(|at| signers.iter().map(move |it| (at, it))) {
            let block = row[at].mix(signer, 0, Flaw::None);
            row[at].say(ATTACKER, launch.inquiry(signer, &block));
        }
    })
}

#[test]
fn false_sketches_at_every_forwarder_do_not_delay_an_expulsion() {
    let others = Vec::from_iter(100..112);
    let took = [&[][..], &[INJECTOR], &others].map(tenths_behind_false_sketches);
    assert!(took.iter().all(|it| it.is_some_and(|it| it < 5)), "{took:?}");
}

#[test]
fn one_neighbours_false_sketches_leave_room_for_anothers() {
    let mut rig = keyed_player(1);
    assert!(rig.link(ATTACKER) && rig.link(TAKER));
    for signer in 100..120 {
        let block = rig.mix(signer, 0, Flaw::None);
        is_asked_for_its_block(&mut rig, ATTACKER, signer, &block);
    }
    let block = rig.mix(SIGNER, 0, Flaw::Bit(0));
    assert!(!is_asked_for_its_block(&mut rig, TAKER, SIGNER, &block));
}

#[test]
fn false_sketches_that_a_forwarder_relays_leave_a_holder_room_for_its_own() {
    let mut holder = holder(&keyed_player(1).launch, SIGNER..SIGNER + 1);
    for signer in 100..120 {
        let block = holder.mix(signer, 0, Flaw::None);
        is_asked_for_its_block(&mut holder, TAKER, signer, &block);
    }
    let block = holder.mix(SIGNER, 0, Flaw::Bit(0));
    let Message::Inquiry { signer, sketch, .. } = holder.launch.inquiry(SIGNER, &block) else {
        panic!()
    };
    holder.say(TAKER, Message::Inquiry { signer, sketch, hops_left: 16 });
    assert!(holder.sent.iter().any(|it| matches!(it.1, Message::WrongChunk { .. })));
}

/// Those who are asked first may all be colluders.
#[test]
fn a_sketch_goes_to_more_neighbours_once_a_holder_has_had_its_chunk_and_sent_no_proof() {
    for is_shown in [false, true] {
        let mut rig = keyed_player(1);
        rig.hang_up(ORIGIN);
        rig.link(TAKER);
        for name in 10..20 {
            rig.link(name);
            claim_route(&mut rig, name, 3);
        }
        let block = rig.mix(SIGNER, 0, Flaw::Bit(0));
        assert!(!is_asked_for_its_block(&mut rig, TAKER, SIGNER, &block));
        let asked = |rig: &mut Rig| {
            Vec::from_iter((10..20).filter_map(|it| Some((it, inquiries(rig, it).pop()?))))
        };
        let first = asked(&mut rig);
        assert_eq!(first.len(), 3);
        if is_shown {
            let (holder, salt) = first[0];
            rig.say(holder, Message::WrongChunk { signer: id(SIGNER), salt, chunk: 0 });
            rig.say(TAKER, rig.launch.excerpt(SIGNER, &block, 0));
        }
        rig.wait(INTERVAL / 4);
        assert_eq!(asked(&mut rig).len(), if is_shown { 7 } else { 0 });
    }
}
