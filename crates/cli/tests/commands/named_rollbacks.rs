//! `rollback`, in a named store.

use serde_json::{Value, json};

use crate::harness::PATIENCE;
use crate::named::Game;
use crate::named_buckets::hold_a_put;

fn withdrawn(game: &Game) -> Vec<Value> {
    let listed = game.json("list")["releases"].take();
    let releases = listed.as_array().unwrap().iter();
    releases.filter(|it| it["withdrawn"].is_string()).map(|it| it["version"].clone()).collect()
}

#[test]
fn a_rollback_steps_back_on_every_channel_that_has_the_release() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("1.1", "beta");
    game.push("1.2", "beta");
    ["live", "new"].iter().for_each(|it| _ = game.succeed(&format!("promote 1.2 --to {it}")));
    game.succeed("promote 1.1 --to other");
    let _origin = game.origin(&["live", "beta", "new"]);
    game.assert_gives("live", "1.2");

    let said = game.json("rollback live --reason crashes");
    assert_eq!(said["channels"], json!({ "live": "1.0", "beta": "1.1", "new": null }));
    assert_eq!((withdrawn(&game), game.live("other")), (vec![json!("1.2")], json!("1.1")));
    game.assert_gives("live", "1.0");
    game.assert_gives("beta", "1.1");
    game.update("new").expect_failure(11, "crashes");
}

#[test]
fn a_rollback_that_is_run_again_does_not_step_back_twice() {
    let game = Game::in_a_folder();
    ["1.0", "1.1", "1.2"].iter().for_each(|it| _ = game.push(it, "live"));
    game.start("rollback live --reason crashes").expect_failure(7, "rollback live --release 1.2");
    let _origin = game.origin(&["live"]);
    for options in ["--reason crashes", "", "--release 1.2"] {
        assert_eq!(game.json(&format!("rollback live {options}"))["repeated"], true);
    }
    game.start("rollback live --reason another").expect_failure(5, "--release 1.1");
    assert_eq!((withdrawn(&game), game.live("live")), (vec![json!("1.2")], json!("1.1")));

    game.succeed("rollback live --release 1.1");
    game.assert_gives("live", "1.0");
    game.push("1.3", "live");
    game.succeed("rollback live --release 1.2");
    game.assert_gives("live", "1.3");
    game.succeed("rollback live --reason crashes");
    game.assert_gives("live", "1.0");
}

#[test]
fn a_rollback_leaves_a_release_that_was_withdrawn_before() {
    let game = Game::in_a_folder();
    ["1.0", "1.1"].iter().for_each(|it| _ = game.push(it, "live"));
    let _origin = game.origin(&["live"]);
    game.succeed("withdraw 1.1");
    assert_eq!(game.json("rollback live")["repeated"], false);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_rollback_with_nowhere_to_go_or_of_another_release_withdraws_nothing() {
    let game = Game::in_a_folder();
    ["1.0", "1.1"].iter().for_each(|it| _ = game.push(it, "live"));
    game.start("rollback live --release 1.0").expect_failure(5, "has 1.1");
    game.start("rollback lvie").expect_failure(2, "lvie");
    game.succeed("promote 1.0 --to live");
    game.start("rollback live").expect_failure(2, "withdraw 1.0");
    assert!(withdrawn(&game).is_empty());
}

#[test]
fn a_rollback_spares_a_hotfix_that_has_overtaken_it() {
    let Some(game) = Game::in_a_bucket() else { return };
    ["1.0", "1.1"].iter().for_each(|it| _ = game.push(it, "live"));
    let (came, go_on) = hold_a_put(&game, "/ledger");
    let mut paused = game.start("rollback live");
    came.recv_timeout(PATIENCE).unwrap();
    game.push("1.2", "live");
    drop(go_on);
    paused.expect_failure(5, "--release");
    assert_eq!((withdrawn(&game), game.live("live")), (vec![], json!("1.2")));
}

#[test]
fn a_rollback_to_a_release_that_the_store_has_lost_withdraws_and_fails() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.push("1.1", "live");
    let (objects, aside) = (game.launch.path("www/objects"), game.launch.path("aside"));
    std::fs::rename(&objects, &aside).unwrap();
    for _ in 0..2 {
        game.start("rollback live").expect_failure(5, "1.0 on live");
    }
    std::fs::rename(&aside, &objects).unwrap();
    assert_eq!(game.json("rollback live")["version"], "1.1");
    game.assert_gives("live", "1.0");
}
