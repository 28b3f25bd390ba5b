use std::sync::LazyLock;

use patchswarm_trust::{Identity, Layout, Manifest, Terms};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const GB: u64 = 1_000_000_000;

fn release(game_bytes: u64, is_installed: bool, quick: bool) -> Report {
    static MANIFEST: LazyLock<Manifest> = LazyLock::new(|| {
        let (key, layout) = (Identity::from_bytes(&[1; 32]), Layout::new(1, 64).unwrap());
        Manifest::publish(&[0][..], layout, Terms::example(key.id()), &key).unwrap()
    });
    let (release, manifest) = (MANIFEST.id(), MANIFEST.clone().into());
    Report::Release { release, version: "1".into(), game_bytes, is_installed, quick, manifest }
}

fn planned(download_bytes: u64) -> Report {
    Report::Planned { from: None, download_bytes, disk_bytes: 0, in_place: Vec::new() }
}

fn phase(phase: Phase, done_bytes: u64, total_bytes: u64) -> Report {
    Report::Phase { phase, done_bytes, total_bytes }
}

fn progress(done_bytes: u64, total_bytes: u64, bytes_per_s: u64) -> Report {
    let status = runtime::Status { done_bytes, total_bytes, bytes_per_s, ..Default::default() };
    Report::Peer(Box::new(runtime::Report::Progress(status)))
}

/// The state after each second's reports.
fn play(seconds: impl IntoIterator<Item = Vec<Report>>) -> Vec<State> {
    let (mut gauge, start) = (Gauge::default(), Instant::now());
    let after = |(second, reports): (u64, Vec<Report>)| {
        reports
            .iter()
            .for_each(|it| gauge.observe_at(it, false, start + Duration::from_secs(second)));
        gauge.state(false)
    };
    (0..).zip(seconds).map(after).collect()
}

/// A phase of the disk that takes so many seconds.
fn on_disk(kind: Phase, bytes: u64, seconds: u64) -> impl Iterator<Item = Vec<Report>> {
    (0..=seconds).map(move |it| vec![phase(kind, bytes * it / seconds, bytes)])
}

#[test]
fn the_fraction_and_the_time_left_cover_the_check_that_follows_a_download() {
    let start = vec![
        release(40 * GB, false, false),
        planned(10 * GB),
        phase(Phase::Downloading, 0, 10 * GB),
    ];
    let download = (1..=100).map(|it| {
        vec![
            progress(it * GB / 10, 10 * GB, GB / 10),
            phase(Phase::Downloading, it * GB / 10, 10 * GB),
        ]
    });
    let states =
        play([start].into_iter().chain(download).chain(on_disk(Phase::Checking, 40 * GB, 100)));
    for second in [20, 50, 100, 150, 190] {
        let State { fraction, seconds_left, .. } = states[second];
        assert!((fraction - second as f64 / 200.0).abs() < 0.05, "{fraction} at {second}");
        assert!(
            seconds_left.unwrap().abs_diff(200 - second as u64) <= 3,
            "{seconds_left:?} at {second}"
        );
    }
    assert_eq!([50, 150].map(|it| states[it].state), [Activity::Downloading, Activity::Installing]);
}

#[test]
fn a_repair_is_its_check_and_a_resumed_download_begins_where_it_was() {
    let repair = [vec![release(40 * GB, true, false)]].into_iter();
    let states = play(repair.chain(on_disk(Phase::Checking, 40 * GB, 100)));
    assert!((states[51].fraction - 0.5).abs() < 0.05 && states[51].state == Activity::Checking);

    let start =
        vec![release(10 * GB, false, true), planned(2 * GB), phase(Phase::Downloading, 0, 2 * GB)];
    let states = play([start, vec![progress(8 * GB, 10 * GB, 0)]]);
    assert!((0.7..0.85).contains(&states[1].fraction) && states[1].seconds_left.is_none());
}

#[test]
fn a_download_that_starts_again_in_one_update_is_not_counted_twice() {
    let start =
        || vec![release(GB, false, true), planned(GB / 2), phase(Phase::Downloading, 0, GB / 2)];
    let so_far = || vec![progress(GB / 3, GB, GB / 100)];
    let states = play([start(), so_far(), start(), so_far()]);
    assert_eq!(states[3].fraction, states[1].fraction);
}

#[test]
fn no_order_of_reports_takes_the_fraction_back_or_to_the_end() {
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let report = |_| {
            let [a, b, c] =
                [(); 3].map(|()| [0, 1, GB, 40 * GB, u64::MAX][random.random_range(0..5)]);
            let phases = [
                Phase::Checking,
                Phase::Downloading,
                Phase::Applying,
                Phase::Rewriting,
                Phase::Committing,
            ];
            vec![match random.random_range(0..8) {
                0 => release(a, random.random(), random.random()),
                1 => planned(a),
                2 | 3 => progress(a, b, c),
                _ => phase(phases[random.random_range(0..phases.len())], a, b),
            }]
        };
        let states = play((0..100).map(report));
        assert!(states.is_sorted_by(|a, b| a.fraction <= b.fraction), "seed {seed}");
        assert!(states.iter().all(|it| (0.0..1.0).contains(&it.fraction)), "seed {seed}");
    }
}
