//! A cipher suite that spoils what it is given before it seals it, as an end that holds the keys can.

#[path = "../../../tests/links/mutation.rs"]
mod mutation;

use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use rand::{SeedableRng, rngs::StdRng};
use rustls::{
    ConnectionTrafficSecrets, Error, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CipherSuiteCommon,
        cipher::{
            AeadKey, Iv, MessageDecrypter, MessageEncrypter, OutboundOpaqueMessage,
            OutboundPlainMessage, Tls13AeadAlgorithm, UnsupportedOperationError,
        },
    },
};

use crate::handshake::tls::SUITE;

struct Spoiling;

struct Spoiler(Box<dyn MessageEncrypter>);

pub(super) fn suite() -> SupportedCipherSuite {
    static SPOILING: LazyLock<Tls13CipherSuite> = LazyLock::new(|| Tls13CipherSuite {
        common: CipherSuiteCommon { ..honest().common },
        aead_alg: &Spoiling,
        ..*honest()
    });
    SupportedCipherSuite::Tls13(&SPOILING)
}

fn honest() -> &'static Tls13CipherSuite {
    SUITE.tls13().unwrap()
}

impl Tls13AeadAlgorithm for Spoiling {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(Spoiler(honest().aead_alg.encrypter(key, iv)))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        honest().aead_alg.decrypter(key, iv)
    }

    fn key_len(&self) -> usize {
        honest().aead_alg.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl MessageEncrypter for Spoiler {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage,
        number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        static SEED: AtomicU64 = AtomicU64::new(0);
        let rng = &mut StdRng::seed_from_u64(SEED.fetch_add(1, Relaxed));
        let spoiled = mutation::mutate(rng, &message.payload.to_vec());
        self.0.encrypt(OutboundPlainMessage { payload: spoiled[..].into(), ..message }, number)
    }

    fn encrypted_payload_len(&self, len: usize) -> usize {
        self.0.encrypted_payload_len(len)
    }
}
