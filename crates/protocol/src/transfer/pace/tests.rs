use super::*;

#[test]
fn a_schedule_starts_slowly_only_on_a_line_that_can_catch_up() {
    let schedule = Schedule { amount: 1000.0, span: 100.0 };
    assert_eq!(schedule.shortfall(50.0, 520.0, 10.0), 20.0);
    assert!(schedule.shortfall(50.0, 520.0, 20.0) < 0.0);
    assert!(schedule.shortfall(50.0, 560.0, 1e9) > 0.0);
    assert_eq!(schedule.shortfall(100.0, 1.0, 1e9), f64::INFINITY);
}

const SIZE: f64 = 1e9;
const FAST: Downlink = Downlink { best_rate: SIZE, line: None };
/// What the runtime expects the last hashing of that size to take, until it has timed the disk.
const HASHING: Afterwards = Afterwards { time: Duration::from_secs(1), bytes: 0 };
const STEP_S: f64 = 0.1;
const TEN_MB_A_SECOND: Goal = Goal { deadline: None, least_rate: Some(80_000_000) };

fn at(seconds: f64) -> Time {
    Time::from_start(Duration::from_secs_f64(seconds))
}

fn within(seconds: u64) -> Goal {
    Goal { deadline: Some(Duration::from_secs(seconds)), least_rate: None }
}

fn paced(goal: Goal) -> Pace {
    let mut pace = Pace { has_mirrors: true, afterwards: HASHING, ..Pace::default() };
    pace.set_goal(Time::ZERO, goal);
    pace
}

/// The seconds that a download takes, and the share that a mirror with no limit supplies.
fn download(goal: Goal, swarm_rate: impl Fn(f64) -> f64) -> (f64, f64) {
    let (mut pace, mut missing, mut mirrored, mut seconds) = (paced(goal), SIZE, 0.0, 0.0);
    while missing >= 1.0 {
        seconds += STEP_S;
        missing = (missing - swarm_rate(seconds) * STEP_S).max(0.0);
        let shortfall = pace.shortfall(at(seconds), missing, FAST);
        let bytes = shortfall.map_or(0.0, |it| it.for_mirrors.ceil().clamp(0.0, missing));
        (missing, mirrored) = (missing - bytes, mirrored + bytes);
    }
    (seconds, mirrored / SIZE)
}

#[test]
fn a_swarm_that_starts_slowly_but_meets_the_goal_needs_no_mirror() {
    let swarm = |seconds| if seconds < 4.0 { 0.0 } else { SIZE / 80.0 };
    for goal in [Goal::default(), within(100), TEN_MB_A_SECOND] {
        assert_eq!(download(goal, swarm).1, 0.0, "{goal:?}");
    }
}

#[test]
fn a_mirror_makes_up_the_shortfall_and_little_more() {
    let (seconds, share) = download(within(100), |_| SIZE / 150.0);
    assert!(seconds < 97.0 && share < 1.2 / 3.0, "{seconds} s, {share}");
}

#[test]
fn a_deadline_is_met_when_a_quick_swarm_stops() {
    let swarm = |seconds| if seconds < 10.0 { SIZE / 20.0 } else { 0.0 };
    let (seconds, share) = download(within(100), swarm);
    assert!(seconds < 97.0 && share < 0.51, "{seconds} s, {share}");
}

#[test]
fn the_least_rate_holds_however_quick_the_swarm_was_before() {
    let swarm = |seconds| if seconds < 1.05 { SIZE / 2.0 } else { 0.0 };
    let (seconds, _) = download(TEN_MB_A_SECOND, swarm);
    assert!((50.0..57.0).contains(&seconds), "{seconds} s");
}

#[test]
fn seeders_that_keep_the_pace_leave_nothing_for_a_mirror() {
    for mut pace in [within(10), within(100), TEN_MB_A_SECOND].map(paced) {
        let (mut missing, mut seconds) = (SIZE, 0.0);
        while missing > 0.0 {
            let shortfall = pace.shortfall(at(seconds), missing, FAST).unwrap();
            assert!(shortfall.for_mirrors <= 0.0, "at {seconds} s");
            (missing, seconds) = (missing - shortfall.for_peers.max(0.0), seconds + STEP_S);
        }
    }
}

#[test]
fn later_downloads_get_their_share_of_the_time() {
    let mut pace = Pace::default();
    let afterwards = Afterwards { time: Duration::ZERO, bytes: 9 * SIZE as u64 };
    pace.set_afterwards(afterwards);
    assert_eq!(is_behind(pace, [Some(1000), Some(940)]), Some(true));
}

/// Whether a download that began at 0 s, and has half of the patch at 60 s, is behind then.
fn is_behind(mut pace: Pace, signed_s: [Option<u64>; 2]) -> Option<bool> {
    pace.set_signed(Time::ZERO, signed_s[0].map(Duration::from_secs));
    pace.shortfall(Time::ZERO, SIZE, FAST);
    pace.set_signed(at(60.0), signed_s[1].map(Duration::from_secs));
    pace.shortfall(at(60.0), SIZE / 2.0, FAST).map(|it| it.for_peers > 0.0)
}

#[test]
fn the_earlier_deadline_holds_and_the_publisher_can_move_or_end_its_own() {
    assert_eq!(is_behind(paced(within(1000)), [Some(100), Some(40)]), Some(true));
    assert_eq!(is_behind(paced(within(100)), [Some(1000), Some(940)]), Some(true));
    assert_eq!(is_behind(Pace::default(), [Some(1000), Some(940)]), Some(false));
    assert_eq!(is_behind(Pace::default(), [Some(100), Some(940)]), Some(false));
    assert_eq!(is_behind(Pace::default(), [Some(1000), Some(1)]), Some(true));
    assert_eq!(is_behind(Pace::default(), [Some(100), None]), None);
}

#[test]
fn a_signed_deadline_that_has_passed_binds_only_those_who_missed_it() {
    assert_eq!(is_behind(Pace::default(), [Some(30), Some(0)]), Some(true));
    assert_eq!(is_behind(Pace::default(), [Some(0), Some(0)]), None);
    assert_eq!(is_behind(paced(within(u64::MAX)), [Some(u64::MAX); 2]), None);
}

/// When the last byte comes, if only paid sources send, and at most at this rate.
fn paid_download(
    pace: &mut Pace,
    rate: f64,
    downlink: Downlink,
    mut at_50_s: impl FnMut(&mut Pace),
) -> f64 {
    let (mut missing, mut seconds) = (SIZE, 0.0);
    while missing > 0.0 {
        let shortfall = pace.shortfall(at(seconds), missing, downlink).unwrap();
        missing -= shortfall.for_peers.clamp(0.0, rate * STEP_S);
        seconds += STEP_S;
        if seconds >= 50.0 {
            at_50_s(pace);
        }
    }
    seconds
}

#[test]
fn a_line_that_barely_meets_the_deadline_is_not_held_back_on_the_word_of_its_best_second() {
    let line = SIZE / 235.0;
    let downlink = Downlink { best_rate: line * 1.3, line: Some(line) };
    let seconds = paid_download(&mut paced(within(270)), line * 0.91, downlink, |_| ());
    assert!(seconds < 262.0, "{seconds} s");
}

#[test]
fn the_download_ends_sooner_once_the_disk_is_found_slow() {
    let slow = Afterwards { time: Duration::from_secs(100), bytes: 0 };
    let mut pace = Pace { has_mirrors: false, ..paced(within(400)) };
    let seconds = paid_download(&mut pace, SIZE, FAST, |pace| pace.set_afterwards(slow));
    assert!((295.0..297.0).contains(&seconds), "{seconds} s");
}

#[test]
fn a_player_that_restarts_just_before_the_deadline_leaves_time_for_late_blocks() {
    let mut pace = Pace::default();
    pace.set_signed(Time::ZERO, Some(Duration::from_secs(9)));
    let seconds = paid_download(&mut pace, SIZE, FAST, |_| ());
    assert!((5.0..6.5).contains(&seconds), "{seconds} s");
}

#[test]
fn mirrors_make_up_the_least_speed_unless_the_line_is_what_is_slow() {
    // The bytes that mirrors give in 100 s, while the swarm brings 1 MB a second.
    let from_mirrors = |least_speed, line| {
        let (mut pace, mut given) = (Pace { least_speed, ..Pace::default() }, 0.0);
        for second in 0..=100 {
            let missing = 1e10 - 1e6 * second as f64 - given;
            let now = Time::from_start(Duration::from_secs(second));
            given += pace.below_least_speed(now, missing, line);
        }
        given
    };
    assert_eq!(from_mirrors(5e6, None), 4e6 * 100.0 - 5e6 * 5.0);
    assert_eq!([from_mirrors(0.0, None), from_mirrors(1e6, None)], [0.0; 2]);
    assert_eq!(from_mirrors(5e6, Some(1e6)), 0.0);
}
