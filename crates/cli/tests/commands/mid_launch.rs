//! A hotfix, a rollback and a rollout in mid-download, across which servers and players keep their place in the swarm.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::process::Stdio;

use patchswarm_runtime::{files, load_manifest};
use patchswarm_trust::Identity;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::evidence::keep_proof_for;
use crate::harness::{MIB, Process, SLOWLY};
use crate::named::Game;
use crate::rollouts::account;
use crate::updates::assert_holds;

const SIZE: usize = 12 * MIB;

/// A game with tickets whose version 1 is live, and its origin. Version 2 is on another channel, and has one more file.
fn launched() -> (Game, Process) {
    let mut game = Game::before_init(None);
    game.pin =
        game.json(&game.init_line().replace("--open", &format!("--direct {}", game.url)))["game"]
            .as_str()
            .unwrap()
            .into();
    let mut bytes = vec![0_u8; SIZE + MIB];
    rand::rngs::StdRng::seed_from_u64(1).fill(&mut bytes[..]);
    for version in ["v1", "v2"] {
        fs::create_dir(game.launch.path(version)).unwrap();
        game.launch.write(&format!("{version}/pak"), &bytes[..SIZE]);
    }
    game.launch.write("v2/fix", &bytes[SIZE..]);
    game.succeed("push v1 --to live --version 1 --key-interval 500ms");
    game.succeed("push v2 --to beta --version 2");
    let origin = origin(&game);
    (game, origin)
}

fn origin(game: &Game) -> Process {
    let mut origin = game.start(&format!(
        "origin --follow {}/live.channel --store origin --key keys/origin-0.key --publisher {} --json --no-http \
         --listen 127.0.0.1:{} --record origin.record",
        game.url, game.pin, game.launch.port
    ));
    origin.expect("started");
    origin
}

/// The command that updates the folder `name`, with a ticket for the live channel and a record.
fn update_line(game: &Game, name: &str, options: &str) -> String {
    let (channel, pin) = (format!("{}/live.channel", game.url), &game.pin);
    let key = game.succeed(&format!("identity --state {name}.state"));
    let ticket =
        game.succeed(&format!("ticket {channel} {key} --key keys/admission.key --publisher {pin}"));
    game.launch.write(&format!("{name}.ticket"), ticket);
    let own = format!(
        "--install {name} --state {name}.state --ticket {name}.ticket --record {name}.record"
    );
    format!("update {channel} --publisher {pin} {own} --json --listen 127.0.0.1:0 {options}")
}

fn update(game: &Game, name: &str, options: &str) -> Process {
    game.start(&update_line(game, name, options))
}

/// The lines of this kind in a process's record.
fn recorded(game: &Game, name: &str, event: &str) -> Vec<Value> {
    let text = String::from_utf8(game.launch.read(&format!("{name}.record"))).unwrap();
    let lines = text.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
    lines.filter(|it| it["event"] == event).collect()
}

/// Each line about a link counts, so one that was made again shows. The first name is the player's.
#[track_caller]
fn assert_kept_their_nodes(game: &Game, names: &[&str]) {
    let links = Vec::from_iter(names.iter().map(|it| recorded(game, it, "linked")));
    let excused = calls_for_a_late_key(game, names[0]);
    for (name, links) in names.iter().zip(links) {
        assert_eq!(recorded(game, name, "up").len(), 1, "{name} has started another node");
        let peers = BTreeSet::from_iter(links.iter().map(|it| it["peer"].as_str()));
        assert!(links.len() <= peers.len() + excused, "{name} has made a link again");
    }
}

/// A player calls a silent origin anew once a key is 100 ms overdue, which a busy machine can bring about. Such a link
/// takes the place of one that still stands, and comes no later than an interval after that key. A slow first
/// handshake is repeated likewise, before any key.
fn calls_for_a_late_key(game: &Game, name: &str) -> usize {
    let times = |event| {
        let lines = recorded(game, name, event);
        Vec::from_iter(lines.iter().map(|it| it["t_us"].as_u64().unwrap() / 1000))
    };
    let (linked, unlinked, keys) = (times("linked"), times("unlinked"), times("accept_key"));
    let is_for_a_late_key = |at: &u64| {
        let dues = keys.iter().map(|it| it + 600);
        let next_keys = keys.iter().copied().skip(1).chain([*at]);
        keys.first() >= Some(at)
            || dues.zip(next_keys).any(|(due, next)| due <= next && (due..next + 500).contains(at))
    };
    linked.iter().filter(|it| unlinked.contains(it) && is_for_a_late_key(it)).count()
}

fn received_bytes(game: &Game, name: &str) -> usize {
    recorded(game, name, "sample").last().unwrap()["received_bytes"].as_u64().unwrap() as usize
}

#[track_caller]
fn expect_version(game: &Game, player: &mut Process, name: &str, version: &str) {
    assert_eq!(player.expect("saved")["version"], version);
    assert_holds(&game.launch, name, &format!("v{version}"));
    assert_eq!(player.count("needs_ticket"), 0);
}

fn blocks_sent_to(game: &Game, name: &str, receiver: &str) -> usize {
    let key = recorded(game, receiver, "up")[0]["peer"].clone();
    let sent = recorded(game, name, "send").into_iter().filter(|it| it["to"] == key);
    sent.map(|it| it["blocks"].as_array().unwrap().len()).sum()
}

#[test]
fn a_hotfix_in_mid_download_costs_only_its_own_bytes() {
    let (game, _origin) = launched();
    let mut player = update(&game, "game", SLOWLY);
    player.expect_verified(SIZE / 6);
    game.succeed("promote 2 --to live");
    expect_version(&game, &mut player, "game", "2");
    player.expect_success();
    assert_kept_their_nodes(&game, &["game", "origin"]);
    assert!(received_bytes(&game, "game") < (SIZE + MIB) * 11 / 10);
}

#[test]
fn a_rollback_in_mid_download_keeps_the_link_and_the_shared_objects() {
    let (game, _origin) = launched();
    game.succeed("promote 2 --to live");
    let mut player = update(&game, "game", SLOWLY);
    player.expect_verified(SIZE / 6);
    game.succeed("rollback live");
    expect_version(&game, &mut player, "game", "1");
    player.expect_success();
    assert_kept_their_nodes(&game, &["game", "origin"]);
    assert!(received_bytes(&game, "game") < (SIZE + MIB) * 11 / 10);
}

#[test]
fn a_player_that_is_killed_between_a_hotfix_and_its_rollback_keeps_what_it_has() {
    let (game, _origin) = launched();
    let mut had = 0;
    for change in ["promote 2 --to live", "rollback live"] {
        let mut player = update(&game, "game", SLOWLY);
        had = player.expect_verified(had + SIZE / 6);
        game.succeed(change);
        // The first kill comes once the next release is being fetched, and the second at the news.
        (had < SIZE / 3).then(|| player.expect("planned"));
        player.kill().end();
    }
    let mut player = update(&game, "game", "");
    expect_version(&game, &mut player, "game", "1");
    player.expect_success();
    assert!(received_bytes(&game, "game") < SIZE * 11 / 10 - (had - MIB));
}

#[test]
fn a_game_that_is_up_to_date_at_the_start_is_kept_current() {
    let (game, _origin) = launched();
    update(&game, "game", "").expect_success();
    let mut player = update(&game, "game", "--linger 1h --keep-current");
    expect_version(&game, &mut player, "game", "1");
    game.succeed("promote 2 --to live");
    expect_version(&game, &mut player, "game", "2");
}

#[test]
fn a_finished_player_fetches_a_hotfix_installs_it_when_told_and_serves_the_whole_game() {
    let (game, _origin) = launched();
    let (orders, mut order) = std::io::pipe().unwrap();
    let mut command = game.command(&update_line(&game, "early", "--linger 1h --commands"));
    command.stdin(Stdio::from(orders));
    let mut early = Process::spawn(command);
    expect_version(&game, &mut early, "early", "1");

    game.succeed("promote 2 --to live");
    assert_eq!(early.expect("fetched")["version"], "2");
    assert_holds(&game.launch, "early", "v1");
    writeln!(order, "{}", json!({ "command": "install" })).unwrap();
    expect_version(&game, &mut early, "early", "2");
    assert_kept_their_nodes(&game, &["early"]);
    assert!(received_bytes(&game, "early") < (SIZE + MIB) * 11 / 10);

    let mut late = update(&game, "late", &format!("{} --down-mbit 40", early.contact()));
    expect_version(&game, &mut late, "late", "2");
    // A block has 16 KiB.
    assert!(blocks_sent_to(&game, "early", "late") > 2 * MIB / (16 << 10));
    early.terminate().expect_success();
    assert!(!game.launch.has("early/.patchswarm/download"));
}

#[test]
fn a_launcher_that_restarts_the_update_at_a_hotfix_still_serves_the_whole_game() {
    let (game, _origin) = launched();
    let mut early = update(&game, "early", "--linger 1h");
    expect_version(&game, &mut early, "early", "1");
    game.succeed("promote 2 --to live");
    early.expect("superseded");
    early.terminate().expect_success();
    let mut early = update(&game, "early", "--linger 1h");
    expect_version(&game, &mut early, "early", "2");

    let mut late = update(&game, "late", &format!("{} --down-mbit 40", early.contact()));
    expect_version(&game, &mut late, "late", "2");
    assert!(blocks_sent_to(&game, "early", "late") > 2 * MIB / (16 << 10));
}

#[test]
fn a_player_that_keeps_current_follows_a_hotfix_and_its_rollback_and_one_that_does_not_is_told() {
    let (game, _origin) = launched();
    let mut current = update(&game, "current", "--linger 1h --keep-current");
    expect_version(&game, &mut current, "current", "1");
    game.succeed("promote 2 --to live");
    expect_version(&game, &mut current, "current", "2");
    let mut playing = update(&game, "playing", "--linger 1h");
    expect_version(&game, &mut playing, "playing", "2");

    game.succeed("rollback live --reason crashes");
    expect_version(&game, &mut current, "current", "1");
    assert_eq!(recorded(&game, "current", "up").len(), 1);
    playing.expect_failure(11, "crashes");
    assert_holds(&game.launch, "playing", "v2");
}

#[test]
fn the_two_sides_of_a_rollout_trade_what_they_share() {
    let (game, _origin) = launched();
    game.succeed("promote 2 --to live --percent 50");
    let [drawn, other] = [true, false].map(|it| format!("--cohort {}", account(&game, it)));
    let mut old = update(&game, "old", &format!("{other} --linger 1h"));
    expect_version(&game, &mut old, "old", "1");
    let mut new = update(&game, "new", &format!("{drawn} {} --down-mbit 20", old.contact()));
    expect_version(&game, &mut new, "new", "2");
    assert!(blocks_sent_to(&game, "old", "new") > 2 * MIB / (16 << 10));
}

#[test]
fn a_rollout_that_is_halted_in_mid_download_takes_its_player_back() {
    let (game, _origin) = launched();
    game.succeed("promote 2 --to live --percent 50");
    let mut player = update(&game, "game", &format!("--cohort {} {SLOWLY}", account(&game, true)));
    player.expect_verified(SIZE / 6);
    game.succeed("promote 2 --to live --percent 0");
    expect_version(&game, &mut player, "game", "1");
    assert_kept_their_nodes(&game, &["game"]);
}

/// One that has the live release.
fn seeder(game: &Game, options: &str) -> Process {
    let (channel, pin) = (format!("{}/live.channel", game.url), &game.pin);
    let key = game.succeed("identity --state seeder/state");
    let ticket = game.succeed(&format!(
        "ticket {channel} {key} --key keys/admission.key --publisher {pin} --seeder"
    ));
    game.launch.write("seeder.ticket", ticket);
    let mut seeder = game.launch.start(&format!(
        "seed --follow {channel} --store seeder --ticket seeder.ticket --publisher {pin} --record seeder.record {options}"
    ));
    seeder.expect("matched");
    seeder
}

#[test]
fn a_seeder_fetches_a_hotfix_over_its_links_and_lets_go_of_the_release_that_it_began_with() {
    let (game, mut origin) = launched();
    let mut seeder = seeder(&game, "");
    let second = game.json("promote 2 --to live --earlier 0")["patch"].take();
    origin.expect("dropped");
    // The two come in either order.
    let is_awaited = |it: &Value| {
        it["event"] == "dropped" || (it["event"] == "matched" && it["patch"] == second)
    };
    (0..2).for_each(|_| _ = seeder.wait_until(is_awaited).unwrap());

    let mut player = update(&game, "game", &format!("{} --down-mbit 40", seeder.contact()));
    expect_version(&game, &mut player, "game", "2");
    assert!(blocks_sent_to(&game, "seeder", "game") > 0);
    assert_eq!(["origin", "seeder"].map(|it| recorded(&game, it, "up").len()), [1, 1]);
    assert!(received_bytes(&game, "seeder") < (SIZE + MIB) * 11 / 10);
}

#[test]
fn a_refusal_that_has_ended_is_not_reported_for_a_later_release() {
    let (game, _origin) = launched();
    game.launch.write("shift", [0; 16]);
    let mut seeder = seeder(&game, "--clock-shift shift --strict-clock");
    game.launch.write("shift", [-60_000_000, 0].map(i64::to_le_bytes).as_flattened());
    seeder.expect("refused");
    game.launch.write("shift", [0; 16]);
    seeder.expect("admitted");
    let second = game.json("promote 2 --to live")["patch"].take();
    seeder.wait_until(|it| it["event"] == "matched" && it["patch"] == second).unwrap();
    assert!(!seeder.seen.iter().any(|it| it["event"] == "refused" && it["patch"] == second));
}

/// Stops the origin, and gives it a proof that the player `cheat` has sent a wrong block of the live release.
fn convict(game: &Game, mut origin: Process) {
    origin.terminate().expect_success();
    game.succeed("identity --state cheat.state");
    let cheat: Identity = files::read_key(&game.launch.path("cheat.state/identity.key")).unwrap();
    let manifest = load_manifest(&game.launch.path("www/live.channel"), None).unwrap();
    let bytes = game.launch.read(&format!("origin/objects/{}", manifest.object(0).unwrap().path()));
    keep_proof_for((manifest, &bytes, "keys"), &game.launch, &cheat, "origin/state");
}

fn proofs_in(game: &Game, state: &str) -> usize {
    fs::read_dir(game.launch.path(state).join("evidence")).unwrap().count()
}

#[test]
fn an_expulsion_holds_in_the_next_release_until_an_amnesty() {
    let (game, first) = launched();
    convict(&game, first);
    let mut origin = origin(&game);
    game.succeed("promote 2 --to live --earlier 0");
    origin.expect("dropped");
    update(&game, "cheat", "").expect("turned_away");
    let mut honest = update(&game, "honest", "--linger 1h");
    honest.wait_until(|it| it["event"] == "suspended" || it["event"] == "expelled").unwrap();

    assert_eq!(game.json("amnesty --since 1h")["event"], "pardoned");
    honest.wait_until(|it| it["event"] == "progress" && it["expelled"] == 0).unwrap();
    expect_version(&game, &mut update(&game, "cheat", &honest.contact()), "cheat", "2");
    assert_eq!(["origin/state", "honest.state"].map(|it| proofs_in(&game, it)), [0, 0]);
}

#[test]
fn revoking_an_origins_key_voids_the_proofs_that_its_thief_could_have_made() {
    let (game, first) = launched();
    convict(&game, first);
    let stolen = files::read_key(&game.launch.path("keys/origin-0.key")).unwrap().id();
    game.start(&format!("revoke {stolen} --origins-down")).expect_failure(7, "its present key");
    let _origin = origin(&game);
    game.succeed(&format!("revoke {stolen}"));
    expect_version(&game, &mut update(&game, "cheat", ""), "cheat", "1");
    assert_eq!(proofs_in(&game, "origin/state"), 0);
}

/// The two releases have other terms, and so a node each.
#[test]
fn a_culprit_that_is_expelled_in_one_of_an_origins_swarms_is_shut_out_of_the_other() {
    let (game, mut origin) = launched();
    game.succeed("push v2 --to live --version 3 --key-interval 600ms");
    origin.expect("started");
    game.succeed("identity --state cheat.state");
    let cheat: Identity = files::read_key(&game.launch.path("cheat.state/identity.key")).unwrap();
    let manifest = load_manifest(&game.launch.path("www/live.channel"), None).unwrap();
    let bytes = game.launch.read(&format!("origin/objects/{}", manifest.object(0).unwrap().path()));
    let witness = update_line(&game, "witness", "--linger 1h");
    keep_proof_for((manifest, &bytes, "keys"), &game.launch, &cheat, "witness.state");
    let _witness = game.start(&witness);
    origin.expect("expelled");

    game.succeed("rollback live");
    let mut cheat = update(&game, "cheat", "");
    let end = cheat.wait_until(|it| it["event"] == "turned_away" || it["event"] == "saved");
    assert_eq!(end.unwrap()["event"], "turned_away");
}

/// More objects are unfinished than a player keeps open, so their blocks are lost if their files are deleted.
#[test]
fn a_promotion_costs_no_block_its_verdict() {
    let (game, mut origin) = launched();
    let mut bytes = vec![0_u8; 8 * MIB];
    rand::rngs::StdRng::seed_from_u64(2).fill(&mut bytes[..]);
    game.launch.write("v1/pak", bytes);
    game.launch.write("v2/pak", "small");
    game.succeed(
        "push v1 --to live --version 3 --key-interval 10s --block-size 1KiB --no-base --force",
    );
    game.succeed(
        "push v2 --to beta --version 4 --key-interval 10s --block-size 1KiB --no-base --force",
    );
    origin.expect("started");
    let mut player = update(&game, "game", "--linger 1h --down-mbit 3");
    player.wait_until(|it| it["unchecked_bytes"].as_u64() > Some(2 * MIB as u64)).unwrap();
    game.succeed("promote 4 --to live");
    assert_eq!(player.expect("saved")["version"], "4");

    let arrivals = |it: &Value| it["arrivals"].as_array().unwrap().len();
    let verdicts = || recorded(&game, "game", "check").iter().map(arrivals).sum::<usize>();
    while verdicts() < recorded(&game, "game", "recv").len() {
        assert_eq!(recorded(&game, "game", "drop").first(), None);
        player.expect("progress");
    }
}
