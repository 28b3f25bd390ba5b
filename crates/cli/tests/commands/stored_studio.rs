//! A live game's files, as an earlier release left them: `studio/` in `../stored/README.md`.

use std::fs;

use patchswarm_runtime::files;
use patchswarm_trust::{Change, Statement};

use crate::harness::{Launch, Process};
use crate::promotions::{channel, ledger};
use crate::release_keys::key;
use crate::stored::{line_in, unpacked};
use crate::updates::{assert_holds, release};

const COMMITS: [&str; 2] = ["fea3be8c", "7b128498"];
const LIVE: &str = "studio/www/live.channel";
const NEXT: &str = "studio/www/next.channel";
const FIRST_KEY: &str = "studio/r1/publisher.key";
const NEW_KEY: &str = "studio/new-key/identity.key";

/// The channels are imported first, and tests cannot share the origin's port.
/// `withdrawn.manifest` is a copy of the second release's, with no withdrawal beside it.
fn studio(commit: &str) -> Launch {
    let launch = unpacked(commit);
    launch.copy("studio/r2/public/release.manifest", "withdrawn.manifest");
    for (number, key) in [(1, FIRST_KEY), (2, FIRST_KEY), (3, NEW_KEY), (4, NEW_KEY)] {
        let manifest = launch.path(&format!("studio/r{number}/public/release.manifest"));
        let manifest = files::read_manifest(&manifest).unwrap();
        let place = match number {
            2 => "withdrawn.manifest".into(),
            _ => format!("studio/www/releases/{:.16}/release.manifest", manifest.id()),
        };
        let origins = vec![format!("127.0.0.1:{}", launch.port)];
        let moved = Change::Servers { serial: 1, origins, mirrors: vec![] };
        let moved =
            Statement::issue(&manifest, &files::read_key(&launch.path(key)).unwrap(), moved);
        launch.write(&format!("{place}.statement"), Statement::to_file([&moved]));
    }
    launch.succeed(&format!("repair {LIVE} --publisher-key {NEW_KEY}"));
    // Since 7b128498, a handover replaces the renewal key.
    let folder = if commit == "fea3be8c" { "r1" } else { "new-key" };
    launch.succeed(&format!("renew {LIVE} --key studio/{folder}/renewal.key --origins-down"));
    launch
}

fn pin(launch: &Launch) -> String {
    format!("--publisher {}", line_in(launch, "studio/publisher.id"))
}

fn origin(launch: &Launch) -> Process {
    let folders = "--store studio/store --state studio/origin.state";
    let line = format!("origin --follow {LIVE} {NEXT} {folders} --key studio/r1/origin-0.key");
    let options = format!("{} --json --listen 127.0.0.1:{}", pin(launch), launch.port);
    let mut origin = Process::spawn(launch.command(&format!("{line} {options}")));
    origin.expect("started");
    origin
}

fn assert_has_the_base_part_of(launch: &Launch, build: &str) {
    assert!(launch.read("studio/game/data/pak") == launch.read(&format!("{build}/data/pak")));
    assert_eq!(launch.read("studio/game/settings.ini"), b"mine\n");
    assert!(!launch.has("studio/game/hd.pak"));
}

#[test]
fn a_store_serves_the_live_release_and_remembers_a_withdrawal() {
    for launch in COMMITS.map(studio) {
        fs::remove_dir_all(launch.path("studio/www/objects")).unwrap();
        let _origin = origin(&launch);
        launch
            .start(&format!("update {LIVE} --install fresh --product sky {}", pin(&launch)))
            .expect_success();
        assert_holds(&launch, "fresh", "studio/v3");
        launch
            .start("update withdrawn.manifest --install late --product sky")
            .expect_failure(11, "it crashes");
    }
}

#[test]
fn an_install_refuses_the_key_that_was_handed_over() {
    for commit in COMMITS {
        let launch = unpacked(commit);
        launch.copy("studio/www", "thief/www");
        fs::remove_file(launch.path("thief/www/next.channel")).unwrap();
        launch.copy("studio/before-the-rollback", "thief/www/live.channel");
        launch.copy(FIRST_KEY, "thief/key");
        let withdrawn =
            files::read_manifest(&launch.path("studio/r2/public/release.manifest")).unwrap();
        let folder = format!("thief/www/releases/{:.16}", withdrawn.id());
        fs::remove_dir_all(launch.path(&folder)).unwrap();
        fs::create_dir(launch.path(&folder)).unwrap();
        launch.write(&format!("{folder}/release.manifest"), withdrawn.to_bytes());
        launch.succeed("repair thief/www/live.channel --publisher-key thief/key");
        let new_key = line_in(&launch, "studio/new-key.id");
        launch
            .start("update thief/www/live.channel --install studio/game")
            .expect_failure(3, &new_key);
    }
}

#[test]
fn a_pre_load_is_installed_with_the_chosen_part_and_nothing_fetched() {
    for launch in COMMITS.map(studio) {
        let _origin = origin(&launch);
        launch.succeed(&format!("verify {LIVE} --install studio/game"));
        launch.succeed(&format!(
            "unlock {NEXT} --key studio/r4/unlock.key --publisher-key {NEW_KEY}"
        ));
        let mut player = launch.start(&format!("update {NEXT} --install studio/game"));
        assert_eq!(player.expect("planned")["download_bytes"], 0);
        player.expect_success();
        assert_has_the_base_part_of(&launch, "studio/v4");
    }
}

#[test]
fn a_release_of_today_inherits_parts_and_kept_files_and_follows_on_the_channel() {
    for launch in COMMITS.map(studio) {
        let _origin = origin(&launch);
        launch.copy("studio/v3", "v5");
        fs::copy(launch.path("studio/v3/game"), launch.path("v5/game")).unwrap();
        launch.write("v5/data/pak", [launch.read("v5/data/pak"), b"today".into()].concat());
        let keys = format!("--keys studio/r3 --publisher-key {NEW_KEY}");
        release(
            &launch,
            "v5",
            &format!("--open --product sky {keys} --base studio/r3/public --out r5"),
        );
        let manifest = "r5/public/release.manifest";
        launch.succeed(&format!(
            "promote {manifest} --copy --channel {LIVE} --publisher-key {NEW_KEY}"
        ));
        launch.start(&format!("update {LIVE} --install studio/game")).expect_success();
        assert_has_the_base_part_of(&launch, "v5");
    }
}

#[test]
fn any_command_imports_the_channels_beside_the_one_that_it_is_given_and_keeps_the_withdrawal() {
    for launch in COMMITS.map(unpacked) {
        launch.fail(&format!("renew {LIVE} --key studio/r1/renewal.key"), 3, "patchswarm repair");
        launch.succeed(&format!("promote {LIVE} --channel {LIVE} --publisher-key {NEW_KEY}"));
        let id = |out: &str| {
            files::read_manifest(&launch.path(&format!("studio/{out}/public/release.manifest")))
                .unwrap()
                .id()
        };
        assert_eq!(
            [LIVE, NEXT].map(|it| channel(&launch, it).live),
            [Some(id("r3")), Some(id("r4"))]
        );
        assert!(ledger(&launch, NEXT).withdrawal(id("r2")).is_some());
        launch.fail(
            &format!("withdraw {LIVE} --release v3 --publisher-key {FIRST_KEY}"),
            4,
            "handed over",
        );
    }
}

/// Earlier programs carried on an origin's key that `amend` had derived, and left no trace of that.
#[test]
fn an_origins_key_from_before_ledgers_goes_into_no_release_of_a_later_publisher() {
    for launch in COMMITS.map(unpacked) {
        launch.succeed("identity --state third");
        let line = |keys: &str, out: &str, options: &str| {
            format!(
                "release studio/v3 --open --product sky --force --origin localhost:1 --keys {keys} --out {out} {options}"
            )
        };
        launch.succeed(&line("studio/r3", "r5", &format!("--publisher-key {NEW_KEY}")));
        launch.fail(
            &line("studio/r3", "r6", "--publisher-key third/identity.key"),
            2,
            "--new-origin-key 0",
        );
        for out in ["r1", "r2", "r3", "r4"] {
            fs::remove_dir_all(launch.path(&format!("studio/{out}"))).unwrap();
        }
        launch.fail(
            &line("r5", "r6", "--publisher-key third/identity.key"),
            2,
            "--new-origin-key 0",
        );
        launch.succeed(&line("r5", "r6", "--publisher-key third/identity.key --new-origin-key 0"));
        assert_ne!(key(&launch, "r6/origin-0.key"), key(&launch, "r5/origin-0.key"));
    }
}
