//! A channel goes by its own history, whatever the releases' numbers and the runners' clocks, and a second run of a
//! command is the same command.

use std::fs;

use patchswarm_trust::{ChannelState, Cohort, Ledger};
use serde_json::{Value, json};

use crate::harness::Process;
use crate::named::Game;

/// `ENOSPC`.
pub(crate) const NO_ROOM: i32 = 28;

/// A game with no origins, whose commands wait for nobody.
pub(crate) fn on_a_cdn() -> Game {
    let mut game = Game::before_init(None);
    let said =
        game.json(&format!("init --store www --product sky --url {0} --direct {0}", game.url));
    game.pin = said["game"].as_str().unwrap().into();
    game
}

pub(crate) fn state(game: &Game, channel: &str) -> ChannelState {
    let ledger = Ledger::from_copy(&game.read("ledger")).unwrap();
    ledger.channel(&format!("{channel}.channel")).unwrap().clone()
}

fn withdrawn(game: &Game) -> Value {
    let listed = game.json("list --all")["releases"].take();
    let releases = listed.as_array().unwrap().iter();
    releases.filter(|it| it["withdrawn"].is_string()).map(|it| it["version"].clone()).collect()
}

/// Returns once the push is storing its first object. It stays there for as long as the file `held` exists, and then
/// gets this error, if that is one.
pub(crate) fn held_push(game: &Game, version: &str, channel: &str, errno: i32) -> Process {
    let hold = format!(
        r#"int *__errno_location(void);
        char *strstr(const char *, const char *);
        int fsync(int file) {{
            char link[64], path[4096] = {{0}};
            __builtin_sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            if (!strstr(path, "www/objects/") || access("held", 0)) return 0;
            write(1, "held\n", 5);
            while (!access("held", 0)) usleep(10000);
            return (*__errno_location() = {errno}) ? -1 : 0;
        }}"#
    );
    game.launch.write("held", "");
    let mut command = game.command(&(game.push_line(version, channel) + " --json"));
    game.launch.preload(&mut command, &hold);
    let mut push = Process::spawn(command);
    push.expect_line("held");
    push
}

pub(crate) fn release_the_push(game: &Game) {
    fs::remove_file(game.launch.path("held")).unwrap();
}

/// Pushes from a runner whose clock is so many seconds behind.
fn push_from_the_past(game: &Game, line: &str, seconds: u64) {
    let clock = format!(
        "int clock_gettime(int clock, long *time) {{
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == 0) time[0] -= {seconds};
            return result;
        }}"
    );
    let mut command = game.command(line);
    game.launch.preload(&mut command, &clock);
    Process::spawn(command).expect_success();
}

#[test]
fn a_rollback_returns_to_a_hotfix_that_was_pushed_after_the_beta_and_only_once() {
    for share in ["", "--percent 10"] {
        let game = on_a_cdn();
        [("1.0", "live"), ("2.0", "beta"), ("1.1", "live")]
            .into_iter()
            .for_each(|it| _ = game.push(it.0, it.1));
        game.succeed(&format!("promote 2.0 --to live {share}"));
        let repeated = [(); 2].map(|()| game.json("rollback live")["repeated"].take());
        assert_eq!((repeated, withdrawn(&game)), ([json!(false), json!(true)], json!(["2.0"])));
        game.assert_gives("live", "1.1");
    }
}

#[test]
fn a_rollback_after_a_withdrawal_and_a_promotion_is_a_new_one() {
    let game = on_a_cdn();
    ["1.0", "1.1", "1.2"].into_iter().for_each(|it| _ = game.push(it, "live"));
    game.succeed("withdraw 1.2");
    game.succeed("promote 1.1 --to live");
    assert_eq!(game.json("rollback live")["version"], "1.1");
    game.assert_gives("live", "1.0");

    // This promotion changes nothing, so the next rollback could be the last one again, or a new one.
    game.succeed("promote 1.0 --to live");
    game.start("rollback live").expect_failure(5, "--release 1.0");
}

#[test]
fn a_rollback_finds_the_older_release_after_many_rollouts_and_leaves_the_last_one_running() {
    let game = on_a_cdn();
    ["1.0", "2.0"].into_iter().for_each(|it| _ = game.push(it, "live"));
    for night in 0..34 {
        game.succeed(&format!("{} --percent 5", game.push_line(&format!("n{night}"), "live")));
    }
    game.succeed("rollback live --release 2.0");
    let live = game.json("list")["channels"]["live"].take();
    assert_eq!(
        [&live["live"], &live["next"], &live["percent"]],
        [&json!("1.0"), &json!("n33"), &json!(5)]
    );
}

#[test]
fn a_rollback_stands_though_the_store_has_lost_a_manifest() {
    for (lost, code) in [(0, Some(5)), (1, Some(0))] {
        let game = on_a_cdn();
        let pushed = ["1.0", "1.1"].map(|it| game.push(it, "live"));
        let folder = format!("www/releases/{:.16}", pushed[lost]["patch"].as_str().unwrap());
        fs::remove_dir_all(game.launch.path(&folder)).unwrap();
        assert_eq!(game.start("rollback live --release 1.1").end().0, code);
        assert_eq!((withdrawn(&game), game.live("live")), (json!(["1.1"]), json!("1.0")));
    }
}

#[test]
fn a_push_that_was_killed_or_has_failed_yields_to_a_hotfix_however_often_it_is_run() {
    for errno in [0, NO_ROOM] {
        let game = on_a_cdn();
        game.push("1.0", "live");
        let mut first = held_push(&game, "1.1", "live", errno);
        if errno == 0 {
            first.kill();
        }
        release_the_push(&game);
        assert_ne!(first.end().0, Some(0));
        game.push("1.2", "live");
        assert_eq!(game.push("1.1", "live")["state"], "superseded");
        game.start(&game.push_line("1.1", "live")).expect_failure(5, "promote 1.1 --to live");
        game.assert_gives("live", "1.2");
        game.succeed("promote 1.1 --to live");
        game.assert_gives("live", "1.1");
    }
}

#[test]
fn only_the_later_of_two_runs_of_a_push_commits() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    let mut stuck = held_push(&game, "1.1", "live", 0);
    assert_eq!(game.push("1.1", "live")["state"], "live");
    release_the_push(&game);
    stuck.expect_failure(5, "no longer entered");
    game.assert_gives("live", "1.1");
}

#[test]
fn a_slow_push_yields_to_a_hotfix_from_a_clock_that_is_behind() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    let mut slow = held_push(&game, "1.1", "live", 0);
    push_from_the_past(&game, &game.push_line("1.2", "live"), 120);
    release_the_push(&game);
    assert_eq!(slow.expect("pushed")["state"], "superseded");
    game.assert_gives("live", "1.2");
}

#[test]
fn a_clock_that_is_behind_takes_nothing_off_the_grace() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    push_from_the_past(&game, &(game.push_line("1.1", "live") + " --earlier 0"), 8 * 86_400);
    assert_eq!(game.json("prune --keep 1")["dropped"], json!([]));
}

#[test]
fn a_revoked_keys_number_is_not_inherited() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    game.succeed("grant ci --out ci.key");
    game.succeed(&format!(
        "{} --publisher-key ci.key --number {}",
        game.push_line("odd", "live"),
        u64::MAX
    ));
    game.succeed("revoke ci");
    ["1.1", "1.2"].into_iter().for_each(|it| _ = game.push(it, "live"));
    game.assert_gives("live", "1.2");
}

#[test]
fn a_finished_push_that_is_run_again_changes_no_share() {
    let game = on_a_cdn();
    let first = game.push_line("1.0", "live");
    let second = game.push_line("1.1", "live") + " --percent 10";
    [&first, &second].into_iter().for_each(|it| _ = game.succeed(it));
    game.succeed("promote 1.1 --to live --percent 60");
    assert_eq!([&first, &second].map(|it| game.json(it)["percent"].take()), [100, 60]);
    game.succeed("promote 1.1 --to live --percent 0");
    game.start(&second).expect_failure(5, "1.1 for 0%");
    assert!(state(&game, "live").next.is_some() && state(&game, "live").percent == 0);
}

#[test]
fn a_revocation_keeps_a_rollout_with_the_same_players_unless_the_key_has_made_it() {
    let game = on_a_cdn();
    game.push("1.0", "live");
    game.succeed(&(game.push_line("1.1", "live") + " --percent 50"));
    let drawn = || {
        let state = state(&game, "live");
        let cohort = |seed| Some(Cohort { seed: Some([seed; 16]), holds: None });
        Vec::from_iter((0..64).filter(|it| state.release_for(cohort(*it)) == state.next))
    };
    let (before, next) = (drawn(), state(&game, "live").next);
    game.succeed(&format!("revoke {}", game.json("list")["admission"].as_str().unwrap()));
    assert_eq!(game.json("list")["channels"]["live"]["next"], "1.1");
    assert!(state(&game, "live").next != next && drawn() == before);

    game.succeed("grant ci --out ci.key");
    game.succeed(&(game.push_line("1.2", "live") + " --percent 50 --publisher-key ci.key"));
    game.succeed("revoke ci");
    assert_eq!(state(&game, "live").next, None);
    game.assert_gives("live", "1.0");
}

#[test]
fn prune_keeps_a_running_pushs_base_that_has_been_signed_again() {
    let game = on_a_cdn();
    game.succeed("grant ci --out ci.key");
    let old =
        game.json(&(game.push_line("1.0", "live") + " --publisher-key ci.key"))["patch"].take();
    let mut push = held_push(&game, "2.0", "beta", 0);
    game.succeed(&format!("revoke ci --keep {}", old.as_str().unwrap()));
    game.succeed(&(game.push_line("1.1", "live") + " --no-base --earlier 0"));
    assert_eq!(game.json("prune --keep 1 --grace 0s")["dropped"], json!([]));
    release_the_push(&game);
    push.expect_success();
    game.assert_gives("beta", "2.0");
}

#[test]
fn a_pruned_release_does_not_come_back_by_its_manifest() {
    let game = on_a_cdn();
    let old = game.push("1.0", "live")["patch"].take();
    game.succeed(&(game.push_line("1.1", "live") + " --earlier 0"));
    // As if `prune` had changed the ledger, and were about to delete.
    game.launch.copy("www", "before");
    game.succeed("prune --keep 1 --grace 0s");
    game.launch.copy("before/releases", "www/releases");
    game.launch.copy("before/objects", "www/objects");
    let manifest = format!("www/releases/{:.16}/release.manifest", old.as_str().unwrap());
    game.start(&format!("promote {manifest} --channel www/live.channel"))
        .expect_failure(2, "no longer keeps it");
    assert_eq!(game.live("live"), "1.1");
}

#[test]
fn a_way_back_outlasts_a_new_rollout_and_leads_on_from_another_way_back() {
    let game = on_a_cdn();
    ["1.0", "1.1", "1.2"].into_iter().for_each(|it| _ = game.push(it, "live"));
    let taken_by = |holds| state(&game, "live").release_for(Some(Cohort { seed: None, holds }));
    let mut holds = state(&game, "live").live;
    for bad in ["1.2", "1.1"] {
        game.succeed(&format!("rollback live --release {bad}"));
        let way = taken_by(holds);
        assert_ne!(way, state(&game, "live").live, "no way back from {bad}");
        game.succeed(&(game.push_line(&format!("{bad}-fix"), "live") + " --percent 1"));
        assert_eq!(taken_by(holds), way);
        holds = way;
    }
}

/// Returns the origin and a promotion of 2.0 that waits for it, until the object that is returned too is put back.
fn waiting_promotion(game: &Game) -> (Process, Process, (String, Vec<u8>)) {
    game.push("1.0", "live");
    let slow = game.push("2.0", "beta")["patch"].take();
    let manifest = format!("www/releases/{:.16}/release.manifest", slow.as_str().unwrap());
    let manifest = patchswarm_runtime::files::read_manifest(&game.launch.path(&manifest)).unwrap();
    // No origin can fetch the release while its last object is damaged.
    let name =
        format!("objects/{}", manifest.object_path(manifest.layout().generations() - 1).unwrap());
    let object = game.read(&name);
    game.overwrite(&name, &vec![0; object.len()]);
    let origin = game.origin(&["live"]);
    let waiting = game.start("promote 2.0 --to live --json");
    while !state(game, "live").serves(manifest.id()) {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    (origin, waiting, (name, object))
}

#[test]
fn a_promotion_waits_for_an_origin_that_restarts() {
    let game = Game::in_a_folder();
    let (mut origin, mut waiting, (name, object)) = waiting_promotion(&game);
    origin.kill().end();
    // A request goes unanswered after 6 s.
    std::thread::sleep(std::time::Duration::from_secs(8));
    game.overwrite(&name, &object);
    let _origin = game.start_origin(&["live"]);
    assert_eq!(waiting.expect("promoted")["state"], "live");
}

#[test]
fn a_command_that_has_waited_for_an_origin_undoes_no_later_one() {
    let game = Game::in_a_folder();
    let (_origin, mut waiting, (name, object)) = waiting_promotion(&game);
    game.push("1.1", "live");
    game.overwrite(&name, &object);
    assert_eq!(waiting.expect("promoted")["state"], "superseded");
    game.start(&game.push_line("2.0", "live")).expect_failure(5, "gone on to 1.1");
    assert_eq!(game.live("live"), "1.1");
}

#[test]
fn an_origin_is_moved_for_a_release_that_goes_live_meanwhile() {
    let Some(game) = Game::in_a_bucket() else { return };
    game.push("1.0", "live");
    let (came, go_on) = crate::named_buckets::hold_a_put(&game, "/ledger");
    let address = format!("127.0.0.1:{}", crate::harness::free_port());
    let mut paused = game.start(&format!("amend 1.0 --move-origin 0={address} --origins-down"));
    came.recv_timeout(crate::harness::PATIENCE).unwrap();
    game.push("1.1", "live");
    drop(go_on);
    paused.end();
    let ledger = Ledger::from_copy(&game.read("ledger")).unwrap();
    let servers = ledger.servers(state(&game, "live").live.unwrap());
    assert_eq!(servers.map(|it| &it.origins), Some(&vec![address]));
}
