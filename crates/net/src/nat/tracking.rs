//! Finding out whether our NAT tracks strangers.
//!
//! Linux's NAT, unless a rule drops strangers' packets, keeps a record of each. If we then write to
//! that stranger, our socket gets another outside port, and keeps it for every later destination. So a
//! peer behind such a NAT meets each other peer from a spare socket, and is sent [openers](super::openers).

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tokio::{net::UdpSocket, time::timeout};

use super::{
    Nat, openers, send,
    signal::{Cookie, Kind, LEN_MAX, Request, Signal},
};
use crate::{path::Path, socket::Spare};

/// A request to the server is sent twice, and each gets this long.
const ANSWER_MAX: Duration = Duration::from_millis(700);
/// How long a meeting waits for the test, which takes two round trips.
const WAIT_MAX: Duration = Duration::from_millis(500);

/// Tests a NAT that has let our socket keep its port, as Linux's does, and on which the `server` has `seen` it.
pub(super) fn test(
    nat: Arc<Nat>,
    server: SocketAddr,
    seen: SocketAddr,
) -> impl Future<Output = ()> {
    let own = nat.transport.sockets.bound()[0];
    let may_track = seen.is_ipv4() && seen.port() == own.port();
    nat.tracks_strangers.send_replace((!may_track).then_some(false));
    async move {
        let tracks = may_track && loses_port(&nat, (own, seen), server).await == Some(true);
        nat.tracks_strangers.send_replace(Some(tracks));
    }
}

/// Has the server write to a new socket's port, and then asks it from there what it sees.
async fn loses_port(
    nat: &Arc<Nat>,
    (own, seen): (SocketAddr, SocketAddr),
    server: SocketAddr,
) -> Option<bool> {
    let SocketAddr::V4(mut to) = seen else { return None };
    let socket = UdpSocket::bind((own.ip(), 0)).await.ok()?;
    let port = socket.local_addr().ok()?.port();
    to.set_port(port);
    let request = |token, request| Signal::Request { token, cookie: Cookie::default(), request };
    for _ in 0..2 {
        send(nat, &Path::udp(server), &request(rand::random(), Request::Knock { to }));
    }
    openers::is_within(nat, server, None).await.then_some(())?;
    let (asked, mut buffer) = (rand::random(), [0; LEN_MAX]);
    for _ in 0..2 {
        socket.send_to(&request(asked, Request::Look).encode(), server).await.ok()?;
        let sighting = async {
            loop {
                let len = socket.recv(&mut buffer).await.ok()?;
                if let Some(Signal::Sighting { token, seen, .. }) = Signal::decode(&buffer[..len])
                    && token == asked
                {
                    return Some(seen.port() != port);
                }
            }
        };
        if let Ok(has_lost) = timeout(ANSWER_MAX, sighting).await {
            return has_lost;
        }
    }
    None
}

impl Nat {
    /// The socket to meet from, unless that is the one that we listen on.
    pub(super) fn spare_socket(&self) -> Option<Spare> {
        let (own, tracks) = (self.introducers.reach(), *self.tracks_strangers.borrow());
        (tracks == Some(true) && own.kind == Kind::Cone && !own.takes_calls())
            .then(|| self.transport.sockets.spare())?
    }

    pub(super) async fn await_tracking_test(&self) {
        timeout(WAIT_MAX, self.tracks_strangers.subscribe().wait_for(Option::is_some)).await.ok();
    }
}
