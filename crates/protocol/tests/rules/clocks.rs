//! Wrong clocks are noticed in time, though an origin's own has slipped.

use patchswarm_protocol::wire::{Message, StampReply, Status};
use patchswarm_protocol::{Event, Input, Role};
use patchswarm_trust::{Chain, Digest, NoncePath, Stamp};

use crate::keyed_player;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, Rig, identity, rng};

pub(crate) const SECOND_ORIGIN: Name = OWN_ORIGIN;
pub(crate) const FAR_MS: i64 = 10_000;

impl Rig {
    pub(crate) fn is_refused(&self) -> bool {
        self.node.progress().refused
    }

    /// Answers the seals that went to this origin with a span of time, counted from our own.
    pub(crate) fn tell_time(&mut self, origin: Name, span_ms: [i64; 2]) {
        self.tell_time_as(origin, span_ms, false);
    }

    pub(crate) fn tell_time_as(&mut self, origin: Name, span_ms: [i64; 2], is_synchronised: bool) {
        let manifest = self.launch.manifest.clone();
        let chain = match origin {
            ORIGIN => self.chain.id(),
            _ => Chain::new(&manifest, 1, 8, &mut rng(5)).id(),
        };
        let [from_ms, to_ms] = span_ms.map(|ms| self.now.wall_ms.saturating_add_signed(ms));
        let seals = self.take(origin, |message| match message {
            Message::Seal(seal) => Some(*seal),
            _ => None,
        });
        for seal in seals {
            let (signer, index) = (identity(origin), self.next_key);
            let mut stamp = Stamp::issue(&manifest, &signer, chain, index, seal, from_ms, to_ms);
            stamp.word.is_synchronised = is_synchronised;
            let stamp = stamp.signed(&manifest, &signer);
            let reply = StampReply { seal, path: NoncePath::default(), stamp };
            self.say(origin, Message::Stamp(Box::new(reply)));
        }
    }

    pub(crate) fn tell_time_for(&mut self, twentieths: u32, claims: &[(Name, [i64; 2])]) {
        for _ in 0..twentieths {
            self.wait(INTERVAL / 20);
            claims.iter().for_each(|&(origin, span)| self.tell_time(origin, span));
        }
    }

    pub(crate) fn vote(&mut self, name: Name, ahead_ms: i64) {
        let wall_ms = self.now.wall_ms.saturating_add_signed(ahead_ms);
        let status = Status { wall_ms, ..self.plain_status() };
        self.say(name, Message::Status(status));
    }
}

/// The second span is no wider than a slow forwarder makes one.
#[test]
fn a_passing_doubt_or_delay_does_not_acquit_until_the_next_key() {
    for (wide, exact) in [([0, FAR_MS], FAR_MS), ([400, 800], 700)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        for _ in 0..3 {
            rig.tell_time_for(20, &[(ORIGIN, wide)]);
            let key = rig.disclose();
            rig.say(ORIGIN, key);
        }
        assert!(!rig.is_refused());
        rig.tell_time_for(8, &[(ORIGIN, [exact; 2])]);
        assert!(rig.is_refused());
    }
}

#[test]
fn an_origin_that_loses_time_does_not_acquit_a_peer_that_is_behind_by_as_much() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [FAR_MS; 2]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    assert!(rig.is_refused());
    rig.tell_time_for(40, &[(ORIGIN, [0; 2]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn nor_does_one_that_leaps_ahead_acquit_a_peer_that_is_ahead_by_as_much() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
    rig.tell_time_for(40, &[(ORIGIN, [0; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

/// After the repair of a freeze, the origin that has not answered yet only seems the steadier.
#[test]
fn a_reading_from_before_a_freeze_does_not_outrank_one_from_after() {
    let mut rig = player_with_two_origins();
    rig.now.wall_ms += FAR_MS as u64;
    rig.sent.clear();
    rig.tell_time_for(10, &[(ORIGIN, [0; 2])]);
    assert!(!was_ever_refused(&rig));
}

/// Three keys come at once, and no stamp.
fn find_keys_waiting(rig: &mut Rig) {
    for _ in 0..3 {
        let key = rig.disclose();
        rig.say(ORIGIN, key);
    }
    rig.wait(INTERVAL / 10);
}

#[test]
fn keys_alone_show_a_thawed_peer_that_it_is_behind_until_its_clock_is_put_right() {
    let mut rig = keyed_player(1);
    find_keys_waiting(&mut rig);
    assert!(rig.is_refused());
    rig.now.wall_ms += 3 * INTERVAL.as_millis() as u64;
    rig.wait(INTERVAL / 10);
    assert!(!rig.is_refused());
}

/// The keys void the seal that is on its way, and show nothing against a clock that is ahead.
#[test]
fn a_peer_seals_again_at_once_when_keys_show_that_it_was_frozen() {
    let mut rig = keyed_player(1);
    rig.now.wall_ms += 10 * FAR_MS as u64;
    rig.wait(INTERVAL / 10);
    let seals = Vec::from_iter(rig.sent.drain(..).filter(|it| matches!(it.1, Message::Seal(_))));
    assert!(!seals.is_empty());
    for _ in 0..3 {
        let key = rig.disclose();
        rig.say(ORIGIN, key);
    }
    rig.sent.extend(seals);
    rig.tell_time(ORIGIN, [-FAR_MS; 2]);
    rig.tell_time_for(8, &[(ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn keys_that_waited_out_a_pause_refuse_nobody() {
    let mut rig = keyed_player(1);
    rig.pause(INTERVAL * 3);
    find_keys_waiting(&mut rig);
    assert!(!was_ever_refused(&rig));
}

/// To the origin, its freeze took no time, so the other's last vote still seems to agree.
#[test]
fn a_witness_that_went_during_a_freeze_does_not_bear_an_origin_out() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.link(ORIGIN);
    rig.vote(ORIGIN, 0);
    (10..14).for_each(|player| assert!(rig.link(player)));
    for _ in 0..3 {
        (10..14).for_each(|player| rig.vote(player, FAR_MS));
        rig.idle(INTERVAL / 2);
    }
    assert!(rig.events.iter().any(|event| matches!(event, Event::Doubted { .. })));
}

/// Every message waits in the origin's queues, from each neighbour's first on, as in a stampede.
#[test]
fn an_origin_that_is_far_behind_with_its_work_doubts_only_a_clock_that_is_wrong() {
    const LAG: u32 = 4;
    let doubts = |origin_ahead_ms: i64| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
        let mut queue = std::collections::VecDeque::new();
        for round in 0..40 {
            assert!(rig.link(10 + round));
            let wall_ms = rig.now.wall_ms.saturating_add_signed(-origin_ahead_ms);
            queue.push_back((round, Status { wall_ms, ..rig.plain_status() }));
            rig.wait(INTERVAL);
            if let Some((last, status)) = queue.pop_front_if(|_| u32::from(round) >= LAG) {
                (0..=last).for_each(|name| rig.say(10 + name, Message::Status(status.clone())));
            }
        }
        rig.events.iter().any(|event| matches!(event, Event::Doubted { .. }))
    };
    let lag_ms = (INTERVAL * (LAG + 1)).as_millis() as i64;
    assert_eq!([0, FAR_MS, -FAR_MS - lag_ms].map(doubts), [false, true, true]);
}

/// A player with a right clock, on which both origins have agreed.
pub(crate) fn player_with_two_origins() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [0; 2]), (SECOND_ORIGIN, [0; 2])]);
    rig
}

pub(crate) fn was_ever_refused(rig: &Rig) -> bool {
    rig.events.iter().any(|event| matches!(event, Event::Refused { .. }))
}

#[test]
fn a_wrong_origin_that_was_heard_last_does_not_refuse_when_the_right_ones_word_lapses() {
    let mut rig = player_with_two_origins();
    rig.tell_time_for(20, &[(ORIGIN, [0; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    rig.hang_up(ORIGIN);
    rig.tell_time_for(10, &[(SECOND_ORIGIN, [-FAR_MS; 2])]);
    rig.wait(INTERVAL * 10);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn one_stamp_that_was_held_up_does_not_outweigh_another_origins_for_long() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(4, &[(ORIGIN, [400, 800])]);
    rig.hang_up(ORIGIN);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(16, &[(SECOND_ORIGIN, [700; 2])]);
    assert!(rig.is_refused());
}

/// A step forward may be the repair of a freeze.
#[test]
fn a_step_back_is_refused_with_no_origin_in_reach_until_it_is_undone() {
    let mut rig = keyed_player(1);
    rig.hang_up(ORIGIN);
    for (step_ms, is_refused) in [(-FAR_MS, true), (FAR_MS, false), (FAR_MS, false)] {
        rig.wait(INTERVAL * 10);
        rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(step_ms);
        rig.wait(INTERVAL / 10);
        assert_eq!(rig.is_refused(), is_refused);
    }
}

#[test]
fn an_origin_that_loses_time_is_not_believed_over_a_steady_one_that_has_been_outvoted() {
    let mut rig = player_with_two_origins();
    rig.tell_time_for(60, &[(ORIGIN, [-FAR_MS, 0]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_doubted_span_ends_a_refusal_only_if_our_clock_is_near_one_of_its_ends() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS; 2])]);
    rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS, FAR_MS])]);
    assert!(rig.is_refused());
    rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS, 500])]);
    assert!(!rig.is_refused());
}

#[test]
fn a_stamp_that_waited_out_a_pause_refuses_nobody() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.wait(INTERVAL / 5);
    rig.pause(INTERVAL * 5);
    rig.tell_time(ORIGIN, [FAR_MS; 2]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_slow_stamp_refuses_at_once_only_a_clock_that_no_thaw_could_explain() {
    let is_refused = |ahead_ms: i64| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.wait(INTERVAL / 5);
        let seals = std::mem::take(&mut rig.sent);
        rig.wait(INTERVAL * 3 / 5);
        rig.sent = seals;
        rig.tell_time(ORIGIN, [-ahead_ms; 2]);
        rig.wait(INTERVAL / 10);
        rig.is_refused()
    };
    assert_eq!([FAR_MS, 6 * FAR_MS].map(is_refused), [false, true]);
}

#[test]
fn a_busy_forwarder_passes_on_both_stamps_only_while_the_origins_disagree() {
    let stamps_passed_on = |first_ms: i64| {
        let mut rig = player_with_two_origins();
        (10..30).for_each(|name| assert!(rig.link(name)));
        let mut passed_on = 0;
        for round in 0..10 {
            (10..30).for_each(|name| rig.say(name, Message::Seal(Digest([round; 32]))));
            rig.tell_time_for(2, &[(SECOND_ORIGIN, [first_ms; 2]), (ORIGIN, [0; 2])]);
            passed_on = rig.take(10, |it| matches!(it, Message::Stamp(_)).then_some(())).len();
        }
        passed_on
    };
    assert_eq!((stamps_passed_on(0), stamps_passed_on(-FAR_MS)), (1, 2));
}

fn correcting_player() -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.give(Input::ClockPolicy(patchswarm_protocol::ClockPolicy::Correct));
    rig.link(ORIGIN);
    rig.vote(ORIGIN, FAR_MS);
    rig
}

fn corrections(rig: &Rig) -> Vec<i64> {
    let by =
        |event: &Event| if let Event::Corrected { by_ms } = event { Some(*by_ms) } else { None };
    rig.events.iter().filter_map(by).collect()
}

fn has_a_vote(rig: &mut Rig) -> bool {
    rig.wait(INTERVAL * 2);
    let dated =
        |it: &Message| if let Message::Status(it) = it { Some(it.your_uptime_ms) } else { None };
    rig.take(ORIGIN, dated).pop().unwrap().is_some()
}

#[test]
fn a_corrected_clock_is_admitted_and_has_no_vote_until_the_systems_is_put_right() {
    let mut rig = correcting_player();
    rig.tell_time_for(40, &[(ORIGIN, [FAR_MS; 2])]);
    assert!(was_ever_refused(&rig) && !rig.is_refused());
    assert!(matches!(corrections(&rig)[..], [by_ms] if (by_ms - FAR_MS).abs() < 200));
    assert!(!has_a_vote(&mut rig));

    rig.now.wall_ms += FAR_MS as u64;
    rig.tell_time_for(40, &[(ORIGIN, [0; 2])]);
    assert!(!rig.is_refused() && corrections(&rig).len() == 1 && has_a_vote(&mut rig));
}

#[test]
fn neither_a_stamp_that_was_held_up_nor_a_doubted_one_sets_a_clock() {
    let mut rig = correcting_player();
    let too_long = rig.launch.manifest.terms().max_skew * 5 / 2;
    for _ in 0..4 {
        rig.wait(INTERVAL / 5);
        let held = rig.take(ORIGIN, |it| matches!(it, Message::Seal(_)).then(|| it.clone()));
        rig.wait(too_long);
        rig.sent = held.into_iter().map(|seal| (ORIGIN, seal)).collect();
        rig.tell_time(ORIGIN, [FAR_MS; 2]);
    }
    assert!(rig.is_refused());
    rig.tell_time_for(40, &[(ORIGIN, [FAR_MS, 2 * FAR_MS])]);
    assert!(rig.is_refused() && corrections(&rig).is_empty());
}

#[test]
fn a_clock_that_a_wrong_origin_set_is_set_again_once_that_origin_doubts_itself() {
    let mut rig = correcting_player();
    rig.tell_time_for(20, &[(ORIGIN, [3 * FAR_MS; 2])]);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(40, &[(ORIGIN, [FAR_MS, 3 * FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    assert!(!rig.is_refused() && (corrections(&rig).pop().unwrap() - FAR_MS).abs() < 200);
}
