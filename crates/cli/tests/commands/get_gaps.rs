//! `get` does not give up too soon.

use std::fs;

use crate::harness::{Launch, MIB, SLOWLY};
use crate::updates::{self, MANIFEST};

#[test]
fn a_download_of_a_folder_outlasts_a_short_unmount() {
    let launch = Launch::new(16 * MIB, "");
    fs::remove_file(launch.path("patch")).unwrap();
    fs::remove_dir_all(launch.path("pub")).unwrap();
    fs::create_dir(launch.path("patch")).unwrap();
    // So many files that each generation has to open some.
    for (index, bytes) in launch.bytes.chunks(40_000).enumerate() {
        launch.write(&format!("patch/{index}"), bytes);
    }
    launch.publish("patch", "pub", "--open");
    let _origin = launch.origin();
    let mut player = launch.get("volume/out", &format!("--state state {SLOWLY}"));
    player.expect_verified(1);

    // An unmount leaves an empty folder.
    let (volume, away) = (launch.path("volume"), launch.path("away"));
    fs::rename(&volume, &away).unwrap();
    fs::create_dir(&volume).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    fs::rename(&away, &volume).unwrap();

    let (code, said) = player.end();
    assert_eq!(code, Some(0), "{said}");
}

#[test]
fn get_copies_a_releases_objects_for_a_seeder() {
    let launch = updates::released("--open");
    let _origin = updates::origin(&launch, "");
    fs::create_dir(launch.path("empty")).unwrap();
    for output in ["empty", "new", "new"] {
        launch.succeed(&format!("get {MANIFEST} --output {output}"));
        assert_ne!(fs::read_dir(launch.path(output)).unwrap().count(), 0);
    }
    launch.start(&format!("seed {MANIFEST} new")).expect("started");
}

#[test]
fn a_saved_get_that_holds_a_proof_needs_no_port() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let get = "get pub/patch.manifest --output copy --state state";
    launch.succeed(get);
    let cheat = patchswarm_trust::Identity::generate(&mut rand::rng());
    crate::evidence::keep_proof(&launch, &cheat, "state");
    let taken = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    launch.succeed(&format!("{get} --listen {}", taken.local_addr().unwrap()));
}

#[test]
fn an_early_cancel_deletes_each_folder_that_one_state_folder_has_begun() {
    let launch = Launch::new(1, "--open");
    for name in ["a", "b"] {
        fs::create_dir(launch.path(name)).unwrap();
        launch.write(&format!("{name}/{name}.pak"), name);
        launch.publish(name, &format!("{name}-pub"), "--open");
        let line = format!("get {name}-pub/patch.manifest --output {name}-out --state state");
        let mut player = launch.start(&line);
        player.expect("started");
        player.terminate().end();
    }
    for output in ["a-out", "b-out"] {
        assert!(launch.has(&format!("{output}.partial")));
        let said = patchswarm_runtime::cancel_download(&launch.path(output), &launch.path("state"));
        assert!(!launch.has(&format!("{output}.partial")), "{said}");
    }
}
