//! What a studio has besides patchswarm: a login that signs its players' tokens, and a certificate for the service.

use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::{KeyPair, PKCS_ED25519};
use serde_json::json;

const ISSUER: &str = "login";
const AUDIENCE: &str = "lab";

/// Longer than any run.
const TOKEN_LASTS: Duration = Duration::from_secs(24 * 3600);

/// The files of those, in the run's folder of keys.
#[derive(Clone)]
pub(crate) struct Accounts {
    keys: PathBuf,
}

impl Accounts {
    pub(crate) fn in_folder(keys: &Path) -> Self {
        Self { keys: keys.into() }
    }

    /// Makes the login's key, and a certificate for the services at these addresses. Returns what `init` is told.
    pub(crate) fn create(&self, services: impl Iterator<Item = Ipv4Addr>) -> Result<[String; 3]> {
        let (login, public) = (KeyPair::generate_for(&PKCS_ED25519)?, self.keys.join("login.json"));
        let x = BASE64_URL_SAFE_NO_PAD.encode(login.public_key_raw());
        let key = json!({ "kty": "OKP", "crv": "Ed25519", "alg": "EdDSA", "x": x });
        fs::write(&public, json!({ "keys": [key] }).to_string())?;
        fs::write(self.login_key(), login.serialize_der())?;

        let hosts = Vec::from_iter(services.map(|it| it.to_string()));
        let certified = rcgen::generate_simple_self_signed(hosts)?;
        fs::write(self.certificate(), certified.cert.pem())?;
        fs::write(self.certificate_key(), certified.signing_key.serialize_pem())?;
        Ok([
            format!("--login-keys={}", std::path::absolute(public)?.display()),
            format!("--login-issuer={ISSUER}"),
            format!("--login-audience={AUDIENCE}"),
        ])
    }

    /// What a launcher gets when this account logs in.
    pub(crate) fn token(&self, account: &str) -> Result<String> {
        let exp = (SystemTime::UNIX_EPOCH.elapsed()? + TOKEN_LASTS).as_secs();
        let claims = json!({ "iss": ISSUER, "aud": AUDIENCE, "sub": account, "exp": exp });
        let key = EncodingKey::from_ed_der(&fs::read(self.login_key())?);
        Ok(jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key)?)
    }

    /// What the machines of players and seeders need.
    pub(crate) fn shared_files(&self) -> [PathBuf; 3] {
        [self.login_key(), self.certificate(), self.join_token()]
    }

    /// It is its own authority.
    pub(crate) fn certificate(&self) -> PathBuf {
        self.keys.join("service.pem")
    }

    pub(crate) fn certificate_key(&self) -> PathBuf {
        self.keys.join("service-key.pem")
    }

    /// `init` writes it.
    pub(crate) fn join_token(&self) -> PathBuf {
        self.keys.join("join.token")
    }

    fn login_key(&self) -> PathBuf {
        self.keys.join("login.der")
    }
}
