//! rustls, set up so that each end shows a raw Ed25519 key (RFC 7250) and proves that it holds it.

use std::{sync::Arc, time::Duration};

use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
    SupportedCipherSuite,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        Acceptor, AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use crate::channel::Secret;

pub(super) static SUITE: SupportedCipherSuite = ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
/// Names the keys that a channel takes from TLS, as RFC 5705 asks.
const KEY_LABEL: &[u8] = b"EXPORTER-patchswarm-channel";
/// What precedes an Ed25519 key in DER (RFC 8410): a secret one, and a public one.
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// A peer's key, ready for handshakes.
pub struct Identity {
    key: [u8; 32],
    client: ClientConfig,
    server: ServerConfig,
}

/// What a handshake has established.
pub struct Agreement {
    /// The public key that the other end has proved it holds.
    pub peer: [u8; 32],
    /// The name of the swarm.
    pub alpn: Vec<u8>,
    /// The channel's keys.
    pub secret: Secret,
    /// As the handshake has measured it.
    pub round_trip: Duration,
}

/// One end's TLS.
pub(super) struct Session(Connection);

/// Takes any key whose holder signs the handshake. A caller then compares it with the one dialled.
#[derive(Debug)]
struct AnyProvenKey;

impl Identity {
    /// Takes an Ed25519 secret key.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self::showing(SigningKey::from_bytes(secret).verifying_key().to_bytes(), secret, SUITE)
    }

    /// Only tests show a `key` that is not the secret's, or use another suite.
    pub(super) fn showing(key: [u8; 32], secret: &[u8; 32], suite: SupportedCipherSuite) -> Self {
        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, secret].concat());
        let signer = ring::sign::any_eddsa_type(&secret).expect("any 32 bytes are a secret key");
        let shown =
            Arc::new(CertifiedKey::new(vec![[PUBLIC_PREFIX, &key].concat().into()], signer));
        // With a choice, any caller could make us spend several times as much, on P-384.
        #[allow(
            deprecated,
            reason = "it has no post-quantum exchange, and links carry no lasting secret"
        )]
        let provider = Arc::new(CryptoProvider {
            kx_groups: vec![ring::kx_group::X25519],
            cipher_suites: vec![suite],
            ..ring::default_provider()
        });
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is of that version")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(AnyProvenKey))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                shown.clone(),
            )));
        (client.resumption, client.enable_sni) = (Resumption::disabled(), false);
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is of that version")
            .with_client_cert_verifier(Arc::new(AnyProvenKey))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)));
        (server.send_tls13_tickets, server.session_storage) =
            (0, Arc::new(NoServerSessionStorage {}));
        Self { key, client, server }
    }

    /// The public key.
    pub fn key(&self) -> [u8; 32] {
        self.key
    }
}

impl Session {
    pub(super) fn client(identity: &Identity, alpns: Vec<Vec<u8>>) -> Option<Self> {
        let mut config = identity.client.clone();
        config.alpn_protocols = alpns;
        // rustls needs a name, which it neither sends nor checks.
        let name = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
        Some(Self(ClientConnection::new(Arc::new(config), name).ok()?.into()))
    }

    pub(super) fn server(identity: &Identity, alpns: Vec<Vec<u8>>) -> Option<Self> {
        let mut config = identity.server.clone();
        config.alpn_protocols = alpns;
        Some(Self(ServerConnection::new(Arc::new(config)).ok()?.into()))
    }

    /// Reads the other end's flight, and returns ours. `None` if TLS has failed.
    pub(super) fn exchange(&mut self, mut theirs: &[u8]) -> Option<Vec<u8>> {
        while !theirs.is_empty() {
            self.0.read_tls(&mut theirs).ok().filter(|&len| len > 0)?;
            self.0.process_new_packets().ok()?;
        }
        let mut ours = Vec::new();
        while self.0.wants_write() {
            self.0.write_tls(&mut ours).ok()?;
        }
        Some(ours)
    }

    /// TLS itself goes on without a name, if either end gives none.
    pub(super) fn has_swarm(&self) -> bool {
        self.0.alpn_protocol().is_some()
    }

    /// `None` unless the handshake is complete.
    pub(super) fn agreement(&self, round_trip: Duration) -> Option<Agreement> {
        (!self.0.is_handshaking()).then_some(())?;
        let [shown] = self.0.peer_certificates()? else { return None };
        let (peer, alpn) = (key_in(shown).ok()?, self.0.alpn_protocol()?.to_vec());
        let mut secret = Secret::default();
        self.0.export_keying_material(secret.as_flattened_mut(), KEY_LABEL, None).ok()?;
        Some(Agreement { peer, alpn, secret, round_trip })
    }
}

/// The name that a caller's first flight asks for, if it asks for just one.
pub(crate) fn only_name_in(mut hello: &[u8]) -> Option<Vec<u8>> {
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut hello).ok()?;
    let accepted = acceptor.accept().ok()??;
    match accepted.client_hello().alpn()?.collect::<Vec<_>>()[..] {
        [name] => Some(name.into()),
        _ => None,
    }
}

fn key_in(shown: &CertificateDer) -> Result<[u8; 32], Error> {
    let key = shown.strip_prefix(PUBLIC_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// The strict check refuses the few keys for which anybody can sign.
fn verify(
    message: &[u8],
    shown: &CertificateDer,
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let key = VerifyingKey::from_bytes(&key_in(shown)?);
    let checked =
        key.and_then(|key| key.verify_strict(message, &Signature::from_slice(signed.signature())?));
    match checked {
        Ok(()) if signed.scheme == SignatureScheme::ED25519 => {
            Ok(HandshakeSignatureValid::assertion())
        }
        _ => Err(CertificateError::BadSignature.into()),
    }
}

/// The methods that rustls's two verifiers have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify(message, shown, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyProvenKey {
    signature_checks!();

    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        key_in(shown).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyProvenKey {
    signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        key_in(shown).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::Verifier;
    use rustls::internal::msgs::codec::Codec;

    use super::*;

    #[test]
    fn a_key_of_small_order_is_refused_though_its_signature_fits() {
        let neutral: [u8; 32] = std::array::from_fn(|at| u8::from(at == 0));
        let signature = Signature::from_components(neutral, [0; 32]);
        assert!(VerifyingKey::from_bytes(&neutral).unwrap().verify(b"any", &signature).is_ok());
        let signed = [&[8, 7, 0, 64][..], &signature.to_bytes()].concat();
        let signed = DigitallySignedStruct::read_bytes(&signed).unwrap();
        assert_eq!(signed.scheme, SignatureScheme::ED25519);
        assert!(verify(b"any", &[PUBLIC_PREFIX, &neutral].concat().into(), &signed).is_err());
    }
}
