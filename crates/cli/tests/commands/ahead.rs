//! `status` and `update --fetch-only`.

use serde_json::Value;

use crate::channels::{LIVE, assert_gives, mirrored_studio, promote, withdraw};
use crate::harness::Launch;
use crate::updates::{MANIFEST, assert_holds, origin, released};

fn status(launch: &Launch, channel: &str, install: &str) -> Value {
    let said = launch.succeed(&format!("status {channel} --install {install} --json"));
    serde_json::from_str(&said).unwrap()
}

#[test]
fn status_needs_no_server_writes_nothing_and_says_what_the_update_then_plans() {
    let launch = released("--open");
    let said = ["game", "absent/game"].map(|it| (it, status(&launch, MANIFEST, it)));
    assert!(!launch.has("game/.patchswarm") && !launch.has("absent"));
    let _origin = origin(&launch, "");
    for (install, before) in said {
        assert!(before["event"] == "status" && before["installed"].is_null());
        assert_eq!(before["latest"]["version"], "v2");
        let mut update = launch.start(&format!("update {MANIFEST} --install {install}"));
        let planned = update.expect("planned");
        assert!(
            ["download_bytes", "disk_bytes"].iter().all(|it| planned[it] == before[it]),
            "{planned} {before}"
        );
        update.expect_success();
        let after = status(&launch, MANIFEST, install);
        assert!(
            after["installed"] == after["latest"]
                && after["up_to_date"] == true
                && after["download_bytes"] == 0
        );
    }
    launch.write("game/data/pak", "cut");
    let damaged = status(&launch, MANIFEST, "game");
    assert!(damaged["up_to_date"] == false && damaged["download_bytes"] != 0);
}

#[test]
fn status_refuses_an_older_channel_and_an_expired_one_and_tells_of_a_withdrawal() {
    let (launch, _) = mirrored_studio();
    let older = promote(&launch, 1, "");
    promote(&launch, 2, "");
    assert_gives(&launch, LIVE, "v2");
    withdraw(&launch, 2);
    assert!(status(&launch, LIVE, "game")["withdrawn"].is_string());
    launch.write(LIVE, older);
    launch.fail("status live.channel --install game", 3, "older than the one");
    promote(&launch, 3, "--valid 1s");
    std::thread::sleep(std::time::Duration::from_secs(1));
    launch.fail("status live.channel --install game", 13, "has expired");
}

#[test]
fn a_download_is_fetched_and_shared_while_the_game_runs_and_installed_later_with_no_server() {
    let launch = released("--open");
    crate::update_faults::copy(&launch, "v1", "friend");
    let (origin, playing) =
        (origin(&launch, ""), std::fs::File::open(launch.path("game/data/pak")));
    let fetch = |install: &str, options: &str| {
        launch.start(&format!("update {MANIFEST} --install {install} --fetch-only {options}"))
    };
    let mut player = fetch("game", "--linger 1h");
    assert_eq!(player.expect("fetched")["version"], "v2");
    drop(origin);
    let mut friend = fetch("friend", &player.contact());
    assert_ne!(friend.expect("fetched")["swarm_bytes"], 0);
    friend.expect_success();
    player.terminate().expect_success();
    assert_eq!(player.count("saved"), 0);
    assert_holds(&launch, "game", "v1");
    assert_eq!(status(&launch, MANIFEST, "game")["download_bytes"], 0);

    drop(playing);
    let mut update = launch.start(&format!("update {MANIFEST} --install game --unconfirmed"));
    assert_eq!(update.expect("saved")["swarm_bytes"], 0);
    update.expect_success();
    assert_holds(&launch, "game", "v2");
    fetch("game", "--linger 1h").expect("nothing_to_share");
}
