//! Links over TCP, for a player whose network blocks UDP.
//!
//! Every origin and seeder [listens on TCP](crate::relay), and takes a link's datagrams there too. We
//! call that path a tunnel. Unlike a relayed link it costs no third party anything, so the protocol uses
//! it like a direct one, and the owner's pacer governs it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{
    Nat,
    probing::{Attempt, Heard, repeat},
    signal::Signal,
};
use crate::{
    path::{Key, Path},
    relay::{Owner, ROUND_TRIP_MAX, knock},
};

/// UDP gets this long to answer first.
const UDP_HEAD_START: Duration = Duration::from_millis(300);
/// Two round trips to open the tunnel, and one for the echo.
const OPENING_MAX: Duration = ROUND_TRIP_MAX.saturating_mul(3);

/// Probes a public peer by TCP, and perhaps by UDP. Returns the path that answers first.
pub(super) async fn race(
    nat: &Arc<Nat>,
    peer: Key,
    at: SocketAddr,
    tries_udp: bool,
) -> Option<Path> {
    let mut attempt = Attempt::new(nat.clone(), rand::random());
    let probe = Signal::probe(attempt.nonce, &peer);
    let by_tcp = async {
        if tries_udp {
            sleep(UDP_HEAD_START).await;
        }
        // UDP keeps its time even if the port refuses TCP at once, as a player's does.
        let give_up = sleep(ROUND_TRIP_MAX);
        match ask_owner(peer, at).await {
            Some(_) => _ = timeout(OPENING_MAX, repeat(nat, &[Path::Tunnel(at)], &probe)).await,
            _ => give_up.await,
        }
    };
    let by_udp = Vec::from_iter(tries_udp.then(|| Path::udp(at)));
    tokio::select! {
        Some(Heard::Path(path)) = attempt.hear() => Some(path),
        never = repeat(nat, &by_udp, &probe) => match never {},
        () = by_tcp => None,
    }
}

/// Whether the peer answers by TCP, and has lately turned no caller away.
pub(crate) async fn has_room_by_tcp(peer: Key, at: SocketAddr) -> bool {
    ask_owner(peer, at).await.is_some_and(|owner| !owner.is_busy)
}

/// For a peer that has just answered by TCP.
pub(crate) async fn open_tunnel(nat: &Arc<Nat>, peer: Key, at: SocketAddr) -> Option<Path> {
    echoes(nat, peer, Path::Tunnel(at)).await.then_some(Path::Tunnel(at))
}

/// Whether the peer answers a probe on this path.
pub(crate) async fn echoes(nat: &Arc<Nat>, peer: Key, path: Path) -> bool {
    let mut attempt = Attempt::new(nat.clone(), rand::random());
    let (probe, paths) = (Signal::probe(attempt.nonce, &peer), [path]);
    tokio::select! {
        heard = timeout(OPENING_MAX, attempt.hear()) => heard.is_ok(),
        never = repeat(nat, &paths, &probe) => match never {},
    }
}

/// A tunnel is kept open for a minute. The address may be gossip, and a stranger's, so we first ask
/// once whose port it is.
pub(crate) async fn ask_owner(peer: Key, at: SocketAddr) -> Option<Owner> {
    knock(at).await.filter(|owner| owner.key == Some(peer) && !owner.is_other_version)
}
