//! A player and its origins disagree, and only what went before can show whose clock is wrong.

use patchswarm_protocol::Role;
use patchswarm_protocol::wire::{Message, Status};
use patchswarm_trust::Digest;

use crate::HONEST;
use crate::clocks::{FAR_MS, SECOND_ORIGIN, player_with_two_origins, was_ever_refused};
use crate::rig::{INTERVAL, Launch, ORIGIN, Rig};

/// The only origin has told a time so far ahead of the player's.
fn player_told(ahead_ms: i64) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(20, &[(ORIGIN, [ahead_ms; 2])]);
    rig
}

#[test]
fn a_lone_origin_that_loses_time_refuses_no_clock_that_it_once_agreed_with() {
    let mut rig = player_told(0);
    rig.tell_time_for(240, &[(ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));

    rig.now.wall_ms += FAR_MS as u64;
    rig.tell_time_for(20, &[(ORIGIN, [-2 * FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn nor_do_two_that_lose_it_together() {
    let mut rig = player_with_two_origins();
    rig.tell_time_for(240, &[(ORIGIN, [-FAR_MS; 2]), (SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_refusal_outlasts_its_stamps_until_one_neighbour_agrees_with_us() {
    let mut rig = player_told(-FAR_MS);
    rig.link(HONEST);
    rig.vote(HONEST, -FAR_MS);
    rig.hang_up(ORIGIN);
    rig.wait(INTERVAL * 12);
    assert!(rig.is_refused());

    rig.link(HONEST + 1);
    rig.vote(HONEST + 1, 900);
    rig.wait(INTERVAL / 4);
    assert!(!rig.is_refused());
}

#[test]
fn a_refusal_does_not_end_for_want_of_neighbours() {
    let mut rig = player_told(-FAR_MS);
    rig.hang_up(ORIGIN);
    rig.wait(INTERVAL * 12);
    assert!(rig.is_refused());
}

#[test]
fn a_refused_peer_tells_the_origin_if_most_of_its_neighbours_agree_with_it() {
    for (votes, tells) in [(&[][..], false), (&[0, -FAR_MS], false), (&[0, 0, -FAR_MS], true)] {
        let mut rig = player_told(-FAR_MS);
        for _ in 0..4 {
            for (name, &ahead_ms) in (10..).zip(votes) {
                assert!(rig.link_to(name).is_some() || rig.link(name));
                rig.vote(name, ahead_ms);
            }
            rig.vote(ORIGIN, -FAR_MS);
            rig.tell_time_for(10, &[(ORIGIN, [-FAR_MS; 2])]);
        }
        let told = rig.take(ORIGIN, |it| (*it == Message::Seconded).then_some(()));
        assert_eq!(!told.is_empty(), tells, "{votes:?}");
    }
}

/// Its last word agrees with a clock that has been frozen since.
#[test]
fn a_seeder_that_has_fallen_silent_bears_nobody_out() {
    let mut rig = beside_a_seeder_that_is_ahead_by(0);
    for _ in 0..30 {
        rig.idle(INTERVAL / 20);
        rig.vote(ORIGIN, FAR_MS);
        rig.tell_time(ORIGIN, [0, FAR_MS]);
        rig.tell_time(SECOND_ORIGIN, [FAR_MS; 2]);
    }
    assert!(rig.is_refused());
}

fn is_refused_beside_a_seeder_that_is_ahead_by(ahead_ms: i64) -> bool {
    beside_a_seeder_that_is_ahead_by(ahead_ms).is_refused()
}

/// Liars have made the right origin doubt itself, and bear out the wrong one.
pub(crate) fn beside_a_seeder_that_is_ahead_by(ahead_ms: i64) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN));
    rig.connect(HONEST, false);
    rig.say(HONEST, Message::Hello(rig.hello(Some(rig.launch.ticket(HONEST)), true)));
    rig.vote(HONEST, ahead_ms);
    rig.vote(ORIGIN, 0);
    rig.tell_time_for(40, &[(ORIGIN, [0, FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    rig
}

#[test]
fn seeders_decide_between_an_origin_that_doubts_itself_and_one_that_is_sure() {
    assert_eq!([0, FAR_MS].map(is_refused_beside_a_seeder_that_is_ahead_by), [false, true]);
}

/// The one that doubts is right, as its own `Status` says, and the other is wrong and sure.
#[test]
fn a_right_clock_with_no_seeder_is_served_though_liars_outvote_both_origins() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN));
    rig.vote(ORIGIN, 0);
    rig.tell_time_for(40, &[(ORIGIN, [0, FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
    assert!(!rig.is_refused(), "liars can make a wrong origin the more credible");
}

#[test]
fn an_origin_that_doubts_itself_acquits_neither_its_doubters_nor_a_time_that_it_has_moved_to() {
    for (own_ms, agreed_ms) in [(FAR_MS, None), (0, Some([FAR_MS; 2]))] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        assert!(rig.link(ORIGIN) && rig.link(SECOND_ORIGIN));
        if let Some(time) = agreed_ms {
            rig.tell_time_for(20, &[(ORIGIN, time), (SECOND_ORIGIN, time)]);
        }
        rig.vote(ORIGIN, own_ms);
        rig.tell_time_for(40, &[(ORIGIN, [0, FAR_MS]), (SECOND_ORIGIN, [FAR_MS; 2])]);
        assert!(rig.is_refused());
    }
}

/// One that names its own time alone still speaks for that time.
#[test]
fn an_origin_that_refuses_nobody_does_not_let_seeders_overrule_another() {
    for (own_ms, is_refused) in [(3 * FAR_MS, true), (0, false)] {
        let mut rig = beside_a_seeder_that_is_ahead_by(0);
        rig.tell_time_for(40, &[(ORIGIN, [own_ms, i64::MAX]), (SECOND_ORIGIN, [FAR_MS; 2])]);
        assert_eq!(rig.is_refused(), is_refused);
    }
}

/// A wrong clock hears just the same from a wrong origin that knows it, a right one and right seeders.
#[test]
#[should_panic(expected = "known issue: lying seeders can make a wrong origin the more credible")]
fn a_right_clock_is_served_though_liars_outvote_both_origins_and_its_seeders_lie() {
    assert!(
        !is_refused_beside_a_seeder_that_is_ahead_by(FAR_MS),
        "known issue: lying seeders can make a wrong origin the more credible"
    );
}

/// Liars who outvote two origins show a right clock just the same. See journal/bugs/a-wrong-clock-fits-a-doubted-origin.md.
#[test]
#[should_panic(expected = "known issue: a wrong clock passes that fits an origin in doubt")]
fn a_wrong_clock_is_refused_though_its_seeders_and_an_origin_in_doubt_share_its_time() {
    assert!(
        is_refused_beside_a_seeder_that_is_ahead_by(0),
        "known issue: a wrong clock passes that fits an origin in doubt"
    );
}

#[test]
fn a_seal_that_waited_out_an_origins_freeze_does_not_blur_the_time_that_it_left() {
    let mut rig = player_told(0);
    let is_seal = |message: &Message| matches!(message, Message::Seal(_)).then(|| message.clone());
    let seal = loop {
        rig.wait(INTERVAL / 20);
        if let Some(seal) = rig.take(ORIGIN, is_seal).pop() {
            break seal;
        }
    };
    let lost = INTERVAL * 3 / 2;
    rig.wait(lost);
    rig.sent = vec![(ORIGIN, seal)];
    let span = [-(lost.as_millis() as i64); 2];
    rig.tell_time(ORIGIN, span);
    rig.tell_time_for(40, &[(ORIGIN, span)]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn a_newcomer_whose_seal_may_have_waited_out_a_freeze_asks_again_before_it_is_refused() {
    for (second_word, is_refused) in [([-FAR_MS, 0], false), ([-FAR_MS; 2], true)] {
        let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
        rig.link(ORIGIN);
        rig.wait(INTERVAL);
        rig.tell_time(ORIGIN, [-FAR_MS; 2]);
        assert!(!was_ever_refused(&rig));
        rig.tell_time_for(8, &[(ORIGIN, second_word)]);
        assert_eq!(was_ever_refused(&rig), is_refused);
    }
}

#[test]
fn a_doubt_that_rests_on_votes_from_early_in_a_freeze_refuses_nobody() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    rig.tell_time_for(2, &[(ORIGIN, [-FAR_MS, -FAR_MS / 2])]);
    rig.tell_time_for(20, &[(ORIGIN, [-FAR_MS, 0])]);
    assert!(!was_ever_refused(&rig));
}

#[test]
fn an_origin_that_is_new_to_us_gets_time_to_find_out_that_it_is_behind() {
    let mut rig = player_told(0);
    rig.hang_up(ORIGIN);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(14, &[(SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(!was_ever_refused(&rig));
    rig.tell_time_for(26, &[(SECOND_ORIGIN, [-FAR_MS; 2])]);
    assert!(rig.is_refused());
}

#[test]
fn a_forwarder_keeps_back_the_first_stamp_of_an_origin_that_has_lost_time() {
    let passes_on = |ahead_ms: i64| {
        let mut rig = player_told(0);
        rig.link(HONEST);
        rig.say(HONEST, Message::Seal(Digest([1; 32])));
        rig.tell_time_for(4, &[(ORIGIN, [ahead_ms; 2])]);
        !rig.take(HONEST, |it| matches!(it, Message::Stamp(_)).then_some(())).is_empty()
    };
    assert_eq!([0, -FAR_MS].map(passes_on), [true, false]);
}

#[test]
fn a_status_with_no_date_gets_a_vote_only_from_an_origins_neighbour() {
    let mut rig = player_told(0);
    rig.link(HONEST);
    for (name, votes) in [(ORIGIN, 1), (HONEST, 0)] {
        rig.vote(name, 0);
        rig.sent.clear();
        rig.say(name, Message::Status(Status { your_uptime_ms: None, ..rig.plain_status() }));
        let said = rig.take(name, |it| matches!(it, Message::Status(_)).then_some(()));
        assert_eq!(said.len(), votes);
    }
}

/// A right clock among liars sees just the same. See journal/bugs/wrong-clock-with-no-origin.md.
#[test]
#[should_panic(expected = "known issue: a wrong clock passes while no origin is in reach")]
fn a_wrong_clock_is_refused_with_no_origin_in_reach() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    for name in 10..16 {
        assert!(rig.link(name));
        rig.vote(name, -FAR_MS);
    }
    rig.wait(INTERVAL * 4);
    assert!(rig.is_refused(), "known issue: a wrong clock passes while no origin is in reach");
}

#[test]
fn an_origin_that_keeps_doubting_does_not_put_off_anothers_refusal_beyond_an_interval() {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Player);
    rig.link(ORIGIN);
    let any_time = (ORIGIN, [-2 * FAR_MS, i64::MAX]);
    rig.tell_time_for(22, &[any_time]);
    rig.link(SECOND_ORIGIN);
    rig.tell_time_for(4, &[any_time, (SECOND_ORIGIN, [-FAR_MS; 2])]);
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

/// The seeder was frozen with us, and the second origin for about as long.
#[test]
fn seeders_do_not_bear_out_a_clock_that_the_keys_have_shown_to_be_frozen() {
    let mut rig = crate::keyed_player(1);
    for _ in 0..4 {
        let key = rig.disclose();
        rig.say(ORIGIN, key);
    }
    assert!(rig.link(SECOND_ORIGIN));
    rig.connect(20, false);
    rig.say(20, Message::Hello(rig.hello(Some(rig.launch.ticket(20)), true)));
    rig.vote(20, 0);
    rig.tell_time_for(20, &[(ORIGIN, [4000; 2]), (SECOND_ORIGIN, [0, 4500])]);
    assert!(rig.is_refused());
}
