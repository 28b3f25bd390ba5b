//! Slips on a studio's command line that would otherwise be signed, or give a secret away.

use crate::harness::Process;
use crate::release_guards::{build, refused};
use crate::release_patterns::released;
use crate::updates::release;

#[test]
fn a_product_with_a_stray_space_is_not_released() {
    let launch = released(&[], "--product game");
    let mut command = launch.command("release v2 --keys r1 --out r2 --origin localhost:1");
    command.args(["--product", "game "]);
    Process::spawn(command).expect_failure(2, "ends with a space");
}

#[test]
fn an_origin_that_nobody_can_call_is_not_signed() {
    let launch = released(&[], "");
    let amend = "amend r1/public/release.manifest --publisher-key r1/publisher.key";
    for address in ["0.0.0.0:7400", "[::]:7400"] {
        refused(&launch, &format!("v2 --origin {address}"), "nobody can call");
        launch.fail(&format!("{amend} --add-origin {address}"), 2, "nobody can call");
    }
}

#[test]
fn a_sealed_release_is_not_made_on_a_sealed_base_whose_own_files_it_would_show() {
    let launch = released(&[], "");
    build(&launch, "v2", &["data/twist.pak"]);
    release(&launch, "v2", "--sealed --base r1 --keys r1 --out sequel");
    build(&launch, "v1", &["data/event.pak"]);
    refused(&launch, "v1 --sealed --base sequel --keys sequel", "only the base has");
    release(&launch, "v1", "--sealed --base r1 --keys sequel --out event");
    build(&launch, "v2", &["data/twist.pak"]);
    release(&launch, "v2", "--sealed --base sequel --keys sequel --out day-one");
}

#[test]
fn promote_says_if_the_publishers_key_lies_in_the_channels_folder() {
    let launch = released(&[], "");
    launch.copy("r1", "www/r1");
    for (out, is_inside) in [("www/r1", true), ("r1", false)] {
        let line = format!("promote {out}/public/release.manifest --channel www/live.channel");
        let (code, said) =
            Process::spawn(launch.command(&format!("{line} --publisher-key {out}/publisher.key")))
                .end();
        assert_eq!((code, said.contains("would give it away")), (Some(0), is_inside), "{said}");
    }
}

#[test]
fn a_rollback_names_the_origin_that_it_lacks() {
    use crate::promotions::{promotion, releases};
    let launch = releases(1);
    crate::channels::add_release(&launch, 2, "--open --keys r1 --origin localhost:2");
    launch.succeed(&promotion(2));
    let (code, said) = Process::spawn(launch.command(&promotion(1))).end();
    assert!(code == Some(0) && said.contains("lacks the origin at localhost:2"), "{said}");
}

#[test]
fn unlock_on_an_expired_channel_renews_it_too() {
    let launch = released(&[], "--sealed --open");
    crate::channels::promote(&launch, 1, "--valid 1s");
    let mut origin = crate::following::origin(&launch, "live.channel", "");
    origin.expect("channel_failed");
    let began_ms = patchswarm_runtime::unix_ms();
    launch.succeed("unlock live.channel --key r1/unlock.key --publisher-key r1/publisher.key");
    assert!(
        !crate::promotions::ledger(&launch, "live.channel").has_expired("live.channel", began_ms)
    );
}
