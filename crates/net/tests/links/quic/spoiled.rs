//! Handshakes whose TLS is spoiled before it is sealed, so that the other end reads all of it.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use noq::{
    ClientConfig, ConnectError, ConnectionId, Endpoint, ServerConfig, Side,
    crypto::{
        self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, Session,
        UnsupportedVersion,
    },
};
use noq_proto::{TransportError, transport_parameters::TransportParameters};
use patchswarm_net::{Address, Config};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};

use super::tls;
use crate::{
    mutation::mutate,
    peer::{Peer, config, panics},
};

/// In each direction.
const HANDSHAKES: u64 = 400;

/// Settings for TLS, and how many sessions they have begun.
pub(super) struct Tampering<T> {
    pub(super) tls: T,
    pub(super) begun: Arc<AtomicU64>,
    /// What is done to the keys of the first packets.
    pub(super) first_keys: fn(Keys) -> Keys,
}

struct Tampered {
    session: Box<dyn Session>,
    rng: StdRng,
    first_keys: fn(Keys) -> Keys,
}

impl<T> Tampering<T> {
    fn of(tls: T, begun: &Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { tls, begun: begun.clone(), first_keys: |keys| keys })
    }

    fn wrap(&self, session: Box<dyn Session>) -> Box<dyn Session> {
        let rng = StdRng::seed_from_u64(self.begun.fetch_add(1, Relaxed));
        Box::new(Tampered { session, rng, first_keys: self.first_keys })
    }
}

impl<T: crypto::ClientConfig> crypto::ClientConfig for Tampering<T> {
    fn start_session(
        &self,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(self.wrap(self.tls.start_session(version, name, parameters)?))
    }
}

impl<T: crypto::ServerConfig> crypto::ServerConfig for Tampering<T> {
    fn initial_keys(&self, version: u32, id: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.tls.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.tls.retry_tag(version, id, packet)
    }

    fn start_session(&self, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        self.wrap(self.tls.start_session(version, parameters))
    }
}

impl Session for Tampered {
    /// Half of the flights are left whole, so that the later ones are reached.
    fn write_handshake(&mut self, flight: &mut Vec<u8>) -> Option<Keys> {
        let keys = self.session.write_handshake(flight);
        if !flight.is_empty() && self.rng.random() {
            *flight = mutate(&mut self.rng, flight);
        }
        keys
    }

    fn initial_keys(&self, id: ConnectionId, side: Side) -> Keys {
        (self.first_keys)(self.session.initial_keys(id, side))
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.session.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.session.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.session.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.session.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.session.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.session.transport_parameters()
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.session.next_1rtt_keys()
    }

    fn is_valid_retry(&self, id: ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.session.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.session.export_keying_material(output, label, context)
    }
}

async fn victim() -> Peer {
    let victim = Peer::start(Config { links_max: 4096, ..config(1) }).await;
    victim.network.assume_uplink(1_000_000_000);
    victim
}

async fn assert_unharmed(mut victim: Peer, panics_before: u32) {
    let mut honest = Peer::start(config(2)).await;
    honest.dial(&victim);
    let events = async { while victim.events.recv().await.is_some() {} };
    tokio::select! {
        _ = honest.linked() => assert_eq!(panics(), panics_before),
        () = events => unreachable!("the victim is still there"),
    }
}

#[tokio::test]
async fn no_mutated_handshake_from_a_caller_causes_a_panic() {
    let (before, victim, begun) = (panics(), victim().await, Arc::default());
    let settings = ClientConfig::new(Tampering::of(tls::client(&config(0).alpn), &begun));
    let caller = Endpoint::client(config(0).listen).unwrap();
    while begun.load(Relaxed) < HANDSHAKES {
        let call = async |_| {
            let at = victim.network.local_addr();
            let link = caller.connect_with(settings.clone(), at, "victim").unwrap().await.ok()?;
            Some(link.closed().await)
        };
        join_all((0..40).map(|it| timeout(Duration::from_millis(200), call(it)))).await;
    }
    assert_unharmed(victim, before).await;
}

#[tokio::test]
async fn no_mutated_handshake_from_a_peer_that_we_dial_causes_a_panic() {
    let (before, victim, begun) = (panics(), victim().await, Arc::default());
    let tls = Tampering::of(tls::server(&config(0).alpn, [3; 32]), &begun);
    let callee = Endpoint::server(ServerConfig::with_crypto(tls), config(0).listen).unwrap();
    let address = Address { direct: callee.local_addr().ok(), home: None };
    tokio::spawn(async move {
        while let Some(call) = callee.accept().await {
            tokio::spawn(timeout(Duration::from_millis(200), call.into_future()));
        }
    });
    let key = *iroh::SecretKey::from_bytes(&[3; 32]).public().as_bytes();
    while begun.load(Relaxed) < HANDSHAKES {
        victim.network.dial(key, address);
        sleep(Duration::from_millis(5)).await;
    }
    assert_unharmed(victim, before).await;
}
