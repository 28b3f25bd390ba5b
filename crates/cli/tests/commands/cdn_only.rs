//! A game with no origins: its objects come from the store's URL, and its confirmations from the direct one.

use std::fs;
use std::io::Write;
use std::sync::{Arc, Mutex};

use patchswarm_trust::Ledger;
use serde_json::{Value, json};

use crate::harness::Process;
use crate::named::Game;
use crate::s3::Server;
use crate::updates::assert_holds;
use crate::web::{reply, scripted};

/// How one of the store's two URLs answers.
#[derive(Clone, Copy, PartialEq)]
enum Web {
    Fresh,
    /// From the copy that [`Cdn::freeze`] has made, for each file that is in it.
    Stale,
    /// The same, with the `Age` of a cache.
    Aged,
    WithoutObjects,
    Down,
}

/// A game in a folder, and a switch for each of its URLs.
struct Cdn {
    game: Game,
    cache: Arc<Mutex<Web>>,
    direct: Arc<Mutex<Web>>,
}

impl Cdn {
    fn new() -> Self {
        let mut game = Game::before_init(None);
        let [cache, direct] = [(); 2].map(|()| Arc::new(Mutex::new(Web::Fresh)));
        game.url = serve(&game, cache.clone());
        let direct_url = serve(&game, direct.clone());
        init(&mut game, &direct_url);
        Self { game, cache, direct }
    }

    fn set(&self, cache: Web, direct: Web) {
        (*self.cache.lock().unwrap(), *self.direct.lock().unwrap()) = (cache, direct);
    }

    fn freeze(&self) {
        fs::create_dir_all(self.game.launch.path("frozen")).unwrap();
        for name in ["ledger", "live.channel", "objects.statement"] {
            self.game.launch.copy(&format!("www/{name}"), &format!("frozen/{name}"));
        }
        self.set(Web::Stale, Web::Fresh);
    }
}

fn serve(game: &Game, web: Arc<Mutex<Web>>) -> String {
    let root = game.launch.path("");
    scripted(move |path, caller| {
        let (name, web) = (path[1..].split('?').next().unwrap(), *web.lock().unwrap());
        let frozen = fs::read(root.join("frozen").join(name));
        match (web, frozen, fs::read(root.join("www").join(name))) {
            (Web::Down, ..) => reply(caller, 503, b""),
            (Web::WithoutObjects, ..) if name.starts_with("objects/") => reply(caller, 503, b""),
            (Web::Aged, Ok(old), _) => {
                let head = format!(
                    "HTTP/1.1 200 OK\r\nAge: 60\r\nContent-Length: {}\r\nConnection: close\r\n\r\n",
                    old.len()
                );
                caller.write_all(&[head.as_bytes(), &old].concat()).ok();
            }
            (Web::Stale, Ok(bytes), _) | (_, _, Ok(bytes)) => reply(caller, 200, &bytes),
            _ => reply(caller, 404, b""),
        }
    })
}

fn init_line(game: &Game) -> String {
    game.init_line().split(" --origin").next().unwrap().into()
}

fn init(game: &mut Game, direct: &str) {
    let said = game.json(&format!("{} --direct {direct}", init_line(game)));
    assert_eq!(said["origins"], json!([]));
    game.pin = said["game"].as_str().unwrap().into();
}

fn player_line(game: &Game, command: &str) -> String {
    format!("{command} {}/live.channel --install game --publisher {}", game.url, game.pin)
}

fn update(game: &Game) -> Process {
    game.start(&format!("{} --json", player_line(game, "update")))
}

fn status(game: &Game) -> Value {
    game.json(&player_line(game, "status"))
}

/// The update must say nothing of origins, of waiting or of why it uses the web.
#[track_caller]
fn assert_gives_at_once(game: &Game, version: &str) {
    let said = game.succeed(&format!("{} --json", player_line(game, "update")));
    for word in ["origin", "\"event\":\"stalled", "unconfirmed", "mirror_used"] {
        assert!(!said.contains(word), "{said}");
    }
    assert_holds(&game.launch, "game", &format!("v{version}"));
}

fn ships_withdraws_and_goes_back(game: &Game) {
    for version in ["1.0", "1.1"] {
        let said = game.push(version, "live");
        assert_eq!((&said["state"], &said["confirmed"]), (&json!("live"), &json!(true)));
        let before = status(game);
        assert_eq!((&before["confirmed"], &before["up_to_date"]), (&json!(true), &json!(false)));
        assert_gives_at_once(game, version);
    }
    assert_gives_at_once(game, "1.1");
    fs::remove_file(game.launch.path("game/pak")).unwrap();
    assert_gives_at_once(game, "1.1");
    game.succeed("withdraw 1.1 --reason crashes");
    assert_eq!(status(game)["withdrawn"], "crashes");
    update(game).expect_failure(11, "crashes");
    assert_eq!(game.json("promote 1.0 --to live")["state"], "live");
    assert_gives_at_once(game, "1.0");
    game.succeed("repair");
    game.succeed("list");
}

#[test]
fn a_folder_ships_withdraws_and_goes_back_with_no_origin() {
    ships_withdraws_and_goes_back(&Cdn::new().game);
}

#[test]
fn a_bucket_ships_withdraws_and_goes_back_with_no_origin() {
    let Some(server) = Server::minio() else { return };
    let mut game = Game::before_init(Some(server));
    let direct = game.url.clone();
    init(&mut game, &direct);
    ships_withdraws_and_goes_back(&game);
}

#[test]
fn a_game_with_no_origin_cannot_be_without_a_direct_url() {
    let mut game = Game::before_init(None);
    let (line, url) = (init_line(&game), game.url.clone());
    game.start(&line).expect_failure(2, "needs a direct URL");
    game.start(&format!("{line} --direct {url} --valid 7d")).expect_failure(2, "--origin");
    assert!(!game.launch.has("keys") && !game.launch.has("www"));

    init(&mut game, &url);
    let settings = String::from_utf8(game.launch.read("patchswarm.toml")).unwrap();
    let without = Vec::from_iter(settings.lines().filter(|it| !it.starts_with("direct")));
    game.launch.write("patchswarm.toml", without.join("\n"));
    game.start("repair").expect_failure(2, "needs a direct URL");
}

#[test]
fn a_stale_cache_gives_neither_a_replaced_release_nor_a_withdrawn_one() {
    let cdn = Cdn::new();
    let game = &cdn.game;
    game.push("1.0", "live");
    cdn.freeze();
    game.push("1.1", "live");
    assert_eq!(status(game)["latest"]["version"], "1.1");
    game.assert_gives("live", "1.1");

    cdn.freeze();
    game.push("1.2", "live");
    game.assert_gives("live", "1.2");

    cdn.freeze();
    game.succeed("withdraw 1.2 --reason crashes");
    update(game).expect_failure(11, "crashes");
    fs::remove_dir_all(game.launch.path("game")).unwrap();
    update(game).expect_failure(11, "crashes");
    assert!(!game.launch.has("game/pak"));
}

#[test]
fn nothing_is_installed_while_the_direct_url_is_down_or_cached() {
    for direct in [Web::Down, Web::Aged] {
        let cdn = Cdn::new();
        let game = &cdn.game;
        game.push("1.0", "live");
        cdn.freeze();
        game.push("1.1", "live");
        game.succeed("withdraw 1.0 --reason crashes");
        cdn.set(Web::Stale, direct);

        assert_eq!(status(game)["confirmed"], false);
        let mut player = update(game);
        let message = player.expect("unconfirmed")["message"].to_string();
        assert!(message.contains("store") && !message.contains("origin"), "{message}");
        assert!(!game.launch.has("game/pak"));
        cdn.set(Web::Stale, Web::Fresh);
        player.expect_success();
        assert_holds(&game.launch, "game", "v1.1");
    }
}

#[test]
fn a_stall_is_blamed_on_the_web_server_and_ends_with_its_return() {
    let cdn = Cdn::new();
    cdn.game.push("1.0", "live");
    cdn.set(Web::WithoutObjects, Web::Fresh);
    let mut player = update(&cdn.game);
    let stall = player.expect("stalled");
    assert!(stall["reason"] == "no_mirror" && !stall.to_string().contains("origin"), "{stall}");
    cdn.set(Web::Fresh, Web::Fresh);
    player.expect_success();
}

#[test]
fn a_failed_update_has_nobody_to_tell_and_keeps_its_own_error() {
    let game = Cdn::new().game;
    game.push("1.0", "live");
    let line = format!("{} --parts nonsense", player_line(&game, "update"));
    game.start(&line).expect_failure(2, "nonsense");
}

#[test]
fn a_pre_load_is_unlocked_by_the_store_alone() {
    let game = Cdn::new().game;
    game.succeed(&format!("{} --sealed --key-interval 500ms", game.push_line("1.0", "live")));
    let mut player = update(&game);
    player.expect_verified(300_000);
    assert!(!game.launch.has("game/version"));
    game.succeed("unlock 1.0");
    player.expect_success();
    assert_holds(&game.launch, "game", "v1.0");
}

#[test]
fn an_origin_that_is_added_later_starts_the_swarm() {
    let cdn = Cdn::new();
    let game = &cdn.game;
    game.push("0.9", "live");
    game.assert_gives("live", "0.9");
    game.push("1.0", "live");
    game.succeed(&format!("amend 1.0 --add-origin localhost:{}", game.launch.port));
    let ledger = Ledger::from_bytes(&game.read("ledger")).unwrap();
    let lists_it = |patch| ledger.servers(patch).is_some_and(|it| it.origins.len() == 1);
    assert!(ledger.releases().all(|(patch, _)| lists_it(patch)));
    let mut origin = game.origin(&["live"]);
    origin.expect("started");
    let from_the_swarm = |version: &str| {
        cdn.set(Web::WithoutObjects, Web::Fresh);
        game.assert_gives("live", version);
        cdn.set(Web::Fresh, Web::Fresh);
    };
    while game.json("promote 1.0 --to live")["state"] != "live" {}
    from_the_swarm("1.0");

    assert_eq!(game.push("1.1", "live")["state"], "live");
    from_the_swarm("1.1");

    // This release was signed before the game had an origin.
    assert_eq!(game.json("promote 0.9 --to live --wait 1m")["state"], "live");
    from_the_swarm("0.9");
    assert!(game.succeed("withdraw 0.9 --reason crashes").contains("told"));
}
