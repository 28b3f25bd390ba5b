//! Volumes and web servers that are gone for a while.

use std::fs;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::channels::{LIVE, promote, studio, update};
use crate::following::{expect, origin};
use crate::harness::{Launch, MIB, PATIENCE, Process};
use crate::web::{reply, scripted};

/// The function fails for two seconds from the first call for which the condition holds.
fn with_an_outage(launch: &Launch, line: &str, [function, condition, call]: [&str; 3]) -> Process {
    let mut command = launch.command(&format!("{line} --json --listen 127.0.0.1:0"));
    let code = format!(
        r#"
        #include <errno.h>
        #include <string.h>
        #include <time.h>
        static time_t began;
        {function} {{
            if (!({condition})) return syscall({call});
            if (!began) began = time(0), symlink("yes", "has-failed");
            return time(0) < began + 3 ? errno = EIO, -1 : syscall({call});
        }}"#
    );
    launch.preload(&mut command, &code);
    Process::spawn(command)
}

#[test]
fn a_download_waits_for_a_volume_that_takes_no_writes() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let write = [
        "ssize_t pwrite64(int file, const void *from, size_t len, off_t at)",
        "len > 8000",
        "SYS_pwrite64, file, from, len, at",
    ];
    with_an_outage(&launch, "get pub/patch.manifest --output out", write).expect_success();
    launch.assert_is_the_patch("out");
    assert!(launch.path("has-failed").is_symlink());
}

#[test]
#[should_panic(expected = "known issue: a sync waits for no volume")]
fn a_download_waits_for_a_volume_that_takes_no_sync() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let sync =
        ["int fdatasync(int file)", "lseek(file, 0, SEEK_END) == 1 << 20", "SYS_fdatasync, file"];
    let (code, _) = with_an_outage(&launch, "get pub/patch.manifest --output out", sync).end();
    assert_eq!(code, Some(0), "known issue: a sync waits for no volume");
}

#[test]
fn a_server_waits_for_a_volume_on_which_no_object_opens() {
    let launch = studio("--open");
    let open = [
        "int open64(const char *path, int flags, int mode)",
        r#"strstr(path, "/objects/")"#,
        "SYS_openat, AT_FDCWD, path, flags, mode",
    ];
    with_an_outage(&launch, "seed r1/public/release.manifest r1/public --state state", open)
        .expect("progress");
    assert!(launch.path("has-failed").is_symlink());
}

/// A player's web server hangs in mid-download, while its origin follows the channel's file. Returns both.
fn downloading_beside_a_silent_web(launch: &Launch) -> (Process, Process) {
    promote(launch, 1, "");
    let (site, hangs) = site_that_may_hang(launch);
    let server = origin(launch, LIVE, "");
    let mut player = update(launch, &format!("{site}/{LIVE}"), "--down-mbit 0.05");
    player.wait_until(|it| it["links"] == 1).unwrap();
    hangs.store(true, Ordering::SeqCst);
    (player, server)
}

#[test]
fn a_silent_web_server_does_not_hold_an_update_whose_release_is_withdrawn() {
    let launch = studio("--open");
    let (mut player, _server) = downloading_beside_a_silent_web(&launch);
    launch.succeed(&format!("withdraw {LIVE} --publisher-key r1/publisher.key"));
    player.expect_failure(11, "withdrawn");
}

#[test]
fn an_update_says_that_a_silent_web_server_keeps_the_next_release_from_it() {
    let launch = studio("--open");
    let (mut player, _server) = downloading_beside_a_silent_web(&launch);
    promote(&launch, 2, "");
    player.expect("superseded");
    let told = player.expect("unconfirmed");
    assert!(told["message"].as_str().unwrap().contains("does not answer"), "{told}");
    player.terminate().expect_failure(9, "");
}

fn site_that_may_hang(launch: &Launch) -> (String, Arc<AtomicBool>) {
    let (hangs, root) = (Arc::new(AtomicBool::new(false)), launch.path(""));
    let is_hanging = hangs.clone();
    let site = scripted(move |path, caller| match fs::read(root.join(&path[1..])) {
        _ if is_hanging.load(Ordering::SeqCst) => std::thread::sleep(PATIENCE),
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    });
    (site, hangs)
}

/// An origin has copied a release of several objects, and was stopped. Its web server now hangs. Returns the channel's
/// URL, and the path of an object in the store.
fn copied_before_a_hang(launch: &Launch) -> (String, String) {
    fs::create_dir(launch.path("large")).unwrap();
    launch.write("large/pak", Vec::from_iter(rand::random_iter::<u8>().take(4 * MIB)));
    crate::updates::release(launch, "large", "--open --keys r1 --out r4 --force");
    promote(launch, 4, "");
    let (site, hangs) = site_that_may_hang(launch);
    let url = format!("{site}/{LIVE}");
    expect(&mut origin(launch, &url, ""), "progress", launch, 4);
    hangs.store(true, Ordering::SeqCst);
    let manifest =
        patchswarm_runtime::files::read_manifest(&launch.path("r4/public/release.manifest"));
    (url, format!("store/objects/{}", manifest.unwrap().object(0).unwrap().path()))
}

#[test]
fn an_origin_goes_on_serving_while_a_silent_web_server_keeps_it_from_mending_rot() {
    let launch = studio("--open");
    let (url, object) = copied_before_a_hang(&launch);
    launch.write(&object, vec![1; launch.read(&object).len()]);
    let mut server = origin(&launch, &url, "");
    (0..15).for_each(|_| _ = server.expect("progress"));
    assert_eq!([server.count("damaged"), server.count("started")], [1, 1]);
}

#[test]
fn an_origin_whose_web_server_is_silent_gets_the_rest_from_a_seeder() {
    let launch = studio("--open");
    let (url, object) = copied_before_a_hang(&launch);
    fs::remove_file(launch.path(&object)).unwrap();
    let mut seeder = launch.start("seed r4/public/release.manifest r4/public --state state");
    let _server = origin(&launch, &url, "");
    let has_it = (0..30).any(|_| {
        seeder.expect("progress");
        launch.has(&object)
    });
    assert!(has_it, "it still waits for the web");
}

#[test]
fn a_withdrawal_ends_the_copy_that_runs_beside_a_peer() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let ((hung_up, hang_ups), root) = (std::sync::mpsc::channel(), launch.path(""));
    let site = scripted(move |path, caller| match fs::read(root.join(&path[1..])) {
        Ok(bytes) if path.contains("/objects/") => {
            write!(caller, "HTTP/1.1 200 \r\nContent-Length: {}\r\n\r\n", bytes.len()).ok();
            let (mut caller, hung_up) = (caller.try_clone().unwrap(), hung_up.clone());
            std::thread::spawn(move || {
                let sent = bytes.chunks(6000).try_for_each(|part| {
                    std::thread::sleep(Duration::from_secs(1));
                    caller.write_all(part)
                });
                hung_up.send(sent.is_err()).ok();
            });
        }
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    });
    let mut server = origin(&launch, &format!("{site}/{LIVE}"), "");
    server.expect("started");
    launch.succeed(&format!("withdraw {LIVE} --publisher-key r1/publisher.key"));
    assert_eq!(hang_ups.recv_timeout(PATIENCE), Ok(true));
}
