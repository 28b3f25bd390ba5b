//! A handshake with the steps of TLS and none of its cost. A caller holds the keys of its own
//! connection anyway, so packets in the clear give it nothing that it could not have.

use std::any::Any;
use std::sync::{Arc, Mutex};

use bytes::BytesMut;
use noq_proto::crypto::{
    self, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
    UnsupportedVersion,
};
use noq_proto::transport_parameters::TransportParameters;
use noq_proto::{ConnectError, ConnectionId, PathId, Side, TransportError, TransportErrorCode};

pub(super) const TAG_LEN: usize = 16;

/// Each side says one byte at each of the first two levels, and any other ends the handshake.
pub(super) const HELLO: u8 = 1;
pub(super) const FINISHED: u8 = 2;

/// A packet of the victim's.
pub(super) struct Sealed {
    pub(super) first_byte: u8,
    pub(super) path: PathId,
    pub(super) number: u64,
    pub(super) payload: Vec<u8>,
}

#[derive(Clone, Default)]
pub(super) struct Clear {
    /// The attacker's transport parameters.
    pub(super) parameters: Vec<u8>,
    pub(super) sealed: Arc<Mutex<Vec<Sealed>>>,
    /// Set when a bug is planted: the uses of a key that are left before it strikes.
    pub(super) fuse: Arc<Mutex<Option<u8>>>,
}

impl Clear {
    /// Keys are used deep inside most of the library's work. This unwinds as a panic there would,
    /// but past the hook that reports findings.
    fn used(&self) {
        let left = self.fuse.lock().unwrap().as_mut().map(|left| {
            *left = left.wrapping_sub(1);
            *left
        });
        if left == Some(0) {
            std::panic::resume_unwind(Box::new(()));
        }
    }

    fn packet_keys(&self) -> KeyPair<Box<dyn PacketKey>> {
        KeyPair { local: Box::new(self.clone()), remote: Box::new(self.clone()) }
    }

    fn keys(&self) -> Keys {
        let header: KeyPair<Box<dyn HeaderKey>> =
            KeyPair { local: Box::new(self.clone()), remote: Box::new(self.clone()) };
        Keys { header, packet: self.packet_keys() }
    }

    fn session(&self, side: Side) -> Box<dyn crypto::Session> {
        Box::new(Session { clear: self.clone(), side, heard: 0, said: 0 })
    }
}

impl PacketKey for Clear {
    fn encrypt(&self, path: PathId, number: u64, packet: &mut [u8], header_len: usize) {
        self.used();
        let payload = packet[header_len..packet.len() - TAG_LEN].to_vec();
        self.sealed.lock().unwrap().push(Sealed { first_byte: packet[0], path, number, payload });
    }

    fn decrypt(&self, _: PathId, _: u64, _: &[u8], body: &mut BytesMut) -> Result<(), CryptoError> {
        self.used();
        let len = body.len().checked_sub(TAG_LEN).filter(|&len| body[len] == 0);
        len.map(|len| body.truncate(len)).ok_or(CryptoError)
    }

    fn tag_len(&self) -> usize {
        self.used();
        TAG_LEN
    }

    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

impl HeaderKey for Clear {
    fn decrypt(&self, _: usize, _: &mut [u8]) {}

    fn encrypt(&self, _: usize, _: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        16
    }
}

impl crypto::ClientConfig for Clear {
    fn start_session(
        &self,
        _: u32,
        _: &str,
        _: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        Ok(self.session(Side::Client))
    }
}

impl crypto::ServerConfig for Clear {
    fn initial_keys(&self, _: u32, _: ConnectionId) -> Result<Keys, UnsupportedVersion> {
        Ok(self.keys())
    }

    fn retry_tag(&self, _: u32, _: ConnectionId, _: &[u8]) -> [u8; 16] {
        [0; 16]
    }

    fn start_session(&self, _: u32, _: &TransportParameters) -> Box<dyn crypto::Session> {
        self.session(Side::Server)
    }
}

struct Session {
    clear: Clear,
    side: Side,
    heard: u8,
    said: u8,
}

impl crypto::Session for Session {
    fn initial_keys(&self, _: ConnectionId, _: Side) -> Keys {
        self.clear.keys()
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.side.is_client().then_some(false)
    }

    fn is_handshaking(&self) -> bool {
        self.heard < FINISHED
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        // TLS refuses a message that is for keys which it has yet to hand out.
        if bytes != [self.heard + 1] || self.heard == FINISHED || self.said < self.heard {
            return Err(TransportError::new(TransportErrorCode::crypto(10), String::new()));
        }
        self.heard += 1;
        Ok(self.heard == HELLO)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let has_come = self.heard >= if self.side.is_server() { HELLO } else { FINISHED };
        let read = || TransportParameters::read(self.side, &mut &self.clear.parameters[..]);
        Ok(has_come.then(read).transpose()?)
    }

    fn write_handshake(&mut self, out: &mut Vec<u8>) -> Option<Keys> {
        let (len, has_keys) = match (self.side, self.said, self.heard) {
            (Side::Server, 0, HELLO) => (90, true),
            (Side::Server, 1, HELLO) => (400, true),
            (Side::Client, 0, _) => (250, false),
            (Side::Client, 1, HELLO) => (0, true),
            (Side::Client, 2, FINISHED) => (200, true),
            _ => return None,
        };
        self.said += 1;
        out.resize(len, 0);
        has_keys.then(|| self.clear.keys())
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(self.clear.packet_keys())
    }

    fn is_valid_retry(&self, _: ConnectionId, _: &[u8], payload: &[u8]) -> bool {
        payload.len() >= TAG_LEN
    }

    fn export_keying_material(
        &self,
        _: &mut [u8],
        _: &[u8],
        _: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}
