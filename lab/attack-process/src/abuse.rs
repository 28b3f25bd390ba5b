//! The flooder's misuse of the transport, written straight to QUIC streams.

mod false_queue;
mod idle_callers;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use patchswarm_attack::Abuse;
use patchswarm_net::wire::Note;
use patchswarm_net::{Address, Config, Connection, Event, Events, Lane, Network};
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

/// Empty chunks sent at a time, and the pause after them.
const EMPTY_CHUNKS: (usize, Duration) = (2048, Duration::from_millis(10));

pub(crate) struct Abuser {
    tools: Arc<Tools>,
    rng: ChaCha8Rng,
}

struct Tools {
    network: Network,
    manifest: Arc<Manifest>,
    frame_max: [usize; 3],
    deeds: Deeds,
    /// Raw streams bypass the pacer, so they take turns at this rate in bits a second instead.
    up_limit: Mutex<Option<u64>>,
    /// One crowd at a time.
    crowding: Mutex<()>,
    /// Likewise for idle callers.
    idling: Mutex<()>,
    /// Their `HOST:PORT`.
    origins: Vec<String>,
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
        let Some(connection) = self.tools.network.connection(link.0) else { return };
        let (tools, rng) = (self.tools.clone(), ChaCha8Rng::from_rng(&mut self.rng));
        // A flooder also besieges the relays, whichever abuse it has drawn for this link.
        if !matches!(abuse, Abuse::FalseQueue(_)) {
            let tools = tools.clone();
            tokio::spawn(async move { tools.idle_at_relays().await.ok() });
        }
        tokio::spawn(async move { tools.abuse(connection, abuse, rng).await.ok() });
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
    }
}

impl Tools {
    /// On a link of our own only the evidence lane is free: the attacker has no use for it there.
    async fn abuse(
        self: Arc<Self>,
        link: Connection,
        abuse: Abuse,
        mut rng: ChaCha8Rng,
    ) -> Result<()> {
        let lane = Lane::Evidence;
        match abuse {
            Abuse::Oversized => {
                self.write(&link, lane, "flood: oversized frame", frame(u32::MAX, &[0; 64])).await
            }
            Abuse::HalfSent => self.half_send(&link, lane).await,
            Abuse::Garbage => {
                let mut noise = vec![0; rng.random_range(1..=self.frame_max[lane as usize])];
                rng.fill_bytes(&mut noise);
                let bytes = frame(noise.len() as u32, &noise);
                self.write(&link, lane, "flood: frame of noise", bytes).await
            }
            Abuse::EmptyChunks => {
                let note = Note { wants_echo: true, ..Note::default() }.encode();
                loop {
                    self.pay_for(&link, note.len() * EMPTY_CHUNKS.0).await;
                    for _ in 0..EMPTY_CHUNKS.0 {
                        link.send_datagram_wait(note.clone()).await?;
                    }
                    self.deeds.add("flood: notes that ask for echoes", 1);
                    sleep(EMPTY_CHUNKS.1).await;
                }
            }
            Abuse::StopReading => {
                // The victim may still send what it has been granted, and then never more.
                link.set_receive_window(0u32.into());
                self.deeds.add("flood: requests without reading", 1);
                Ok(())
            }
            Abuse::Crowd(victim) => self.crowd(victim, rng.random()).await,
            Abuse::FalseQueue(victim) => self.show_false_queue(&link, victim, rng.random()).await,
        }
    }

    async fn half_send(&self, link: &Connection, lane: Lane) -> Result<()> {
        let len = self.frame_max[lane as usize];
        let bytes = frame(len as u32, &vec![0; len - 1]);
        self.write(link, lane, "flood: half-sent frame", bytes).await
    }

    /// Opens the lane and writes `bytes`, leaving it open.
    async fn write(&self, link: &Connection, lane: Lane, deed: &str, bytes: Vec<u8>) -> Result<()> {
        let mut stream = link.open_uni().await?;
        stream.write_all(&[lane as u8]).await?;
        self.pay_for(link, bytes.len()).await;
        stream.write_all(&bytes).await?;
        self.deeds.add(deed, 1);
        link.closed().await;
        Ok(())
    }

    async fn pay_for(&self, link: &Connection, bytes: usize) {
        let turn = self.up_limit.lock().await;
        if let Some(limit) = turn.filter(|_| link.close_reason().is_none()) {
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
                    let Some(link) = crowd.connection(link) else { continue };
                    // The transport has already opened Control.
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

/// The start of a frame of `len` bytes.
fn frame(len: u32, body: &[u8]) -> Vec<u8> {
    [&len.to_be_bytes(), body].concat()
}
