//! A choice that names a part which the release lacks.

use super::*;

/// Each part is a name and its one file.
fn numbered(number: u64, parts: &[(&str, &str)]) -> Made {
    let files = parts.iter().map(|it| (it.1.into(), file(it.1.len() as u64, 9)));
    let build = files.chain(tree([("game", file(number, 9)), ("pak", file(99, PIECE))]));
    release_as(&build.collect(), &[], 1, |recipe| {
        recipe.number = number;
        recipe.parts = parts.iter().map(|it| (it.0.into(), it.1.into())).collect();
    })
}

#[test]
fn a_renamed_part_stays_once_its_files_are_renamed_too() {
    for asked in [None, Some("win,fr")] {
        let mut player = Player::with(&Tree::new());
        player.choose("win,fr", &numbered(1, &[("win", "dll"), ("fr", "voice-1")])).unwrap();
        player.wishes.parts = asked.map(Into::into);
        for (number, voice) in [(2, "voice-1"), (3, "voice-2"), (4, "voice-3")] {
            player.update(&numbered(number, &[("win", "dll"), ("french", voice)])).unwrap();
            assert!(player.path(voice).exists(), "{voice}");
        }
        player.choose("win", &numbered(5, &[("win", "dll"), ("french", "voice-3")])).unwrap();
        assert!(!player.path("voice-3").exists());
    }
}

#[test]
fn a_game_whose_only_part_was_rolled_back_takes_hotfixes() {
    let mut player = Player::with(&Tree::new());
    player.wishes.allow_older = true;
    player.choose("fr", &numbered(2, &[("hd", "textures"), ("fr", "voice")])).unwrap();
    for number in [1, 3, 4] {
        player.update(&numbered(number, &[("hd", "textures")])).unwrap();
    }
    player.update(&numbered(5, &[("hd", "textures"), ("fr", "voice")])).unwrap();
    assert!(player.path("voice").exists() && !player.path("textures").exists());
}

#[test]
fn a_name_that_was_right_for_a_release_is_no_mistake_after_its_rollback() {
    for only_fetches in [true, false] {
        let (old, mut player) = (numbered(1, &[("win", "dll")]), Player::with(&Tree::new()));
        let new = numbered(2, &[("win", "dll"), ("fr", "voice")]);
        player.choose("win", &old).unwrap();
        player.only_fetches = only_fetches;
        player.choose("win,fr", &Made { is_withdrawn: true, ..new }).unwrap_err();
        player.choose("win,fr", &old).unwrap();
        assert!(matches!(player.choose("win,rf", &old), Err(Error::NoSuchPart { .. })));
    }
}

#[test]
fn a_part_is_dropped_at_the_second_try_too() {
    let (parts, mut player) =
        ([("win", "dll"), ("hd", "textures"), ("fr", "voice")], Player::with(&Tree::new()));
    let without = numbered(2, &parts[..2]);
    player.choose("win,hd,fr", &numbered(1, &parts)).unwrap();
    player.update(&without).unwrap();
    player.while_asking = Some(Box::new(Controls::stop));
    player.choose("win,fr", &without).unwrap_err();
    player.choose("win,fr", &without).unwrap();
    assert!(!player.path("textures").exists());
}
