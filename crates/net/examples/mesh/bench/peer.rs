//! One peer's process.

use std::{
    collections::BTreeMap,
    io::Write,
    net::{TcpStream, UdpSocket},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use patchswarm_net::{Address, Config, Event, Lane, Network};
use rand::seq::IteratorRandom;

use super::{
    DIAL_AT, MEASURE_AT, Options, UPLOAD_AT,
    report::{Counters, Outcome},
    router::HOUSEHOLD_PORT,
    topology::{gateway_ip, peer_ip},
};

const PORT: u16 = 7000;
/// Neighbours served at once, each for `BURST_SECONDS` or at least one block.
const BURSTS: usize = 3;
const BURST_SECONDS: f64 = 0.1;
/// How often a Control frame goes to some neighbour.
const TICK: Duration = Duration::from_millis(50);

pub(super) fn run(options: &Options, index: usize) -> Result<()> {
    let household = options.clone();
    let pings = thread::spawn(move || ping(&household, index));
    if options.tcp && index == 0 {
        let household = options.clone();
        thread::spawn(move || upload_by_tcp(&household));
    }
    let runtime = if options.no_naps {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?
    } else {
        patchswarm_net::runtime()?
    };
    let mut outcome = runtime.block_on(swarm(options, index))?;
    outcome.ping_ms = pings.join().ok().context("pinging panicked")??;
    Ok(serde_json::to_writer(std::io::stdout(), &outcome)?)
}

async fn swarm(options: &Options, index: usize) -> Result<Outcome> {
    let peers = options.peers();
    let limit = |mbit: f64| options.limits.then_some((mbit * 1e6) as u64);
    let (network, mut events) = Network::bind(Config {
        secret: [index as u8; 32],
        alpn: b"mesh".to_vec(),
        listen: (peer_ip(index), PORT).into(),
        up_limit: limit(peers[index].up_mbit),
        down_limit: limit(peers[index].down_mbit),
        frame_max: [1 << 20; 3],
        links_max: 256,
        fills_wide_links: false,
        relays: Vec::new(),
        serve_relay: None,
        public_address: None,
        seeders: Default::default(),
    })
    .await?;
    tokio::time::sleep(options.until(DIAL_AT)).await;
    let mut peer = Peer::new(options, index, network);
    // As in a launch, a newcomer dials all who came before it.
    (0..index).for_each(|other| peer.dial(other));
    let mut ticks = tokio::time::interval(TICK);
    let mut before = None;
    while options.now() < options.end() {
        tokio::select! {
            Some(event) = events.recv() => peer.on_event(event),
            _ = ticks.tick() => peer.on_tick(),
        }
        if before.is_none() && options.now() >= MEASURE_AT {
            before = Some(peer.counters()?);
        }
    }
    peer.outcome.counters = [before.unwrap_or_default(), peer.counters()?];
    // Neighbours must not see this link close before they have stopped measuring.
    tokio::time::sleep(Duration::from_millis(300)).await;
    Ok(peer.outcome)
}

fn key(index: usize) -> [u8; 32] {
    patchswarm_net::handshake::Identity::new(&[index as u8; 32]).key()
}

struct Peer<'a> {
    options: &'a Options,
    network: Network,
    uploads: bool,
    block: Bytes,
    /// Every peer's index, by key.
    indices: BTreeMap<[u8; 32], usize>,
    /// Each link's peer.
    links: BTreeMap<u64, usize>,
    /// The links being served, and until when.
    bursts: BTreeMap<u64, f64>,
    outcome: Outcome,
}

impl<'a> Peer<'a> {
    fn new(options: &'a Options, index: usize, network: Network) -> Self {
        let count = options.peers().len();
        Self {
            options,
            network,
            uploads: index == 0 || !options.one_uploader,
            block: vec![0; options.block_kib << 10].into(),
            indices: (0..count).map(|index| (key(index), index)).collect(),
            links: BTreeMap::new(),
            bursts: BTreeMap::new(),
            outcome: Outcome::new(count),
        }
    }

    fn dial(&self, other: usize) {
        let address = Address { direct: Some((peer_ip(other), PORT).into()), home: None };
        self.network.dial(key(other), address);
    }

    fn on_event(&mut self, event: Event) {
        let now = self.options.now();
        match event {
            Event::Linked { link, peer, .. } => {
                self.links.insert(link, self.indices[&peer]);
                self.outcome.linked_s = now;
                // Any request earns a link the usual room.
                self.network.expect(link, 1);
            }
            Event::DialFailed { peer } => {
                self.outcome.failures += 1;
                self.dial(self.indices[&peer]);
            }
            Event::Closed { link } => {
                self.outcome.failures += 1;
                self.links.remove(&link);
                self.bursts.remove(&link);
            }
            Event::Sent { link } if self.bursts.get(&link).is_some_and(|&end| now < end) => {
                self.network.send(link, Lane::Bulk, self.block.clone());
            }
            Event::Sent { link } => {
                self.bursts.remove(&link);
                self.start_bursts();
            }
            _ if now < MEASURE_AT => {}
            Event::Frame { link, lane: Lane::Bulk, bytes } => {
                self.outcome.bytes_from[self.links[&link]] += bytes.len() as f64;
            }
            Event::Frame { link, bytes, .. } => {
                let sent = bytes.first_chunk().map_or(0.0, |&time| f64::from_le_bytes(time));
                self.outcome.control_ms_from[self.links[&link]].push((now - sent) * 1e3);
            }
            _ => {}
        }
    }

    fn on_tick(&mut self) {
        let now = self.options.now();
        if let Some(&link) = self.links.keys().choose(&mut rand::rng()) {
            self.network.send(link, Lane::Control, now.to_le_bytes().repeat(5).into());
        }
        if self.uploads && now >= UPLOAD_AT {
            self.start_bursts();
        }
    }

    fn start_bursts(&mut self) {
        while self.bursts.len() < BURSTS {
            let idle = self.links.keys().filter(|link| !self.bursts.contains_key(link));
            let Some(&link) = idle.choose(&mut rand::rng()) else { return };
            self.bursts.insert(link, self.options.now() + BURST_SECONDS);
            self.network.send(link, Lane::Bulk, self.block.clone());
        }
    }

    fn counters(&self) -> Result<Counters> {
        Counters::read(self.links.keys().filter_map(|&link| self.network.traffic(link)))
    }
}

/// The household's round trips to the router, in milliseconds. A lost ping counts as a second.
fn ping(options: &Options, index: usize) -> Result<Vec<f64>> {
    thread::sleep(options.until(MEASURE_AT));
    let socket = UdpSocket::bind((peer_ip(index), 0))?;
    socket.set_read_timeout(Some(Duration::from_secs(1)))?;
    let mut round_trips = Vec::new();
    while options.now() < options.end() {
        let sent = options.now();
        socket.send_to(&sent.to_le_bytes(), (gateway_ip(index), HOUSEHOLD_PORT))?;
        socket.recv(&mut [0; 8]).ok();
        round_trips.push((options.now() - sent) * 1e3);
        thread::sleep(Duration::from_millis(97));
    }
    Ok(round_trips)
}

fn upload_by_tcp(options: &Options) -> Result<()> {
    thread::sleep(options.until(MEASURE_AT));
    let mut stream = TcpStream::connect((gateway_ip(0), HOUSEHOLD_PORT))?;
    while options.now() < options.end() {
        stream.write_all(&[0; 16 << 10])?;
    }
    Ok(())
}
