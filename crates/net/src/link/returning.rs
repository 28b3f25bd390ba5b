//! Notices that a server's link by TCP could be one by UDP again.
//!
//! A few seconds without UDP are enough to move a link, and a server's would then stay on TCP for weeks.
//! A player's link ends with its download, and it might not get its place back, so that one stays.

use std::{net::SocketAddr, time::Duration};

use tokio::time::sleep;

use super::calling::{PROBE, call};
use crate::{
    host::Host,
    nat,
    path::{Key, Path},
};

/// The pause before each look doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(600));

/// Returns once both signals and handshakes get through by UDP, and the peer has room.
pub(super) async fn udp_is_back(host: &Host, swarm: usize, peer: Key, at: SocketAddr) {
    let mut pause = PAUSES.0;
    loop {
        // Links that moved together must not all close together.
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = PAUSES.1.min(pause * 2);
        if host.nat.may_return_to_udp(&peer)
            && nat::echoes(&host.nat, peer, Path::udp(at)).await
            && call(host, (swarm, Some(PROBE)), peer, &Path::udp(at)).await.is_ok()
        {
            return;
        }
    }
}
