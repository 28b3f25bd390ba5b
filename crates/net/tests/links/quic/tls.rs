//! TLS as iroh speaks it.

use std::sync::Arc;

use noq_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::{
    DigitallySignedStruct, Error, SignatureScheme,
    client::{AlwaysResolvesClientRawPublicKeys, danger::*},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::AlwaysResolvesServerRawPublicKeys,
    sign::CertifiedKey,
    version::TLS13,
};

pub(super) fn client(alpn: &[u8]) -> QuicClientConfig {
    let key = AlwaysResolvesClientRawPublicKeys::new(certified(rand::random()));
    let mut tls = rustls::ClientConfig::builder_with_provider(iroh::tls::default_provider())
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyKey))
        .with_client_cert_resolver(Arc::new(key));
    tls.alpn_protocols = vec![alpn.into()];
    tls.try_into().unwrap()
}

pub(super) fn server(alpn: &[u8], secret: [u8; 32]) -> QuicServerConfig {
    let mut tls = rustls::ServerConfig::builder_with_provider(iroh::tls::default_provider())
        .with_protocol_versions(&[&TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(secret))));
    tls.alpn_protocols = vec![alpn.into()];
    tls.try_into().unwrap()
}

fn certified(secret: [u8; 32]) -> Arc<CertifiedKey> {
    /// What precedes an Ed25519 seed in PKCS #8.
    const PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let secret = PrivatePkcs8KeyDer::from([PREFIX, &secret].concat());
    let key = rustls::crypto::ring::sign::any_eddsa_type(&secret).unwrap();
    Arc::new(CertifiedKey::new(vec![key.public_key().unwrap().to_vec().into()], key))
}

/// The caller does not care whom it reaches.
#[derive(Debug)]
struct AnyKey;

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
