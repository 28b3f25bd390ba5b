//! Where an origin reads the ledger, when that makes it sure, and what it says when the source goes wrong.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use patchswarm_runtime::files::read_key;
use patchswarm_trust::{ChangeId, ChannelFile, ChannelState, Draft, PatchId};
use serde_json::Value;

use crate::channels::{self, LIVE, promote, replace, studio};
use crate::following::{self, expect};
use crate::harness::{Launch, Process};
use crate::http::Site;
use crate::named::Game;
use crate::only_a_yes::waits;
use crate::web::{Nginx, reply, scripted};

/// A game with one release in a folder, whose web server can be switched off.
struct Hosted {
    game: Game,
    is_down: Arc<AtomicBool>,
}

impl Hosted {
    fn new(has_direct_url: bool) -> Self {
        let (mut game, is_down) = (Game::before_init(None), Arc::new(AtomicBool::new(false)));
        let (root, down) = (game.launch.path(""), is_down.clone());
        let site = scripted(move |path, caller| {
            match fs::read(root.join(path[1..].split('?').next().unwrap())) {
                _ if down.load(Ordering::SeqCst) => reply(caller, 503, b""),
                Ok(bytes) => reply(caller, 200, &bytes),
                Err(_) => reply(caller, 404, b""),
            }
        });
        game.url = format!("{site}/www");
        let direct = if has_direct_url { format!("--direct {}", game.url) } else { String::new() };
        game.pin =
            game.json(&format!("{} {direct}", game.init_line()))["game"].as_str().unwrap().into();
        game.push("1", "live");
        Self { game, is_down }
    }

    fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Ordering::SeqCst);
    }

    /// Returns once it serves a release.
    fn origin(&self, channel: &str, options: &str) -> (Process, Site) {
        let Game { launch, pin, .. } = &self.game;
        let mut origin = self.game.start(&format!(
            "origin --follow {channel} --store origin --key keys/origin-0.key --publisher {pin} --json \
             --http 127.0.0.1:0 --listen 127.0.0.1:{} {options}",
            launch.port
        ));
        let site = Site::of(&mut origin);
        origin.expect("started");
        (origin, site)
    }

    fn follower(&self, options: &str) -> (Process, Site) {
        self.origin(&format!("{}/{LIVE}", self.game.url), options)
    }

    /// A new player, who has a copy of the store and so needs no web server.
    fn update(&self, copy: &str, options: &str) -> Process {
        let launch = &self.game.launch;
        fs::remove_dir_all(launch.path("game")).ok();
        launch.start(&format!("update {copy}/{LIVE} --install game {options}"))
    }
}

fn warnings(site: &Site) -> Vec<Value> {
    let mut warnings = site.json("/health")["warnings"].as_array().unwrap().clone();
    warnings.retain(|it| it.as_str().unwrap().starts_with("source") || it == "unsure");
    warnings
}

/// Waits until this is the only warning about the ledger, and checks that the dashboard names the same cause.
#[track_caller]
fn assert_warns(site: &Site, name: &str, cause: &str) {
    site.wait_until(|it| {
        warnings(it) == [name] && it.json("/health")["reasons"].to_string().contains(cause)
    });
    let problems = site.json("/api/overview")["problems"].take();
    let is_it = |it: &Value| it["kind"] == name && it["text"].as_str().unwrap().contains(cause);
    assert!(problems.as_array().unwrap().iter().any(is_it), "{problems}");
}

#[test]
fn with_a_direct_url_an_origin_reboots_with_nobodys_help_and_without_one_it_waits_for_the_owner() {
    for has_direct_url in [true, false] {
        let hosted = Hosted::new(has_direct_url);
        for has_lost_its_disk in [false, false, true] {
            hosted.game.launch.reboot();
            if has_lost_its_disk {
                fs::remove_dir_all(hosted.game.launch.path("origin")).unwrap();
            }
            let (_origin, site) = hosted.follower("");
            if !has_direct_url {
                assert_warns(&site, "unsure", "a cache may have answered");
                assert_eq!(waits(hosted.update("www", "--ask-for 1s")), "origin_unsure");
                hosted.game.succeed(if has_lost_its_disk {
                    "vouch"
                } else {
                    "promote 1 --to live"
                });
            }
            site.wait_until(|it| warnings(it).is_empty());
            hosted.update("www", "").expect_success();
        }
    }
}

#[test]
fn while_the_store_is_down_a_restart_confirms_and_a_reboot_waits_and_says_why() {
    let hosted = Hosted::new(true);
    let (mut origin, _) = hosted.follower("");
    hosted.update("www", "").expect_success();
    hosted.set_down(true);
    origin.kill().end();
    let (mut origin, _) = hosted.follower("");
    hosted.update("www", "").expect_success();

    origin.kill().end();
    hosted.game.launch.reboot();
    let (_origin, site) = hosted.follower("");
    assert_warns(&site, "unsure", "/www/ledger");
    assert_eq!(waits(hosted.update("www", "--ask-for 1s")), "origin_unsure");
    hosted.set_down(false);
    hosted.update("www", "").expect_success();
    assert_eq!(warnings(&site), [""; 0]);
}

#[test]
fn an_origin_with_the_settings_reads_the_store_itself() {
    let hosted = Hosted::new(true);
    drop(hosted.follower(""));
    hosted.set_down(true);
    hosted.game.launch.reboot();
    let _origin = hosted.follower("--config patchswarm.toml");
    hosted.update("www", "").expect_success();
}

#[test]
fn another_games_settings_end_an_origin() {
    let (ours, other) = (Hosted::new(true), Hosted::new(true));
    let Game { launch, url, pin, .. } = &ours.game;
    let follow = format!(
        "origin --follow {url}/{LIVE} --store origin --key keys/origin-0.key --publisher {pin}"
    );
    let settings = other.game.launch.path("patchswarm.toml");
    launch
        .start(&format!("{follow} --no-http --config {}", settings.display()))
        .expect_failure(2, "another game");
}

#[test]
fn a_restored_origin_behind_a_stale_channel_learns_of_a_withdrawal_from_the_store() {
    let hosted = Hosted::new(true);
    let launch = &hosted.game.launch;
    launch.copy("www", "stale");
    let stale = format!("stale/{LIVE}");
    let origin = hosted.origin(&stale, "");
    hosted.update("stale", "").expect_success();
    launch.copy("origin", "backup");
    hosted.game.succeed(&format!(
        "withdraw www/{LIVE} --publisher-key keys/publisher.key --reason crashes"
    ));
    drop(origin);
    fs::remove_dir_all(launch.path("origin")).unwrap();
    fs::rename(launch.path("backup"), launch.path("origin")).unwrap();

    hosted.set_down(true);
    let _origin = hosted.origin(&stale, "");
    assert_eq!(waits(hosted.update("stale", "--ask-for 1s")), "origin_unsure");
    hosted.set_down(false);
    hosted.update("stale", "").expect_failure(11, "crashes");
}

#[test]
fn an_origin_says_that_its_store_has_gone_back_or_forked_and_goes_on_until_the_repair() {
    let hosted = Hosted::new(true);
    let (game, launch) = (&hosted.game, &hosted.game.launch);
    let (backup, (_origin, site)) = (launch.read("www/ledger"), hosted.follower(""));
    game.push("2", "live");
    replace(launch, "www/ledger", &backup);
    assert_warns(&site, "source_gone_back", "/www/ledger");
    game.assert_gives("live", "2");

    let owner = read_key(&launch.path("keys/publisher.key")).unwrap();
    let restored = patchswarm_trust::Ledger::from_bytes(&backup).unwrap();
    let fork = Draft::after(&restored, ChangeId::random(&mut rand::rng())).sign(&owner, 1).unwrap();
    replace(launch, "www/ledger", &fork.to_bytes());
    assert_warns(&site, "source_forked", "/www/ledger");
    hosted.update("www", "").expect_success();
    game.succeed("repair");
    site.wait_until(|it| warnings(it).is_empty());
    game.assert_gives("live", "2");
}

#[test]
fn a_cache_that_admits_to_its_copy_makes_no_origin_sure() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let root = launch.path("");
    let cache = scripted(move |path, caller| {
        match fs::read(root.join(path[1..].split('?').next().unwrap())) {
            Ok(bytes) => {
                let head = format!(
                    "HTTP/1.1 200 \r\nAge: 600\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
                    bytes.len()
                );
                std::io::Write::write_all(caller, &[head.as_bytes(), &bytes].concat()).ok();
            }
            Err(_) => reply(caller, 404, b""),
        }
    });
    let mut origin = following::origin(&launch, &format!("{cache}/{LIVE}"), "");
    assert_warns(&Site::of(&mut origin), "unsure", "cache");
    expect(&mut origin, "started", &launch, 1);
    assert_eq!(waits(channels::update(&launch, LIVE, "--ask-for 1s")), "origin_unsure");
    launch.succeed(&format!("vouch {LIVE} --publisher-key r1/publisher.key"));
    channels::assert_gives(&launch, LIVE, "v1");
}

#[test]
fn a_large_channel_is_fetched_again_only_when_it_has_changed() {
    let launch = studio("--open");
    let small = ChannelFile::from_bytes(&promote(&launch, 1, "")).unwrap();
    let mut draft = Draft::after(&small.ledger, ChangeId::random(&mut rand::rng()));
    for number in 0..20 {
        let past = patchswarm_trust::Past::of_ids((0..100).map(|it| PatchId([it; 32])));
        draft
            .set_channel(&format!("{number}.channel"), ChannelState { past, ..Default::default() });
    }
    let owner = read_key(&launch.path("r1/publisher.key")).unwrap();
    let ledger = draft.sign(&owner, patchswarm_runtime::unix_ms()).unwrap();
    replace(&launch, LIVE, &ChannelFile { ledger, ..small }.to_bytes().unwrap());
    let Some(nginx) = Nginx::with(&launch, &format!("root {};", launch.path("").display())) else {
        return;
    };

    let mut origin = following::origin(&launch, &nginx.http(LIVE), "");
    (0..6).for_each(|_| _ = origin.expect("progress"));
    let count = |status: &str| count_requests(&launch, status);
    assert!(count(" 200 ") == 1 && count(" 304 ") >= 4, "{} {}", count(" 200 "), count(" 304 "));
    promote(&launch, 2, "");
    expect(&mut origin, "started", &launch, 2);
}

fn count_requests(launch: &Launch, status: &str) -> usize {
    let log = String::from_utf8(launch.read("access.log")).unwrap();
    let is_of_the_channel =
        |line: &&str| [' ', '?'].iter().any(|end| line.contains(&format!("/{LIVE}{end}")));
    log.lines().filter(is_of_the_channel).filter(|it| it.contains(status)).count()
}

#[test]
fn an_origin_whose_ledger_has_forked_and_lacks_its_channel_is_heard_by_the_next_push() {
    let game = Game::in_a_folder();
    game.push("1.0", "live");
    let names = ["ledger", "live.channel", "objects.statement"];
    let backup = names.map(|it| game.read(it));
    let origin = game.origin(&["live"]);
    game.succeed("amend 1.0 --deadline 2h");
    drop(origin);
    names.iter().zip(backup).for_each(|(name, bytes)| game.overwrite(name, &bytes));
    game.push("2.0", "beta");

    let _origin = game.start_origin(&["beta"]);
    game.wait_for_the_origins_port();
    assert_eq!(game.push("2.1", "beta")["state"], "live");
    game.assert_gives("beta", "2.1");
}
