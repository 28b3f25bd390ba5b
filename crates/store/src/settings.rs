//! `patchswarm.toml`.

pub(crate) mod service;

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_runtime::files;
use patchswarm_trust::{PeerId, WebUrl};
use serde::{Deserialize, Deserializer};

pub use self::service::{LoginSettings, ServiceSettings, kbit_of};
use crate::{Address, Error, parse_direct_url, parse_public_url};

/// Far more than settings need. A longer file is some other file.
const TEXT_LEN_MAX: usize = 1 << 20;

/// A game's settings. They hold no secret, and belong in the game's repository.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The game's pin. A store that holds another game's ledger is refused.
    #[serde(deserialize_with = "pin")]
    pub game: PeerId,
    /// The game's name.
    pub product: String,
    /// As written; see [`Self::address`].
    #[serde(deserialize_with = "address")]
    pub store: Address,
    /// Where the web serves the store's files, perhaps through a CDN.
    #[serde(deserialize_with = "public_url")]
    pub url: String,
    /// Where the web serves them with no cache.
    #[serde(default, deserialize_with = "direct_url")]
    pub direct: Option<String>,
    // Gains a launch with no account service. Off because identities are then free, so expulsion keeps
    // nobody out. Turn it on for a trial. See journal/what-a-free-key-buys.md.
    /// Whether origins hand out tickets to anyone.
    #[serde(default)]
    pub open: bool,
    // Gains a launch that outlasts the login and the ticket service. Off because the studio's own launcher then installs
    // the game for anyone, at the CDN's price. Turn it on unless the download is what players pay for. See
    // journal/one-way-in.md.
    /// Whether an update that has no ticket may use the CDN.
    #[serde(default)]
    pub cdn_without_ticket: bool,
    /// Patterns that every push leaves out.
    #[serde(default)]
    pub exclude: Vec<String>,
    /// How long a channel holds after each change or renewal. With none, channels never expire.
    #[serde(default, deserialize_with = "validity")]
    pub valid: Option<Duration>,
    /// The time servers against which origins check their clocks, each as `nts://HOST` or `ntp://HOST`.
    #[serde(default, deserialize_with = "time_servers")]
    pub time_servers: Vec<String>,
    /// How to reach a bucket.
    #[serde(default)]
    pub s3: S3Settings,
    /// With this, `serve` also runs the studio's service.
    pub service: Option<ServiceSettings>,
    /// With this, that service gives tickets for login tokens.
    pub login: Option<LoginSettings>,
    /// The file that these settings are in.
    #[serde(skip)]
    pub path: PathBuf,
}

/// The `[s3]` table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct S3Settings {
    /// The server's URL, unless it is Amazon's.
    #[serde(deserialize_with = "endpoint")]
    pub endpoint: Option<String>,
    /// The bucket's region. By default it is `us-east-1`.
    pub region: Option<String>,
    /// The profile in the AWS files.
    pub profile: Option<String>,
    // Gains a runner with no stored secret. Off because elsewhere the request goes to whatever answers at
    // that address, or hangs. Turn it on in a cloud machine with a role. See journal/the-store.md.
    /// Whether to ask the cloud's metadata address if there are no other credentials.
    pub instance_credentials: bool,
}

impl Settings {
    /// The file that commands read unless they are given `--config`.
    pub const FILE: &str = "patchswarm.toml";

    /// Reads and checks a file of settings.
    pub fn read(path: &Path) -> Result<Self, Error> {
        if !files::exists(path)? {
            return Err(Error::NoSettings(path.into()));
        }
        Self::parse(&files::read_small(path)?, path)
    }

    /// Checks the content of the file at `path`.
    pub fn parse(bytes: &[u8], path: &Path) -> Result<Self, Error> {
        let mistake = |reason: String| Error::Settings { path: path.into(), reason };
        if bytes.len() > TEXT_LEN_MAX {
            return Err(mistake("it is longer than 1 MiB".into()));
        }
        let text = files::text(bytes);
        let settings: Self = toml::from_str(&text).map_err(|error| {
            // The library would quote the line, and `--config` may name a secret key by mistake.
            let before = error.span().filter(|it| it.end > 0).and_then(|it| text.get(..it.start));
            let line = before.map(|it| format!("on line {}, ", it.matches('\n').count() + 1));
            mistake(format!("{}{}", line.unwrap_or_default(), error.message().trim_end()))
        })?;
        let settings = Self { path: path.into(), ..settings };
        settings.check_service().map_err(|it| mistake(it.into())).map(|()| settings)
    }

    /// The store, with a relative folder counted from the settings' own.
    pub fn address(&self) -> Address {
        self.store.under(self.folder())
    }

    /// The folder from which the settings' relative paths count.
    pub fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new(""))
    }

    /// The text that `init` writes, which [`Self::parse`] reads back.
    pub fn to_text(&self) -> String {
        let mut text = String::from("# The settings of a patchswarm game. They hold no secret.\n");
        let mut set = |key: &str, value: Option<toml::Value>| {
            text.extend(value.map(|value| format!("{key} = {value}\n")));
        };
        set("game", Some(self.game.to_string().into()));
        set("product", Some(self.product.clone().into()));
        set("store", Some(self.store.to_string().into()));
        set("url", Some(self.url.clone().into()));
        set("direct", self.direct.clone().map(Into::into));
        set("open", Some(self.open.into()));
        set("cdn_without_ticket", Some(self.cdn_without_ticket.into()));
        set("exclude", Some(self.exclude.clone().into()));
        set("valid", self.valid.map(|it| humantime::format_duration(it).to_string().into()));
        set("time_servers", Some(self.time_servers.clone().into()));
        let S3Settings { endpoint, region, profile, instance_credentials } = self.s3.clone();
        let s3 = [
            ("endpoint", endpoint.map(toml::Value::from)),
            ("region", region.map(Into::into)),
            ("profile", profile.map(Into::into)),
            ("instance_credentials", instance_credentials.then_some(true.into())),
        ];
        let service = self.service.iter().flat_map(ServiceSettings::fields);
        let login = self.login.iter().flat_map(LoginSettings::fields);
        text + &table("s3", s3) + &table("service", service) + &table("login", login)
    }
}

/// Nothing, if no field has a value.
fn table(
    name: &str,
    fields: impl IntoIterator<Item = (&'static str, Option<toml::Value>)>,
) -> String {
    let lines = fields.into_iter().filter_map(|(key, value)| Some(format!("{key} = {}\n", value?)));
    match String::from_iter(lines) {
        lines if lines.is_empty() => lines,
        lines => format!("\n[{name}]\n{lines}"),
    }
}

/// Reads a string, and converts it with `parse`.
fn parsed<'de, D: Deserializer<'de>, T, E: std::fmt::Display>(
    input: D,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T, D::Error> {
    parse(&String::deserialize(input)?).map_err(serde::de::Error::custom)
}

fn pin<'de, D: Deserializer<'de>>(input: D) -> Result<PeerId, D::Error> {
    parsed(input, |text| text.parse().map_err(|_| "`game` is the 64 digits that `init` printed"))
}

fn address<'de, D: Deserializer<'de>>(input: D) -> Result<Address, D::Error> {
    parsed(input, str::parse)
}

fn public_url<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    parsed(input, parse_public_url)
}

fn direct_url<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    parsed(input, parse_direct_url).map(Some)
}

fn endpoint<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    parsed(input, |text| WebUrl::parse_mirror(text).map(|_| Some(text.into())))
}

fn validity<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    parsed(input, parse_validity).map(Some)
}

fn time_servers<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<String>, D::Error> {
    let names = Vec::deserialize(input)?;
    patchswarm_runtime::check_time_servers(&names).map(|()| names).map_err(serde::de::Error::custom)
}

/// Reads how long a channel holds. An expiry bounds a withdrawal only if it comes.
pub fn parse_validity(text: &str) -> Result<Duration, &'static str> {
    let allowed = Duration::from_secs(1)..=Duration::from_secs(366 * 86_400);
    let time = humantime::parse_duration(text).ok().filter(|it| allowed.contains(it));
    time.ok_or("give a time from 1s to 366d, such as 7d")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> String {
        let game = patchswarm_trust::Identity::from_bytes(&[1; 32]).id();
        format!(
            "game = \"{game}\"\nproduct = \"sky\"\nstore = \"www\"\nurl = \"https://cdn.test/sky\"\n"
        )
    }

    fn parse(text: impl AsRef<[u8]>) -> Result<Settings, Error> {
        Settings::parse(text.as_ref(), Path::new("game/patchswarm.toml"))
    }

    #[test]
    fn what_is_written_reads_back() {
        let mut settings = parse(sample()).unwrap();
        assert_eq!(parse(settings.to_text()).unwrap(), settings);
        assert_eq!(settings.address(), Address::Folder("game/www".into()));
        settings.product = "a \"b\"\nopen = true".into();
        settings.store = Address::Folder(r"C:\new\www".into());
        settings.direct = Some("https://bucket.test/sky".into());
        settings.valid = Some(Duration::from_secs(40 * 86_400));
        settings.exclude = vec!["*.pdb".into()];
        settings.time_servers = vec!["ntp://time.test".into()];
        settings.s3.endpoint = Some("http://127.0.0.1:9000".into());
        settings.s3.instance_credentials = true;
        assert_eq!(parse(settings.to_text()).unwrap(), settings);
        let (urls, records) =
            (vec!["https://eu.test:7443/".into()], "s3://private/sky".parse().unwrap());
        settings.service = Some(ServiceSettings { urls, records, least_mbit: Some(2.5) });
        settings.login = Some(LoginSettings::new("keys.json".into(), "id".into(), "sky".into()));
        assert_eq!(parse(settings.to_text()).unwrap(), settings);
    }

    #[test]
    fn a_file_as_windows_saves_it_reads_the_same() {
        let windows = format!("\u{feff}\r\n{}\r\n", sample().replace('\n', "\r\n"));
        let utf_16 = Vec::from_iter(windows.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [windows.into_bytes(), utf_16] {
            assert_eq!(parse(bytes).unwrap(), parse(sample()).unwrap());
        }
    }

    #[test]
    fn a_mistyped_setting_is_named_with_its_line() {
        for (added, expected) in [
            ("exlude = []", "on line 5, unknown field `exlude`"),
            ("open = \"yes\"", "on line 5, invalid type"),
            ("valid = \"7\"", "on line 5, give a time"),
            ("direct = \"http://cdn.test\"", "on line 5, a direct URL"),
            ("product = \"other\"", "on line 5, duplicate key"),
            ("[service]\nurls = [\"http://eu.test\"]", "on line 6, tokens travel only by HTTPS"),
            ("[service]\nleast_mbit = -1", "on line 6, give a speed"),
            ("[service]\nurls = [\"https://a\"]\nrecords = \"./www/r\"", "lie in the store"),
            ("[login]\nalgorithms = [\"HS256\"]", "on line 6, give one or more of"),
            ("[login]\nkeys = \"http://id.test/keys\"", "on line 6, tokens travel only by HTTPS"),
            ("[login]\nkeys = \"k\"\nissuer = \"i\"\naudience = \"a\"", "needs [service]"),
            ("[s3]\nendpiont = \"\"", "on line 6, unknown field `endpiont`"),
            ("[s3]\nendpoint = \"localhost:9000\"", "on line 6, write it as http://"),
        ] {
            let said = parse(sample() + added).unwrap_err().to_string();
            assert!(said.contains(expected), "{added}: {said}");
        }
        assert!(parse("").unwrap_err().to_string().contains("missing field `game`"));
    }

    #[test]
    fn a_key_given_as_the_settings_is_not_printed() {
        let key = patchswarm_trust::Identity::from_bytes(&[0xab; 32]).to_text();
        assert!(!parse(key).unwrap_err().to_string().contains("abab"));
    }
}
