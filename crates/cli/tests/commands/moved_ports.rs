//! An origin with `--listen`, whose live release sends players to another port.

use crate::channels::{LIVE, promote, studio};
use crate::following::{expect, id, origin};
use crate::harness::free_port;
use crate::http::Site;

#[test]
#[should_panic(expected = "known issue: no port is compared under --listen")]
fn an_origin_that_was_given_its_port_says_that_players_call_another() {
    let launch = studio("--open");
    promote(&launch, 1, "");
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    expect(&mut server, "started", &launch, 1);
    let elsewhere = format!("--origin localhost:{}", free_port());
    launch.succeed(&format!("release v3 --keys r1 --open --out r4 {elsewhere}"));
    promote(&launch, 4, "");
    expect(&mut server, "progress", &launch, 4);
    let live = id(&launch, 4);
    site.wait_until(|it| String::from_utf8_lossy(&it.request("GET", "/metrics").1).contains(&live));
    let health = site.json("/health");
    let is_told = health["warnings"].as_array().unwrap().iter().any(|it| it == "wrong_port");
    assert!(is_told, "known issue: no port is compared under --listen: {health}");
}
