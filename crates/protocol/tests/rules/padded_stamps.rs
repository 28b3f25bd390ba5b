//! A parent can make a stamp's path just as long as we accept, and so too long for our children.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Status};
use patchswarm_trust::{Digest, NoncePath, NonceStep};

use crate::rig::{INTERVAL, Launch, Name, Rig};
use crate::{ATTACKER, HONEST, TAKER};

/// The longest path that a peer takes.
const STEPS_MAX: usize = 96;

fn link_parent(rig: &mut Rig, name: Name) {
    rig.link(name);
    let status = Status { distance: Some(3), ..rig.plain_status() };
    rig.say(name, Message::Status(status));
}

fn answer_seals(rig: &mut Rig, parent: Name, steps: usize) {
    let seals =
        rig.take(parent, |it| if let Message::Seal(seal) = it { Some(*seal) } else { None });
    for seal in seals {
        let path = NoncePath { steps: vec![NonceStep::Left(seal); steps] };
        let mut stamp = rig.stamp(path.root_from(&seal), [rig.now.wall_ms; 2]);
        if let Message::Stamp(reply) = &mut stamp {
            (reply.seal, reply.path) = (seal, path);
        }
        rig.say(parent, stamp);
    }
}

/// Whether a child gets a stamp that it can use, when the padders were there first and are quicker.
fn is_served_despite(padders: &[Name]) -> bool {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    padders.iter().chain(&[HONEST]).for_each(|&name| link_parent(&mut rig, name));
    rig.link(TAKER);
    for seal in 0..16 {
        rig.say(TAKER, Message::Seal(Digest([seal; 32])));
        rig.wait(INTERVAL / 8);
        padders.iter().for_each(|&name| answer_seals(&mut rig, name, STEPS_MAX));
        answer_seals(&mut rig, HONEST, 2);
    }
    let is_usable =
        |it: &Message| matches!(it, Message::Stamp(it) if it.path.steps.len() <= STEPS_MAX);
    rig.sent.iter().any(|(to, message)| *to == TAKER && is_usable(message))
}

#[test]
fn a_shorter_path_is_passed_on_as_well() {
    assert!(is_served_despite(&[ATTACKER]));
}

#[test]
fn parents_that_all_pad_are_replaced() {
    assert!(is_served_despite(&[10, 11, 12]));
}
