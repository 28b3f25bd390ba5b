//! Notices a firewall that lets through only a trickle of a source's datagrams.
//!
//! A slow or lossy line looks the same, and TCP would do worse there. So the link is given up only
//! once many exchanges by TCP with the same peer have all come through promptly.

use std::{
    future::pending,
    net::SocketAddr,
    time::{Duration, Instant},
};

use tokio::time::sleep;

use crate::{
    channel::{Channel, Traffic},
    host::Host,
    nat,
    path::Key,
    wire::DATAGRAM_MAX,
};

/// A link is judged over this long. After TCP has proved no better, the time doubles.
const TRICKLE_SPAN: Duration = Duration::from_secs(3);
/// It must be a trickle so many times in a row. A slow line loses packets too, until its speed is found.
const SPANS: u32 = 3;
/// A trickle brings fewer bytes a second than this.
const TRICKLE_RATE: u64 = 125_000;
/// It misses at least so many packets, and one for every so many full ones that come.
const MISSED_MIN: (u64, u64) = (4, 20);
/// With a twentieth of all packets lost, fewer than one run in ten of so many exchanges loses none.
const EXCHANGES: usize = 24;
/// TCP takes longer than this to repair a loss.
const SPREAD_MAX: Duration = Duration::from_millis(150);

/// Returns once the link would be better off on TCP.
pub(super) async fn found(host: &Host, link: u64, peer: Key, at: SocketAddr) {
    let traffic = || host.pacer_of(link).channel(link).map(Channel::traffic);
    let (mut span, mut in_a_row) = (TRICKLE_SPAN, 0);
    while let Some(before) = traffic() {
        sleep(span).await;
        let is_trickle = traffic().is_some_and(|after| is_trickle(before, after, span));
        // Our own limit drops packets too.
        let counts = is_trickle && !host.pacer_of(link).has_dropped_within(span, Instant::now());
        in_a_row = if counts { in_a_row + 1 } else { 0 };
        if in_a_row >= SPANS {
            // Boxed, or every link would keep room for it.
            if Box::pin(is_tcp_clean(peer, at)).await {
                return;
            }
            span *= 2;
        }
    }
    pending().await
}

fn is_trickle(before: Traffic, after: Traffic, span: Duration) -> bool {
    let bytes = after.received_bytes - before.received_bytes;
    let missed_min = MISSED_MIN.0.max(bytes / DATAGRAM_MAX as u64 / MISSED_MIN.1);
    bytes < TRICKLE_RATE * span.as_secs()
        && after.missed_packets - before.missed_packets >= missed_min
}

async fn is_tcp_clean(peer: Key, at: SocketAddr) -> bool {
    let (mut least, mut most) = (Duration::MAX, Duration::ZERO);
    for _ in 0..EXCHANGES {
        let start = Instant::now();
        let has_room = nat::has_room_by_tcp(peer, at).await;
        let time = start.elapsed();
        (least, most) = (least.min(time), most.max(time));
        if !has_room || most - least > SPREAD_MAX {
            return false;
        }
    }
    true
}
