//! Each start of an origin that lists somebody leaves a log, and nothing bounds their number.

use patchswarm_protocol::wire::{LIST_MAX, Message};
use patchswarm_trust::{LogId, LogPart};

use crate::rig::{INTERVAL, Name, ORIGIN, Rig, id, identity};
use crate::{HONEST, keyed_player};

const CULPRIT: Name = 100;

/// More than one neighbour may tell of at once.
const LOGS: u64 = 1_100;

fn log(run: u64) -> LogId {
    LogId { origin: 0, run: run.to_be_bytes(), begun: None }
}

fn deliver(rig: &mut Rig, via: Name, log: LogId) {
    rig.referee.guilty.insert(id(CULPRIT));
    let (manifest, origin) = (&rig.launch.manifest, identity(ORIGIN));
    let part = LogPart::issue(manifest, &origin, (log, 0), &[], vec![id(CULPRIT)]);
    rig.say(via, Message::Log(part));
}

fn logs_asked_for(rig: &mut Rig) -> Vec<LogId> {
    rig.take(HONEST, |message| match message {
        Message::GetLog(log, _) => Some(*log),
        _ => None,
    })
}

/// A new link's neighbour tells of all the logs, and answers every request. Returns how many came.
fn copy_logs(rig: &mut Rig) -> u64 {
    assert!(rig.link(HONEST));
    let lengths = Vec::from_iter((0..LOGS).map(|run| (log(run), 1)));
    lengths.chunks(LIST_MAX).for_each(|it| rig.say(HONEST, Message::LogLengths(it.to_vec())));
    let mut copied = 0;
    for _ in 0..100 {
        for log in logs_asked_for(rig) {
            deliver(rig, HONEST, log);
            copied += 1;
        }
        rig.wait(INTERVAL / 20);
    }
    assert!(rig.link_to(HONEST).is_some());
    copied
}

#[test]
fn a_peer_with_over_a_thousand_logs_still_hears_of_more() {
    let mut rig = keyed_player(1);
    let at_first = copy_logs(&mut rig);
    rig.hang_up(HONEST);
    assert_eq!(at_first + copy_logs(&mut rig), LOGS);
    rig.say(HONEST, Message::LogLengths(vec![(log(0), 20), (log(LOGS), 20)]));
    assert_eq!(logs_asked_for(&mut rig), [log(0), log(LOGS)]);
}

/// See journal/bugs/a-thousand-logs-made-a-peer-deaf.md.
#[test]
#[should_panic(expected = "known issue: one link brings only 1,024 logs")]
fn a_newcomer_copies_every_log_on_its_first_link() {
    let copied = copy_logs(&mut keyed_player(1));
    assert!(copied == LOGS, "known issue: one link brings only 1,024 logs, {copied} here");
}
