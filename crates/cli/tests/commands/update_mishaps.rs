//! `update` after a lost record, address or delta, on a disk that only just fits, and beside other readers.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::channels::{LIVE, pin, promote};
use crate::harness::{Launch, MIB, Process};
use crate::orders::Steered;
use crate::update_faults::{can_run, under, update};
use crate::updates::{self, MANIFEST, assert_holds, released};
use crate::web::{reply, scripted};

#[test]
fn a_half_updated_game_is_finished_under_a_new_token_and_at_an_address_that_gives_nothing() {
    if !can_run("strace true") {
        return;
    }
    for (first, next, code) in [
        ("SITE/live.channel?token=1", "SITE/live.channel?token=2", 0),
        ("SITE/live.channel", "SITE/token-2/live.channel", 7),
        (LIVE, LIVE, 0),
    ] {
        let launch = released("--open");
        launch.succeed(&format!(
            "promote {MANIFEST} --channel {LIVE} --publisher-key pub2/publisher.key"
        ));
        let key = patchswarm_runtime::files::read_key(&launch.path("pub2/publisher.key")).unwrap();
        let (origin, root) = (updates::origin(&launch, ""), launch.path(""));
        let site = scripted(move |path, caller| {
            match fs::read(root.join(path[1..].split('?').next().unwrap())) {
                Ok(bytes) => reply(caller, 200, &bytes),
                Err(_) => reply(caller, 404, b""),
            }
        });
        let line = |place: &str| {
            format!(
                "update {} --install game --publisher {}",
                place.replace("SITE", &site),
                key.id()
            )
        };
        let fault = "strace -f -o trace -P position.new -e openat -e inject=openat:error=EIO";
        let first = line(first) + " --max-disk 5MiB --listen 127.0.0.1:0";
        assert_eq!(
            under(&Vec::from_iter(fault.split(' ')), &launch.command(&first)).end().0,
            Some(1)
        );
        drop(origin);
        fs::remove_file(launch.path(LIVE)).unwrap();
        assert_eq!(launch.start(&line(next)).end().0, Some(code));
        assert_holds(&launch, "game", "v2");
    }
}

#[test]
fn what_another_account_writes_to_its_open_file_is_kept() {
    let as_nobody = "setpriv --reuid 65534 --regid 65534 --clear-groups";
    let launch = released("--open");
    let program = update(&launch, "").get_program().display().to_string();
    if !can_run(&format!("{as_nobody} {program} --version")) {
        return;
    }
    let _origin = updates::origin(&launch, "");
    let script = "chmod a+rx . pub2 && chown -hR 65534 game && chown 0 game/data/pak";
    let given = Command::new("sh").args(["-c", script]).current_dir(launch.path("")).status();
    assert!(given.unwrap().success());
    let mut open = File::options().write(true).open(launch.path("game/data/pak")).unwrap();
    under(&Vec::from_iter(as_nobody.split(' ')), &update(&launch, "")).expect_success();
    open.write_all(b"an edit").unwrap();
    let aside = fs::read_dir(launch.path("game/.patchswarm/set-aside")).unwrap().flatten();
    let mut paks = aside.flat_map(|it| fs::read(it.path().join("data/pak")));
    assert!(paks.any(|it| it.starts_with(b"an edit")));
}

#[test]
fn a_rollback_with_no_record_removes_what_the_later_release_added() {
    let launch = Launch::new(300_000, "");
    for (number, keys) in [(1, ""), (2, "--keys r1")] {
        fs::create_dir(launch.path(&format!("v{number}"))).unwrap();
        (1..=number).for_each(|it| launch.write(&format!("v{number}/{it}.pak"), [it; 9]));
        launch.write(&format!("v{number}/data"), &launch.bytes);
        updates::release(&launch, &format!("v{number}"), &format!("--out r{number} --open {keys}"));
        promote(&launch, number, "");
    }
    promote(&launch, 1, "");
    fs::rename(launch.path("v2"), launch.path("game")).unwrap();
    let _origin = crate::channels::origin(&launch, "r1/public", "");
    let verified = launch.command(&format!("verify {LIVE} --install game")).output().unwrap();
    assert_eq!(verified.stdout, b"dropped  2.pak\n");
    launch.start(&format!("update {LIVE} --install game {}", pin(&launch))).expect_success();
    assert_holds(&launch, "game", "v1");
}

#[test]
fn status_is_not_taken_for_the_running_game() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let asking = launch.command(&format!("status {MANIFEST} --install game"));
    let start = || Process::spawn(update(&launch, "--json"));
    assert_eq!(update_beside_status(&launch, &asking, Duration::ZERO, start), (true, Some(0)));
    assert_holds(&launch, "game", "v2");
}

/// Whether an update waits for a `status` that has stopped in a read of `game/dropped`, and how it then ends.
pub(crate) fn update_beside_status(
    launch: &Launch,
    asking: &Command,
    held_for: Duration,
    start: impl FnOnce() -> Process,
) -> (bool, Option<i32>) {
    let read = launch.path("game/dropped").canonicalize().unwrap();
    let slow = format!(
        "strace -f -o trace -P {} -e read -e inject=read:signal=STOP:when=1",
        read.display()
    );
    let mut status = under(&Vec::from_iter(slow.split(' ')), asking);
    let stopped = loop {
        let trace = fs::read_to_string(launch.path("trace")).unwrap_or_default();
        match trace.lines().find(|it| it.contains("stopped by")) {
            Some(line) => break line.split(' ').next().unwrap().to_owned(),
            None => std::thread::sleep(std::time::Duration::from_millis(10)),
        }
    };
    let mut player = start();
    player.wait_until(|it| it["phase"] == "committing");
    let since = Instant::now();
    let mut reports = (0..).take_while(|count| *count < 3 || since.elapsed() < held_for);
    let has_waited = reports.all(|_| player.wait_until(|it| it["event"] == "progress").is_some());
    let resume = Command::new("sh").args(["-c", &format!("kill -CONT {stopped}")]).status();
    assert!(resume.unwrap().success());
    status.expect_success();
    (has_waited, player.end().0)
}

/// Spoils the object that has the first segment of this payload.
fn rot_the_start_of(launch: &Launch, payload: usize) {
    let manifest = patchswarm_runtime::files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let release = patchswarm_update::Release::new(manifest.clone()).unwrap();
    let first =
        manifest.layout().generation_at(release.index().payloads[payload].segments[0].offset);
    let path = launch.path("pub2/public/objects").join(manifest.object(first).unwrap().path());
    let (mut object, time) =
        (File::options().write(true).open(&path).unwrap(), path.metadata().unwrap().modified());
    object.write_all(b"rot").and_then(|()| object.set_modified(time?)).unwrap();
}

fn origin_with_a_rotten_delta(launch: &Launch) -> Process {
    let origin = updates::origin(launch, "");
    rot_the_start_of(launch, 1);
    origin
}

/// A stall is reported after 8 s, and another route is tried 10 s later. Progress is told each second.
fn outlast_the_turn(player: &mut Process) {
    (0..25).for_each(|_| _ = player.expect("progress"));
}

#[test]
fn an_update_keeps_to_its_delta_while_nobody_offers_the_whole_build_either() {
    let launch = released("--open");
    let line = format!("origin {MANIFEST} pub2/public --key pub2/origin-0.key --json --commands");
    let mut origin = Steered::run(&launch, &format!("{line} --listen 127.0.0.1:{}", launch.port));
    origin.order("set_uploading", r#","uploading":false"#).expect("progress");
    let mut player = Process::spawn(update(&launch, "--json"));
    outlast_the_turn(&mut player);
    origin.order("set_uploading", r#","uploading":true"#);
    player.expect_success();
    assert_eq!(player.count("planned"), 1);
}

#[test]
fn an_update_waits_for_its_delta_if_the_whole_build_does_not_fit() {
    let launch = released("--open");
    // Rewritten in place, the delta needs about 32 MiB, and the whole build all 45.
    for number in 1..10 {
        let mut pak = Vec::from_iter(launch.read("v1/data/pak").iter().map(|it| it ^ number));
        ["v1", "game"].iter().for_each(|it| launch.write(&format!("{it}/data/{number}"), &pak));
        pak.iter_mut().step_by(10_000).for_each(|it| *it ^= 1);
        launch.write(&format!("v2/data/{number}"), pak);
    }
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    updates::release(&launch, "v2", "--from v1 --out pub2 --open --level 1");
    let _origin = origin_with_a_rotten_delta(&launch);
    let mut player = Process::spawn(update(&launch, "--json --max-disk 38MiB"));
    outlast_the_turn(&mut player);
    player.terminate().expect_failure(9, "stopped");
}

#[test]
fn a_rerun_keeps_what_it_has_of_the_whole_build() {
    let launch = Launch::new(6 * MIB, "");
    let mut relinked = launch.bytes.clone();
    relinked.iter_mut().step_by(20_000).for_each(|byte| *byte ^= 1);
    for (build, pak) in [("v1", &launch.bytes), ("game", &launch.bytes), ("v2", &relinked)] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/pak"), pak);
    }
    updates::release(&launch, "v2", "--from v1 --out pub2 --open");
    let _origin = origin_with_a_rotten_delta(&launch);
    let to_fetch = |run: &mut Process| {
        run.expect("planned");
        run.expect("planned")["download_bytes"].as_u64().unwrap()
    };
    let mut first = Process::spawn(update(&launch, "--json --fetch-only --down-mbit 3"));
    let whole = to_fetch(&mut first);
    first.expect_verified(MIB);
    first.terminate().end();
    let mut second = Process::spawn(update(&launch, "--json --fetch-only"));
    assert!(to_fetch(&mut second) <= whole - MIB as u64);
    second.expect_success();
}

#[test]
fn an_update_whose_delta_nobody_has_takes_the_whole_build() {
    let launch = released("--open");
    let _origin = origin_with_a_rotten_delta(&launch);
    let mut player = Process::spawn(update(&launch, "--json"));
    assert_eq!(player.expect("planned")["from"], "v1");
    player.expect("planned");
    player.expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn so_it_does_if_a_piece_of_that_is_lost_which_it_does_not_need() {
    let launch = Launch::new(6 * MIB, "");
    let (same, code) = launch.bytes.split_at(5 * MIB);
    let mut relinked = code.to_vec();
    relinked.iter_mut().step_by(20_000).for_each(|byte| *byte ^= 1);
    for (build, code) in [("v1", code), ("game", code), ("v2", &relinked)] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/data"), same);
        launch.write(&format!("{build}/program"), code);
    }
    updates::release(&launch, "v2", "--from v1 --out pub2 --open");
    rot_the_start_of(&launch, 0);
    let _origin = origin_with_a_rotten_delta(&launch);
    let mut player = Process::spawn(update(&launch, "--json"));
    assert_eq!(player.expect("planned")["from"], "v1");
    player.expect("planned");
    player.expect_success();
    assert_eq!(launch.read("game/program"), relinked);
}

/// The peer's notes on so many small blocks take over a tenth of their size.
#[test]
fn a_disk_that_just_holds_the_game_and_its_download_does_not_run_full() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(16 * MIB, "");
    ["v2", "game"].iter().for_each(|it| fs::create_dir(launch.path(it)).unwrap());
    launch.write("v2/pak", &launch.bytes);
    updates::release(&launch, "v2", "--out pub2 --open --block-size 2KiB");
    let _origin = updates::origin(&launch, "");
    let script = "mount -t tmpfs -o size=34m,mode=755 none game && \"$@\" && cp -a game copy";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    let mut player = under(&unshare, &update(&launch, "--json"));
    player.expect_success();
    assert_eq!(player.count("planned"), 1);
    assert_holds(&launch, "copy", "v2");
}

/// A release with a mirror that answers 404 for its delta's object, and for all objects unless it `has_the_rest`.
fn with_a_mirror_that_lacks_the_delta(has_the_rest: bool) -> (Launch, String) {
    let launch = released("--open");
    let manifest = patchswarm_runtime::files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let release = patchswarm_update::Release::new(manifest.clone()).unwrap();
    let first = manifest.layout().generation_at(release.index().payloads[1].segments[0].offset);
    let (lost, root) = (manifest.object(first).unwrap().path(), launch.path("pub2/public"));
    let site = scripted(move |path, caller| {
        let path = path[1..].split('?').next().unwrap();
        match fs::read(root.join(path)) {
            Ok(bytes) if has_the_rest && !path.ends_with(&lost) => reply(caller, 200, &bytes),
            _ => reply(caller, 404, b""),
        }
    });
    (launch, format!("--json --mirror {site}"))
}

#[test]
fn with_no_origin_a_mirror_that_has_lost_the_delta_gives_the_whole_build() {
    for (option, end) in [("--unconfirmed", "saved"), ("--fetch-only", "fetched")] {
        let (launch, mirror) = with_a_mirror_that_lacks_the_delta(true);
        let mut player = Process::spawn(update(&launch, &format!("{mirror} {option}")));
        assert_eq!(player.expect("planned")["from"], "v1");
        assert!(player.expect(end)["mirror_bytes"].as_u64() > Some(100_000));
        player.expect_success();
        assert_holds(&launch, "game", if end == "saved" { "v2" } else { "v1" });
    }
}

#[test]
fn a_mirror_that_has_nothing_yet_does_not_cost_the_delta() {
    let (launch, mirror) = with_a_mirror_that_lacks_the_delta(false);
    let mut player = Process::spawn(update(&launch, &mirror));
    outlast_the_turn(&mut player);
    let _origin = updates::origin(&launch, "");
    player.expect_success();
    assert_eq!(player.count("planned"), 1);
}
