//! What `get` leaves alone: a game, and a download that it cannot read for now.

use crate::harness::{Launch, MIB, Process};
use crate::updates::{self, MANIFEST, assert_holds};

#[test]
fn a_release_is_not_strewn_into_a_game() {
    let launch = updates::released("--open");
    let _origin = updates::origin(&launch, "");
    launch.start(&format!("get {MANIFEST} --output game")).expect_failure(5, "`update`");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_download_outlasts_a_volume_that_takes_writes_and_gives_no_reads() {
    const NO_READS: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        static int is_on_the_volume(int file) {
            char link[32], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            return strstr(path, "/volume/") != 0;
        }
        ssize_t pread64(int file, void *to, size_t len, off_t at) {
            return is_on_the_volume(file) ? errno = EIO, -1 : syscall(SYS_pread64, file, to, len, at);
        }
        ssize_t read(int file, void *to, size_t len) {
            return is_on_the_volume(file) ? errno = EIO, -1 : syscall(SYS_read, file, to, len);
        }"#;
    let launch = Launch::new(MIB, "--open");
    let line = "get pub/patch.manifest --output volume/out --state state";
    let mut first = launch.start(line);
    first.expect("started");
    first.terminate().end();
    launch.write("volume/out.partial", &launch.bytes);
    let mut get = launch.command(&format!("{line} --json --listen 127.0.0.1:0"));
    launch.preload(&mut get, NO_READS);
    let mut blind = Process::spawn(get);
    blind.wait_until(|it| it["event"] == "started" || it["event"] == "error");
    assert!(launch.read("volume/out.partial").starts_with(&launch.bytes), "it was emptied");
    blind.expect_failure(1, "out.partial");
    assert_eq!(std::fs::read_dir(launch.path("volume")).unwrap().count(), 1);
}
