//! To a peer whose clocks both run fast, all others seem to fall behind bit by bit.

use patchswarm_protocol::Role;

use crate::clocks::{FAR_MS, SECOND_ORIGIN, was_ever_refused};
use crate::rig::{Launch, Name, ORIGIN, Rig};

const PLAYERS: [Name; 2] = [5, 6];

/// A twelfth of each interval, which is as fast as a time service slews.
fn slew() -> impl Iterator<Item = i64> {
    (0..30).map(|interval| -83 * interval)
}

fn with_players(origins: &[Name]) -> Vec<Name> {
    [origins, &PLAYERS].concat()
}

fn player_beside(neighbours: &[Name]) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    neighbours.iter().for_each(|&name| _ = rig.link(name));
    rig
}

/// One interval passes, in which these are so far ahead of us.
fn hear(rig: &mut Rig, names: &[Name], ahead_ms: i64) {
    names.iter().for_each(|&name| rig.vote(name, ahead_ms));
    let origins = names.iter().filter(|name| !PLAYERS.contains(name));
    rig.tell_time_for(20, &Vec::from_iter(origins.map(|&name| (name, [ahead_ms; 2]))));
    let key = rig.disclose();
    rig.say(ORIGIN, key);
}

#[test]
fn a_clock_that_runs_fast_is_refused_and_stays_so_when_it_runs_true_again() {
    for all in &[with_players(&[ORIGIN]), with_players(&[ORIGIN, SECOND_ORIGIN])] {
        let mut rig = player_beside(all);
        let skew_ms = rig.launch.manifest.terms().max_skew.as_millis() as i64;
        for ahead_ms in slew().chain([-83 * 29; 20]) {
            hear(&mut rig, all, ahead_ms);
            assert!(rig.is_refused() || -ahead_ms <= skew_ms + 83, "{ahead_ms}");
            assert!(!rig.is_refused() || -ahead_ms > skew_ms, "{ahead_ms}");
        }
    }
}

#[test]
fn origins_that_run_slow_refuse_no_clock_that_a_neighbour_bears_out() {
    let mut rig = player_beside(&with_players(&[ORIGIN, SECOND_ORIGIN]));
    for ahead_ms in slew() {
        rig.vote(PLAYERS[0], 0);
        hear(&mut rig, &[ORIGIN, SECOND_ORIGIN, PLAYERS[1]], ahead_ms);
        // Up to there a real origin's stamp would reach towards our vote, and these do not.
        assert!(!rig.is_refused() || ahead_ms > -1000, "{ahead_ms}");
    }
}

#[test]
fn nor_one_that_has_only_servers_for_neighbours() {
    let mut rig = player_beside(&[ORIGIN, SECOND_ORIGIN]);
    slew().for_each(|ahead_ms| hear(&mut rig, &[ORIGIN, SECOND_ORIGIN], ahead_ms));
    assert!(!rig.is_refused());
}

#[test]
fn nor_do_origins_and_neighbours_that_lose_much_time_at_once() {
    let all = with_players(&[ORIGIN, SECOND_ORIGIN]);
    let mut rig = player_beside(&all);
    for ahead_ms in [0, 0, -FAR_MS, -2 * FAR_MS, -3 * FAR_MS, -3 * FAR_MS] {
        hear(&mut rig, &all, ahead_ms);
    }
    assert!(!was_ever_refused(&rig));
}

/// It sees just what it would if that origin ran slow.
#[test]
#[should_panic(expected = "known issue: a lone fast clock is served")]
fn a_clock_that_runs_fast_is_refused_though_an_origin_is_its_only_neighbour() {
    let mut rig = player_beside(&[ORIGIN]);
    slew().for_each(|ahead_ms| hear(&mut rig, &[ORIGIN], ahead_ms));
    assert!(rig.is_refused(), "known issue: a lone fast clock is served");
}
