//! A server's repair beside a bad neighbour, on a disk that fails, is full or takes no writes.

use std::fs;

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Input, Machine, Node, Now, Output, Time};
use patchswarm_runtime::{Options, Part, Peer, Report, files};
use patchswarm_trust::{Block, Identity, Manifest};

use crate::harness::{GENERATION, Launch, MIB, Process};
use crate::update_faults::{can_run, under};

const SEED: &str = "seed pub/patch.manifest disk/copy --json --listen 127.0.0.1:0";

/// A seeder that sends one block, a false one, and no more.
struct Polluter {
    node: Node,
    /// Until it has signed that block.
    signer: Option<(Manifest, Identity)>,
}

impl Machine for Polluter {
    fn handle(&mut self, now: Now, input: Input) {
        self.node.handle(now, input);
    }

    fn poll(&mut self) -> Option<Output> {
        loop {
            match self.node.poll()? {
                Output::Send(
                    link,
                    Message::Block(Block { generation, coefficients, payload, .. }),
                ) => {
                    let Some((manifest, identity)) = self.signer.take() else { continue };
                    let payload = vec![0xcd; payload.len()].into();
                    let (block, _) =
                        Block::sign(&manifest, &identity, generation, coefficients, payload);
                    return Some(Output::Send(link, Message::Block(block)));
                }
                other => return Some(other),
            }
        }
    }

    fn wake_at(&self) -> Time {
        self.node.wake_at()
    }

    fn node(&self) -> &Node {
        &self.node
    }
}

/// Also returns the options with which the seeder is admitted and finds it.
fn polluter(launch: &Launch) -> (Peer, String) {
    launch.admit("polluter");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let part = Part::Seeder { path: launch.path("patch"), repair: false };
    let options = Options {
        listen: Some(([127, 0, 0, 1], 0).into()),
        ticket: Some(files::read_ticket(&launch.path("polluter.ticket")).unwrap()),
        ..Options::new(manifest.clone(), part, launch.path("polluter.state"))
    };
    let peer = Peer::start_with(options, |settings, now, _| {
        let signer = Some((manifest, settings.identity.clone()));
        Polluter { node: Node::new(settings, now), signer }
    });
    let mut peer = peer.unwrap();
    loop {
        if let Report::Started { peer: key, listen, .. } = peer.next_report().unwrap() {
            return (peer, format!("{} --peer {key}@{listen}", launch.admit("seeder")));
        }
    }
}

/// Makes `disk/copy`, which `seeder.state` has seen match.
fn copy(launch: &Launch) {
    fs::create_dir(launch.path("disk")).unwrap();
    launch.write("disk/copy", &launch.bytes);
    let mut seeder = launch.seed("disk/copy", &launch.admit("seeder"));
    seeder.expect("started");
    seeder.terminate().expect_success();
}

fn expect_a_block(seeder: &mut Process) {
    while seeder.expect("progress")["totals"]["received_bytes"].as_u64() < Some(16 << 10) {}
    seeder.expect("progress");
}

/// The script ends by starting the seeder, with mounts of its own.
fn seed_after(launch: &Launch, script: &str, options: &str) -> Process {
    let script = format!("{script} && exec \"$0\" \"$@\"");
    let unshare = ["unshare", "--map-root-user", "--mount", "sh", "-c", &script];
    under(&unshare, &launch.command(&format!("{SEED} {options}")))
}

#[test]
fn an_outage_of_the_only_copy_costs_nothing_though_a_neighbour_has_sent_one_block_and_gone() {
    const OUTAGE: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        ssize_t pread64(int file, void *to, size_t len, off_t at) {
            char link[32], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            char *name = strrchr(path, '/');
            if (at < 65536 && name && !strcmp(name, "/copy") && !access("outage", F_OK))
                return errno = EIO, -1;
            return syscall(SYS_pread64, file, to, len, at);
        }"#;
    let launch = Launch::new(2 * MIB, "");
    copy(&launch);
    let (polluter, options) = polluter(&launch);
    launch.write("outage", "");
    let mut command = launch.command(&format!("{SEED} {options}"));
    launch.preload(&mut command, OUTAGE);
    let mut seeder = Process::spawn(command);
    expect_a_block(&mut seeder);
    drop(polluter);
    launch.assert_is_the_patch("disk/copy");

    fs::remove_file(launch.path("outage")).unwrap();
    launch.get("out", &format!("{} {}", launch.admit("out"), seeder.contact())).expect_success();
    launch.assert_is_the_patch("out");
    while seeder.expect("progress")["expelled"] != 1 {}
    assert!(!launch.has("disk/copy.set-aside"));
}

#[test]
fn a_polluter_of_a_repair_is_convicted_after_a_kill() {
    let launch = Launch::new(GENERATION, "");
    copy(&launch);
    launch.rot("disk/copy");
    let rotten = launch.read("disk/copy");
    let (polluter, options) = polluter(&launch);
    let mut seeder = launch.seed("disk/copy", &options);
    expect_a_block(&mut seeder);
    seeder.kill().end();
    drop(polluter);
    assert!(seeder.count("expelled") == 0 && launch.read("disk/copy") == rotten);

    let _origin = launch.origin();
    let expelled = launch.seed("disk/copy", &options).expect("expelled");
    assert_eq!(expelled["culprit"], launch.succeed("identity --state polluter.state"));
}

/// Its copy and its state folder share a disk, which stays full.
#[test]
fn a_seeder_whose_repair_waits_for_room_judges_the_block_that_it_asked_for() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(GENERATION, "");
    let (_polluter, options) = polluter(&launch);
    fs::create_dir(launch.path("disk")).unwrap();
    let script = "mount -t tmpfs -o size=9m none disk && cp -r seeder.state disk/state && \
        cp patch disk/copy && \"$0\" get pub/patch.manifest --output disk/copy --state disk/state \
        --ticket seeder.ticket --listen 127.0.0.1:0 >&2 && touch -r disk/copy time && \
        echo rot | dd of=disk/copy conv=notrunc && touch -r time disk/copy && ! cp /dev/zero disk/filler";
    let mut seeder = seed_after(&launch, script, &options.replace("seeder.state", "disk/state"));
    expect_a_block(&mut seeder);
    let _origin = launch.origin();
    while seeder.expect("progress")["expelled"] != 1 {}
    seeder.expect_verified(GENERATION);
    assert_eq!(seeder.count("matched"), 0);
}

#[test]
fn a_seeder_on_a_read_only_mount_serves_through_rot_and_a_restart() {
    if !can_run("unshare --map-root-user --mount mount -t tmpfs none /tmp") {
        return;
    }
    let launch = Launch::new(2 * MIB + 1, "");
    copy(&launch);
    launch.rot("disk/copy");
    let (options, origin) = (launch.admit("seeder"), launch.origin());
    let read_only = "mount --bind disk disk && mount -o remount,bind,ro disk";
    seed_after(&launch, read_only, &options).expect_verified(2 * MIB + 1);
    drop(origin);

    let mut seeder = seed_after(&launch, read_only, &options);
    launch.get("out", &format!("{} {}", launch.admit("out"), seeder.contact())).expect_success();
    launch.assert_is_the_patch("out");
    seeder.terminate().expect_success();
    assert_eq!(seeder.count("matched"), 0);

    launch.seed("disk/copy", &options).expect("matched");
    launch.assert_is_the_patch("disk/copy");
}

#[test]
fn two_servers_that_run_on_one_copy_mend_it_together() {
    let launch = Launch::new(4 * MIB, "--open");
    launch.write("copy", &launch.bytes);
    let start = || ["first", "second"].map(|it| launch.seed("copy", &format!("--state {it}")));
    start().iter_mut().for_each(|seeder| _ = seeder.expect("started"));
    // The second time, only one of them has made the last write.
    for _ in 0..2 {
        launch.rot("copy");
        let mut seeders = start();
        seeders.iter_mut().for_each(|seeder| _ = seeder.expect("damaged"));
        let _origin = launch.origin();
        seeders.iter_mut().for_each(|seeder| _ = seeder.expect("matched"));
        launch.assert_is_the_patch("copy");
    }
}
