//! Players who reach no origin, but do reach a neighbour.

use crate::harness::{Launch, MIB, Process, SLOWLY};
use crate::updates::{origin, released};

#[test]
fn a_name_whose_lookup_hangs_is_not_looked_up_again_meanwhile() {
    let launch = Launch::new(8 * MIB, "--open");
    let mut seeder = launch.seed("patch", "");
    let line = format!("get pub/patch.manifest --output out {SLOWLY} {}", seeder.contact());
    let mut command = launch.command(&format!("{line} --json --listen 127.0.0.1:0"));
    let hang = r#"int getaddrinfo() {
        write(open("lookups", O_WRONLY | O_CREAT | O_APPEND, 0600), "x", 1);
        for (;;) pause();
    }"#;
    launch.preload(&mut command, hang);
    Process::spawn(command).expect_success();
    assert_eq!(launch.read("lookups"), b"x");
}

#[test]
#[should_panic(expected = "known issue: nothing comes")]
fn a_new_player_fetches_the_game_through_one_that_has_only_the_delta() {
    let launch = released("--open");
    let (_origin, update) = (origin(&launch, ""), "update pub2/public/release.manifest");
    let mut between = launch.start(&format!("{update} --install game --linger 1h"));
    between.expect("saved");
    let line = format!("{update} --install new --fetch-only {}", between.contact());
    let player = launch.start_with_hosts("127.0.0.2 localhost\n", &line);
    let mut player = player.expect("known issue: nothing comes");
    let end = player.wait_until(|it| it["event"] == "fetched" || it["reason"] == "no_blocks");
    assert_eq!(end.unwrap()["event"], "fetched", "known issue: nothing comes");
}
