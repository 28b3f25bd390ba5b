//! The flooder's misuse of the transport, in packets that it writes itself.

mod false_queue;
mod idle_callers;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use patchswarm_attack::Abuse;
use patchswarm_net::wire::{Note, PACKET_PAYLOAD, Part, Piece};
use patchswarm_net::{Address, Config, Event, Events, Lane, Network};
use patchswarm_protocol::wire::Contact;
use patchswarm_protocol::{LinkId, wire};
use patchswarm_runtime::Limits;
use patchswarm_trust::Manifest;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::deeds::Deeds;
use crate::sybil::LANES;

/// Connections that one crowd opens: as many as a player's transport has places.
const CROWD: usize = 128;

/// One more than a victim allows a key, so that both of its limits are pressed.
const CALLS_PER_KEY: usize = 5;

/// Notes in a packet, packets sent at a time, and the pause after them.
const NOTES: (usize, usize, Duration) = (128, 16, Duration::from_millis(10));

/// A frame number that the attacker's own transport has not reached.
const UNUSED_FRAME: u32 = 1_000;

/// A raw packet may be lost, so one that should end the link is repeated this often.
const REPEAT: Duration = Duration::from_millis(500);

pub(crate) struct Abuser {
    tools: Arc<Tools>,
    rng: ChaCha8Rng,
}

struct Tools {
    network: Network,
    manifest: Arc<Manifest>,
    frame_max: [usize; 3],
    deeds: Deeds,
    /// Raw packets bypass the pacer, so they take turns at this rate in bits a second instead.
    up_limit: Mutex<Option<u64>>,
    /// One crowd at a time.
    crowding: Mutex<()>,
    /// Likewise for idle callers.
    idling: Mutex<()>,
    /// Their `HOST:PORT`.
    origins: Vec<String>,
}

#[derive(Clone)]
struct Link {
    network: Network,
    number: u64,
}

impl Link {
    fn is_open(&self) -> bool {
        self.network.traffic(self.number).is_some()
    }

    fn send(&self, parts: &[u8]) -> Result<()> {
        ensure!(self.is_open(), "the link has closed");
        self.network.send_raw(self.number, parts);
        Ok(())
    }
}

impl Abuser {
    pub(crate) fn new(
        network: &Network,
        manifest: &Arc<Manifest>,
        limits: Limits,
        deeds: Deeds,
        seed: u64,
    ) -> Self {
        let tools = Tools {
            network: network.clone(),
            manifest: manifest.clone(),
            frame_max: LANES.map(|lane| lane.frame_max(manifest)),
            deeds,
            up_limit: Mutex::new(limits.up),
            crowding: Mutex::new(()),
            idling: Mutex::new(()),
            origins: manifest.terms().origins.iter().map(|it| it.address.clone()).collect(),
        };
        Self { tools: Arc::new(tools), rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// Runs until the victim hangs up, which is how every abuse ends and so is no error.
    pub(crate) fn start(&mut self, link: LinkId, abuse: Abuse) {
        let link = Link { network: self.tools.network.clone(), number: link.0 };
        if !link.is_open() {
            return;
        }
        let (tools, rng) = (self.tools.clone(), ChaCha8Rng::from_rng(&mut self.rng));
        // A flooder also besieges the relays, whichever abuse it has drawn for this link.
        if !matches!(abuse, Abuse::FalseQueue(_)) {
            let tools = tools.clone();
            tokio::spawn(async move { tools.idle_at_relays().await.ok() });
        }
        tokio::spawn(async move { tools.abuse(link, abuse, rng).await.ok() });
    }
}

/// For an endpoint of its own that only calls.
pub(crate) fn stranger_config(manifest: &Manifest, secret: [u8; 32], ip: IpAddr) -> Config {
    Config {
        secret,
        alpn: wire::alpn(manifest),
        listen: SocketAddr::new(ip, 0),
        up_limit: None,
        down_limit: None,
        frame_max: LANES.map(|lane| lane.frame_max(manifest)),
        links_max: CALLS_PER_KEY,
        fills_wide_links: false,
        relays: Vec::new(),
        serve_relay: None,
        public_address: None,
        seeders: Default::default(),
    }
}

impl Tools {
    async fn abuse(self: Arc<Self>, link: Link, abuse: Abuse, mut rng: ChaCha8Rng) -> Result<()> {
        let lane = Lane::Evidence;
        match abuse {
            Abuse::Oversized => {
                self.deeds.add("flood: oversized frame", 1);
                loop {
                    link.send(&piece(lane, (1 << 24) - 1, 0, 64))?;
                    sleep(REPEAT).await;
                }
            }
            Abuse::HalfSent => self.half_send(&link, lane).await,
            Abuse::Garbage => {
                let mut noise = vec![0; rng.random_range(1..=self.frame_max[lane as usize])];
                rng.fill_bytes(&mut noise);
                link.network.send(link.number, lane, noise.into());
                self.deeds.add("flood: frame of noise", 1);
                Ok(())
            }
            Abuse::EmptyChunks => {
                let note = Part::Note(Note { wants_echo: true, ..Note::default() });
                let notes = note.to_vec().repeat(NOTES.0);
                loop {
                    self.pay_for(&link, notes.len() * NOTES.1).await;
                    (0..NOTES.1).try_for_each(|_| link.send(&notes))?;
                    self.deeds.add("flood: notes that ask for echoes", 1);
                    sleep(NOTES.2).await;
                }
            }
            Abuse::StopReading => {
                // The victim may still send what it has been granted, and then never more.
                link.network.stop_reading(link.number);
                self.deeds.add("flood: requests without reading", 1);
                Ok(())
            }
            Abuse::Crowd(victim) => self.crowd(victim, rng.random()).await,
            Abuse::FalseQueue(victim) => self.show_false_queue(&link, victim, rng.random()).await,
        }
    }

    /// Sends all but the last byte of the longest frame.
    async fn half_send(&self, link: &Link, lane: Lane) -> Result<()> {
        let len = self.frame_max[lane as usize];
        self.pay_for(link, len).await;
        for offset in (0..len - 1).step_by(PACKET_PAYLOAD) {
            link.send(&piece(lane, len, offset, PACKET_PAYLOAD.min(len - 1 - offset)))?;
        }
        self.deeds.add("flood: half-sent frame", 1);
        Ok(())
    }

    async fn pay_for(&self, link: &Link, bytes: usize) {
        let turn = self.up_limit.lock().await;
        if let Some(limit) = turn.filter(|_| link.is_open()) {
            sleep(Duration::from_secs_f64(bytes as f64 * 8.0 / limit as f64)).await;
        }
    }

    /// The crowd has keys of its own and no ticket, as anyone on the internet might.
    async fn crowd(self: &Arc<Self>, victim: Contact, seed: [u8; 32]) -> Result<()> {
        let _only_crowd = self.crowding.try_lock()?;
        let (mut rng, mut callers) = (ChaCha8Rng::from_seed(seed), JoinSet::new());
        for _ in 0..CROWD.div_ceil(CALLS_PER_KEY) {
            callers.spawn(self.clone().call(victim, rng.random()));
        }
        callers.join_all().await.into_iter().collect()
    }

    async fn stranger(&self, secret: [u8; 32]) -> Result<(Network, Events)> {
        let config = stranger_config(&self.manifest, secret, self.network.local_addr().ip());
        Ok(Network::bind(config).await?)
    }

    async fn call(self: Arc<Self>, victim: Contact, secret: [u8; 32]) -> Result<()> {
        let (crowd, mut events) = self.stranger(secret).await?;
        let address = Address { direct: victim.address.direct, home: None };
        (0..CALLS_PER_KEY).for_each(|_| crowd.dial(victim.peer.0, address));

        let (mut ended, mut senders) = (0, JoinSet::new());
        while ended < CALLS_PER_KEY
            && let Some(event) = events.recv().await
        {
            match event {
                Event::Linked { link, .. } => {
                    self.deeds.add("flood: connection without a ticket", 1);
                    let link = Link { network: crowd.clone(), number: link };
                    for lane in [Lane::Evidence, Lane::Bulk] {
                        let (tools, link) = (self.clone(), link.clone());
                        senders.spawn(async move { tools.half_send(&link, lane).await });
                    }
                }
                Event::DialFailed { .. } | Event::Closed { .. } => ended += 1,
                _ => {}
            }
        }
        crowd.shutdown().await;
        Ok(())
    }
}

/// So many zeros of a frame of `len` bytes.
fn piece(lane: Lane, len: usize, offset: usize, zeros: usize) -> Vec<u8> {
    let (frame_len, offset, bytes) = (len as u32, offset as u32, &vec![0; zeros]);
    Part::Piece(Piece { lane, frame: UNUSED_FRAME, frame_len, offset, bytes }).to_vec()
}
