//! What `cancel` deletes of a download that was fetched ahead, and what it then says.

use crate::channels::{self, origin, pin};
use crate::harness::Launch;
use crate::orders::Steered;
use crate::web::scripted;

const MANIFEST: &str = "r1/public/release.manifest";
const STEERED: &str = "--install game --fetch-only --json --commands --listen 127.0.0.1:0";

fn bytes_to_fetch(launch: &Launch) -> u64 {
    let status = launch.succeed(&format!("status {MANIFEST} --install game --json"));
    serde_json::from_str::<serde_json::Value>(&status).unwrap()["download_bytes"].as_u64().unwrap()
}

#[test]
fn a_cancel_leaves_a_download_that_was_reported_as_fetched() {
    for options in ["--open", "--open --sealed"] {
        let launch = channels::studio(options);
        let _origin = origin(&launch, "r1/public", "");
        let mut run = Steered::run(&launch, &format!("update {MANIFEST} {STEERED} --linger 1h"));
        run.process.expect("fetched");
        run.order("cancel", "").expect_success();
        assert_eq!(bytes_to_fetch(&launch), 0, "{options}");
    }
}

#[test]
fn a_cancel_that_cannot_tell_whose_pre_load_it_finds_says_that_it_is_kept() {
    let launch = channels::studio("--open --sealed");
    let _origin = origin(&launch, "r1/public", "");
    channels::update(&launch, MANIFEST, "--fetch-only").expect_success();
    let silent = scripted(|_, caller| drop(std::io::copy(caller, &mut std::io::sink())));
    let line = format!("update {silent}/live.channel {} {STEERED}", pin(&launch));
    let mut run = Steered::spawn(&launch, &line);
    run.process.expect("fetching");
    run.order("cancel", "").expect_failure(9, "is kept");
    assert_eq!(bytes_to_fetch(&launch), 0);
}
