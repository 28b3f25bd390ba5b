//! `end-channel`, and the limit on the releases that a game's channels list.

use std::collections::BTreeSet;

use patchswarm_trust::{ChangeId, ChannelState, Draft, Ledger, Past, PatchId};
use serde_json::json;

use crate::channel_order::{on_a_cdn, state};
use crate::named::Game;

#[test]
fn an_ended_channel_gives_nothing_and_holds_nothing_back() {
    let game = on_a_cdn();
    let typo = game.push_line("0.9", "Live");
    game.succeed(&typo);
    game.start("end-channel lvie").expect_failure(2, "lvie");
    [(); 2].into_iter().for_each(|()| _ = game.succeed("end-channel Live"));
    game.start(&typo).expect_failure(5, "its end");
    assert_ne!(game.update("Live").end().0, Some(0));

    assert_eq!(game.push("1.0", "live")["base_bytes"], 0);
    assert_eq!(Vec::from_iter(game.json("list")["channels"].as_object().unwrap().keys()), ["live"]);
    assert_eq!(game.json("prune --keep 1 --grace 0s")["dropped"], json!(["0.9"]));
    assert_eq!(game.json("repair")["disputed"], json!([]));
    game.assert_gives("live", "1.0");
}

#[test]
fn an_ended_channel_begins_again_with_its_history() {
    let game = on_a_cdn();
    ["1.0", "1.1"].into_iter().for_each(|it| _ = game.push(it, "live"));
    game.succeed("end-channel live");
    game.succeed("promote 1.1 --to live");
    game.succeed("rollback live");
    game.assert_gives("live", "1.0");
}

#[test]
fn channels_list_no_more_releases_than_a_server_can_carry() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let ledger = || Ledger::from_bytes(&game.read("ledger")).unwrap();
    let mut draft = Draft::after(&ledger(), ChangeId([1; 16]));
    for number in 0..62 {
        let (live, earlier) = (Some(PatchId([number; 32])), vec![PatchId([100 + number; 32])]);
        let past = Past::of_ids(earlier.clone());
        draft.set_channel(
            &format!("{number}.channel"),
            ChannelState { live, earlier, past, ..Default::default() },
        );
    }
    let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/publisher.key")).unwrap();
    game.overwrite("ledger", &draft.sign(&key, 0).unwrap().to_bytes());

    game.start(&game.push_line("2.0", "beta")).expect_failure(2, "end-channel");
    game.succeed("promote 1.0 --to other");
    game.start(&game.push_line("1.1", "other")).expect_failure(2, "end-channel");
    game.succeed("promote 1.0 --to 0");
    game.push("1.1", "live");
    assert_eq!(BTreeSet::from_iter(ledger().channels().flat_map(|it| it.1.served())).len(), 64);
    assert_eq!(state(&game, "0").live, state(&game, "other").live);
}
