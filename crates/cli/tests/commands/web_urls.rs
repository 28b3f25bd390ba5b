//! URLs as studios give them, and manifests from servers that fail for a moment.

use std::fs;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::harness::Launch;
use crate::updates::{self, release};
use crate::web::{reply, scripted};

fn get_by_url(launch: &Launch, url: &str) -> String {
    let manifest = patchswarm_trust::Manifest::from_bytes(&launch.read("pub/patch.manifest"));
    format!("get {url} --output out --publisher {}", manifest.unwrap().publisher())
}

#[test]
fn a_release_comes_from_a_folder_whose_url_has_a_token() {
    let launch = updates::released("--open");
    let root = launch.path("");
    let url = scripted(move |path, caller| {
        match path.strip_suffix("?token=a/b").map(|path| fs::read(root.join(&path[1..]))) {
            Some(Ok(file)) => reply(caller, 200, &file),
            Some(Err(_)) => reply(caller, 404, b""),
            None => reply(caller, 403, b""),
        }
    });
    fs::create_dir(launch.path("small")).unwrap();
    launch.write("small/game", "the game");
    release(&launch, "small", &format!("--open --out r --mirror {url}/r/public/?token=a/b"));
    launch.start("update r/public/release.manifest --install fresh --unconfirmed").expect_success();
    assert_eq!(launch.read("fresh/game"), b"the game");
}

#[test]
fn a_mirror_that_can_never_work_is_refused_before_anything_is_signed() {
    let launch = Launch::new(1, "--open");
    for command in [
        "publish patch --origin a:1 --out new --mirror",
        "release pub --origin a:1 --out new --mirror",
        "amend pub/patch.manifest --publisher-key pub/publisher.key --add-mirror",
    ] {
        for (url, reason) in [("http://a:99999/b", "port"), ("http://a/release.manifest", "names")]
        {
            launch.fail(&format!("{command} {url}"), 2, reason);
        }
    }
    assert!(!launch.has("new") && !launch.has("pub/patch.manifest.statement"));
}

#[test]
fn a_manifest_comes_after_a_503_a_portal_and_a_lost_connection() {
    let (launch, requests) = (Launch::new(100, "--open"), AtomicU32::new(0));
    let manifest = launch.read("pub/patch.manifest");
    let url = scripted(move |path, caller| match path {
        "/manifest" => match requests.fetch_add(1, Relaxed) {
            0 => reply(caller, 503, b""),
            1 => reply(caller, 200, b"<html>Sign in"),
            2 => {}
            _ => reply(caller, 200, &manifest),
        },
        _ => reply(caller, 404, b""),
    });
    let _origin = launch.origin();
    launch.start(&get_by_url(&launch, &format!("{url}/manifest"))).expect_success();
}

#[test]
fn a_portals_page_is_a_fault_of_the_network_and_a_damaged_manifest_is_not() {
    let launch = Launch::new(100, "--open");
    let mut damaged = launch.read("pub/patch.manifest");
    *damaged.last_mut().unwrap() ^= 1;
    let url = scripted(move |path, caller| match path {
        "/damaged" => reply(caller, 200, &damaged),
        _ => reply(caller, 200, b"<!doctype html><title>Hotel Wi-Fi</title>"),
    });
    launch.start(&get_by_url(&launch, &format!("{url}/manifest"))).expect_failure(7, "sign in");
    launch.start(&get_by_url(&launch, &format!("{url}/damaged"))).expect_failure(3, "manifest");
}
