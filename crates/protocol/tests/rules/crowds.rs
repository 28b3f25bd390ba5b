//! A crowd of culprits is listed by whole keys, and seeders copy all of its proofs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use patchswarm_protocol::wire::{Message, Tally};
use patchswarm_protocol::{Memo, Role};
use patchswarm_trust::{LOG_PAGE_LEN, LogId, LogPart, PeerId};

use crate::owed_proofs::talk;
use crate::pairs::claim_route;
use crate::rig::{INTERVAL, LOG, Launch, Name, ORIGIN, Rig, id, identity};
use crate::{HONEST, TAKER};

const CROWD: Range<Name> = 100..400;

impl Rig {
    fn is_sent_proofs(&mut self, by: Name, culprits: Range<Name>) {
        for culprit in culprits {
            let proof = self.proof_against(culprit);
            self.say(by, Message::Proof(Box::new(proof)));
        }
    }

    fn tally(&mut self) -> Tally {
        self.wait(INTERVAL);
        let told =
            |it: &Message| if let Message::Status(it) = it { Some(it.convicted) } else { None };
        self.take(ORIGIN, told).pop().unwrap()
    }
}

fn asks(message: &Message) -> Option<Vec<PeerId>> {
    match message {
        Message::GetProofs(names) | Message::HurryProofs(names) => Some(names.clone()),
        _ => None,
    }
}

fn seeder() -> Rig {
    Rig::new(&Launch::of_generations(1), Role::Seeder)
}

#[test]
fn a_listed_crowd_stays_shut_out_after_a_restart() {
    let (mut origin, crowd) = (Rig::new(&Launch::of_generations(1), Role::Origin), 100..1300);
    origin.link(TAKER);
    origin.is_sent_proofs(TAKER, crowd.clone());
    origin.wait(INTERVAL / 4);

    let mut player = Rig::new(&origin.launch, Role::Player);
    player.referee.guilty.extend(crowd.clone().map(id));
    player.memos = origin.memos.clone();
    for rig in [&mut player, &mut origin] {
        rig.restart();
        assert_eq!(rig.node.progress().expelled as usize, crowd.len());
        assert!(crowd.clone().all(|culprit| !rig.link(culprit)) && rig.link(HONEST));
    }
}

/// No shorter name for a culprit tells it from every other key.
#[test]
fn a_crowd_is_listed_by_whole_keys() {
    let mut origin = Rig::new(&Launch::of_generations(1), Role::Origin);
    origin.link(TAKER);
    origin.is_sent_proofs(TAKER, CROWD);
    origin.wait(INTERVAL / 4);
    let keys = |it: &Memo| if let Memo::Log(it) = it { it.culprits.clone() } else { Vec::new() };
    let listed = BTreeSet::from_iter(origin.memos.iter().flat_map(keys));
    assert_eq!(listed.len(), CROWD.len());
    assert_eq!(listed, CROWD.map(id).collect());
}

#[test]
fn a_seeder_gets_every_proof_even_through_a_player() {
    let (mut asker, mut holder) = (seeder(), seeder());
    let mut between = Rig::new(&holder.launch, Role::Player);
    holder.link(ORIGIN);
    holder.is_sent_proofs(ORIGIN, 100..140);
    holder.list(ORIGIN, 100..140);
    holder.restart();
    assert!(
        holder.link(TAKER) && between.link(HONEST) && between.link(TAKER) && asker.link(HONEST)
    );
    for rig in [&mut asker, &mut between] {
        rig.referee.guilty.extend((100..140).map(id));
    }
    for _ in 0..80 {
        talk(&mut between, &mut holder);
        talk(&mut asker, &mut between);
        [&mut asker, &mut between, &mut holder].into_iter().for_each(|it| it.wait(INTERVAL / 10));
    }
    assert_eq!(asker.proofs, holder.proofs);
}

#[test]
fn culprits_that_are_listed_twice_count_once_and_tallies_agree_in_any_order() {
    let pages = [0, 1].map(|page| {
        let log = LogId { run: [page + 20; 8], ..LOG };
        let culprits = (100..110).map(id).collect();
        LogPart::issue(&seeder().launch.manifest, &identity(ORIGIN), (log, 0), &[], culprits)
    });
    let tallies = [0, 1, 2, 3].map(|first| {
        let mut rig = seeder();
        rig.link(ORIGIN);
        rig.referee.guilty.extend((100..110).map(id));
        for step in first..first + 4 {
            match step % 4 {
                2 => rig.is_sent_proofs(ORIGIN, 100..115),
                3 => rig.list(ORIGIN, 108..112),
                page => rig.say(ORIGIN, Message::Log(pages[page].clone())),
            }
        }
        for _ in 0..4 {
            for name in rig.take(ORIGIN, asks).concat() {
                let culprit = (100..115).find(|&it| name == id(it)).unwrap();
                rig.is_sent_proofs(ORIGIN, culprit..culprit + 1);
            }
        }
        assert_eq!(rig.node.progress().expelled, 15);
        rig.tally()
    });
    assert_eq!(tallies, [tallies[0]; 4]);
}

#[test]
fn a_proof_that_a_player_waits_for_overtakes_what_two_seeders_have_yet_to_copy() {
    let (mut lower, mut upper) = (seeder(), seeder());
    assert!(upper.link(ORIGIN) && lower.link(TAKER));
    for (rig, other) in [(&mut lower, HONEST), (&mut upper, TAKER)] {
        rig.connect(other, false);
        rig.say(other, Message::Hello(rig.hello(Some(rig.launch.ticket(other)), true)));
    }
    claim_route(&mut lower, HONEST, 1);
    upper.list(ORIGIN, CROWD);
    lower.referee.guilty.extend(CROWD.map(id));
    talk(&mut lower, &mut upper);

    lower.say(TAKER, Message::GetProofs(vec![id(150)]));
    talk(&mut lower, &mut upper);
    let under_way = upper.take(ORIGIN, asks).concat();
    let first = CROWD.into_iter().find(|&it| id(it) == under_way[0]).unwrap();
    upper.is_sent_proofs(ORIGIN, first..first + 1);
    assert_eq!(upper.take(ORIGIN, asks).concat()[0], id(150));
}

#[test]
fn a_seeder_gets_more_proofs_than_a_link_s_queue_holds_and_asks_in_batches() {
    let (mut rig, mut names) = (seeder(), BTreeMap::new());
    rig.link(ORIGIN);
    for page in 0..34 {
        let culprits = 100 + 500 * page..600 + 500 * page;
        rig.list(ORIGIN, culprits.clone());
        names.extend(culprits.map(|it| (id(it), it)));
    }
    let mut requests = 0;
    for _ in 0..4 {
        while let asked @ [_, ..] = &rig.take(ORIGIN, asks)[..] {
            requests += asked.len();
            asked
                .concat()
                .iter()
                .for_each(|it| rig.is_sent_proofs(ORIGIN, names[it]..names[it] + 1));
        }
        rig.wait(INTERVAL / 4);
    }
    assert!(rig.proofs.len() == 17_000 && requests < 1000, "{}, {requests}", rig.proofs.len());
}

#[test]
fn a_neighbour_that_only_refuses_is_asked_slowly_except_for_what_is_owed() {
    let mut rig = seeder();
    rig.link(ORIGIN);
    rig.list(ORIGIN, 100..4100);
    let refuse_all = |rig: &mut Rig| {
        let mut refused = 0;
        while let names @ [_, ..] = &rig.take(ORIGIN, asks).concat()[..] {
            refused += names.len();
            rig.say(ORIGIN, Message::LackProofs(names.to_vec()));
        }
        refused
    };
    assert!(refuse_all(&mut rig) < 600);
    assert!(!rig.link(100));
    assert_eq!(refuse_all(&mut rig), 1);
    rig.wait(INTERVAL / 2);
    assert!((200..300).contains(&refuse_all(&mut rig)));
}

/// The neighbour's line carries 400 proofs in an interval. A log page would wait behind what it owes.
#[test]
fn copying_proofs_keeps_a_slow_neighbour_s_line_busy_and_its_queue_short() {
    let (mut rig, mut names) = (seeder(), BTreeMap::new());
    rig.link(ORIGIN);
    rig.list(ORIGIN, 100..1100);
    names.extend((100..1100).map(|it| (id(it), it)));
    let mut queue = Vec::new();
    for _ in 0..200 {
        queue.extend(rig.take(ORIGIN, asks).concat());
        assert!(queue.len() <= 50, "{} proofs wait", queue.len());
        rig.wait(INTERVAL / 100);
        for name in queue.drain(..queue.len().min(4)) {
            rig.is_sent_proofs(ORIGIN, names[&name]..names[&name] + 1);
        }
    }
    assert!(rig.proofs.len() > 750, "{}", rig.proofs.len());
}

/// Three neighbours have the log, and the player's downlink carries 100 pages in an interval.
#[test]
fn a_slow_downlink_is_sent_each_page_of_a_long_log_about_once() {
    let (mut rig, holders) = (Rig::new(&Launch::of_generations(1), Role::Player), [10, 11, 12]);
    let pages = rig.sign_log(100..100 + 150 * LOG_PAGE_LEN as Name);
    for name in holders {
        rig.link(name);
        rig.say(name, Message::LogLengths(vec![(LOG, 150 * LOG_PAGE_LEN)]));
    }
    let (mut queue, mut sent) = (VecDeque::new(), 0);
    while rig.node.progress().expelled < 150 * LOG_PAGE_LEN {
        for name in holders {
            queue.extend(rig.take(name, |it| match *it {
                Message::GetLog(_, from) => Some((name, (from / LOG_PAGE_LEN) as usize)),
                _ => None,
            }));
        }
        rig.wait(INTERVAL / 100);
        let (name, page) = queue.pop_front().unwrap();
        rig.say(name, Message::Log(pages[page].clone()));
        sent += 1;
    }
    assert!(sent < 160, "{sent} pages were sent");
}
