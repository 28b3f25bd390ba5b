//! A game in a named store, which is a folder or a bucket: `init`, `push`, `promote`, `list` and `repair`.

use std::fs;
use std::process::Command;

use patchswarm_trust::{ChangeId, Draft, Ledger, PatchId, ReleaseEntry};
use serde_json::{Value, json};

use crate::harness::{Launch, MIB, Process};
use crate::s3::{self, BUCKET, Proxy, Server};
use crate::updates::assert_holds;
use crate::uploads::site;

/// A studio's folder, and the store that it pushes to.
pub(crate) struct Game {
    pub(crate) launch: Launch,
    /// Where the web serves the store.
    pub(crate) url: String,
    pub(crate) pin: String,
    /// The studio's commands go through the proxy. Players and origins do not.
    pub(crate) bucket: Option<(Server, Proxy)>,
}

impl Game {
    pub(crate) fn in_a_folder() -> Self {
        Self::before_init(None).initialised()
    }

    pub(crate) fn in_a_bucket() -> Option<Self> {
        Some(Self::before_init(Some(Server::minio()?)).initialised())
    }

    pub(crate) fn before_init(server: Option<Server>) -> Self {
        let launch = Launch::new(300_000, "");
        let url = match &server {
            Some(server) => format!("{}/{BUCKET}/sky", server.url()),
            None => format!("{}/www", site(&launch)),
        };
        let bucket = server.map(|server| (Proxy::before(&server), server)).map(|it| (it.1, it.0));
        Self { launch, url, pin: String::new(), bucket }
    }

    pub(crate) fn init_line(&self) -> String {
        let store = if self.bucket.is_some() { "s3://games/sky" } else { "www" };
        let (url, port) = (&self.url, self.launch.port);
        format!("init --store {store} --product sky --url {url} --origin localhost:{port} --open")
    }

    pub(crate) fn initialised(mut self) -> Self {
        let said = self.json(&format!("{} --direct {}", self.init_line(), self.url));
        self.pin = said["game"].as_str().unwrap().into();
        self
    }

    /// Has none of this machine's AWS settings. A bucket's are made up, and lead to loopback.
    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = self.launch.command(line);
        for (name, _) in std::env::vars().filter(|it| it.0.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("HOME", self.launch.path("home"));
        if let Some((_, proxy)) = &self.bucket {
            command
                .envs([("AWS_ACCESS_KEY_ID", s3::KEY_ID), ("AWS_SECRET_ACCESS_KEY", s3::SECRET)]);
            command.env("AWS_ENDPOINT_URL", &proxy.url);
        }
        command
    }

    pub(crate) fn start(&self, line: &str) -> Process {
        Process::spawn(self.command(line))
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub(crate) fn succeed(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The one object that the command prints with `--json`.
    #[track_caller]
    pub(crate) fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.succeed(&format!("{line} --json"))).unwrap()
    }

    /// Writes the build `vVERSION`, and returns the command that pushes it.
    pub(crate) fn push_line(&self, version: &str, channel: &str) -> String {
        fs::create_dir_all(self.launch.path(&format!("v{version}"))).unwrap();
        self.launch.write(&format!("v{version}/pak"), &self.launch.bytes);
        self.launch.write(&format!("v{version}/version"), version);
        format!("push v{version} --to {channel} --version {version}")
    }

    #[track_caller]
    pub(crate) fn push(&self, version: &str, channel: &str) -> Value {
        self.json(&self.push_line(version, channel))
    }

    pub(crate) fn live(&self, channel: &str) -> Value {
        self.json("list")["channels"][channel]["live"].clone()
    }

    /// Returns once it serves a release.
    pub(crate) fn origin(&self, channels: &[&str]) -> Process {
        let mut origin = self.start_origin(channels);
        origin.expect("started");
        origin
    }

    pub(crate) fn start_origin(&self, channels: &[&str]) -> Process {
        let urls = Vec::from_iter(channels.iter().map(|it| format!("{}/{it}.channel", self.url)));
        self.start(&format!(
            "origin --follow {} --store origin --key keys/origin-0.key --publisher {} --json --no-http \
             --listen 127.0.0.1:{}",
            urls.join(" "),
            self.pin,
            self.launch.port
        ))
    }

    /// An origin that has no release reports nothing.
    #[track_caller]
    pub(crate) fn wait_for_the_origins_port(&self) {
        let is_open = |_| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            std::net::TcpStream::connect(("127.0.0.1", self.launch.port)).is_ok()
        };
        assert!((0..600).any(is_open), "the origin has opened no port");
    }

    pub(crate) fn update(&self, channel: &str) -> Process {
        let (url, pin) = (&self.url, &self.pin);
        self.launch
            .start(&format!("update {url}/{channel}.channel --install game --publisher {pin}"))
    }

    #[track_caller]
    pub(crate) fn assert_gives(&self, channel: &str, version: &str) {
        self.update(channel).expect_success();
        assert_holds(&self.launch, "game", &format!("v{version}"));
    }

    pub(crate) fn read(&self, name: &str) -> Vec<u8> {
        match &self.bucket {
            Some((server, _)) => server.get(&format!("sky/{name}")).1,
            None => self.launch.read(&format!("www/{name}")),
        }
    }

    /// As a restore from a backup would.
    pub(crate) fn overwrite(&self, name: &str, bytes: &[u8]) {
        let Some((server, _)) = &self.bucket else {
            return crate::channels::replace(&self.launch, &format!("www/{name}"), bytes);
        };
        self.launch.write("upload", bytes);
        let file = format!("@{}", self.launch.path("upload").display());
        assert!(server.put(&format!("/sky/{name}"), &file));
    }

    #[track_caller]
    pub(crate) fn assert_copy_is_current(&self, channel: &str) {
        let id = |name: &str| Ledger::from_copy(&self.read(name)).unwrap().id();
        assert_eq!(id(&format!("{channel}.channel")), id("ledger"), "{channel}");
    }
}

/// Makes two tests of a function that takes a new game.
macro_rules! in_both_stores {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn in_a_folder() {
                super::$name(&super::Game::in_a_folder());
            }

            #[test]
            fn in_a_bucket() {
                super::Game::in_a_bucket().inspect(super::$name);
            }
        }
    )*};
}

in_both_stores!(
    a_game_is_pushed_promoted_and_rolled_back,
    a_hotfix_from_an_empty_runner_moves_little,
    overlapping_pushes_all_land,
    a_restored_store_is_repaired_from_an_origin,
    the_next_command_brings_a_stale_channel_file_up_to_date,
    a_long_ledgers_copies_are_not_fetched_and_are_still_kept_current,
    a_damaged_ledger_is_made_again_from_its_copies,
    an_origin_reboots_alone_and_players_update_while_it_is_down,
    a_command_that_is_given_a_channel_goes_through_the_store,
);

fn a_game_is_pushed_promoted_and_rolled_back(game: &Game) {
    assert_eq!(game.json("list")["channels"], json!({}));
    assert_eq!(game.push("1.0", "live")["state"], "pending");
    game.succeed("promote 1.0 --to beta");
    let _origin = game.origin(&["live", "beta"]);
    game.assert_gives("live", "1.0");

    assert_eq!(game.push("1.1", "beta")["state"], "live");
    assert_eq!((game.live("live"), game.live("beta")), (json!("1.0"), json!("1.1")));
    game.assert_gives("live", "1.0");
    assert_eq!(game.json("promote 1.1 --to live")["state"], "live");
    game.assert_gives("live", "1.1");

    game.succeed("withdraw 1.1 --reason crashes");
    game.update("live").expect_failure(11, "crashes");
    game.start("promote 1.1 --to live").expect_failure(11, "crashes");
    game.succeed("promote 1.0 --to live");
    game.assert_gives("live", "1.0");
    assert_eq!(game.json("list")["releases"][0]["withdrawn"], "crashes");
    assert!(game.succeed("list").contains("crashes"));
}

fn a_hotfix_from_an_empty_runner_moves_little(game: &Game) {
    let mut pak = vec![0; 48 * MIB];
    rand::fill(&mut pak[..]);
    let first = game.push_line("1.0", "live");
    game.launch.write("v1.0/pak", &pak);
    let whole = game.json(&format!("{first} --level 1"))["written_bytes"].as_u64().unwrap();
    assert!(whole > 48 * MIB as u64);

    fs::create_dir(game.launch.path("runner")).unwrap();
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    game.launch.write("runner/patchswarm.toml", settings.replace("\"www\"", "\"../www\""));
    game.launch.copy("keys/publisher.key", "runner/secret");
    pak[20 * MIB] ^= 1;
    game.push_line("1.1", "live");
    game.launch.write("v1.1/pak", &pak);
    let mut hotfix =
        game.command("push ../v1.1 --to live --version 1.1 --publisher-key secret --json");
    hotfix.current_dir(game.launch.path("runner"));
    let said = Process::spawn(hotfix).expect("pushed");
    let moved = said["read_bytes"].as_u64().unwrap() + said["written_bytes"].as_u64().unwrap();
    assert!(moved < whole / 16, "{said}");
    assert!(said["deltas"][0]["bytes"].as_u64().unwrap() < 1000, "{said}");
    assert_eq!(fs::read_dir(game.launch.path("runner")).unwrap().count(), 2);

    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.1");
}

fn overlapping_pushes_all_land(game: &Game) {
    game.push("0", "live");
    let channels = ["live", "beta", "a", "b", "c", "d"];
    let lines = channels.map(|it| game.push_line(&format!("1-{it}"), it));
    lines.map(|it| game.start(&it)).iter_mut().for_each(Process::expect_success);
    channels.iter().for_each(|it| game.assert_copy_is_current(it));
    let listed = game.json("list");
    for channel in channels {
        assert_eq!(listed["channels"][channel]["live"], format!("1-{channel}"));
    }
    assert_eq!(listed["pushes"], json!([]));
}

fn a_restored_store_is_repaired_from_an_origin(game: &Game) {
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.push("1.1", "live");
    let names = ["ledger", "live.channel", "objects.statement"];
    let backup = names.map(|it| game.read(it));
    game.succeed("withdraw 1.1");
    game.push("1.2", "live");
    names.iter().zip(backup).for_each(|(name, bytes)| game.overwrite(name, &bytes));
    assert_eq!(game.live("live"), "1.1");

    assert_eq!(game.json("repair")["confirmed"], true);
    game.assert_copy_is_current("live");
    assert_eq!(game.live("live"), "1.2");
    game.start("promote 1.1 --to live").expect_failure(11, "withdrawn");
    game.assert_gives("live", "1.2");
}

/// A command that is killed between its swap and its copies leaves this.
fn the_next_command_brings_a_stale_channel_file_up_to_date(game: &Game) {
    game.push("1.0", "live");
    let stale = game.read("live.channel");
    game.push("1.1", "live");
    for line in ["list", "promote 1.0 --to beta", "promote 9.9 --to beta"] {
        game.overwrite("live.channel", &stale);
        game.start(line).end();
        game.assert_copy_is_current("live");
    }
}

fn a_long_ledgers_copies_are_not_fetched_and_are_still_kept_current(game: &Game) {
    game.push("1.0", "live");
    let first = Ledger::from_bytes(&game.read("ledger")).unwrap();
    let (mut draft, (_, entry)) =
        (Draft::after(&first, ChangeId([1; 16])), first.releases().next().unwrap());
    (0..1000).for_each(|_| {
        draft.set_release(
            PatchId(rand::random()),
            ReleaseEntry { version: "0".into(), ..entry.to_entry() },
        )
    });
    let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/publisher.key")).unwrap();
    game.overwrite("ledger", &draft.sign(&key, first.signed_ms()).unwrap().to_bytes());
    let _origin = game.origin(&["live"]);
    assert_eq!(game.json("list")["release_count"], 1001);

    let stale = game.read("live.channel");
    let read = game.push("1.1", "live")["read_bytes"].as_u64().unwrap();
    assert!(read < stale.len() as u64 * 3 / 2 + 300_000, "{read} of {}", stale.len());
    for damaged in [&stale[..], b""] {
        game.overwrite("live.channel", damaged);
        game.succeed("list");
        game.assert_copy_is_current("live");
    }
    game.assert_gives("live", "1.1");
}

fn a_damaged_ledger_is_made_again_from_its_copies(game: &Game) {
    game.push("1.0", "live");
    game.overwrite("ledger", &game.read("ledger")[..100]);
    game.start(&game.push_line("1.1", "live")).expect_failure(3, "patchswarm repair");
    game.start("repair").expect_failure(7, "does not answer");
    assert_eq!(game.live("live"), "1.0");
}

fn an_origin_reboots_alone_and_players_update_while_it_is_down(game: &Game) {
    game.push("1.0", "live");
    let origin = game.origin(&["live"]);
    game.push("1.1", "live");
    drop(origin);
    game.start("withdraw 1.1 --reason crashes").expect_failure(7, "no peer answered");
    game.update("live").expect_failure(11, "crashes");
    game.push("1.2", "live");
    game.assert_gives("live", "1.2");

    game.launch.reboot();
    let _origin = game.origin(&["live"]);
    game.succeed("withdraw 1.1");
    assert_eq!(game.push("1.3", "live")["state"], "live");
    game.assert_gives("live", "1.3");
}

fn a_command_that_is_given_a_channel_goes_through_the_store(game: &Game) {
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.push("1.1", "live");
    fs::remove_file(game.launch.path("patchswarm.toml")).unwrap();
    let said = game.succeed(&format!("withdraw {}/live.channel --release 1.1", game.url));
    assert!(said.contains("\nstore ") && !said.contains("to upload"), "{said}");
    assert_eq!(Ledger::from_bytes(&game.read("ledger")).unwrap().withdrawals().count(), 1);
    game.assert_copy_is_current("live");
}

#[test]
fn a_withdrawal_reaches_the_origins_while_the_store_is_gone() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let mut origin = game.origin(&["live"]);
    game.assert_gives("live", "1.0");
    fs::rename(game.launch.path("www"), game.launch.path("cache")).unwrap();
    game.start("withdraw cache/live.channel --release 1.0")
        .expect_failure(1, "1 origin(s) have taken it");
    origin.expect("withdrawn");

    fs::rename(game.launch.path("cache"), game.launch.path("www")).unwrap();
    game.succeed("repair");
    assert!(game.json("list")["releases"][0]["withdrawn"].is_string());
}

#[test]
fn a_version_is_withdrawn_at_the_origins_while_no_copy_of_the_store_can_be_read() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("1.1", "beta");
    let mut origin = game.origin(&["live", "beta"]);
    game.assert_gives("beta", "1.1");
    fs::rename(game.launch.path("www"), game.launch.path("gone")).unwrap();
    game.start("withdraw 1.1 --reason crashes").expect_failure(1, "1 origin(s) have taken it");
    origin.expect("withdrawn");

    fs::create_dir(game.launch.path("alone")).unwrap();
    game.launch.copy("keys/publisher.key", "alone/key");
    let line = "withdraw 1.0 --publisher-key alone/key";
    game.start(line).expect_failure(1, "0 origin(s)");
    let key = patchswarm_runtime::files::read_key(&game.launch.path("keys/origin-0.key")).unwrap();
    let peer = format!("--peer {}@127.0.0.1:{}", key.id(), game.launch.port);
    game.start(&format!("{line} {peer}")).expect_failure(1, "1 origin(s)");

    fs::rename(game.launch.path("gone"), game.launch.path("www")).unwrap();
    game.update("beta").expect_failure(11, "crashes");
    assert_eq!(game.push("1.2", "live")["state"], "live");
    assert_eq!(Ledger::from_bytes(&game.read("ledger")).unwrap().withdrawals().count(), 2);
    game.assert_gives("live", "1.2");
}

#[test]
fn release_and_promote_still_work_in_a_folder_that_is_a_store() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.push_line("1.1", "live");
    let launch =
        format!("--product sky --origin localhost:{} --open --keys keys", game.launch.port);
    game.succeed(&format!("release v1.1 --name 1.1 {launch} --out out --force"));
    game.succeed("promote out/public/release.manifest --channel www/live.channel --copy");
    assert_eq!(game.live("live"), "1.1");
    game.assert_gives("live", "1.1");
    game.push("1.2", "live");
    game.assert_gives("live", "1.2");
}

#[test]
fn a_game_in_a_store_is_handed_over_to_a_new_key() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live", "next"]);
    game.succeed(&format!("{} --sealed", game.push_line("2.0", "next")));
    game.succeed("identity --state new");
    let new = "--publisher-key new/identity.key";
    game.succeed(&format!("promote 1.0 --to live {new} --previous-key keys/publisher.key"));
    let push = game.push_line("1.1", "live");
    game.start(&push).expect_failure(4, "handed the game over");
    game.succeed(&format!("{push} {new}"));
    game.assert_gives("live", "1.1");
    game.succeed(&format!("unlock 2.0 {new} --key keys/publisher.key"));
    game.assert_gives("next", "2.0");
}

#[test]
fn init_imports_a_site_of_the_last_release() {
    let (game, stored) = (Game::before_init(None), crate::stored::unpacked("7b128498"));
    game.launch.copy(stored.path("running").to_str().unwrap(), ".");
    let key = "--publisher-key new-key/identity.key";
    let init =
        format!("init --store www --product sea --url {} {key} --origin 127.0.0.1:9402", game.url);
    game.start(&init).expect_failure(2, "origins are 127.0.0.1:9400, 127.0.0.1:9402");
    assert_eq!(
        game.json(&format!("{init} 127.0.0.1:9400"))["imported"],
        json!(["beta", "live", "next"])
    );

    assert_eq!([game.live("live"), game.live("beta")], ["v4", "v5"]);
    game.start(&format!("promote v2 --to live {key}")).expect_failure(11, "withdrawn");
    game.launch.copy("v4", "v7");
    game.launch.write("v7/hotfix", "");
    let push = format!("push v7 --to live --version v7 {key}");
    game.start(&push).expect_failure(2, "--exclude");
    let pushed = game.json(&format!("{push} --exclude *.pdb"));
    assert_eq!(pushed["deltas"][0]["from"], "v4");
    assert!(pushed["base_bytes"].as_u64().unwrap() > 0);

    let amend = format!("amend v7 --add-origin 127.0.0.1:9403 --origins-down {key}");
    game.start(&amend).expect_failure(2, "could not serve");
    // No origin runs, so nobody holds the amendment yet.
    game.start(&format!("{amend} --force")).end();
    let origins = game.json("list")["origins"].to_string();
    assert!(origins.contains("127.0.0.1:9403"), "{origins}");
}

#[test]
fn an_open_game_stays_open_when_init_imports_it() {
    let mut game = Game::before_init(None);
    crate::channels::add_release(&game.launch, 1, "--product sky --open --name 1");
    game.succeed(&format!("{} --copy", crate::channels::promotion(1, "www/live.channel")));
    game.launch.copy("r1", "keys");
    let said = game.json(&game.init_line().replace(" --open", ""));
    game.pin = said["game"].as_str().unwrap().into();
    let _origin = game.origin(&["live"]);
    game.push("2", "live");
    game.assert_gives("live", "2");
}

#[test]
fn init_copies_in_a_release_that_lies_outside_the_site() {
    let mut game = Game::before_init(None);
    crate::channels::add_release(&game.launch, 1, "--product sky --open --name 1");
    game.succeed(&crate::channels::promotion(1, "www/live.channel"));
    let said = game.json(&format!("{} --publisher-key r1/publisher.key", game.init_line()));
    game.pin = said["game"].as_str().unwrap().into();
    fs::remove_dir_all(game.launch.path("r1/public")).unwrap();
    game.launch.copy("r1", "keys");
    let _origin = game.origin(&["live"]);
    game.succeed("vouch");
    game.assert_gives("live", "1");
}

#[test]
fn a_push_that_is_run_again_makes_no_second_release_and_undoes_no_later_one() {
    let game = Game::in_a_folder();
    let first = game.push("1.0", "live");
    assert_eq!(game.push("1.0", "live")["patch"], first["patch"]);
    game.push("1.1", "live");
    game.start(&game.push_line("1.0", "live")).expect_failure(5, "promote 1.0 --to live");
    game.launch.write("v1.1/version", "another");
    game.start("push v1.1 --to live --version 1.1").expect_failure(5, "another --version");
    assert_eq!(game.live("live"), "1.1");
    assert_eq!(game.json("list")["releases"].as_array().unwrap().len(), 2);
}

#[test]
fn a_push_that_is_run_again_undoes_no_promotion() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("2.0", "beta");
    game.push("1.1", "live");
    game.succeed("promote 2.0 --to live");
    game.start(&game.push_line("1.1", "live")).expect_failure(5, "promote 1.1 --to live");
    assert_eq!(game.live("live"), "2.0");

    game.push("2.1", "live");
    game.succeed("promote 2.0 --to live");
    game.start(&game.push_line("2.1", "live")).expect_failure(5, "promote 2.1 --to live");
    assert_eq!(game.live("live"), "2.0");
}

#[test]
fn a_running_push_undoes_no_promotion() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("2.0", "beta");
    // The push waits at its first object for as long as the file `held` exists.
    let hold = r#"
        char *strstr(const char *, const char *);
        int fsync(int file) {
            char link[64], path[4096] = {0};
            __builtin_sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            if (!strstr(path, "www/objects/") || access("held", 0)) return 0;
            write(1, "held\n", 5);
            while (!access("held", 0)) usleep(10000);
            return 0;
        }"#;
    game.launch.write("held", "");
    let mut command = game.command(&(game.push_line("1.1", "live") + " --json"));
    game.launch.preload(&mut command, hold);
    let mut hotfix = Process::spawn(command);
    hotfix.expect_line("held");
    game.succeed("promote 2.0 --to live");
    fs::remove_file(game.launch.path("held")).unwrap();
    assert_eq!(hotfix.expect("pushed")["state"], "superseded");
    hotfix.expect_success();
    assert_eq!(game.live("live"), "2.0");
    game.succeed("promote 1.1 --to live");
    game.push("1.2", "live");
    assert_eq!(game.live("live"), "1.2");
}

#[test]
fn repair_fails_while_a_channel_names_a_release_that_the_store_has_lost() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    let names = ["ledger", "live.channel", "objects.statement"];
    let backup = names.map(|it| game.read(it));
    let lost = game.push("1.1", "live")["patch"].as_str().unwrap().to_owned();
    fs::remove_dir_all(game.launch.path(&format!("www/releases/{lost:.16}"))).unwrap();
    names.iter().zip(backup).for_each(|(name, bytes)| game.overwrite(name, &bytes));

    game.start("repair").expect_failure(5, "1.1 on live");
    game.start(&game.push_line("1.2", "live")).expect_failure(5, "promote a release");
    game.succeed("promote 1.0 --to live");
    game.succeed("repair");
    game.push("1.2", "live");
    game.assert_gives("live", "1.2");
}

#[test]
fn a_push_follows_one_from_a_machine_whose_clock_is_ahead() {
    let game = Game::in_a_folder();
    let ahead = patchswarm_runtime::unix_ms() + 3_600_000;
    game.succeed(&format!("{} --number {ahead}", game.push_line("1.0", "live")));
    assert_eq!(game.push("1.1", "live")["number"], ahead + 1);
    assert_eq!(game.live("live"), "1.1");
}

#[test]
fn no_two_channels_differ_only_in_case() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.start("promote 1.0 --to Live").expect_failure(2, "only in case");
}

#[test]
fn a_folder_that_is_full_gives_a_clear_error_and_loses_nothing() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let push = game.push_line("1.1", "live");
    // The store's drafts end in `.new`, and the scratch folder's objects do not.
    let no_room = r#"
        int *__errno_location(void);
        char *strstr(const char *, const char *);
        int fsync(int file) {
            char link[64], path[4096] = {0};
            __builtin_sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            if (!strstr(path, "www/objects/") || !strstr(path, ".new")) return 0;
            return *__errno_location() = 28, -1;
        }"#;
    let mut command = game.command(&push);
    game.launch.preload(&mut command, no_room);
    Process::spawn(command).expect_failure(8, "the store has no room");
    assert_eq!((game.live("live"), &game.json("list")["pushes"]), (json!("1.0"), &json!([])));
    game.succeed(&push);
    game.assert_gives("live", "1.1");
}

#[test]
fn a_push_to_a_channel_that_no_origin_follows_does_not_wait() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    assert_eq!(game.push("1.1", "beta")["state"], "pending");
    assert_eq!(game.live("beta"), "1.1");
}

#[test]
fn a_release_does_not_go_live_while_the_origins_cannot_fetch_it() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let pushed = game.push("1.1", "beta");
    let manifest =
        game.launch.path(&format!("www/releases/{:.16}", pushed["patch"].as_str().unwrap()));
    let objects =
        patchswarm_runtime::files::read_manifest(&manifest.join("release.manifest")).unwrap();
    let last = objects.object_path(objects.layout().generations() - 1).unwrap();
    let (object, name) = (game.read(&format!("objects/{last}")), format!("objects/{last}"));
    game.overwrite(&name, &vec![0; object.len()]);
    let _origin = game.origin(&["live"]);
    game.start("promote 1.1 --to live --wait 2s").expect_failure(7, "no origin serves 1.1");
    game.assert_gives("live", "1.0");
    game.overwrite(&name, &object);
    assert_eq!(game.json("promote 1.1 --to live")["state"], "live");
}

#[test]
fn a_push_notices_that_the_store_has_lost_its_bases_objects() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    fs::remove_dir_all(game.launch.path("www/objects")).unwrap();
    game.start(&game.push_line("1.1", "live")).expect_failure(5, "--no-base");
    assert_eq!(game.json("list")["pushes"], json!([]));
    game.succeed("push v1.1 --to live --version 1.1 --no-base");
    let _origin = game.origin(&["live"]);
    game.assert_gives("live", "1.1");
}

#[test]
fn a_sealed_push_is_unlocked_with_the_publishers_key_alone() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let _origin = game.origin(&["live"]);
    game.succeed(&format!("{} --sealed", game.push_line("2.0", "live")));
    let mut waiting = game.update("live");
    waiting.expect_verified(300_000);
    assert!(!game.launch.has("game/version"));
    game.succeed("unlock 2.0");
    waiting.expect_success();
    assert_holds(&game.launch, "game", "v2.0");
}

#[test]
fn an_added_origin_holds_for_other_channels_and_later_pushes() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    game.push("2.0", "beta");
    let _origin = game.origin(&["live"]);
    let second = format!("127.0.0.1:{}", crate::harness::free_port());
    game.succeed(&format!("amend 1.0 --add-origin {second}"));
    game.push("1.1", "live");
    let spare =
        patchswarm_runtime::files::read_key(&game.launch.path("keys/origin-1.key")).unwrap();
    for channel in ["www/live.channel", "www/beta.channel"] {
        let manifest = patchswarm_runtime::load_manifest(&game.launch.path(channel), None).unwrap();
        let added = &manifest.terms().origins[1];
        assert_eq!((added.key, &added.address), (spare.id(), &second));
    }
    game.start("withdraw 1.0").expect_failure(7, &second);
}

#[test]
fn a_channel_with_a_validity_is_renewed_in_the_store() {
    let game = Game::in_a_folder();
    game.launch.write(
        "patchswarm.toml",
        [game.launch.read("patchswarm.toml"), b"valid = \"1h\"".into()].concat(),
    );
    game.push("1.0", "live");
    let expiry = || game.json("list")["channels"]["live"]["expires_ms"].as_u64().unwrap();
    let before = expiry();
    game.succeed("renew");
    assert!(expiry() > before);
    let renewed = Ledger::from_copy(&game.read("live.channel")).unwrap();
    assert_eq!(renewed.expires_ms("live.channel"), Some(expiry()));
}

#[test]
fn init_never_replaces_a_game_and_may_be_run_again() {
    let game = Game::in_a_folder();
    let (ledger, key) = (game.read("ledger"), game.launch.read("keys/publisher.key"));
    game.start(&game.init_line()).expect_failure(5, "patchswarm.toml exists");
    fs::remove_file(game.launch.path("patchswarm.toml")).unwrap();
    let stranger = format!("{} --publisher-key other/publisher.key", game.init_line());
    game.start(&stranger).expect_failure(5, "holds a game already");
    game.start(&game.init_line().replace("sky", "sea")).expect_failure(5, "holds a game already");
    assert!(!game.launch.has("other") && game.read("ledger") == ledger);

    assert_eq!(game.json(&game.init_line())["game"], game.pin);
    assert_eq!(game.launch.read("keys/publisher.key"), key);
    game.push("1.0", "live");
}

#[test]
fn a_second_init_keeps_the_options_that_it_leaves_out() {
    let game = Game::before_init(None);
    game.succeed(&format!("{} --direct {} --valid 7d", game.init_line(), game.url));
    game.push("1.0", "live");
    game.succeed(&format!("{} --config two.toml", game.init_line().replace(" --open", "")));
    assert_eq!(game.launch.read("two.toml"), game.launch.read("patchswarm.toml"));
    assert!(game.json("list")["channels"]["live"]["expires_ms"].is_u64());
}

#[test]
fn init_refuses_what_cannot_work_and_writes_nothing() {
    let game = Game::before_init(None);
    let cached = crate::web::scripted(|_, caller| crate::web::reply(caller, 200, b"round 0"));
    for (from, to, advice) in [
        ("--store www", "--store gs://games", "s3://BUCKET"),
        ("--store www", "--store https://example.test/a", "s3://BUCKET"),
        ("--store www", "--store .", "would give it away"),
        ("--open", "--direct http://example.test/a", "https://"),
        ("--open", &format!("--direct {cached}"), "new content at once"),
        ("--open", "--time-server time.test", "nts://"),
        (&format!("--origin localhost:{}", game.launch.port), "", "--origin"),
    ] {
        game.start(&game.init_line().replace(from, to)).expect_failure(2, advice);
        let written = ["patchswarm.toml", "keys", "www/ledger", "gs:", "https:"];
        assert!(!written.iter().any(|it| game.launch.has(it)), "{to}");
    }
}

#[test]
fn init_imports_a_site_and_its_players_carry_on() {
    let mut game = Game::before_init(None);
    for number in 1..=2 {
        let keys = if number > 1 { "--keys r1" } else { "" };
        crate::channels::add_release(
            &game.launch,
            number,
            &format!("{keys} --product sky --open --name {number}"),
        );
        game.succeed(&format!("{} --copy", crate::channels::promotion(number, "www/live.channel")));
    }
    game.start("withdraw r1/public/release.manifest --publisher-key r1/publisher.key").end();
    game.start(&game.init_line()).expect_failure(5, "holds a game already");
    let said = game.json(&format!("{} --publisher-key r1/publisher.key", game.init_line()));
    game.pin = said["game"].as_str().unwrap().into();
    assert_eq!(said["imported"], json!(["live"]));
    game.launch.copy("r1", "keys");

    let _origin = game.origin(&["live"]);
    game.succeed("vouch");
    game.assert_gives("live", "2");
    game.start("promote 1 --to live").expect_failure(11, "withdrawn");
    assert!(game.push("3", "live")["base_bytes"].as_u64().unwrap() >= 300_000);
    game.assert_gives("live", "3");
}

#[test]
fn wrong_settings_keys_and_names_change_nothing() {
    let game = Game::in_a_folder();
    let (push, ledger) = (game.push_line("1.0", "live"), game.read("ledger"));
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    let stranger = patchswarm_trust::Identity::from_bytes(&[7; 32]).id().to_string();
    let bare = patchswarm_store::Address::Folder(game.launch.path("bare"));
    patchswarm_store::Store::create(&bare, &Default::default()).unwrap();
    for (from, to, code, advice) in [
        ("open =", "opne =", 2, "unknown field `opne`"),
        ("\"www\"", "\"ww\"", 1, "correct `store`"),
        ("\"www\"", "\"pub\"", 1, "is not a store"),
        ("\"www\"", "\"bare\"", 5, "has no ledger"),
        (&game.pin, &stranger, 5, "another game"),
        ("/www\"", "/moved\"", 5, "patchswarm repair"),
    ] {
        game.launch.write("wrong.toml", settings.replace(from, to));
        game.start(&format!("{push} --config wrong.toml")).expect_failure(code, advice);
    }
    game.start(&format!("{push} --config none.toml")).expect_failure(2, "patchswarm init");
    game.start(&format!("{push} --publisher-key pub/publisher.key")).expect_failure(4, "key");
    game.start("push v1.0 --to ../live --version 1.0").expect_failure(2, "channel");
    game.start("promote 1.0 --to live").expect_failure(2, "no release");
    assert!(game.read("ledger") == ledger);
}
