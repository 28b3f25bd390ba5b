//! Links over TCP, for a player whose network blocks UDP.
//!
//! Every origin and seeder runs a relay, and joins it whenever it has another client. A player that
//! connects to that relay can therefore reach its owner, with QUIC carried inside. We call that path
//! a tunnel. Unlike a relayed link it costs no third party anything, so the protocol uses it like a
//! direct one, and the owner's pacer governs it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use iroh::{PublicKey, RelayUrl, TransportAddr, endpoint::transports::FourTuple};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{
    Nat, direct,
    knock::KEY_REQUEST,
    probing::{Attempt, Heard, repeat},
    reachable,
    relay::{BUSY_HEADER, TUNNEL_PATH, Visitors},
    send,
    signal::Signal,
};

/// UDP gets this long to answer first.
const UDP_HEAD_START: Duration = Duration::from_millis(300);
/// Two round trips to find the relay, three to join it and one for the echo, by satellite.
const OPENING_MAX: Duration = Duration::from_secs(5);
/// The same if the port does not answer by TCP, as no player's does.
const UDP_ONLY_MAX: Duration = Duration::from_millis(2500);
/// iroh leaves a relay after a minute without traffic.
const KEEP_ALIVE: Duration = Duration::from_secs(20);

/// What a relay says of the peer that runs it.
pub(super) struct Owner {
    /// It has lately ignored a caller, for want of room.
    pub(super) is_busy: bool,
}

pub(super) fn is_tunnel(path: &TransportAddr) -> bool {
    matches!(path, TransportAddr::Relay(url) if url.path() == TUNNEL_PATH)
}

fn path(address: SocketAddr, endpoint_id: PublicKey) -> Option<FourTuple> {
    let url: RelayUrl = format!("http://{address}{TUNNEL_PATH}").parse().ok()?;
    Some(FourTuple::Relay { url, endpoint_id })
}

/// Probes a public peer through its relay, and perhaps by UDP. Returns the path that answers first.
pub(super) async fn race(
    nat: &Arc<Nat>,
    peer: PublicKey,
    at: SocketAddr,
    tries_udp: bool,
) -> Option<FourTuple> {
    let mut attempt = Attempt::new(nat.clone(), rand::random());
    let probe = Signal::probe(attempt.nonce, peer.as_bytes());
    let by_tcp = async {
        if tries_udp {
            sleep(UDP_HEAD_START).await;
        }
        let give_up = sleep(UDP_ONLY_MAX);
        match ask_owner(peer, at).await {
            Some(_) => match repeat(nat, &[path(at, peer)?], &probe).await {},
            _ => give_up.await,
        }
        None
    };
    let by_udp = Vec::from_iter(tries_udp.then(|| direct(at)));
    tokio::select! {
        Ok(Some(Heard::Path(path))) = timeout(OPENING_MAX, attempt.hear()) => Some(path),
        never = repeat(nat, &by_udp, &probe) => match never {},
        ended = timeout(OPENING_MAX, by_tcp) => ended.ok().flatten(),
    }
}

/// Whether the peer answers by TCP, and has lately turned no caller away.
pub(crate) async fn has_room_by_tcp(peer: PublicKey, at: SocketAddr) -> bool {
    ask_owner(peer, at).await.is_some_and(|owner| !owner.is_busy)
}

/// For a peer that has just answered by TCP.
pub(crate) async fn open_tunnel(
    nat: &Arc<Nat>,
    peer: PublicKey,
    at: SocketAddr,
) -> Option<TransportAddr> {
    let mut attempt = Attempt::new(nat.clone(), rand::random());
    let (probe, paths) = (Signal::probe(attempt.nonce, peer.as_bytes()), [path(at, peer)?]);
    tokio::select! {
        heard = timeout(OPENING_MAX, attempt.hear()) => heard.ok().map(|_| paths[0].remote().into()),
        never = repeat(nat, &paths, &probe) => match never {},
    }
}

/// iroh keeps calling a relay for a minute. The address may be gossip, and a stranger's, so we
/// first ask once whose relay it is.
pub(super) async fn ask_owner(peer: PublicKey, at: SocketAddr) -> Option<Owner> {
    let mut answer = String::new();
    let ask = async {
        let mut stream = TcpStream::connect(at).await?;
        stream.write_all(format!("{KEY_REQUEST}Host: {at}\r\n\r\n").as_bytes()).await?;
        stream.take(1024).read_to_string(&mut answer).await
    };
    timeout(UDP_ONLY_MAX, ask).await.ok()?.ok()?;
    answer.ends_with(&peer.to_string()).then(|| Owner { is_busy: answer.contains(BUSY_HEADER) })
}

/// Keeps us a client of our own relay, which listens at `bound`, while it has any other.
pub(crate) async fn attend(nat: Arc<Nat>, bound: SocketAddr, visitors: Arc<Visitors>) {
    let Some(to_ourselves) = path(reachable(bound), nat.endpoint.id()) else { return };
    loop {
        let has_come = timeout(KEEP_ALIVE, visitors.arrival()).await.is_ok();
        // One of the connections is our own.
        if has_come || visitors.count() > 1 {
            send(&nat, &to_ourselves, &Signal::Echo { nonce: [0; 8] }).await;
        }
    }
}
