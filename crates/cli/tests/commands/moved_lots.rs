//! An install that may be a copy stays on its side of a rollout that it has met, and draws anew for the next.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use crate::switched_site::Studio;

/// Copies the folder `game`, as a move to another disk does.
fn copy(studio: &Studio, name: &str) {
    let paths = ["game", name].map(|it| studio.game.launch.path(it));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

fn run(studio: &Studio, command: &str, name: &str) -> String {
    let line = studio.line(command, "").replace("--install game", &format!("--install {name}"));
    studio.game.succeed(&line)
}

fn updated(studio: &Studio, name: &str) -> Vec<u8> {
    run(studio, "update", name);
    fs::read(studio.game.launch.path(name).join("version")).unwrap()
}

#[test]
fn a_moved_game_keeps_its_side_of_a_rollout_and_draws_anew_for_the_next() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    studio.assert_gives("1", "");
    studio.push_with("2", "--percent 50");
    let side = updated(&studio, "game");
    let name = |number: u32| format!("copy-{number}");
    for name in (0..12).map(name) {
        copy(&studio, &name);
        assert!(run(&studio, "status", &name).contains(r#""up_to_date":true"#));
        run(&studio, "verify", &name);
        assert_eq!(updated(&studio, &name), side);
    }

    // The copies never see the channel without a rollout.
    studio.game.succeed("promote 2 --to live --percent 100");
    studio.push_with("3", "--percent 50");
    let mut sides = BTreeSet::new();
    let is_split = (0..40).any(|number| {
        if number >= 12 {
            copy(&studio, &name(number));
        }
        sides.insert(updated(&studio, &name(number)));
        sides.len() == 2
    });
    assert!(is_split, "every copy is on one side");
}

#[test]
fn a_game_with_a_new_home_at_every_update_stays_on_one_side() {
    let studio = Studio::on_a_cdn();
    studio.push("1");
    studio.assert_gives("1", "");
    studio.push_with("2", "--percent 50");
    let path = |name: &str| studio.game.launch.path(name);
    let sides: BTreeSet<_> = (0..16)
        .map(|number| {
            let name = format!("home-{number}");
            copy(&studio, &name);
            let side = updated(&studio, &name);
            // Every folder stays, so that none has the inode of an earlier one.
            fs::rename(path("game"), path(&format!("left-{number}"))).unwrap();
            fs::rename(path(&name), path("game")).unwrap();
            side
        })
        .collect();
    assert_eq!(sides.len(), 1);
}
