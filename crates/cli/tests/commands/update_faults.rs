//! `update` when a system call fails, or when the game lies on more than one mount.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::harness::{Launch, MIB, PATIENCE, Process};
use crate::updates::{self, MANIFEST, assert_holds, released};

/// Whether this program runs here. If not, the test says that it is skipped.
pub(crate) fn can_run(line: &str) -> bool {
    let words: Vec<_> = line.split_whitespace().collect();
    let runs =
        Command::new(words[0]).args(&words[1..]).output().is_ok_and(|it| it.status.success());
    if !runs {
        writeln!(std::io::stderr(), "SKIPPED: `{line}` does not work here").ok();
    }
    runs
}

/// Has another program run the command.
pub(crate) fn under(program: &[&str], command: &Command) -> Process {
    Process::spawn(wrapped(program, command))
}

pub(crate) fn wrapped(program: &[&str], command: &Command) -> Command {
    let mut outer = Command::new(program[0]);
    outer.args(&program[1..]).arg(command.get_program()).args(command.get_args());
    outer.current_dir(command.get_current_dir().unwrap());
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => outer.env(name, value),
            None => outer.env_remove(name),
        };
    }
    outer
}

pub(crate) fn update(launch: &Launch, options: &str) -> Command {
    launch.command(&format!("update {MANIFEST} --install game --listen 127.0.0.1:0 {options}"))
}

/// Starts an update under strace, which does `what` to this call on these paths of the game.
pub(crate) fn meddled(
    launch: &Launch,
    (call, paths, what): (&str, &[&str], &str),
    options: &str,
) -> Process {
    let game = launch.path("game").canonicalize().unwrap();
    let paths: Vec<_> = paths.iter().map(|path| game.join(path)).collect();
    let inject = format!("inject={call}:{what}");
    let mut strace = vec!["strace", "-f", "-o", "trace", "-e", call, "-e", &inject];
    // A call that starts from an open folder gives only the last name.
    let names = paths.iter().flat_map(|path| [path.as_os_str(), path.file_name().unwrap()]);
    strace.extend(names.flat_map(|name| ["-P", name.to_str().unwrap()]));
    under(&strace, &update(launch, options))
}

/// The path in the game of one of the objects that it has fetched.
pub(crate) fn first_object(launch: &Launch) -> String {
    let first = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).min();
    let object = first(launch.path("game/.patchswarm/download/objects")).and_then(first).unwrap();
    object.strip_prefix(launch.path("game")).unwrap().display().to_string()
}

/// Runs an update in which this call on this path of the game meets a fault. Returns its exit code,
/// or `None` if the call never came.
fn failing(launch: &Launch, (call, path, fault): (&str, &str, &str), options: &str) -> Option<i32> {
    let (code, _) = meddled(launch, (call, &[path], fault), options).end();
    let trace = String::from_utf8(launch.read("trace")).unwrap();
    trace.contains("INJECTED").then_some(code.unwrap_or(-1))
}

pub(crate) fn copy(launch: &Launch, from: &str, to: &str) {
    _ = fs::remove_dir_all(launch.path(to));
    let copied = Command::new("cp").arg("-a").args([launch.path(from), launch.path(to)]).status();
    assert!(copied.unwrap().success());
}

/// Stops an update at its first rename into the game, so that the next needs only a yes. Returns an origin.
fn stage_everything(launch: &Launch) -> Process {
    fetch_everything(launch, "");
    updates::origin(launch, "")
}

pub(crate) fn fetch_everything(launch: &Launch, options: &str) {
    let _origin = updates::origin(launch, "");
    let call = ("openat", ".patchswarm/installed.new", "error=EIO");
    assert_eq!(failing(launch, call, options), Some(1));
}

#[test]
fn no_failed_look_at_a_folder_loses_a_mod_or_one_that_was_set_aside_earlier() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    fs::create_dir_all(launch.path("game/.patchswarm/set-aside/1/data")).unwrap();
    launch.write("game/.patchswarm/set-aside/1/data/pak", "an earlier mod");
    let _origin = stage_everything(&launch);
    launch.write("game/data/pak", "a mod");
    copy(&launch, "game", "modded");
    for path in ["data", ".patchswarm/set-aside/1"] {
        for nth in 1.. {
            copy(&launch, "modded", "game");
            let fault = format!("error=EIO:when={nth}");
            let Some(code) = failing(&launch, ("statx", path, &fault), "") else {
                assert!(nth > 1);
                break;
            };
            assert!([0, 1].contains(&code), "call {nth} on {path} gives {code}");
            if code == 1 {
                Process::spawn(update(&launch, "")).expect_success();
            }
            assert_holds(&launch, "game", "v2");
            let subfolders = fs::read_dir(launch.path("game/.patchswarm/set-aside")).unwrap();
            let read = |subfolder: fs::DirEntry| {
                fs::read_to_string(subfolder.path().join("data/pak")).ok()
            };
            let mut kept: Vec<_> = subfolders.flatten().filter_map(read).collect();
            kept.sort();
            assert_eq!(kept, ["a mod", "an earlier mod"], "call {nth} on {path}");
        }
    }
}

#[test]
fn one_failed_read_does_not_make_a_mod_of_a_pak() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    updates::release_both(&launch);
    let _origin = updates::origin(&launch, "");
    assert_eq!(failing(&launch, ("read", "data/pak", "error=EIO:when=1"), ""), Some(0));
    assert!(!launch.has("game/.patchswarm/set-aside"));
}

#[test]
fn a_download_that_cannot_be_deleted_does_not_fail_a_saved_update() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = stage_everything(&launch);
    assert_eq!(failing(&launch, ("unlinkat", ".patchswarm/download", "error=EIO"), ""), Some(0));
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_rewrite_that_fails_to_open_its_download_is_still_finished_without_the_network() {
    if !can_run("strace true") {
        return;
    }
    let launch = in_place_release();
    let origin = updates::origin(&launch, "");
    let call = ("openat", ".patchswarm/rewrite/stash", "error=EIO");
    assert_eq!(failing(&launch, call, TIGHT), Some(1));
    drop(origin);
    let call = ("openat", &*first_object(&launch), "error=EMFILE:when=1");
    assert_eq!(failing(&launch, call, TIGHT), Some(1));
    Process::spawn(update(&launch, TIGHT)).expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_changed_plan_keeps_what_the_peer_had_fetched() {
    if !can_run("strace true") {
        return;
    }
    // The first plan fetches the start of `b`, for a rewrite in place that is stopped before it begins.
    let launch = Launch::new(12 * MIB, "");
    let (a, rest) = launch.bytes.split_at(MIB);
    let (old, fresh) = rest.split_at(8 * MIB);
    let new = [fresh, &old[3 * MIB..]].concat();
    for (build, b) in [("v1", old), ("game", old), ("v2", &new)] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/a"), a);
        launch.write(&format!("{build}/b"), b);
    }
    updates::release(&launch, "v2", "--out pub2 --open --from v1");
    let _origin = updates::origin(&launch, "");
    let call = ("openat", ".patchswarm/installed.new", "error=EIO");
    assert_eq!(failing(&launch, call, "--max-disk 7MiB"), Some(1));

    // The second still needs that, and `a` too.
    assert!(launch.read("game/b") == old);
    fs::remove_file(launch.path("game/a")).unwrap();
    let mut second = Process::spawn(update(&launch, "--json"));
    assert!(second.expect("planned")["download_bytes"].as_u64().unwrap() < 2 * MIB as u64);
    assert!(second.expect("saved")["swarm_bytes"].as_u64().unwrap() < 3 * MIB as u64);
    second.expect_success();
    assert_holds(&launch, "game", "v2");
}

/// Too little for a second copy of the pak of [`in_place_release`].
pub(crate) const TIGHT: &str = "--max-disk 4MiB";

/// Like [`released`], with nothing but a pak of which the first bytes change.
pub(crate) fn in_place_release() -> Launch {
    let launch = Launch::new(6 * MIB, "");
    let changed = [b"changed", &launch.bytes[7..]].concat();
    for (build, pak) in [("v1", &launch.bytes), ("game", &launch.bytes), ("v2", &changed)] {
        fs::create_dir(launch.path(build)).unwrap();
        launch.write(&format!("{build}/pak"), pak);
    }
    updates::release(&launch, "v2", "--from v1 --out pub2 --open");
    launch
}

/// After a failed write-back, Linux keeps the lost bytes in its cache, and the next sync succeeds.
#[test]
fn what_an_earlier_run_staged_is_dropped_from_the_cache_before_it_is_hashed() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = stage_everything(&launch);
    let strace = ["strace", "-f", "-y", "-o", "trace", "-e", "fadvise64,read"];
    under(&strace, &update(&launch, "")).expect_success();
    let trace = String::from_utf8_lossy(&launch.read("trace")).into_owned();
    for path in ["/.patchswarm/stage/", "/game/data/pak>"] {
        let first = trace.lines().find(|line| line.contains(path)).unwrap();
        assert!(first.contains("POSIX_FADV_DONTNEED"), "{first}");
    }
}

#[test]
fn a_folder_or_a_file_that_is_mounted_into_the_game_is_refused_before_anything_changes() {
    if !can_run("unshare --map-root-user --mount mount --bind /tmp /tmp") {
        return;
    }
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    for (path, advice) in [("data", "another disk or mount"), ("data/pak", "a mount point")] {
        let script = format!("mount --bind v1/{path} game/{path} && exec \"$@\"");
        let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "-"];
        under(&unshare, &update(&launch, "")).expect_failure(5, advice);
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn so_is_whatever_keeps_a_folder_or_a_kept_file_from_taking_a_new_spelling() {
    if !can_run("unshare --map-root-user --mount mount --bind /tmp /tmp") {
        return;
    }
    let launch = Launch::new(1, "");
    for (build, saves, config) in [("v1", "saves", "a.cfg"), ("v2", "Saves", "A.cfg")] {
        fs::create_dir_all(launch.path(&format!("{build}/{saves}"))).unwrap();
        launch.write(&format!("{build}/{config}"), "defaults");
        launch.write(&format!("{build}/data"), "the same");
        launch.write(&format!("{build}/version"), build);
    }
    updates::release(&launch, "v2", "--from v1 --out pub2 --open --keep *.cfg");
    launch.copy("v1", "game");
    let _origin = updates::origin(&launch, "");
    let unprivileged = "unshare --map-user=1000 --map-group=1000";
    for (obstacle, user, code, advice) in [
        ("mount --bind v1/saves game/saves", "", 5, "a mount point"),
        ("mount --bind v1/a.cfg game/a.cfg", "", 5, "a mount point"),
        ("mkdir -m 0 game/saves/cache", unprivileged, 1, "may not be read"),
    ] {
        let script = format!("{obstacle} && exec {user} \"$@\"");
        let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script, "-"];
        under(&unshare, &update(&launch, "")).expect_failure(code, advice);
        fs::remove_dir(launch.path("game/saves/cache")).ok();
        assert_holds(&launch, "game", "v1");
    }
}

#[test]
fn a_game_in_another_users_folder_is_refused() {
    let launch = released("--open");
    if std::os::unix::fs::chown(launch.path("game"), Some(54321), None).is_err() {
        return writeln!(std::io::stderr(), "SKIPPED: only root can give a folder away").unwrap();
    }
    Process::spawn(update(&launch, "")).expect_failure(5, "another user");
    assert!(!launch.has("game/.patchswarm"));
}

/// Holds back an update's first such call on these paths of the game, until strace is killed.
pub(crate) fn held_at(launch: &Launch, call: &str, paths: &[&str], options: &str) -> Process {
    let updater = meddled(launch, (call, paths, "delay_enter=600000000"), options);
    let since = Instant::now();
    let entered = format!("{call}(");
    while !fs::read_to_string(launch.path("trace")).is_ok_and(|it| it.contains(&entered)) {
        assert!(since.elapsed() < PATIENCE, "{call} never comes");
        std::thread::sleep(Duration::from_millis(20));
    }
    updater
}

#[test]
fn a_cancel_of_a_half_updated_game_says_that_the_download_is_kept() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let _origin = stage_everything(&launch);
    assert_eq!(failing(&launch, ("renameat2", "data", "error=EIO"), ""), Some(1));
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://{}/release.manifest", mute.local_addr().unwrap());
    let (input, mut orders) = std::io::pipe().unwrap();
    let mut command =
        launch.command(&format!("update {url} --install game --trust-source --json --commands"));
    command.stdin(input);
    let mut player = Process::spawn(command);
    writeln!(orders, r#"{{"command":"cancel"}}"#).unwrap();
    player.expect_failure(9, "the download is kept");
    assert!(launch.has("game/.patchswarm/download"));
}

#[test]
fn verify_does_without_the_threads_that_the_system_refuses() {
    if !can_run("strace true") {
        return;
    }
    let launch = released("--open");
    let strace = "strace -f -o trace -e clone,clone3 -e inject=clone,clone3:error=EAGAIN";
    let verify = launch.command(&format!("verify {MANIFEST} --install game --json"));
    assert_eq!(under(&strace.split(' ').collect::<Vec<_>>(), &verify).end().0, Some(5));
}

#[test]
fn get_does_not_abort_whichever_of_its_first_threads_is_refused() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    for nth in 1..=5 {
        let strace = format!("strace -D -o trace -e inject=clone,clone3:error=EAGAIN:when={nth}");
        let line = format!("get pub/patch.manifest --output out{nth} --json --listen 127.0.0.1:0");
        let mut get = under(&strace.split(' ').collect::<Vec<_>>(), &launch.command(&line));
        let (code, errors) = get.end();
        assert!(code == Some(0) || get.count("error") == 1, "{nth}: {code:?}, {errors}");
    }
}

#[test]
fn a_half_updated_game_whose_files_cannot_be_read_is_not_called_ready() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(1, "");
    for (folder, version) in [("v1", "old"), ("v2", "new"), ("game", "old")] {
        fs::create_dir(launch.path(folder)).unwrap();
        ["a", "b"]
            .iter()
            .for_each(|name| launch.write(&format!("{folder}/{name}"), name.to_string() + version));
    }
    launch.write("v2/added", "only in v2");
    updates::release(&launch, "v1", "--out pub1 --open");
    updates::release(&launch, "v2", "--out pub2 --open --keys pub1");
    let origin = updates::origin(&launch, "--also pub1/public");
    launch.start("update pub1/public/release.manifest --install game").expect_success();
    meddled(&launch, ("renameat2", &["b"], "signal=KILL"), "").end();
    assert_eq!([launch.read("game/a"), launch.read("game/b")], [b"anew", b"bold"]);

    launch.succeed(&format!("withdraw {MANIFEST} --publisher-key pub1/publisher.key"));
    meddled(&launch, ("read,pread64", &["a", "added"], "error=EIO"), "").end();
    assert!(String::from_utf8(launch.read("trace")).unwrap().contains("INJECTED"));
    let record = patchswarm_update::installed(&launch.path("game")).unwrap().unwrap();
    assert!(!record.ready || launch.read("game/b") == b"bnew");

    // What the killed update has placed is still known for its work.
    launch
        .start("update pub1/public/release.manifest --install game --allow-older")
        .expect_success();
    assert!(!launch.has("game/added") && !launch.has("game/.patchswarm/set-aside"));
    drop(origin);
}
