//! Players who reach no origin, but do reach a neighbour.

use std::time::Instant;

use crate::harness::{Launch, MIB, Process, SLOWLY};
use crate::updates::{origin, released};

#[test]
fn a_name_whose_lookup_hangs_is_looked_up_only_once_in_ten_seconds() {
    let launch = Launch::new(8 * MIB, "--open");
    let mut seeder = launch.seed("patch", "");
    let line = format!("get pub/patch.manifest --output out {SLOWLY} {}", seeder.contact());
    let mut command = launch.command(&format!("{line} --json --listen 127.0.0.1:0"));
    let hang = r#"int getaddrinfo() {
        write(open("lookups", O_WRONLY | O_CREAT | O_APPEND, 0600), "x", 1);
        for (;;) pause();
    }"#;
    launch.preload(&mut command, hang);
    let start = Instant::now();
    Process::spawn(command).expect_success();
    let lookups = launch.read("lookups").len() as u64;
    assert!(lookups <= 1 + start.elapsed().as_secs() / 10, "{lookups} lookups");
}

#[test]
fn a_lookup_that_hangs_does_not_hide_name_servers_that_work() {
    let launch = Launch::new(MIB, "--open");
    let _origin = launch.origin();
    let mut command =
        launch.command("get pub/patch.manifest --output out --json --listen 127.0.0.1:0");
    let hang_once = r#"void *dlsym(void *, const char *);
    int getaddrinfo(void *name, void *port, void *hints, void *found) {
        static int calls;
        if (!__sync_fetch_and_add(&calls, 1)) for (;;) pause();
        int (*next)(void *, void *, void *, void *) = dlsym((void *)-1, "getaddrinfo");
        return next(name, port, hints, found);
    }"#;
    launch.preload(&mut command, hang_once);
    Process::spawn(command).expect_success();
}

#[test]
fn a_new_player_fetches_the_game_through_one_that_has_only_the_delta() {
    let launch = released("--open");
    let (_origin, update) = (origin(&launch, ""), "update pub2/public/release.manifest");
    let mut between = launch.start(&format!("{update} --install game --linger 1h"));
    between.expect("saved");
    let line = format!("{update} --install new --fetch-only {}", between.contact());
    let Some(mut player) = launch.start_with_hosts("127.0.0.2 localhost\n", &line) else { return };
    player.expect("fetched");
}

#[test]
#[should_panic(expected = "known issue: it is saved")]
fn a_withdrawn_patch_is_not_saved_from_a_seeder_that_has_missed_that() {
    let launch = Launch::new(MIB, "--open");
    std::fs::create_dir(launch.path("far")).unwrap();
    launch.copy("pub/patch.manifest", "far/alone");
    launch.copy("patch", "far/copy");
    let origin = launch.origin();
    launch.succeed("withdraw pub/patch.manifest --publisher-key pub/publisher.key");
    drop(origin);
    let mut seeder = launch.start("seed far/alone far/copy");
    launch.start(&format!("get far/alone --output far/out {}", seeder.contact())).end();
    assert!(!launch.has("far/out"), "known issue: it is saved");
}

#[test]
#[should_panic(expected = "known issue: it waits for a yes")]
fn a_game_is_updated_by_a_seeder_alone() {
    let (launch, manifest) = (released("--open"), "pub2/public/release.manifest");
    let mut seeder = launch.start(&format!("seed {manifest} pub2/public"));
    let mut player =
        launch.start(&format!("update {manifest} --install game {}", seeder.contact()));
    let end = player.wait_until(|it| it["event"] == "saved" || it["event"] == "unconfirmed");
    assert_eq!(end.unwrap()["event"], "saved", "known issue: it waits for a yes");
}
