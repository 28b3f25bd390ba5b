//! A withdrawal reaches those who were away when it was made, or who look in another place.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use patchswarm_runtime::files;
use patchswarm_trust::{Change, Statement};

use crate::harness::{Launch, MIB, free_port};
use crate::http::Site;
use crate::statements::{
    AS_PUBLISHER, NOT_ALL_TOLD, STATEMENT, announce, origin_at, withdraw_through,
};
use crate::updates::{self, MANIFEST};
use crate::web::{reply, scripted};
use crate::withdrawals::{kept_by_origin, withdrawal, withdrawal_of};

fn redirect(caller: &mut TcpStream, path: &str) {
    write!(caller, "HTTP/1.1 302 \r\nLocation: {path}\r\nConnection: close\r\n\r\n").ok();
}

/// The files are in place already, and one is left to delete.
#[test]
fn an_update_that_needs_no_download_hears_of_it_from_a_seeder() {
    let launch = updates::released("--open");
    fs::copy(launch.path("v2/data/pak"), launch.path("game/data/pak")).unwrap();
    launch.write("game/added", "added");
    let seed = format!("seed {MANIFEST} pub2/public --state seeder.state");
    let mut seeder = launch.start(&seed);
    let contact = seeder.contact();
    let withdraw = format!("withdraw {MANIFEST} --publisher-key pub2/publisher.key {contact}");
    launch.fail(&withdraw, 7, NOT_ALL_TOLD);
    fs::remove_file(launch.path(&format!("{MANIFEST}.statement"))).unwrap();

    let mut update = launch.start(&format!("update {MANIFEST} --install game {contact}"));
    update.expect_failure(11, "withdrawn");
    assert!(launch.has("game/dropped"));
}

#[test]
fn it_is_found_beside_the_manifest_to_which_a_url_or_a_link_leads() {
    let launch = Launch::new(MIB, "--open");
    let (manifest, statement) = (launch.read("pub/patch.manifest"), withdrawal(&launch));
    launch.write(STATEMENT, &statement);
    let pin = patchswarm_trust::Manifest::from_bytes(&manifest).unwrap().publisher();
    let url = scripted(move |path, caller| match path {
        "/latest" => redirect(caller, "/2/manifest"),
        "/2/manifest" => reply(caller, 200, &manifest),
        "/2/manifest.statement" => reply(caller, 200, &statement),
        _ => reply(caller, 404, b""),
    });
    symlink("pub/patch.manifest", launch.path("latest")).unwrap();

    let places = [format!("{url}/latest"), format!("{url}/2/manifest#1.2"), "latest".into()];
    for (index, place) in places.iter().enumerate() {
        let line = format!("get {place} --publisher {pin} --output patch --state {index}.state");
        launch.start(&line).expect_failure(11, "crashes");
    }
}

/// Serves `pub/`, and gives the options with which a player is redirected to its manifest there.
fn manifest_on_the_web(launch: &Launch) -> String {
    let folder = launch.path("pub");
    let url = scripted(move |path, caller| match fs::read(folder.join(&path[1..])) {
        _ if path == "/latest" => redirect(caller, "/patch.manifest"),
        Ok(bytes) => reply(caller, 200, &bytes),
        Err(_) => reply(caller, 404, b""),
    });
    let manifest = patchswarm_trust::Manifest::from_bytes(&launch.read("pub/patch.manifest"));
    format!("{url}/latest --publisher {}", manifest.unwrap().publisher())
}

#[test]
fn a_running_player_that_is_cut_off_looks_beside_its_manifests_url() {
    for name in ["latest", "patch.manifest"] {
        let launch = Launch::new(MIB, "--open");
        let manifest = manifest_on_the_web(&launch).replace("latest", name);
        let mut player = launch.start(&format!("get {manifest} --output out"));
        player.expect("started");
        launch.write(STATEMENT, withdrawal(&launch));
        player.expect_failure(11, "crashes");
    }
}

#[test]
fn a_running_origin_finds_one_that_is_put_beside_its_manifest() {
    for is_on_the_web in [false, true] {
        let launch = Launch::new(MIB, "--open");
        let manifest =
            if is_on_the_web { manifest_on_the_web(&launch) } else { "pub/patch.manifest".into() };
        let mut origin =
            launch.start(&format!("origin {manifest} patch --key pub/origin-0.key --no-http"));
        origin.expect("started");
        launch.write(STATEMENT, withdrawal(&launch));
        origin.expect("withdrawn");
    }
}

#[test]
fn one_that_was_cut_short_is_not_taken_for_none() {
    let launch = Launch::new(MIB, "--open");
    for manifest in ["pub/patch.manifest".into(), manifest_on_the_web(&launch)] {
        for len in [10, 60] {
            launch.write(STATEMENT, &withdrawal(&launch)[..len]);
            let mut player = launch.start(&format!("get {manifest} --output patch"));
            player.expect_failure(3, "not a whole patchswarm statement");
        }
    }
}

#[test]
fn nor_is_one_whose_upload_left_nothing() {
    let launch = Launch::new(MIB, "--open");
    for upload in [&[][..], &[0; 100]] {
        launch.write(STATEMENT, upload);
        let line = format!("get {} --output patch", manifest_on_the_web(&launch));
        launch.start(&line).expect_failure(3, "not a whole patchswarm statement");
    }
}

#[test]
fn a_site_that_sends_nothing_for_any_file_that_it_lacks_stops_nobody() {
    let launch = Launch::new(MIB, "--open");
    let manifest = launch.read("pub/patch.manifest");
    let pin = patchswarm_trust::Manifest::from_bytes(&manifest).unwrap().publisher();
    let url = scripted(move |path, caller| {
        reply(caller, 200, if path == "/manifest" { &manifest } else { &[] });
    });
    launch.start(&format!("get {url}/manifest --publisher {pin} --output patch")).expect_success();
}

/// The option for a mirror of the patch, on which the statement's upload has left these bytes.
fn mirror_with(launch: &Launch, upload: &[u8]) -> String {
    let (patch, upload) = (launch.bytes.clone(), upload.to_vec());
    let url = scripted(move |path, caller| match path {
        "/patch" => reply(caller, 200, &patch),
        "/patch.statement" => reply(caller, 200, &upload),
        _ => reply(caller, 404, b""),
    });
    format!("--mirror {url}/patch")
}

#[test]
fn one_that_was_cut_short_on_a_mirror_stops_a_player_that_reaches_no_peer_and_no_other() {
    let launch = Launch::new(1000, "--open");
    let uploads = [&withdrawal(&launch)[..60], &[]].map(|upload| mirror_with(&launch, upload));
    let players = [launch.get("cut", &uploads[0]), launch.get("empty", &uploads[1])];
    for mut player in players {
        player.expect_failure(3, "not a whole patchswarm statement");
    }
    assert!(!launch.has("cut") && !launch.has("empty"));

    let _origin = launch.origin();
    launch.get("cut", &uploads[0]).expect_success();
}

#[test]
fn a_last_look_does_not_take_one_that_was_cut_short_for_none() {
    let launch = updates::released("--open");
    let upload = withdrawal_of(&launch, MANIFEST, "pub2/publisher.key");
    let url = scripted(move |_, caller| reply(caller, 200, &upload[..60]));
    let line = format!("update {MANIFEST} --install v2 --mirror {url}");
    assert_eq!(crate::only_a_yes::waits(launch.start(&format!("{line} --ask-for 1s"))), "damaged");
}

#[test]
fn a_file_named_public_beside_the_key_stops_no_withdrawal() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    launch.write("pub/public", "a key");
    announce(&launch, "withdraw", "--reason crashes");
}

#[test]
fn a_file_that_cannot_be_written_stops_no_withdrawal() {
    let launch = Launch::new(MIB, "--open");
    fs::create_dir_all(launch.path(&format!("{STATEMENT}.new/in-the-way"))).unwrap();
    let withdraw = format!("withdraw {AS_PUBLISHER} --reason crashes");
    let mut origin = launch.origin();
    launch.fail(&withdraw, 1, STATEMENT);
    origin.expect("withdrawn");
    drop(origin);
    launch.fail(&withdraw, 1, STATEMENT);
}

#[test]
fn a_damaged_amendment_stops_no_withdrawal() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    launch.write(STATEMENT, "patchswarm statement 1\ncut short");
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    origin.expect("withdrawn");
}

#[test]
fn rot_in_the_state_folder_does_not_undo_it() {
    let launch = Launch::new(MIB, "--open");
    let origin = launch.origin();
    announce(&launch, "withdraw", "--reason crashes");
    drop(origin);
    let mut kept = launch.read(&kept_by_origin(&launch));
    kept[60] ^= 1;
    launch.write(&kept_by_origin(&launch), kept);
    let _origin = launch.origin();
    launch.get("out", "").expect_failure(11, "crashes");
}

#[test]
fn one_that_was_made_by_url_is_not_overwritten_by_an_amendment_by_path() {
    let launch = Launch::new(MIB, "--open");
    let url = manifest_on_the_web(&launch);
    let url = url.split(' ').next().unwrap();
    launch.fail(
        &format!("withdraw {url} --publisher-key pub/publisher.key"),
        7,
        "no peer answered",
    );
    let amend = format!("amend {AS_PUBLISHER} --origins-down --add-mirror http://localhost:1");
    launch.fail(&amend, 11, "withdrawn");
}

#[test]
fn a_seeder_that_missed_a_move_tells_the_origin_at_its_new_address() {
    let (launch, port) = (Launch::new(MIB, "--open"), free_port());
    launch.write("manifest", launch.read("pub/patch.manifest"));
    fs::create_dir(launch.path("seeders")).unwrap();
    launch.write("seeders/patch", &launch.bytes);
    let mut seeder = launch.start("seed manifest seeders/patch");
    let contact = seeder.contact();
    let moved = format!("--origins-down --move-origin 0=localhost:{port}");
    launch.fail(&format!("amend {AS_PUBLISHER} {moved}"), 7, "has not heard yet");
    withdraw_through(&launch, &contact);
    origin_at(&launch, 0, port).expect("withdrawn");
}

/// The first mirror's statement names a second, and only that has the withdrawal.
#[test]
fn a_last_look_follows_the_mirrors_that_it_hears_of() {
    let launch = updates::released("--open");
    let manifest = files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let publisher = files::read_key(&launch.path("pub2/publisher.key")).unwrap();
    let mirror_with = |change| {
        let file = Statement::to_file([&Statement::issue(&manifest, &publisher, change)]);
        scripted(move |_, caller| reply(caller, 200, &file))
    };
    let mirrors = vec![mirror_with(Change::Withdrawal { reason: "crashes".into() })];
    let origins = vec![manifest.terms().origins[0].address.clone()];
    let first = mirror_with(Change::Servers { serial: 1, origins, mirrors });
    let line = format!("update {MANIFEST} --install v2 --mirror {first}");
    launch.start(&line).expect_failure(11, "crashes");
}

#[test]
fn a_withdrawn_origin_counts_no_neighbours() {
    let launch = Launch::new(MIB, "--open");
    let mut origin = launch.origin();
    let site = Site::of(&mut origin);
    let _seeder = launch.seed("patch", "");
    site.wait_until(|site| site.metric("links") == Some(1.0));
    announce(&launch, "withdraw", "--reason crashes");
    site.wait_until(|site| site.metric("links") == Some(0.0));
    assert_eq!(site.metric("swarm_seeders"), None);
}

#[test]
fn a_seeder_tells_each_origin_that_comes_back_with_an_empty_state_folder() {
    let launch = Launch::new(MIB, "--open");
    let mut seeder = launch.seed("patch", "");
    withdraw_through(&launch, &seeder.contact());
    for _ in 0..2 {
        let mut origin = launch.origin();
        origin.expect("withdrawn");
        launch.get("out", "").expect_failure(11, "crashes");
        drop(origin);
        for state in ["pub/origin-0.key.state", "out.state"] {
            fs::remove_dir_all(launch.path(state)).unwrap();
        }
    }
}

#[test]
fn a_running_player_that_reaches_nobody_finds_it_beside_a_manifest_that_is_a_file() {
    let launch = Launch::new(MIB, "--open");
    let mut player = launch.get("out", "");
    player.expect("started");
    launch.write(STATEMENT, withdrawal(&launch));
    player.expect_failure(11, "crashes");
}

/// A link to itself stops root too.
#[test]
fn withdraw_leaves_a_statement_that_it_cannot_read_where_it_is() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    fs::copy(launch.path("pub/patch.manifest"), launch.path("other.manifest")).unwrap();
    symlink("patch.manifest.statement", launch.path(STATEMENT)).unwrap();
    launch.succeed("withdraw other.manifest --publisher-key pub/publisher.key");
    assert!(launch.path(STATEMENT).is_symlink());
}
