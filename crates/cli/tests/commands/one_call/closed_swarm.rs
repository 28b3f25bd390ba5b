//! Tickets from a login, and the CDN while the swarm is closed to a player.

use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ed25519_dalek::{Signer, SigningKey};
use patchswarm_trust::{Hint, Ledger, Statement};
use patchswarm_update::{Activity, Code, Event, GameOptions, Login, Tokens};
use rustix::process::Signal;
use serde_json::json;

use super::{Launcher, ROOMY, Studio, Web};
use crate::harness::{Process, free_port};
use crate::stalls::start_an_origin_of_another_version;

const ALLOWED: &str = "--cdn-without-ticket";

fn login_key() -> SigningKey {
    SigningKey::from_bytes(&[7; 32])
}

fn token(audience: &str) -> String {
    let exp = patchswarm_runtime::unix_ms() / 1000 + 3600;
    let claims = json!({ "iss": "login", "aud": audience, "sub": "ann", "exp": exp });
    let parts = [json!({ "alg": "EdDSA" }), claims].map(|it| BASE64.encode(it.to_string()));
    let signature = login_key().sign(parts.join(".").as_bytes()).to_bytes();
    format!("{}.{}", parts.join("."), BASE64.encode(signature))
}

/// A game that needs tickets, with version 1.0 live. Its service does not run yet.
fn with_a_login(options: &str, mib: usize) -> Studio {
    let studio = Studio::new(|game| {
        let x = BASE64.encode(login_key().verifying_key());
        let keys = json!({ "keys": [{ "kty": "OKP", "crv": "Ed25519", "x": x }] });
        game.launch.write("login.json", keys.to_string());
        format!(
            "--records records --service http://127.0.0.1:{} --login-keys login.json --login-issuer login \
             --login-audience sky {options}",
            free_port()
        )
    });
    studio.push("1.0", "live", mib);
    studio.game.launch.write("token", token("sky"));
    studio
}

/// The service alone.
fn service(studio: &Studio) -> Process {
    let mut service = studio.game.start("serve --keys keys --state service --json --no-http");
    service.expect("service");
    service
}

/// Also returns how often it has been asked for the token.
fn logged_in(studio: &Studio) -> (Launcher, Arc<AtomicUsize>) {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let login = Login::new(move || {
        count.fetch_add(1, Ordering::SeqCst);
        Ok(token("sky"))
    });
    let options = GameOptions { tokens: Tokens::From(login), sharing: ROOMY, ..studio.options() };
    (Launcher::open(options), asked)
}

fn command(studio: &Studio, options: &str) -> Process {
    let (url, pin) = (&studio.game.url, &studio.game.pin);
    studio
        .game
        .launch
        .start(&format!("update {url}/live.channel --install game --publisher {pin} {options}"))
}

#[test]
fn a_token_is_asked_for_once_and_a_missing_answer_holds_up_no_cancel() {
    let studio = with_a_login("", 1);
    let (_origin, _service) = (studio.origin(), service(&studio));
    let mut launcher = Launcher::open(GameOptions { tokens: Tokens::ByEvent, ..studio.options() });
    let needs_a_token = |it: &Event| matches!(it, Event::NeedsToken).then_some(());
    let call = launcher.game.update();
    launcher.wait_for(needs_a_token);
    launcher.game.cancel();
    assert_eq!(launcher.end_of(call).unwrap_err().code(), Code::Stopped);

    for answer in [Err("logged out".into()), Ok(token("another game")), Ok(token("sky"))] {
        let (call, is_good) = (
            launcher.game.update(),
            answer.as_ref().is_ok_and(|it| it.len() == token("sky").len()),
        );
        launcher.wait_for(needs_a_token);
        launcher.game.set_token(answer);
        let ended = launcher.end_of(call).map_err(|it| it.code());
        assert_eq!(ended, if is_good { Ok(()) } else { Err(Code::Credentials) });
    }
    launcher.seen.clear();
    studio.push("1.1", "live", 1);
    launcher.update().unwrap();
    assert!(launcher.seen.iter().all(|it| needs_a_token(it).is_none()));
    studio.assert_installed("1.1");
}

#[test]
fn a_ticket_that_is_about_to_expire_is_renewed_while_the_launcher_shares() {
    let studio = with_a_login("", 1);
    let (_origin, launch) = (studio.origin(), &studio.game.launch);
    let key = launch.succeed("identity --state game/.patchswarm/state");
    let short = launch
        .succeed(&format!("ticket www/live.channel {key} --key keys/admission.key --expires 1d"));
    launch.write("game/.patchswarm/state/ticket", &short);
    logged_in(&studio).0.update().unwrap();

    let (service, (mut launcher, asked)) = (service(&studio), logged_in(&studio));
    launcher.expect(Activity::Sharing);
    super::wait_until(|| {
        !launch.read("game/.patchswarm/state/ticket").starts_with(short.as_bytes())
    });
    drop((launcher, service));
    let (mut launcher, asked_again) = logged_in(&studio);
    launcher.expect(Activity::Sharing);
    // A service that has only just started may have had to be asked twice.
    assert_eq!([asked, asked_again].map(|it| it.load(Ordering::SeqCst) > 0), [true, false]);
}

#[test]
fn with_the_service_down_a_launcher_waits_and_says_why() {
    let studio = with_a_login("", 1);
    let (_origin, (mut launcher, _)) = (studio.origin(), logged_in(&studio));
    let call = launcher.game.update();
    let state = launcher.expect_message("the studio allows no download");
    assert!(state.state == Activity::Waiting && state.message.unwrap().contains("service at"));
    std::thread::sleep(Duration::from_secs(4));
    assert!(launcher.game.state().state == Activity::Waiting && studio.kept_bytes() < 1000);
    let _service = service(&studio);
    launcher.end_of(call).unwrap();
    studio.assert_installed("1.0");

    drop(launcher);
    std::fs::remove_dir_all(studio.game.launch.path("game")).unwrap();
    command(&studio, "").expect_failure(4, "needs a ticket");
}

#[test]
fn or_finishes_from_the_cdn_where_the_studio_allows_it() {
    let studio = with_a_login(ALLOWED, 1);
    let (_origin, (mut launcher, _)) = (studio.origin(), logged_in(&studio));
    // Only the origin can confirm.
    studio.set(Web::Fresh, Web::Down);
    let call = launcher.game.update();
    launcher.expect_message("from the CDN until there is a ticket");
    launcher.end_of(call).unwrap();
    assert_eq!(launcher.bytes_saved().0, 0);
    studio.assert_installed("1.0");
    drop(launcher);

    for (version, options) in
        [("1.1", "--login-file token"), ("1.2", "--login-file gone"), ("1.3", "")]
    {
        studio.push(version, "live", 1);
        let mut player = command(&studio, options);
        assert_eq!(player.expect("no_ticket")["uses_cdn"], true);
        player.expect_success();
        assert_eq!(player.count("turned_away"), 0);
        studio.assert_installed(version);
    }
}

#[test]
fn the_setting_can_be_changed_and_never_overrules_a_refusal() {
    let studio = with_a_login("", 1);
    let (_origin, _service, launch) = (studio.origin(), service(&studio), &studio.game.launch);
    command(&studio, "").expect_failure(4, "needs a ticket");
    let settings = String::from_utf8(launch.read("patchswarm.toml")).unwrap();
    launch.write(
        "patchswarm.toml",
        settings.replace("cdn_without_ticket = false", "cdn_without_ticket = true"),
    );
    studio.game.succeed("repair");
    launch.write("foreign", token("another game"));
    command(&studio, "--login-file foreign").expect_failure(4, "token_audience");
    command(&studio, "").expect_success();
}

#[test]
fn a_player_on_the_cdn_joins_the_swarm_once_the_service_is_back() {
    let studio = with_a_login(ALLOWED, 12);
    let (_origin, (mut launcher, _)) = (studio.origin(), logged_in(&studio));
    let call = launcher.begin_slowly();
    studio.set(Web::WithoutObjects, Web::Fresh);
    let _service = service(&studio);
    launcher.game.set_download_limit(None).unwrap();
    launcher.end_of(call).unwrap();
    let (swarm_bytes, mirror_bytes) = launcher.bytes_saved();
    assert!(swarm_bytes > 1_000_000 && mirror_bytes > 0, "{swarm_bytes} and {mirror_bytes}");
    studio.assert_installed("1.0");
}

#[test]
fn an_update_repeats_its_phase_while_the_service_is_slow() {
    let studio = with_a_login(ALLOWED, 1);
    let mut service = service(&studio);
    service.signal(Signal::STOP);
    let mut player = command(&studio, "--login-file token");
    while player.expect("phase")["phase"] != "downloading" {}
    let before = player.count("phase");
    player.expect("no_ticket");
    assert!(player.count("phase") > before);
}

/// How the swarm is closed to a player.
#[derive(Clone, Copy)]
enum Closed {
    NoTicket,
    Firewall,
    OtherVersion,
}

/// Stands in for the origin. A firewall takes every packet and every call, and answers none.
fn close(studio: &Studio, closed: Closed) -> Option<(UdpSocket, TcpListener)> {
    let address = ("127.0.0.1", studio.game.launch.port);
    match closed {
        Closed::NoTicket => {}
        Closed::Firewall => {
            return Some((UdpSocket::bind(address).unwrap(), TcpListener::bind(address).unwrap()));
        }
        Closed::OtherVersion => start_an_origin_of_another_version(&studio.game.launch),
    }
    None
}

/// The CDN still offers version 2.0, which has been rolled back.
fn only_a_confirmed_release_is_installed(closed: Closed, why: &str) {
    let studio = with_a_login(if matches!(closed, Closed::NoTicket) { ALLOWED } else { "" }, 1);
    let _service = (!matches!(closed, Closed::NoTicket)).then(|| service(&studio));
    studio.push("2.0", "live", 1);
    studio.freeze_the_cdn();
    studio.game.start("rollback live --reason crashes").end();
    assert_eq!(studio.game.live("live"), "1.0");
    let _firewall = close(&studio, closed);

    studio.set(Web::Stale, Web::Down);
    let (mut launcher, _) = logged_in(&studio);
    let call = launcher.game.update();
    let state = launcher.expect_message(why);
    assert_eq!((state.state, state.version.as_deref()), (Activity::Waiting, Some("2.0")));
    assert!(studio.kept_bytes() > 1_000_000 && !studio.game.launch.has("game/maps"));
    studio.set(Web::Stale, Web::Fresh);
    launcher.end_of(call).unwrap();
    assert!(launcher.bytes_saved().1 > 1_000_000);
    assert!(launcher.states().all(|it| !it.playable || it.version.as_deref() == Some("1.0")));
    studio.assert_installed("1.0");
}

#[test]
fn a_stale_cdn_installs_nothing_withdrawn_for_a_player_with_no_ticket() {
    only_a_confirmed_release_is_installed(Closed::NoTicket, "no origin answers");
}

#[test]
fn nor_with_udp_and_tcp_blocked() {
    only_a_confirmed_release_is_installed(Closed::Firewall, "no origin answers");
}

#[test]
fn nor_with_servers_of_another_version() {
    only_a_confirmed_release_is_installed(Closed::OtherVersion, "another version of the protocol");
}

#[test]
fn an_origin_tells_a_player_with_no_ticket_of_a_withdrawal() {
    let studio = with_a_login(ALLOWED, 1);
    let _origin = studio.origin();
    studio.freeze_the_cdn();
    studio.game.succeed("withdraw 1.0 --reason crashes");
    studio.set(Web::Stale, Web::Down);
    command(&studio, "--login-file token").expect_failure(11, "crashes");
    assert!(!studio.game.launch.has("game/maps"));
}

/// The withdrawal comes without the ledger that names the next release, as it does from a neighbour.
#[test]
fn a_rollback_behind_a_stale_cdn_is_followed_by_way_of_an_origin_or_the_store() {
    for has_an_origin in [true, false] {
        let studio = Studio::open();
        studio.push("1.0", "live", 1);
        studio.push("2.0", "live", 1);
        let _origin = has_an_origin.then(|| studio.origin());
        studio.freeze_the_cdn();
        studio.game.start("rollback live --reason crashes").end();
        let launch = &studio.game.launch;
        let ledger = Ledger::from_copy(&launch.read("www/ledger")).unwrap();
        let (bad, withdrawal) =
            ledger.releases().find_map(|it| Some((it.0, ledger.withdrawal(it.0)?))).unwrap();
        let statement = format!("frozen/{}.statement", Hint::default_location(bad));
        launch.write(&statement, Statement::to_file([withdrawal]));
        studio.set(Web::Stale, if has_an_origin { Web::Down } else { Web::Fresh });
        command(&studio, "").expect_success();
        studio.assert_installed("1.0");
    }
}

#[test]
fn a_refusal_that_comes_late_ends_a_download_from_the_cdn() {
    let studio = with_a_login(ALLOWED, 16);
    studio.game.launch.write("token", token("another game"));
    let (url, pin) = (&studio.game.url, &studio.game.pin);
    let mut update = studio.game.launch.start(&format!(
        "update {url}/live.channel --install game --publisher {pin} --login-file token --down-mbit 1"
    ));
    update.expect("no_ticket");
    let _service = service(&studio);
    update.expect_failure(4, "refuses");
}
