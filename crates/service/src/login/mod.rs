//! Checks a player's login token: a JWT that the studio's login service has signed.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, Header, Validation};
use patchswarm_mirror::{Call, LazyClient};
use patchswarm_runtime::{files, is_url};
use patchswarm_store::LoginSettings;
use serde::Deserialize;
use serde_json::{Map, Value};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::refusal::Refusal;

/// A key that the login service has retired is refused within this time.
const KEYS_LIFE: Duration = Duration::from_secs(300);

/// A token that no known key has signed has them read again, but no more often than this.
const KEYS_RETRY: Duration = Duration::from_secs(3);

const KEYS_LEN_MAX: usize = 1 << 20;
const FETCH_MAX: Duration = Duration::from_secs(4);

/// How far the login's clock may be from ours, in seconds.
const LEEWAY_S: f64 = 60.0;

/// A token that is early by less than this many seconds may suit another server's clock, or a later try.
const SKEW_MAX_S: f64 = 86_400.0;

/// The most bytes in an account's name, as in OpenID Connect.
pub(crate) const ACCOUNT_LEN_MAX: usize = 255;

pub(crate) struct Login {
    pub(crate) settings: LoginSettings,
    /// The URL or the path of the keys.
    source: String,
    client: LazyClient,
    /// Asks [`Self::keep_reading`] for a read. Nothing else reads, so no caller can multiply the reads.
    is_wanted: Notify,
    /// [`KEYS_RETRY`].
    retry: Duration,
    known: watch::Sender<Known>,
}

#[derive(Clone, Default)]
struct Known {
    /// From the last set that could be read.
    keys: Arc<[Key]>,
    /// What is wrong with that set.
    flaw: Option<String>,
    /// When the last try began, and why it has failed.
    tried_at: Option<Instant>,
    failure: Option<String>,
}

struct Key {
    jwk: Jwk,
    key: DecodingKey,
}

/// Whom a token names.
#[derive(Debug)]
pub(crate) struct Player {
    pub(crate) account: String,
    claims: Map<String, Value>,
}

impl Login {
    pub(crate) fn new(settings: LoginSettings, folder: &std::path::Path) -> Self {
        let source = match is_url(settings.keys.as_ref()) {
            true => settings.keys.clone(),
            false => folder.join(&settings.keys).display().to_string(),
        };
        let (client, is_wanted, known) = Default::default();
        Self { settings, source, client, is_wanted, retry: KEYS_RETRY, known }
    }

    /// In words for the operator.
    pub(crate) fn trouble(&self) -> Option<String> {
        let (Known { failure, flaw, .. }, source) = (&*self.known.borrow(), &self.source);
        let failure = failure
            .as_ref()
            .map(|why| format!("The login's keys cannot be read from {source}: {why}."));
        failure.or(flaw.as_ref().map(|what| format!("The login's set of keys at {source} {what}.")))
    }

    /// Keeps the keys up to date, for ever.
    pub(crate) async fn keep_reading(&self) {
        loop {
            let began_at = Instant::now();
            let read = self.fetch().await.and_then(|it| parse_keys(&it));
            self.known.send_modify(|known| {
                known.tried_at = Some(began_at);
                known.failure = read.map(|it| (known.keys, known.flaw) = it).err();
            });
            sleep_until(began_at + self.retry).await;
            if self.trouble().is_none() {
                timeout(KEYS_LIFE - self.retry, self.is_wanted.notified()).await.ok();
            }
        }
    }

    /// A token's key is refused for good only by a read that began after the token came.
    pub(crate) async fn check(
        &self,
        token: &str,
        now_ms: impl Fn() -> u64,
    ) -> Result<Player, Refusal> {
        let came_at = Instant::now();
        let header = jsonwebtoken::decode_header(token).map_err(|it| refusal_of(it.kind()))?;
        if !self.settings.algorithms.iter().any(|it| it.parse().ok() == Some(header.alg)) {
            return Err(refusal_of(&ErrorKind::InvalidAlgorithm));
        }
        let mut verdict = self.verify(token, &header);
        if verdict.as_ref().is_err_and(is_of_a_key) {
            self.is_wanted.notify_one();
            let mut known = self.known.subscribe();
            let is_read = async {
                known
                    .wait_for(|it| it.tried_at >= Some(came_at))
                    .await
                    .is_ok_and(|it| it.failure.is_none())
            };
            let is_read = timeout(self.retry + FETCH_MAX, is_read).await == Ok(true);
            verdict = self.verify(token, &header);
            if !is_read && verdict.as_ref().is_err_and(is_of_a_key) {
                return Err(Refusal::unavailable(
                    "login_down",
                    "the login's keys cannot be read just now",
                ));
            }
        }
        Player::of(verdict?, now_ms() as f64 / 1000.0)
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

    /// Checks all but the times and the account, and returns the claims.
    fn verify(&self, token: &str, header: &Header) -> Result<Map<String, Value>, Refusal> {
        let mut rules = Validation::new(header.alg);
        rules.set_required_spec_claims(&["iss", "aud"]);
        rules.set_issuer(&[&self.settings.issuer]);
        rules.set_audience(&[&self.settings.audience]);
        // The library would go by this machine's clock.
        (rules.validate_exp, rules.validate_nbf) = (false, false);
        let keys = self.known.borrow().keys.clone();
        let mut refusal = Refusal::unknown(
            "token_key",
            "the token's key is not one of the login's; log in again",
        );
        for Key { key, .. } in keys.iter().filter(|it| it.fits(header)) {
            match jsonwebtoken::decode(token, key, &rules) {
                Ok(it) => return Ok(it.claims),
                Err(it) if *it.kind() == ErrorKind::InvalidSignature => {
                    refusal = refusal_of(it.kind())
                }
                Err(it) => return Err(refusal_of(it.kind())),
            }
        }
        Err(refusal)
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

impl Player {
    fn of(claims: Map<String, Value>, now_s: f64) -> Result<Self, Refusal> {
        let improper = |claim: &str| refusal_of(&ErrorKind::InvalidClaimFormat(claim.into()));
        let time = |claim| claims.get(claim).and_then(Value::as_f64).ok_or_else(|| improper(claim));
        let early_s =
            if claims.get("nbf").is_none_or(Value::is_null) { 0.0 } else { time("nbf")? - now_s };
        if time("exp")? < now_s - LEEWAY_S {
            return Err(Refusal::unknown(
                "token_expired",
                "the login token has expired; log in again",
            ));
        } else if early_s > LEEWAY_S {
            let refuse = if early_s < SKEW_MAX_S { Refusal::unavailable } else { Refusal::unknown };
            return Err(refuse("token_early", "the login token is not valid yet"));
        }
        let account = match claims.get("sub") {
            Some(Value::String(name)) if (1..=ACCOUNT_LEN_MAX).contains(&name.len()) => {
                name.clone()
            }
            // A larger number, or a fraction, may stand for several accounts.
            Some(Value::Number(number)) if !number.is_f64() => number.to_string(),
            _ => return Err(improper("sub")),
        };
        Ok(Self { account, claims })
    }
}

impl Key {
    /// Some logins keep base64's padding, or its other alphabet.
    fn parse(mut fields: Value) -> Option<Self> {
        for name in ["n", "e", "x", "y"] {
            if let Some(Value::String(text)) = fields.get_mut(name) {
                *text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
            }
        }
        let jwk = serde_json::from_value(fields).ok()?;
        let key =
            DecodingKey::from_jwk(&jwk).ok().filter(|it| it.family() != AlgorithmFamily::Hmac)?;
        Some(Self { jwk, key })
    }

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

/// Also says what is wrong with the set. One with no keys is believed, since the last may have been stolen.
fn parse_keys(bytes: &[u8]) -> Result<(Arc<[Key]>, Option<String>), String> {
    #[derive(Deserialize)]
    struct Set {
        keys: Vec<Value>,
    }
    let set: Set = serde_json::from_str(&files::text(bytes))
        .map_err(|_| "it is no JWK set; give the `jwks_uri` of the login service")?;
    // A set may also have keys for other uses, or of kinds that are unknown here.
    let signs = |it: &Value| {
        ["RSA", "EC", "OKP"].iter().any(|kind| it["kty"] == *kind)
            && (it["use"].is_null() || it["use"] == "sig")
    };
    let (mut keys, mut flaw) = (Vec::new(), None);
    for fields in set.keys.into_iter().filter(signs) {
        let unusable = format!("has a key that cannot be used, whose `kid` is {}", fields["kid"]);
        match Key::parse(fields) {
            Some(key) => keys.push(key),
            None => flaw = Some(unusable),
        }
    }
    let flaw = flaw
        .or(keys.is_empty().then(|| "has no public key that signs, so no ticket is given".into()));
    Ok((keys.into(), flaw))
}

/// Whether a key that the login has only just published could mend it.
fn is_of_a_key(refusal: &Refusal) -> bool {
    matches!(refusal.name, "token_key" | "token_signature")
}

fn refusal_of(error: &ErrorKind) -> Refusal {
    let (name, message) = match error {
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
mod tests;
