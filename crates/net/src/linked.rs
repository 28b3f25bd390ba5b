//! A link's life, from the end of its handshake to its `Closed` event.

use std::{
    convert::Infallible,
    future::pending,
    time::{Duration, Instant},
};

use patchswarm_pacing::Lane;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit},
    time::{sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use crate::{
    callers::Extras,
    channel::{Channel, Hearing, PathFacts},
    event::{Event, swarm_of},
    handshake::{Agreement, LastFlight},
    host::{Host, Neighbour},
    lines::Line,
    pacer::Orders,
    path::{Key, Path},
    repair,
    room::Room,
    route::Route,
    wire::DATAGRAM_MAX,
};

/// Longer than a round trip between two satellite links.
const MUTE_AFTER: Duration = Duration::from_millis(1500);
/// A new link is first looked at after this long, by which time most have been heard.
const FIRST_LOOK: Duration = Duration::from_millis(250);
/// An IPv6 header is this much longer than an IPv4 one.
const IPV6_EXTRA: usize = 20;

/// A handshake that has ended well.
pub(crate) struct Opened {
    pub(crate) agreement: Agreement,
    /// The one that the handshake has proved.
    pub(crate) path: Path,
    pub(crate) place: OwnedSemaphorePermit,
    /// Only a caller has one.
    pub(crate) last_flight: Option<LastFlight>,
}

/// A link that is up.
pub(crate) struct Link {
    pub(crate) number: u64,
    peer: Key,
    path: Path,
    place: OwnedSemaphorePermit,
    last_flight: Option<LastFlight>,
    orders: Orders,
}

/// Gives the link to its pacer, and reports it. `None` if its swarm has left, if we want this peer by TCP, or in the rare case that
/// another link's packets have the same id.
pub(crate) fn open(
    host: &Host,
    Opened { agreement, path, place, mut last_flight }: Opened,
) -> Option<Link> {
    let Agreement { peer, alpn, secret, round_trip } = agreement;
    let (line, dialled, seen_at, now) =
        (host.line_of(&path), last_flight.is_some(), path.udp_address(), Instant::now());
    // Its call would take the place of our dial by TCP.
    if !dialled && seen_at.is_some() && host.nat.falls_back(&peer) {
        return None;
    }
    let link = host.reporter.link_number(&alpn, host.next_serial(line))?;
    let packet_max =
        DATAGRAM_MAX - if seen_at.is_some_and(|it| it.is_ipv6()) { IPV6_EXTRA } else { 0 };
    let frame_max = host.reporter.frame_max_of(link).unwrap_or(host.config.frame_max);
    let channel =
        Channel::new(&secret, dialled, frame_max, PathFacts { round_trip, packet_max }, now);
    let parts = (channel, Route::new(path.clone()), Room::new(frame_max[Lane::Bulk as usize]));
    let opening = [
        Some(Event::Linked { link, peer, seen_at, dialled }),
        (line == Line::Local).then_some(Event::Local { link }),
        matches!(path, Path::Relayed { .. }).then_some(Event::Relayed { link, relayed: true }),
    ];
    let mut neighbours = host.neighbours();
    // A swarm that has left since has closed its links, and would never close this one.
    if host.reporter.has_left(swarm_of(link)) {
        return None;
    }
    // Under the pacer's lock, so that no packet of ours overtakes the flight, nor the callee's the link.
    let mut pacer = host.pacer_on(line);
    let orders = pacer.add(link, parts, opening.into_iter().flatten())?;
    if let Some(datagram) = last_flight.as_mut().and_then(|it| it.poll(now)) {
        host.send_handshake(line, &path, &datagram);
    }
    neighbours.insert(
        link,
        Neighbour { peer, alpn, dialled, home: None, closed: CancellationToken::new() },
    );
    drop((pacer, neighbours));
    if !dialled {
        host.nat.on_caller(&path);
    }
    Some(Link { number: link, peer, path, place, last_flight, orders })
}

impl Link {
    /// Returns whether the link ended mute: nothing that we had sent on it was ever acknowledged.
    pub(crate) async fn run(self, host: &Host) -> bool {
        let Self { number: link, peer, path, place, last_flight, orders } = self;
        let (uses_udp, opened_at) =
            (!path.is_tcp() && Line::of(link) == Line::Internet, Instant::now());
        let mut extras = last_flight.is_none().then_some(&host.extras);
        let hearing = tokio::select! {
            hearing = orders.closed => hearing.ok(),
            never = repeat_last_flight(host, link, &path, last_flight) => match never {},
            never = judge_udp(host, link, (&peer, &path), &orders.in_trouble), if uses_udp => match never {},
            never = repair::after_each_move(host, link), if uses_udp => match never {},
            never = charge_if_silent(host, link, &mut extras) => match never {},
        };
        extras.filter(|_| hearing == Some(Hearing::Mute)).inspect(|it| it.on_silent_link());
        host.lines.on_closed(link);
        host.neighbours().remove(&link).inspect(|it| it.closed.cancel());
        if uses_udp {
            host.nat.ask_if_no_link_works();
        }
        host.reporter.report_holding(Event::Closed { link }, Some(place));
        uses_udp && hearing == Some(Hearing::Mute) && opened_at.elapsed() >= MUTE_AFTER
    }
}

/// Until a packet shows that the callee has the link too.
async fn repeat_last_flight(
    host: &Host,
    link: u64,
    path: &Path,
    flight: Option<LastFlight>,
) -> Infallible {
    if let Some(mut flight) = flight {
        while let Some(due) = flight.deadline(Instant::now()) {
            sleep_until(due.into()).await;
            if host.pacer_of(link).channel(link).is_none_or(|it| it.traffic().received_bytes > 0) {
                break;
            }
            flight.poll(Instant::now()).inspect(|it| host.send_handshake(Line::of(link), path, it));
        }
    }
    pending().await
}

/// A caller that vanishes after its handshake draws repeats of our greeting, which go ahead of all blocks.
async fn charge_if_silent(host: &Host, link: u64, extras: &mut Option<&Extras>) -> Infallible {
    if extras.is_some() {
        sleep(MUTE_AFTER).await;
        let is_silent = |it: &Channel| it.hearing() == Hearing::Mute || it.is_unanswered();
        let is_silent = host.pacer_of(link).channel(link).is_some_and(is_silent);
        extras.take_if(|_| is_silent).inspect(|it| it.on_silent_link());
    }
    pending().await
}

/// Counts the link as a sign that UDP works, except while it is mute or has moved to TCP. A handshake is no such sign,
/// since a firewall may pass only those. The link is looked at until it has been heard, and again
/// whenever it gets `in_trouble`, since a firewall can come on at any time, or our outside port change.
async fn judge_udp(
    host: &Host,
    link: u64,
    (peer, path): (&Key, &Path),
    in_trouble: &Notify,
) -> Infallible {
    let (mut direct, mut has_doubted) = (None, false);
    let mut wants_tcp = host.pacer_of(link).wants_tcp();
    sleep(FIRST_LOOK).await;
    loop {
        let look = |channel: &Channel| (channel.hearing(), channel.is_unanswered());
        let by_tcp = host.goes_by_tcp(link);
        let seen = host.pacer_of(link).channel(link).map(look).filter(|_| !by_tcp);
        let counts = !by_tcp && !matches!(seen, Some((Hearing::Mute, _) | (_, true)));
        direct = counts.then(|| direct.unwrap_or_else(|| host.nat.count_direct_link()));
        if seen == Some((Hearing::Heard, true)) {
            host.nat.on_silence(path.udp_address());
            if !std::mem::replace(&mut has_doubted, true) {
                host.nat.moves.doubt();
            }
        } else if seen == Some((Hearing::Heard, false)) {
            host.nat.on_udp_worked(peer);
            tokio::select! {
                biased;
                () = in_trouble.notified() => {
                    has_doubted = true;
                    host.nat.moves.doubt();
                }
                true = async { wants_tcp.wait_for(|&it| it).await.is_ok() } => {}
            }
        }
        sleep(MUTE_AFTER).await;
    }
}
