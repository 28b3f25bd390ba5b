//! Each mistake gets its exit code, advice on what to do, and costs no progress.

use std::fs::{self, File};
use std::net::UdpSocket;
use std::os::unix::fs::FileExt;

use crate::downloads::received_at_saves;
use crate::harness::{Launch, MIB, SLOWLY};

#[test]
fn a_damaged_or_wrongly_signed_manifest() {
    let launch = Launch::new(MIB, "--open");
    let good = launch.read("pub/patch.manifest");
    let altered = |offset: usize| {
        let mut bytes = good.clone();
        bytes[offset] ^= 1;
        bytes
    };
    let host = good.windows(9).position(|bytes| bytes == b"localhost").unwrap();
    for (bytes, advice) in [
        (good[..good.len() - 1].to_vec(), "incomplete or damaged; download it again"),
        (altered(host), "not what its publisher signed"),
        (altered(good.len() - 1), "do not add up"),
        (launch.bytes.clone(), "not a patchswarm manifest"),
    ] {
        launch.write("pub/patch.manifest", bytes);
        launch.get("out", "").expect_failure(3, advice);
        launch.seed("patch", "").expect_failure(3, advice);
    }
    assert!(!launch.has("out.partial"));
    launch.start("get nowhere --output out").expect_failure(1, "cannot read nowhere");
}

#[test]
fn a_seeders_file_that_does_not_match_is_left_alone() {
    let launch = Launch::new(MIB, "--open");
    launch.write("short", &launch.bytes[1..]);
    launch.seed("short", "").expect_failure(5, "has 1048575 bytes but the patch has 1048576");
    launch.seed("missing", "").expect_failure(1, "cannot read missing");

    launch.rot("patch");
    let before = launch.read("patch");
    launch.seed("patch", "").expect_failure(5, "does not match the manifest");
    let origin = "origin pub/patch.manifest patch --key pub/origin-0.key";
    launch.start(origin).expect_failure(5, "--repair");
    assert!(launch.read("patch") == before);
}

#[test]
fn a_large_file_is_served_first_and_found_out_later() {
    let launch = Launch::new(0, "--open");
    let large = File::create(launch.path("large")).unwrap();
    large.set_len(257 << 20).unwrap();
    launch.publish("large", "big", "--open");
    let mut seeder = launch.start("seed big/patch.manifest large --state good");
    seeder.expect("started");
    seeder.expect("matched");

    large.write_all_at(&[1], 256 << 20).unwrap();
    let mut seeder = launch.start("seed big/patch.manifest large --state bad");
    seeder.expect("started");
    seeder.expect_failure(5, "does not match the manifest");
}

#[test]
fn a_missing_or_wrong_ticket() {
    let launch = Launch::new(MIB, "");
    let key = launch.succeed("identity --state out.state");
    launch.get("out", "").expect_failure(4, &format!("for the peer key {key}"));
    launch.seed("patch", "").expect_failure(4, "needs a ticket");
    launch.admit("other");
    launch.get("out", "--ticket other.ticket").expect_failure(4, "for another peer");
    launch.get("out", "--ticket pub/admission.key").expect_failure(4, "`patchswarm ticket`");
    assert!(!launch.has("out.partial"));
}

#[test]
fn the_wrong_key() {
    let launch = Launch::new(1, "");
    let key = launch.succeed("identity --state out.state");
    launch.fail(&format!("ticket pub/patch.manifest {key} --key pub/origin-0.key"), 4, "admission");
    let origin = "origin pub/patch.manifest patch --key pub/admission.key";
    launch.start(origin).expect_failure(4, "origin-N.key");

    launch.write("out.state/identity.key", "rubbish");
    launch.write("out.state/identity-spare.key", "rubbish");
    launch.get("out", "").expect_failure(4, "restore it from a backup");
    assert_eq!(launch.read("out.state/identity.key"), b"rubbish");
}

#[test]
fn a_busy_port() {
    let launch = Launch::new(1, "--open");
    let _taken = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    launch.fail("origin pub/patch.manifest patch --key pub/origin-0.key", 7, "--listen");
    let get = format!("get pub/patch.manifest --output out --listen 127.0.0.1:{}", launch.port);
    launch.fail(&get, 7, "stop whatever uses that port");
}

#[test]
fn a_link_where_the_download_would_go() {
    let launch = Launch::new(MIB, "--open");
    std::fs::write(launch.path("mine"), "mine").unwrap();
    std::os::unix::fs::symlink("mine", launch.path("out.partial")).unwrap();
    launch.fail("get pub/patch.manifest --output out", 5, "out.partial");
    assert_eq!(std::fs::read(launch.path("mine")).unwrap(), b"mine");
}

#[test]
fn two_downloads_on_one_state_folder_or_one_output() {
    let launch = Launch::new(MIB, "--open");
    let mut first = launch.get("out", "--state state");
    first.expect("started");
    launch.get("other", "--state state").expect_failure(6, "choose another --state");
    launch.get("out", "--state other").expect_failure(6, "choose another --output");
    let _origin = launch.origin();
    first.expect_success();
    launch.assert_is_the_patch("out");
}

#[test]
fn a_disk_that_is_too_small_from_the_start() {
    let launch = Launch::new(4 * MIB, "--open");
    let mut player = launch.start_on_a_full_disk("get pub/patch.manifest --output out");
    player.expect_failure(8, "free some space");
    assert!(player.count("started") == 0 && !launch.has("out.partial"));
}

#[test]
fn a_disk_that_fills_later() {
    let launch = Launch::new(8 * MIB, "--open");
    let _origin = launch.origin();
    let had = launch.get("out", SLOWLY).expect_verified(2 * MIB);
    let mut player = launch.start_on_a_full_disk("get pub/patch.manifest --output out");
    player.expect("started");
    player.expect_failure(8, "keeps what was downloaded");

    launch.get("out", "--record record").expect_success();
    launch.assert_is_the_patch("out");
    assert!(received_at_saves(&launch)[0] < 8 * MIB - had / 2);
}

#[test]
fn an_output_that_is_something_else() {
    let launch = Launch::new(MIB, "--open");
    launch.write("out", "a year of saved games");
    launch.get("out", "").expect_failure(5, "move it away");
    assert_eq!(launch.read("out"), b"a year of saved games");
    fs::create_dir(launch.path("folder")).unwrap();
    launch.get("folder", "").expect_failure(5, "move it away");
}

#[test]
fn publishing_over_earlier_keys_or_with_bad_terms() {
    let launch = Launch::new(1, "");
    let key = launch.read("pub/origin-0.key");
    launch.fail("publish patch --origin a:1 --out pub", 5, "choose another folder");
    assert_eq!(launch.read("pub/origin-0.key"), key);
    launch.fail("publish patch --origin nowhere --out new", 2, "HOST:PORT");
    launch.fail("publish patch --origin a:1 --out new --block-size 1000", 2, "power of two");
    launch.fail("publish /dev/null --origin a:1 --out new", 2, "not a file");
    assert!(!launch.has("new"));
}

#[test]
fn a_closed_pipe_is_no_failure_but_a_ticket_that_cannot_be_written_is() {
    let launch = Launch::new(1, "");
    let (_, closed) = std::io::pipe().unwrap();
    let mut publish = launch.command("publish patch --origin a:1 --out again");
    assert!(publish.stdout(closed).status().unwrap().success());

    let key = launch.succeed("identity --state state");
    let mut ticket =
        launch.command(&format!("ticket pub/patch.manifest {key} --key pub/admission.key"));
    let Ok(full) = std::fs::File::options().write(true).open("/dev/full") else { return };
    assert_eq!(ticket.stdout(full).output().unwrap().status.code(), Some(8));
}

/// Its first byte changes once `publish` has read it to the end.
#[test]
fn a_patch_that_is_overwritten_while_it_is_read_is_not_signed() {
    let launch = Launch::new(MIB, "");
    let meddler = r#"
        ssize_t read(int file, void *into, size_t len) {
            ssize_t count = syscall(SYS_read, file, into, len);
            if (count == 0 && lseek(file, 0, SEEK_CUR) == 1 << 20)
                write(open("patch", O_WRONLY), "another build", 13);
            return count;
        }"#;
    let mut publish = launch.command("publish patch --origin localhost:7000 --out again");
    launch.preload(&mut publish, meddler);
    crate::harness::Process::spawn(publish).expect_failure(1, "changed while it was being read");
    assert!(!launch.has("again/patch.manifest"));
}
