//! What may take an installed game's place unasked, with no product, no common key and no pin.

use super::*;

fn game(seed: u64) -> Tree {
    tree([
        ("game", file(seed, 300)),
        ("engine/a.dll", file(100, 50)),
        ("engine/b.dll", file(101, 50)),
        ("engine/c.dll", file(102, 50)),
        ("data/pak0", file(seed + 1, 3 * PIECE)),
    ])
}

fn unnamed(new: &Tree, from: &[&Tree], signer: u8, number: u64) -> Made {
    let mut made =
        release_as(new, from, signer, |it| (it.product, it.number) = (String::new(), number));
    // As in an index of format 1, which a program with no guard has made.
    if signer == 1 {
        made.reindex(|index| index.dropped.clear());
    }
    made
}

fn player(has_record: bool) -> Player {
    let mut player = Player::with(&game(1));
    player.wishes.replace = false;
    if has_record {
        player.update(&unnamed(&game(1), &[], 1, 10)).unwrap();
    }
    player
}

#[test]
fn an_empty_build_an_add_on_and_another_game_are_refused() {
    let mut other_game = game(1);
    other_game.retain(|path, _| path.starts_with("engine"));
    other_game.extend(tree([("other", file(7, 300)), ("other_data/level", file(8, 3 * PIECE))]));
    let mistakes = [
        Tree::new(),
        tree([("data/pak0", Node::File(Vec::new())), ("logs", Node::Folder)]),
        tree([("data/pak1", file(9, 4 * PIECE))]),
        tree([("game", file(5, 300))]),
        tree([("data/pak0", file(9, 4 * PIECE))]),
        other_game,
    ];
    for mistake in &mistakes {
        let (mut player, made) = (player(true), unnamed(mistake, &[], 1, 11));
        let error = player.refusal(&made);
        assert!(matches!(error, Error::OtherGame { .. } | Error::EmptyRelease { .. }), "{error}");
        assert!(error.to_string().contains("--replace"));
        assert_eq!(player.condition(), Some(Condition::Ready));
        player.wishes.replace = true;
        player.update(&made).unwrap();
        player.assert_holds(&[mistake]);
    }
    // A delta from the game is no excuse, and makes the files known even where there is no record.
    for (mistake, has_record) in mistakes[..4].iter().flat_map(|it| [(it, true), (it, false)]) {
        let error = player(has_record).refusal(&unnamed(mistake, &[&game(1)], 1, 11));
        assert!(matches!(error, Error::OtherGame { .. } | Error::EmptyRelease { .. }), "{error}");
    }
}

#[test]
fn the_next_release_is_admitted_if_it_has_the_same_key_or_knows_the_games_data() {
    let mut renamed = game(5);
    let pak = renamed.remove("data/pak0").unwrap();
    renamed.insert("data/pak7".into(), pak);
    for next in [game(5), renamed] {
        for from in [&[][..], &[&game(1)], &[&game(3)]] {
            let mut player = player(true);
            let mut made = unnamed(&next, from, 2, 11);
            // Nothing then tells it from another game on the same engine.
            if from != [&game(1)] {
                assert!(matches!(player.refusal(&made), Error::OtherGame { .. }));
                made = unnamed(&next, from, 1, 11);
            }
            player.update(&made).unwrap();
            player.assert_holds(&[&next]);
        }
    }
}

#[test]
fn a_folder_whose_game_was_deleted_takes_any_other() {
    let mut player = player(true);
    fs::remove_file(player.path("game")).unwrap();
    ["engine", "data"].iter().for_each(|it| fs::remove_dir_all(player.path(it)).unwrap());
    player.update(&unnamed(&tree([("other", file(7, 9))]), &[], 2, 11)).unwrap();
}

#[test]
fn a_stale_manifest_does_not_take_a_game_back_though_nothing_is_pinned() {
    for signer in [1, 2] {
        let (mut player, stale) = (player(true), unnamed(&game(3), &[&game(1)], signer, 9));
        assert!(matches!(player.refusal(&stale), Error::Older { .. }));
        player.wishes.allow_older = true;
        player.update(&stale).unwrap();
    }
}

#[test]
fn a_new_key_that_is_named_may_count_afresh() {
    let mut player = player(true);
    player.wishes.is_pinned = true;
    player.update(&unnamed(&game(3), &[&game(1)], 2, 1)).unwrap();
}

#[test]
fn an_add_on_that_brings_the_games_program_along_is_refused() {
    for path in ["forest/map", "data/forest"] {
        let add_on = tree([("game", file(5, 300)), (path, file(6, 50))]);
        for (has_record, from) in [(true, &[][..]), (true, &[&game(1)]), (false, &[&game(1)])] {
            let error = player(has_record).refusal(&unnamed(&add_on, from, 1, 11));
            assert!(matches!(error, Error::OtherGame { .. }), "{error}");
        }
    }
}

#[test]
fn a_small_game_loses_its_only_pak_only_once_the_studio_has_confirmed_it() {
    let next = tree([("game", file(5, 300)), ("engine/a.dll", file(6, 50))]);
    let mut player = player(true);
    assert!(matches!(player.refusal(&unnamed(&next, &[], 2, 11)), Error::OtherGame { .. }));
    player.update(&unnamed(&next, &[&game(1)], 2, 11)).unwrap();
    player.assert_holds(&[&next]);
}

#[test]
fn a_large_add_on_with_the_games_program_is_refused() {
    for (path, has_engine) in [("forest/map", false), ("forest/map", true), ("data/pak1", false)] {
        let mut add_on = game(1);
        add_on.retain(|path, _| has_engine && path.starts_with("engine"));
        add_on.extend(tree([("game", file(5, 300)), (path, file(6, 2 * PIECE))]));
        let error = player(true).refusal(&unnamed(&add_on, &[], 1, 11));
        assert!(matches!(error, Error::OtherGame { .. }), "{error}");
    }
}
