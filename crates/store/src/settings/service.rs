//! The `[service]` and `[login]` tables. docs/reference.md is their manual.

use std::num::NonZeroU8;
use std::path::{Component, Path, PathBuf};

use patchswarm_runtime::is_url;
use patchswarm_trust::ORIGINS_MAX;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use toml::Value;

use super::{Settings, address, parsed};
use crate::{Address, AddressError, parse_direct_url};

/// Only those with public keys, so that no server holds a secret that makes tokens.
const ALGORITHMS: [&str; 9] =
    ["RS256", "ES256", "EdDSA", "RS384", "RS512", "PS256", "PS384", "PS512", "ES384"];

/// The `[service]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceSettings {
    /// Where players and seeders reach each server.
    #[serde(deserialize_with = "urls")]
    pub urls: Vec<String>,
    /// The private folder or bucket that holds the bans and each account's machines.
    #[serde(deserialize_with = "address")]
    pub records: Address,
    // Gains a bound on the wait when seeders are too few. Off because the CDN's bytes cost money, and only the studio
    // knows how much it will pay. Set it for a launch. See journal/the-studios-service.md.
    /// Below this speed, in Mbit/s, players turn to the CDN.
    #[serde(default, deserialize_with = "least_mbit")]
    pub least_mbit: Option<f64>,
}

/// The `[login]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoginSettings {
    /// The URL or the file of the login service's public keys, as a JWK set.
    #[serde(deserialize_with = "keys")]
    pub keys: String,
    /// What a token's `iss` must be.
    pub issuer: String,
    /// What its `aud` must include.
    pub audience: String,
    /// Those with which it may be signed.
    #[serde(default = "usual_algorithms", deserialize_with = "algorithms")]
    pub algorithms: Vec<String>,
    /// How many machines of one account may hold a ticket at once.
    #[serde(default = "usual_machines")]
    pub machines: NonZeroU8,
    /// The channels to which every account is admitted.
    #[serde(default = "usual_channels")]
    pub channels: Vec<String>,
    /// The claim in which a token names further channels.
    #[serde(default = "usual_claim")]
    pub channels_claim: String,
}

impl ServiceSettings {
    /// The port in the URL that `init` gives each origin's service.
    const USUAL_PORT: u16 = 7443;

    /// The files, beside the game's keys, of the operator's token and of the one with which seeders join.
    pub const TOKEN_FILES: [&str; 2] = ["operator.token", "join.token"];

    /// One URL for each of these origins' hosts. The error is an origin of which none can be made.
    pub fn usual_urls(origins: &[String]) -> Result<Vec<String>, String> {
        let mut urls = Vec::new();
        for origin in origins {
            let host = origin.rsplit_once(':').map_or(origin.as_str(), |it| it.0);
            let url = Self::parse_url(&format!("https://{host}:{}", Self::USUAL_PORT));
            let url = url.map_err(|_| origin.clone())?;
            urls.extend((!urls.contains(&url)).then_some(url));
        }
        Ok(urls)
    }

    /// Checks the URL of a service, or of a login's keys.
    pub fn parse_url(text: &str) -> Result<String, String> {
        parse_direct_url(text).map_err(|error| match error {
            AddressError::PlainHttp => {
                "tokens travel only by HTTPS, so give an https:// URL".into()
            }
            error => error.to_string(),
        })
    }

    pub(super) fn fields(&self) -> [(&'static str, Option<Value>); 3] {
        [
            ("urls", Some(self.urls.clone().into())),
            ("records", Some(self.records.to_string().into())),
            ("least_mbit", self.least_mbit.map(Into::into)),
        ]
    }
}

impl LoginSettings {
    /// The settings that have no default, and the defaults for the rest.
    pub fn new(keys: String, issuer: String, audience: String) -> Self {
        let (algorithms, machines) = (usual_algorithms(), usual_machines());
        let (channels, channels_claim) = (usual_channels(), usual_claim());
        Self { keys, issuer, audience, algorithms, machines, channels, channels_claim }
    }

    /// Checks [`Self::keys`].
    pub fn parse_keys(text: &str) -> Result<String, String> {
        match is_url(text.trim().as_ref()) {
            true => ServiceSettings::parse_url(text).map(|_| text.trim().into()),
            false => Ok(text.into()),
        }
    }

    pub(super) fn fields(&self) -> [(&'static str, Option<Value>); 7] {
        [
            ("keys", self.keys.clone().into()),
            ("issuer", self.issuer.clone().into()),
            ("audience", self.audience.clone().into()),
            ("algorithms", self.algorithms.clone().into()),
            ("machines", self.machines.get().into()),
            ("channels", self.channels.clone().into()),
            ("channels_claim", self.channels_claim.clone().into()),
        ]
        .map(|(key, value)| (key, Some(value)))
    }
}

impl Settings {
    /// What no one line shows to be wrong.
    pub fn check_service(&self) -> Result<(), &'static str> {
        let Some(service) = &self.service else {
            return self.login.as_ref().map_or(Ok(()), |_| Err("[login] needs [service] too"));
        };
        let is_public = match (service.records.under(self.folder()), self.address()) {
            (Address::Folder(records), Address::Folder(store)) => {
                plain(&records).starts_with(plain(&store))
            }
            (Address::Bucket { bucket, prefix }, Address::Bucket { bucket: of, prefix: top }) => {
                bucket == of && Path::new(&prefix).starts_with(top)
            }
            _ => false,
        };
        match is_public {
            true => Err(
                "the records lie in the store, where everyone can read them; give them a place of their own",
            ),
            false => Ok(()),
        }
    }
}

/// The absolute path, with no `..`. The folder need not exist on this machine.
pub(crate) fn plain(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for part in std::path::absolute(path).unwrap_or_else(|_| path.into()).components() {
        match part {
            Component::ParentDir => _ = plain.pop(),
            part => plain.push(part),
        }
    }
    plain
}

/// A least speed in the unit in which it travels.
pub fn kbit_of(mbit: f64) -> Result<u32, &'static str> {
    let is_sound = mbit == 0.0 || (0.1..=100_000.0).contains(&mbit);
    is_sound
        .then(|| (mbit * 1000.0).round() as u32)
        .ok_or("give a speed from 0.1 to 100000 Mbit/s, or 0 for none")
}

fn usual_algorithms() -> Vec<String> {
    ALGORITHMS[..3].iter().map(|&it| it.into()).collect()
}

/// A PC, a laptop, and one that has been moved or installed again.
fn usual_machines() -> NonZeroU8 {
    NonZeroU8::new(3).expect("it is not zero")
}

fn usual_channels() -> Vec<String> {
    vec!["live".into()]
}

fn usual_claim() -> String {
    "channels".into()
}

fn urls<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    let urls = Vec::<String>::deserialize(input)?;
    if !(1..=ORIGINS_MAX).contains(&urls.len()) {
        return Err(D::Error::custom(format!("give from 1 to {ORIGINS_MAX} URLs")));
    }
    urls.iter().map(|it| ServiceSettings::parse_url(it).map_err(D::Error::custom)).collect()
}

fn least_mbit<'de, D: Deserializer<'de>>(input: D) -> Result<Option<f64>, D::Error> {
    let mbit = f64::deserialize(input)?;
    kbit_of(mbit).map(|_| Some(mbit)).map_err(D::Error::custom)
}

fn keys<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    parsed(input, LoginSettings::parse_keys)
}

fn algorithms<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    let names = Vec::<String>::deserialize(input)?;
    match !names.is_empty() && names.iter().all(|it| ALGORITHMS.contains(&it.as_str())) {
        true => Ok(names),
        false => Err(D::Error::custom(format!("give one or more of {}", ALGORITHMS.join(", ")))),
    }
}
