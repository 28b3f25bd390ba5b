//! What the player, or a file manager, has done to a game, and an update must respect.

use super::*;
use crate::verify;

fn as_program(tree: &Tree, path: &str) -> Tree {
    let Node::File(bytes) = &tree[path] else { panic!("{path} is no plain file") };
    tree.clone().into_iter().chain([(path.into(), Node::Program(bytes.clone()))]).collect()
}

/// The update is killed before its first change, its second and so on, and then run again.
fn after_each_kill(player: impl Fn() -> Player, made: &Made, check: impl Fn(&Player)) {
    for changes in 0.. {
        let (mut player, left) = (player(), Mutex::new(0..changes));
        player.gate = Some(Box::new(move |_, _| {
            left.lock().unwrap().next().map(drop).ok_or(io::Error::other("killed"))
        }));
        let has_ended = player.update(made).is_ok();
        if !has_ended {
            player.update(made).unwrap();
        }
        check(&player);
        assert_eq!(verify(&made.release, player.root()).unwrap(), []);
        assert_eq!(player.condition(), Some(Condition::Ready));
        if has_ended {
            return;
        }
    }
}

fn recorded(build: &Tree, theirs: &Tree) -> Player {
    let mut player = Player::with(build);
    player.update(&release(build, &[])).unwrap();
    lay_out(player.root(), theirs);
    player
}

#[test]
fn a_file_that_the_player_has_made_executable_stays_so_whether_or_not_it_changes() {
    let build = |game, pak| tree([("game", file(game, 9)), ("pak", file(pak, 9))]);
    let (old, marked) = (build(1, 2), as_program(&build(1, 2), "game"));
    for new in [build(1, 2), build(1, 3), build(4, 3)] {
        let (made, wanted) = (release(&new, &[&old]), as_program(&new, "game"));
        after_each_kill(|| recorded(&old, &marked), &made, |it| it.assert_holds(&[&wanted]));
        after_each_kill(|| Player::with(&marked), &made, |it| it.assert_holds(&[&wanted]));
    }
}

#[test]
fn so_does_one_that_is_rewritten_in_place() {
    let (old, new) = paks(100, 0);
    let mut player = recorded(&old, &as_program(&old, "data/pak"));
    player.wishes.disk_max = 100 * PIECE as u64;
    assert_eq!(player.update(&release(&new, &[&old])).unwrap().plan().1, ["data/pak"]);
    player.assert_holds(&[&as_program(&new, "data/pak")]);
}

#[test]
fn but_a_mark_that_a_release_has_set_goes_when_the_next_takes_it_off() {
    let new = tree([("readme", file(1, 9))]);
    let old = as_program(&new, "readme");
    for mut player in [recorded(&old, &Tree::new()), Player::with(&old)] {
        player.update(&release(&new, &[&old])).unwrap();
        player.assert_holds(&[&new]);
    }
}

#[test]
fn saves_follow_their_folder_when_a_release_only_spells_it_differently() {
    let saves = |data: &str, maps: &str| {
        let paths = ["slot", &format!("{maps}/own"), "Same/own", "Dropped/own", "Mods/own"];
        let paths = paths.map(|path| format!("{data}/{path}"));
        tree([0, 1, 2, 3, 4].map(|it| (&*paths[it], file(50 + it as u64, 9))))
    };
    let build = |data: &str, maps: &str| {
        let paths = ["pak", &format!("{maps}/map"), "Same/pak"].map(|it| format!("{data}/{it}"));
        tree([0, 1, 2].map(|it| (&*paths[it], file(it as u64, 9))))
    };
    let (mut old, new) = (build("Data", "Caf\u{e9}"), build("data", "cafe\u{301}"));
    old.extend(tree([("Data/Dropped/pak", file(7, 9))]));
    let (before, after) = (saves("Data", "Caf\u{e9}"), saves("data", "cafe\u{301}"));
    let made = release(&new, &[&old]);
    after_each_kill(|| recorded(&old, &before), &made, |it| it.assert_holds(&[&new, &after]));
}

#[test]
fn they_do_so_too_from_a_folder_in_which_the_game_has_nothing() {
    let build = |name| tree([("game", file(1, 9)), (name, Node::Folder)]);
    let (old, new) = (build("Saves"), build("saves"));
    let (before, after) = (tree([("Saves/1", file(2, 9))]), tree([("saves/1", file(2, 9))]));
    let made = release(&new, &[&old]);
    after_each_kill(|| recorded(&old, &before), &made, |it| it.assert_holds(&[&new, &after]));
}

#[test]
fn a_folder_of_saves_that_would_come_into_the_way_stops_the_update_before_it_begins() {
    let (old, new) = (tree([("Data/pak", file(1, 9))]), tree([("data/more", file(1, 9))]));
    let mut player = recorded(&old, &tree([("Data/more/save", file(2, 9))]));
    assert!(matches!(player.refusal(&release(&new, &[&old])), Error::InTheWay(_)));
}

#[test]
fn a_file_managers_litter_is_set_aside_and_anything_else_in_the_way_is_named() {
    let old = tree([("res/deep/pak", file(1, 9))]);
    let litter =
        tree(["res/.DS_Store", "res/deep/._pak", "res/deep/thumbs.db"].map(|it| (it, file(2, 9))));
    for node in [file(3, 9), Node::Link("pak".into())] {
        let new = tree([("pak", file(1, 9)), ("res", node)]);
        let made = release(&new, &[&old]);
        after_each_kill(
            || recorded(&old, &litter),
            &made,
            |player| {
                player.assert_holds(&[&new]);
                assert_eq!(player.set_aside().len(), 3);
            },
        );
        let mut player = recorded(&old, &litter);
        fs::write(player.path("res/deep/save"), "mine").unwrap();
        assert!(matches!(player.refusal(&made), Error::InTheWay(it) if it.ends_with("deep/save")));
    }
}

#[test]
fn the_message_names_the_players_own_limit_only_when_the_disk_has_room() {
    let (made, mut player) = (release(&versions().1, &[]), Player::with(&Tree::new()));
    player.wishes.disk_max = 0;
    let said = player.refusal(&made).to_string();
    assert!(said.contains("--max-disk") && !said.contains("free"), "{said}");
    player.room = |_| Ok(100);
    let said = player.refusal(&made).to_string();
    assert!(!said.contains("--max-disk") && said.contains("free"), "{said}");
}
