//! What a crowd with many tickets can make a source hold.

use std::ops::Range;

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::{Digest, PeerId};

use crate::heap::Gauge;
use crate::rig::{Flaw, INTERVAL, LOG, Launch, Name, Rig, id};
use crate::{ATTACKER, HONEST};

const CROWD: Range<Name> = 100..280;
const CULPRIT: Name = 50;

fn send_suspect(rig: &mut Rig, accuser: Name, signer: Name) {
    let block = rig.mix(signer, 0, Flaw::Bit(0));
    rig.say(accuser, Message::Suspect(Box::new(rig.launch.suspect(signer, block, false))));
}

#[test]
fn suspects_that_come_faster_than_they_are_judged_wait_only_in_so_much_memory() {
    let mut rig = Rig::with_block_cost(&Launch::of_generations(1), Role::Seeder, 1 << 20);
    [HONEST, ATTACKER].into_iter().for_each(|name| _ = rig.link(name));
    for signers in [100..300, 300..500] {
        rig.holds_jobs = true;
        signers.clone().for_each(|signer| send_suspect(&mut rig, ATTACKER, signer));
        send_suspect(&mut rig, HONEST, signers.start + 1000);
        assert!(rig.jobs.len() <= 32, "{} blocks of 1 MiB wait", rig.jobs.len());
        rig.finish_jobs();
        assert!([0, 1000].iter().all(|it| rig.node.has_expelled(&id(signers.start + it))));
    }
}

/// Each link sends so many of these messages. An honest neighbour's offer must still be taken up.
fn mib_held_for(count: usize, message: impl Fn(Vec<PeerId>) -> Message) -> isize {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    assert!(rig.link(HONEST) && CROWD.into_iter().all(|name| rig.link(name)));
    let mut invented = (0u32..).map(|number| PeerId(Digest::of(&number.to_le_bytes()).0));
    let gauge = Gauge::new();
    for name in CROWD {
        for _ in 0..count {
            rig.say(name, message(invented.by_ref().take(LIST_MAX).collect()));
        }
        assert!(rig.link_to(name).is_some(), "it kept to its budget");
    }
    rig.wait(INTERVAL / 4);
    rig.say(HONEST, Message::HaveProofs(vec![id(CULPRIT)]));
    assert!(rig.sent.contains(&(HONEST, Message::GetProofs(vec![id(CULPRIT)]))));
    gauge.kib() >> 10
}

#[test]
fn invented_culprits_and_logs_on_every_link_share_one_limit() {
    let held = [
        mib_held_for(16_384 / LIST_MAX, Message::HaveProofs),
        mib_held_for(16_384 / LIST_MAX, Message::GetProofs),
        mib_held_for(1, |_| Message::LogLengths(vec![(LOG, 1 << 30)])),
    ];
    assert!(held.iter().all(|&mib| mib < 64), "{held:?} MiB");
}
