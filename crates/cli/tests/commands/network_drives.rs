//! Drives that answer as NFS, and some SMB and FUSE mounts, do.

use crate::harness::{GENERATION, Launch, Process, SLOWLY};
use crate::update_faults::update;
use crate::updates::{self, assert_holds, released};

/// An exclusive lock needs a file that is open for writing.
const NFS: &str = r#"
#include <errno.h>
#include <sys/stat.h>
int flock(int file, int how) {
    struct stat found;
    fstat(file, &found);
    if (S_ISREG(found.st_mode) && how & 2 && (fcntl(file, F_GETFL) & O_ACCMODE) == O_RDONLY)
        return errno = EBADF, -1;
    return syscall(SYS_flock, file, how);
}"#;

/// Syncing a folder fails with the error in `FOLDER_ERROR`.
const NO_FOLDER_SYNC: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
int fsync(int file) {
    struct stat found;
    fstat(file, &found);
    if (S_ISDIR(found.st_mode)) return errno = atoi(getenv("FOLDER_ERROR")), -1;
    return syscall(SYS_fsync, file);
}"#;

#[test]
fn get_saves_on_nfs_and_keeps_a_second_one_out() {
    let launch = Launch::new(4 * GENERATION, "--open");
    let _origin = launch.origin();
    let get = |options: &str| {
        let line = format!("get pub/patch.manifest --output out --listen 127.0.0.1:0 {options}");
        launch.command(&line)
    };
    let mut first = get(&format!("--json --state one {SLOWLY}"));
    launch.preload(&mut first, NFS);
    let on_nfs = |options| {
        let mut command = get(options);
        command.env("LD_PRELOAD", launch.path("preloaded.so"));
        Process::spawn(command)
    };
    let mut first = Process::spawn(first);
    first.expect("progress");
    on_nfs("--state two").expect_failure(6, "another");
    first.kill().end();
    for _ in 0..2 {
        on_nfs("--state one").expect_success();
        launch.assert_is_the_patch("out");
    }
}

#[test]
fn update_installs_where_folders_cannot_be_synced_but_not_where_a_sync_fails() {
    let launch = released("--open");
    let _origin = updates::origin(&launch, "");
    let with_error = |error: rustix::io::Errno| {
        let mut command = update(&launch, "");
        launch.preload(&mut command, NO_FOLDER_SYNC);
        command.env("FOLDER_ERROR", error.raw_os_error().to_string());
        Process::spawn(command)
    };
    with_error(rustix::io::Errno::IO).expect_failure(1, "cannot sync");
    with_error(rustix::io::Errno::INVAL).expect_success();
    assert_holds(&launch, "game", "v2");
}
