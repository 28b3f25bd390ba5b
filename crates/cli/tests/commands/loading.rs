//! What a manifest brings along once it is loaded.

use std::io::Write;
use std::time::Duration;

use patchswarm_runtime::{Code, files};
use patchswarm_update::{Options, Updater, load_manifest};

use crate::channels::{
    add_release, assert_gives, mirrored_studio, origin, studio, update, withdraw,
};
use crate::harness::Launch;
use crate::updates::assert_holds;
use crate::uploads::site;
use crate::web::{reply, scripted};

const FIRST: &str = "r1/public/release.manifest";

/// A launcher's options for a release that is fetched, and whose URL redirects. No origin is left running.
fn behind_a_redirect(launch: &Launch) -> Options {
    let target = format!("{}/{FIRST}", site(launch));
    let front = scripted(move |path, caller| match path.split('?').next() {
        Some("/latest") => {
            write!(caller, "HTTP/1.1 302 \r\nLocation: {target}\r\nConnection: close\r\n\r\n").ok();
        }
        _ => reply(caller, 404, b""),
    });
    let (url, _origin) = (format!("{front}/latest"), origin(launch, "r1/public", ""));
    update(launch, &url, "--fetch-only").expect_success();
    let key = Some(files::read_manifest(&launch.path(FIRST)).unwrap().publisher());
    let manifest = load_manifest(url.as_ref(), key, &launch.path("game")).unwrap();
    let mut options = Options::new(manifest, launch.path("game"));
    (options.peer.publisher, options.peer.location) = (key, Some(url.into()));
    options.peer.listen = "127.0.0.1:0".parse().ok();
    Options { ask_for: Duration::from_secs(30), ..options }
}

#[test]
fn a_rust_launcher_installs_from_behind_a_redirect() {
    let launch = studio("--open");
    let options = behind_a_redirect(&launch);
    let _origin = origin(&launch, "r1/public", "");
    Updater::start(options).unwrap().wait().unwrap();
    assert_holds(&launch, "game", "v1");
}

#[test]
fn every_url_needs_a_pin_or_a_trusted_source_and_an_installs_pin_counts() {
    let (launch, site) = mirrored_studio();
    let url = format!("{site}/{FIRST}");
    for url in [&url, &url.replace("http:", "https:")] {
        for line in ["update", "status", "verify"].map(|it| format!("{it} {url} --install game")) {
            launch.fail(&line, 3, "--trust-source");
        }
        launch.fail(&format!("get {url} --output objects"), 3, "--trust-source");
        launch.fail(&format!("evidence verify {url} proof"), 3, "--trust-source");
    }
    let by_url = |options| launch.start(&format!("update {url} --install game {options}"));
    by_url("--unconfirmed --trust-source").expect_success();
    by_url("").expect_failure(3, "--trust-source");
    assert_gives(&launch, &url, "v1");
    by_url("").expect_success();

    add_release(&launch, 4, "--open");
    launch.copy("r4/public/release.manifest", FIRST);
    by_url("--unconfirmed --trust-source").expect_failure(3, "is pinned");
}

#[test]
fn a_rust_launcher_finds_a_later_withdrawal_behind_a_redirect() {
    let launch = studio("--open");
    let options = behind_a_redirect(&launch);
    withdraw(&launch, 1);
    let ended = Updater::start(options).unwrap().wait();
    assert_eq!(ended.map_err(|it| it.code()), Err(Code::Withdrawn));
}

#[test]
fn verify_tells_of_a_withdrawal_that_only_the_install_has_kept() {
    let (launch, _) = mirrored_studio();
    launch.copy(FIRST, "copy.manifest");
    assert_gives(&launch, FIRST, "v1");
    withdraw(&launch, 1);
    update(&launch, FIRST, "").expect_failure(11, "withdrawn");
    let said = launch.succeed("verify copy.manifest --install game");
    assert!(said.contains("has withdrawn"), "{said}");
}
