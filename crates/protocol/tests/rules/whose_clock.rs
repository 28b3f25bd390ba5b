//! A player and its origins disagree. The origins quote time servers, so the player's clock is the wrong
//! one, whatever went before and whatever its neighbours say.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Status};
use patchswarm_trust::Digest;

use crate::HONEST;
use crate::clocks::{ABSTAINS, FAR_MS, SECOND_ORIGIN, player_with_two_origins, was_ever_refused};
use crate::rig::{INTERVAL, Launch, ORIGIN, Rig};

/// The only origin has told a time so far ahead of the player's.
fn player_told(ahead_ms: i64) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [ahead_ms; 2])]);
    rig
}

#[test]
fn the_latest_time_counts_though_our_clock_once_agreed_with_the_origins() {
    for ahead_ms in [FAR_MS, -FAR_MS] {
        for origins in [&[ORIGIN][..], &[ORIGIN, SECOND_ORIGIN]] {
            let mut rig = player_with_two_origins();
            for (ahead_ms, is_refused) in [(ahead_ms, true), (0, false)] {
                let claims = Vec::from_iter(origins.iter().map(|&it| (it, [ahead_ms; 2])));
                rig.tell_time_for(24, &claims);
                assert_eq!(rig.is_refused(), is_refused, "{ahead_ms} {origins:?}");
            }
        }
    }
}

#[test]
fn a_refusal_outlasts_its_stamps_whoever_agrees_with_us_or_has_left() {
    for true_ms in [FAR_MS, -FAR_MS] {
        for neighbours in [&[][..], &[true_ms], &[true_ms, 900], &[0, 0, 0]] {
            let mut rig = player_told(true_ms);
            rig.hang_up(ORIGIN);
            for (name, &ahead_ms) in (10..).zip(neighbours) {
                assert!(rig.link(name));
                rig.show_clock(name, ahead_ms);
            }
            rig.wait(INTERVAL * 12);
            assert!(rig.is_refused(), "{true_ms} {neighbours:?}");
        }
    }
}

#[test]
fn the_origin_that_tells_the_time_decides_whatever_seeders_players_and_an_abstainer_say() {
    for (true_ms, crowd_ms) in [(0, 0), (0, FAR_MS), (FAR_MS, 0), (-FAR_MS, 0), (FAR_MS, FAR_MS)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN) && rig.link(10) && rig.link(11));
        rig.connect(HONEST, false);
        rig.say(HONEST, Message::Hello(rig.hello(Some(rig.launch.ticket(HONEST)), true)));
        for _ in 0..8 {
            [ORIGIN, HONEST, 10, 11].into_iter().for_each(|name| rig.show_clock(name, crowd_ms));
            rig.tell_time_for(5, &[(ORIGIN, ABSTAINS), (SECOND_ORIGIN, [true_ms; 2])]);
            assert_eq!([rig.is_refused(), was_ever_refused(&rig)], [true_ms != 0; 2]);
        }
    }
}

/// One of them has a false time source, or a stolen key.
#[test]
fn a_clock_that_fits_either_of_two_origins_is_served_and_no_other() {
    for (times, is_refused) in
        [([0, FAR_MS], false), ([-FAR_MS, 0], false), ([FAR_MS, -FAR_MS], true)]
    {
        let mut rig = player_with_two_origins();
        rig.tell_time_for(80, &[(ORIGIN, [times[0]; 2]), (SECOND_ORIGIN, [times[1]; 2])]);
        assert_eq!([rig.is_refused(), was_ever_refused(&rig)], [is_refused; 2], "{times:?}");
    }
}

#[test]
fn a_peer_that_one_origin_keeps_refusing_asks_another_at_once() {
    let seals = |ahead_ms| {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.tell_time_for(20, &[(ORIGIN, [ahead_ms; 2])]);
        rig.take(ORIGIN, |_| Some(()));
        assert!(rig.link(SECOND_ORIGIN));
        rig.wait(INTERVAL / 10);
        rig.take(SECOND_ORIGIN, |it| matches!(it, Message::Seal(_)).then_some(())).len()
    };
    assert_eq!([0, FAR_MS].map(seals), [0, 1]);
}

#[test]
fn an_abstention_refuses_only_a_clock_that_is_behind_and_acquits_none() {
    for (before_ms, passed_ms, is_refused) in
        [(0, -FAR_MS, false), (0, FAR_MS, true), (-FAR_MS, -2 * FAR_MS, true), (FAR_MS, 0, true)]
    {
        let mut rig = player_told(before_ms);
        rig.tell_time_for(80, &[(ORIGIN, [passed_ms, i64::MAX])]);
        assert_eq!(rig.is_refused(), is_refused, "{before_ms} {passed_ms}");
    }
}

#[test]
fn a_seal_that_waited_out_an_origins_freeze_refuses_only_a_wrong_clock_and_at_once() {
    for (true_ms, is_new) in [(0, true), (0, false), (-FAR_MS, true), (FAR_MS, true)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.tell_time_for(if is_new { 0 } else { 20 }, &[(ORIGIN, [0; 2])]);
        rig.wait(INTERVAL * 3 / 2);
        let first = rig.sent.iter().position(|it| matches!(it.1, Message::Seal(_))).unwrap();
        rig.sent.truncate(first + 1);
        rig.tell_time(ORIGIN, [true_ms; 2]);
        assert_eq!(rig.is_refused(), true_ms != 0);
    }
}

#[test]
fn an_origin_that_is_new_to_us_counts_within_a_quarter_of_an_interval() {
    let mut rig = player_told(0);
    rig.hang_up(ORIGIN);
    rig.link(SECOND_ORIGIN);
    while rig.sent.iter().all(|it| !matches!(it, (SECOND_ORIGIN, Message::Seal(_)))) {
        rig.wait(INTERVAL / 20);
    }
    rig.tell_time_for(5, &[(SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn a_forwarder_passes_on_a_stamp_whatever_it_says_of_the_forwarders_clock() {
    for span in [[0; 2], [-FAR_MS; 2], [FAR_MS; 2], ABSTAINS] {
        let mut rig = player_told(0);
        rig.link(HONEST);
        rig.say(HONEST, Message::Seal(Digest([1; 32])));
        rig.tell_time_for(4, &[(ORIGIN, span)]);
        assert_eq!(rig.take(HONEST, |it| matches!(it, Message::Stamp(_)).then_some(())).len(), 1);
    }
}

#[test]
fn a_neighbour_whose_clock_keeps_leaping_brings_about_few_seals_and_no_refusal() {
    let mut rig = player_told(0);
    rig.link(HONEST);
    let mut seals = 0;
    for round in 0..80 {
        rig.show_clock(HONEST, FAR_MS * round);
        rig.wait(INTERVAL / 20);
        seals += rig.sent.iter().filter(|it| matches!(it.1, Message::Seal(_))).count();
        rig.tell_time(ORIGIN, [0; 2]);
    }
    assert!((8..=14).contains(&seals) && !was_ever_refused(&rig), "{seals} in four intervals");
}

#[test]
fn no_status_is_answered_for_the_sake_of_its_clock() {
    let mut rig = player_told(0);
    rig.link(HONEST);
    for name in [ORIGIN, HONEST] {
        rig.sent.clear();
        rig.say(name, Message::Status(Status { your_uptime_ms: None, ..rig.plain_status() }));
        assert_eq!(rig.take(name, |it| matches!(it, Message::Status(_)).then_some(())), []);
    }
}

/// A right clock among liars sees just the same, which is why promise 5e lets this refusal wait.
#[test]
fn neighbours_refuse_no_clock_with_no_origin_in_reach_and_its_first_stamp_does() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..16 {
        assert!(rig.link(name));
        rig.show_clock(name, -FAR_MS);
    }
    rig.wait(INTERVAL * 4);
    assert!(!was_ever_refused(&rig) && rig.link(ORIGIN));
    rig.tell_time_for(4, &[(ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn an_origin_that_keeps_abstaining_does_not_put_off_anothers_refusal() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(22, &[(ORIGIN, ABSTAINS)]);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(5, &[(ORIGIN, ABSTAINS), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn a_slow_stamp_refuses_at_once_a_clock_that_has_itself_jumped_ahead() {
    let mut rig = player_told(0);
    rig.now.wall_ms += FAR_MS as u64;
    rig.wait(INTERVAL / 5);
    let seals = std::mem::take(&mut rig.sent);
    rig.wait(INTERVAL * 3 / 5);
    rig.sent = seals;
    rig.tell_time(ORIGIN, [-FAR_MS; 2]);
    assert!(rig.is_refused());
}

/// The seeder was frozen with us, and the second origin's last reading is from before that.
#[test]
fn nobody_bears_out_a_clock_that_the_keys_have_shown_to_be_frozen() {
    let mut rig = crate::keyed_player(1);
    for _ in 0..4 {
        let key = rig.disclose();
        rig.say(ORIGIN, key);
    }
    assert!(rig.link(SECOND_ORIGIN));
    rig.connect(20, false);
    rig.say(20, Message::Hello(rig.hello(Some(rig.launch.ticket(20)), true)));
    rig.show_clock(20, 0);
    rig.tell_time_for(20, &[(SECOND_ORIGIN, [0, i64::MAX])]);
    assert!(rig.is_refused());
}
