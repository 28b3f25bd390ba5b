//! Threads that have nothing to do stay asleep.

use std::fs;
use std::time::Instant;

use crate::harness::Process;
use crate::promotions::{LIVE, follower, promotion, releases};

/// One thread that looked for orders every 50 ms would reach this by itself.
const SLEEPS_PER_S_MAX: f64 = 20.0;

/// How often its threads have gone to sleep, but for those that packets and the node's timers wake.
fn sleeps(process: &Process) -> i64 {
    let of_thread = |status: String| {
        let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
        let is_trading = ["loop", "network", "node", "worker"].contains(&field("Name:")?);
        field("voluntary_ctxt_switches:")?.parse::<i64>().ok().filter(|_| !is_trading)
    };
    let threads = fs::read_dir(format!("/proc/{}/task", process.id())).unwrap();
    threads
        .filter_map(|it| of_thread(fs::read_to_string(it.ok()?.path().join("status")).ok()?))
        .sum()
}

/// Its start may still be under way, so any two seconds will do.
#[track_caller]
fn assert_falls_asleep(process: &mut Process) {
    let mut rates = Vec::new();
    while rates.last().is_none_or(|&it| it >= SLEEPS_PER_S_MAX) {
        assert!(rates.len() < 10, "sleeps a second: {rates:?}");
        let (since, before) = (Instant::now(), sleeps(process));
        while since.elapsed().as_secs() < 2 {
            process.expect("progress");
        }
        rates.push((sleeps(process) - before) as f64 / since.elapsed().as_secs_f64());
    }
}

#[test]
fn neither_a_seeder_nor_a_lingering_update_polls() {
    let launch = releases(1);
    launch.succeed(&promotion(1));
    let _origin = follower(&launch, 1);
    let mut seeder = launch.start(&format!("seed --follow {LIVE} --store seeder"));
    let mut update = launch.start(&format!("update {LIVE} --install game --linger 1h"));
    update.expect("saved");
    assert_falls_asleep(&mut seeder);
    assert_falls_asleep(&mut update);
}
