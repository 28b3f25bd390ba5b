//! The caller's part of opening a link.

use std::{
    convert::Infallible,
    future::pending,
    net::SocketAddr,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use patchswarm_pacing::Claim;
use tokio::time::{sleep, timeout};

use super::{HANDSHAKE_WAIT_MAX, calling::call, racing, returning, room_for_handshake, staggering};
use crate::{
    Address, Event,
    handshake::{self, Agreement, LastFlight},
    host::Host,
    linked::{self, Opened},
    nat::{self, Failure},
    path::{Key, Path, reachable},
};

/// An unanswered dial gives up its turn once the uplink could have carried this many handshakes.
/// Its packet is repeated, and one through a relay costs three of them at least.
const DIAL_TURN_HANDSHAKES: u32 = 9;
/// After this a dial starts out of turn, so that dials to the dead never hold up one to the living.
const DIAL_WAIT_MAX: Duration = Duration::from_secs(1);
/// How often a dial looks for room under the limit, which any answered dial may free.
const ROOM_CHECK: Duration = Duration::from_millis(25);
/// A handshake by UDP has had two tries by now. One that we depend on is then tried by TCP as well.
const TCP_BESIDE_AFTER: Duration = Duration::from_secs(1);

pub(crate) async fn dial(host: Arc<Host>, swarm: usize, peer: [u8; 32], addresses: Vec<Address>) {
    let open = async |address: Address| {
        let dial = Dial { host: &host, swarm, id: peer, address };
        let opened = host.nat.dial(address.direct, || dial.open()).await?;
        Some((dial, opened))
    };
    // A peer that is cut off dials again and again. When the path returns, all those dials would
    // get through together and fill its uplink with handshakes, so the first ends the rest.
    let mut answered = host.answered.subscribe();
    let overtaken = async { while answered.recv().await != Ok((swarm, peer)) {} };
    let connected = tokio::select! {
        // Boxed, or this task would keep room for the dial all through the link's life.
        connected = Box::pin(staggering::first(&host.nat, addresses, open)) => connected,
        () = overtaken => None,
    };
    drop(answered);
    let Some((dial, path, link)) =
        connected.and_then(|(dial, it)| Some((dial, it.path.clone(), linked::open(&host, it)?)))
    else {
        return host.reporter.report_to(swarm, Event::DialFailed { peer });
    };
    host.answered.send((swarm, peer)).ok();
    let watch = dial.leave_for_a_better_way(link.number, &path);
    let was_mute = tokio::select! {
        was_mute = link.run(&host) => was_mute,
        never = watch => match never {},
    };
    if was_mute {
        dial.blame_udp(&path, Failure::Mute);
    }
}

/// A callee's answer, and the path that it came by.
type Answered = ((Agreement, LastFlight), Path);

struct Dial<'a> {
    host: &'a Host,
    swarm: usize,
    id: Key,
    address: Address,
}

impl Dial<'_> {
    async fn open(&self) -> Option<Opened> {
        let &Self { host, id, address, .. } = self;
        let place = host.places.clone().try_acquire_owned().ok()?;
        // The owner dials a neighbour again when it has heard nothing for too long, and has no time
        // for us to find out why.
        let is_suspect = host.is_linked_to(&id) || host.is_answered_by_udp() == Some(false);
        let remote = nat::locate(&host.nat, id, address, is_suspect).await?;
        // A seeder has a server's uplink, and until it has a link its handshakes hold up nothing. If no
        // origin answers it, any of its contacts may be its only way to them, and may soon be gone.
        let is_hurried = host.config.is_seeder() && host.neighbours().is_empty();
        let wait_max = if is_hurried { Duration::ZERO } else { DIAL_WAIT_MAX };
        let turn = timeout(wait_max, host.dialling.acquire()).await;
        let room = async {
            let reserved = self.room_for_repeats(&remote).await;
            room_for_handshake(host, Some(Claim::Dial)).await;
            reserved
        };
        let reserved = timeout(HANDSHAKE_WAIT_MAX, room).await.ok()?;
        let turn_max =
            (host.pacer().handshake_time() * DIAL_TURN_HANDSHAKES).min(DIAL_WAIT_MAX / 2);
        let mut connecting = pin!(self.connect_either_way(remote));
        let prompt = timeout(turn_max, &mut connecting).await;
        drop(turn);
        let ((agreement, last_flight), path) = match prompt {
            Ok(outcome) => outcome?,
            Err(_) => connecting.await?,
        };
        host.nat.shares().give_back_repeats(reserved, Instant::now());
        Some(Opened { agreement, path, place, last_flight: Some(last_flight) })
    }

    /// Origins are few, and dials to the dead must not keep us from them.
    async fn room_for_repeats(&self, remote: &Path) -> Duration {
        let nat = &self.host.nat;
        while !nat.is_origin_at(self.public(remote)) {
            if let Some(reserved) = nat.shares().reserve_repeats(Instant::now()) {
                return reserved;
            }
            sleep(ROOM_CHECK).await;
        }
        Duration::ZERO
    }

    /// A firewall may drop only handshakes. The first one goes on, so a slow peer stays on UDP.
    async fn connect_either_way(&self, remote: Path) -> Option<Answered> {
        let nat = &self.host.nat;
        let mut first = pin!(self.connect(remote.clone()));
        let answers_by_tcp = async {
            sleep(TCP_BESIDE_AFTER).await;
            match self.public(&remote) {
                // Most other such dials are to players that have left.
                Some(at)
                    if (nat.is_origin_at(Some(at))
                        || self.host.is_answered_by_udp() != Some(true))
                        && nat::has_room_by_tcp(self.id, at).await =>
                {
                    at
                }
                _ => pending().await,
            }
        };
        let at = tokio::select! {
            outcome = &mut first => return outcome,
            at = answers_by_tcp => at,
        };
        let by_tcp = async {
            let path = nat::open_tunnel(nat, self.id, at).await?;
            timeout(HANDSHAKE_WAIT_MAX, room_for_handshake(self.host, Some(Claim::Dial)))
                .await
                .ok()?;
            self.connect(path).await
        };
        tokio::select! {
            biased;
            Some(connected) = first => Some(connected),
            Some(connected) = by_tcp => Some(connected),
            else => None,
        }
    }

    async fn connect(&self, remote: Path) -> Option<Answered> {
        let outcome = call(self.host, (self.swarm, None), self.id, &remote).await;
        if matches!(outcome, Err(handshake::Failure::Unanswered)) {
            self.blame_udp(&remote, Failure::Unanswered);
        }
        Some((outcome.ok()?, remote))
    }

    /// A link by UDP moves. One that began by TCP is closed, and the owner's next dial goes by UDP.
    async fn leave_for_a_better_way(&self, link: u64, remote: &Path) -> Infallible {
        if let Some(at) = self.public(remote) {
            return racing::follow(self.host, link, self.id, at).await;
        } else if let (&Path::Tunnel(at), Some(_)) = (remote, &self.host.config.serve_relay) {
            // Boxed, or every link would keep room for it.
            Box::pin(returning::udp_is_back(self.host, self.swarm, self.id, at)).await;
            self.host.pacer_of(link).close(link);
        }
        pending().await
    }

    fn blame_udp(&self, remote: &Path, how: Failure) {
        if let Some(at) = self.public(remote) {
            self.host.nat.on_udp_failed(self.id, at, how);
        }
    }

    /// The address, if this is UDP to where the peer is known, and so where a source has its TCP port.
    fn public(&self, remote: &Path) -> Option<SocketAddr> {
        match *remote {
            Path::Udp { remote: at, .. } if self.address.direct.map(reachable) == Some(at) => {
                Some(at)
            }
            _ => None,
        }
    }
}
