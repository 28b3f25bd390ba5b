//! The bodies that seeders and operators exchange with the service.

use std::collections::BTreeMap;
use std::net::IpAddr;

use patchswarm_trust::{Digest, PatchId, PeerId, SeederList};
use serde::{Deserialize, Serialize};

use crate::records::Order;

/// `POST /v1/seeders`, which the seeder signs. The first enrols it, and each keeps it on the list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub(crate) peer: PeerId,
    pub(crate) pass: Pass,
    pub(crate) region: String,
    /// Where players call it, unless that is where this request comes from.
    pub(crate) ip: Option<IpAddr>,
    /// `None` until it serves a whole release.
    pub(crate) port: Option<u16>,
    pub(crate) is_leaving: bool,
    pub(crate) bytes_per_s: u64,
    /// Its limit, or else the most that it has sent, in bytes a second.
    pub(crate) capacity: u64,
    pub(crate) has_limit: bool,
    /// Drawn at each start.
    #[serde(default)]
    pub(crate) run: u64,
    /// In all of that run, so that a heartbeat may be heard twice.
    pub(crate) sent_bytes: BTreeMap<PatchId, u64>,
    /// The digest of its list's file.
    pub(crate) list: Option<Digest>,
    /// The web has not given it a list with the bans of the last answer.
    #[serde(default)]
    pub(crate) wants_list: bool,
}

/// What lets a seeder in.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Pass {
    /// The token with which seeders join.
    Token(String),
    /// Its own ticket, so that a fleet outlasts a change of that token.
    Ticket(String),
}

/// The answer to a [`Heartbeat`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Welcome {
    pub(crate) terms: Terms,
    /// The time until its next heartbeat.
    pub(crate) every_ms: u64,
    /// Why it is not listed, though it serves.
    pub(crate) unlisted: Option<String>,
    /// The digest of the latest list's bans.
    pub(crate) bans: Digest,
    /// The [changes](crate::list_changes) from the seeder's list to that one, in hexadecimal digits, if the server has them.
    pub(crate) list_changes: Option<Vec<String>>,
    /// Or else all of it, if the seeder wants it and the server can spare the bytes.
    pub(crate) list: Option<String>,
}

/// What a seeder keeps, so that it can start while no service answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) game: PeerId,
    pub(crate) ticket: String,
    pub(crate) channels: Vec<String>,
    pub(crate) services: Vec<String>,
}

/// The answer to `POST /v1/orders`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Numbered {
    pub(crate) order: Order,
}

/// `POST /v1/ban` and `POST /v1/unban`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OfAccount {
    /// A token's `sub`.
    pub(crate) account: String,
    /// With none, the server takes the next number.
    pub(crate) order: Option<Order>,
}

/// `PUT /v1/delivery`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Delivery {
    /// 0 is none, and `null` goes back to the settings.
    #[serde(deserialize_with = "Option::deserialize")]
    pub(crate) least_mbit: Option<f64>,
    /// See [`OfAccount::order`].
    pub(crate) order: Option<Order>,
}

/// Checks a region's name. Case makes no difference to it.
pub fn parse_region(text: &str) -> Result<String, &'static str> {
    let name = text.trim().to_ascii_lowercase();
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.".contains(&it));
    match is_plain && (1..=SeederList::NAME_LEN_MAX).contains(&name.len()) && name != "all" {
        true => Ok(name),
        false => Err(
            "a region's name has 1 to 32 letters, digits, dots, hyphens and underscores, and is not `all`",
        ),
    }
}
