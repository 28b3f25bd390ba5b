//! A server with `--also` forgets nothing, whichever release comes first, and can always restart.

use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;

use patchswarm_coding::Coefficients;
use patchswarm_runtime::{Host, Options, Part, Peer, Report, files};
use patchswarm_trust::{Block, Change, Identity, Proof, Statement, Ticket};

use crate::harness::{Launch, Process, free_port};
use crate::http::Site;
use crate::updates::{self, release};
use crate::withdrawals::withdrawal_of;

fn two_releases() -> Launch {
    let launch = updates::released("--open");
    release(&launch, "v1", "--out pub1 --open --keys pub2 --drop added");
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
    let (manifest, cheat) = (
        patchswarm_runtime::load_manifest(&manifest, None).unwrap(),
        Identity::from_bytes(&[9; 32]),
    );
    let layout = manifest.layout();
    let payload = vec![0; layout.block_len_of(0)].into();
    let (block, header) = Block::sign(&manifest, &cheat, 0, Coefficients::unit(0), payload);
    let admission = files::read_key(&launch.path("pub2/admission.key")).unwrap();
    let header = header
        .with_ticket(Arc::new(Ticket::issue(&manifest, &cheat.id(), &admission).naming(&manifest)));
    let truth =
        launch.read(&format!("{release}/public/objects/{}", manifest.object(0).unwrap().path()));
    let conviction = Proof::build(&manifest, &header, &block.payload, &truth[..layout.file_len(0)]);
    fs::create_dir_all(launch.path("pub2/origin-0.key.state/evidence")).unwrap();
    let name = format!(
        "pub2/origin-0.key.state/evidence/{}",
        crate::evidence::name_of_proof(&cheat, &manifest)
    );
    launch.write(&name, conviction.unwrap().proof().to_bytes());
}

#[test]
fn an_old_release_whose_objects_are_gone_does_not_keep_the_live_one_from_starting() {
    let launch = two_releases();
    fs::create_dir(launch.path("v0")).unwrap();
    launch.write("v0/other", "shared with no other release");
    release(&launch, "v0", "--out pub0 --open --keys pub2 --force");
    fs::remove_dir_all(launch.path("pub0/public/objects")).unwrap();
    let mut origin = updates::origin(&launch, "--also pub0/public");
    if origin.count("ended") == 0 {
        origin.expect("ended");
    }
    update(&launch, "pub2").expect_success();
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
        let id = files::read_manifest(&launch.path("pub1/public/release.manifest")).unwrap().id();
        for folder in ["pub1", "pub1/public"] {
            _ = fs::remove_file(launch.path(&format!("{folder}/{id:.16}.withdrawn")));
        }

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

fn update(launch: &Launch, release: &str) -> Process {
    launch.start(&format!("update {release}/public/release.manifest --install {release}.game"))
}

/// Leaves the withdrawal with the origin alone.
fn withdraw(launch: &Launch, release: &str, origin: &mut Process) {
    launch.succeed(&format!("withdraw {} --reason crashes", as_publisher(release)));
    fs::remove_file(launch.path(&format!("{release}/public/release.manifest.statement"))).unwrap();
    origin.expect("withdrawn");
}

#[test]
fn a_withdrawn_release_stays_so_when_the_default_state_folder_changes() {
    let launch = two_releases();
    let line = "origin pub1/public/release.manifest pub1/public --key pub1/origin-0.key --json";
    let line = format!("{line} --no-http --listen 127.0.0.1:{}", launch.port);
    let mut first = Process::spawn(launch.command(&line));
    first.expect("started");
    withdraw(&launch, "pub1", &mut first);
    drop(first);
    let _origin = origin(&launch, launch.port, &["pub2", "pub1"]);
    update(&launch, "pub1").expect_failure(11, "crashes");
}

#[test]
fn a_withdrawn_release_stays_so_when_its_public_folder_is_moved() {
    let launch = two_releases();
    withdraw(&launch, "pub1", &mut origin(&launch, launch.port, &["pub2", "pub1"]));
    fs::remove_dir_all(launch.path("pub2/origin-0.key.state")).unwrap();
    fs::create_dir(launch.path("old")).unwrap();
    fs::rename(launch.path("pub1/public"), launch.path("old/public")).unwrap();
    let _origin = origin(&launch, launch.port, &["pub2", "old"]);
    update(&launch, "old").expect_failure(11, "crashes");
}

#[test]
fn a_withdrawn_release_needs_no_payloads_to_tell_latecomers() {
    let launch = two_releases();
    withdraw(&launch, "pub1", &mut origin(&launch, launch.port, &["pub2", "pub1"]));
    fs::remove_dir_all(launch.path("pub1/public/objects")).unwrap();
    let _origin = origin(&launch, launch.port, &["pub2", "pub1"]);
    update(&launch, "pub1").expect_failure(11, "crashes");
    update(&launch, "pub2").expect_success();
}

#[test]
fn with_all_releases_withdrawn_an_origin_stays_on_the_port_to_which_it_was_moved() {
    let (launch, port) = (two_releases(), free_port());
    let mut first = origin(&launch, launch.port, &["pub1", "pub2"]);
    withdraw(&launch, "pub1", &mut first);
    launch.succeed(&format!("amend {} --move-origin 0=localhost:{port}", as_publisher("pub2")));
    drop(first);
    withdraw(&launch, "pub2", &mut origin(&launch, port, &["pub1", "pub2"]));
    let line = "origin pub1/public/release.manifest pub1/public --also pub2/public --no-http";
    let line = format!("{line} --key pub2/origin-0.key --json");
    let started = Process::spawn(launch.command(&line)).expect("started");
    assert!(started["listen"].as_str().unwrap().ends_with(&format!(":{port}")), "{started}");
}

#[test]
fn the_port_stays_open_for_a_release_that_starts_after_another_has_ended() {
    let launch = two_releases();
    let path = |release: &str, name: &str| launch.path(&format!("{release}/public/{name}"));
    let manifest = |release| files::read_manifest(&path(release, "release.manifest")).unwrap();
    let host = Host::new(vec![manifest("pub1"), manifest("pub2")]).unwrap();
    let start = |release| {
        let key = Box::new(files::read_key(&launch.path("pub2/origin-0.key")).unwrap());
        let part = Part::Origin { key, path: path(release, "objects"), repair: false };
        let options =
            Options::new(manifest(release), part, launch.path(&format!("{release}.state")));
        let (host, listen) = (Some(host.clone()), Some(([127, 0, 0, 1], launch.port).into()));
        let mut peer = Peer::start(Options { host, listen, ..options }).unwrap();
        while !matches!(peer.next_report().unwrap(), Report::Started { .. }) {}
        peer
    };
    let first = start("pub1");
    first.controls().stop();
    first.wait().unwrap();
    let _second = start("pub2");
    update(&launch, "pub2").expect_success();
}

#[test]
fn a_release_is_served_from_a_folder_of_objects_of_any_name() {
    let launch = two_releases();
    fs::rename(launch.path("pub2/public/objects"), launch.path("patch.bin")).unwrap();
    launch.start("seed pub2/public/release.manifest patch.bin").expect("started");
}

#[test]
fn the_seeders_unit_leaves_an_origin_the_ports_for_its_dashboards() {
    let unit = include_str!("../../../../deploy/patchswarm-seeder@.service");
    let port =
        unit.lines().find_map(|it| it.strip_prefix("Environment=PATCHSWARM_HTTP=127.0.0.1:"));
    assert!(port.unwrap().parse::<u16>().unwrap() <= 7480 - 8);
}

#[test]
fn a_withdrawal_that_a_seeder_of_version_one_kept_still_stands() {
    let launch = two_releases();
    let seed = |options| {
        launch.start(&format!("seed pub1/public/release.manifest pub1/public/objects {options}"))
    };
    let mut origin = origin(&launch, launch.port, &["pub1"]);
    withdraw(&launch, "pub1", &mut origin);
    seed("--state pub1/public/objects.seed-state").expect("withdrawn");
    drop(origin);
    // That version left no notes.
    for folder in ["pub1", "pub1/public"] {
        let paths = fs::read_dir(launch.path(folder)).unwrap().map(|it| it.unwrap().path());
        let notes = paths.filter(|it| it.extension().is_some_and(|it| it == "withdrawn"));
        notes.for_each(|note| fs::remove_file(note).unwrap());
    }
    seed("").expect("withdrawn");
}

#[test]
fn the_first_releases_health_warns_when_another_has_ended() {
    assert_health_warns_of_an_end(&two_releases());
}

#[test]
fn it_does_so_though_the_first_is_withdrawn() {
    let (launch, manifest) = (two_releases(), "pub1/public/release.manifest");
    let file = withdrawal_of(&launch, manifest, "pub2/publisher.key");
    launch.write(&format!("{manifest}.statement"), file);
    assert_health_warns_of_an_end(&launch);
}

fn assert_health_warns_of_an_end(launch: &Launch) {
    let mut origin = Process::spawn(launch.command(&format!(
        "origin pub1/public/release.manifest pub1/public --also pub2/public \
         --key pub2/origin-0.key --json --http 127.0.0.1:0 --listen 127.0.0.1:{}",
        launch.port
    )));
    let first = files::read_manifest(&launch.path("pub1/public/release.manifest")).unwrap().id();
    let mut sites = [(); 2].map(|()| origin.expect("http")).into_iter();
    let site = sites.find(|it| it.to_string().contains(&format!("{first:.16}"))).unwrap();
    let site = Site::at(site["url"].as_str().unwrap());
    for object in files::read_manifest(&launch.path(crate::updates::MANIFEST)).unwrap().objects() {
        let name = format!("pub2/public/objects/{}", object.path());
        let edited = Vec::from_iter(launch.read(&name).iter().map(|byte| !byte));
        File::options().write(true).open(launch.path(&name)).unwrap().write_all(&edited).unwrap();
    }
    // Damage alone would be repaired.
    fs::rename(launch.path("pub2/public/objects"), launch.path("away")).unwrap();
    let _player = update(launch, "pub2");
    site.wait_until(|site| {
        String::from_utf8_lossy(&site.request("GET", "/health").1).contains("release_ended")
    });
}

#[test]
fn a_withdrawal_that_a_seeder_of_version_one_kept_for_another_release_still_stands() {
    let launch = two_releases();
    let manifest = "pub1/public/release.manifest";
    let id = files::read_manifest(&launch.path(manifest)).unwrap().id();
    let state = format!("pub2/public/objects.seed-state/also/{id:.16}");
    fs::create_dir_all(launch.path(&state)).unwrap();
    let file = withdrawal_of(&launch, manifest, "pub2/publisher.key");
    launch.write(&format!("{state}/{id}.statement"), file);
    let line = "seed pub2/public/release.manifest pub2/public/objects --also pub1/public";
    launch.start(line).expect("withdrawn");
}

#[test]
fn a_running_origin_finds_a_withdrawal_where_the_link_to_another_releases_manifest_leads() {
    let launch = two_releases();
    fs::rename(launch.path("pub2/public/release.manifest"), launch.path("stored")).unwrap();
    std::os::unix::fs::symlink("../../stored", launch.path("pub2/public/release.manifest"))
        .unwrap();
    let mut origin = origin(&launch, launch.port, &["pub1", "pub2"]);
    launch.write("stored.statement", withdrawal_of(&launch, "stored", "pub2/publisher.key"));
    origin.expect("withdrawn");
}

#[test]
#[cfg(target_os = "linux")]
fn a_bad_sector_under_a_statement_or_a_hint_stops_no_start_and_undoes_no_withdrawal() {
    const BAD_SECTOR: &str = r#"
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        ssize_t read(int file, void *to, size_t len) {
            char link[32], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            ssize_t end = readlink(link, path, sizeof path - 1) - strlen("NAME");
            if (end < 0 || strcmp(path + end, "NAME")) return syscall(SYS_read, file, to, len);
            return errno = EIO, -1;
        }"#;
    let launch = two_releases();
    let mut first = origin(&launch, launch.port, &["pub1", "pub2"]);
    launch.succeed(&format!("withdraw {} --reason crashes", as_publisher("pub1")));
    fs::remove_file(launch.path("pub1/public/release.manifest.statement")).unwrap();
    first.terminate().end();
    let id = files::read_manifest(&launch.path("pub1/public/release.manifest")).unwrap().id();
    for folder in ["pub1", "pub1/public"] {
        _ = fs::remove_file(launch.path(&format!("{folder}/{id:.16}.withdrawn")));
    }

    for name in [&format!("{id}.statement"), ".statement-spare", "resume.json"] {
        let line = "origin pub1/public/release.manifest pub1/public --also pub2/public --no-http";
        let mut command =
            launch.command(&format!("{line} --key pub2/origin-0.key --json --listen 127.0.0.1:0"));
        launch.preload(&mut command, &BAD_SECTOR.replace("NAME", name));
        Process::spawn(command).expect("withdrawn");
    }

    // The twin has a sound amendment, and a withdrawal with a flipped bit.
    let manifest = files::read_manifest(&launch.path("pub1/public/release.manifest")).unwrap();
    let publisher = files::read_key(&launch.path("pub2/publisher.key")).unwrap();
    let origins = vec![manifest.terms().origins[0].address.clone()];
    let servers = Change::Servers { serial: 1, origins, mirrors: Vec::new() };
    let mut both = [Change::withdrawal(id, "crashes"), servers]
        .map(|change| Statement::issue(&manifest, &publisher, change));
    both[0].signature.0[0] ^= 1;
    fs::create_dir(launch.path("state")).unwrap();
    for kind in ["statement", "statement-spare"] {
        launch.write(&format!("state/{id}.{kind}"), Statement::to_file(&both));
    }
    launch.write("manifest", manifest.to_bytes());
    launch.copy("pub1/public/objects", "payloads");
    let mut command =
        launch.command("seed manifest payloads --state state --json --listen 127.0.0.1:0");
    launch.preload(&mut command, &BAD_SECTOR.replace("NAME", ".statement-spare"));
    let mut seeder = Process::spawn(command);
    assert!(seeder.wait_until(|event| event["event"] == "started").is_none());
    seeder.expect_failure(1, "statement-spare");
}

#[test]
fn a_withdrawal_counts_in_a_folder_whose_release_is_also_the_first() {
    for is_there_at_the_start in [true, false] {
        let launch = two_releases();
        let manifest = "pub1/public/release.manifest";
        launch.write("first", launch.read(manifest));
        launch.copy("pub1/public/objects", "payloads");
        let withdraw = || {
            let withdrawal = withdrawal_of(&launch, manifest, "pub2/publisher.key");
            launch.write(&format!("{manifest}.statement"), withdrawal);
        };
        is_there_at_the_start.then(withdraw);
        let mut seeder = launch.start("seed first payloads --also pub1/public");
        if !is_there_at_the_start {
            seeder.expect("started");
            withdraw();
        }
        seeder.expect("withdrawn");
    }
}

#[test]
fn a_seeder_of_open_releases_that_has_lost_its_identity_becomes_a_new_peer() {
    let launch = two_releases();
    fs::create_dir(launch.path("state")).unwrap();
    launch.write("state/identity.key", "damaged");
    let line = "seed pub1/public/release.manifest pub1/public --also pub2/public --state state";
    launch.start(line).expect("started");
}
