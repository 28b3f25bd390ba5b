//! Opens links: dials, and answers callers.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use iroh::{
    EndpointAddr, PublicKey,
    endpoint::{ConnectOptions, Connection, Incoming, IncomingAddr, QuicTransportConfig},
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{Address, Event, endpoint, host::Host, lines::Line, linked::run, nat};

/// Time for three tries at a handshake. There are always other peers to dial.
const HANDSHAKE_MAX: Duration = Duration::from_secs(3);
/// An unanswered dial gives up its turn once the uplink could have carried this many handshakes.
/// Its packet is repeated, and one through a relay costs three of them at least.
const DIAL_TURN_HANDSHAKES: u32 = 9;
/// After this a dial starts out of turn, so that dials to the dead never hold up one to the living.
const DIAL_WAIT_MAX: Duration = Duration::from_secs(1);
/// A handshake that the uplink has had no room for in this long is given up.
const HANDSHAKE_WAIT_MAX: Duration = Duration::from_secs(1);
/// Callers are answered this far apart. A crowd's handshakes, all at once, would hold up every
/// established link for as long as they take.
const ANSWER_GAP: Duration = Duration::from_millis(1);

pub(crate) async fn dial(host: Arc<Host>, swarm: usize, peer: [u8; 32], address: Address) {
    let connected = || async {
        let place = host.places.clone().try_acquire_owned().ok()?;
        let id = PublicKey::from_bytes(&peer).ok()?;
        let target = nat::locate(&host.nat, id, address).await?;
        let line = host.nat.line_to(target.ip_addrs().next());
        let turn = timeout(DIAL_WAIT_MAX, host.dialling.acquire()).await;
        timeout(HANDSHAKE_WAIT_MAX, room_for_handshake(&host)).await.ok()?;
        let turn_max =
            (host.pacer().handshake_time() * DIAL_TURN_HANDSHAKES).min(DIAL_WAIT_MAX / 2);
        let mut connecting = pin!(timeout(HANDSHAKE_MAX, connect(&host, swarm, target, line)));
        let prompt = timeout(turn_max, &mut connecting).await;
        drop(turn);
        let outcome = match prompt {
            Ok(outcome) => outcome,
            Err(_) => connecting.await,
        };
        Some((outcome.ok()??, line, place))
    };
    // A peer that is cut off dials again and again. When the path returns, all those dials would
    // get through together and fill its uplink with handshakes, so the first ends the rest.
    let mut answered = host.answered.subscribe();
    let overtaken = async { while answered.recv().await != Ok((swarm, peer)) {} };
    let connected = tokio::select! {
        connected = host.nat.dial(connected) => connected,
        () = overtaken => None,
    };
    drop(answered);
    match connected {
        Some((connection, line, place)) => {
            host.answered.send((swarm, peer)).ok();
            run(&host, connection, line, place).await;
        }
        None => host.reporter.report_to(swarm, Event::DialFailed { peer }),
    }
}

async fn connect(
    host: &Host,
    swarm: usize,
    target: EndpointAddr,
    line: Line,
) -> Option<Connection> {
    let alpn = host.reporter.alpn_of(swarm)?;
    let mut options = ConnectOptions::new();
    if line == Line::Local {
        options = options.with_transport_config(local_transport(host));
    }
    host.endpoint.connect_with_opts(target, &alpn, options).await.ok()?.await.ok()
}

/// The endpoint's own settings count every packet against the internet line.
fn local_transport(host: &Host) -> QuicTransportConfig {
    endpoint::transport(host.lines.meter(Line::Local).clone())
}

async fn room_for_handshake(host: &Host) {
    loop {
        let Err(wait) = host.pacer().begin_handshake(Instant::now()) else { return };
        tokio::time::sleep(wait).await;
    }
}

/// Answers dials until the endpoint closes.
pub(crate) async fn listen(host: Arc<Host>) {
    let kept_for_dials = host.config.links_max / 8;
    // Forged source addresses can hold only these places, as can the calls that piled up while we
    // were paused. Later callers must prove that they are there.
    let unproven = Arc::new(Semaphore::new(host.config.links_max.div_ceil(16)));
    let (mut free_at, turns) = (Instant::now(), Arc::new(Semaphore::new(1)));
    while let Some(incoming) = host.endpoint.accept().await {
        // Once a task has used up its turn, tokio calls the socket busy, and QUIC then drops a
        // Retry or a refusal unsent. Most of a crowd would hear nothing.
        if !tokio::task::coop::has_budget_remaining() {
            tokio::task::yield_now().await;
        }
        if let IncomingAddr::Ip(address) = incoming.remote_addr()
            && host.nat.shunned().holds(address, std::time::Instant::now())
        {
            incoming.ignore();
            continue;
        }
        // The caller's QUIC tries again in a moment.
        if host.pacer().is_swamped(Instant::now()) {
            incoming.ignore();
            continue;
        }
        let place = host.places.clone().try_acquire_owned().ok();
        let Some(place) = place.filter(|_| host.places.available_permits() >= kept_for_dials)
        else {
            // Most of an origin's callers leave at once, so it will have room when this one's QUIC
            // tries again. Refused, the caller would stay away for half a key interval.
            match host.config.is_origin() {
                true => incoming.ignore(),
                false => incoming.refuse(),
            }
            continue;
        };
        let benefit_of_doubt = unproven.clone().try_acquire_owned().ok();
        if benefit_of_doubt.is_none() && !incoming.remote_addr_validated() {
            incoming.retry().ok();
            continue;
        }
        // Each caller that waits holds a place, so the wait is bounded.
        let (host, wait) = (host.clone(), free_at.saturating_duration_since(Instant::now()));
        free_at = Instant::now() + wait + ANSWER_GAP;
        let turns = turns.clone();
        tokio::spawn(async move {
            if !wait.is_zero() {
                tokio::time::sleep(wait).await;
                give_way(&turns).await;
            }
            // Only a known rate is worth waiting for. A guess would hold up a seeder's first callers.
            let is_paced = host.pacer().is_at_limit();
            if is_paced && timeout(HANDSHAKE_WAIT_MAX, room_for_handshake(&host)).await.is_err() {
                return incoming.ignore();
            }
            let line = match incoming.remote_addr() {
                IncomingAddr::Ip(address) => host.nat.line_to(Some(&address)),
                _ => Line::Internet,
            };
            let connection = handshake(&host, incoming, line).await;
            drop(benefit_of_doubt);
            if let Some(connection) = connection {
                run(&host, connection, line, place).await;
            }
        });
    }
}

/// Lets a crowd through one at a time, each behind all else that is ready to run.
///
/// QUIC reads only a few packets each time round the runtime's queue. If handshakes began faster
/// than the threads finish them, that queue would grow, and every link's packets would wait in
/// the socket. This way the crowd gets the time that the links leave over.
async fn give_way(turns: &Semaphore) {
    let _turn = turns.acquire().await;
    tokio::task::yield_now().await;
}

async fn handshake(host: &Host, incoming: Incoming, line: Line) -> Option<Connection> {
    let accepting = match line {
        Line::Internet => incoming.accept(),
        Line::Local => {
            let config = host.endpoint.create_server_config_builder(host.reporter.alpns());
            incoming
                .accept_with(Arc::new(config.set_transport_config(local_transport(host)).build()))
        }
    };
    timeout(HANDSHAKE_MAX, accepting.ok()?).await.ok()?.ok()
}
