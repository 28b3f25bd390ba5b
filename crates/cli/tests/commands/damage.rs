//! Rot and edits, before and after the save, at players and at seeders.

use std::fs;
use std::time::{Duration, SystemTime};

use crate::harness::{Launch, MIB, SLOWLY};
use crate::http::Site;

#[test]
fn rot_in_decoded_data_never_reaches_the_output() {
    let launch = Launch::new(6 * MIB, "--open");
    let _origin = launch.origin();
    let mut player = launch.get("out", SLOWLY);
    player.expect_verified(MIB);
    launch.edit("out.partial");
    player.expect("saved");
    launch.assert_is_the_patch("out");
    player.expect_success();
    assert!(player.count("damaged") > 0);
}

#[test]
fn an_output_that_rotted_between_runs_is_taken_away_and_repaired() {
    let launch = Launch::new(MIB + 1, "--open");
    let origin = launch.origin();
    launch.get("out", "").expect_success();
    drop(origin);
    launch.rot("out");
    let rotten = launch.read("out");

    let mut player = launch.get("out", "");
    player.expect("progress");
    assert!(player.count("saved") == 0 && !launch.has("out"));
    let _origin = launch.origin();
    player.expect_success();
    launch.assert_is_the_patch("out");
    assert!(player.count("set_aside") == 1 && launch.read("out.set-aside/1/out") == rotten);
}

#[test]
fn an_output_that_rots_while_it_is_served_stays_until_the_next_start_repairs_it() {
    let launch = Launch::new(2 * MIB + 1, "");
    let origin = launch.origin();
    let options = launch.admit("first");
    let mut first = launch.get("first", &format!("{options} --linger 1h"));
    first.expect("saved");
    drop(origin);
    launch.rot("first");
    let rotten = launch.read("first");

    let mut second =
        launch.get("second", &format!("{} {}", launch.admit("second"), first.contact()));
    first.expect("changed");
    let _origin = launch.origin();
    second.expect_success();
    launch.assert_is_the_patch("second");
    assert_eq!(second.count("expelled"), 0);
    first.terminate().expect_success();
    assert!(first.count("saved") == 1 && launch.read("first") == rotten);

    launch.get("first", &options).expect_success();
    launch.assert_is_the_patch("first");
}

#[test]
fn an_output_that_was_edited_between_runs_is_overwritten_only_on_request() {
    let launch = Launch::new(MIB + 1, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.edit("out");
    let edited = launch.read("out");
    launch.get("out", "").expect_failure(5, "--repair");
    assert!(launch.read("out") == edited);
    launch.get("out", "--repair").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_file_that_takes_the_place_of_an_unfinished_output_is_left_alone() {
    let launch = Launch::new(MIB, "--open");
    launch.get("out", "").expect("started");
    launch.write("out", "mine");
    launch.get("out", "").expect_failure(5, "move it away");
    assert_eq!(launch.read("out"), b"mine");
}

#[test]
fn a_seeders_file_that_was_replaced_is_overwritten_only_on_request() {
    let launch = Launch::new(MIB + 1, "--open");
    let _origin = launch.origin();
    // Reproducible builds give every version of a file the same time.
    let build_time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
    let put = |bytes: &[u8], time: Option<SystemTime>| {
        launch.write("copy", bytes);
        let file = fs::File::options().write(true).open(launch.path("copy")).unwrap();
        time.into_iter().for_each(|time| file.set_modified(time).unwrap());
    };
    for (len, time) in [(MIB + 1, None), (MIB, None), (MIB + 1, Some(build_time))] {
        put(&launch.bytes, time);
        launch.seed("copy", "").expect("started");
        put(&vec![7; len], time);
        launch.seed("copy", "").expect_failure(5, "--repair");
        assert!(launch.read("copy") == vec![7; len]);
    }
    launch.seed("copy", "--repair").expect("matched");
    launch.assert_is_the_patch("copy");
}

#[test]
fn a_seeder_whose_file_is_edited_while_it_runs_stops_and_leaves_it() {
    let launch = Launch::new(MIB + 1, "");
    launch.write("copy", &launch.bytes);
    let mut seeder = launch.seed("copy", &launch.admit("seeder"));
    let contact = seeder.contact();
    launch.edit("copy");
    let edited = launch.read("copy");
    let _player = launch.get("out", &format!("{} {contact}", launch.admit("out")));
    seeder.expect_failure(5, "--repair");
    assert!(launch.read("copy") == edited);
}

#[test]
fn a_file_that_is_replaced_while_its_repair_waits_for_peers_is_left_alone() {
    let launch = Launch::new(MIB + 1, "--open");
    launch.write("copy", &launch.bytes);
    launch.seed("copy", "").expect("started");
    launch.rot("copy");
    let mut seeder = launch.seed("copy", "");
    seeder.expect("progress");
    seeder.expect("progress");
    launch.write("copy", vec![7; MIB + 1]);
    let _origin = launch.origin();
    seeder.expect_failure(5, "--repair");
    launch.seed("copy", "").expect_failure(5, "--repair");
    assert!(launch.read("copy") == vec![7; MIB + 1]);
}

#[test]
fn a_seeder_that_is_killed_during_a_repair_goes_on_with_it() {
    let launch = Launch::new(6 * MIB + 1, "--open");
    launch.write("copy", &launch.bytes);
    launch.seed("copy", "").expect("started");
    launch.rot("copy");
    let _origin = launch.origin();
    launch.seed("copy", SLOWLY).expect_verified(MIB);
    launch.seed("copy", "").expect("matched");
    launch.assert_is_the_patch("copy");
}

#[test]
fn so_does_one_whose_repair_a_program_of_version_one_began() {
    let launch = Launch::new(MIB, "--open");
    launch.write("copy", &launch.bytes);
    launch.seed("copy", "--state state").expect("started");
    let mut note: serde_json::Value =
        serde_json::from_slice(&launch.read("state/file.json")).unwrap();
    note["ownership"] = "writing".into();
    launch.write("state/file.json", note.to_string());
    launch.edit("copy");
    let _origin = launch.origin();
    launch.seed("copy", "--state state").expect("matched");
    launch.assert_is_the_patch("copy");
    assert!(launch.has("copy.set-aside"));
}

#[test]
fn a_seeder_that_once_matched_repairs_itself() {
    let launch = Launch::new(2 * MIB + 1, "");
    launch.write("copy", &launch.bytes);
    let options = launch.admit("seeder");
    let mut seeder = launch.seed("copy", &options);
    let contact = seeder.contact();
    launch.rot("copy");
    let mut player = launch.get("out", &format!("{} {contact}", launch.admit("out")));
    seeder.expect("damaged");
    let _origin = launch.origin();
    seeder.expect("matched");
    launch.assert_is_the_patch("copy");
    player.expect_success();
    assert_eq!(player.count("expelled"), 0);

    drop(seeder);
    launch.rot("copy");
    launch.seed("copy", &options).expect("matched");
    launch.assert_is_the_patch("copy");
}

#[test]
fn repair_overwrites_a_file_that_never_matched() {
    let launch = Launch::new(MIB + 1, "--open");
    let _origin = launch.origin();
    launch.write("long", vec![7; 3 * MIB]);
    for name in ["long", "missing"] {
        launch.seed(name, "--repair").expect("matched");
        launch.assert_is_the_patch(name);
    }
}

/// Without them a restart would forget who signed the blocks that have no verdict yet.
#[test]
fn a_seeder_labels_the_blocks_that_it_fetches() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.seed("copy", "--repair --state state").expect("matched");
    assert!(!launch.read("state/labels").is_empty());
}

#[test]
fn damaged_state_files_are_dropped() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    fs::remove_file(launch.path("out")).unwrap();
    for name in ["ticket", "resume.json", "file.json"].map(|name| format!("out.state/{name}")) {
        let bytes = launch.read(&name);
        launch.write(&name, &bytes[..bytes.len() / 2]);
    }
    launch.get("out", "").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn rot_is_repaired_unasked_though_the_save_could_not_be_noted_at_first() {
    let launch = Launch::new(MIB, "--open");
    let mut player = launch.get("out", "--linger 1h");
    player.expect("started");
    std::fs::create_dir_all(launch.path("out.state/file.json.new/in-the-way")).unwrap();
    let _origin = launch.origin();
    player.expect("saved");
    std::fs::remove_dir_all(launch.path("out.state/file.json.new")).unwrap();
    player.terminate().expect_success();

    launch.rot("out");
    launch.get("out", "").expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn rot_that_a_server_finds_at_its_start_is_reported() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.write("copy", &launch.bytes);
    let mut seeder = launch.seed("copy", "");
    seeder.expect("progress");
    seeder.terminate().expect_success();
    launch.rot("copy");

    let mut seeder = launch.seed("copy", "--http 127.0.0.1:0");
    let site = Site::of(&mut seeder);
    seeder.expect("matched");
    assert_eq!(seeder.count("damaged"), 2);
    site.wait_until(|site| site.metric("generations_damaged_total") == Some(2.0));
}

#[test]
fn so_is_rot_that_get_finds_in_its_output() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.rot("out");
    let mut second = launch.get("out", "");
    second.expect_success();
    assert_eq!(second.count("damaged"), 2);
}

#[test]
fn a_seeder_that_fetches_rotten_data_again_slowly_is_not_stalled() {
    let launch = Launch::new(MIB / 2, "--open");
    launch.copy("patch", "copy");
    let mut seeder = launch.seed("copy", "--down-mbit 0.25");
    seeder.expect("progress");
    launch.rot("copy");
    let player = launch.get("out", &seeder.contact());
    seeder.expect("damaged");
    drop(player);
    let _origin = launch.origin();
    seeder.expect("matched");
    let reports = Vec::from_iter(seeder.seen.iter().filter(|it| it["event"] == "progress"));
    let has_grown =
        |it: &&[&serde_json::Value]| it[1]["done_bytes"].as_u64() > it[0]["done_bytes"].as_u64();
    let growing = Vec::from_iter(reports.windows(2).filter(has_grown).map(|it| &it[1]["stalled"]));
    assert!(!growing.is_empty() && growing.iter().all(|it| it.is_null()), "{growing:?}");
}

/// The loop waits for each look at all the files, so these are counted.
#[test]
#[cfg(target_os = "linux")]
fn rot_in_many_generations_is_told_from_an_edit_once() {
    const GENERATIONS: usize = 6;
    if !crate::update_faults::can_run("strace true") {
        return;
    }
    let launch = Launch::new(GENERATIONS * crate::harness::GENERATION, "");
    fs::create_dir_all(launch.path("game/empty")).unwrap();
    launch.copy("patch", "game/pak");
    launch.publish("game", "folder", "--open");
    let line = "seed folder/patch.manifest game --json --listen 127.0.0.1:0";
    let strace = "strace -D -f --seccomp-bpf -o trace -e %%stat".split(' ').collect::<Vec<_>>();
    let mut seeder = crate::update_faults::under(&strace, &launch.command(line));
    seeder.expect("progress");
    let looks = || String::from_utf8(launch.read("trace")).unwrap().matches("empty\"").count();
    let (at_the_start, since) = (looks(), std::time::Instant::now());
    launch.rot("game/pak");
    let _player =
        launch.start(&format!("get folder/patch.manifest --output out {}", seeder.contact()));
    (0..GENERATIONS).for_each(|_| _ = seeder.expect("damaged"));
    // An answer holds for five seconds.
    let (looked, most) = (looks() - at_the_start, 1 + since.elapsed().as_secs() as usize / 5);
    assert!((1..=most).contains(&looked), "{looked} of {most}");
}
