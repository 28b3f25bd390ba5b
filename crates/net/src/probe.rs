//! Finds out why an origin cannot be reached, for a message to the user.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use tokio::time::{sleep, timeout};

use crate::{
    handshake::Failure,
    host::Host,
    link,
    path::{Path, reachable},
    relay::knock,
};

/// Time for two tries at a handshake.
const PROBE_MAX: Duration = Duration::from_millis(2500);

/// If TCP has answered by then, the handshake is tried once more on a path that is known to be there.
const PROMPT: Duration = Duration::from_millis(900);

/// While other datagrams get through, so many more handshakes must fail before UDP is blamed.
const TRIES_AMID_LOSS: usize = 4;

/// A turn of ours that takes this long is a pause.
const LATENESS_MAX: Duration = Duration::from_millis(250);

/// With so much time in pauses, we may have been too slow for a handshake, which takes more turns than a request by TCP.
/// Less leaves time for a whole try.
const PAUSED_MAX: Duration = Duration::from_secs(1);

/// What was found at an origin's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// The origin, by UDP, or by TCP while it or this machine is too busy for a handshake.
    Origin,
    /// A peer of another swarm, or one with another key.
    Stranger,
    /// A peer that speaks another version of the protocol.
    OtherVersion,
    /// Nothing by UDP, but a web server, such as an origin's relay, on the same TCP port.
    TcpOnly,
    /// Nothing at all.
    Nothing,
}

pub(crate) async fn probe(host: &Host, swarm: usize, key: [u8; 32], at: SocketAddr) -> Found {
    let mut paused = Duration::ZERO;
    let watch = async {
        loop {
            let since = Instant::now();
            sleep(LATENESS_MAX / 4).await;
            paused += Some(since.elapsed()).filter(|it| *it > LATENESS_MAX).unwrap_or_default();
        }
    };
    let found = tokio::select! {
        biased;
        never = watch => never,
        found = try_both_ways(host, swarm, key, at) => found,
    };
    if found == Found::TcpOnly && paused > PAUSED_MAX { Found::Origin } else { found }
}

async fn try_both_ways(host: &Host, swarm: usize, key: [u8; 32], at: SocketAddr) -> Found {
    let by_udp = || async { timeout(PROBE_MAX, shake_hands(host, swarm, key, at)).await.ok()? };
    let by_tcp = async {
        let asked_at = Instant::now();
        let owner = knock(at).await?;
        Some((owner, asked_at.elapsed()))
    };
    match tokio::join!(by_udp(), by_tcp) {
        (Some(found), _) => found,
        (_, Some((owner, _))) if owner.is_other_version => Found::OtherVersion,
        // It has been ignoring handshakes, so their silence says nothing of our firewall.
        (_, Some((owner, _))) if owner.is_busy => Found::Origin,
        (_, Some((_, took))) => {
            for tried in 0..TRIES_AMID_LOSS {
                // The path may have been cut, and have healed just in time for TCP's second try.
                let may_have_healed = tried == 0 && took > PROMPT;
                if host.nat.doubts_udp_to(Some(at)) && !may_have_healed {
                    break;
                }
                if let Some(found) = by_udp().await {
                    return found;
                }
            }
            Found::TcpOnly
        }
        _ => Found::Nothing,
    }
}

async fn shake_hands(host: &Host, swarm: usize, key: [u8; 32], at: SocketAddr) -> Option<Found> {
    match link::call(host, (swarm, Some(link::PROBE)), key, &Path::udp(reachable(at))).await {
        Ok(_) | Err(Failure::Full) => Some(Found::Origin),
        Err(Failure::Stranger) => Some(Found::Stranger),
        Err(Failure::OtherVersion) => Some(Found::OtherVersion),
        Err(Failure::Unanswered) => None,
    }
}
