//! A server with `--also` forgets nothing, whichever release comes first, and can always restart.

use std::fs;
use std::sync::Arc;

use patchswarm_coding::Coefficients;
use patchswarm_runtime::files;
use patchswarm_trust::{Block, Identity, Proof, Ticket};

use crate::harness::{Launch, Process, free_port};
use crate::updates::{self, release};

fn two_releases() -> Launch {
    let launch = updates::released("--open");
    release(&launch, "v1", "--out pub1 --open --keys pub2");
    launch
}

/// Serves these releases from one state folder, and returns once all have started.
fn origin(launch: &Launch, port: u16, releases: &[&str]) -> Process {
    let (first, others) = releases.split_first().unwrap();
    let also: String = others.iter().map(|other| format!(" --also {other}/public")).collect();
    let line = format!(
        "origin {first}/public/release.manifest {first}/public{also} --key pub2/origin-0.key \
         --json --no-http --listen 127.0.0.1:{port}"
    );
    let mut origin = Process::spawn(launch.command(&line));
    releases.iter().for_each(|_| _ = origin.expect("started"));
    origin
}

fn as_publisher(release: &str) -> String {
    format!("{release}/public/release.manifest --publisher-key pub2/publisher.key")
}

/// Puts a proof against a new key into the origin's state folder.
fn convict_somebody_in(launch: &Launch, release: &str) {
    let manifest = launch.path(&format!("{release}/public/release.manifest"));
    let (manifest, cheat) =
        (files::read_manifest(&manifest).unwrap(), Identity::from_bytes(&[9; 32]));
    let layout = manifest.layout();
    let payload = vec![0; layout.block_len()].into();
    let (block, header) = Block::sign(&manifest, &cheat, 0, Coefficients::unit(0), payload);
    let admission = files::read_key(&launch.path("pub2/admission.key")).unwrap();
    let header = header.with_ticket(Arc::new(Ticket::issue(&manifest, &cheat.id(), &admission)));
    let truth = launch.read(&format!("{release}/public/release.payloads"));
    let conviction = Proof::build(&manifest, &header, &block.payload, &truth[..layout.file_len(0)]);
    fs::create_dir_all(launch.path("pub2/origin-0.key.state/evidence")).unwrap();
    let name =
        format!("pub2/origin-0.key.state/evidence/{}.{:.16}.proof", cheat.id(), manifest.id());
    launch.write(&name, conviction.unwrap().proof().to_bytes());
}

#[test]
fn a_withdrawn_release_stays_so_in_any_place() {
    for (before, after) in
        [(["pub1", "pub2"], ["pub2", "pub1"]), (["pub2", "pub1"], ["pub1", "pub2"])]
    {
        let launch = two_releases();
        let first = origin(&launch, launch.port, &before);
        launch.succeed(&format!("withdraw {} --reason crashes", as_publisher("pub1")));
        fs::remove_file(launch.path("pub1/public/release.manifest.statement")).unwrap();
        drop(first);

        let _origin = origin(&launch, launch.port, &after);
        let update = |name: &str| {
            launch.start(&format!("update {name}/public/release.manifest --install {name}.game"))
        };
        update("pub1").expect_failure(11, "crashes");
        update("pub2").expect_success();
    }
}

#[test]
fn a_releases_culprits_follow_it_from_place_to_place() {
    let launch = two_releases();
    convict_somebody_in(&launch, "pub1");
    for releases in
        [&["pub1"][..], &["pub2", "pub1"], &["pub1", "pub2"], &["pub2", "pub1"], &["pub1"]]
    {
        let mut origin = origin(&launch, launch.port, releases);
        let expelled =
            (0..3 * releases.len()).map(|_| origin.expect("progress")["expelled"].as_u64());
        assert_eq!(expelled.max(), Some(Some(1)), "{releases:?}");
    }
}

#[test]
fn it_restarts_after_each_release_is_amended() {
    let (launch, port) = (two_releases(), free_port());
    for release in ["pub1", "pub2"] {
        let _origin = origin(&launch, launch.port, &["pub2", "pub1"]);
        launch
            .succeed(&format!("amend {} --move-origin 0=localhost:{port}", as_publisher(release)));
    }
    let _origin = origin(&launch, port, &["pub2", "pub1"]);
    launch.start("update pub1/public/release.manifest --install one").expect_success();
}
