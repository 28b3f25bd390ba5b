//! Finds out why an origin cannot be reached, for a message to the user.

use std::{net::SocketAddr, time::Duration};

use iroh::{
    EndpointAddr, PublicKey, TransportAddr,
    endpoint::{ConnectOptions, ConnectingError, ConnectionError},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{host::Host, nat};

/// Time for two tries at a handshake.
const PROBE_MAX: Duration = Duration::from_millis(2500);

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
    let by_udp = timeout(PROBE_MAX, shake_hands(host, swarm, key, at));
    match tokio::join!(by_udp, timeout(PROBE_MAX, ask_relay(at))) {
        (Ok(Some(found)), _) => found,
        (_, Ok(Some(()))) => Found::TcpOnly,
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

/// Waits for an answer, since the system accepts connections even for a process that hangs.
async fn ask_relay(at: SocketAddr) -> Option<()> {
    let mut stream = TcpStream::connect(at).await.ok()?;
    let request = format!("GET /ping HTTP/1.1\r\nHost: {at}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.ok()?;
    let mut start = [0; 5];
    stream.read_exact(&mut start).await.ok()?;
    (&start == b"HTTP/").then_some(())
}
