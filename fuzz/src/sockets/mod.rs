//! Targets that reach a whole running transport through its real sockets.
//!
//! Each victim lives as long as the fuzzer, on a thread of its own. An input ends once the victim has
//! shown that it has read it, so one that stops answering is a finding too.

pub mod client;
#[path = "../../../crates/net/tests/links/relays/raw.rs"]
mod raw;
pub mod server;
pub mod signals;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, mpsc};
use std::{fs, thread};

use patchswarm_net::{Config, Network, RelayService};
use tokio::runtime::{Builder, Runtime};

fn origin() -> Network {
    let service =
        RelayService { is_origin: true, client_limit: 1 << 40, allow: Arc::new(|_| true) };
    start(Some(service), Vec::new())
}

fn player(origin: String) -> Network {
    start(None, vec![origin])
}

fn start(serve_relay: Option<RelayService>, relays: Vec<String>) -> Network {
    // A victim probes the addresses that an input names.
    let interfaces = fs::read_to_string("/proc/net/route").expect("this needs Linux");
    assert_eq!(interfaces.lines().skip(1).count(), 0, "run this where fuzz/run does: see there");
    let config = Config {
        secret: [1; 32],
        alpn: b"fuzz".to_vec(),
        listen: ([127, 0, 0, 1], 0).into(),
        up_limit: None,
        down_limit: None,
        frame_max: [4 << 10; 3],
        links_max: 16,
        fills_wide_links: false,
        relays,
        serve_relay,
    };
    let (started, network) = mpsc::channel();
    let serve = async move {
        let (network, mut events) = Network::bind(config).await.unwrap();
        started.send(network).unwrap();
        while events.recv().await.is_some() {}
    };
    thread::spawn(|| runtime().block_on(serve));
    network.recv().unwrap()
}

/// The transport's own naps between packets, which would allow only a few inputs a second.
fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

/// Returns once the other end has dealt with these bytes and hung up.
fn say(mut stream: TcpStream, bytes: &[u8]) {
    stream.write_all(bytes).ok();
    stream.shutdown(Shutdown::Write).ok();
    stream.read_to_end(&mut Vec::new()).ok();
}

/// The start of a QUIC handshake, in a datagram that is too short for one and in one that is not.
fn initials() -> [Vec<u8>; 2] {
    [40, 1200].map(|len| {
        [&[0xc0, 0, 0, 0, 1, 8][..], &[7; 8], &[0, 0, 0x44, 0x00], &vec![0; len]].concat()
    })
}
