//! An origin whose clock a time service keeps takes no votes, and its word outranks all others.

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::Digest;

use crate::clocks::{FAR_MS, SECOND_ORIGIN, was_ever_refused};
use crate::origin_clocks::{ASKER, doubts, origin_among, players, step};
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig};
use crate::whose_clock::beside_a_seeder_that_is_ahead_by;

fn synchronised_among(ahead_ms: &[i64]) -> Rig {
    let mut rig = origin_among(&players(ahead_ms));
    rig.give(Input::Synchronised(true));
    rig
}

/// Whether it reports no doubt, and its next stamp states its own time alone, as synchronised.
fn is_sure(rig: &mut Rig) -> bool {
    let doubts = doubts(rig);
    rig.say(ASKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 100);
    let mut stamps = rig.take(ASKER, |message| match message {
        Message::Stamp(reply) => Some(reply.stamp.clone()),
        _ => None,
    });
    let stamp = stamps.pop().unwrap();
    !doubts && stamp.word.is_synchronised && stamp.earliest_ms == stamp.latest_ms
}

/// Both clocks of each of these have run on while the origin's stood still.
fn outrun(rig: &mut Rig, names: impl IntoIterator<Item = Name>) {
    let status = rig.plain_status();
    let [wall_ms, uptime_ms] = [status.wall_ms, status.uptime_ms].map(|ms| ms + FAR_MS as u64);
    for name in names {
        rig.say(name, Message::Status(Status { wall_ms, uptime_ms, ..status.clone() }));
    }
}

#[test]
fn no_crowd_moves_a_synchronised_origins_time() {
    let split = [[FAR_MS; 3], [-FAR_MS; 3]].concat();
    for votes in [&[FAR_MS; 6], &[-FAR_MS; 6], &[400; 6], &[-900; 6], &split[..]] {
        let mut rig = synchronised_among(votes);
        rig.say(10, Message::Seconded);
        assert!(is_sure(&mut rig), "{votes:?}");
        (10..16).for_each(|name| rig.hang_up(name));
        assert!(is_sure(&mut rig), "{votes:?}");
    }
}

#[test]
fn one_player_refutes_any_number_that_feign_a_freeze() {
    let mut rig = synchronised_among(&[0; 12]);
    outrun(&mut rig, 11..22);
    rig.vote(10, 0);
    assert!(is_sure(&mut rig));
}

#[test]
fn a_freeze_that_every_player_saw_is_doubted_though_a_server_was_frozen_too() {
    let mut rig = synchronised_among(&[0; 4]);
    assert!(rig.link(ORIGIN));
    outrun(&mut rig, 10..14);
    rig.vote(ORIGIN, 0);
    assert!(doubts(&mut rig) && !is_sure(&mut rig));
}

#[test]
fn another_origin_shows_a_wrong_time_service_unless_a_player_refutes_it() {
    for (far_ms, last_ms) in [(FAR_MS, FAR_MS), (FAR_MS, 0), (-FAR_MS, -FAR_MS), (-FAR_MS, 0)] {
        let mut rig = synchronised_among(&[far_ms, far_ms, far_ms, last_ms]);
        assert!(rig.link(ORIGIN));
        rig.vote(ORIGIN, far_ms);
        rig.vote(13, last_ms);
        assert_eq!(doubts(&mut rig), last_ms != 0, "{far_ms}");
    }
}

#[test]
fn a_step_costs_the_mark_until_the_system_says_yes_and_the_new_time_has_more_backers() {
    for by_ms in [FAR_MS, -FAR_MS] {
        let mut rig = synchronised_among(&[0; 3]);
        step(&mut rig, by_ms);
        assert!(doubts(&mut rig));
        rig.give(Input::Synchronised(true));
        for name in [10, 11] {
            assert!(doubts(&mut rig) && !is_sure(&mut rig), "{by_ms} {name}");
            (10..13).for_each(|it| rig.vote(it, if it <= name { 0 } else { -by_ms }));
        }
        assert!(is_sure(&mut rig));
    }
    let mut rig = synchronised_among(&[FAR_MS; 2]);
    step(&mut rig, FAR_MS);
    assert!(!is_sure(&mut rig));
    rig.give(Input::Synchronised(true));
    assert!(is_sure(&mut rig));
}

#[test]
fn a_synchronised_crowd_outvotes_a_time_service_that_no_player_bears_out() {
    for ahead_ms in [FAR_MS, -FAR_MS] {
        let mut rig = synchronised_among(&[ahead_ms; 3]);
        rig.say(10, Message::Synchronised);
        assert!(doubts(&mut rig) && !is_sure(&mut rig), "{ahead_ms}");
        rig.hang_up(10);
        assert!(doubts(&mut rig));
        rig.say(11, Message::Synchronised);
        rig.vote(ASKER, 0);
        assert!(is_sure(&mut rig));

        let mut rig = synchronised_among(&[ahead_ms]);
        rig.say(10, Message::Synchronised);
        assert!(is_sure(&mut rig), "one alone is not enough");
    }
}

#[test]
fn a_synchronised_peer_says_so_to_an_origin_that_tells_another_time() {
    for (is_synchronised, ahead_ms) in [(true, FAR_MS), (true, 0), (false, FAR_MS)] {
        let mut rig = player_beside(&[ORIGIN]);
        rig.give(Input::Synchronised(is_synchronised));
        rig.vote(ORIGIN, ahead_ms);
        rig.wait(INTERVAL * 5 / 4);
        let told = rig.take(ORIGIN, |it| (*it == Message::Synchronised).then_some(()));
        assert_eq!(!told.is_empty(), is_synchronised && ahead_ms != 0);
    }
}

/// The first answer to the recount has waited in the socket since early in the freeze.
#[test]
fn one_old_vote_does_not_have_a_thawed_origin_refuse_a_newcomer() {
    let mut rig = synchronised_among(&[0; 4]);
    rig.vote(ASKER, FAR_MS);
    rig.say(ASKER, Message::Seal(Digest([1; 32])));
    rig.wait(INTERVAL / 50);
    rig.vote(10, 0);
    rig.wait(INTERVAL / 50);
    assert_eq!(rig.take(ASKER, |it| matches!(it, Message::Stamp(_)).then_some(())), []);
    outrun(&mut rig, 10..14);
    assert!(doubts(&mut rig));
}

/// For an interval, the second origin is synchronised and so far ahead of us.
fn hear(rig: &mut Rig, ahead_ms: i64, first_origins_span: Option<[i64; 2]>) {
    for _ in 0..20 {
        rig.wait(INTERVAL / 20);
        first_origins_span.into_iter().for_each(|span| rig.tell_time(ORIGIN, span));
        rig.tell_time_as(SECOND_ORIGIN, [ahead_ms; 2], true);
    }
}

fn player_beside(origins: &[Name]) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    origins.iter().for_each(|&name| assert!(rig.link(name)));
    rig
}

#[test]
fn a_synchronised_origin_decides_whatever_seeders_and_another_origin_say() {
    for seeder_ms in [0, FAR_MS] {
        for other in [[0, 0], [0, FAR_MS], [FAR_MS; 2], [0, i64::MAX]] {
            for true_ms in [0, FAR_MS] {
                let mut rig = beside_a_seeder_that_is_ahead_by(seeder_ms);
                (0..2).for_each(|_| hear(&mut rig, true_ms, Some(other)));
                assert_eq!(rig.is_refused(), true_ms != 0, "{seeder_ms} {other:?} {true_ms}");
            }
        }
    }
}

#[test]
fn a_clock_that_runs_fast_is_refused_though_a_synchronised_origin_is_its_only_neighbour() {
    for gain_ms in [20, 83, 120] {
        let mut rig = player_beside(&[SECOND_ORIGIN]);
        for ahead_ms in (0..40).map(|interval| gain_ms * interval) {
            hear(&mut rig, -ahead_ms, None);
            assert!(rig.is_refused() || ahead_ms <= 550 + gain_ms, "{gain_ms} {ahead_ms}");
            assert!(!rig.is_refused() || ahead_ms > 500, "{gain_ms} {ahead_ms}");
        }
    }
}

#[test]
fn a_synchronised_origin_that_has_been_frozen_refuses_no_clock_that_heard_it_before() {
    let mut rig = player_beside(&[SECOND_ORIGIN]);
    hear(&mut rig, 0, None);
    (0..12).for_each(|_| hear(&mut rig, -FAR_MS, None));
    assert!(!was_ever_refused(&rig));
}

#[test]
fn only_a_synchronised_origin_refuses_a_synchronised_newcomer() {
    for span in [[FAR_MS; 2], [-FAR_MS; 2], [700; 2], [-2 * FAR_MS, FAR_MS]] {
        let mut rig = player_beside(&[ORIGIN]);
        rig.give(Input::Synchronised(true));
        rig.tell_time_for(60, &[(ORIGIN, span)]);
        assert!(!was_ever_refused(&rig), "{span:?}");
        assert!(rig.link(SECOND_ORIGIN));
        (0..2).for_each(|_| hear(&mut rig, FAR_MS, Some(span)));
        assert!(rig.is_refused(), "{span:?}");
    }
}

#[test]
fn a_synchronised_player_is_refused_after_a_freeze_or_a_step() {
    for (before_ms, step_ms) in [(0, 0), (2 * FAR_MS, FAR_MS)] {
        let mut rig = player_beside(&[ORIGIN]);
        rig.give(Input::Synchronised(true));
        rig.tell_time_for(20, &[(ORIGIN, [before_ms; 2])]);
        step(&mut rig, step_ms);
        rig.tell_time_for(40, &[(ORIGIN, [FAR_MS; 2])]);
        assert!(rig.is_refused());
    }
}

#[test]
fn a_freeze_that_ended_every_link_is_shown_by_any_neighbour_that_comes_back() {
    let mut rig = synchronised_among(&[0, 0, 300]);
    (10..13).for_each(|name| rig.hang_up(name));
    assert!(rig.link(10) && rig.link(11));
    outrun(&mut rig, [10, 11]);
    assert!(doubts(&mut rig));
}

#[test]
fn a_freeze_is_not_forgotten_when_those_who_saw_it_leave() {
    let mut rig = synchronised_among(&[0; 3]);
    outrun(&mut rig, 10..13);
    assert!(doubts(&mut rig));
    (10..13).for_each(|name| rig.hang_up(name));
    rig.wait(INTERVAL);
    assert!(rig.link(20));
    rig.vote(20, FAR_MS);
    assert!(doubts(&mut rig));
}

/// To us, the right origin seems to have leapt ahead.
#[test]
fn a_player_that_was_frozen_with_one_origin_is_refused_by_another_that_is_synchronised() {
    let mut rig = player_beside(&[ORIGIN, SECOND_ORIGIN]);
    hear(&mut rig, 0, Some([0; 2]));
    (0..3).for_each(|_| hear(&mut rig, FAR_MS, Some([0; 2])));
    assert!(rig.is_refused());
}

#[test]
fn a_synchronised_origin_counts_again_once_its_time_service_is_mended() {
    let mut rig = player_beside(&[ORIGIN, SECOND_ORIGIN]);
    for (ahead_ms, is_refused) in [(FAR_MS, true), (0, false)] {
        for _ in 0..60 {
            rig.wait(INTERVAL / 20);
            rig.tell_time_as(ORIGIN, [FAR_MS; 2], true);
            rig.tell_time_as(SECOND_ORIGIN, [ahead_ms; 2], true);
        }
        assert_eq!(rig.is_refused(), is_refused);
    }
}

#[test]
fn a_synchronised_newcomer_is_refused_if_no_neighbour_tells_its_time() {
    let mut rig = player_beside(&[ORIGIN, 10, 11]);
    rig.give(Input::Synchronised(true));
    for _ in 0..8 {
        [ORIGIN, 10, 11].into_iter().for_each(|name| rig.vote(name, FAR_MS));
        rig.tell_time_for(5, &[(ORIGIN, [FAR_MS; 2])]);
    }
    assert!(rig.is_refused());
}

/// A true freeze gives it the same inputs. See journal/bugs/a-time-service-does-not-notice-a-freeze.md.
#[test]
#[should_panic(
    expected = "known issue: liars that are an origin's only players can feign a freeze"
)]
fn a_synchronised_origin_ignores_liars_that_are_its_only_players() {
    let mut rig = synchronised_among(&[0; 4]);
    outrun(&mut rig, 10..14);
    assert!(
        is_sure(&mut rig),
        "known issue: liars that are an origin's only players can feign a freeze"
    );
}

/// A crowd of fast clocks gives it the same inputs.
#[test]
#[should_panic(expected = "known issue: a freeze that no neighbour saw raises no doubt")]
fn a_synchronised_origin_that_was_frozen_doubts_its_clock_among_newcomers() {
    let doubts = doubts(&mut synchronised_among(&[FAR_MS; 6]));
    assert!(doubts, "known issue: a freeze that no neighbour saw raises no doubt");
}

#[test]
#[should_panic(expected = "known issue: any wrong origin makes a synchronised one take votes")]
fn a_wrong_second_origin_does_not_let_in_a_pair_with_a_third_time() {
    let mut rig = synchronised_among(&[-2 * FAR_MS; 2]);
    assert!(is_sure(&mut rig) && rig.link(ORIGIN));
    rig.vote(ORIGIN, FAR_MS);
    let is_sure = is_sure(&mut rig);
    assert!(is_sure, "known issue: any wrong origin makes a synchronised one take votes");
}
