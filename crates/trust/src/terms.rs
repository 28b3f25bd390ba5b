//! What the publisher decides about a launch.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::web_url::check_printable;
use crate::{Deadline, Game, PeerId, UrlError, WebUrl};

/// A peer may follow a key chain for each origin, so their number is bounded.
pub const ORIGINS_MAX: usize = 16;

/// A player may have a generation in memory for each mirror.
pub const MIRRORS_MAX: usize = 8;

/// The longest DNS name, a colon and a port.
const ADDRESS_LEN_MAX: usize = 253 + 1 + 5;

/// Stamps give times in milliseconds.
const KEY_INTERVAL_MIN: Duration = Duration::from_millis(1);

/// Far beyond any useful interval or skew, and small enough that sums of them cannot overflow.
const DURATION_MAX: Duration = Duration::from_secs(24 * 60 * 60);

/// One of the studio's servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Signs its stamps and tag pages.
    pub key: PeerId,
    /// `HOST:PORT`.
    pub address: String,
}

impl Origin {
    /// Whether it is listed by an IPv6 address. If one origin is, all are, and peers use nothing else.
    pub fn is_ipv6(&self) -> bool {
        self.address.starts_with('[')
    }

    /// Fails unless each has an address that peers can dial, and a key of its own.
    pub(crate) fn check_all(origins: &[Self]) -> Result<(), TermsError> {
        for (index, origin) in origins.iter().enumerate() {
            if origins[..index].iter().any(|earlier| earlier.key == origin.key) {
                return Err(TermsError::SharedKey(origin.key));
            }
            if !is_host_and_port(&origin.address) {
                return Err(TermsError::Address(origin.address.clone()));
            }
        }
        Ok(())
    }
}

/// Whom peers trust, and with what timing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// Up to [`ORIGINS_MAX`] origins, and none only in a release with a `game`. Messages name them by their place in this list.
    pub origins: Vec<Origin>,
    /// Up to [`MIRRORS_MAX`] URLs at which web servers hold the patch: the file, or the folder.
    pub mirrors: Vec<String>,
    /// Signs tickets.
    pub admission: PeerId,
    /// Whether origins may sign tickets too, which lets an expelled peer return under a new key.
    pub open: bool,
    /// The time between an origin's key disclosures.
    pub key_interval: Duration,
    /// How far a peer's clock may be from the origins' before it is refused.
    pub max_skew: Duration,
    /// Paces the studio's servers. A manifest has it among its [additions](crate::Additions).
    #[serde(skip)]
    pub deadline: Option<Deadline>,
    /// The game of a release, as it was when that was signed. It is an addition too.
    #[serde(skip)]
    pub game: Option<Game>,
    /// For a release with a `game`: the keys of the origins that may be added later. Any other
    /// manifest has keys that are derived from the publisher's.
    #[serde(skip)]
    pub spare_origins: Vec<PeerId>,
}

/// Why terms cannot be published or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TermsError {
    /// There are no origins, or too many.
    #[error("a patch cannot have {0} origins; give from 1 to {ORIGINS_MAX}")]
    OriginCount(usize),
    /// A key must tell which origin is speaking.
    #[error("two origins have the key {0}; give each its own")]
    SharedKey(PeerId),
    /// An origin's address is malformed.
    #[error(
        "{0:?} is not an origin's address; write it as HOST:PORT, with an IPv6 address in brackets"
    )]
    Address(String),
    /// A peer speaks to all origins from one socket, which it chooses at its start.
    #[error(
        "no peer could reach {0:?}: either every origin has an IPv6 address from the start, or none \
         ever has"
    )]
    OtherFamily(String),
    /// There are too many mirrors.
    #[error("a patch cannot have {0} mirrors; give at most {MIRRORS_MAX}")]
    MirrorCount(usize),
    /// A mirror's URL is malformed.
    #[error("{0:?} is not a mirror's URL: {1}")]
    Mirror(String, UrlError),
    /// The key interval is out of range.
    #[error("the key interval cannot be {0:?}; choose from 1 ms to 24 hours")]
    KeyInterval(Duration),
    /// The allowed skew is out of range.
    #[error("the allowed skew cannot be {0:?}; choose at most 24 hours")]
    MaxSkew(Duration),
}

impl Terms {
    /// For tests and examples: one origin on this machine, whose key also signs tickets, and times
    /// of one second.
    pub fn example(key: PeerId) -> Self {
        let origins = vec![Origin { key, address: "127.0.0.1:1".into() }];
        let (key_interval, max_skew) = (Duration::from_secs(1), Duration::from_secs(1));
        Self {
            origins,
            mirrors: Vec::new(),
            admission: key,
            open: false,
            key_interval,
            max_skew,
            deadline: None,
            game: None,
            spare_origins: Vec::new(),
        }
    }

    /// Whether every value is in range.
    pub fn check(&self) -> Result<(), TermsError> {
        let least = usize::from(self.game.is_none());
        if !(least..=ORIGINS_MAX).contains(&self.origins.len()) {
            return Err(TermsError::OriginCount(self.origins.len()));
        }
        Origin::check_all(&self.origins)?;
        if self.mirrors.len() > MIRRORS_MAX {
            return Err(TermsError::MirrorCount(self.mirrors.len()));
        }
        self.check_each_mirror(check_printable)?;
        if !(KEY_INTERVAL_MIN..=DURATION_MAX).contains(&self.key_interval) {
            return Err(TermsError::KeyInterval(self.key_interval));
        }
        if self.max_skew > DURATION_MAX {
            return Err(TermsError::MaxSkew(self.max_skew));
        }
        Ok(())
    }

    /// Whether every mirror can work. It is a rule for signing only, so that a launch that was signed
    /// with such a mirror can still be served, amended and withdrawn.
    pub(crate) fn check_mirrors(&self) -> Result<(), TermsError> {
        self.check_each_mirror(|url| WebUrl::parse_mirror(url).map(drop))
    }

    fn check_each_mirror(&self, check: fn(&str) -> Result<(), UrlError>) -> Result<(), TermsError> {
        let mut urls = self.mirrors.iter();
        urls.try_for_each(|url| check(url).map_err(|why| TermsError::Mirror(url.clone(), why)))
    }

    /// Whether a peer that can dial `origin` can dial all of these. It is a rule for signing only:
    /// programs of version 1 signed such lists, and those launches must still be served and withdrawn.
    pub(crate) fn check_family(&self, origin: &Origin) -> Result<(), TermsError> {
        let other = self.origins.iter().find(|it| it.is_ipv6() != origin.is_ipv6());
        other.map_or(Ok(()), |it| Err(TermsError::OtherFamily(it.address.clone())))
    }
}

/// Whether every peer could dial this, and make a relay's URL of it. It is then also safe to print.
fn is_host_and_port(address: &str) -> bool {
    let Some((host, port)) = address.rsplit_once(':') else { return false };
    let is_number = !host.contains('%') && address.parse::<SocketAddr>().is_ok();
    address.len() <= ADDRESS_LEN_MAX
        && (is_number || is_host_name(host))
        && port.bytes().all(|byte| byte.is_ascii_digit())
        && port.parse::<u16>().is_ok()
}

fn is_host_name(host: &str) -> bool {
    let labels = || host.strip_suffix('.').unwrap_or(host).split('.');
    let is_label = |label: &str| {
        !label.is_empty()
            && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
    };
    // In a URL, a name that ends in one is taken for an IPv4 address.
    let is_numeral = |label: &str| match label.to_ascii_lowercase().strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|it| it.is_ascii_hexdigit()),
        None => label.bytes().all(|it| it.is_ascii_digit()),
    };
    labels().all(is_label) && !labels().next_back().is_some_and(is_numeral)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::terms;

    fn check(change: impl FnOnce(&mut Terms)) -> Result<(), TermsError> {
        let mut terms = terms();
        change(&mut terms);
        terms.check()
    }

    #[test]
    fn origins_are_few_and_distinct() {
        assert_eq!(check(|terms| terms.origins.clear()), Err(TermsError::OriginCount(0)));
        let origin = |name| Origin { key: PeerId([name; 32]), address: "host:1".into() };
        assert_eq!(check(|terms| terms.origins = (0..16).map(origin).collect()), Ok(()));
        let crowded = check(|terms| terms.origins = (0..17).map(origin).collect());
        assert_eq!(crowded, Err(TermsError::OriginCount(17)));
        let shared = check(|terms| terms.origins = [1, 2, 1].map(origin).to_vec());
        assert_eq!(shared, Err(TermsError::SharedKey(PeerId([1; 32]))));
    }

    #[test]
    fn addresses_have_a_host_and_a_port() {
        let accepts = |address: &str| {
            check(|terms| terms.origins.iter_mut().for_each(|it| it.address = address.into()))
                .is_ok()
        };
        for good in ["example.com:443", "10.0.0.1:7000", "[::1]:7000", "3f2a.:1", "my_host:1"] {
            assert!(accepts(good), "{good}");
        }
        for bad in ["example.com", ":443", "host:65536", "[::1]", "\x1b[2J:1"] {
            assert!(!accepts(bad), "{bad:?}");
        }
    }

    #[test]
    fn a_mistyped_address_is_refused() {
        let numbers = ["10.0.0.256:7400", "10.0.0:7400", "::1:7400", "[::1%1]:7400", "a.0x1:7400"];
        let names = ["a..b:1", "http://host:1", "user@host:1", "a:1,b:2", "host:+1"];
        for bad in numbers.into_iter().chain(names) {
            let checked = check(|terms| terms.origins[1].address = bad.into());
            assert_eq!(checked, Err(TermsError::Address(bad.into())));
        }
    }

    #[test]
    fn mirrors_are_few_and_on_the_web() {
        let accepts =
            |url: &str, count| check(|terms| terms.mirrors = vec![url.into(); count]).is_ok();
        assert!(
            accepts("https://cdn.example.com/patch?token=1", 8) && accepts("http://[::1]:80", 1)
        );
        assert!(!accepts("http://cdn.example.com/patch", 9));
        for bad in
            ["cdn.example.com/patch", "file:///etc/passwd", "http:///patch", "http://a/\x1b[2J"]
        {
            assert!(!accepts(bad, 1), "{bad:?}");
        }
    }

    #[test]
    fn a_mirror_that_can_never_work_is_not_signed_but_is_still_read() {
        let terms = Terms { mirrors: vec!["http://cdn:99999/a".into()], ..terms() };
        assert_eq!(terms.check(), Ok(()));
        let (layout, key) = (crate::Layout::new(0, 64), crate::Identity::from_bytes(&[1; 32]));
        let refusal = crate::Manifest::publish(&[][..], layout.unwrap(), terms, &key).unwrap_err();
        assert!(refusal.to_string().contains("invalid port"), "{refusal}");
    }

    #[test]
    fn durations_are_bounded() {
        assert!(check(|terms| terms.key_interval = Duration::ZERO).is_err());
        assert!(check(|terms| terms.key_interval = Duration::MAX).is_err());
        assert!(check(|terms| terms.max_skew = Duration::MAX).is_err());
    }
}
