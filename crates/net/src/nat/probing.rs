//! Probing for a path that an introducer has permitted.
//!
//! A probe opens its sender's NAT for the reply, so whichever end sends second gets through. A
//! symmetric NAT gives no hint of the port that it has opened. So that end opens many, and the other
//! tries ports until it finds one: with 192 open, it takes 336 tries on average.

use std::{
    collections::HashMap,
    convert::Infallible,
    future::pending,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use tokio::{
    sync::mpsc,
    time::{sleep, sleep_until, timeout},
};

use super::{
    Nat,
    budget::{Reservation, Side},
    introducers::Introducer,
    leave, lock,
    sending::{send, send_opener},
    signal::{Key, Kind, Nonce, Permit, Signal, Way},
    surroundings::is_global,
};
use crate::{lines::Line, path::Path, socket::Spare};

/// The most ports that one scan tries. It then fails one time in twenty.
pub(super) const SCANNED_MAX: usize = 1024;
/// The ports that a NAT chooses from: the first, and how many.
const NAT_PORTS: (u32, u32) = (1024, 64_512);
/// Has no factor in common with their number, so no port comes up twice. Being near the golden
/// section, it also spreads any run of tries evenly, which finds a carrier's block of ports.
const PORT_STRIDE: u32 = 39_871;

/// Probes sent together.
const BATCH: usize = 16;
/// The pause after the first batch. A scan goes on for a round trip after it has hit, so each pause
/// is a little longer than the last: the first 336 probes take 0.25 s, and all take 1.5 s.
const BATCH_PAUSE: (Duration, Duration) = (Duration::from_millis(8), Duration::from_micros(500));

/// The pause after the first probe of a known address. It doubles up to the most.
const REPEAT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(500));

/// How long a callee leaves the probing to a caller whose NAT tracks strangers: time for the permit,
/// and for one lost datagram. The callee's own probes are needed only if its opener has fallen short.
const CALLER_FIRST: Duration = Duration::from_millis(800);
/// How long such a NAT's scan, as the callee's, waits for the caller's openers.
const OPENERS_FIRST: Duration = Duration::from_millis(400);

/// An IPv6 address that nobody has proved may be a bystander's. In this time it gets three probes, which
/// are under three times the size of the reply that has drawn them.
const UNPROVED_FOR: Duration = Duration::from_millis(500);

/// Who waits for news of each attempt.
#[derive(Default)]
pub(super) struct Attempts(Mutex<HashMap<Nonce, mpsc::Sender<Heard>>>);

pub(super) enum Heard {
    Permit(Introducer, Permit),
    /// A probe or an echo came this way.
    Path(Path),
}

/// Hears of one nonce, until it is dropped.
pub(super) struct Attempt {
    nat: Arc<Nat>,
    pub(super) nonce: Nonce,
    heard: mpsc::Receiver<Heard>,
    reservation: Option<Reservation>,
    spare: Option<Spare>,
}

impl Attempts {
    pub(super) fn tell(&self, nonce: Nonce, heard: Heard) {
        lock(&self.0).get(&nonce).map(|waiter| waiter.try_send(heard).ok());
    }
}

impl Side {
    pub(super) fn may_scan(self, nat: &Nat) -> bool {
        let own = nat.introducers.reach().kind;
        let speed = nat.lines.pacer(Line::Internet).uplink_speed();
        lock(&nat.budget).on_uplink(speed).has_room(Instant::now(), self, own)
    }
}

impl Attempt {
    pub(super) fn new(nat: Arc<Nat>, nonce: Nonce) -> Self {
        let (sender, heard) = mpsc::channel(4);
        lock(&nat.attempts.0).insert(nonce, sender);
        Self { nat, nonce, heard, reservation: None, spare: None }
    }

    /// Probes for the other end's NAT leave by this socket, if there is one.
    pub(super) fn by_way_of(mut self, spare: Option<Spare>) -> Self {
        self.spare = spare;
        self
    }

    pub(super) async fn hear(&mut self) -> Option<Heard> {
        self.heard.recv().await
    }

    /// Sets the budget aside and opens our NAT at once. The future probes, and ends in the first path that works.
    pub(super) fn permitted(
        mut self,
        from: Introducer,
        permit: Permit,
        side: Side,
    ) -> impl Future<Output = Option<Path>> {
        let (nat, is_scan) = (&self.nat, permit.way == Way::Scan);
        let own = nat.introducers.reach().kind;
        self.reservation = is_scan.then(|| lock(&nat.budget).begin(side, own));
        let (probe, spare) = (Signal::probe(self.nonce, &permit.peer), self.spare);
        let outside = through_nat(spare, permit.seen);
        let waits = permit.tracks && side == Side::Callee && permit.way == Way::Punch;
        match permit.way {
            _ if permit.reach.is_hidden => {}
            _ if waits => send_opener(nat, &outside, &probe),
            // The caller's probes follow our reply, and must find this way open.
            Way::Punch if spare.is_some() && side == Side::Callee => send(nat, &outside, &probe),
            _ => {}
        }
        let unproved = ipv6_path(nat, &permit).filter(|_| permit.is_ipv6_unproved);
        unproved
            .iter()
            .filter(|_| side == Side::Callee)
            .for_each(|it| send_opener(nat, it, &probe));
        async move {
            let Self { nat, heard, reservation, .. } = &mut self;
            let (paths, patience) = match permit.way {
                // A round trip between two satellite links takes over a second.
                Way::Punch => (known_paths(nat, &permit), Duration::from_secs(2)),
                Way::Scan => (known_paths(nat, &permit), Duration::from_secs(3)),
                // Each end must first connect to the relay, which takes three round trips.
                Way::Relay => (vec![relayed(nat, from, &permit.peer)?], Duration::from_secs(4)),
                Way::Busy => return None,
            };
            let to_their_nat = async {
                if waits {
                    sleep(CALLER_FIRST).await;
                }
                let outside =
                    Some(outside).filter(|_| permit.way != Way::Relay && !permit.reach.is_hidden);
                repeat(nat, outside.as_slice(), &probe).await
            };
            let to_unproved = async {
                let paths = unproved.filter(|_| side == Side::Caller);
                timeout(UNPROVED_FOR, repeat(nat, paths.as_slice(), &probe)).await.ok();
                pending().await
            };
            let scanned = async {
                let has_leave = async || match from {
                    Introducer::Listed(home) => leave::get(nat, home, &permit).await.is_some(),
                    _ => true,
                };
                if let Some(reservation) = reservation
                    && has_leave().await
                {
                    if spare.is_some() && side == Side::Callee {
                        sleep(OPENERS_FIRST).await;
                    }
                    scan(nat, (&permit, spare), &probe, reservation).await;
                }
                pending().await
            };
            tokio::select! {
                biased;
                path = timeout(patience, first_path(heard)) => path.ok()?,
                never = repeat(nat, &paths, &probe) => match never {},
                never = to_their_nat => match never {},
                path = to_unproved => path,
                path = scanned => path,
            }
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        lock(&self.nat.attempts.0).remove(&self.nonce);
        if let Some(reservation) = self.reservation.take() {
            lock(&self.nat.budget).end(reservation);
        }
    }
}

async fn first_path(heard: &mut mpsc::Receiver<Heard>) -> Option<Path> {
    loop {
        if let Heard::Path(path) = heard.recv().await? {
            return Some(path);
        }
    }
}

/// Probes these paths again and again.
pub(super) async fn repeat(nat: &Nat, paths: &[Path], probe: &Signal) -> Infallible {
    let mut pause = REPEAT.0;
    loop {
        for path in paths {
            send(nat, path, probe);
        }
        sleep(pause).await;
        pause = (pause * 2).min(REPEAT.1);
    }
}

fn through_nat(spare: Option<Spare>, remote: SocketAddr) -> Path {
    spare.map_or(Path::udp(remote), |it| Path::Scanned { socket: it.socket, remote })
}

/// Those besides `seen`. Only that and the proved addresses are the origin's word. The rest is the peer's own, so it may
/// name only another port there, and a private address if it shares our router.
fn known_paths(nat: &Nat, permit: &Permit) -> Vec<Path> {
    let theirs = permit.reach;
    let local = theirs.local.filter(|local| local.ip().is_private()).map(SocketAddr::V4);
    let ipv6 = ipv6_path(nat, permit).filter(|_| !permit.is_ipv6_unproved);
    let mapped = theirs.mapped.map(|port| SocketAddr::new(permit.seen.ip(), port));
    let public = theirs.public.map(|(address, _)| Path::udp(address.into()));
    [local.map(Path::udp), ipv6, mapped.map(Path::udp), public].into_iter().flatten().collect()
}

fn ipv6_path(nat: &Nat, permit: &Permit) -> Option<Path> {
    let theirs = permit.reach.ipv6?.address;
    (nat.introducers.reach().ipv6.is_some() && is_global(theirs.ip()))
        .then(|| Path::udp(theirs.into()))
}

fn relayed(nat: &Nat, from: Introducer, peer: &Key) -> Option<Path> {
    Some(Path::Relayed { relay: nat.introducers.relay(from)?, peer: *peer })
}

async fn scan(
    nat: &Nat,
    (permit, spare): (&Permit, Option<Spare>),
    probe: &Signal,
    reservation: &mut Reservation,
) -> Option<()> {
    let paths: Vec<Path> = if permit.reach.kind == Kind::Symmetric {
        let address = |port| through_nat(spare, SocketAddr::new(permit.seen.ip(), port));
        ports_to_try().map(address).collect()
    } else {
        nat.transport.sockets.scanning_paths(permit.seen)
    };
    let send = if permit.tracks && permit.reach.kind == Kind::Cone { send_opener } else { send };
    let (mut pause, mut due) = (BATCH_PAUSE.0, Instant::now());
    for batch in paths.chunks(BATCH) {
        sleep_until(due.into()).await;
        let (speed, now) = (nat.lines.pacer(Line::Internet).uplink_speed(), Instant::now());
        let turn = lock(&nat.budget).on_uplink(speed).take(now, reservation, batch.len())?;
        // A timer would cost a second wake-up, even for a time that has come.
        if turn > now {
            sleep_until(turn.into()).await;
        }
        for path in batch {
            send(nat, path, probe);
        }
        due = turn + pause;
        pause += BATCH_PAUSE.1;
    }
    Some(())
}

/// Every scan starts somewhere else, since the next one for the same peer may meet the same ports.
fn ports_to_try() -> impl Iterator<Item = u16> {
    let first = rand::random_range(0..NAT_PORTS.1);
    let port = move |turn| NAT_PORTS.0 + (first + turn * PORT_STRIDE) % NAT_PORTS.1;
    (0..SCANNED_MAX as u32).map(move |turn| port(turn) as u16)
}
