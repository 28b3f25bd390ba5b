//! What callers with no ticket can do to an origin's TCP port.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use crate::harness::Launch;

/// What a caller sends before it goes idle: nothing, half a request, or a whole upgrade.
const OPENINGS: [&str; 4] = [
    "",
    "GET /6/relay HTTP/1.1\r\n",
    "GET /6/relay HTTP/1.1\r\nHost: origin\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n",
    "GET /6/tunnel HTTP/1.1\r\nHost: origin\r\nConnection: Upgrade\r\nUpgrade: patchswarm/6\r\n\r\n",
];

/// A folder's files are opened as they are needed, so serving one takes descriptors.
#[test]
fn an_origin_with_512_descriptors_serves_among_800_idle_callers() {
    let launch = Launch::new(100 * 20_000, "--open");
    let files = || launch.bytes.chunks(20_000).enumerate();
    fs::create_dir(launch.path("game")).unwrap();
    files().for_each(|(number, bytes)| launch.write(&format!("game/{number}"), bytes));
    fs::remove_dir_all(launch.path("pub")).unwrap();
    launch.publish("game", "pub", "--open");
    launch.origin_with_descriptors("game", 512).terminate().expect_success();

    // It has checked its files once, so this time it opens none until a player asks.
    let mut origin = launch.origin_with_descriptors("game", 512);
    let call = |opening: &&str| {
        let mut caller = TcpStream::connect(("127.0.0.1", launch.port)).unwrap();
        caller.write_all(opening.as_bytes()).ok();
        caller
    };
    let _idle: Vec<_> = OPENINGS.iter().cycle().take(800).map(call).collect();
    launch.get("out", "").expect_success();
    assert!(files().all(|(number, bytes)| launch.read(&format!("out/{number}")) == bytes));
    origin.terminate().expect_success();
}
