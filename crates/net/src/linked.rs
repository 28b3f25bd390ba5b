//! A link's life, from the end of its handshake to its `Closed` event.

use std::{
    convert::Infallible,
    future::pending,
    mem::replace,
    net::SocketAddr,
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
    callers::Extras,
    channel::{Channel, Hearing, Path, Secret},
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
/// Longer than a round trip between two satellite links.
const MUTE_AFTER: Duration = Duration::from_millis(1500);
/// A new link is first looked at after this long, by which time most have been heard.
const FIRST_LOOK: Duration = Duration::from_millis(250);
/// QUIC is asked for at most one ping in this long.
const PING_PAUSE: Duration = Duration::from_millis(50);
/// QUIC may send one byte more for so many that the channel has carried.
const CARRIED_PER_QUIC_BYTE: u64 = 32;
/// An IPv6 header is this much longer than an IPv4 one.
const IPV6_EXTRA: usize = 20;

/// A connection whose handshake has ended.
pub(crate) struct Opened {
    pub(crate) connection: Connection,
    /// Where the handshake was answered from. No other address is proven.
    pub(crate) remote: TransportAddr,
    pub(crate) line: Line,
    pub(crate) place: OwnedSemaphorePermit,
}

/// Returns whether the link ended mute: nothing that we had sent on it was ever acknowledged.
pub(crate) async fn run(host: &Host, Opened { connection, remote, line, place }: Opened) -> bool {
    let serial = host.next_serial(line);
    let Some(link) = host.reporter.link_number(connection.alpn(), serial) else { return false };
    host.connections().insert(link, connection.clone());
    let Some(Orders { ping_quic, mut close }) = open(host, link, &connection, &remote) else {
        host.connections().remove(&link);
        if connection.side().is_client() {
            host.reporter.report_failed_dial(link, *connection.remote_id().as_bytes());
        }
        return false;
    };
    if nat::is_relayed(&remote) {
        host.reporter.report(Event::Relayed { link, relayed: true });
    }
    let (uses_udp, opened_at) = (!remote.is_relay() && line == Line::Internet, Instant::now());
    let (at, in_trouble) = (nat::socket_address(&remote), Notify::new());
    let mut extras = connection.side().is_server().then_some(&host.extras);
    let hearing = tokio::select! {
        _ = connection.closed() => {
            host.pacer_of(link).remove(link);
            close.try_recv().ok()
        }
        hearing = &mut close => {
            connection.close(0u32.into(), b"");
            hearing.ok()
        }
        never = follow_paths(host, link, &connection) => match never {},
        never = judge_udp(host, link, (&connection, at), &in_trouble), if uses_udp => match never {},
        never = ping(host, link, (&ping_quic, &connection), &in_trouble) => match never {},
        never = charge_if_silent(host, link, &mut extras) => match never {},
    };
    extras.filter(|_| hearing == Some(Hearing::Mute)).inspect(|it| it.on_unfinished());
    host.connections().remove(&link);
    if uses_udp {
        host.nat.ask_if_no_link_works();
    }
    host.reporter.report_holding(Event::Closed { link }, Some(place));
    uses_udp && hearing == Some(Hearing::Mute) && opened_at.elapsed() >= MUTE_AFTER
}

/// A caller that vanishes after its handshake draws as many repeats as one that never finishes it.
async fn charge_if_silent(host: &Host, link: u64, extras: &mut Option<&Extras>) -> Infallible {
    if extras.is_some() {
        sleep(MUTE_AFTER).await;
        let is_silent = |it: &Channel| it.hearing() == Hearing::Mute || it.is_unanswered();
        let is_silent = host.pacer_of(link).channel(link).is_some_and(is_silent);
        extras.take_if(|_| is_silent).inspect(|it| it.on_unfinished());
    }
    pending().await
}

fn open(host: &Host, link: u64, connection: &Connection, remote: &TransportAddr) -> Option<Orders> {
    let (mut secret, dialled) = (Secret::default(), connection.side().is_client());
    connection.export_keying_material(secret.as_flattened_mut(), KEY_LABEL, b"").ok()?;
    let ((paths, path), frame_max) =
        (describe(connection, &connection.paths())?, host.config.frame_max);
    let mut route = Route::new(FourTuple::from_remote(address(connection, remote)?));
    route.set_open(paths);
    let channel = Channel::new(&secret, dialled, frame_max, path, Instant::now());
    let (id, room) = (channel.id(), Room::new(frame_max[Lane::Bulk as usize]));
    let (peer, seen_at) = (*connection.remote_id().as_bytes(), nat::socket_address(remote));
    let local = (Line::of(link) == Line::Local).then_some(Event::Local { link });
    let opening = [Event::Linked { link, peer, seen_at, dialled }].into_iter().chain(local);
    let orders = host.pacer_of(link).add(link, (channel, route, room), opening)?;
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
        Some(FourTuple::new(address(connection, path.remote_addr())?, path.local_addr().clone()))
    });
    Some((tuples.collect(), Path { round_trip: chosen.rtt(), packet_max }))
}

fn address(connection: &Connection, remote: &TransportAddr) -> Option<Addr> {
    match remote.clone() {
        TransportAddr::Ip(address) => Some(Addr::from(address)),
        TransportAddr::Relay(url) => Some(Addr::Relay(url, connection.remote_id())),
        TransportAddr::Custom(address) => Some(Addr::Custom(address)),
        _ => None,
    }
}

async fn follow_paths(host: &Host, link: u64, connection: &Connection) -> Infallible {
    let mut snapshots = connection.paths_stream();
    while let Some(paths) = snapshots.next().await {
        if let Some((tuples, path)) = describe(connection, &paths) {
            host.pacer_of(link).set_paths(link, tuples, path);
        }
    }
    pending().await
}

/// Counts the link as a sign that UDP works, except while it is mute. A handshake is no such sign,
/// since a firewall may pass only QUIC. The link is looked at until it has been heard, and again
/// whenever it gets `in_trouble`, since a firewall can come on at any time.
async fn judge_udp(
    host: &Host,
    link: u64,
    (connection, at): (&Connection, Option<SocketAddr>),
    in_trouble: &Notify,
) -> Infallible {
    let mut direct = None;
    sleep(FIRST_LOOK).await;
    loop {
        let look = |channel: &Channel| (channel.hearing(), channel.is_unanswered());
        let seen = host.pacer_of(link).channel(link).map(look);
        let counts = !matches!(seen, Some((Hearing::Mute, _) | (_, true)));
        direct = counts.then(|| direct.unwrap_or_else(|| host.nat.count_direct_link()));
        if seen == Some((Hearing::Heard, true)) {
            host.nat.on_silence(at);
        } else if seen == Some((Hearing::Heard, false)) {
            host.nat.on_udp_worked(&connection.remote_id());
            in_trouble.notified().await;
        }
        sleep(MUTE_AFTER).await;
    }
}

/// The link may have moved, for which QUIC must send full packets. What it has carried pays for those.
async fn ping(
    host: &Host,
    link: u64,
    (asked, connection): (&Notify, &Connection),
    in_trouble: &Notify,
) -> Infallible {
    let mut counted = 0;
    loop {
        asked.notified().await;
        in_trouble.notify_one();
        let traffic = host.pacer_of(link).channel(link).map(Channel::traffic);
        let carried = traffic.map_or(counted, |it| it.delivered_bytes + it.received_bytes);
        connection
            .add_allowance((carried - replace(&mut counted, carried)) / CARRIED_PER_QUIC_BYTE);
        connection.paths().iter().for_each(|path| path.ping());
        sleep(PING_PAUSE).await;
    }
}
