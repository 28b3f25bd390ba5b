//! Downloads that should work, interrupted or not.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use patchswarm_protocol::{Event, Line};

use crate::harness::{GENERATION, Launch, MIB, Process, SLOWLY};

/// What each run in `record` had received when it saved.
pub(crate) fn received_at_saves(launch: &Launch) -> Vec<usize> {
    let record = String::from_utf8(launch.read("record")).unwrap();
    let received = |line| match serde_json::from_str(line) {
        Ok(Line { event: Event::Saved { received_bytes }, .. }) => Some(received_bytes as usize),
        _ => None,
    };
    record.lines().filter_map(received).collect()
}

#[test]
fn patches_of_awkward_sizes_arrive_whole() {
    for size in [1, 1023, 2049, GENERATION, GENERATION + 1, 3 * MIB + 12_345] {
        let launch = Launch::new(size, "--open");
        let _origin = launch.origin();
        let mut player = launch.get("out", "");
        player.expect("saved");
        launch.assert_is_the_patch("out");
        player.expect_success();
        assert!(!launch.has("out.partial"));
    }
}

#[test]
fn an_empty_patch_needs_no_network() {
    let launch = Launch::new(0, "--open");
    for _ in 0..2 {
        let mut player = launch.get("new/folder/out", "");
        player.expect_success();
        assert_eq!((player.count("saved"), player.count("started")), (1, 0));
        launch.assert_is_the_patch("new/folder/out");
    }
    launch.origin().terminate().expect_success();
}

#[test]
fn players_with_tickets_are_served() {
    let launch = Launch::new(2 * MIB, "--block-size 4KiB");
    let _origin = launch.origin();
    let players = ["a", "b", "c"].map(|name| (name, launch.get(name, &launch.admit(name))));
    for (name, mut player) in players {
        player.expect_success();
        launch.assert_is_the_patch(name);
    }
}

#[test]
fn a_seeder_is_enough_when_no_origin_runs() {
    let launch = Launch::new(MIB + 1, "");
    let mut seeder = launch.seed("patch", &launch.admit("seeder"));
    launch.get("out", &format!("{} {}", launch.admit("out"), seeder.contact())).expect_success();
    launch.assert_is_the_patch("out");
    seeder.terminate().expect_success();
}

#[test]
fn a_seeder_s_ticket_says_so_and_admits() {
    let launch = Launch::new(MIB, "");
    let key = launch.succeed("identity --state seeder.state");
    let ticket = launch
        .succeed(&format!("ticket pub/patch.manifest {key} --key pub/admission.key --seeder"));
    assert!(ticket.starts_with("patchswarm-ticket:seeder:"));
    launch.write("seeder.ticket", ticket);
    let mut seeder = launch.seed("patch", "--state seeder.state --ticket seeder.ticket");
    launch.get("out", &format!("{} {}", launch.admit("out"), seeder.contact())).expect_success();
}

#[test]
fn a_seeder_s_ticket_for_all_releases_holds_for_a_later_one_with_the_same_keys() {
    let launch = Launch::new(MIB, "");
    let key = launch.succeed("identity --state seeder.state");
    let line = format!("ticket pub/patch.manifest {key} --key pub/admission.key --all-releases");
    launch.fail(&line, 2, "--seeder");
    launch.write("seeder.ticket", launch.succeed(&format!("{line} --seeder")));
    std::fs::rename(launch.path("pub"), launch.path("earlier")).unwrap();
    launch.publish("patch", "pub", "--keys earlier");
    launch.publish("patch", "rekeyed", "");

    let options = "--state seeder.state --ticket seeder.ticket";
    launch
        .start(&format!("seed rekeyed/patch.manifest patch {options}"))
        .expect_failure(4, "ticket");
    let mut seeder = launch.seed("patch", options);
    launch.get("out", &format!("{} {}", launch.admit("out"), seeder.contact())).expect_success();
}

#[test]
fn a_killed_download_resumes_with_what_it_had() {
    let launch = Launch::new(8 * MIB, "--open");
    let _origin = launch.origin();
    let mut first = launch.get("out", &format!("--record record {SLOWLY}"));
    let had = first.expect_verified(2 * MIB);
    drop(first);
    assert!(!launch.has("out"));

    launch.get("out", "--record record").expect_success();
    launch.assert_is_the_patch("out");
    let [received] = received_at_saves(&launch)[..] else { panic!("not one save on record") };
    assert!(received < 8 * MIB - had / 2, "{received} bytes came again after {had}");
}

#[test]
fn a_resumed_download_on_a_slow_disk_never_reports_less_than_it_had() {
    let launch = Launch::new(8 * MIB, "--open");
    let origin = launch.origin();
    let had = launch.get("out", "--down-mbit 2").expect_verified(GENERATION);
    drop(origin);

    let mut again =
        launch.command("get pub/patch.manifest --output out --json --listen 127.0.0.1:0");
    let held_until_go = r#"ssize_t pread64(int file, void *to, size_t len, off_t at) {
        while (len >= 1 << 14 && access("go", F_OK)) usleep(10000);
        return syscall(SYS_pread64, file, to, len, at);
    }"#;
    launch.preload(&mut again, held_until_go);
    let mut again = Process::spawn(again);
    again.expect("started");
    let first = again.wait_until(|it| it["total_bytes"].is_u64()).unwrap();
    assert_eq!(first["event"], "checking", "{first}");
    launch.write("go", "");
    assert!(again.expect_verified(0) >= had);
}

#[test]
fn a_stopped_download_says_that_it_is_unfinished() {
    let launch = Launch::new(MIB, "--open");
    let mut player = launch.get("out", "");
    player.expect("started");
    player.terminate().expect_failure(9, "again to resume");
    assert!(!launch.has("out") && launch.has("out.partial"));
    assert_eq!(player.seen.last().unwrap()["code"], 9);
}

#[test]
fn an_output_that_is_already_there_is_saved_at_once_and_served() {
    let launch = Launch::new(MIB, "");
    launch.write("old", &launch.bytes);
    let options = launch.admit("old");
    launch.get("old", &options).expect_success();

    let mut holder = launch.get("old", &format!("{options} --linger 1h"));
    holder.expect("saved");
    launch.get("new", &format!("{} {}", launch.admit("new"), holder.contact())).expect_success();
    launch.assert_is_the_patch("new");
    holder.terminate().expect_success();
    assert_eq!((holder.count("saved"), holder.count("changed")), (1, 0));
    launch.assert_is_the_patch("old");
}

#[test]
fn lingering_ends_by_itself() {
    let launch = Launch::new(1000, "--open");
    let _origin = launch.origin();
    let mut player = launch.get("out", "--linger 2500ms");
    player.expect("saved");
    player.expect("progress");
    player.expect("progress");
    player.expect_success();
}

#[test]
fn a_wrong_clock_is_refused_until_it_is_right() {
    let launch = Launch::new(4 * MIB, "--open");
    let _origin = launch.origin();
    launch.write("shift", [-60_000_000, 0].map(i64::to_le_bytes).as_flattened());
    let mut player = launch.get("out", &format!("--clock-shift shift --strict-clock {SLOWLY}"));
    assert!(player.expect("refused")["error_ms"].as_i64().unwrap() < -500);
    launch.write("shift", [0; 16]);
    player.expect("admitted");
    player.expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn an_origin_refuses_a_whole_crowd_of_wrong_clocks() {
    let launch = Launch::new(4 * MIB, "--open");
    let _origin = launch.origin();
    launch.write("shift", [60_000_000, 0].map(i64::to_le_bytes).as_flattened());
    let options = format!("--clock-shift shift --strict-clock {SLOWLY}");
    for player in &mut ["a", "b", "c", "d"].map(|name| launch.get(name, &options)) {
        player.expect("refused");
        player.expect("stalled");
        assert_eq!(player.count("admitted"), 0);
    }
    launch.get("right", "").expect_success();
}

#[test]
fn by_default_a_refused_player_takes_the_origins_time_and_finishes() {
    let launch = Launch::new(4 * MIB, "--open");
    let _origin = launch.origin();
    launch.write("shift", [3_000_000, 0].map(i64::to_le_bytes).as_flattened());
    let mut player = launch.get("out", "--clock-shift shift");
    player.expect("refused");
    assert!((player.expect("corrected")["by_ms"].as_i64().unwrap() + 3000).abs() <= 510);
    player.expect("admitted");
    player.expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_state_folder_serves_one_patch_after_another() {
    let (first, second) = (Launch::new(MIB, "--open"), Launch::new(MIB, "--open"));
    let _origins = (first.origin(), second.origin());
    first.get("out", "").expect_success();

    let (state, output) = (first.path("out.state"), first.path("out"));
    let (state, output) = (format!("--state {}", state.display()), output.to_str().unwrap());
    second.get(output, &state).expect_failure(5, "is not this patch");
    first.assert_is_the_patch("out");
    second.get("out", &state).expect_success();
    second.assert_is_the_patch("out");
}

#[test]
fn secrets_are_private_and_the_publishers_key_can_be_reused() {
    let launch = Launch::new(1, "");
    let peer = launch.succeed("identity --state state");
    assert_eq!(launch.succeed("identity --state state"), peer);
    for name in ["pub/publisher.key", "pub/admission.key", "pub/origin-0.key", "state/identity.key"]
    {
        assert_eq!(fs::metadata(launch.path(name)).unwrap().permissions().mode() & 0o077, 0);
    }

    launch.publish("patch", "next", "--publisher-key pub/publisher.key");
    let manifest = |name| patchswarm_runtime::files::read_manifest(&launch.path(name)).unwrap();
    let (old, new) = (manifest("pub/patch.manifest"), manifest("next/patch.manifest"));
    assert!(old.publisher() == new.publisher() && old.id() != new.id());
}

#[test]
#[cfg(unix)]
fn a_game_can_lock_its_saved_file_for_reading_while_the_player_lingers() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let mut player = launch.get("out", "--linger 1h");
    player.expect("saved");
    std::fs::File::open(launch.path("out")).unwrap().try_lock_shared().unwrap();
    launch.get("out", "--state other").expect_failure(6, "another patchswarm");
}

#[test]
#[cfg(target_os = "linux")]
fn a_saved_file_can_be_checked_while_a_game_has_locked_it_for_reading() {
    let launch = Launch::new(MIB, "--open");
    let game = std::fs::File::open(launch.path("patch")).unwrap();
    for lock in [std::fs::File::lock, std::fs::File::lock_shared] {
        lock(&game).unwrap();
        launch.get("patch", "").expect_success();
    }

    let mut lingering = launch.get("patch", "--linger 1h");
    lingering.expect("saved");
    launch.get("patch", "--state other").expect_failure(6, "another patchswarm");
    lingering.terminate().end();

    launch.edit("patch");
    let edited = launch.read("patch");
    launch.get("patch", "--repair").expect_failure(6, "has locked it");
    assert!(launch.read("patch") == edited);
}
