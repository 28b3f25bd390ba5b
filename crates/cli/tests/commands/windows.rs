//! The Windows program under Wine, against a Linux origin. `scripts/test-emulated` builds it and
//! runs these.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::Signal;

use crate::downloads::received_at_saves;
use crate::embedding::Launcher;
use crate::folders::{folder_launch, tree};
use crate::harness::{Launch, MIB, Process, ROOT, SLOWLY};
use crate::updates;
use crate::web::Nginx;

pub(crate) const BUILT: &str = "target/cross/x86_64-pc-windows-gnu/quick";

fn wine(launch: &Launch, program: &str, line: &str) -> Process {
    let mut command = Command::new(format!("{ROOT}/scripts/wine"));
    command.current_dir(launch.path("")).env("NO_PROXY", "*");
    command.arg(program).args(line.split_whitespace());
    Process::spawn(command)
}

pub(crate) fn start(launch: &Launch, line: &str) -> Process {
    let program = format!("{ROOT}/{BUILT}/patchswarm.exe");
    wine(launch, &program, &format!("{line} --json --listen 127.0.0.1:0"))
}

fn get(launch: &Launch, output: &str, options: &str) -> Process {
    start(launch, &format!("get pub/patch.manifest --output {output} {options}"))
}

/// Another program, which opens a file as games and scanners do: letting others only read it.
pub(crate) fn hold_open(launch: &Launch, name: &str) -> Process {
    let mut compile = Command::new("x86_64-w64-mingw32-gcc");
    compile.arg(format!("{ROOT}/crates/cli/tests/commands/hold_open.c")).arg("-o");
    assert!(compile.arg(launch.path("hold.exe")).status().unwrap().success());
    let mut holder = wine(launch, launch.path("hold.exe").to_str().unwrap(), name);
    holder.expect("holding");
    holder
}

/// Windows has no executable bit.
fn assert_has_the_files(launch: &Launch, name: &str) {
    let files =
        |name| tree(&launch.path(name)).into_iter().map(|(path, it)| (path, it.map(|it| it.0)));
    assert!(files(name).eq(files("patch")), "{name} is not the patch");
}

pub(crate) fn released_without_links() -> Launch {
    let launch = updates::released("");
    // Windows lets only developers make links.
    for build in ["v1", "v2", "game"] {
        fs::remove_file(launch.path(&format!("{build}/link"))).unwrap();
    }
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    updates::release(&launch, "v2", "--from v1 --out pub2 --open --force");
    launch
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_file_is_downloaded_and_served_while_the_game_has_it_open() {
    let launch = Launch::new(20 * MIB + 1, "");
    let origin = launch.origin();
    let mut first = get(&launch, "first", &format!("{} --linger 1h", launch.admit("first")));
    first.expect("saved");
    launch.assert_is_the_patch("first");
    get(&launch, "first", &launch.admit("rival")).expect_failure(6, "another patchswarm");

    drop(origin);
    let _game = hold_open(&launch, "first");
    let options = format!("{} {}", launch.admit("second"), first.contact());
    launch.get("second", &options).expect_success();
    launch.assert_is_the_patch("second");
    first.signal(Signal::INT).expect_success();
    get(&launch, "first", "--state first.state --ticket first.ticket").expect_success();
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_download_resumes_after_a_kill_and_after_ctrl_c() {
    let launch = Launch::new(12 * MIB, "--open");
    let _origin = launch.origin();
    let had = get(&launch, "out", SLOWLY).expect_verified(2 * MIB);
    assert!(!launch.has("out"));
    let mut second = get(&launch, "out", SLOWLY);
    let had = second.expect_verified(had + MIB);
    second.signal(Signal::INT).expect_failure(9, "resume");

    get(&launch, "out", "--record record").expect_success();
    launch.assert_is_the_patch("out");
    assert!(received_at_saves(&launch)[0] < 12 * MIB - had / 2);
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_folder_with_long_paths_is_downloaded_and_an_edit_is_repaired_on_request() {
    let launch = folder_launch(MIB, "");
    let deep = format!("patch/{}", ["d".repeat(100).as_str(); 6].join("/"));
    fs::create_dir_all(launch.path(&deep)).unwrap();
    launch.write(&format!("{deep}/地図"), "beyond 260 characters");
    fs::remove_dir_all(launch.path("pub")).unwrap();
    launch.publish("patch", "pub", "--open");
    let _origin = launch.origin();
    get(&launch, "out", "").expect_success();
    assert_has_the_files(&launch, "out");

    launch.write("out/bin/game", "a mod");
    get(&launch, "out", "").expect_failure(5, "--repair");
    assert_eq!(launch.read("out/bin/game"), b"a mod");
    get(&launch, "out", "--repair").expect_success();
    assert_has_the_files(&launch, "out");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_file_that_another_program_holds_is_waited_for_and_then_named() {
    let launch = folder_launch(MIB, "--open");
    get(&launch, "out", "").expect("started");
    let scanner = hold_open(&launch, "out.partial/bin/game");
    let _origin = launch.origin();
    get(&launch, "out", "").expect_failure(1, "close any program that is using it");

    let mut player = get(&launch, "out", "");
    player.expect("progress");
    player.expect("progress");
    drop(scanner);
    player.expect_success();
    assert_has_the_files(&launch, "out");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_newer_build_with_the_same_round_time_is_not_taken_for_rot() {
    let launch = Launch::new(MIB, "--open");
    let put = |bytes: &[u8]| {
        launch.write("out", bytes);
        let file = fs::File::options().write(true).open(launch.path("out")).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(315_532_800)).unwrap();
    };
    let _origin = launch.origin();
    put(&launch.bytes);
    get(&launch, "out", "").expect_success();
    put(&vec![7; MIB]);
    get(&launch, "out", "").expect_failure(5, "--repair");
    assert!(launch.read("out") == vec![7; MIB]);
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn an_output_that_cannot_be_flushed_is_not_called_saved() {
    let launch = Launch::new(MIB, "--open");
    launch.write("out", &launch.bytes);
    let game = hold_open(&launch, "out");
    get(&launch, "out", "").expect_failure(6, "close that program");
    drop(game);
    get(&launch, "out", "").expect_success();
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_read_only_file_in_a_whole_output_stops_nothing_and_keeps_its_mark() {
    let launch = folder_launch(MIB, "--open");
    let marked = launch.path("patch/data/world");
    fs::set_permissions(&marked, fs::Permissions::from_mode(0o444)).unwrap();
    get(&launch, "patch", "").expect_success();
    assert!(marked.metadata().unwrap().permissions().readonly());
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_repair_that_is_resumed_under_another_spelling_keeps_the_saves() {
    let launch = folder_launch(MIB, "--open");
    let origin = launch.origin();
    get(&launch, "Out", "").expect_success();
    drop(origin);
    launch.write("Out/saves/mine", "level 9");
    launch.write("Out/bin/game", "a mod");
    let mut first = get(&launch, "Out", "--repair");
    while !launch.has("Out.partial") {
        first.wait_until(|_| true).unwrap();
    }
    drop(first);
    let _origin = launch.origin();
    get(&launch, "out", "--state other").expect_success();
    assert_eq!(launch.read("out/saves/mine"), b"level 9");
}

/// Wine shows a file's access list as its mode, in which the owner's rights are the group's too. Only
/// a list of our own makes a key executable, so no umask passes for one.
#[test]
#[ignore = "needs scripts/test-emulated"]
fn only_its_owner_may_read_a_secret_key() {
    let launch = Launch::new(0, "--open");
    get(&launch, "out", "").expect_success();
    for name in ["out.state/identity.key", "out.state/identity-spare.key"] {
        assert_eq!(launch.path(name).metadata().unwrap().permissions().mode() & 0o707, 0o700);
    }
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn an_output_that_windows_would_take_for_something_else_is_refused() {
    let launch = Launch::new(1, "--open");
    for name in ["NUL", "COM1", "game."] {
        get(&launch, name, "").expect_failure(2, "choose another --output");
    }
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_mirror_is_used_when_no_origin_runs() {
    let launch = Launch::new(2 * MIB, "--open");
    let Some(nginx) = Nginx::start(&launch) else { return };
    get(&launch, "out", &format!("--mirror {}", nginx.http("patch"))).expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_game_is_updated_and_installed() {
    let launch = released_without_links();
    let _origin = updates::origin(&launch, "");
    for install in ["game", "fresh"] {
        start(&launch, &format!("update {} --install {install}", updates::MANIFEST))
            .expect_success();
        updates::assert_holds(&launch, install, "v2");
    }
    assert_eq!(launch.read("game/save"), b"mine");
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn the_c_launcher_works_from_the_archive() {
    let launcher = Launcher::build("windows", format!("{ROOT}/{BUILT}").as_ref(), "c for windows")
        .run_as(&[&format!("{ROOT}/scripts/wine")], "bin/launcher.exe");
    let launch = released_without_links();
    wine(&launch, launcher.path("bin/patchswarm.exe").to_str().unwrap(), "-V").expect_success();
    launcher.assert_gets_a_patch_and_obeys_the_keyboard();
    launcher.assert_updates_a_game_of_its_own_publisher(&launch);
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_kept_file_that_the_game_shares_with_nobody_stops_no_fetch() {
    let launch = released_without_links();
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    updates::release(&launch, "v2", "--from v1 --out pub2 --open --keep added --force");
    launch.write("game/added", "my settings");
    let (_origin, _game) = (updates::origin(&launch, ""), hold_open(&launch, "game/added alone"));
    let line = format!("update {} --install game --fetch-only", updates::MANIFEST);
    start(&launch, &line).expect_success();
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_held_folder_that_the_release_drops_stops_the_update_before_anything_changes() {
    let launch = released_without_links();
    for build in ["v1", "game"] {
        fs::create_dir(launch.path(&format!("{build}/event"))).unwrap();
        launch.write(&format!("{build}/event/map"), "a map");
    }
    updates::release_both(&launch);
    let (_origin, _other) = (updates::origin(&launch, ""), hold_open(&launch, "game/event"));
    let line = format!("update {} --install game", updates::MANIFEST);
    start(&launch, &line).expect_failure(6, "event");
    assert!(launch.has("game/event/map"));
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_later_part_forgets_no_flush_of_a_kept_file() {
    let launch = released_without_links();
    fs::remove_dir_all(launch.path("pub2")).unwrap();
    launch.write("v2/hd", "textures");
    let parts = "--part data=data --part hd=hd";
    updates::release(&launch, "v2", &format!("--out pub2 --open --keep added {parts}"));
    let _origin = updates::origin(&launch, "");
    let line = format!("update {} --install new", updates::MANIFEST);
    start(&launch, &line).expect_success();
    let _game = hold_open(&launch, "new/added");
    start(&launch, &line).expect_success();
}

#[test]
#[ignore = "needs scripts/test-emulated"]
fn a_release_from_windows_keeps_its_bases_executable_bits() {
    let launch = Launch::new(1, "");
    for build in ["v1", "v2"] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/game"), "a program");
        launch.write(&format!("{build}/rules"), build);
    }
    fs::set_permissions(launch.path("v1/game"), PermissionsExt::from_mode(0o755)).unwrap();
    launch.succeed("release v1 --origin a:1 --out r1");
    let line = "release v2 --origin a:1 --keys r1 --base r1 --out r2";
    wine(&launch, &format!("{ROOT}/{BUILT}/patchswarm.exe"), line).expect_success();
    let manifest =
        patchswarm_runtime::files::read_manifest(&launch.path("r2/public/release.manifest"));
    let release = patchswarm_update::Release::new(manifest.unwrap()).unwrap();
    let kind = &release.index().build.find("game").unwrap().kind;
    assert!(matches!(kind, patchswarm_update::format::Kind::File { executable: true, .. }));
}
