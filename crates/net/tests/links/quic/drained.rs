//! A handshake that uses up its key, after one packet and not after eight million.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::BytesMut;
use noq::{
    AsyncUdpSocket, ClientConfig, ConnectionError, Endpoint, PathId, TokioRuntime, UdpSender,
    crypto::{CryptoError, Keys, PacketKey},
    udp::{RecvMeta, Transmit},
};
use tokio::time::timeout;

use super::{spoiled::Tampering, tls};
use crate::peer::{config, panics};

struct GoodForOnePacket(Box<dyn PacketKey>);

/// Never has room, so no later packet finds the key spent and gives that as the reason.
#[derive(Debug)]
struct FullSocket;

impl PacketKey for GoodForOnePacket {
    fn confidentiality_limit(&self) -> u64 {
        1
    }

    fn encrypt(&self, path: PathId, number: u64, packet: &mut [u8], header_len: usize) {
        self.0.encrypt(path, number, packet, header_len);
    }

    fn decrypt(&self, _: PathId, _: u64, _: &[u8], _: &mut BytesMut) -> Result<(), CryptoError> {
        Err(CryptoError)
    }

    fn tag_len(&self) -> usize {
        self.0.tag_len()
    }

    fn integrity_limit(&self) -> u64 {
        self.0.integrity_limit()
    }
}

impl AsyncUdpSocket for FullSocket {
    fn create_sender(&self) -> Pin<Box<dyn UdpSender>> {
        Box::pin(Self)
    }

    fn poll_recv(
        &mut self,
        _: &mut Context,
        _: &mut [IoSliceMut],
        _: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        Poll::Pending
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(config(0).listen)
    }
}

impl UdpSender for FullSocket {
    fn poll_send(self: Pin<&mut Self>, _: &Transmit, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

fn wear_out(mut keys: Keys) -> Keys {
    keys.packet.local = Box::new(GoodForOnePacket(keys.packet.local));
    keys
}

#[tokio::test]
async fn a_connection_that_drains_with_no_reason_only_ends() {
    let (before, socket, runtime) = (panics(), Box::new(FullSocket), Arc::new(TokioRuntime));
    let endpoint = Endpoint::new_with_abstract_socket(Default::default(), None, socket, runtime);
    let tls = Tampering { tls: tls::client(b"test"), begun: Arc::default(), first_keys: wear_out };
    let (settings, nobody) = (ClientConfig::new(Arc::new(tls)), ([127, 0, 0, 1], 9).into());
    let dial = endpoint.as_ref().unwrap().connect_with(settings, nobody, "nobody").unwrap();
    let ended = timeout(Duration::from_secs(40), dial).await;
    assert_eq!(panics(), before);
    assert_eq!(ended.unwrap().unwrap_err(), ConnectionError::LocallyClosed);
}
