//! Secret keys are neither published nor overwritten.

use std::fs;

use patchswarm_runtime::files::Lock;

use crate::folders::tree;
use crate::harness::{Launch, Process};

fn with_a_build() -> Launch {
    let launch = Launch::new(1, "");
    fs::create_dir_all(launch.path("build/keys")).unwrap();
    launch.write("build/game", "game");
    launch
}

#[test]
fn a_build_that_holds_a_secret_key_is_not_published() {
    let launch = with_a_build();
    launch.write("build/keys/any name", launch.read("pub/publisher.key"));
    for command in ["publish", "release"] {
        launch.fail(&format!("{command} build --origin a:1 --out new"), 2, "is a secret key");
        assert!(!launch.has("new"));
    }
}

#[test]
fn two_commands_do_not_write_their_keys_to_one_folder() {
    let launch = with_a_build();
    fs::create_dir(launch.path("new")).unwrap();
    let _first = Lock::on_folder(&launch.path("new")).unwrap().unwrap();
    for command in ["publish", "release"] {
        launch.fail(&format!("{command} build --origin a:1 --out new"), 6, "another patchswarm");
        assert!(tree(&launch.path("new")).is_empty());
    }
}

#[test]
fn a_seeder_keeps_its_key_out_of_the_public_folder() {
    let launch = with_a_build();
    launch.succeed("release build --origin 127.0.0.1:1 --out new --open");
    let public = tree(&launch.path("new/public"));
    for path in [".", "objects", "../public/objects"] {
        let line = format!("seed release.manifest {path} --json --listen 127.0.0.1:0");
        let mut command = launch.command(&line);
        command.current_dir(launch.path("new/public"));
        Process::spawn(command).expect("started");
        assert!(tree(&launch.path("new/public")) == public, "{path}");
    }
    assert!(launch.has("new/public.seed-state/identity.key"));
}

#[test]
fn it_does_so_though_the_manifest_lies_elsewhere() {
    let launch = with_a_build();
    launch.succeed("release build --origin 127.0.0.1:1 --out new --open");
    std::fs::rename(launch.path("new/public/release.manifest"), launch.path("manifest")).unwrap();
    let public = tree(&launch.path("new/public"));
    launch.start("seed manifest new/public/objects").expect("started");
    assert!(tree(&launch.path("new/public")) == public);
}

#[test]
fn a_missing_key_or_ticket_is_a_fault_of_credentials() {
    let launch = Launch::new(1, "");
    launch.fail("origin pub/patch.manifest patch --key absent", 4, "no key or ticket");
    launch.get("out", "--ticket absent").expect_failure(4, "no key or ticket");
}

#[test]
fn a_statement_is_announced_without_a_mirrors_password() {
    let launch = Launch::new(1000, "--open --mirror http://me:hunter2@127.0.0.1:1/patch");
    let _origin = launch.origin();
    let said = launch.succeed("withdraw pub/patch.manifest --publisher-key pub/publisher.key");
    assert!(said.contains("to upload") && !said.contains("hunter2"), "{said}");
}

#[test]
fn keys_do_not_get_into_the_patch_by_way_of_a_folder_that_does_not_exist() {
    let launch = with_a_build();
    launch.fail("publish build --origin a:1 --out new/../build/keys", 2, "inside the patch");
}

#[test]
fn nor_by_way_of_a_link_through_such_a_folder() {
    let launch = with_a_build();
    std::os::unix::fs::symlink("new/../build", launch.path("late")).unwrap();
    launch.fail("publish build --origin a:1 --out new/../late/keys", 2, "inside the patch");
}

#[test]
fn nor_by_way_of_more_such_links_than_are_followed() {
    let launch = with_a_build();
    let link = |target: String, name: u32| {
        std::os::unix::fs::symlink(target, launch.path(&format!("link{name}"))).unwrap();
    };
    link("new/../build".into(), 0);
    (1..10).for_each(|name| link(format!("link{}", name - 1), name));
    launch.fail("publish build --origin a:1 --out new/../link9/out", 2, "too many links");
    assert!(!launch.has("build/out"));
}

#[test]
fn a_secret_that_is_given_for_its_path_is_never_printed() {
    let launch = with_a_build();
    let key = String::from_utf8(launch.read("pub/publisher.key")).unwrap();
    let digits = key.split(':').nth(1).unwrap().trim();
    for (variable, value, line, code) in [
        ("PATCHSWARM_PUBLISHER_KEY", key.trim(), "push build --to live --version 1", 2),
        ("PATCHSWARM_PUBLISHER_KEY", key.trim(), "push build --to live --version 1 --json", 2),
        ("PATCHSWARM_PUBLISHER_KEY", key.trim(), "help push", 0),
        ("PATCHSWARM_PERCENT", key.trim(), "push build --to live --version 1", 2),
        ("PATCHSWARM_EXCLUDE", key.trim(), "push --help", 0),
        ("PATCHSWARM_OPERATOR_TOKEN", digits, "launch", 2),
        ("PATCHSWARM_OPERATOR_TOKEN", digits, "help launch", 0),
        ("UNUSED", "", &format!("list {key}"), 2),
        ("UNUSED", "", &format!("rollback live --publisher-key {key}"), 2),
    ] {
        let output = launch.command(line).env(variable, value).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!said.contains(digits), "{line}: {said}");
        assert_eq!(output.status.code(), Some(code), "{line}: {said}");
    }
}
