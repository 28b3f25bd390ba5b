//! Wrong clocks are noticed in time, and right ones are served, however stamps are delayed.

use patchswarm_protocol::wire::{Message, StampReply, Status};
use patchswarm_protocol::{Event, Role};
use patchswarm_trust::{Chain, Digest, NoncePath, Stamp};

use crate::keyed_player;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, OWN_ORIGIN, Rig, identity, rng};

pub(crate) const SECOND_ORIGIN: Name = OWN_ORIGIN;
pub(crate) const FAR_MS: i64 = 10_000;

/// The span of a stamp that abstains, with a last reading from long ago.
pub(crate) const ABSTAINS: [i64; 2] = [-100 * FAR_MS, i64::MAX];

impl Rig {
    pub(crate) fn is_refused(&self) -> bool {
        self.node.progress().refused
    }

    /// Answers the seals that went to this origin with a span of time, counted from our own.
    pub(crate) fn tell_time(&mut self, origin: Name, span_ms: [i64; 2]) {
        let manifest = self.launch.manifest.clone();
        let chain = match origin {
            ORIGIN => self.chain.id(),
            _ => Chain::new(&manifest, 1, 8, &mut rng(5)).id(),
        };
        let [from_ms, to_ms] = span_ms.map(|ms| self.now.wall_ms.saturating_add_signed(ms));
        let to_ms = if span_ms[1] == i64::MAX { u64::MAX } else { to_ms };
        let seals = self.take(origin, |message| match message {
            Message::Seal(seal) => Some(*seal),
            _ => None,
        });
        for seal in seals {
            let (signer, index) = (identity(origin), self.next_key);
            let stamp = Stamp::issue(&manifest, &signer, chain, index, seal, from_ms, to_ms);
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

    /// This neighbour's status shows a clock that is so far ahead of ours.
    pub(crate) fn show_clock(&mut self, name: Name, ahead_ms: i64) {
        let wall_ms = self.now.wall_ms.saturating_add_signed(ahead_ms);
        let status = Status { wall_ms, ..self.plain_status() };
        self.say(name, Message::Status(status));
    }
}

/// The second span is no wider than a slow forwarder makes one.
#[test]
fn a_passing_abstention_or_delay_does_not_acquit_until_the_next_key() {
    for (wide, exact) in [(ABSTAINS, FAR_MS), ([400, 800], 700)] {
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

/// A wide span holds the true time somewhere, so it takes nothing away from a narrow one.
#[test]
fn an_origin_whose_stamps_are_delayed_does_not_acquit_a_clock_that_another_shows_to_be_wrong() {
    for true_ms in [FAR_MS, -FAR_MS] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.link(SECOND_ORIGIN);
        for _ in 0..8 {
            rig.tell_time_for(
                10,
                &[(ORIGIN, [-2 * FAR_MS, 2 * FAR_MS]), (SECOND_ORIGIN, [true_ms; 2])],
            );
            assert!(rig.is_refused());
        }
        assert!(!rig.events.iter().any(|event| matches!(event, Event::Admitted)));
    }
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
fn the_last_bounds_of_two_origins_stand_when_both_fall_silent() {
    let mut rig = player_with_two_origins();
    rig.tell_time_for(20, &[(ORIGIN, [0; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    rig.hang_up(ORIGIN);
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
fn a_refused_clock_that_is_stepped_and_still_ahead_is_admitted_only_if_no_stamp_comes() {
    for (claims, is_admitted) in [(&[(ORIGIN, [-2 * FAR_MS; 2])][..], false), (&[], true)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS; 2])]);
        rig.now.wall_ms += FAR_MS as u64;
        rig.tell_time_for(18, claims);
        assert_eq!(rig.events.iter().any(|event| matches!(event, Event::Admitted)), is_admitted);
    }
}

/// A freeze can put right a clock that was ahead, and the upper bound from before it is then false.
#[test]
fn an_upper_bound_yields_to_wider_stamps_only_after_two_intervals() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(4, &[(ORIGIN, [-FAR_MS; 2])]);
    rig.tell_time_for(30, &[(ORIGIN, [-FAR_MS, 0])]);
    assert!(rig.is_refused());
    rig.tell_time_for(36, &[(ORIGIN, [-FAR_MS, 0])]);
    assert!(!rig.is_refused());
}

#[test]
fn a_stamp_that_waited_out_a_pause_refuses_nobody() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.wait(INTERVAL / 5);
    rig.pause(INTERVAL * 5);
    rig.tell_time(ORIGIN, [-5 * INTERVAL.as_millis() as i64; 2]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_slow_stamp_refuses_a_newcomers_wrong_clock_at_once() {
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
    assert_eq!([0, FAR_MS, 6 * FAR_MS].map(is_refused), [false, true, true]);
}

#[test]
fn a_busy_forwarder_passes_on_both_stamps_only_while_the_origins_disagree_or_the_first_abstains() {
    let stamps_passed_on = |first: [i64; 2]| {
        let mut rig = player_with_two_origins();
        (10..30).for_each(|name| assert!(rig.link(name)));
        let mut passed_on = 0;
        for round in 0..10 {
            (10..30).for_each(|name| rig.say(name, Message::Seal(Digest([round; 32]))));
            rig.tell_time_for(2, &[(SECOND_ORIGIN, first), (ORIGIN, [0; 2])]);
            passed_on = rig.take(10, |it| matches!(it, Message::Stamp(_)).then_some(())).len();
        }
        passed_on
    };
    assert_eq!([[0; 2], [-FAR_MS; 2], ABSTAINS].map(stamps_passed_on), [1, 2, 2]);
}
