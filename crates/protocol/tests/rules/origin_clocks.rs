//! What time an origin states, given its neighbours' clocks and the steps of its own.

use std::time::Duration;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Event, Role};
use patchswarm_trust::Digest;

use crate::clocks::FAR_MS;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig};

pub(crate) const ASKER: Name = 9;
const SKEW_MS: i64 = 500;

/// Each neighbour's clock is so far ahead of the origin's.
pub(crate) fn origin_among(votes: &[(Name, i64)]) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    assert!(rig.link(ASKER));
    for &(name, ahead_ms) in votes {
        assert!(rig.link(name));
        rig.vote(name, ahead_ms);
    }
    rig.wait(INTERVAL / 4);
    rig
}

pub(crate) fn players(ahead_ms: &[i64]) -> Vec<(Name, i64)> {
    (10..).zip(ahead_ms.iter().copied()).collect()
}

fn stated(rig: &mut Rig) -> [i64; 2] {
    stated_within(rig, INTERVAL / 100).unwrap()
}

/// The span of the next stamp, counted from the origin's own time, to a tenth of a second.
fn stated_within(rig: &mut Rig, wait: Duration) -> Option<[i64; 2]> {
    let own_ms = rig.now.wall_ms as i64;
    rig.say(ASKER, Message::Seal(Digest([1; 32])));
    rig.wait(wait);
    Some(last_span(rig)?.map(|ms| (ms - own_ms + 50).div_euclid(100) * 100))
}

fn last_span(rig: &mut Rig) -> Option<[i64; 2]> {
    let mut spans = rig.take(ASKER, |message| match message {
        Message::Stamp(reply) => Some([reply.stamp.earliest_ms, reply.stamp.latest_ms]),
        _ => None,
    });
    Some(spans.pop()?.map(|ms| ms as i64))
}

pub(crate) fn doubts(rig: &mut Rig) -> bool {
    rig.wait(INTERVAL / 4);
    let is_verdict = |event: &&Event| matches!(event, Event::Doubted { .. } | Event::Admitted);
    matches!(rig.events.iter().rfind(is_verdict), Some(Event::Doubted { .. }))
}

pub(crate) fn step(rig: &mut Rig, by_ms: i64) {
    rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(by_ms);
}

#[test]
fn a_second_origin_that_is_as_wrong_does_not_outweigh_the_players() {
    let mut rig = origin_among(&[players(&[FAR_MS; 3]), vec![(ORIGIN, 0)]].concat());
    assert!(doubts(&mut rig));
    assert_eq!(stated(&mut rig), [0, FAR_MS + SKEW_MS]);
}

#[test]
fn neighbours_on_both_sides_do_not_bear_out_a_clock_that_none_shares() {
    let mut rig = origin_among(&players(&[5000, -3000, 5000, -3000, 5000, -3000]));
    assert!(doubts(&mut rig));
}

#[test]
fn two_neighbours_can_dispute_a_clock_but_one_cannot() {
    let doubted = |votes: &[i64]| doubts(&mut origin_among(&players(votes)));
    assert!(doubted(&[FAR_MS; 2]) && !doubted(&[FAR_MS]) && !doubted(&[FAR_MS, FAR_MS, 0]));
}

#[test]
fn an_origin_that_asks_for_our_vote_does_not_withdraw_its_own() {
    let mut rig = origin_among(&[players(&[FAR_MS; 2]), vec![(ORIGIN, 0)]].concat());
    rig.vote(ORIGIN, 0);
    rig.say(ORIGIN, Message::Status(Status { your_uptime_ms: None, ..rig.plain_status() }));
    assert!(!doubts(&mut rig));
}

#[test]
fn a_doubt_ends_when_somebody_bears_the_origin_out_and_not_when_a_doubter_leaves() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    rig.hang_up(11);
    assert!(doubts(&mut rig));
    rig.vote(ASKER, 0);
    assert!(!doubts(&mut rig));
}

#[test]
fn a_doubt_outlasts_a_restart_of_the_last_doubter() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    rig.hang_up(11);
    assert!(doubts(&mut rig));
    rig.hang_up(10);
    rig.wait(INTERVAL);
    assert!(rig.link(10));
    rig.vote(10, FAR_MS);
    assert!(doubts(&mut rig));
}

#[test]
fn a_doubt_outlasts_a_caller_that_agrees_with_nobody() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    rig.hang_up(11);
    assert!(doubts(&mut rig));
    assert!(rig.link(12));
    rig.vote(12, -2 * FAR_MS);
    rig.wait(INTERVAL / 4);
    rig.hang_up(12);
    assert!(doubts(&mut rig));
}

#[test]
fn an_origin_that_was_outvoted_refuses_nobody_until_it_is_borne_out() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    [10, 11].into_iter().for_each(|name| rig.hang_up(name));
    rig.wait(INTERVAL);
    rig.say(ASKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 100);
    assert_eq!(last_span(&mut rig).unwrap()[1] as u64, u64::MAX);

    assert!(rig.link(10) && rig.link(11));
    rig.vote(10, 0);
    assert_eq!((doubts(&mut rig), stated(&mut rig)), (false, [0, 0]));
    rig.hang_up(10);
    rig.vote(11, FAR_MS);
    assert_eq!((doubts(&mut rig), stated(&mut rig)), (false, [0, 0]));
}

/// A wrong origin hears just the same from right clocks. See journal/bugs/a-wrong-clock-alone-with-a-doubted-origin.md.
#[test]
#[should_panic(expected = "known issue: a wrong clock that is alone with a doubted origin passes")]
fn a_wrong_clock_is_refused_by_a_right_origin_that_only_wrong_ones_have_called() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    rig.hang_up(11);
    assert!(
        !doubts(&mut rig),
        "known issue: a wrong clock that is alone with a doubted origin passes"
    );
}

#[test]
fn one_neighbour_can_dispute_a_clock_that_nobody_backs_if_those_behind_it_agree() {
    for (votes, is_doubted) in [(&[FAR_MS][..], true), (&[FAR_MS, 0], false)] {
        let mut rig = origin_among(&players(votes));
        rig.say(10, Message::Seconded);
        assert_eq!(doubts(&mut rig), is_doubted);
    }
}

#[test]
fn a_doubt_is_still_reported_when_the_doubters_are_cut_off_during_a_recount() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    step(&mut rig, -FAR_MS);
    rig.idle(INTERVAL);
    let is_admitted = |event: &Event| matches!(event, Event::Admitted);
    assert!(!rig.events.iter().any(is_admitted));
}

/// A step away from the true time looks just the same. See journal/bugs/a-repaired-origin-goes-on-doubting.md.
#[test]
#[should_panic(expected = "known issue: a repaired origin doubts its clock beside one wrong one")]
fn a_repaired_origin_does_not_doubt_its_clock_for_one_neighbour_that_is_still_wrong() {
    let mut rig = origin_among(&players(&[0]));
    step(&mut rig, FAR_MS);
    assert!(
        !doubts(&mut rig),
        "known issue: a repaired origin doubts its clock beside one wrong one"
    );
}

#[test]
fn an_origins_small_error_does_not_come_out_of_its_players_allowance() {
    for (votes, span) in
        [(&[-300, -300, -600][..], [-300, 0]), (&[-600], [-SKEW_MS, 0]), (&[0, 0, -600], [0, 0])]
    {
        let mut rig = origin_among(&players(votes));
        assert_eq!((stated(&mut rig), doubts(&mut rig)), (span, false));
    }
}

#[test]
fn after_a_step_both_times_are_stated_until_the_step_is_undone() {
    let mut rig = origin_among(&players(&[0]));
    step(&mut rig, FAR_MS);
    assert_eq!((stated(&mut rig), doubts(&mut rig)), ([-FAR_MS - SKEW_MS, 0], true));
    step(&mut rig, -FAR_MS);
    assert_eq!((stated(&mut rig), doubts(&mut rig)), ([0, 0], false));
}

#[test]
fn a_step_is_taken_for_a_repair_once_a_neighbour_bears_it_out() {
    let mut rig = origin_among(&[]);
    step(&mut rig, FAR_MS);
    assert_eq!((stated(&mut rig), doubts(&mut rig)), ([-FAR_MS - SKEW_MS, 0], false));
    rig.vote(ASKER, 0);
    assert_eq!((doubts(&mut rig), stated(&mut rig)), (false, [0, 0]));
}

/// Those that went while it was frozen seem only to be between two words.
#[test]
fn a_thawed_origin_doubts_its_clock_within_an_interval_whoever_has_gone() {
    let mut rig = origin_among(&players(&[0; 4]));
    assert!(rig.link(20) && rig.link(21));
    for _ in 0..4 {
        [20, 21].into_iter().for_each(|name| rig.vote(name, FAR_MS));
        rig.idle(INTERVAL / 4);
    }
    let has_doubted = rig.events.iter().any(|event| matches!(event, Event::Doubted { .. }));
    assert!(has_doubted, "a thawed origin counts the votes of those that have gone");
}

/// A newcomer dissents and seals at once, and then the three neighbours vote so.
fn stamp_for_a_dissenter(votes_ms: &[i64]) -> Option<[i64; 2]> {
    let mut rig = origin_among(&players(&[0; 3]));
    rig.vote(ASKER, FAR_MS);
    assert_eq!(stated_within(&mut rig, INTERVAL / 10), None);
    players(votes_ms).into_iter().for_each(|(name, ahead_ms)| rig.vote(name, ahead_ms));
    rig.wait(INTERVAL / 10);
    last_span(&mut rig).map(|[from, to]| [0, (to - from + 50) / 100 * 100])
}

#[test]
fn a_dissenters_stamp_waits_until_the_others_have_voted_again() {
    assert_eq!(stamp_for_a_dissenter(&[0]), None);
    assert_eq!(stamp_for_a_dissenter(&[0; 3]), Some([0, 0]));
    assert_eq!(stamp_for_a_dissenter(&[FAR_MS; 3]), Some([0, FAR_MS + SKEW_MS]));
}

#[test]
fn a_lone_dissenters_stamp_waits_for_a_quarter_of_an_interval_and_only_once() {
    let mut rig = origin_among(&[]);
    rig.vote(ASKER, FAR_MS);
    assert_eq!(stated_within(&mut rig, INTERVAL / 5), None);
    rig.wait(INTERVAL / 8);
    assert!(last_span(&mut rig).is_some());
    rig.vote(ASKER, 2 * FAR_MS);
    assert_eq!(stated(&mut rig), [0, 0]);
}

#[test]
fn a_liar_that_keeps_changing_its_mind_brings_about_few_recounts() {
    let mut rig = origin_among(&players(&[0, 0]));
    let mut questions = 0;
    for round in 0..80 {
        rig.vote(11, FAR_MS * (round % 2));
        rig.wait(INTERVAL / 20);
        let is_question =
            |it: &Message| matches!(it, Message::Status(it) if it.your_uptime_ms.is_none());
        questions += rig.take(10, |it| is_question(it).then_some(())).len();
        rig.vote(10, 0);
    }
    assert!((4..=16).contains(&questions), "{questions} in four intervals");
}

#[test]
fn a_doubt_ends_soon_after_a_repair_though_those_that_backed_the_old_time_have_gone() {
    let mut rig = origin_among(&players(&[0; 4]));
    step(&mut rig, FAR_MS);
    rig.vote(ASKER, 0);
    assert!(doubts(&mut rig));
    rig.idle(INTERVAL / 2);
    assert!(!doubts(&mut rig));
}

/// Liars can make a right origin doubt itself in just the same way.
#[test]
#[should_panic(expected = "known issue: an origin with a wrong clock goes on serving")]
fn an_origin_whose_clock_is_shown_to_be_wrong_stops_serving() {
    let mut rig = origin_among(&players(&[FAR_MS; 6]));
    assert!(doubts(&mut rig));
    let mut said = rig.take(ASKER, |message| match message {
        Message::Status(status) => Some(status.serving),
        _ => None,
    });
    let is_serving = said.pop().unwrap();
    assert!(!is_serving, "known issue: an origin with a wrong clock goes on serving");
}

/// No freeze of the origin's makes a neighbour look behind, so the votes in hand are not out of date.
#[test]
fn slow_clocks_do_not_outvote_an_origin_whose_backers_have_only_just_been_cut_off() {
    let mut rig = origin_among(&players(&[0; 3]));
    assert!(rig.link(20) && rig.link(21));
    for _ in 0..3 {
        [20, 21].into_iter().for_each(|name| rig.vote(name, -FAR_MS));
        rig.idle(INTERVAL / 5);
    }
    assert!(!rig.events.iter().any(|event| matches!(event, Event::Doubted { .. })));
}

#[test]
fn neighbours_that_were_seen_to_be_frozen_have_no_vote_until_their_clocks_are_set() {
    let mut rig = origin_among(&players(&[0; 2]));
    rig.wait(INTERVAL * 3);
    for lost_ms in [0, 2000, 2000] {
        let status = rig.plain_status();
        let [wall_ms, uptime_ms] = [status.wall_ms, status.uptime_ms].map(|ms| ms - lost_ms);
        for name in [10, 11] {
            rig.say(name, Message::Status(Status { wall_ms, uptime_ms, ..status.clone() }));
        }
        assert!(!doubts(&mut rig));
    }
    [10, 11].into_iter().for_each(|name| rig.vote(name, -FAR_MS));
    assert!(doubts(&mut rig));
}

#[test]
fn doubters_that_have_gone_lend_their_votes_only_to_the_time_that_they_told() {
    for (ahead_ms, is_doubted) in [(FAR_MS + SKEW_MS, true), (3 * FAR_MS, false), (-FAR_MS, false)]
    {
        let mut rig = origin_among(&players(&[FAR_MS; 2]));
        assert!(rig.link(12) && rig.link(13));
        rig.vote(12, ahead_ms);
        rig.vote(13, 9 * FAR_MS);
        for names in [&[10][..], &[11, 13]] {
            assert!(doubts(&mut rig));
            names.iter().for_each(|&name| rig.hang_up(name));
        }
        assert_eq!(doubts(&mut rig), is_doubted, "{ahead_ms}");
    }
}

/// Only a freeze could have made the origin wrong since, and that would have left it behind.
#[test]
fn players_that_have_gone_still_refute_a_lone_clock_that_is_behind() {
    for (gone, ahead_ms, is_doubted) in [
        (&[0, 0][..], -FAR_MS, false),
        (&[0, 0], FAR_MS, true),
        (&[0], -FAR_MS, true),
        (&[0, 0, -FAR_MS, -FAR_MS], -FAR_MS, true),
    ] {
        let mut rig = origin_among(&players(gone));
        players(gone).into_iter().rev().for_each(|(name, _)| rig.hang_up(name));
        assert!(rig.link(20));
        rig.vote(20, ahead_ms);
        rig.say(20, Message::Seconded);
        assert_eq!(doubts(&mut rig), is_doubted, "{gone:?} {ahead_ms}");
    }
}

/// Words that come straight after its dissent may have waited out a freeze.
#[test]
fn they_refute_one_that_is_ahead_if_they_spoke_well_after_it() {
    for (later, is_doubted) in [(INTERVAL * 3 / 4, false), (INTERVAL / 50, true)] {
        let mut rig = origin_among(&players(&[0; 2]));
        assert!(rig.link(20));
        rig.vote(20, FAR_MS);
        rig.idle(later);
        for name in [10, 11] {
            rig.vote(name, 0);
            rig.hang_up(name);
        }
        rig.vote(20, FAR_MS);
        rig.say(20, Message::Seconded);
        assert_eq!(doubts(&mut rig), is_doubted, "{later:?}");
    }
}

#[test]
fn an_origin_that_has_drifted_since_others_left_still_takes_a_lone_clocks_word() {
    for (early, lone_ms) in [(&[0; 3][..], -1200), (&[], -2700)] {
        let mut rig = origin_among(&players(early));
        players(early).into_iter().for_each(|(name, _)| rig.hang_up(name));
        rig.wait(Duration::from_secs(10));
        assert!(rig.link(20) && rig.link(21));
        [20, 21].into_iter().for_each(|name| rig.vote(name, -1200));
        assert!(doubts(&mut rig));
        [20, 21].into_iter().for_each(|name| rig.hang_up(name));
        rig.wait(Duration::from_secs(10));
        assert!(rig.link(22));
        rig.vote(22, lone_ms);
        assert!(doubts(&mut rig), "{lone_ms}");
    }
}

/// The true time is then further ahead than the first doubters said.
/// See journal/bugs/an-origin-paused-twice-refuses-lone-right-players.md.
#[test]
#[should_panic(expected = "known issue: an origin that is paused twice refuses a lone right clock")]
fn an_outvoted_origin_that_is_frozen_again_still_takes_a_lone_clocks_word() {
    let mut rig = origin_among(&players(&[FAR_MS; 2]));
    assert!(doubts(&mut rig));
    [10, 11].into_iter().for_each(|name| rig.hang_up(name));
    rig.wait(INTERVAL);
    assert!(rig.link(20));
    rig.vote(20, 2 * FAR_MS);
    assert_eq!(
        (doubts(&mut rig), stated(&mut rig)),
        (true, [0, 2 * FAR_MS + SKEW_MS]),
        "known issue: an origin that is paused twice refuses a lone right clock"
    );
}
