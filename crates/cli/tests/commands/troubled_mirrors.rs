//! A player that has only a mirror finishes through a troubled path, and fetches little twice.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::folders::tree;
use crate::harness::{Launch, MIB};
use crate::mirrors::start_with;
use crate::troubled_proxy::{self, Mishap, SITE, Troubles};

/// The most that may be fetched for each byte of the patch, by the player or by a cache for it.
const COST_MAX: f64 = 1.2;

/// A patch, cut into so many files if that is more than one.
#[derive(Clone, Copy, Debug)]
struct Shape {
    size: usize,
    block_kib: usize,
    files: usize,
}

/// Two generations of the greatest size.
const LARGE: Shape = Shape { size: 16 * MIB, block_kib: 256, files: 1 };
/// Many small ones.
const FINE: Shape = Shape { size: 16 * MIB, block_kib: 16, files: 1 };

/// Returns what it cost, once the patch is saved.
fn cost(shape: Shape, troubles: Troubles, seed: u64) -> f64 {
    let launch = Launch::new(shape.size, "--open");
    let name = if shape.files == 1 { "patch" } else { "folder" };
    if shape.files > 1 {
        fs::create_dir(launch.path(name)).unwrap();
        // Half of the bytes are in one file, which is longer than a generation.
        let (large, rest) = launch.bytes.split_at(shape.size / 2);
        let files = rest.chunks(rest.len().div_ceil(shape.files - 1)).chain([large]);
        files.enumerate().for_each(|(at, bytes)| launch.write(&format!("{name}/{at}"), bytes));
    }
    let options = format!("--open --block-size {}KiB --mirror {SITE}/{name}", shape.block_kib);
    launch.publish(name, "web", &options);
    let (proxy, counts) = troubled_proxy::start(&launch, troubles, seed);
    start_with(&launch, "get web/patch.manifest --output out", &[("http_proxy", &proxy)])
        .expect_success();
    match shape.files {
        1 => launch.assert_is_the_patch("out"),
        _ => assert!(tree(&launch.path("out")) == tree(&launch.path(name))),
    }
    counts.fetched.load(Relaxed).max(counts.filled.load(Relaxed)) as f64 / shape.size as f64
}

fn assert_is_cheap(shape: Shape, troubles: Troubles) {
    let cost = cost(shape, troubles, 0);
    assert!(cost <= COST_MAX, "{cost:.2} times the patch was fetched");
}

#[test]
fn a_generation_comes_over_connections_that_break_before_it_ends() {
    assert_is_cheap(LARGE, Troubles { breaks_after: Some(3 * MIB), ..Troubles::default() });
}

#[test]
fn it_comes_in_ranges_that_are_shorter_than_asked_or_begin_earlier() {
    let first = [None, None, Some(Mishap::EarlyRange), Some(Mishap::EarlyRange)].into();
    assert_is_cheap(LARGE, Troubles { range_max: Some(MIB / 4), first, ..Troubles::default() });
}

#[test]
fn it_comes_through_a_proxy_that_refuses_long_ranges() {
    assert_is_cheap(LARGE, Troubles { refuses_over: Some(MIB), ..Troubles::default() });
}

#[test]
fn a_scanning_proxy_is_waited_for() {
    let scans_at = Some(8 * MIB / troubled_proxy::LONG_HOLD.as_secs() as usize);
    assert_is_cheap(Shape { size: 8 * MIB, ..LARGE }, Troubles { scans_at, ..Troubles::default() });
}

#[test]
fn what_has_come_is_kept_through_an_outage_and_a_portal() {
    use Mishap::*;
    let outage = [Unavailable, Page, HangUp, RedirectToPage, WholeFile, Forbidden].map(Some);
    let first = [&[None, None][..], &outage].concat();
    assert_is_cheap(LARGE, Troubles { range_max: Some(7 * MIB), first, ..Troubles::default() });
}

#[test]
fn a_server_that_ignores_ranges_is_read_through_once() {
    for files in [1, 20] {
        let troubles = Troubles { ignores_ranges: true, ..Troubles::default() };
        assert_is_cheap(Shape { files, ..FINE }, troubles);
    }
}

#[test]
fn so_is_a_file_that_is_stored_compressed() {
    assert_is_cheap(FINE, Troubles { is_gzipped: true, ..Troubles::default() });
}

/// An answer that the player hangs up on is judged by what it has read, and any other by what was sent.
/// On loopback the former has put up to several MiB into the system's buffer, by how soon its thread runs.
#[test]
fn a_few_whole_answers_do_not_start_the_download_again() {
    let launch = Launch::new(16 * MIB, "--open");
    let first = [&[None; 20][..], &[Some(Mishap::WholeFile); 5]].concat();
    let troubles = Troubles { first, ..Troubles::default() };
    let (proxy, counts) = troubled_proxy::start(&launch, troubles, 0);
    let line = format!("get pub/patch.manifest --output out --mirror {SITE}/patch");
    let saved = start_with(&launch, &line, &[("http_proxy", &proxy)]).expect("saved");
    launch.assert_is_the_patch("out");
    assert!(saved["mirror_bytes"].as_u64().unwrap() <= 17 * MIB as u64, "{saved}");
    let sent = counts.fetched.load(Relaxed) - counts.declined.load(Relaxed);
    assert!(sent as f64 <= COST_MAX * launch.bytes.len() as f64, "{sent} bytes were sent");
}

#[test]
fn a_mirror_that_says_when_to_come_back_is_asked_for_nothing_until_then() {
    let launch = Launch::new(4 * MIB, "--open");
    let first = [Some(Mishap::TooMany); 3].into();
    let (proxy, counts) =
        troubled_proxy::start(&launch, Troubles { first, ..Troubles::default() }, 0);
    let line = format!("get pub/patch.manifest --output out --mirror {SITE}/patch");
    let mut player = start_with(&launch, &line, &[("http_proxy", &proxy)]);
    assert!(player.expect("mirror_failed")["message"].as_str().unwrap().contains("429"));
    player.expect_success();
    assert_eq!(counts.too_soon.load(Relaxed), 0);
}

fn draw(seed: u64) -> (Shape, Troubles) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let shape = Shape {
        size: rng.random_range(24 * MIB..48 * MIB),
        block_kib: *[16, 64, 256].choose(rng).unwrap(),
        files: *[1, 1, 12].choose(rng).unwrap(),
    };
    let mut sometimes = |range| rng.random_ratio(1, 3).then(|| rng.random_range(range));
    let troubles = Troubles {
        breaks_after: sometimes(MIB..7 * MIB),
        range_max: sometimes(MIB / 4..4 * MIB),
        refuses_over: sometimes(MIB..6 * MIB),
        scans_at: sometimes(2 * MIB..20 * MIB),
        fills_at: sometimes(2 * MIB..20 * MIB),
        chance: rng.random_range(0.1..0.4),
        ..Troubles::default()
    };
    // Nobody could fetch a file without ranges over connections that all break.
    let troubles = match rng.random_range(0..10) {
        0 => Troubles { ignores_ranges: true, breaks_after: None, ..troubles },
        1 => Troubles { is_gzipped: true, breaks_after: None, ..troubles },
        _ => troubles,
    };
    (shape, troubles)
}

/// `bench/mirror/troubles` runs this for other seeds, which it names in `TROUBLE_SEEDS`.
#[test]
fn a_player_finishes_through_a_proxy_that_mixes_all_troubles() {
    let seeds = std::env::var("TROUBLE_SEEDS").unwrap_or("0 1 2 3".into());
    let run = |seed: u64| {
        let ((shape, troubles), began) = (draw(seed), std::time::Instant::now());
        let what = format!("{shape:?} {troubles:?}");
        let cost = cost(shape, troubles, seed);
        println!("seed {seed}: {cost:.3} times the patch, in {:.0?}; {what}", began.elapsed());
        assert!(cost <= COST_MAX, "seed {seed} fetched {cost:.2} times the patch");
    };
    std::thread::scope(|scope| {
        for seed in seeds.split_whitespace() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run(seed.parse().unwrap())).unwrap();
        }
    });
}
