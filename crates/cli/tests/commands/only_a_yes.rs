//! Silence is not taken for "not withdrawn". Players here have a copy of the manifest, as real ones do.

use std::fs;
use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use patchswarm_runtime::{files, unix_ms};
use patchswarm_trust::{ChangeId, Draft, NamedStore};
use rustix::process::Signal;

use crate::harness::{Launch, MIB, PATIENCE, Process, free_port};
use crate::named::Game;
use crate::statements::{NOT_ALL_TOLD, announce};
use crate::updates::{self, MANIFEST, assert_holds, released};
use crate::uploads::site;
use crate::web::{Nginx, reply, scripted};

const AS_PUBLISHER: &str = "pub2/public/release.manifest --publisher-key pub2/publisher.key";
const BESIDE: &str = "pub2/public/release.manifest.statement";

/// It has a copy of the studio's folder, with no ledger and no source, and trusts its disk.
pub(crate) fn origin_apart(launch: &Launch, index: u8, port: u16) -> Process {
    origin_in(launch, &format!("server-{index}"), index, port)
}

fn origin_in(launch: &Launch, server: &str, index: u8, port: u16) -> Process {
    let (folder, key) = (format!("{server}/public"), format!("origin-{index}.key"));
    fs::create_dir_all(launch.path(&folder)).unwrap();
    for name in ["release.manifest", "objects"] {
        launch.copy(&format!("pub2/public/{name}"), &format!("{folder}/{name}"));
    }
    launch.copy(&format!("pub2/{key}"), &format!("{server}/{key}"));
    let line =
        format!("origin {folder}/release.manifest {folder} --key {server}/{key} --trust-disk");
    let options = format!("--state {server}/state --no-http --json --listen 127.0.0.1:{port}");
    let mut origin = Process::spawn(launch.command(&format!("{line} {options}")));
    origin.expect("started");
    origin
}

/// Expects the update to get no confirmation, and returns the reason.
pub(crate) fn waits(mut update: Process) -> String {
    let reason = update.expect("unconfirmed")["reason"].as_str().unwrap().into();
    update.expect_failure(13, "the download is kept");
    reason
}

/// The launcher has copied any ledger along with the manifest.
fn copy_manifest(launch: &Launch) {
    launch.write("copy", launch.read(MANIFEST));
    if launch.has(BESIDE) {
        launch.write("copy.statement", launch.read(BESIDE));
    }
}

/// Gives the launcher's copy a ledger whose store has this direct URL, and returns that ledger.
fn name_a_store(launch: &Launch, direct: &str) -> Vec<u8> {
    let manifest = files::read_manifest(&launch.path(MANIFEST)).unwrap();
    let mut draft = Draft::new(manifest.game().unwrap().clone(), ChangeId([1; 16]));
    let (address, url, direct) = ("store".into(), direct.into(), Some(direct.into()));
    draft.keys_mut().store = Some(NamedStore {
        address,
        url,
        direct,
        access: patchswarm_trust::Access::Tickets,
        services: Vec::new(),
    });
    let key = files::read_key(&launch.path("pub2/publisher.key")).unwrap();
    let ledger = draft.sign(&key, unix_ms()).unwrap().to_bytes();
    launch.write("copy", launch.read(MANIFEST));
    launch.write("copy.statement", &ledger);
    ledger
}

/// Names a store whose direct URL is a server that is given each request's path, and the ledger.
fn scripted_store(
    launch: &Launch,
    answer: impl Fn(&str, &mut TcpStream, &[u8]) + Send + Sync + 'static,
) {
    let ledger = Arc::new(OnceLock::<Vec<u8>>::new());
    let named = ledger.clone();
    let url = scripted(move |path, caller| answer(path, caller, named.get().unwrap()));
    ledger.get_or_init(|| name_a_store(launch, &url));
}

/// Answers as a cache that has had its copy for this long.
fn reply_aged(caller: &mut TcpStream, age: &str, copy: &[u8]) {
    let head = format!("HTTP/1.1 200 \r\nAge: {age}\r\nContent-Length: {}", copy.len());
    caller.write_all(&[head.as_bytes(), b"\r\nConnection: close\r\n\r\n", copy].concat()).ok();
}

fn update(launch: &Launch, options: &str) -> Process {
    launch.start(&format!("update copy --install game {options}"))
}

/// The player has the whole download, and was playing. Returns the origin.
fn downloaded(launch: &Launch) -> Process {
    let (origin, _playing) =
        (origin_apart(launch, 0, launch.port), fs::File::open(launch.path("game/dropped")));
    copy_manifest(launch);
    assert_eq!(update(launch, "").end().0, Some(6));
    origin
}

#[test]
#[cfg(target_os = "linux")]
fn an_origin_that_is_frozen_or_serves_the_next_release_says_no_yes() {
    let launch = released("--open");
    let mut origin = downloaded(&launch);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    origin.signal(Signal::STOP);
    assert_eq!(waits(update(&launch, "--ask-for 1s")), "no_answer");

    drop(origin);
    updates::release(&launch, "v1", "--keys pub2 --drop added --out pub3 --open");
    let line = "origin pub3/public/release.manifest pub3/public --key pub2/origin-0.key --no-http";
    let mut next = Process::spawn(
        launch.command(&format!("{line} --json --listen 127.0.0.1:{}", launch.port)),
    );
    next.expect("started");
    update(&launch, "").expect_failure(11, "withdrawn");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn the_download_finishes_from_a_seeder_and_the_game_waits_for_an_origin() {
    let launch = released("--open");
    copy_manifest(&launch);
    let mut seeder = launch.start(&format!("seed {MANIFEST} pub2/public --state seeder"));
    let mut player = update(&launch, &seeder.contact());
    player.expect("unconfirmed");
    assert_holds(&launch, "game", "v1");
    drop(seeder);
    let _origin = origin_apart(&launch, 0, launch.port);
    player.expect_success();
    assert_holds(&launch, "game", "v2");
}

/// The origin is not where the manifest says, and has called the seeder itself.
#[test]
#[cfg(target_os = "linux")]
fn a_neighbour_carries_the_yes_to_a_later_run_that_cannot_reach_the_origin() {
    let launch = released("--open");
    drop(downloaded(&launch));
    let mut seeder = launch.start("seed copy pub2/public --state seeder");
    let origin =
        format!("origin copy pub2/public --key pub2/origin-0.key --no-http {}", seeder.contact());
    let _origin = launch.start(&origin);
    update(&launch, &seeder.contact()).expect_success();
    assert_holds(&launch, "game", "v2");
}

#[test]
fn a_launcher_may_go_on_unconfirmed() {
    for by_order in [false, true] {
        let launch = released("--open");
        copy_manifest(&launch);
        let option = if by_order { "--commands" } else { "--unconfirmed" };
        let (input, mut orders) = std::io::pipe().unwrap();
        let mut command = launch
            .command(&format!("update copy --install v2 --json --listen 127.0.0.1:0 {option}"));
        command.stdin(input);
        let mut player = Process::spawn(command);
        if by_order {
            player.expect("unconfirmed");
            writeln!(orders, r#"{{"command":"go_on_unconfirmed"}}"#).unwrap();
        }
        player.expect("saved");
        player.expect_success();
    }
}

#[test]
fn the_store_confirms_while_no_origin_answers_until_it_has_the_withdrawal() {
    let launch = released("--open");
    fs::create_dir(launch.path("store")).unwrap();
    launch.write("store/ledger", name_a_store(&launch, &format!("{}/store", site(&launch))));
    let mirror = format!("--mirror {}/pub2/public --ask-for 1s", site(&launch));
    crate::update_faults::copy(&launch, "game", "other");
    launch.start(&format!("update copy --install other {mirror}")).expect_success();
    assert_holds(&launch, "other", "v2");
    assert!(launch.succeed("status copy --install other --json").contains(r#""confirmed":true"#));

    launch.fail(&format!("withdraw {AS_PUBLISHER} --reason crashes"), 7, "no peer");
    launch.write("store/ledger", launch.read(BESIDE));
    launch.start("update copy --install v2").expect_failure(11, "crashes");
}

#[test]
fn players_of_a_named_store_update_while_all_origins_are_down() {
    for game in [Some(Game::in_a_folder()), Game::in_a_bucket()].into_iter().flatten() {
        game.push("1", "live");
        let origin = game.origin(&["live"]);
        game.assert_gives("live", "1");
        drop(origin);
        game.push("2", "live");
        game.assert_gives("live", "2");
    }
}

/// Returns the ledger that has the withdrawal.
fn withdrawn_with_no_origin(launch: &Launch) -> Vec<u8> {
    let _origin = origin_apart(launch, 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER} --reason crashes"));
    launch.read(BESIDE)
}

#[test]
fn a_withdrawal_from_a_cache_counts_though_the_server_behind_it_is_down() {
    let launch = released("--open");
    let withdrawn = withdrawn_with_no_origin(&launch);
    scripted_store(&launch, |_, caller, ledger| reply(caller, 200, ledger));
    let cache = scripted(move |path, caller| match path.contains('?') {
        true => reply(caller, 502, b""),
        false => reply_aged(caller, "900", &withdrawn),
    });
    launch
        .start(&format!("update copy --install v2 --mirror {cache}"))
        .expect_failure(11, "crashes");
}

/// Real nginx, with a key that has no query. It sends no `Age`, and a `Date` of its own. One player
/// installs through it, and then the release is withdrawn. It is both a mirror and, by the studio's
/// mistake, the store's direct URL. Returns nginx, and the next player.
fn withdrawn_behind_nginx(launch: &Launch, caching: &str) -> Option<(Nginx, Process)> {
    let settings = format!(
        "location / {{ root {:?}; }}
         location /cdn/ {{
             proxy_pass http://127.0.0.1:PORT/pub2/public/; proxy_cache patches;
             proxy_cache_key $uri; {caching}
         }}",
        launch.path("")
    );
    let nginx = Nginx::with(launch, &settings)?;
    let mirror = format!("--mirror {}", nginx.http("cdn"));
    launch.write("pub2/public/ledger", name_a_store(launch, &nginx.http("cdn")));
    launch.start(&format!("update copy --install v2 {mirror} --unconfirmed")).expect_success();
    launch.write("pub2/public/ledger", withdrawn_with_no_origin(launch));
    Some((nginx, update(launch, &format!("{mirror} --ask-for 1s"))))
}

#[test]
fn a_cache_that_keeps_the_ledger_and_hides_its_age_has_not_seen_the_withdrawals_name() {
    let launch = released("--open");
    let behind = withdrawn_behind_nginx(&launch, "proxy_cache_valid 1d;");
    let Some((_nginx, mut player)) = behind else { return };
    player.expect_failure(11, "crashes");
    assert_holds(&launch, "game", "v1");
}

#[test]
fn a_cache_that_keeps_404s_too_says_no_yes_if_it_tells_of_a_hit() {
    let launch = released("--open");
    let caching = "proxy_cache_valid any 1d; add_header X-Cache-Status $upstream_cache_status;";
    let Some((_nginx, player)) = withdrawn_behind_nginx(&launch, caching) else { return };
    assert_eq!(waits(player), "no_answer");
}

#[test]
fn a_mirror_that_hides_its_age_confirms_nothing() {
    let launch = released("--open");
    let before = name_a_store(&launch, "http://localhost:1");
    withdrawn_with_no_origin(&launch);
    let cache = scripted(move |_, caller| reply(caller, 200, &before));
    let line = format!("update copy --install v2 --mirror {cache} --ask-for 1s");
    assert_eq!(waits(launch.start(&line)), "no_answer");
}

#[test]
fn a_404_a_403_and_a_portal_confirm_nothing_on_a_mirror_or_at_the_store() {
    let answers =
        [(404, &b""[..]), (403, b"the signature does not match"), (200, b"<h1>Sign in</h1>")];
    let launches = answers.map(|(status, page)| {
        let (launch, url) =
            (released("--open"), scripted(move |_, caller| reply(caller, status, page)));
        name_a_store(&launch, &url);
        (launch.start(&format!("update copy --install v2 --mirror {url} --ask-for 1s")), launch)
    });
    for (player, _launch) in launches {
        assert_eq!(waits(player), "no_answer");
    }
}

/// `format-3` is the public folder of a release that an earlier program made.
#[test]
fn nor_do_they_for_a_release_of_an_earlier_program() {
    let launch = Launch::new(1, "--open");
    launch.write("old", include_bytes!("format-3/release.manifest"));
    let update = |status| {
        let url = scripted(move |path, caller| match path {
            "/release.payloads" => reply(caller, 200, include_bytes!("format-3/release.payloads")),
            _ => reply(caller, status, b""),
        });
        launch.start(&format!("update old --install {status} --mirror {url} --ask-for 1s"))
    };
    assert_eq!([update(404), update(403)].map(waits), ["no_answer"; 2]);
    launch.start("update old --install 404 --unconfirmed").expect_success();
    assert_eq!(launch.read("404/game"), b"an earlier release\n");
}

#[test]
fn an_origin_beside_an_empty_statement_says_no_yes_until_that_is_gone() {
    assert_no_yes_beside_a_withdrawal_that_is_cut_to(0);
}

#[test]
fn nor_does_one_beside_a_withdrawal_that_was_cut_before_it_says_what_it_is() {
    assert_no_yes_beside_a_withdrawal_that_is_cut_to(23);
}

fn assert_no_yes_beside_a_withdrawal_that_is_cut_to(len: usize) {
    let launch = released("--open");
    copy_manifest(&launch);
    let mut origin = origin_apart(&launch, 0, launch.port);
    let withdrawal = crate::withdrawals::withdrawal_of(&launch, MANIFEST, "pub2/publisher.key");
    launch.write("server-0/public/release.manifest.statement", &withdrawal[..len]);
    // It looks twice a second.
    (0..3).for_each(|_| drop(origin.expect("progress")));
    let mut player = update(&launch, "");
    assert_eq!(player.expect("unconfirmed")["reason"], "origin_unsure");
    assert_holds(&launch, "game", "v1");
    fs::remove_file(launch.path("server-0/public/release.manifest.statement")).unwrap();
    player.expect_success();
}

#[test]
fn withdraw_fails_and_names_an_origin_that_has_not_confirmed() {
    let port = free_port();
    let launch = released(&format!("--open --origin localhost:{port}"));
    let _first = origin_apart(&launch, 0, launch.port);
    let mut withdraw = Process::spawn(launch.command(&format!("withdraw {AS_PUBLISHER}")));
    let (code, said) = withdraw.end();
    assert!(
        code == Some(7) && said.contains(NOT_ALL_TOLD) && said.contains(&format!(":{port}")),
        "{said}"
    );
    let _second = origin_apart(&launch, 1, port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
}

#[test]
fn an_origin_that_was_down_asks_a_mirror_before_it_says_yes() {
    let upload = Arc::new(OnceLock::<Vec<u8>>::new());
    let file = upload.clone();
    let url = scripted(move |_, caller| {
        std::thread::sleep(Duration::from_secs(4));
        reply(caller, 200, file.get().unwrap());
    });
    let launch = released(&format!("--open --mirror {url}"));
    copy_manifest(&launch);
    launch.fail(&format!("withdraw {AS_PUBLISHER} --reason crashes"), 7, "no peer");
    upload.get_or_init(|| launch.read(BESIDE));
    let mut origin = origin_apart(&launch, 0, launch.port);
    launch.start("update copy --install v2").expect_failure(11, "crashes");
    origin.expect("withdrawn");
}

#[test]
#[cfg(target_os = "linux")]
fn a_mirror_that_was_removed_with_another_copy_of_the_key_says_no_yes() {
    let launch = released("--open");
    let (origin, url) = (origin_apart(&launch, 0, launch.port), format!("{}/cdn", site(&launch)));
    launch.succeed(&format!("amend {AS_PUBLISHER} --add-mirror {url}"));
    drop(origin);
    let origin = downloaded(&launch);
    launch.succeed(&format!("amend {AS_PUBLISHER} --remove-mirror {url}"));
    fs::create_dir(launch.path("cdn")).unwrap();
    launch.write("cdn/objects.statement", launch.read(BESIDE));
    updates::withdraw_elsewhere(&launch, "");
    drop(origin);
    assert_eq!(waits(update(&launch, "--ask-for 1s")), "no_answer");
    assert_holds(&launch, "game", "v1");
}

/// From the other copy of the key, the move is learnt only from the machine that was left.
#[test]
fn withdraw_tells_a_moved_origin_and_the_machine_that_it_has_left() {
    for publisher in [AS_PUBLISHER, "other --publisher-key other.key"] {
        let (launch, port) = (released("--open"), free_port());
        launch.write("other", launch.read(MANIFEST));
        launch.write("other.key", launch.read("pub2/publisher.key"));
        let mut left_running = origin_apart(&launch, 0, launch.port);
        launch.succeed(&format!("amend {AS_PUBLISHER} --move-origin 0=localhost:{port}"));
        let mut moved = origin_in(&launch, "moved", 0, port);
        assert!(
            launch.succeed(&format!("withdraw {publisher}")).contains("from which that origin")
        );
        left_running.expect("withdrawn");
        moved.expect("withdrawn");
    }
}

#[test]
fn an_origin_whose_kept_copies_are_all_damaged_says_no_yes() {
    let launch = released("--open");
    copy_manifest(&launch);
    let mut origin = origin_apart(&launch, 0, launch.port);
    launch.succeed(&format!("withdraw {AS_PUBLISHER}"));
    origin.terminate().expect_success();
    // Or the origin would learn of the withdrawal from the studio's folder, which lies beside its own.
    let studios = fs::read_dir(launch.path("pub2/public")).unwrap().map(|it| it.unwrap().path());
    studios
        .filter(|it| it.extension().is_some_and(|it| it == "statement"))
        .for_each(|it| fs::remove_file(it).unwrap());
    let memories = fs::read_dir(launch.path("server-0/state/games")).unwrap();
    memories.for_each(|it| fs::write(it.unwrap().path(), "").unwrap());
    for folder in ["server-0", "server-0/public", "server-0/state"] {
        let files = fs::read_dir(launch.path(folder)).unwrap().map(|it| it.unwrap().path());
        let is_copy = |it: &std::ffi::OsStr| {
            ["statement", "statement-spare", "withdrawn", "memory", "memory-spare"]
                .iter()
                .any(|kind| it == *kind)
        };
        files
            .filter(|it| it.extension().is_some_and(is_copy))
            .for_each(|it| fs::write(it, "").unwrap());
    }
    let _origin = origin_apart(&launch, 0, launch.port);
    assert_eq!(waits(launch.start("update copy --install v2 --ask-for 1s")), "origin_unsure");
}

/// We stand in for the origin, and never answer.
#[test]
fn an_update_that_is_serving_asks_from_its_peers_own_port() {
    let launch = released("--open");
    copy_manifest(&launch);
    let origin = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    let mut seeder = launch.start(&format!("seed {MANIFEST} pub2/public --state seeder"));
    let mut player = update(&launch, &format!("{} --linger 1h", seeder.contact()));
    player.expect("unconfirmed");
    let known = [player.contact(), seeder.contact()];
    origin.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut callers = vec![origin.recv_from(&mut [0; 2048]).unwrap().1];
    origin.set_nonblocking(true).unwrap();
    callers.extend(std::iter::from_fn(|| origin.recv_from(&mut [0; 2048]).ok().map(|it| it.1)));
    assert!(callers.iter().all(|caller| known.iter().any(|it| it.ends_with(&caller.to_string()))));
}

#[test]
fn a_new_get_from_a_mirror_waits_for_an_origin_that_is_late() {
    let launch = Launch::new(1000, "--open");
    let mut origin = launch.origin();
    announce(&launch, "withdraw", "--reason crashes");
    origin.signal(Signal::STOP);
    let mut player = launch.get("out", &format!("--mirror {}/patch", site(&launch)));
    player.expect_verified(1000);
    origin.signal(Signal::CONT);
    player.expect_failure(11, "crashes");
    assert!(!launch.has("out"));
}

fn withdrawn_and_restarted(wipes_the_disk: bool) -> Option<i32> {
    let launch = Launch::new(MIB, "--open");
    let mut first = launch.origin();
    announce(&launch, "withdraw", "--reason crashes");
    first.terminate().expect_success();
    fs::remove_dir_all(launch.path("pub/origin-0.key.state")).unwrap();
    match wipes_the_disk {
        true => launch.delete_markers(),
        false => fs::remove_file(launch.path("pub/publisher.key")).unwrap(),
    }
    let _second = crate::statements::origin_at(&launch, 0, launch.port);
    launch.get("out", "").end().0
}

#[test]
fn an_origin_with_a_new_state_folder_finds_its_note_beside_the_patch() {
    assert_eq!(withdrawn_and_restarted(false), Some(11));
}

/// The studio's folder has the ledger beside the key. See journal/bugs/a-lone-origin-with-an-empty-disk-says-yes.md.
#[test]
fn a_lone_origin_with_an_empty_disk_and_nobody_to_ask_says_no_yes() {
    assert_eq!(withdrawn_and_restarted(true), Some(11));
}

#[test]
fn a_cache_at_the_direct_url_confirms_only_what_it_has_just_fetched() {
    let update = |age_with_a_query: &'static str| {
        let launch = released("--open");
        scripted_store(&launch, move |path, caller, ledger| {
            reply_aged(caller, if path.contains('?') { age_with_a_query } else { "900" }, ledger);
        });
        (launch.start("update copy --install v2 --ask-for 1s"), launch)
    };
    let [mut just_fetched, old, behind_another] = ["1", "900", "0,900"].map(update);
    just_fetched.0.expect_success();
    assert_eq!([waits(old.0), waits(behind_another.0)], ["no_answer"; 2]);
}

/// The origin is down, and the seeder has all that is needed.
#[test]
fn get_says_whether_its_save_is_confirmed_and_can_wait_for_that() {
    let launch = Launch::new(MIB, "--open");
    let mut seeder = launch.seed("patch", "");
    let mut waiting = launch.get("later", &format!("--confirmed {}", seeder.contact()));
    let mut hasty = launch.get("out", &seeder.contact());
    assert_eq!(hasty.expect("saved")["confirmed"], false);
    hasty.expect_success();
    let mut again = launch.get("out", "--confirmed");
    for player in [&mut waiting, &mut again] {
        assert_eq!(player.expect("unconfirmed")["reason"], "no_answer");
    }
    assert!(!launch.has("later"));

    let _origin = launch.origin();
    for mut player in [waiting, again, launch.get("third", "")] {
        assert_eq!(player.expect("saved")["confirmed"], true);
        player.expect_success();
    }
    launch.assert_is_the_patch("later");
}

#[test]
fn get_confirmed_saves_no_patch_that_was_withdrawn_beyond_its_seeder() {
    let launch = Launch::new(MIB, "--open");
    fs::create_dir(launch.path("far")).unwrap();
    launch.copy("pub/patch.manifest", "far/alone");
    launch.copy("patch", "far/copy");
    let origin = launch.origin();
    launch
        .succeed("withdraw pub/patch.manifest --publisher-key pub/publisher.key --reason crashes");
    drop(origin);
    let mut seeder = launch.start("seed far/alone far/copy");
    let mut player =
        launch.start(&format!("get far/alone --output far/out --confirmed {}", seeder.contact()));
    player.expect("unconfirmed");
    let _origin = launch.origin();
    player.expect_failure(11, "crashes");
    assert!(!launch.has("far/out"));
}
