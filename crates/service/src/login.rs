//! Checks a player's login token: a JWT that the studio's login service has signed.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header, Validation};
use patchswarm_mirror::{Call, LazyClient};
use patchswarm_runtime::{files, is_url};
use patchswarm_store::LoginSettings;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::lock;
use crate::refusal::Refusal;

/// A key that the login service has retired is refused within this time.
const KEYS_LIFE: Duration = Duration::from_secs(300);

/// A token that names an unknown key has them read again, but no more often than this.
const KEYS_RETRY: Duration = Duration::from_secs(5);

const KEYS_LEN_MAX: usize = 1 << 20;
const FETCH_MAX: Duration = Duration::from_secs(4);

/// The most bytes in an account's name, as in OpenID Connect.
pub(crate) const ACCOUNT_LEN_MAX: usize = 255;

pub(crate) struct Login {
    pub(crate) settings: LoginSettings,
    /// The URL or the path of the keys.
    source: String,
    client: LazyClient,
    /// When they were last asked for. It is held meanwhile, so that a crowd causes one request.
    asked_at: tokio::sync::Mutex<Option<Instant>>,
    /// The last that could be read, and why the last try has failed.
    keys: Mutex<(Arc<[Key]>, Option<String>)>,
}

struct Key {
    jwk: Jwk,
    key: DecodingKey,
}

/// Whom a token names.
#[derive(Debug, Deserialize)]
pub(crate) struct Player {
    #[serde(default, rename = "sub")]
    pub(crate) account: String,
    #[serde(flatten)]
    claims: Map<String, Value>,
}

impl Login {
    pub(crate) fn new(settings: LoginSettings, folder: &std::path::Path) -> Self {
        let source = match is_url(settings.keys.as_ref()) {
            true => settings.keys.clone(),
            false => folder.join(&settings.keys).display().to_string(),
        };
        let (client, asked_at, keys) = Default::default();
        Self { settings, source, client, asked_at, keys }
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        lock(&self.keys).1.clone()
    }

    /// Keeps the keys up to date, for ever.
    pub(crate) async fn keep_reading(&self) {
        loop {
            self.read_unless_within(if self.trouble().is_some() { KEYS_RETRY } else { KEYS_LIFE })
                .await;
            tokio::time::sleep(KEYS_RETRY).await;
        }
    }

    pub(crate) async fn check(&self, token: &str) -> Result<Player, Refusal> {
        let header = jsonwebtoken::decode_header(token).map_err(|it| refusal_of(it.kind()))?;
        if !self.settings.algorithms.iter().any(|it| it.parse().ok() == Some(header.alg)) {
            return Err(refusal_of(&ErrorKind::InvalidAlgorithm));
        }
        if let Some(verdict) = self.verify(token, &header) {
            return verdict;
        }
        self.read_unless_within(KEYS_RETRY).await;
        self.verify(token, &header).unwrap_or_else(|| {
            Err(match self.trouble() {
                Some(_) => {
                    Refusal::unavailable("login_down", "the login's keys cannot be read just now")
                }
                None => Refusal::unknown(
                    "token_key",
                    "the token's key is not one of the login's; log in again",
                ),
            })
        })
    }

    /// Whether every account, or this player's token, is admitted to the channel.
    pub(crate) fn admits(&self, player: &Player, channel: &str) -> bool {
        self.settings.channels.iter().any(|it| it == channel)
            || match player.claims.get(&self.settings.channels_claim) {
                Some(Value::Array(names)) => names.iter().any(|it| it == channel),
                Some(Value::String(names)) => names.split_whitespace().any(|it| it == channel),
                _ => false,
            }
    }

    /// `None` if no key may have signed it.
    fn verify(&self, token: &str, header: &Header) -> Option<Result<Player, Refusal>> {
        let mut rules = Validation::new(header.alg);
        rules.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        rules.set_issuer(&[&self.settings.issuer]);
        rules.set_audience(&[&self.settings.audience]);
        rules.validate_nbf = true;
        let (keys, mut verdict) = (lock(&self.keys).0.clone(), None);
        for Key { key, .. } in keys.iter().filter(|it| it.fits(header)) {
            match jsonwebtoken::decode::<Player>(token, key, &rules) {
                Ok(it) if (1..=ACCOUNT_LEN_MAX).contains(&it.claims.account.len()) => {
                    return Some(Ok(it.claims));
                }
                Ok(_) => {
                    return Some(Err(Refusal::unknown(
                        "token_claims",
                        "the token's `sub` is empty or too long",
                    )));
                }
                Err(it) if *it.kind() == ErrorKind::InvalidSignature => {
                    verdict = Some(Err(refusal_of(it.kind())))
                }
                Err(it) => return Some(Err(refusal_of(it.kind()))),
            }
        }
        verdict
    }

    async fn read_unless_within(&self, time: Duration) {
        let mut asked_at = self.asked_at.lock().await;
        if asked_at.is_some_and(|it| it.elapsed() < time) {
            return;
        }
        let read = self.fetch().await.and_then(|it| parse_keys(&it));
        let mut keys = lock(&self.keys);
        keys.1 = read.map(|it| keys.0 = it).err().map(|why| format!("{}: {why}", self.source));
        *asked_at = Some(Instant::now());
    }

    async fn fetch(&self) -> Result<Vec<u8>, String> {
        if !is_url(self.source.as_ref()) {
            return files::read_small(self.source.as_ref()).map_err(|it| it.to_string());
        }
        let (url, len_max, within) = (self.source.as_str(), KEYS_LEN_MAX, FETCH_MAX);
        let call = Call { method: "GET", url, authorization: None, body: &[], len_max, within };
        let reply = async { self.client.get().await?.call(call).await }.await;
        match reply.map_err(|it| format!("it {it}"))? {
            reply if reply.status == 200 => Ok(reply.body.into()),
            reply => Err(format!("it answered {}", reply.status)),
        }
    }
}

impl Key {
    fn fits(&self, header: &Header) -> bool {
        let is_for = |alg: Algorithm| {
            self.jwk.common.key_algorithm.is_none_or(|it| it.to_string().parse().ok() == Some(alg))
        };
        let ids = header.kid.as_ref().zip(self.jwk.common.key_id.as_ref());
        ids.is_none_or(|(named, own)| named == own)
            && self.key.family().algorithms().contains(&header.alg)
            && is_for(header.alg)
    }
}

/// A set may also have keys for other uses, or of kinds that are unknown here.
fn parse_keys(bytes: &[u8]) -> Result<Arc<[Key]>, String> {
    #[derive(Deserialize)]
    struct Set {
        keys: Vec<Value>,
    }
    let set: Set = serde_json::from_str(&files::text(bytes))
        .map_err(|_| "it is no JWK set; give the `jwks_uri` of the login service")?;
    let usable = |value| {
        let jwk: Jwk = serde_json::from_value(value).ok()?;
        let key =
            DecodingKey::from_jwk(&jwk).ok().filter(|it| it.family() != AlgorithmFamily::Hmac)?;
        let signs = matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature));
        signs.then_some(Key { jwk, key })
    };
    let keys = Arc::<[_]>::from_iter(set.keys.into_iter().filter_map(usable));
    (!keys.is_empty()).then_some(keys).ok_or("it has no public key that signs".into())
}

fn refusal_of(error: &ErrorKind) -> Refusal {
    let (name, message) = match error {
        ErrorKind::ExpiredSignature => {
            ("token_expired", "the login token has expired; log in again")
        }
        ErrorKind::ImmatureSignature => ("token_early", "the login token is not valid yet"),
        ErrorKind::InvalidSignature => {
            ("token_signature", "the login token's signature is wrong; log in again")
        }
        ErrorKind::InvalidIssuer => ("token_issuer", "the token is not from this game's login"),
        ErrorKind::InvalidAudience => {
            ("token_audience", "the login token is not meant for this game")
        }
        ErrorKind::InvalidAlgorithm => {
            ("token_algorithm", "the login token is signed in a way that this game does not allow")
        }
        ErrorKind::MissingRequiredClaim(claim) | ErrorKind::InvalidClaimFormat(claim) => {
            return Refusal::unknown(
                "token_claims",
                format!("the login token has no proper `{claim}`"),
            );
        }
        _ => ("token_malformed", "this is no signed login token (JWT)"),
    };
    Refusal::unknown(name, message)
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
    use ed25519_dalek::{Signer, SigningKey};
    use rand::{RngExt, SeedableRng};
    use serde_json::json;

    use super::*;

    fn token(seed: u8, header: &Value, changes: &Value) -> String {
        let now = jsonwebtoken::get_current_timestamp();
        let mut claims =
            json!({ "iss": "id", "aud": ["sky", "shop"], "sub": "ann", "exp": now + 600 });
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, it| !it.is_null());
        let signed = [header, &claims].map(|it| BASE64.encode(it.to_string())).join(".");
        let signature = SigningKey::from_bytes(&[seed; 32]).sign(signed.as_bytes());
        format!("{signed}.{}", BASE64.encode(signature.to_bytes()))
    }

    fn write_keys(folder: &std::path::Path, seed: u8) {
        let x = BASE64.encode(SigningKey::from_bytes(&[seed; 32]).verifying_key());
        let key = json!({ "kty": "OKP", "crv": "Ed25519", "kid": seed.to_string(), "x": x });
        let keys = json!({ "keys": [{ "kty": "future" }, { "kty": "oct", "k": "c2VjcmV0" }, key] });
        std::fs::write(folder.join("keys"), format!("\u{feff}{keys}\r\n")).unwrap();
    }

    fn login() -> (Login, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        write_keys(folder.path(), 1);
        (
            Login::new(LoginSettings::new("keys".into(), "id".into(), "sky".into()), folder.path()),
            folder,
        )
    }

    #[tokio::test]
    async fn each_wrong_token_gets_its_own_refusal() {
        let (login, _folder) = login();
        let (ours, none) = (&json!({ "alg": "EdDSA", "kid": "1" }), &json!({}));
        assert_eq!(login.check(&token(1, ours, none)).await.unwrap().account, "ann");
        for (token, expected) in [
            (token(2, ours, none), "token_signature"),
            (token(1, &json!({ "alg": "EdDSA", "kid": "2" }), none), "token_key"),
            (token(1, &json!({ "alg": "RS256", "kid": "1" }), none), "token_key"),
            (token(1, &json!({ "alg": "HS256" }), none), "token_algorithm"),
            (token(1, &json!({ "alg": "none" }), none), "token_malformed"),
            (token(1, ours, &json!({ "exp": 1000 })), "token_expired"),
            (token(1, ours, &json!({ "nbf": 1_u64 << 40 })), "token_early"),
            (token(1, ours, &json!({ "iss": "other" })), "token_issuer"),
            (token(1, ours, &json!({ "aud": "shop" })), "token_audience"),
            (token(1, ours, &json!({ "sub": "" })), "token_claims"),
            (token(1, ours, &json!({ "sub": "a".repeat(256) })), "token_claims"),
            ("ann".into(), "token_malformed"),
        ] {
            assert_eq!(login.check(&token).await.unwrap_err().name, expected);
        }
        for claim in ["exp", "iss", "aud", "sub"] {
            let refusal = login.check(&token(1, ours, &json!({ claim: null }))).await.unwrap_err();
            assert!(refusal.message.contains(claim), "{refusal:?}");
        }
    }

    #[tokio::test]
    async fn no_changed_token_passes() {
        let ((login, _folder), mut rng) = (login(), rand::rngs::StdRng::seed_from_u64(1));
        let sound = token(1, &json!({ "alg": "EdDSA" }), &json!({}));
        for _ in 0..2000 {
            let (at, mut changed) = (rng.random_range(0..sound.len()), sound.clone());
            let with =
                String::from_iter((0..rng.random_range(0..3)).map(|_| rng.random_range('!'..='~')));
            changed.replace_range(at..=at, &with);
            assert_eq!(login.check(&changed).await.is_ok(), changed == sound, "{changed}");
        }
    }

    #[tokio::test]
    async fn a_new_key_is_found_a_retired_one_refused_and_a_failed_read_loses_none() {
        let (login, folder) = login();
        let of =
            |seed: u8| token(seed, &json!({ "alg": "EdDSA", "kid": seed.to_string() }), &json!({}));
        let passes = async |seed| {
            *login.asked_at.lock().await = None;
            login.check(&of(seed)).await.map(drop).map_err(|it| it.name)
        };
        assert_eq!(passes(1).await, Ok(()));
        write_keys(folder.path(), 2);
        assert_eq!([passes(2).await, passes(1).await], [Ok(()), Err("token_key")]);
        std::fs::write(folder.path().join("keys"), "<html>").unwrap();
        assert_eq!([passes(3).await, passes(2).await], [Err("login_down"), Ok(())]);
    }

    #[tokio::test]
    async fn a_private_channel_needs_its_name_in_the_token() {
        let (login, _folder) = login();
        for (claim, has_beta) in [
            (json!(null), false),
            (json!("betas"), false),
            (json!("qa beta"), true),
            (json!(["beta"]), true),
        ] {
            let token = token(1, &json!({ "alg": "EdDSA" }), &json!({ "channels": claim }));
            let player = login.check(&token).await.unwrap();
            assert_eq!(["live", "beta"].map(|it| login.admits(&player, it)), [true, has_beta]);
        }
    }
}
