//! A game in mid-life, with its servers and players: `running/` in `../stored/README.md`.
//!
//! These tests use only commands, and judge only what a studio or a player gets.

use std::fs;
use std::process::Command;

use crate::fixed_ports::Network;
use crate::harness::{Launch, Process};
use crate::stored::{line_in, unpacked};

const LIVE: &str = "www/live.channel";
const NEW_KEY: &str = "--publisher-key new-key/identity.key";

struct Game {
    launch: Launch,
    network: Network,
    pin: String,
}

impl Game {
    /// The studio imports its channels first, as the changelog says, and the daily job goes on with its key.
    fn stored() -> Self {
        let launch = unpacked("7b128498");
        let pin = format!("--publisher {}", line_in(&launch, "running/publisher.id"));
        let game = Self { launch, network: Network::new(), pin };
        game.run(&format!("repair {LIVE} {NEW_KEY}"));
        for channel in ["live", "beta", "next"] {
            game.run(&format!(
                "renew www/{channel}.channel --key new-key/renewal.key --origins-down"
            ));
        }
        game
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.network.enter(self.launch.command(line));
        command.current_dir(self.launch.path("running"));
        command
    }

    fn run(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn start(&self, line: &str) -> Process {
        Process::spawn(self.command(&format!("{line} --json")))
    }

    fn serve(&self, line: &str) -> Process {
        let mut server = self.start(&format!("{line} --no-http"));
        server.expect("started");
        server
    }

    fn follow(&self, role: &str, options: &str) -> Process {
        let channels = format!("{LIVE} www/beta.channel www/next.channel");
        self.serve(&format!("{role} --follow {channels} {} {options}", self.pin))
    }

    fn origin(&self) -> Process {
        self.follow("origin", "--store origin.store --state origin.state --key r1/origin-0.key")
    }

    /// With the ticket that the player has.
    fn resume(&self, source: &str, player: &str, options: &str) -> Process {
        let own = format!("--install {player} --state {player}.state --ticket {player}.ticket");
        self.start(&format!("update {source} {own} {} --product sea {options}", self.pin))
    }

    /// With a ticket of today.
    fn update(&self, source: &str, player: &str, options: &str) -> Process {
        let peer = self.run(&format!("identity --state {player}.state"));
        let ticket = self.run(&format!("ticket {source} {peer} --key r1/admission.key"));
        self.launch.write(&format!("running/{player}.ticket"), ticket);
        self.resume(source, player, options)
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.launch.path(&format!("running/{name}"))).ok()
    }

    fn delete(&self, folder: &str) {
        fs::remove_dir_all(self.launch.path(&format!("running/{folder}"))).unwrap();
    }

    /// `by-channel` has chosen the base part alone, and has settings of its own.
    #[track_caller]
    fn assert_has(&self, player: &str, build: &str) {
        self.run(&format!("installed --install {player}"));
        let found = |path| self.read(&format!("{player}/{path}"));
        let built = |path| Some(self.read(&format!("{build}/{path}")).unwrap());
        assert!(found("data/pak") == built("data/pak"), "{player} is not {build}");
        assert_eq!(found("game.pdb"), None);
        if player == "by-channel" {
            assert_eq!((found("hd.pak"), found("settings.ini")), (None, Some(b"mine\n".into())));
        } else {
            assert!(found("hd.pak") == built("hd.pak"), "{player} lacks a part of {build}");
        }
    }
}

#[test]
fn every_install_goes_on_to_the_live_release_from_the_origins_store() {
    let game = Game::stored();
    game.delete("www/objects");
    let _origin = game.origin();
    game.resume(LIVE, "newcomer", "").expect_success();
    game.assert_has("newcomer", "v4");
    for player in ["by-channel", "by-manifest", "on-withdrawn", "unlocked"] {
        game.update(LIVE, player, "").expect_success();
        game.assert_has(player, "v4");
    }
    assert_eq!(game.read("by-manifest/save").unwrap(), b"mine\n");
}

#[test]
fn stored_tickets_admit_both_kinds_of_seeder() {
    let game = Game::stored();
    game.delete("www/objects");
    let _origin = game.origin();
    let seeder = "--store seeder.store --ticket seeder.ticket --listen 127.0.0.1:9410";
    let helper = "plain/public/release.manifest plain/public --state helper.state";
    let helper = format!("seed {helper} --ticket helper.ticket --listen 127.0.0.1:0");
    for mut server in [game.follow("seed", seeder), game.serve(&helper)] {
        server.wait_until(|event| event["links"].as_u64() > Some(0)).unwrap();
        assert_eq!(server.count("turned_away"), 0);
    }
}

#[test]
fn the_withdrawal_holds_for_a_bare_manifest_a_stale_site_and_the_studio() {
    let game = Game::stored();
    let _origin = game.origin();
    game.resume("withdrawn.manifest", "late", "").expect_failure(11, "it crashes");
    game.resume("stale-www/live.channel", "late", "--ask-for 5s")
        .expect_failure(3, "patchswarm repair");
    assert_eq!(game.read("late/data/pak"), None);

    let line = format!("promote r2/public/release.manifest --copy --channel {LIVE} {NEW_KEY}");
    Process::spawn(game.command(&line)).expect_failure(11, "it crashes");
}

#[test]
fn the_pre_load_stays_sealed_until_it_is_unlocked_and_then_needs_nothing_fetched() {
    let game = Game::stored();
    let _origin = game.origin();
    game.resume("www/next.channel", "by-channel", "--ask-for 1s").expect_failure(13, "sealed");
    game.assert_has("by-channel", "v4");

    game.run(&format!("promote www/next.channel --channel {LIVE} {NEW_KEY}"));
    game.run(&format!("unlock {LIVE} --key r6/unlock.key {NEW_KEY}"));
    let mut player = game.resume(LIVE, "by-channel", "");
    assert_eq!(player.expect("planned")["download_bytes"], 0);
    player.expect_success();
    game.assert_has("by-channel", "v6");
}

#[test]
fn the_beta_is_served_by_the_origin_that_was_added_to_it() {
    let (game, beta) = (Game::stored(), "elsewhere/r5/public");
    game.launch.copy("running/www/objects", &format!("running/{beta}/objects"));
    let key = "--key elsewhere/r5/origin-1.key";
    let _added = game.serve(&format!("origin {beta}/release.manifest {beta} {key}"));
    let _first = game.origin();
    // The amendment has a deadline too, which would pace the download.
    game.update("www/beta.channel", "by-channel", "--min-mbit 100").expect_success();
    game.assert_has("by-channel", "v5");
    game.run(&format!("withdraw www/beta.channel --release v5 --reason leaked {NEW_KEY}"));
    game.update(LIVE, "by-channel", "--allow-older").expect_success();
    game.assert_has("by-channel", "v4");
}

#[test]
fn a_release_of_today_is_promoted_withdrawn_and_rolled_back() {
    let game = Game::stored();
    let _origin = game.origin();
    game.launch.copy("running/v4", "running/v7");
    game.launch
        .write("running/v7/data/pak", [game.read("v4/data/pak").unwrap(), b"fix".into()].concat());
    let terms = "--origin 127.0.0.1:9400 --key-interval 500ms --product sea --exclude *.pdb";
    game.run(&format!("release v7 {terms} --executable game --keys r4 --base r4/public --out r7"));
    let promote =
        |out| format!("promote {out}/public/release.manifest --copy --channel {LIVE} {NEW_KEY}");
    game.run(&promote("r7"));
    game.update(LIVE, "by-channel", "").expect_success();
    game.assert_has("by-channel", "v7");

    game.run(&format!("withdraw {LIVE} --publisher-key r7/publisher.key --reason slow"));
    game.run(&promote("r4"));
    game.update(LIVE, "by-channel", "").expect_success();
    game.assert_has("by-channel", "v4");

    let retired = format!("release v7 {terms} --keys r3 --base r4/public --out r8");
    Process::spawn(game.command(&retired)).expect_failure(4, "handed over");
}

#[test]
fn a_copy_of_a_plain_origin_confirms_its_release_once_it_is_vouched_for_again() {
    let mut game = Game::stored();
    // Only a channel has the handover.
    game.pin = format!("--publisher {}", line_in(&game.launch, "running/new-key.id"));
    let manifest = "plain/public/release.manifest";
    let _origin = game.serve(&format!("origin {manifest} plain/public --key plain/origin-0.key"));
    game.resume(manifest, "newcomer", "--ask-for 2s").expect_failure(13, "confirm");
    game.run(&format!("vouch r4/public/release.manifest {NEW_KEY}"));
    game.resume(manifest, "newcomer", "").expect_success();
    game.assert_has("newcomer", "v4");
}
