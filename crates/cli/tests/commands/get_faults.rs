//! `get` and `seed` when a system call fails or is slow, or when the disk is nearly full.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::time::{Duration, Instant};

use patchswarm_trust::Digest;

use crate::evidence::convict;
use crate::folders::{folder_launch, tree};
use crate::harness::{GENERATION, Launch, MIB, PATIENCE, Process};
use crate::update_faults::{can_run, under};

const GET: &str = "get pub/patch.manifest --output out --json --listen 127.0.0.1:0";

const WORK: &[u8] = b"two hundred hours of play";

/// Runs `get`, in which this call on this path meets a fault.
fn faulty(launch: &Launch, call: &str, path: &str, fault: &str) -> Process {
    let whole = launch.path("").canonicalize().unwrap().join(path);
    let (whole, inject) = (whole.to_str().unwrap(), format!("inject={call}:{fault}"));
    // A call that goes through an open folder has only the last name.
    let name = path.rsplit('/').next().unwrap();
    let strace = ["strace", "-f", "-o", "trace", "-P", whole, "-P", path, "-P", name, "-e", call];
    under(&[&strace[..], &["-e", &inject]].concat(), &launch.command(GET))
}

/// Runs `get`, and `meddle` just before it first makes this call on this path.
fn just_before(launch: &Launch, call: &str, path: &str, meddle: impl FnOnce()) {
    // The call is held back until strace is killed.
    let (mut player, since) = (faulty(launch, call, path, "delay_enter=600000000"), Instant::now());
    while !fs::read_to_string(launch.path("trace")).is_ok_and(|it| it.contains(call)) {
        assert!(since.elapsed() < PATIENCE, "the call never comes");
        std::thread::sleep(Duration::from_millis(20));
    }
    meddle();
    player.kill().end();
}

#[test]
fn an_edit_that_lands_while_a_copy_is_being_synced_is_set_aside_too() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(GENERATION, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.rot("out");
    let edited = WORK.repeat(GENERATION)[..GENERATION].to_vec();
    just_before(&launch, "fsync", "out.set-aside/1/out", || {
        let file = fs::File::options().write(true).open(launch.path("out.partial")).unwrap();
        file.write_all_at(&edited, 0).unwrap();
    });
    launch.assert_is_the_patch("out");
    let mut kept = tree(&launch.path("out.set-aside")).into_values().flatten();
    assert!(kept.any(|(bytes, _)| bytes == edited));
}

/// Puts a link to `papers` in a folder's place, between the look at that and the making of its file.
fn swap_a_folder_for_a_link(launch: &Launch) {
    let _origin = launch.origin();
    just_before(launch, "openat", "out.partial/bin/game", || {
        fs::remove_dir(launch.path("out.partial/bin")).unwrap();
        symlink("../papers", launch.path("out.partial/bin")).unwrap();
    });
}

#[test]
fn a_folder_that_is_swapped_for_a_link_just_after_its_check_has_no_file_overwritten() {
    if !can_run("strace true") {
        return;
    }
    let launch = folder_launch(1, "--open");
    fs::create_dir(launch.path("papers")).unwrap();
    launch.write("papers/game", WORK);
    swap_a_folder_for_a_link(&launch);
    assert_eq!(launch.read("papers/game"), WORK);
}

#[test]
fn a_folder_that_is_swapped_for_a_link_just_after_its_check_has_no_file_made() {
    if !can_run("strace true") {
        return;
    }
    let launch = folder_launch(1, "--open");
    fs::create_dir(launch.path("papers")).unwrap();
    swap_a_folder_for_a_link(&launch);
    assert!(!launch.has("papers/game"), "a file is made through a link that has just appeared");
}

#[test]
fn rot_is_repaired_on_a_disk_with_room_for_the_damaged_part_but_not_for_the_file() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(6 * MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=9m none disk && \"$@\" && touch -r disk/out time && \
        echo rot | dd of=disk/out conv=notrunc && touch -r time disk/out && \"$@\" && cmp disk/out patch";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    under(&unshare, &launch.command(&GET.replace(" out ", " disk/out "))).expect_success();
}

/// The state folder has a disk of its own, which is full from before the download until after the exit.
#[test]
fn rot_is_repaired_unasked_though_the_disk_was_still_full_when_the_download_ended() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=1m none disk && \"$@\" && rm out && ! cp patch disk/filler && \
        \"$@\" && rm disk/filler && touch -r out time && echo rot | dd of=out conv=notrunc && \
        touch -r time out && \"$@\"";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    under(&unshare, &launch.command(&format!("{GET} --state disk/state"))).expect_success();
    launch.assert_is_the_patch("out");
}

/// Its copy, its state and what it sets aside share a disk, which is full until the file `go` appears.
#[test]
fn a_seeder_that_starts_with_rot_on_a_full_disk_serves_on_and_repairs_once_there_is_room() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(2 * MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=9m none disk && \
        \"$0\" get pub/patch.manifest --output disk/out --listen 127.0.0.1:0 >&2 && \
        touch -r disk/out time && echo rot | dd of=disk/out conv=notrunc && touch -r time disk/out && \
        ! cp /dev/zero disk/filler && { (timeout 120 sh -c 'until [ -e go ]; do sleep 0.1; done'; \
        rm disk/filler) >/dev/null 2>&1 & } && exec \"$0\" \"$@\"";
    let seed =
        "seed pub/patch.manifest disk/out --state disk/out.state --json --listen 127.0.0.1:0";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script];
    let mut seeder = under(&unshare, &launch.command(seed));
    while seeder.expect("progress")["totals"]["received_bytes"].as_u64() < Some(16 << 10) {}
    (0..3).for_each(|_| _ = seeder.expect("progress"));
    launch.write("go", "");
    seeder.expect("matched");
    seeder.terminate().expect_success();
}

#[test]
fn a_seeder_whose_file_has_holes_starts_with_rot_on_a_full_disk() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    launch.write("holed", [launch.read("patch"), vec![0; 4 * MIB]].concat());
    launch.succeed("publish holed --origin localhost:1 --out holes --open");
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=3m none disk && cp --sparse=always holed disk/out && \
        \"$0\" get holes/patch.manifest --output disk/out --listen 127.0.0.1:0 >&2 && \
        touch -r disk/out time && echo rot | dd of=disk/out conv=notrunc && touch -r time disk/out && \
        exec \"$0\" \"$@\"";
    let seed =
        "seed holes/patch.manifest disk/out --state disk/out.state --json --listen 127.0.0.1:0";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script];
    let mut seeder = under(&unshare, &launch.command(seed));
    seeder.expect("progress");
    seeder.terminate().expect_success();
}

/// A power cut would leave it empty, and the half repaired file would then be taken for another.
#[test]
fn no_record_of_a_seeders_repair_gets_its_name_before_it_is_synced() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(GENERATION, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.rot("out");
    let strace = ["strace", "-D", "-f", "-y", "-o", "trace", "-e", "fsync,/^rename"];
    let seed = "seed pub/patch.manifest out --state out.state --json --listen 127.0.0.1:0";
    let mut seeder = under(&strace, &launch.command(seed));
    seeder.expect("matched");
    seeder.terminate().expect_success();
    let trace = String::from_utf8(launch.read("trace")).unwrap();
    let steps: Vec<_> = trace.lines().filter(|it| it.contains("file.json.new")).collect();
    let is_safe = |pair: &[&str]| pair[0].contains("fsync(") && pair[1].contains("rename");
    assert!(steps.len() >= 4 && steps.len() % 2 == 0 && steps.chunks(2).all(is_safe), "{steps:#?}");
    assert!(trace.lines().any(|it| it.contains("fsync(") && it.contains("/out>")));
}

/// The claim has then replaced the record, though it is not known to be on the disk.
#[test]
fn a_seeder_goes_on_with_its_repair_after_a_failed_sync_of_its_state_folder() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(GENERATION, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.rot("out");
    let state = launch.path("out.state").canonicalize().unwrap();
    let strace = ["strace", "-D", "-f", "-o", "trace", "-P", state.to_str().unwrap()];
    let fault = ["-e", "fsync", "-e", "inject=fsync:error=EIO:when=1"];
    let seed = "seed pub/patch.manifest out --state out.state --json --listen 127.0.0.1:0";
    let mut seeder = under(&[&strace[..], &fault].concat(), &launch.command(seed));
    seeder.expect("matched");
    seeder.terminate().expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn one_failed_read_of_the_spare_key_does_not_let_a_rotten_one_replace_it() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(0, "--open");
    launch.get("out", "").expect_success();
    let key = launch.read("out.state/identity.key");
    let mut rotten = key.clone();
    rotten[40] = b'0' + u8::from(key[40] == b'0');
    launch.write("out.state/identity.key", rotten);
    faulty(&launch, "read", "out.state/identity-spare.key", "error=EIO:when=1").expect_success();
    assert_eq!(launch.read("out.state/identity.key"), key);
}

#[test]
fn a_journal_of_proofs_that_one_run_cannot_read_is_there_for_the_next() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(MIB, "");
    let (_, path) = convict(&launch);
    let entry = launch.read(&path).strip_prefix(b"patchswarm proof 1\n").unwrap().to_vec();
    let ticket = launch.admit("out");
    launch.write("out.state/ticket", launch.read("out.ticket"));
    launch.write("out", &launch.bytes);
    // As after a flood of proofs and a power cut, which took the proof's own file.
    let journal = format!("out.state/proofs.{}", path.rsplit('.').nth(1).unwrap());
    let head = [&(entry.len() as u32).to_le_bytes()[..], &Digest::of(&entry).0[..8]];
    launch.write(&journal, [head.concat(), entry].concat());

    faulty(&launch, "read", &journal, "error=EIO").expect_success();
    launch.get("out", &ticket).expect_success();
    assert!(launch.has(&path.replace("pub/origin-0.key.state", "out.state")));
}

#[test]
fn a_journal_of_culprits_that_one_run_cannot_read_is_there_for_the_next() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    let (_, path) = convict(&launch);
    let origin = launch.origin();
    let mut player = launch.get("out", "--linger 1h");
    player.expect("saved");
    while player.expect("progress")["expelled"] != 1 {}
    player.terminate().expect_success();
    drop(origin);

    let journal = format!("out.state/culprits.{}", path.rsplit('.').nth(1).unwrap());
    faulty(&launch, "read", &journal, "error=EIO").expect_success();
    // Only the journal knows of the culprit now.
    fs::remove_dir_all(launch.path("out.state/evidence")).unwrap();
    assert_eq!(launch.get("out", "--linger 1h").expect("progress")["expelled"], 1);
}

/// After a failed write-back the cache holds bytes that the disk does not.
#[test]
fn a_servers_unfinished_repair_is_hashed_from_the_disk_and_not_from_the_cache() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(MIB, "--open");
    launch.seed("patch", "").expect("started");
    launch.rot("patch");
    launch.seed("patch", "").expect("started");
    let seed = launch.command("seed pub/patch.manifest patch --json --listen 127.0.0.1:0");
    let strace = "strace -f -o trace -P patch -e fadvise64,pread64 -e inject=pread64:signal=KILL";
    under(&strace.split(' ').collect::<Vec<_>>(), &seed).end();
    let trace = String::from_utf8(launch.read("trace")).unwrap();
    let (before, _) = trace.split_once("pread64(").unwrap();
    assert!(before.contains("POSIX_FADV_DONTNEED"), "{trace}");
}

#[test]
fn a_folders_download_that_is_replaced_by_a_copy_ends_and_the_next_run_finishes_it() {
    let launch = folder_launch(MIB, "--open");
    let mut player = launch.get("out", "");
    player.expect("started");
    fs::rename(launch.path("out.partial"), launch.path("backup")).unwrap();
    crate::update_faults::copy(&launch, "backup", "out.partial");
    let _origin = launch.origin();
    let (code, errors) = player.end();
    assert!(code != Some(0) && errors.contains("moved or replaced"), "{errors}");
    launch.get("out", "").expect_success();
}

#[test]
fn a_volume_that_drops_out_for_a_moment_is_not_taken_for_damage() {
    if !can_run("strace true") {
        return;
    }
    let launch = Launch::new(2 * MIB, "--open");
    launch.write("copy", launch.read("patch"));
    launch.seed("copy", "").expect("started");
    let copy = launch.path("copy").canonicalize().unwrap();
    let fault = ["-e", "pread64", "-e", "inject=pread64:error=EIO:when=1..30"];
    // With `-D` the seeder is our own child, and ends with the test.
    let strace = [&["strace", "-D", "-f", "-o", "trace", "-P", copy.to_str().unwrap()], &fault[..]];
    let seed = launch.command("seed pub/patch.manifest copy --json --listen 127.0.0.1:0");
    let mut seeder = under(&strace.concat(), &seed);
    seeder.expect("progress");
    assert!(String::from_utf8(launch.read("trace")).unwrap().contains("INJECTED"));
    assert_eq!(seeder.count("damaged"), 0);
}

#[test]
fn an_output_that_has_no_room_to_become_the_patch_stays_in_its_place() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(6 * MIB, "--open");
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=3m none disk && echo old > disk/out && \
        truncate -s 6m disk/out && { \"$@\" --repair; test $? = 8; } && grep -q old disk/out";
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"];
    under(&unshare, &launch.command(&GET.replace(" out ", " disk/out "))).expect_success();
}

#[test]
fn a_download_of_which_nothing_can_be_read_until_it_is_written_again_is_fetched_again() {
    const UNREADABLE_UNTIL_WRITTEN: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        static int is_written;
        static int is_partial(int file) {
            char link[32], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            return strstr(path, "out.partial") != 0;
        }
        ssize_t pread64(int file, void *to, size_t len, off_t at) {
            if (!is_written && is_partial(file)) return errno = EIO, -1;
            return syscall(SYS_pread64, file, to, len, at);
        }
        ssize_t pwrite64(int file, const void *from, size_t len, off_t at) {
            is_written |= is_partial(file);
            return syscall(SYS_pwrite64, file, from, len, at);
        }"#;
    let launch = Launch::new(MIB, "--open");
    let mut first = launch.get("out", "");
    first.expect("started");
    first.terminate().end();
    launch.write("out.partial", &launch.bytes);
    let _origin = launch.origin();
    let mut get = launch.command("get pub/patch.manifest --output out --listen 127.0.0.1:0");
    launch.preload(&mut get, UNREADABLE_UNTIL_WRITTEN);
    Process::spawn(get).expect_success();
    launch.assert_is_the_patch("out");
}
