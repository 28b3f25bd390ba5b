//! What an import takes from an earlier release's site, and what it refuses. See `../stored/README.md` for the files.

use std::fs;

use patchswarm_runtime::files::{read_key, read_manifest};
use patchswarm_trust::{Change, EarlierChannel, Manifest, Origin, PeerId, Statement, Terms};

use crate::harness::Launch;
use crate::named::Game;
use crate::promotions::{LIVE, ledger, promotion, releases, renewers};
use crate::stored::{line_in, unpacked};

const NEW_KEY: &str = "--publisher-key new-key/identity.key";

/// The same key, with no notes and no other key beside it.
const KEY_ALONE: &str = "--publisher-key vault/game/publisher.key";

/// The game in mid-life, in the working folder.
fn running() -> Game {
    let (game, stored) = (Game::before_init(None), unpacked("7b128498"));
    game.launch.copy(stored.path("running").to_str().unwrap(), ".");
    fs::create_dir_all(game.launch.path("vault/game")).unwrap();
    game.launch.write("vault/game/publisher.key", game.launch.read("new-key/identity.key"));
    game
}

fn manifest(launch: &Launch, out: &str) -> Manifest {
    read_manifest(&launch.path(&format!("{out}/public/release.manifest"))).unwrap()
}

fn statement_on(site: &str, release: &Manifest) -> String {
    format!("{site}/releases/{:.16}/release.manifest.statement", release.id())
}

fn addresses(launch: &Launch) -> Vec<String> {
    ledger(launch, LIVE).keys().running_origins().map(|it| it.address).collect()
}

/// As `amend --add-origin` did it on the site, for the first key's third release. Returns the origin's key.
fn add_an_origin_under_the_first_key(launch: &Launch) -> PeerId {
    let (release, key) =
        (manifest(launch, "r3"), read_key(&launch.path("r1/publisher.key")).unwrap());
    let origins = ["127.0.0.1:9400", "127.0.0.1:9401"].map(String::from).into();
    let added =
        Statement::issue(&release, &key, Change::Servers { serial: 1, origins, mirrors: vec![] });
    let path = statement_on("www", &release);
    let statements = Statement::from_file(&launch.read(&path)).unwrap();
    launch.write(&path, Statement::to_file(statements.iter().chain([&added])));
    release.spare_origin(&key, 1).unwrap().id()
}

#[test]
fn the_roster_has_the_origins_of_every_served_release_whichever_channel_comes_first() {
    let Game { launch, .. } = &running();
    add_an_origin_under_the_first_key(launch);
    launch.succeed(&format!("repair www/next.channel {NEW_KEY}"));
    let mut found = addresses(launch);
    found.sort();
    assert_eq!(found, ["127.0.0.1:9400", "127.0.0.1:9401", "127.0.0.1:9402"]);
}

#[test]
fn no_push_names_an_origin_whose_key_follows_from_a_retired_one() {
    let game = running();
    let derived = add_an_origin_under_the_first_key(&game.launch);
    let origins = "127.0.0.1:9400 127.0.0.1:9401 127.0.0.1:9402";
    game.succeed(&format!(
        "init --store www --product sea --url {} {NEW_KEY} --origin {origins}",
        game.url
    ));
    game.launch.copy("v4", "v7");
    let push = format!("push v7 --to live --version v7 --exclude *.pdb {NEW_KEY}");
    let revoke = format!("revoke {}", line_in(&game.launch, "publisher.id"));
    game.start(&push).expect_failure(5, &revoke);

    // No origin runs, so none gives a receipt.
    game.start(&format!("{revoke} --origins-down {NEW_KEY}")).expect_failure(7, "127.0.0.1:9400");
    game.succeed(&push);
    let keys = ledger(&game.launch, LIVE).keys().clone();
    assert!(keys.revoked.contains(&derived) && !keys.has_server_key(derived));
    assert!(keys.has_server_key(read_key(&game.launch.path("r1/origin-0.key")).unwrap().id()));
}

#[test]
fn a_handover_replaces_each_old_origins_key_that_is_not_shown_to_be_random() {
    for has_the_first_keys_file in [true, false] {
        let launch = releases(1);
        let (made, old) =
            (manifest(&launch, "r1"), read_key(&launch.path("r1/publisher.key")).unwrap());
        let second = Origin { key: made.terms().spare_origins[0], address: "localhost:1".into() };
        let origins = vec![made.terms().origins[0].clone(), second];
        let keys = Vec::from_iter(origins.iter().map(|it| it.key));
        let terms =
            Terms { game: None, origins, spare_origins: Vec::new(), ..made.terms().clone() };
        launch.write("r1/public/release.manifest", made.reissued(terms, &old).unwrap().to_bytes());
        if !has_the_first_keys_file {
            fs::remove_file(launch.path("r1/origin-0.key")).unwrap();
        }
        launch.succeed(&promotion(1));
        launch.succeed("identity --state new-key");
        let handover =
            promotion(1).replace("--publisher-key", &format!("{NEW_KEY} --previous-key"));
        launch.fail(&handover, 7, "patchswarm revoke");
        let revoked = ledger(&launch, LIVE).keys().revoked.clone();
        let outcome = Vec::from_iter(keys.iter().map(|it| revoked.contains(it)));
        assert_eq!(outcome, [!has_the_first_keys_file, true]);
    }
}

#[test]
fn a_second_site_brings_what_the_former_key_has_signed() {
    let Game { launch, .. } = &running();
    let [withdrawn, unlocked] = ["r2", "r3"].map(|it| manifest(launch, it));
    launch.copy("www", "beta-site");
    for gone in ["www/beta.channel", "beta-site/live.channel", "beta-site/next.channel"] {
        fs::remove_file(launch.path(gone)).unwrap();
    }
    for release in [&withdrawn, &unlocked] {
        fs::remove_dir_all(launch.path(&format!("beta-site/releases/{:.16}", release.id())))
            .unwrap();
    }
    launch.succeed(&format!("repair beta-site/beta.channel {KEY_ALONE}"));
    assert!(ledger(launch, "beta-site/beta.channel").unlock(unlocked.id()).is_none());
    launch.succeed(&format!("repair {LIVE} {KEY_ALONE}"));
    let after = ledger(launch, LIVE);
    assert!(after.withdrawal(withdrawn.id()).is_some() && after.unlock(unlocked.id()).is_some());
}

#[test]
fn a_trial_import_hides_no_later_withdrawal_and_keeps_no_replaced_renewal_key() {
    let Game { launch, .. } = &running();
    launch.write("vault/game/first.key", launch.read("r1/publisher.key"));
    launch.succeed("repair stale-www/live.channel --publisher-key vault/game/first.key");
    launch.succeed(&format!("repair {LIVE} {KEY_ALONE}"));
    assert!(ledger(launch, LIVE).withdrawal(manifest(launch, "r2").id()).is_some());
    assert_eq!(
        renewers(launch, LIVE),
        [read_key(&launch.path("new-key/renewal.key")).unwrap().id()]
    );
}

#[test]
fn an_old_file_that_comes_back_brings_no_statement_of_a_retired_key() {
    let Game { launch, .. } = &running();
    let old_file = launch.read(LIVE);
    launch.succeed(&format!("promote {LIVE} --channel {LIVE} {KEY_ALONE}"));
    let (release, key) =
        (manifest(launch, "r3"), read_key(&launch.path("r1/publisher.key")).unwrap());
    let forged = Statement::withdrawal(release.id(), &key, "a thief's").unwrap();
    launch.write(&statement_on("www", &release), Statement::to_file([&forged]));
    launch.write(LIVE, &old_file);
    launch.fail(&format!("repair {LIVE} {KEY_ALONE}"), 5, "only a retired key has signed");
    assert!(launch.read(LIVE) == old_file);

    fs::remove_file(launch.path(&statement_on("www", &release))).unwrap();
    launch.succeed(&format!("repair {LIVE} {KEY_ALONE}"));
    assert!(ledger(launch, LIVE).withdrawal(release.id()).is_none());
}

/// In the first format of channels, each state has an id of its own.
#[test]
fn another_channel_of_the_same_name_is_refused_and_changes_nothing() {
    let (launch, key) = (unpacked("f24b8f31"), "--publisher-key r1/publisher.key");
    fs::create_dir(launch.path("staging")).unwrap();
    launch.copy("r2", "staging/r2");
    launch.write("staging/live.channel", launch.read("older-channel"));
    let files = || ["live.channel", "staging/live.channel"].map(|it| launch.read(it));
    for line in ["repair live.channel", "promote live.channel --channel live.channel"] {
        launch.succeed(&format!("{line} {key}"));
        let before = files();
        launch.fail(&format!("repair staging/live.channel {key}"), 2, "a new name");
        let promotion = "promote r2/public/release.manifest --channel staging/live.channel";
        launch.fail(&format!("{promotion} {key}"), 2, "--same-channel");
        assert!(files() == before);
    }
}

#[test]
fn only_the_named_channels_renewal_key_is_granted() {
    let launch = unpacked("fea3be8c");
    let (live, next) = ("studio/www/live.channel", "studio/www/next.channel");
    let keys =
        [live, next].map(|it| EarlierChannel::from_bytes(&launch.read(it)).unwrap().renewer());
    assert_ne!(keys[0], keys[1]);
    launch.succeed(&format!("repair {live} --publisher-key studio/new-key/identity.key"));
    assert_eq!(renewers(&launch, live), keys[..1]);
}
