//! What `--down-mbit` leaves of a download. No test here needs a fast machine.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use crate::channels::{LIVE, promote, studio};
use crate::following::origin;
use crate::harness::{Launch, MIB, Process};
use crate::web::{reply, scripted};

fn total(peer: &mut Process, name: &str) -> u64 {
    peer.expect("progress")["totals"][name].as_u64().unwrap()
}

/// The web holds the objects back until the origin has started beside its copy, and has found a seeder.
#[test]
fn a_following_servers_copy_and_its_swarm_share_one_limit() {
    const BYTES_PER_S: f64 = 500e3;
    let launch = studio("--open");
    fs::create_dir(launch.path("large")).unwrap();
    launch.write("large/pak", Vec::from_iter(rand::random_iter::<u8>().take(16 * MIB)));
    crate::updates::release(&launch, "large", "--open --keys r1 --out r4 --force");
    promote(&launch, 4, "");
    let (web, root) = (Arc::new((AtomicBool::new(false), AtomicU64::new(0))), launch.path(""));
    let shared = web.clone();
    let site = scripted(move |path, caller| {
        let (is_open, sent) = &*shared;
        let Ok(bytes) = fs::read(root.join(&path[1..])) else { return reply(caller, 404, b"") };
        while path.contains("/objects/") && !is_open.load(SeqCst) {
            std::thread::sleep(Duration::from_millis(10));
        }
        sent.fetch_add(bytes.len() as u64, SeqCst);
        reply(caller, 200, &bytes);
    });
    let _seeder = launch.start("seed r4/public/release.manifest r4/public --state state");
    let mut server = origin(&launch, &format!("{site}/{LIVE}"), "--down-mbit 4");
    while total(&mut server, "blocks_passed") == 0 {}

    web.0.store(true, SeqCst);
    let (since, before) = (Instant::now(), total(&mut server, "received_bytes"));
    let after = (0..12).map(|_| total(&mut server, "received_bytes")).last().unwrap();
    let bytes = after - before + web.1.load(SeqCst);
    // A few objects are on their way, and count as sent.
    let allowed = 1.1 * BYTES_PER_S * since.elapsed().as_secs_f64() + 2.0 * MIB as f64;
    assert!(web.1.load(SeqCst) > 0 && (bytes as f64) < allowed, "{bytes} against {allowed}");
}

/// See journal/bugs/a-low-limit-was-shared-among-too-many.md.
#[test]
#[should_panic(expected = "known issue: the least limit goes to the crowd's talk")]
fn blocks_take_most_of_the_least_limit_beside_a_crowd() {
    const SECONDS: usize = 40;
    let launch = Launch::new(16 * MIB, "");
    // With the usual key interval, a player that has only the origin gives blocks two thirds of it.
    let origin = format!("--origin localhost:{}", launch.port);
    fs::remove_dir_all(launch.path("pub")).unwrap();
    launch.succeed(&format!("publish patch {origin} --out pub --open --block-size 16KiB"));
    let _origin = launch.origin();
    let mut crowd = Vec::from_iter((0..16).map(|it| launch.get(&format!("{it}"), "--down-mbit 1")));
    crowd.iter_mut().for_each(|it| _ = it.expect("started"));
    let mut player = launch.get("slow", "--down-mbit 0.032");
    let blocks = (0..SECONDS).map(|_| total(&mut player, "blocks_passed")).last().unwrap();
    let share = (blocks << 14) as f64 / (SECONDS * 4000) as f64;
    assert!(share > 0.6, "known issue: the least limit goes to the crowd's talk: {share}");
}
