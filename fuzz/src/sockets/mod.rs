//! Targets that reach a whole running transport through its real sockets.
//!
//! Each victim has a thread of its own. An input ends once the victim has
//! shown that it has read it, so one that stops answering is a finding too.

pub mod client;
#[path = "../../../crates/net/tests/links/relays/raw.rs"]
mod raw;
pub mod server;
pub mod signals;

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::ops::Deref;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use patchswarm_net::handshake::{Caller, Identity};
use patchswarm_net::{Config, Network, RelayService};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// Its thread ends when it is dropped.
struct Victim {
    network: Network,
    _power: oneshot::Sender<()>,
}

impl Deref for Victim {
    type Target = Network;

    fn deref(&self) -> &Network {
        &self.network
    }
}

fn origin() -> Victim {
    let service =
        RelayService { is_origin: true, client_limit: 1 << 40, allow: Arc::new(|_| true) };
    start(Some(service), Vec::new())
}

fn player(origin: String) -> Victim {
    start(None, vec![origin])
}

fn start(serve_relay: Option<RelayService>, relays: Vec<String>) -> Victim {
    // A victim probes the addresses that an input names.
    let interfaces = fs::read_to_string("/proc/net/route").expect("this needs Linux");
    assert_eq!(interfaces.lines().skip(1).count(), 0, "run this where fuzz/run does: see there");
    let config = Config {
        secret: [1; 32],
        alpn: b"fuzz".to_vec(),
        listen: ([127, 0, 0, 1], 0).into(),
        public_address: None,
        up_limit: None,
        down_limit: None,
        frame_max: [4 << 10; 3],
        links_max: 16,
        fills_wide_links: false,
        relays,
        serve_relay,
        seeders: Default::default(),
    };
    let ((started, network), (_power, cut)) = (mpsc::channel(), oneshot::channel());
    let serve = async move {
        let (network, mut events) = Network::bind(config).await.unwrap();
        started.send(network).unwrap();
        tokio::select! {
            () = async { while events.recv().await.is_some() {} } => {}
            _ = cut => {}
        }
    };
    thread::spawn(|| runtime().block_on(serve));
    Victim { network: network.recv().unwrap(), _power }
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

/// Signals are read in order.
fn await_echo(victim: &Network) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    ask(&socket, victim, &raw::probe(victim.id()), |answer| answer == raw::ECHO);
}

/// Asks until it is answered. The fuzzer's own limit on time ends that.
fn ask(socket: &UdpSocket, to: &Network, signal: &[u8], is_answer: fn(&[u8]) -> bool) -> Vec<u8> {
    let mut answer = [0; 256];
    socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    loop {
        socket.send_to(signal, to.local_addr()).unwrap();
        if let Some(len) = socket.recv(&mut answer).ok().filter(|&len| is_answer(&answer[..len])) {
            return answer[..len].into();
        }
    }
}

/// A call for the victims' swarm, without padding and with it.
fn calls() -> [Vec<u8>; 2] {
    let (identity, now) = (Identity::new(&[2; 32]), Instant::now());
    let caller =
        |by_udp| Caller::new(&identity, ([0; 32], b"fuzz".into()), 7, by_udp, now).unwrap();
    [false, true].map(|by_udp| caller(by_udp).poll(now).unwrap().unwrap())
}
