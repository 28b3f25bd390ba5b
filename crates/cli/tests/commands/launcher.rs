//! The library's handle, against a real origin.

use std::time::{Duration, Instant};

use patchswarm_runtime::{
    Code, Controls, Ending, Error, Limits, Options, Part, Peer, Report, Status, files,
};

use crate::harness::{Launch, MIB, PATIENCE};

fn start(launch: &Launch, limits: Limits) -> Peer {
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let part = Part::Player { output: launch.path("out"), linger: Duration::ZERO, repair: false };
    let listen = Some(([127, 0, 0, 1], 0).into());
    Peer::start(Options { listen, limits, ..Options::new(manifest, part, launch.path("state")) })
        .unwrap()
}

/// `None` if the peer ends first.
fn status_when(peer: &mut Peer, wanted: impl Fn(&Status) -> bool) -> Option<Status> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match peer.next_report()? {
            Report::Progress(status) if wanted(&status) => return Some(status),
            report => assert!(Instant::now() < deadline, "it hangs, after {report:?}"),
        }
    }
}

#[test]
fn a_paused_peer_fetches_nothing_until_it_is_resumed() {
    let launch = Launch::new(MIB, "--open");
    let mut peer = start(&launch, Limits::default());
    peer.controls().pause();
    status_when(&mut peer, |_| true).unwrap();
    let _origin = launch.origin();
    for _ in 0..3 {
        assert_eq!(status_when(&mut peer, |status| status.detail.links > 0).unwrap().done_bytes, 0);
    }
    peer.controls().resume();
    status_when(&mut peer, |_| false);
    assert_eq!(peer.wait().unwrap(), Ending::Saved);
    launch.assert_is_the_patch("out");
}

/// It asks for no more blocks, and stays for the key of those that it has.
#[test]
fn a_peer_that_is_leaving_is_not_stalled() {
    let launch = Launch::new(16 * MIB, "");
    std::fs::remove_dir_all(launch.path("pub")).unwrap();
    let origin = format!("--origin localhost:{} --key-interval 30s", launch.port);
    launch.succeed(&format!("publish patch {origin} --out pub --open"));
    let (origin, mut seeder) = (launch.origin(), launch.seed("patch", ""));
    seeder.wait_until(|it| it["links"] == 1).unwrap();
    let mut peer = start(&launch, Limits { down: Some(2_000_000), up: None });
    status_when(&mut peer, |status| status.detail.links == 2).unwrap();
    drop(origin);
    let before = status_when(&mut peer, |status| status.detail.links == 1).unwrap().done_bytes;
    status_when(&mut peer, |status| status.done_bytes > before).unwrap();
    peer.controls().leave();
    let stalls = std::iter::from_fn(|| status_when(&mut peer, |_| true)).map(|it| it.stalled);
    assert_eq!(stalls.take(12).flatten().next(), None);
}

#[test]
fn a_limit_can_be_lifted() {
    // At the first rate this patch would take longer than the test waits.
    let launch = Launch::new(16 * MIB, "--open");
    let _origin = launch.origin();
    let mut peer = start(&launch, Limits { up: None, down: Some(500_000) });
    assert!(status_when(&mut peer, |status| status.done_bytes > 0).unwrap().left_s.is_some());
    assert!(!launch.has("out"));
    peer.controls().set_limits(Limits::default()).unwrap();
    status_when(&mut peer, |_| false);
    assert_eq!(peer.wait().unwrap(), Ending::Saved);
}

#[test]
fn stopping_keeps_the_download_and_cancelling_deletes_it() {
    let launch = Launch::new(MIB, "--open");
    let mut peer = start(&launch, Limits::default());
    status_when(&mut peer, |_| true).unwrap();
    drop(peer);
    assert!(launch.has("out.partial"));

    let peer = start(&launch, Limits::default());
    peer.controls().cancel();
    assert_eq!(peer.wait().unwrap(), Ending::Stopped);
    assert!(!launch.has("out.partial"));
}

#[test]
fn another_publishers_manifest_is_refused() {
    let launch = Launch::new(MIB, "--open");
    let manifest = files::read_manifest(&launch.path("pub/patch.manifest")).unwrap();
    let part = Part::Player { output: launch.path("out"), linger: Duration::ZERO, repair: false };
    let mut options = Options::new(manifest, part, launch.path("state"));
    options.publisher = Some(options.manifest.terms().admission);
    assert!(matches!(Peer::start(options).unwrap().wait(), Err(Error::WrongPublisher { .. })));
    assert!(!launch.has("out.partial"));
}

/// Makes the first sync of the download take longer than a program's end waits for it.
const SLOW_DISK: &str = r#"
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    if (open(getenv("SYNCING"), O_CREAT | O_EXCL, 0600) >= 0) sleep(3);
    return syscall(SYS_fdatasync, file);
}
"#;

#[test]
#[cfg(target_os = "linux")]
fn a_peer_that_is_stopped_during_a_slow_sync_has_let_go_of_its_files() {
    let launch = Launch::new(MIB, "--open");
    let Some(syncing) = std::env::var_os("SYNCING") else {
        launch.write("slow.c", SLOW_DISK);
        let mut compile = std::process::Command::new("cc");
        compile.current_dir(launch.path("")).args(["-shared", "-fPIC", "slow.c", "-o", "slow.so"]);
        assert!(compile.status().unwrap().success());
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again.args(["--exact", std::thread::current().name().unwrap()]);
        again.env("LD_PRELOAD", launch.path("slow.so")).env("SYNCING", launch.path("syncing"));
        let output = again.output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && launch.has("syncing"), "{said}");
    };
    let _origin = launch.origin();
    let mut peer = start(&launch, Limits::default());
    status_when(&mut peer, |_| std::fs::exists(&syncing).unwrap());
    drop(peer);
    assert_eq!(start(&launch, Limits::default()).wait().unwrap(), Ending::Saved);
}

#[test]
fn a_peer_and_an_update_refuse_the_values_that_the_command_refuses() {
    let launch = crate::updates::released("--open");
    let manifest = files::read_manifest(&launch.path(crate::updates::MANIFEST)).unwrap();
    let mistakes: [fn(&mut Options); 4] = [
        |it| it.limits.up = Some(20),
        |it| it.limits.down = Some(0),
        |it| it.goal.least_rate = Some(u64::MAX),
        |it| it.mirrors = vec!["cdn.test/game".into()],
    ];
    for mistake in mistakes {
        let mut options = patchswarm_update::Options::new(manifest.clone(), launch.path("new"));
        mistake(&mut options.peer);
        let peer = Peer::start(options.peer.clone()).unwrap();
        let updater = patchswarm_update::Updater::start(options).unwrap();
        // So that one which takes the value does not wait for an origin.
        [peer.controls(), updater.controls()].into_iter().for_each(Controls::stop);
        assert_eq!(peer.wait().map_err(|it| it.code()), Err(Code::Usage));
        assert_eq!(updater.wait().map_err(|it| it.code()), Err(Code::Usage));
        assert!(!launch.has("new"));
    }
}
