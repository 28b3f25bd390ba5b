//! Real nodes that hand each other their evidence, for the tests in which it must travel.

use std::ops::Range;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Status};

use crate::TAKER;
use crate::rig::{Launch, Name, Rig, id};

fn evidence(message: &Message) -> Option<Message> {
    use Message::*;
    let accusing = matches!(
        message,
        Inquiry { .. }
            | WrongChunk { .. }
            | Excerpt(_)
            | Suspect(_)
            | HaveSuspect(_)
            | GetSuspect(_)
            | Audit { .. }
            | Review { .. }
    );
    let proving =
        matches!(message, Proof(_) | UrgentProof(_) | HaveProofs(_) | GetProofs(_) | LackProofs(_));
    let listing = matches!(message, LogLengths(_) | LogPages(_) | GetLog(..) | Log(_));
    (accusing || proving || listing).then(|| message.clone())
}

/// Delivers all evidence between two real nodes, which know each other by these names.
pub(crate) fn pump((one, knows_other): (&mut Rig, Name), (other, knows_one): (&mut Rig, Name)) {
    loop {
        let (there, back) = (one.take(knows_other, evidence), other.take(knows_one, evidence));
        if there.is_empty() && back.is_empty() {
            return;
        }
        there.into_iter().for_each(|it| other.say(knows_one, it));
        back.into_iter().for_each(|it| one.say(knows_other, it));
    }
}

/// A seeder that knows its one neighbour as [`TAKER`].
pub(crate) fn holder(launch: &Launch, guilty: Range<Name>) -> Rig {
    let mut holder = Rig::new(launch, Role::Seeder);
    holder.link(TAKER);
    holder.referee.guilty.extend(guilty.map(id));
    holder
}

pub(crate) fn claim_route(rig: &mut Rig, name: Name, distance: u8) {
    let status = Status { distance: Some(distance), ..rig.plain_status() };
    rig.say(name, Message::Status(status));
}
