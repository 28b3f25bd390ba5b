//! A link's life, from the end of its handshake to its `Closed` event.

use std::{
    convert::Infallible,
    future::pending,
    time::{Duration, Instant},
};

use futures_util::StreamExt;
use iroh::{
    TransportAddr,
    endpoint::{
        Connection, PathList,
        transports::{Addr, FourTuple},
    },
};
use patchswarm_pacing::Lane;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit},
    time::sleep,
};

use crate::{
    channel::{Channel, Path, Secret},
    event::Event,
    host::Host,
    lines::Line,
    nat,
    pacer::Orders,
    room::Room,
    route::Route,
    wire::DATAGRAM_MAX,
};

/// Names the keys that a channel takes from TLS, as RFC 5705 asks.
const KEY_LABEL: &[u8] = b"EXPORTER-patchswarm-channel";
/// A neighbour that opens and closes paths at will causes at most one event in this long.
const RELAYED_PAUSE: Duration = Duration::from_millis(100);
/// Likewise for QUIC's pings.
const PING_PAUSE: Duration = Duration::from_millis(50);
/// An IPv6 header is this much longer than an IPv4 one.
const IPV6_EXTRA: usize = 20;

pub(crate) async fn run(
    host: &Host,
    connection: Connection,
    line: Line,
    place: OwnedSemaphorePermit,
) {
    let serial = host.next_serial(line);
    let Some(link) = host.reporter.link_number(connection.alpn(), serial) else { return };
    host.connections().insert(link, connection.clone());
    let Some(Orders { ping_quic, close }) = open(host, link, &connection) else {
        host.connections().remove(&link);
        if connection.side().is_client() {
            host.reporter.report_failed_dial(link, *connection.remote_id().as_bytes());
        }
        return;
    };
    tokio::select! {
        _ = connection.closed() => host.pacer_of(link).remove(link),
        _ = close => connection.close(0u32.into(), b""),
        never = follow_paths(host, link, &connection) => match never {},
        never = ping(&ping_quic, &connection) => match never {},
    }
    host.connections().remove(&link);
    host.reporter.report_holding(Event::Closed { link }, Some(place));
}

fn open(host: &Host, link: u64, connection: &Connection) -> Option<Orders> {
    let (mut secret, dialled) = (Secret::default(), connection.side().is_client());
    connection.export_keying_material(secret.as_flattened_mut(), KEY_LABEL, b"").ok()?;
    let ((paths, path), frame_max) =
        (describe(connection, &connection.paths())?, host.config.frame_max);
    let channel = Channel::new(&secret, dialled, frame_max, path, Instant::now());
    let (id, room) = (channel.id(), Room::new(frame_max[Lane::Bulk as usize]));
    let (peer, seen_at) = (*connection.remote_id().as_bytes(), nat::seen_at(connection));
    let local = (Line::of(link) == Line::Local).then_some(Event::Local { link });
    let opening = [Event::Linked { link, peer, seen_at, dialled }].into_iter().chain(local);
    let orders = host.pacer_of(link).add(link, (channel, Route::new(paths)?, room), opening)?;
    host.lines.catch_up(link, id);
    Some(orders)
}

/// QUIC's paths with the chosen one first, and what a channel must know of that one.
fn describe(connection: &Connection, paths: &PathList) -> Option<(Vec<FourTuple>, Path)> {
    let mut paths: Vec<_> = paths.iter().collect();
    paths.sort_by_key(|path| !path.is_selected());
    let chosen = paths.first()?;
    let is_ipv6 = matches!(chosen.remote_addr(), TransportAddr::Ip(address) if address.is_ipv6());
    let packet_max = DATAGRAM_MAX - if is_ipv6 { IPV6_EXTRA } else { 0 };
    let tuples = paths.iter().filter_map(|path| {
        let remote = match path.remote_addr().clone() {
            TransportAddr::Ip(address) => Addr::from(address),
            TransportAddr::Relay(url) => Addr::Relay(url, connection.remote_id()),
            TransportAddr::Custom(address) => Addr::Custom(address),
            _ => return None,
        };
        Some(FourTuple::new(remote, path.local_addr().clone()))
    });
    Some((tuples.collect(), Path { round_trip: chosen.rtt(), packet_max }))
}

async fn follow_paths(host: &Host, link: u64, connection: &Connection) -> Infallible {
    let (mut snapshots, mut reported) = (connection.paths_stream(), false);
    let mut _direct = None;
    while let Some(paths) = snapshots.next().await {
        if let Some((tuples, path)) = describe(connection, &paths) {
            host.pacer_of(link).set_paths(link, tuples, path);
        }
        let relayed =
            !paths.is_empty() && paths.iter().all(|path| nat::is_relayed(path.remote_addr()));
        _direct = paths.iter().any(|path| !path.is_relay()).then(|| host.nat.count_direct_link());
        if std::mem::replace(&mut reported, relayed) != relayed {
            host.reporter.report(Event::Relayed { link, relayed });
            sleep(RELAYED_PAUSE).await;
        }
    }
    pending().await
}

async fn ping(asked: &Notify, connection: &Connection) -> Infallible {
    loop {
        asked.notified().await;
        connection.paths().iter().for_each(|path| path.ping());
        sleep(PING_PAUSE).await;
    }
}
