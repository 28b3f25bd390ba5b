//! Saves follow a folder that a release only spells differently.

use super::bases::on;
use super::*;

fn with_saves_in_a_respelled_folder() -> (Player, [Made; 2]) {
    let with = |saves, seed| {
        tree([(saves, Node::Folder), ("game", file(seed, 9)), ("pak", file(9, PIECE))])
    };
    let (first, mut player) = (release(&with("saves", 1), &[]), Player::with(&Tree::new()));
    let mut new = with("Saves", 2);
    new.insert("added".into(), file(3, 9));
    player.update(&first).unwrap();
    fs::write(player.path("saves/slot"), "mine").unwrap();
    let second = on(&first, &new);
    (player, [first, second])
}

#[test]
fn saves_come_back_with_a_rollback_of_an_update_that_had_only_moved_them() {
    let (mut player, [first, second]) = with_saves_in_a_respelled_folder();
    player.kill_at("added");
    player.update(&second).unwrap_err();
    assert!(player.path("Saves/slot").exists());
    player.wishes.allow_older = true;
    player.update(&first).unwrap();
    assert!(player.path("saves/slot").exists());
}

#[test]
fn a_link_to_saves_elsewhere_follows_the_new_spelling() {
    let ((mut player, [_, second]), cloud) = (with_saves_in_a_respelled_folder(), scratch());
    fs::rename(player.path("saves"), cloud.path().join("saves")).unwrap();
    symlink(cloud.path().join("saves"), player.path("saves")).unwrap();
    player.update(&second).unwrap();
    assert!(player.path("Saves/slot").exists() && !player.path("saves").exists());
    assert_eq!(player.condition(), Some(Condition::Ready));
}

#[test]
fn a_players_folder_that_would_come_into_a_files_way_is_refused_before_anything_changes() {
    for has_both in [false, true] {
        let old = tree([("game", file(1, 9)), ("maps/a", file(2, 9))]);
        let new = tree([("game", file(3, 9)), ("Maps/a", file(2, 9)), ("Maps/b/town", file(4, 9))]);
        let (first, mut player) = (release(&old, &[]), Player::with(&Tree::new()));
        player.update(&first).unwrap();
        lay_out(player.root(), &tree([("maps/b/town/mine", file(5, 9))]));
        has_both.then(|| fs::create_dir(player.path("Maps")).unwrap());
        assert!(matches!(player.refusal(&on(&first, &new)), Error::InTheWay(_)));
        assert_eq!(player.condition(), Some(Condition::Ready));
    }
}
