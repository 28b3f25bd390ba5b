//! Finds out why an origin cannot be reached, for a message to the user.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use iroh::{
    EndpointAddr, PublicKey, TransportAddr,
    endpoint::{ConnectOptions, ConnectingError, ConnectionError},
};
use tokio::time::timeout;

use crate::{
    host::Host,
    nat::{self, BUSY_HEADER},
};

/// Time for two tries at a handshake.
const PROBE_MAX: Duration = Duration::from_millis(2500);

/// If TCP has answered by then, the handshake is tried once more on a path that is known to be there.
const PROMPT: Duration = Duration::from_millis(900);

/// While other datagrams get through, so many more handshakes must fail before UDP is blamed.
const TRIES_AMID_LOSS: usize = 4;

/// QUIC's codes for TLS alerts, such as that for a swarm that the other end is not in.
const TLS_ALERTS: std::ops::Range<u64> = 0x100..0x200;

/// What was found at an origin's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// The origin, by UDP.
    Origin,
    /// A peer of another swarm, or one with another key.
    Stranger,
    /// Nothing by UDP, but a web server, such as an origin's relay, on the same TCP port.
    TcpOnly,
    /// Nothing at all.
    Nothing,
}

pub(crate) async fn probe(host: &Host, swarm: usize, key: [u8; 32], at: SocketAddr) -> Found {
    let by_udp = || async { timeout(PROBE_MAX, shake_hands(host, swarm, key, at)).await.ok()? };
    let by_tcp = async {
        let asked_at = Instant::now();
        let answer = timeout(PROBE_MAX, nat::knock(at)).await.ok()??;
        Some((answer, asked_at.elapsed()))
    };
    match tokio::join!(by_udp(), by_tcp) {
        (Some(found), _) => found,
        // It has been ignoring handshakes, so their silence says nothing of our firewall.
        (_, Some((answer, _))) if answer.contains(BUSY_HEADER) => Found::Origin,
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
    let path = TransportAddr::Ip(nat::reachable(at));
    let target = EndpointAddr::from_parts(PublicKey::from_bytes(&key).ok()?, [path]);
    let alpn = host.reporter.alpn_of(swarm)?;
    let connecting = host.endpoint.connect_with_opts(target, &alpn, ConnectOptions::new()).await;
    let code = match connecting.ok()?.await {
        Ok(_) => return Some(Found::Origin),
        Err(ConnectingError::ConnectionError { source, .. }) => match source {
            ConnectionError::ConnectionClosed(close) => close.error_code,
            ConnectionError::TransportError(error) => error.code,
            _ => return None,
        },
        Err(_) => return None,
    };
    Some(if TLS_ALERTS.contains(&code.into()) { Found::Stranger } else { Found::Origin })
}
