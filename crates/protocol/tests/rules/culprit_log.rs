//! An origin's log shuts culprits out at once, and a player fetches a proof only when it needs one.

use patchswarm_protocol::wire::{CloseReason, Message, Status};
use patchswarm_protocol::{Event, Fault, Input, Role};
use patchswarm_trust::{LOG_PAGE_LEN, LogId, LogPart, PeerId};

use crate::pairs::pump;
use crate::rig::{Flaw, INTERVAL, LOG, Launch, Name, ORIGIN, Rig, id};
use crate::{ATTACKER, HONEST, TAKER, keyed_player};

/// More culprits than two pages hold.
const CROWD: std::ops::Range<Name> = 100..400;

impl Rig {
    /// The node, a holder, is sent a bad block and convicts its signer.
    pub(crate) fn inject(&mut self, culprit: Name) {
        self.link(culprit);
        let block = self.mix(culprit, 0, Flaw::Bit(0));
        self.say(culprit, Message::Block(block));
    }

    pub(crate) fn proofs_asked_of(&mut self, name: Name) -> Vec<PeerId> {
        let asked = self.take(name, |message| match message {
            Message::GetProofs(culprits) => Some(culprits.clone()),
            _ => None,
        });
        asked.concat()
    }

    fn pages_asked_of(&mut self, name: Name) -> Vec<u32> {
        self.take(name, |message| match message {
            Message::GetLog(_, from) => Some(*from),
            _ => None,
        })
    }

    fn vouched(&self) -> Vec<PeerId> {
        let names = self.events.iter().flat_map(|event| match event {
            Event::Listed { culprits } => culprits.as_slice(),
            _ => &[],
        });
        names.copied().collect()
    }
}

fn origin() -> Rig {
    Rig::new(&Launch::of_generations(1), Role::Origin)
}

/// A player whose origin has listed the whole crowd.
fn notified_player() -> Rig {
    let mut rig = keyed_player(1);
    assert!(rig.link(CROWD.start));
    rig.list(ORIGIN, CROWD);
    rig
}

fn parts_sent(rig: &mut Rig, name: Name) -> Vec<LogPart> {
    rig.take(name, |message| match message {
        Message::Log(part) => Some(part.clone()),
        _ => None,
    })
}

#[test]
fn a_log_shuts_a_crowd_out_at_once_and_a_proof_is_fetched_only_for_one_that_calls() {
    let mut rig = notified_player();
    assert_eq!(rig.link_to(CROWD.start), None);
    (0..20).for_each(|_| rig.key_round(ORIGIN));
    assert_eq!(rig.node.progress().expelled as usize, CROWD.len());
    assert_eq!(rig.proofs_asked_of(ORIGIN), []);

    assert!(!rig.link(150));
    rig.give(Input::FetchProof(id(151)));
    assert_eq!(rig.proofs_asked_of(ORIGIN), [id(150), id(151)]);
    let proof = rig.proof_against(150);
    rig.say(ORIGIN, Message::Proof(Box::new(proof)));
    assert!(rig.has_expelled(150));
}

/// The lab knows of a real attacker's call only by this answer, so silence would escape promise 3b.
#[test]
fn a_suspended_caller_is_told_that_it_is_expelled() {
    let mut rig = notified_player();
    assert!(!rig.link(150));
    let said = rig.take(150, |message| Some(message.clone()));
    assert_eq!(said, [Message::Goodbye(CloseReason::Expelled)]);
}

#[test]
fn a_seeder_asks_for_every_proof() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    rig.link(ORIGIN);
    rig.list(ORIGIN, CROWD);
    let proofs: Vec<_> = CROWD.map(|culprit| rig.proof_against(culprit)).collect();
    for _ in 0..40 {
        for culprit in rig.proofs_asked_of(ORIGIN) {
            let proof = proofs.iter().find(|proof| proof.accused() == culprit).unwrap();
            rig.say(ORIGIN, Message::Proof(Box::new(proof.clone())));
        }
    }
    assert!(CROWD.into_iter().all(|culprit| rig.has_expelled(culprit)));
}

#[test]
fn a_suspension_outlasts_restarts_and_lapses_16_intervals_after_the_first_call() {
    let mut rig = notified_player();
    rig.wait(INTERVAL * 40);
    rig.restart();
    assert!(!rig.link(CROWD.start));
    for _ in 0..3 {
        rig.wait(INTERVAL * 5);
        rig.restart();
        rig.link(ORIGIN);
        rig.list(ORIGIN, [CROWD.start]);
        assert!(!rig.link(CROWD.start));
    }
    rig.wait(INTERVAL);
    assert!(rig.link(CROWD.start));
    rig.restart();
    assert!(rig.link(CROWD.start) && !rig.link(CROWD.start + 1));
}

#[test]
fn a_lapse_by_a_clock_that_was_ahead_ends_when_that_is_put_right() {
    for restarts_again in [false, true] {
        let mut rig = notified_player();
        assert!(!rig.link(CROWD.start));
        rig.now.wall_ms += 3_600_000;
        rig.restart();
        assert!(rig.link(CROWD.start), "for all that it knows, an hour has passed");
        rig.now.wall_ms -= 3_600_000;
        restarts_again.then(|| rig.restart());
        rig.wait(INTERVAL / 4);
        assert_eq!(rig.link_to(CROWD.start), None);
        rig.wait(INTERVAL * 15);
        assert!(!rig.link(CROWD.start));
        rig.wait(INTERVAL * 3 / 4);
        assert!(rig.link(CROWD.start));
    }
}

#[test]
fn a_proof_is_still_looked_for_after_its_suspension_has_lapsed() {
    let mut rig = notified_player();
    assert!(!rig.link(CROWD.start));
    rig.wait(INTERVAL * 20);
    assert!(rig.link(CROWD.start) && rig.link(HONEST));
    rig.wait(INTERVAL / 4);
    assert_eq!(rig.proofs_asked_of(HONEST), [id(CROWD.start)]);
    let proof = rig.proof_against(CROWD.start);
    rig.say(HONEST, Message::Proof(Box::new(proof)));
    assert_eq!(rig.link_to(CROWD.start), None);
}

#[test]
fn proofs_that_cannot_be_had_do_not_hold_up_the_rest_when_every_culprit_calls() {
    let mut rig = notified_player();
    let lost = Vec::from_iter((100..164).map(id));
    let proofs: Vec<_> = CROWD.map(|culprit| rig.proof_against(culprit)).collect();
    assert!(CROWD.into_iter().all(|culprit| !rig.link(culprit)));
    // Forty round trips of a twentieth of an interval each.
    for _ in 0..40 {
        let asked = rig.proofs_asked_of(ORIGIN);
        assert!(asked.len() <= 32);
        for culprit in asked {
            let proof = proofs.iter().find(|proof| proof.accused() == culprit).unwrap();
            match lost.contains(&culprit) {
                true => rig.say(ORIGIN, Message::LackProofs(vec![culprit])),
                false => rig.say(ORIGIN, Message::Proof(Box::new(proof.clone()))),
            }
        }
        rig.wait(INTERVAL / 20);
    }
    assert_eq!(rig.proofs.len(), CROWD.len() - lost.len());
}

#[test]
fn an_altered_log_shuts_out_nobody_but_its_bearer() {
    let mut rig = keyed_player(1);
    rig.link(ATTACKER);
    let part = LogPart { culprits: vec![id(HONEST)], ..rig.sign_log([TAKER]).remove(0) };
    rig.say(ATTACKER, Message::Log(part));
    assert_eq!(rig.fault_of(ATTACKER), Some(Fault::Forgery));
    assert!(rig.link(HONEST));
}

#[test]
fn an_origin_lists_a_culprit_only_once_its_proof_is_verified_and_synced() {
    let mut rig = origin();
    rig.holds_syncs = true;
    rig.inject(ATTACKER);
    rig.link(TAKER);
    let good = rig.mix(HONEST, 0, Flaw::None);
    rig.say(TAKER, Message::Proof(Box::new(rig.launch.proof(HONEST, &good, 0).unwrap())));
    rig.wait(INTERVAL);
    assert_eq!(rig.vouched(), []);
    rig.give(Input::ProofSynced(id(ATTACKER)));
    assert_eq!(rig.vouched(), [id(ATTACKER)]);
}

/// With the same name, neighbours that have one entry would see nothing new in its first.
#[test]
fn an_origin_that_is_rolled_back_starts_another_log() {
    let mut rig = origin();
    let logs = [ATTACKER, 50].map(|culprit| {
        (rig.memos, rig.proofs) = Default::default();
        rig.restart();
        rig.link(TAKER);
        rig.inject(culprit);
        parts_sent(&mut rig, TAKER)[0].log
    });
    assert_ne!(logs[0], logs[1]);
}

#[test]
fn origins_share_a_flood_between_their_logs_unless_the_other_is_too_slow() {
    for other_lists in [true, false] {
        let mut rig = origin();
        rig.link(ORIGIN);
        CROWD.for_each(|culprit| rig.inject(culprit));
        rig.wait(INTERVAL / 10);
        let first = rig.vouched();
        assert!((130..200).contains(&first.len()), "{}", first.len());
        if other_lists {
            rig.list(ORIGIN, CROWD.filter(|&culprit| !first.contains(&id(culprit))));
        }
        rig.wait(INTERVAL / 4);
        assert_eq!(rig.vouched().len(), if other_lists { first.len() } else { CROWD.len() });
    }
}

#[test]
fn a_few_new_entries_go_to_every_neighbour_and_then_only_the_length() {
    let mut rig = keyed_player(1);
    rig.link(TAKER);
    (100..140).for_each(|culprit| rig.list(ORIGIN, [culprit]));
    assert!((1..20).contains(&parts_sent(&mut rig, TAKER).len()));
    rig.wait(INTERVAL / 3);
    let lengths = rig.take(TAKER, |message| match message {
        Message::LogLengths(lengths) => Some(lengths[0]),
        _ => None,
    });
    let [(log, 40)] = lengths[..] else { panic!("{lengths:?}") };
    rig.say(TAKER, Message::GetLog(log, 0));
    assert_eq!(parts_sent(&mut rig, TAKER)[0].culprits.len(), 40);
}

#[test]
fn parents_that_promise_a_log_and_send_nothing_delay_it_by_under_half_an_interval() {
    let mut rig = keyed_player(1);
    let parts = rig.sign_log(100..100 + 12 * LOG_PAGE_LEN as Name);
    let made_up = (LogId { origin: 0, run: [9; 8], begun: None }, 1 << 20);
    let real = (parts[0].log, parts[11].end());
    for liar in 10..20 {
        rig.link(liar);
        rig.say(liar, Message::Status(Status { distance: Some(1), ..rig.plain_status() }));
        rig.say(liar, Message::LogLengths(vec![real, made_up]));
    }
    rig.link(HONEST);
    rig.say(HONEST, Message::LogLengths(vec![real]));
    for _ in 0..10 {
        for from in rig.pages_asked_of(HONEST) {
            rig.say(HONEST, Message::Log(parts[(from / LOG_PAGE_LEN) as usize].clone()));
        }
        rig.wait(INTERVAL / 20);
    }
    assert_eq!(rig.node.progress().expelled, 12 * LOG_PAGE_LEN);
    assert!((10..20).all(|liar| rig.pages_asked_of(liar).len() <= 4));
}

#[test]
fn a_peer_that_was_away_asks_only_for_what_it_has_missed() {
    let mut rig = notified_player();
    rig.restart();
    let missed = rig.sign_log([50, 51]).remove(0);
    rig.link(HONEST);
    rig.say(HONEST, Message::LogLengths(vec![(missed.log, missed.end())]));
    assert_eq!(rig.pages_asked_of(HONEST), [CROWD.len() as u32]);
}

#[test]
fn a_page_of_a_log_is_sent_on_one_link_again_only_if_it_has_grown() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Seeder);
    assert!(rig.link(ORIGIN));
    rig.list(ORIGIN, [50, 51]);
    assert!(rig.link(ATTACKER));
    (0..100).for_each(|from| rig.say(ATTACKER, Message::GetLog(LOG, from % 2)));
    assert_eq!(parts_sent(&mut rig, ATTACKER).len(), 1);
    rig.list(ORIGIN, 52..70);
    rig.say(ATTACKER, Message::GetLog(LOG, 2));
    assert_eq!(parts_sent(&mut rig, ATTACKER).pop().map(|part| part.end()), Some(20));
}

#[test]
fn one_answer_settles_all_the_requests_that_were_made_for_its_page() {
    let mut rig = keyed_player(1);
    assert!(rig.link(HONEST));
    let parts = rig.sign_log(CROWD);
    (1..=8).for_each(|len| rig.say(HONEST, Message::LogLengths(vec![(LOG, len * 10)])));
    assert_eq!(rig.pages_asked_of(HONEST), [0]);
    rig.say(HONEST, Message::Log(parts[0].clone()));
    (1..=4).for_each(|more| rig.say(HONEST, Message::LogLengths(vec![(LOG, LOG_PAGE_LEN + more)])));
    assert_eq!(rig.pages_asked_of(HONEST), [LOG_PAGE_LEN]);
}

#[test]
fn a_page_that_grows_on_its_way_is_asked_for_again_only_once_it_has_come() {
    let mut rig = keyed_player(1);
    assert!(rig.link(HONEST));
    let [first, second, news] = [100..140, 140..180, 180..182].map(|it| rig.sign_log(it).remove(0));
    rig.say(HONEST, Message::LogLengths(vec![(LOG, first.end())]));
    rig.say(HONEST, Message::LogLengths(vec![(LOG, second.end())]));
    rig.say(HONEST, Message::Log(news));
    assert_eq!(rig.pages_asked_of(HONEST), [0]);
    rig.say(HONEST, Message::Log(first));
    assert_eq!(rig.pages_asked_of(HONEST), [40]);
    rig.say(HONEST, Message::Log(second));
    assert_eq!(rig.pages_asked_of(HONEST), [80]);
}

/// Each of two players has one page of the log.
#[test]
fn a_page_is_passed_on_though_the_one_before_it_never_came() {
    let [mut rig, mut other] = [(); 2].map(|()| keyed_player(1));
    let pages = rig.sign_log(CROWD);
    other.sign_log(CROWD);
    rig.say(ORIGIN, Message::Log(pages[1].clone()));
    assert!(!rig.link(CROWD.start + 130) && rig.link(HONEST) && other.link(TAKER));
    let mut talk = |other: &mut Rig| {
        for _ in 0..10 {
            [&mut rig, &mut *other].into_iter().for_each(|it| it.wait(INTERVAL / 10));
            pump((&mut rig, HONEST), (other, TAKER));
        }
        [rig.node.progress().expelled, other.node.progress().expelled]
    };
    assert_eq!(talk(&mut other), [LOG_PAGE_LEN; 2]);
    other.say(ORIGIN, Message::Log(pages[0].clone()));
    assert_eq!(talk(&mut other), [2 * LOG_PAGE_LEN; 2], "the first page must go the other way");
}
