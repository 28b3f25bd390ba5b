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
    names.iter().for_each(|&name| rig.show_clock(name, ahead_ms));
    let origins = names.iter().filter(|name| !PLAYERS.contains(name));
    rig.tell_time_for(20, &Vec::from_iter(origins.map(|&name| (name, [ahead_ms; 2]))));
    let key = rig.disclose();
    rig.say(ORIGIN, key);
}

#[test]
fn a_clock_that_drifts_is_refused_whoever_its_neighbours_are_and_stays_so_when_it_runs_true_again()
{
    let servers = [vec![ORIGIN], vec![ORIGIN, SECOND_ORIGIN]];
    for all in servers.iter().flat_map(|it| [it.clone(), with_players(it)]) {
        for gain_ms in [20, 83, 120, -83] {
            let mut rig = player_beside(&all);
            let skew_ms = rig.launch.manifest.terms().max_skew.as_millis() as i64;
            for error_ms in (0..30).chain([29; 20]).map(|interval| gain_ms * interval) {
                hear(&mut rig, &all, -error_ms);
                assert!(rig.is_refused() || error_ms.abs() <= skew_ms + 83, "{error_ms}");
                assert!(!rig.is_refused() || error_ms.abs() > skew_ms, "{error_ms}");
            }
        }
    }
}

#[test]
fn a_neighbour_that_drifts_with_it_does_not_bear_it_out() {
    let mut rig = player_beside(&with_players(&[ORIGIN, SECOND_ORIGIN]));
    for ahead_ms in slew() {
        rig.show_clock(PLAYERS[0], 0);
        hear(&mut rig, &[ORIGIN, SECOND_ORIGIN, PLAYERS[1]], ahead_ms);
        assert!(rig.is_refused() || ahead_ms >= -583, "{ahead_ms}");
    }
}

#[test]
fn neighbours_that_drift_or_lose_much_time_at_once_refuse_no_right_clock() {
    let mut rig = player_beside(&with_players(&[ORIGIN, SECOND_ORIGIN]));
    for ahead_ms in slew().chain([-FAR_MS, -2 * FAR_MS, -3 * FAR_MS, -3 * FAR_MS]) {
        PLAYERS.into_iter().for_each(|name| rig.show_clock(name, ahead_ms));
        hear(&mut rig, &[ORIGIN, SECOND_ORIGIN], 0);
    }
    assert!(!was_ever_refused(&rig));
}
