//! What time an origin states: what its time servers read after the seal came, whatever its own clock and
//! its neighbours' say.

use std::time::Duration;

use patchswarm_protocol::wire::{Message, Status};
use patchswarm_protocol::{Event, Input, Role, TimeAnswer};
use patchswarm_trust::{Digest, Stamp};

use crate::channels::serving;
use crate::clocks::FAR_MS;
use crate::ledgers::{HOUR_MS, following};
use crate::publishers_word::A_ROUND;
use crate::rig::{INTERVAL, Launch, Name, ORIGIN, Rig};

const ASKER: Name = 9;

/// How far ahead of the origin's clock each of three servers is, if it answers.
type Servers = [Option<i64>; 3];
const DOWN: Servers = [None; 3];

/// Neighbours' clocks, against the origin's. Each of these once moved an origin's time, or raised a doubt.
const CROWDS: [&[i64]; 12] = [
    &[],
    &[FAR_MS],
    &[FAR_MS; 2],
    &[FAR_MS; 6],
    &[-FAR_MS; 6],
    &[FAR_MS, FAR_MS, 0],
    &[5000, -3000, 5000, -3000, 5000, -3000],
    &[FAR_MS, FAR_MS, -2 * FAR_MS],
    &[-300, -300, -600],
    &[400; 6],
    &[-900; 6],
    &[0; 4],
];

fn origin(servers: usize) -> Rig {
    let mut rig = Rig::new(&Launch::of_generations(1), Role::Origin);
    rig.give(Input::TimeServers(servers));
    assert!(rig.link(ASKER));
    rig.answer_query([Some(0); 3]);
    rig.wait(INTERVAL / 10);
    rig
}

impl Rig {
    fn answer_query(&mut self, servers: Servers) {
        let Some(&query) = self.time_queries.last() else { return };
        for (server, ahead_ms) in servers.into_iter().enumerate() {
            let unix_ms = ahead_ms.map(|ms| self.now.wall_ms.saturating_add_signed(ms));
            unix_ms.into_iter().for_each(|unix_ms| {
                self.give(Input::Time(TimeAnswer { query, server, unix_ms }));
            });
        }
    }

    fn serve_time_for(&mut self, hundredths: u32, servers: Servers) {
        for _ in 0..hundredths {
            self.wait(INTERVAL / 100);
            self.answer_query(servers);
        }
    }

    fn let_an_hour_pass(&mut self) {
        self.hang_up(ASKER);
        self.pause(Duration::from_millis(HOUR_MS));
        self.give(Input::Woke);
        assert!(self.link(ASKER));
    }

    fn seal(&mut self, name: Name) {
        self.say(name, Message::Seal(Digest([1; 32])));
    }

    fn take_stamp(&mut self, name: Name) -> Option<Stamp> {
        let stamp = |it: &Message| match it {
            Message::Stamp(reply) => Some(reply.stamp.clone()),
            _ => None,
        };
        self.take(name, stamp).pop()
    }

    /// The span of the next stamp, counted from the origin's own time, unless it abstains.
    fn stated(&mut self, servers: Servers) -> Option<[i64; 2]> {
        self.seal(ASKER);
        for _ in 0..25 {
            self.serve_time_for(1, servers);
            if let Some(stamp) = self.take_stamp(ASKER) {
                let span = [stamp.earliest_ms, stamp.latest_ms];
                let from_own = |ms: u64| ms.wrapping_sub(self.now.wall_ms) as i64;
                return (!stamp.abstains()).then(|| span.map(from_own));
            }
        }
        panic!("the seal was held for a quarter of an interval");
    }

    fn doubts(&self) -> bool {
        let is_verdict = |event: &&Event| matches!(event, Event::Doubted { .. } | Event::Admitted);
        matches!(self.events.iter().rfind(is_verdict), Some(Event::Doubted { .. }))
    }

    fn abstentions_reported(&self) -> Vec<bool> {
        let told = |event: &Event| match event {
            Event::Abstaining { is_abstaining } => Some(*is_abstaining),
            _ => None,
        };
        self.events.iter().filter_map(told).collect()
    }

    /// The crowd tells its times, with another origin among it, then feigns our freeze, and then leaves.
    fn face(&mut self, crowd: &[i64], mut check: impl FnMut(&mut Self)) {
        let names = Vec::from_iter([ORIGIN].into_iter().chain(10..).zip(crowd));
        for &(name, &ahead_ms) in &names {
            assert!(self.link(name));
            self.show_clock(name, ahead_ms);
        }
        check(self);
        let status = self.plain_status();
        let [wall_ms, uptime_ms] = [status.wall_ms, status.uptime_ms].map(|ms| ms + FAR_MS as u64);
        for &(name, _) in &names {
            self.say(name, Message::Status(Status { wall_ms, uptime_ms, ..status.clone() }));
        }
        check(self);
        for &(name, _) in &names {
            self.hang_up(name);
            check(self);
        }
    }
}

#[test]
fn no_crowd_moves_an_origins_time_or_its_doubt() {
    for crowd in CROWDS {
        for true_ms in [0, 300, -300, FAR_MS, -FAR_MS] {
            origin(3).face(crowd, |rig| {
                let span = rig.stated([Some(true_ms); 3]);
                // The seal may have come with a key, which cannot wait.
                let span = span.or_else(|| rig.stated([Some(true_ms); 3]));
                assert_eq!(span, Some([true_ms - 10, true_ms + 10]), "{crowd:?}");
                assert_eq!(rig.doubts(), true_ms.abs() == FAR_MS, "{crowd:?}");
            });
        }
    }
}

#[test]
fn with_no_time_servers_an_origin_states_its_own_clock_at_once_in_any_crowd() {
    for crowd in CROWDS {
        origin(0).face(crowd, |rig| {
            rig.wait(INTERVAL / 100);
            rig.seal(ASKER);
            let stamp = rig.take_stamp(ASKER).unwrap();
            assert_eq!([stamp.earliest_ms, stamp.latest_ms], [rig.now.wall_ms; 2]);
            assert!(!rig.doubts() && rig.time_queries.is_empty());
        });
    }
}

/// A step or a freeze, another one, and the repair, with nobody there to see them.
#[test]
fn the_first_stamp_after_any_change_of_an_origins_clock_is_true() {
    let (mut rig, mut true_ms) = (origin(3), 0);
    for (step_ms, lost_ms) in [(FAR_MS, 0), (-FAR_MS, 0), (0, FAR_MS), (0, FAR_MS), (2 * FAR_MS, 0)]
    {
        rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(step_ms);
        true_ms += lost_ms - step_ms;
        assert_eq!(rig.stated([Some(true_ms); 3]), Some([true_ms - 10, true_ms + 10]));
        assert_eq!(rig.doubts(), true_ms != 0);
    }
}

#[test]
fn an_idle_origin_reports_a_wrong_clock_and_its_repair_within_an_interval_and_goes_on_serving() {
    let mut rig = origin(3);
    for true_ms in [FAR_MS, 0, -600, 0] {
        rig.serve_time_for(55, [Some(true_ms); 3]);
        assert_eq!((rig.doubts(), rig.is_refused()), (true_ms != 0, false));
    }
    assert!(rig.time_queries.len() <= 6, "{:?}", rig.time_queries);
}

#[test]
fn an_answer_covers_no_seal_that_came_after_its_query_left() {
    let mut rig = origin(3);
    assert!(rig.link(10));
    rig.seal(ASKER);
    rig.seal(10);
    let first = *rig.time_queries.last().unwrap();
    rig.answer_query([Some(0); 3]);
    assert!(rig.take_stamp(ASKER).is_some() && rig.take_stamp(10).is_none());

    rig.wait(INTERVAL / 50);
    for server in 0..3 {
        rig.give(Input::Time(TimeAnswer { query: first, server, unix_ms: rig.now.wall_ms }));
    }
    assert!(rig.take_stamp(10).is_none());
    rig.answer_query([Some(0); 3]);
    assert!(rig.take_stamp(10).is_some_and(|stamp| !stamp.abstains()));
}

#[test]
fn one_false_server_of_three_never_moves_the_span_off_the_truth() {
    for liar in 0..3 {
        for lie_ms in [5, -60, 99, 150, -FAR_MS, i64::MAX, i64::MIN] {
            let mut servers = [Some(0); 3];
            servers[liar] = Some(lie_ms);
            let [earliest, latest] = origin(3).stated(servers).unwrap();
            assert!(earliest <= -10 && latest >= 10 && latest - earliest <= 130, "{servers:?}");
        }
    }
}

#[test]
fn an_origin_abstains_unless_most_of_its_servers_agree_or_its_own_clocks_second_one() {
    for (count, servers, tells) in [
        (3, [None, Some(0), Some(0)], true),
        (3, [Some(0), None, None], true),
        (3, [Some(FAR_MS), None, Some(0)], true),
        (3, [Some(FAR_MS), Some(-FAR_MS), Some(0)], true),
        (2, [Some(0), None, None], true),
        (3, [Some(FAR_MS), None, None], false),
        (3, [None, None, Some(-300)], false),
        (3, [Some(FAR_MS), Some(-FAR_MS), None], false),
        (2, [Some(FAR_MS), None, None], false),
        (1, [Some(0), None, None], true),
    ] {
        let span = origin(count).stated(servers);
        assert_eq!(span.is_some(), tells, "{count} {servers:?}");
        assert!(span.is_none_or(|[earliest, latest]| earliest <= 0 && (0..=20).contains(&latest)));
    }
}

/// The wall clock has been stepped since the last majority, and a false server follows it.
#[test]
fn a_lone_server_is_held_to_the_last_majority_and_cannot_walk_the_time_away() {
    let mut rig = origin(3);
    rig.now.wall_ms += FAR_MS as u64;
    assert_eq!(rig.stated([Some(0), None, None]), None);
    let mut rig = origin(3);
    for lie_ms in [-50, -100] {
        let [earliest, latest] = rig.stated([Some(lie_ms), None, None]).unwrap();
        assert!(earliest <= 0 && latest >= -130, "it was true when the query left: {latest}");
    }
    assert_eq!(rig.stated([Some(-300), None, None]), None);
}

#[test]
fn an_origin_whose_servers_fail_learns_of_its_wrong_clock_from_another_and_still_abstains() {
    let (mut rig, mut other) = (origin(3), origin(0));
    assert!(rig.link(ORIGIN));
    rig.serve_time_for(70, DOWN);
    let seal = |it: &Message| matches!(it, Message::Seal(_)).then(|| it.clone());
    other.now.wall_ms = rig.now.wall_ms + FAR_MS as u64;
    other.give(Input::ClockIsSynchronised(true));
    other.say(ASKER, rig.take(ORIGIN, seal).pop().unwrap());
    let stamp = |it: &Message| matches!(it, Message::Stamp(_)).then(|| it.clone());
    let stamp = other.take(ASKER, stamp).pop().unwrap();
    rig.say(ASKER, stamp.clone());
    assert!(!rig.doubts(), "only an origin's own link counts");
    rig.say(ORIGIN, stamp);
    assert!(rig.doubts());
    assert_eq!(rig.stated(DOWN), None);
}

#[test]
fn an_outage_holds_up_only_its_first_seals_and_is_reported_until_it_ends() {
    let mut rig = origin(3);
    let began_ms = rig.now.wall_ms;
    assert_eq!(rig.stated(DOWN), None);
    rig.serve_time_for(50, DOWN);
    assert_eq!(rig.abstentions_reported(), []);
    rig.time_queries.clear();
    for _ in 0..20 {
        rig.wait(INTERVAL * 19 / 200);
        rig.seal(ASKER);
        rig.wait(INTERVAL / 200);
        let stamp = rig.take_stamp(ASKER).unwrap();
        assert!(stamp.abstains() && (began_ms - 500..began_ms).contains(&stamp.earliest_ms));
    }
    assert!(rig.time_queries.len() <= 14, "{:?}", rig.time_queries);
    rig.serve_time_for(18, [Some(0); 3]);
    assert_eq!(rig.stated([Some(0); 3]), Some([-10, 10]));
    assert_eq!(rig.abstentions_reported(), [true, false]);
}

#[test]
fn a_seal_that_waits_for_the_time_is_stamped_before_the_key_that_falls_due() {
    let mut rig = origin(3);
    rig.serve_time_for(88, [Some(0); 3]);
    rig.seal(ASKER);
    rig.sent.clear();
    rig.wait(INTERVAL / 25);
    let is_wanted = |it: &Message| matches!(it, Message::Stamp(_) | Message::Key(_));
    let sent = rig.take(ASKER, |it| is_wanted(it).then(|| it.clone()));
    let [Message::Stamp(reply), .., Message::Key(key)] = &sent[..] else { panic!("{sent:?}") };
    assert!(reply.stamp.abstains() && reply.stamp.index == key.index);
}

#[test]
fn a_flood_of_seals_brings_about_few_queries() {
    let mut rig = origin(3);
    rig.time_queries.clear();
    for _ in 0..1000 {
        rig.seal(ASKER);
        rig.idle(INTERVAL / 1000);
        rig.answer_query([Some(0); 3]);
    }
    assert!((45..=51).contains(&rig.time_queries.len()), "{}", rig.time_queries.len());
}

#[test]
fn a_stranger_is_told_the_time_and_one_that_is_turned_away_still_gets_its_stamp() {
    let mut rig = origin(3);
    for name in [10, 11] {
        rig.connect(name, false);
        rig.seal(name);
    }
    rig.say(11, Message::Hello(rig.hello(None, false)));
    assert!(rig.link_to(11).is_none() && rig.take_stamp(11).is_some_and(|it| it.abstains()));
    rig.answer_query([Some(FAR_MS); 3]);
    assert_eq!(rig.take_stamp(10).unwrap().latest_ms, rig.now.wall_ms + FAR_MS as u64 + 10);
}

#[test]
fn a_long_outage_of_one_server_of_two_widens_no_stamp() {
    let mut rig = origin(2);
    let one = [Some(0), None, None];
    let first = rig.stated(one).unwrap();
    rig.let_an_hour_pass();
    rig.serve_time_for(30, one);
    let later = rig.stated(one).or_else(|| rig.stated(one)).unwrap();
    assert!(later[1] - later[0] <= first[1] - first[0] + 20, "{first:?} {later:?}");
    assert_eq!(rig.stated([Some(1500), None, None]), None, "that span could correct no clock");
}

#[test]
fn with_no_time_servers_a_step_is_not_stated_until_it_is_undone_or_vouched_for() {
    for step_ms in [FAR_MS, -FAR_MS] {
        let mut rig = origin(0);
        let step = |rig: &mut Rig, ms| rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(ms);
        step(&mut rig, step_ms);
        assert_eq!(rig.stated(DOWN), None);
        step(&mut rig, -step_ms);
        assert!(rig.stated(DOWN).is_some() && rig.abstentions_reported().is_empty());

        step(&mut rig, step_ms);
        rig.give(Input::ClockIsSynchronised(false));
        rig.wait(INTERVAL * 2);
        assert_eq!(rig.stated(DOWN), None);
        rig.give(Input::ClockIsSynchronised(true));
        assert!(rig.stated(DOWN).is_some());
        assert_eq!(rig.abstentions_reported(), [true, false]);
    }
}

/// An origin that starts with its clock so far ahead of the date of a ledger that holds for an hour.
fn follower(ahead_ms: i64, input: Input) -> Rig {
    let (mut rig, _) = following(Role::Origin, HOUR_MS);
    rig.now.wall_ms = rig.now.wall_ms.saturating_add_signed(ahead_ms);
    rig.restart();
    rig.give(input);
    rig
}

/// Whether the next stamp tells the time, and whether it confirms the release, once the origin has caught up.
fn tells_and_confirms(rig: &mut Rig) -> (bool, bool) {
    let held = rig.settings.manifest.ledger().unwrap().clone();
    rig.drive(A_ROUND * 2, serving(&held));
    assert!(rig.link(ASKER));
    rig.seal(ASKER);
    rig.wait(INTERVAL / 4);
    let stamp = rig.take_stamp(ASKER).unwrap();
    rig.hang_up(ASKER);
    let word = stamp.word.on(rig.launch.manifest.id()).unwrap();
    (!stamp.abstains(), word.speaks_for != 0)
}

#[test]
fn an_origin_that_restarts_after_the_expiry_confirms_nothing_whatever_keeps_its_clock() {
    let (ahead_ms, kept) = (2 * HOUR_MS as i64, Input::ClockIsSynchronised);
    for (ahead_ms, input, expected) in [
        (ahead_ms / 4, kept(false), (true, true)),
        (ahead_ms, kept(false), (true, false)),
        (ahead_ms, kept(true), (true, false)),
        (ahead_ms, Input::TimeServers(3), (false, false)),
    ] {
        assert_eq!(tells_and_confirms(&mut follower(ahead_ms, input)), expected, "{ahead_ms}");
    }
}

#[test]
fn a_ledger_from_a_fast_clock_does_not_keep_an_origin_from_telling_the_time() {
    let mut rig = follower(-(HOUR_MS as i64), Input::ClockIsSynchronised(false));
    assert_eq!(tells_and_confirms(&mut rig), (true, true));
}

#[test]
#[should_panic(expected = "known issue: an origin's fast clock expires a channel")]
fn an_origin_that_started_a_term_ahead_stops_no_right_player() {
    let mut rig = follower(2 * HOUR_MS as i64, Input::ClockIsSynchronised(false));
    let (tells, _) = tells_and_confirms(&mut rig);
    assert!(!tells, "known issue: an origin's fast clock expires a channel");
}

#[test]
#[should_panic(expected = "known issue: an origin states a wrong clock that nothing contradicts")]
fn an_origin_that_started_a_minute_ahead_states_no_time() {
    let (tells, _) = tells_and_confirms(&mut follower(60_000, Input::ClockIsSynchronised(false)));
    assert!(!tells, "known issue: an origin states a wrong clock that nothing contradicts");
}
