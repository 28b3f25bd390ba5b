//! A holder convicts on a sketch and one chunk, and false ones cost it little.

use std::time::Duration;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Fault, Role};
use patchswarm_trust::{Block, Excerpt, Sketch};

use crate::rig::{Flaw, INTERVAL, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER};

/// Blocks of four chunks.
fn launch() -> Launch {
    Launch::new(128 << 10, 4 << 10, false)
}

const IN_THIRD_CHUNK: Flaw = Flaw::Bit(2500);

/// Sends the block's sketch, and returns the chunk that the node asks for.
fn inquire(rig: &mut Rig, accuser: Name, signer: Name, block: &Block) -> Option<u32> {
    rig.say(accuser, rig.launch.inquiry(signer, block));
    let named = |message: &Message| match message {
        Message::WrongChunk { chunk, .. } => Some(*chunk),
        _ => None,
    };
    rig.take(accuser, named).pop()
}

fn sketches(rig: &mut Rig, holder: Name) -> Vec<Sketch> {
    rig.take(holder, |message| match message {
        Message::Inquiry { sketch, .. } => Some(Sketch::clone(sketch)),
        _ => None,
    })
}

fn excerpts(rig: &mut Rig, holder: Name) -> Vec<Excerpt> {
    rig.take(holder, |message| match message {
        Message::Excerpt(excerpt) => Some(Excerpt::clone(excerpt)),
        _ => None,
    })
}

fn victim() -> Rig {
    let mut rig = Rig::new(&launch(), Role::Player);
    rig.link_holder(ORIGIN);
    rig.key_round(ORIGIN);
    rig.link_holder(ATTACKER);
    assert_eq!(rig.upload(ATTACKER, 1, IN_THIRD_CHUNK), 1);
    rig.key_round(ORIGIN);
    rig
}

fn has_sent_the_block(rig: &Rig) -> bool {
    rig.sent.iter().any(|(_, message)| matches!(message, Message::Suspect(_)))
}

#[test]
fn a_victim_sends_a_holder_one_chunk_and_that_convicts() {
    let mut rig = victim();
    let (manifest, generation) = (rig.launch.manifest.clone(), rig.launch.generation(0));
    let sketch = sketches(&mut rig, ORIGIN).remove(0);
    let chunk = sketch.wrong_chunk(&manifest, &generation).unwrap();
    for _ in 0..3 {
        rig.say(ORIGIN, Message::WrongChunk { signer: id(ATTACKER), salt: sketch.salt, chunk });
    }
    let [excerpt] = excerpts(&mut rig, ORIGIN).try_into().expect("one for each inquiry");
    assert_eq!(excerpt.convict(&manifest, &generation).unwrap().culprit(), id(ATTACKER));
    assert!(!has_sent_the_block(&rig));
}

#[test]
fn a_silent_holder_is_asked_again_and_one_that_will_not_read_is_sent_the_block() {
    let mut rig = victim();
    rig.hang_up(ORIGIN);
    rig.link_holder(HONEST);
    rig.wait(INTERVAL);
    assert!(sketches(&mut rig, HONEST).len() > 1 && !has_sent_the_block(&rig));
    rig.say(HONEST, Message::GetSuspect(id(ATTACKER)));
    rig.wait(INTERVAL / 5);
    assert!(has_sent_the_block(&rig));
}

/// Its answer is probably in a queue on its uplink.
#[test]
fn a_silent_origin_is_asked_again_and_sent_the_block_once() {
    let mut rig = victim();
    rig.wait(INTERVAL);
    assert!(sketches(&mut rig, ORIGIN).len() > 1);
    assert_eq!(rig.take(ORIGIN, |it| matches!(it, Message::Suspect(_)).then_some(())).len(), 1);
}

#[test]
fn a_holder_expels_on_the_chunk_that_it_named() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    rig.link(TAKER);
    let block = rig.mix(ATTACKER, 0, IN_THIRD_CHUNK);
    assert_eq!(inquire(&mut rig, TAKER, ATTACKER, &block), Some(2));
    rig.say(TAKER, rig.launch.excerpt(ATTACKER, &block, 2));
    assert!(rig.node.has_expelled(&id(ATTACKER)));
}

#[test]
fn an_excerpt_of_a_good_block_costs_the_link_and_expels_nobody() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    rig.link(ATTACKER);
    let good = rig.mix(HONEST, 0, Flaw::None);
    assert_eq!(inquire(&mut rig, ATTACKER, HONEST, &good), None);
    rig.say(ATTACKER, rig.launch.excerpt(HONEST, &good, 0));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
}

#[test]
fn inquiries_that_convict_nobody_soon_stop_being_read_even_on_a_new_link() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    let mut answered = 0;
    for signer in 100..120 {
        rig.link(ATTACKER);
        let block = rig.mix(signer, 0, IN_THIRD_CHUNK);
        answered += inquire(&mut rig, ATTACKER, signer, &block).iter().count();
        rig.hang_up(ATTACKER);
    }
    assert_eq!(answered, 8);

    rig.link(TAKER);
    for signer in 100..120 {
        let block = rig.mix(signer, 0, IN_THIRD_CHUNK);
        let chunk = inquire(&mut rig, TAKER, signer, &block).expect("true ones are all read");
        rig.say(TAKER, rig.launch.excerpt(signer, &block, chunk));
    }
    assert_eq!(rig.node.progress().expelled, 20);
}

#[test]
fn an_excerpt_without_an_inquiry_is_not_read() {
    let mut rig = Rig::new(&launch(), Role::Seeder);
    rig.link(ATTACKER);
    let block = rig.mix(HONEST, 0, Flaw::None);
    rig.holds_jobs = true;
    rig.say(ATTACKER, rig.launch.excerpt(HONEST, &block, 0));
    assert!(rig.jobs.is_empty());
}

/// Each inquiry costs a read of 8 MiB at this size of block.
#[test]
fn thousands_of_tickets_share_one_budget_and_a_true_inquiry_goes_first() {
    let mut rig = Rig::with_block_cost(&launch(), Role::Seeder, 256 << 10);
    rig.link(TAKER);
    rig.holds_jobs = true;
    let good = rig.mix(HONEST, 0, Flaw::None);
    let Message::Inquiry { sketch, .. } = rig.launch.inquiry(HONEST, &good) else { unreachable!() };
    for name in 1000..2000 {
        rig.link(name);
        for signer in 100..108 {
            let sketch = sketch.clone();
            rig.say(name, Message::Inquiry { signer: id(signer), sketch, hops_left: 4 });
        }
        if name < 1900 {
            rig.hang_up(name);
        }
        rig.idle(Duration::from_millis(1));
    }
    assert!(rig.jobs.len() <= 64, "{} reads in a second", rig.jobs.len());

    rig.holds_jobs = false;
    let bad = rig.mix(ATTACKER, 0, IN_THIRD_CHUNK);
    rig.say(TAKER, rig.launch.inquiry(ATTACKER, &bad));
    rig.idle(Duration::from_millis(120));
    let is_named = |message: &Message| matches!(message, Message::WrongChunk { .. }).then_some(());
    assert_eq!(rig.take(TAKER, is_named).len(), 1);
}
