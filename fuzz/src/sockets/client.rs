//! A hostile relay, as a false seeder runs. An input's first byte says how far it behaves.

use std::io::Write;
use std::net::TcpListener;
use std::sync::LazyLock;
use std::thread;

use futures_util::StreamExt;
use iroh::{RelayUrl, dns::DnsResolver};
use iroh_relay::client::ClientBuilder;
use patchswarm_net::Network;
use tokio::runtime::Runtime;

use super::raw::{self, CONFIRMS, FROM_RELAY, PING, PONG, frame, read_frame, secret};
use super::{initials, player, runtime, say};
use crate::tagged;

const ANSWER: u8 = 0;
const HANDSHAKE: u8 = 1;
const MESSAGES: u8 = 2;

/// It stays with our relay for as long as it has probes to answer there.
static PLAYER: LazyLock<(Network, TcpListener)> = LazyLock::new(|| {
    let (signals, relay) = raw::sockets();
    let player = player(relay.local_addr().unwrap().to_string());
    raw::lure(&signals);
    (player, relay)
});

static BARE: LazyLock<(Runtime, TcpListener)> = LazyLock::new(|| (runtime(), raw::sockets().1));

pub fn run(input: &[u8]) {
    match input {
        [ANSWER, bytes @ ..] => to_bare_client(|_| bytes.into()),
        [HANDSHAKE, bytes @ ..] => to_bare_client(|answer| [answer.as_bytes(), bytes].concat()),
        [MESSAGES, bytes @ ..] => to_player(bytes),
        _ => {}
    }
}

/// A player would pause after each dial that fails, so these go to iroh's client alone.
fn to_bare_client(reply: impl FnOnce(String) -> Vec<u8> + Send) {
    let (runtime, relay) = &*BARE;
    let url: RelayUrl = format!("http://{}", relay.local_addr().unwrap()).parse().unwrap();
    let tls = rustls::ClientConfig::builder_with_provider(iroh::tls::default_provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    thread::scope(|scope| {
        scope.spawn(|| {
            let (mut client, _) = relay.accept().unwrap();
            let answer = raw::answer(&mut client);
            say(client, &reply(answer));
        });
        runtime.block_on(async {
            let builder = ClientBuilder::new(url, secret(1), DnsResolver::new());
            if let Ok(mut client) = builder.tls_client_config(tls).connect().await {
                while let Some(Ok(_)) = client.next().await {}
            }
        });
    });
}

/// After a pong, the player calls again as soon as a connection ends.
fn to_player(bytes: &[u8]) {
    let (player, relay) = &*PLAYER;
    let mut client = raw::welcome(relay);
    let greeting = [frame(false, &[&[PONG], &[0; 8]]), raw::relayed_probe(player.id())];
    client.write_all(&greeting.concat()).unwrap();
    while !read_frame(&mut client).unwrap().ends_with(&raw::ECHO) {}
    say(client, bytes);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let key = secret(0).public();
    let datagram = |bytes: &[u8]| frame(false, &[&[FROM_RELAY], key.as_bytes(), &[0], bytes]);
    let [short, full] = initials();
    let messages = [
        datagram(&short),
        datagram(&full),
        raw::relayed_probe(PLAYER.0.id()),
        frame(false, &[&[FROM_RELAY + 1], key.as_bytes(), &[0, 0, 9], &[0x0b; 30]]),
        frame(false, &[&[FROM_RELAY + 2], key.as_bytes()]),
        frame(false, &[&[PING], &[0; 8]]),
        frame(false, &[&[PONG + 2], &[0; 8]]),
        frame(false, &[&[PONG + 3, 1]]),
        // A ping, a message in two fragments, and a close, in the WebSocket's own terms.
        vec![0x89, 1, 7, 0x02, 1, PING, 0x80, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0x88, 2, 3, 0xe8],
    ];
    let handshake = [frame(false, &[&[0], &[7; 16]]), frame(false, &[&[CONFIRMS]])].concat();
    let answer = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
        Sec-WebSocket-Protocol: iroh-relay-v3\r\n\
        Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n";
    let mut seeds = vec![
        tagged(ANSWER, answer),
        tagged(HANDSHAKE, handshake),
        tagged(HANDSHAKE, frame(false, &[&[CONFIRMS + 1, 2], b"no"])),
    ];
    seeds.extend(messages.map(|message| tagged(MESSAGES, message)));
    seeds
}
