//! An origin with `--listen`, whose live release sends players to another port.

use std::net::UdpSocket;

use crate::channels::{LIVE, promote, studio};
use crate::following::{expect, id, origin};
use crate::harness::{PATIENCE, free_port};
use crate::http::Site;

#[test]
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
    site.wait_until(warns);
}

fn warns(site: &Site) -> bool {
    site.json("/health")["warnings"].as_array().unwrap().iter().any(|it| it == "wrong_port")
}

#[test]
fn the_warning_ends_once_the_port_is_forwarded() {
    let mut launch = studio("--open");
    promote(&launch, 1, "");
    let outside = UdpSocket::bind(("127.0.0.1", launch.port)).unwrap();
    launch.port = free_port();
    let mut server = origin(&launch, LIVE, "");
    let site = Site::of(&mut server);
    site.wait_until(warns);

    let inside = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (from, to) in [(&outside, &inside), (&inside, &outside)] {
        let (from, to, port) = (from.try_clone().unwrap(), to.try_clone().unwrap(), launch.port);
        from.set_read_timeout(Some(PATIENCE)).unwrap();
        std::thread::spawn(move || {
            let mut packet = [0; 2048];
            while let Ok(len) = from.recv(&mut packet) {
                to.send_to(&packet[..len], ("127.0.0.1", port)).ok();
            }
        });
    }
    site.wait_until(|it| !warns(it));
}

#[test]
fn an_origin_says_that_the_live_release_names_its_former_host() {
    let launch = studio("--open");
    launch.succeed(&format!(
        "release v3 --keys r1 --open --out r4 --origin 127.0.0.2:{}",
        launch.port
    ));
    promote(&launch, 4, "");
    let mut server = origin(&launch, LIVE, "");
    Site::of(&mut server).wait_until(warns);
}
