//! A block is judged only once it is written, so a slow disk must slow the requests.

use std::time::Duration;

use patchswarm_protocol::Role;

use crate::paced::{Holder, is_time_for, millis, player, run, seconds};
use crate::rig::{INTERVAL, Launch, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST};

/// 6.5 MB/s, on a line that is ten times as fast.
const WRITE_TIME: Duration = millis(40);

#[test]
fn no_block_waits_long_for_a_disk_that_is_slower_than_the_line() {
    let mut rig = player(8, true);
    rig.holds_jobs = true;
    let mut holders =
        [0, 1, 2].map(|it| Holder::link(&mut rig, HONEST + 100 + it, millis(1), millis(20)));
    let mut longest = Duration::ZERO;
    let took = run(&mut rig, seconds(30), |rig| {
        holders.iter_mut().for_each(|holder| holder.step(rig));
        while let Some(place) = rig.jobs.iter().position(|job| !job.writes()) {
            rig.finish_job(place);
        }
        longest = longest.max(WRITE_TIME * rig.jobs.len() as u32);
        if is_time_for(rig, WRITE_TIME) && !rig.jobs.is_empty() {
            rig.finish_job(0);
        }
    });
    assert!(longest < INTERVAL, "a write waited for {longest:?}");
    // The disk is still kept busy.
    assert!(took.is_some_and(|took| took < WRITE_TIME * 8 * 32 * 3 / 2), "{took:?}");
}

#[test]
fn a_disk_that_has_caught_up_holds_back_no_slow_sender() {
    let mut rig = player(8, true);
    let mut holders = Vec::from_iter(
        (100..112).map(|name| Holder::link(&mut rig, name, millis(500), millis(20))),
    );
    let took = run(&mut rig, seconds(30), |rig| {
        // It stops for 0.3 s in each second.
        rig.holds_jobs = rig.now.monotonic.since_start().subsec_millis() < 300;
        holders.iter_mut().for_each(|holder| holder.step(rig));
    });
    // They send 24 blocks a second between them.
    assert!(took.is_some_and(|took| took < seconds(13)), "{took:?}");
}

/// On a stalled disk the writes wait, and nothing else does.
fn finish_all_but_writes(rig: &mut Rig) {
    while let Some(place) = rig.jobs.iter().position(|job| !job.writes()) {
        rig.finish_job(place);
    }
}

#[test]
fn a_block_that_is_not_to_be_written_is_judged_while_writes_wait() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ORIGIN);
    rig.holds_jobs = true;
    rig.inject(ATTACKER);
    finish_all_but_writes(&mut rig);
    assert!(rig.node.has_expelled(&id(ATTACKER)));
}
