//! Patches that are folders.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use ed25519_dalek::{Signer, SigningKey};
use patchswarm_runtime::files;

use crate::harness::{Launch, MIB, SLOWLY};
use crate::update_faults::{can_run, under};

/// Each path, with a file's bytes and whether it is executable.
pub(crate) type Tree = BTreeMap<PathBuf, Option<(Vec<u8>, bool)>>;

/// Publishes a folder, with more files than a peer keeps open, and a size that no block divides.
pub(crate) fn folder_launch(size: usize, options: &str) -> Launch {
    let launch = Launch::new(size, "");
    fs::remove_file(launch.path("patch")).unwrap();
    fs::remove_dir_all(launch.path("pub")).unwrap();
    for folder in ["bin", "data/maps", "saves/none yet"] {
        fs::create_dir_all(launch.path("patch").join(folder)).unwrap();
    }
    launch.write("patch/bin/game", "#!/bin/sh\n");
    fs::set_permissions(launch.path("patch/bin/game"), Permissions::from_mode(0o755)).unwrap();
    launch.write("patch/data/empty", "");
    launch.write("patch/data/world", &launch.bytes);
    for (index, bytes) in launch.bytes.chunks(1001).take(300).enumerate() {
        launch.write(&format!("patch/data/maps/{index}é"), bytes);
    }
    launch.publish("patch", "pub", options);
    launch
}

pub(crate) fn tree(root: &Path) -> Tree {
    let (mut tree, mut unread) = (Tree::new(), vec![root.to_owned()]);
    while let Some(folder) = unread.pop() {
        for child in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let (path, found) = (child.path(), child.metadata().unwrap());
            assert!(!found.is_symlink(), "{path:?} is a link");
            let executable = found.permissions().mode() & 0o111 != 0;
            let file = found.is_file().then(|| (fs::read(&path).unwrap(), executable));
            tree.insert(path.strip_prefix(root).unwrap().into(), file);
            unread.extend(found.is_dir().then_some(path));
        }
    }
    tree
}

pub(crate) fn assert_is_the_tree(launch: &Launch, name: &str) {
    assert!(tree(&launch.path(name)) == tree(&launch.path("patch")), "{name} is not the patch");
}

/// FUSE answers a sync of the whole file system with success, and passes nothing on.
#[test]
fn each_of_many_files_is_synced_by_itself() {
    if !can_run("strace true") {
        return;
    }
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    let get = launch.command("get pub/patch.manifest --output out");
    under(&["strace", "-f", "-y", "-o", "trace", "-e", "fsync,fdatasync"], &get).expect_success();
    let trace = String::from_utf8(launch.read("trace")).unwrap();
    assert!((0..300).all(|index| trace.contains(&format!("/data/maps/{index}\\303\\251>"))));
}

#[test]
fn a_tree_is_restored_and_served_on_while_its_player_lingers() {
    let launch = folder_launch(MIB + 1, "");
    let origin = launch.origin();
    let mut first = launch.get("first/", &format!("{} --linger 1h", launch.admit("first")));
    first.expect("saved");
    assert_is_the_tree(&launch, "first");
    assert!(!launch.has("first.partial"));
    launch.get("first", &launch.admit("rival")).expect_failure(6, "another patchswarm");

    drop(origin);
    launch
        .get("second", &format!("{} {}", launch.admit("second"), first.contact()))
        .expect_success();
    assert_is_the_tree(&launch, "second");
}

#[test]
fn a_killed_download_leaves_no_output_and_resumes() {
    let launch = folder_launch(6 * MIB, "--open");
    let origin = launch.origin();
    let verified = launch.get("out", SLOWLY).expect_verified(MIB);
    assert!(!launch.has("out"));
    drop(origin);
    fs::remove_dir_all(launch.path("out.partial/saves")).unwrap();

    let mut player = launch.get("out", "");
    player.expect_verified(verified);
    let _origin = launch.origin();
    player.expect_success();
    assert_is_the_tree(&launch, "out");
}

#[test]
fn a_repair_follows_no_link_and_keeps_the_players_own_files() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    launch.rot("out/data/world");
    fs::create_dir(launch.path("elsewhere")).unwrap();
    launch.write("elsewhere/game", "precious");
    let elsewhere = tree(&launch.path("elsewhere"));
    fs::remove_dir_all(launch.path("out/bin")).unwrap();
    symlink("../elsewhere", launch.path("out/bin")).unwrap();
    fs::remove_file(launch.path("out/data/empty")).unwrap();
    symlink("../../elsewhere/game", launch.path("out/data/empty")).unwrap();
    launch.write("out/saves/mine", "level 9");

    launch.get("out", "--state stranger").expect_failure(5, "is not this patch");
    launch.get("out", "").expect_failure(5, "--repair");
    launch.get("out", "--repair").expect_success();
    assert_eq!(tree(&launch.path("elsewhere")), elsewhere);
    assert_eq!(launch.read("out/saves/mine"), b"level 9");
    fs::remove_file(launch.path("out/saves/mine")).unwrap();
    assert_is_the_tree(&launch, "out");
}

#[test]
fn a_tree_that_is_edited_while_it_is_served_stays_as_its_player_left_it() {
    let launch = folder_launch(2 * MIB, "");
    let origin = launch.origin();
    let mut first = launch.get("first", &format!("{} --linger 1h", launch.admit("first")));
    first.expect("saved");
    drop(origin);
    launch.write("first/bin/game", "#!/bin/sh\nmy mod\n");
    fs::remove_dir_all(launch.path("first/data")).unwrap();
    let edited = tree(&launch.path("first"));

    let mut second =
        launch.get("second", &format!("{} {}", launch.admit("second"), first.contact()));
    first.expect("changed");
    assert!(tree(&launch.path("first")) == edited);
    let _origin = launch.origin();
    second.expect_success();
    assert_is_the_tree(&launch, "second");
    assert_eq!(second.count("expelled"), 0);
    first.terminate().expect_success();
    assert!(tree(&launch.path("first")) == edited && !launch.has("first.partial"));
}

#[test]
fn what_another_patch_left_does_not_reach_the_output() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir_all(launch.path("out.partial/data/world/old")).unwrap();
    launch.write("out.partial/data/world/old/map", "old");
    symlink("../pub", launch.path("out.partial/link")).unwrap();
    launch.get("out", "").expect_success();
    assert_is_the_tree(&launch, "out");

    symlink("pub", launch.path("linked.partial")).unwrap();
    launch.get("linked", "").expect_failure(5, "is not this patch");
    assert!(launch.has("pub/admission.key"));
}

#[test]
fn a_seeder_changes_a_folder_only_if_told_to() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    fs::create_dir(launch.path("copy")).unwrap();
    launch.seed("copy", "").expect_failure(5, "copy/bin does not match");
    assert!(tree(&launch.path("copy")).is_empty());
    launch.seed("copy", "--repair").expect("matched");
    assert_is_the_tree(&launch, "copy");
}

#[test]
fn a_tree_without_a_byte_needs_no_network() {
    let launch = folder_launch(0, "");
    fs::remove_file(launch.path("patch/bin/game")).unwrap();
    launch.publish("patch", "bare", "--open");
    launch.start("get bare/patch.manifest --output out").expect_success();
    assert_is_the_tree(&launch, "out");
}

#[test]
fn what_a_player_could_not_hold_is_not_published() {
    let launch = folder_launch(1, "");
    launch.fail("publish patch --origin a:1 --out patch/keys", 2, "inside the patch");
    launch.write("patch/BIN", "");
    launch.fail("publish patch --origin a:1 --out new", 2, "same as another");
    symlink("/etc", launch.path("patch/link")).unwrap();
    launch.fail("publish patch --origin a:1 --out new", 2, "in place of a link");
    assert!(!launch.has("new"));
}

#[test]
fn a_hostile_manifest_writes_nothing_however_well_it_is_signed() {
    let launch = folder_launch(0, "");
    fs::create_dir_all(launch.path("bait/@@@@")).unwrap();
    launch.publish("bait", "signed", "--open");
    let publisher = files::read_key(&launch.path("signed/publisher.key")).unwrap();
    let manifest = launch.read("signed/patch.manifest");
    let sign_with = |name: &str| {
        let mut signed = manifest[..manifest.len() - 64].to_vec();
        let at = signed.windows(4).rposition(|bytes| bytes == b"@@@@").unwrap();
        signed[at..at + 4].copy_from_slice(name.as_bytes());
        let signature = SigningKey::from_bytes(&publisher.to_bytes()).sign(&signed);
        launch.write("hostile", [&signed[..], &signature.to_bytes()].concat());
    };
    sign_with("good");
    launch.start("get hostile --output fine").expect_success();
    assert!(launch.has("fine/good"));
    for name in ["../x", "/tmp", "..\\x", "C:\\x", "COM1"] {
        sign_with(name);
        let before = tree(&launch.path(""));
        launch.start("get hostile --output out").expect_failure(3, "the publisher must rename");
        assert!(tree(&launch.path("")) == before, "{name}");
    }
}

#[test]
fn a_folder_of_many_files_is_downloaded_with_few_descriptors() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    let get = launch.command("get pub/patch.manifest --output out --listen 127.0.0.1:0");
    crate::update_faults::under(&["sh", "-c", "ulimit -n 64; exec \"$0\" \"$@\""], &get)
        .expect_success();
    assert!(tree(&launch.path("out")) == tree(&launch.path("patch")));
}

#[test]
fn only_a_repair_takes_off_an_executable_bit_and_never_through_a_hard_link() {
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    let mode = |name: &str| fs::metadata(launch.path(name)).unwrap().permissions().mode() & 0o777;
    for (name, backup, mode) in [("data/world", "world", 0o755), ("bin/game", "game", 0o644)] {
        let path = launch.path("out").join(name);
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        fs::hard_link(path, launch.path(backup)).unwrap();
    }
    fs::set_permissions(launch.path("out/data/empty"), Permissions::from_mode(0o755)).unwrap();
    launch.get("out", "").expect_success();
    assert_eq!(mode("out/data/empty"), 0o755);
    launch.get("out", "--repair").expect_success();
    assert_eq!(tree(&launch.path("out")), tree(&launch.path("patch")));
    assert_eq!([mode("world"), mode("game")], [0o755, 0o644]);
}

#[test]
fn a_sound_folder_keeps_its_name_while_a_repair_mends_its_modes() {
    if !can_run("strace true") {
        return;
    }
    let launch = folder_launch(MIB, "--open");
    let _origin = launch.origin();
    launch.get("out", "").expect_success();
    fs::set_permissions(launch.path("out/data/world"), Permissions::from_mode(0o755)).unwrap();
    let get = launch.command("get pub/patch.manifest --output out --repair --listen 127.0.0.1:0");
    under(&["strace", "-f", "-o", "trace", "-e", "renameat2"], &get).expect_success();
    assert!(!String::from_utf8(launch.read("trace")).unwrap().contains("out.partial"));
    assert_eq!(tree(&launch.path("out")), tree(&launch.path("patch")));
}
