//! A game that 8d381e4a left in a folder store and in a bucket: `8d381e4a-named` in `../stored/README.md`.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::fixed_ports::Network;
use crate::harness::{Launch, PATIENCE, Process};
use crate::s3::{KEY_ID, SECRET};
use crate::stored::{line_in, with_archive};

struct Game {
    /// First, so that it ends before its folder is deleted.
    web: Option<Process>,
    launch: Launch,
    network: Network,
    folder: &'static str,
    url: &'static str,
}

impl Game {
    fn in_a_folder() -> Option<Self> {
        let mut game = Self::unpacked("folder", "http://127.0.0.1:9480/www");
        game.start_web("python3 -m http.server --bind 127.0.0.1 9480")?;
        game.repeat(&format!("curl -qfs -o /dev/null {}/ledger", game.url));
        Some(game)
    }

    fn in_a_bucket() -> Option<Self> {
        let mut game = Self::unpacked("bucket", "http://127.0.0.1:9000/games/sky");
        game.start_web("minio server --quiet --address 127.0.0.1:9000 minio")?;
        game.repeat("mc mb --ignore-existing local/games");
        game.repeat("mc anonymous set download local/games");
        game.repeat("mc mirror --quiet --overwrite www local/games/sky");
        Some(game)
    }

    fn unpacked(folder: &'static str, url: &'static str) -> Self {
        let launch = with_archive("8d381e4a-named");
        Self { web: None, launch, network: Network::new(), folder, url }
    }

    fn start_web(&mut self, line: &str) -> Option<()> {
        let program = line.split(' ').next().unwrap();
        if Command::new(program).arg("--version").output().is_err() {
            crate::skip(&format!("{program} is not installed"));
            return None;
        }
        // Its log of requests would fill a pipe.
        let mut quiet = self.tool("sh -c");
        quiet.arg(format!("exec {line} 2>web.log"));
        self.web = Some(Process::spawn(quiet));
        Some(())
    }

    /// Runs a tool until it succeeds, which it does once the web server is up.
    fn repeat(&self, line: &str) {
        let deadline = Instant::now() + PATIENCE;
        while !self.tool(line).output().unwrap().status.success() {
            assert!(Instant::now() < deadline, "{line} keeps failing");
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn tool(&self, line: &str) -> Command {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).envs([("MINIO_ROOT_USER", KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET)]);
        command.envs(["MINIO_UPDATE", "MINIO_BROWSER", "MC_UPDATE"].map(|it| (it, "off")));
        command.env("MINIO_CI_CD", "1").env("MC_CONFIG_DIR", self.launch.path("mc"));
        command.env("MC_HOST_local", format!("http://{KEY_ID}:{SECRET}@127.0.0.1:9000"));
        self.placed(command)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.launch.command(line);
        for (name, _) in std::env::vars().filter(|it| it.0.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.envs([("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET)]);
        command.env("HOME", self.launch.path("home"));
        self.placed(command)
    }

    fn placed(&self, command: Command) -> Command {
        let mut command = self.network.enter(command);
        command.current_dir(self.launch.path(self.folder));
        command
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        let output = self.command(&format!("{line} --json")).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn read(&self, name: &str) -> Vec<u8> {
        self.launch.read(&format!("{}/{name}", self.folder))
    }

    fn pin(&self) -> String {
        format!("--publisher {}", line_in(&self.launch, &format!("{}/game.id", self.folder)))
    }

    fn origin(&self) -> Process {
        let channels = ["live", "beta", "next"].map(|it| format!("{}/{it}.channel", self.url));
        let own = "--store origin.store --state origin.state --key keys/origin-0.key --no-http";
        let line = format!("origin --follow {} {own} {} --json", channels.join(" "), self.pin());
        let mut origin = Process::spawn(self.command(&line));
        origin.expect("started");
        origin
    }

    /// With the player's stored identity and ticket. Its cohort is not among the rollout's 1%.
    #[track_caller]
    fn assert_gets(&self, player: &str, build: &str) {
        let own = format!("--install {player} --state {player}.state --ticket {player}.ticket");
        let line = format!("update {}/live.channel {own} {} --cohort ann", self.url, self.pin());
        Process::spawn(self.command(&format!("{line} --json"))).expect_success();
        let [found, built] = [player, build].map(|it| self.read(&format!("{it}/data/pak")));
        assert!(found == built, "{player} is not {build}");
    }
}

/// Fails unless `today` has every field of `stored`, with the same value.
#[track_caller]
fn assert_includes(today: &Value, stored: &Value) {
    match stored {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, it)| assert_includes(&today[name], it))
        }
        Value::Array(items) => {
            assert_eq!(today.as_array().unwrap().len(), items.len(), "{today} for {stored}");
            items.iter().enumerate().for_each(|(at, it)| assert_includes(&today[at], it));
        }
        _ => assert_eq!(today, stored),
    }
}

fn opens_whole_and_goes_on(game: Game) {
    let stored: Value = serde_json::from_slice(&game.read("list.json")).unwrap();
    assert_eq!(stored["pushes"].as_array().unwrap().len(), 1);
    assert_includes(&game.json("list --all"), &stored);
    let _origin = game.origin();
    ["current", "on-withdrawn", "newcomer"].into_iter().for_each(|it| game.assert_gets(it, "v3"));

    // The game's first ledger in today's format is signed by a granted key, which finishes its killed push.
    let ci = "--publisher-key ci.key";
    game.json(&format!("push v6 --version 6 --key-interval 500ms --to beta {ci}"));
    assert_eq!(game.json("list")["pushes"], serde_json::json!([]));
    game.json(&format!("promote 6 --to live {ci}"));
    game.assert_gets("current", "v6");
    game.json(&format!("rollback live --release 6 {ci}"));
    game.assert_gets("current", "v3");
    game.json("rollback live --release 3");
    game.json("prune --keep 1 --grace 0s");
    ["current", "newcomer"].into_iter().for_each(|it| game.assert_gets(it, "v1"));
    assert_eq!(game.read("current/settings.ini"), b"mine\n");
    assert!(!game.launch.has(&format!("{}/current/hd.pak", game.folder)));

    game.json("promote 5 --to live");
    game.json("unlock 5");
    game.assert_gets("newcomer", "v5");
}

#[test]
fn a_stored_folder_opens_whole_and_goes_on() {
    Game::in_a_folder().into_iter().for_each(opens_whole_and_goes_on);
}

#[test]
fn a_stored_bucket_opens_whole_and_goes_on() {
    Game::in_a_bucket().into_iter().for_each(opens_whole_and_goes_on);
}

/// See journal/bugs/copies-of-an-earlier-install-share-one-lot.md.
#[test]
#[should_panic(expected = "known issue: copies of an earlier install share one lot")]
fn copies_of_a_stored_install_fall_on_both_sides_of_a_rollout() {
    let game = Game::in_a_folder().unwrap();
    let _origin = game.origin();
    game.json("promote 4 --to live --percent 50");
    let side_of = |number| {
        let copy = format!("copy-{number}");
        assert!(game.tool(&format!("cp -a current {copy}")).status().unwrap().success());
        let own = format!("--install {copy} --state current.state --ticket current.ticket");
        let line = format!("update {}/live.channel {own} {} --json", game.url, game.pin());
        Process::spawn(game.command(&line)).expect_success();
        game.read(&format!("{copy}/data/pak"))
    };
    let first = side_of(0);
    let is_split = (1..12).any(|number| side_of(number) != first);
    assert!(is_split, "known issue: copies of an earlier install share one lot");
}
