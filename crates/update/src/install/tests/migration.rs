//! Installs that earlier programs made, and were updating when they were killed. See `stored/make`.

use std::process::Command;

use super::*;
use crate::install::{kept_manifest, pinned_publisher};

const PROGRAMS: [&str; 3] = ["892281a", "1607d67b", "fea3be8c"];
const URL: &str = "http://127.0.0.1:8000/r2/release.manifest";

struct Stored {
    folder: TempDir,
    old: Tree,
    new: Tree,
    made: Made,
}

impl Stored {
    fn by(program: &str) -> Self {
        let (folder, here) = (scratch(), env!("CARGO_MANIFEST_DIR"));
        let archive = format!("{here}/src/install/tests/stored/{program}.tar.gz");
        let tar = Command::new("tar").args(["-xzf", &archive]).current_dir(&folder).status();
        assert!(tar.unwrap().success());
        let read = |name: &Path| fs::read(folder.path().join("r2").join(name)).unwrap();
        let release =
            Release::new(Manifest::from_bytes(&read(Release::MANIFEST.as_ref())).unwrap()).unwrap();
        let (manifest, mut payloads) = (release.manifest(), Vec::new());
        if manifest.layout().has_objects() {
            for (generation, object) in (0..).zip(manifest.objects()) {
                payloads.resize(manifest.layout().offset(generation) as usize, 0);
                payloads.extend(read(&Path::new(Release::OBJECTS).join(object.path())));
            }
        } else {
            payloads = read(Release::PAYLOADS.as_ref());
        }
        let made = Made { release, payloads: payloads.into(), is_withdrawn: false };
        let [old, new] = ["v1", "v2"].map(|build| {
            let mut tree = read_tree(&folder.path().join(build));
            tree.insert("data/save".into(), Node::File(b"mine\n".into()));
            tree
        });
        Self { folder, old, new, made }
    }

    /// With a copy of that install, whose files keep their times.
    fn player(&self, name: &str) -> Player {
        let (mut player, install) = (Player::with(&Tree::new()), self.folder.path().join(name));
        let copy = Command::new("cp").arg("-a").arg(install.join(".")).arg(player.root()).status();
        assert!(copy.unwrap().success());
        player.wishes.replace = false;
        player
    }

    fn killed(&self) -> Vec<Player> {
        let names = fs::read_dir(&self.folder).unwrap().map(|it| it.unwrap().file_name());
        let names = names.map(|name| name.into_string().unwrap());
        let killed: Vec<_> = names.filter(|name| name.starts_with("killed")).collect();
        assert!(killed.len() > 8);
        killed.iter().map(|name| self.player(name)).collect()
    }
}

#[test]
fn a_finished_install_keeps_its_version_and_its_pin_and_is_ready_until_it_changes() {
    for stored in PROGRAMS.map(Stored::by) {
        let player = stored.player("ready");
        let found = crate::installed(player.root()).unwrap().unwrap();
        assert_eq!((&*found.version, found.number, found.ready), ("v1", 1, true));
        let signer = stored.made.release.manifest().publisher();
        assert_eq!(pinned_publisher(player.root()).unwrap(), Some(signer));
        // The stored note may be of any age, also by this machine's clock.
        let noted_at = player.path(".patchswarm/installed").metadata().unwrap().modified().unwrap();
        let later = noted_at + std::time::Duration::from_secs(1);
        File::open(player.path("game")).unwrap().set_modified(later).unwrap();
        assert_eq!(player.condition(), Some(Condition::Changed));
    }
}

#[test]
fn a_killed_update_is_finished_and_needs_no_network_once_it_has_changed_the_game() {
    for stored in PROGRAMS.map(Stored::by) {
        for mut player in stored.killed() {
            player.is_offline = read_tree(player.root()) != stored.old;
            player.update(&stored.made).unwrap();
            player.assert_holds(&[&stored.new]);
            assert_eq!(player.condition(), Some(Condition::Ready));
            // Those notes do not say whether the old build was on record, or only guessed.
            assert!(player.set_aside().keys().all(|path| path == "dropped"));
            let notes = read_tree(&player.path(".patchswarm")).into_keys();
            let notes = notes.filter(|name| !name.starts_with("set-aside"));
            let notes: Vec<_> = notes.filter(|name| !name.ends_with(".new")).collect();
            assert_eq!(
                notes,
                ["ancestry", "installed", "installed.copy", "lock", "profile", "profile.copy"]
            );
        }
    }
}

#[test]
fn a_withdrawal_is_heeded_wherever_the_old_game_is_still_whole() {
    for stored in PROGRAMS.map(Stored::by) {
        let (withdrawn, mut marked) = (Made { is_withdrawn: true, ..stored.made.clone() }, 0);
        for mut player in stored.killed() {
            let is_whole = read_tree(player.root()) == stored.old;
            let was_marked = player.condition() == Some(Condition::HalfUpdated);
            let is_kept_out = player.update(&withdrawn).is_err();
            if is_whole || was_marked {
                assert_eq!(is_kept_out, is_whole);
            }
            player.assert_holds(&[if is_whole { &stored.old } else { &stored.new }]);
            assert_ne!(player.condition(), Some(Condition::HalfUpdated));
            marked += usize::from(is_whole && was_marked);
        }
        assert!(marked > 0);
    }
}

#[test]
fn the_manifest_of_a_half_updated_game_is_still_at_hand() {
    let stored = Stored::by("1607d67b");
    for player in stored.killed() {
        let kept = kept_manifest(player.root(), URL.as_ref()).unwrap();
        assert_eq!(kept.is_some(), player.condition() == Some(Condition::HalfUpdated));
    }
}

/// Turns the download into the one file that earlier releases of patchswarm kept.
fn pack(player: &Player, made: &Made, name: &str) {
    let disk = Disk::new(player.root()).unwrap();
    let objects = Download::begun(&disk, made.release.manifest()).unwrap().unwrap().objects;
    let read = |object| fs::read(Download::path_of(&disk, object)).unwrap();
    fs::write(disk.own(name), Vec::from_iter(objects.into_iter().flat_map(read))).unwrap();
    fs::remove_dir_all(Download::folder(&disk)).unwrap();
    _ = fs::remove_file(disk.own("rewrite/objects"));
}

#[test]
fn a_download_in_one_file_is_cut_into_objects_and_not_fetched_again() {
    let (_, new) = paks(200, 0);
    for name in ["download/payload", "download/payload.partial"] {
        let (made, mut player) = (in_one_file(release(&new, &[])), Player::with(&Tree::new()));
        player.kill_at("game");
        player.update(&made).unwrap_err();
        pack(&player, &made, name);
        fs::remove_dir_all(player.path(".patchswarm/stage")).unwrap();
        assert_eq!(player.update(&made).unwrap().generations, 0);
        player.assert_holds(&[&new]);
    }
}

#[test]
fn a_rewrite_whose_download_is_one_file_is_finished_with_no_network() {
    let (old, new) = paks(200, 0);
    let (made, mut player) = (in_one_file(release(&new, &[&old])), Player::with(&old));
    player.wishes.disk_max = 150 * PIECE as u64;
    player.kill_at("position.new");
    player.update(&made).unwrap_err();
    pack(&player, &made, "download/payload");
    player.is_offline = true;
    player.update(&made).unwrap();
    player.assert_holds(&[&new]);
}
