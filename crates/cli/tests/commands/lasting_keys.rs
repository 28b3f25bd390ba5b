//! A handover and a revocation hold beside a thief, through restores, and lose no key.

use std::fs;

use patchswarm_runtime::files::read_key;
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, Draft, Ledger};

use crate::lasting_stops::{launched, restore, without_origins};
use crate::named::Game;

const NEW: &str = "--publisher-key new/identity.key";

/// With a store of its own, a thief of the keys gives the studio's origin a further origin.
fn rob(game: &Game) {
    ["www", "keys", "patchswarm.toml"].iter().for_each(|it| {
        fs::create_dir_all(game.launch.path("thief")).unwrap();
        game.launch.copy(it, &format!("thief/{it}"));
    });
    let before = game.json("list");
    let mut amend = game.command("amend 1.1 --add-origin localhost:1 --origins-down");
    amend.current_dir(game.launch.path("thief")).output().unwrap();
    assert_eq!(game.json("list"), before);
}

fn hand_over(game: &Game, version: &str) {
    game.succeed("identity --state new");
    game.succeed(&format!("promote {version} --to live {NEW} --previous-key keys/publisher.key"));
}

fn origin_count(game: &Game) -> usize {
    game.json("list")["origins"].as_array().unwrap().len()
}

fn admission(game: &Game) -> String {
    game.json("list")["admission"].as_str().unwrap().into()
}

#[test]
fn a_handover_signs_nothing_that_a_thief_has_given_only_to_an_origin() {
    let (game, _origin) = launched();
    rob(&game);
    hand_over(&game, "1.1");
    assert_eq!(origin_count(&game), 1);
    game.succeed(&format!("repair {NEW}"));
    assert_eq!(origin_count(&game), 1);
    game.assert_gives("live", "1.1");
}

#[test]
fn a_revocation_takes_no_change_of_keys_from_an_origin() {
    let (game, _origin) = launched();
    rob(&game);
    game.start(&format!("revoke {}", admission(&game))).expect_failure(5, "hand the game over");
    assert_eq!(origin_count(&game), 1);
}

#[test]
fn a_repair_at_a_new_address_undoes_no_change_of_keys() {
    let (game, origin) = launched();
    game.launch.copy("www", "backup");
    game.launch.copy("keys", "laptop");
    game.succeed(&format!("revoke {}", admission(&game)));
    game.succeed("amend 1.1 --add-origin localhost:1");
    let before = game.json("list");
    game.launch.copy("www/releases", "backup/releases");
    drop(origin);

    restore(&game.launch, "backup");
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    game.launch.write("patchswarm.toml", settings.replace("/www\"", "/www/.\""));
    let repair = || game.start("repair --publisher-key laptop/publisher.key").end().0;
    assert_eq!(repair(), Some(7));
    let _origin = game.origin(&["live"]);
    repair();
    let after = game.json("list");
    assert_eq!(
        [&after["origins"], &after["admission"]],
        [&before["origins"], &before["admission"]]
    );
}

#[test]
fn a_pre_load_that_a_later_owner_has_signed_again_is_unlocked_by_the_key_that_pushed_it() {
    let (game, _origin) = launched();
    game.succeed(&format!("{} --sealed", game.push_line("2.0", "next")));
    hand_over(&game, "1.1");
    game.succeed(&format!("revoke {} {NEW}", admission(&game)));
    game.start(&format!("unlock 2.0 {NEW}")).expect_failure(4, "identity.key");
    game.succeed(&format!("unlock 2.0 {NEW} --key keys/publisher.key"));
}

#[test]
fn a_revocation_and_a_repair_each_undo_a_date_that_is_far_ahead() {
    let game = without_origins();
    game.succeed("grant ci --out ci.key");
    let (key, year_ms) = (read_key(&game.launch.path("ci.key")).unwrap(), 365 * 24 * 3_600_000);
    let ledger = || Ledger::from_bytes(&game.read("ledger")).unwrap();
    for line in ["repair", "revoke ci"] {
        let draft = Draft::after(&ledger(), ChangeId::random(&mut rand::rng()));
        game.overwrite("ledger", &draft.sign(&key, unix_ms() + year_ms).unwrap().to_bytes());
        game.succeed(line);
        assert!(ledger().signed_ms() <= unix_ms(), "{line}");
    }
}

#[test]
fn a_revocation_that_is_run_again_spares_an_earlier_key_of_that_name() {
    let game = without_origins();
    game.succeed("grant ci --out first.key");
    game.succeed(&format!("{} --publisher-key first.key", game.push_line("1.0", "live")));
    hand_over(&game, "1.0");
    game.succeed(&format!("grant ci --out second.key {NEW}"));
    let [first, again] = [(); 2].map(|()| game.json(&format!("revoke ci {NEW}"))["keys"].take());
    assert_eq!(first, again);
    game.assert_gives("live", "1.0");
}

#[test]
fn a_second_game_does_not_take_the_keys_of_the_first() {
    let game = Game::in_a_folder();
    let line = game.init_line().replace("--store www --product sky", "--store sea --product sea");
    game.start(&format!("{line} --config sea.toml")).expect_failure(5, "admission.key");
    game.succeed(&format!("{line} --config sea.toml --publisher-key sea-keys/publisher.key"));
}

#[test]
fn a_revocation_keeps_the_key_that_it_replaces() {
    let (game, _origin) = launched();
    let (id, secret) = (admission(&game), game.launch.read("keys/admission.key"));
    game.succeed(&format!("revoke {id}"));
    assert_ne!(game.launch.read("keys/admission.key"), secret);
    assert_eq!(game.launch.read(&format!("keys/revoked-{id:.16}.key")), secret);
}

#[test]
fn a_revocation_withdraws_a_release_whose_manifest_is_lost() {
    let (game, _origin) = launched();
    let release = |version: &str| {
        let listed = game.json("list --all")["releases"].take();
        listed.as_array().unwrap().iter().find(|it| it["version"] == version).unwrap().clone()
    };
    let lost = format!("www/releases/{:.16}", release("1.0")["patch"].as_str().unwrap());
    fs::remove_dir_all(game.launch.path(&lost)).unwrap();
    game.succeed(&format!("revoke {}", admission(&game)));
    assert!(release("1.0")["withdrawn"].is_string());
}
