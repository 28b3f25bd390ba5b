//! The report's account of a launch's time. All times are simulated.

use patchswarm_sim::{Options, simulate};

/// The `slow` player is held by its own line, and is off for 5 s. The others share the origin's uplink.
const LAUNCH: &str = "name = 'time'\nseed = 1\npatch_mib = 8\nkey_interval_s = 1\nmax_skew_s = 0.5
    deadline_s = 200
    group = [
      { name = 'origin', role = 'origin', count = 1, up_mbit = 40, down_mbit = 40 },
      { name = 'fast', role = 'player', count = 9, up_mbit = 1, down_mbit = 100, upload_copies = 0 },
      { name = 'slow', role = 'player', count = 1, up_mbit = 1, down_mbit = 2, upload_copies = 0, arrive_s = [10, 10] },
    ]
    fault = [{ at_s = 20, kind = 'pause', group = 'slow', for_s = 5 }]";

#[test]
fn the_account_names_what_held_each_player_and_adds_up_to_its_wait() {
    let report = simulate(&LAUNCH.parse().unwrap(), Options::default()).unwrap();
    let spent = report.time_spent.as_ref().unwrap();
    let [most, tail, ..] = &spent.waits[..] else { panic!("{spent}") };

    assert_eq!(Vec::from_iter(tail.groups.keys()), ["slow"]);
    let waited: f64 = tail.parts_s().iter().sum();
    assert!((waited - report.groups["slow"].wait_s.max).abs() < 1e-3, "{spent}");
    assert!((tail.off_s - 5.0).abs() < 1e-3 && tail.arrival_s == 10.0, "{spent}");
    let at_line_rate = (8 << 20) as f64 * 8.0 / 2e6;
    assert!((1.0..1.1).contains(&(tail.receiving_s / at_line_rate)), "{spent}");
    assert!(most.unfilled_s > 10.0 * most.receiving_s, "{spent}");

    let (servers, players) = (spent.uplinks["servers"], spent.uplinks["players"]);
    assert!((0.7..0.95).contains(&servers.before_tail) && servers.in_tail < 0.1, "{spent}");
    assert_eq!(players.before_tail, 0.0);

    let saved = spent.phases.last().unwrap();
    assert_eq!(Some(saved.last_s), report.last_saved_s);
    assert!(saved.most_s < 25.0 && spent.limit_s < saved.last_s, "{spent}");
}
