//! What the studio's service tells a monitor, and asks of it.

use std::collections::BTreeMap;

use patchswarm_trust::PatchId;
use serde::Serialize;

/// What the service knows, with what the studio's other servers have shared.
#[derive(Clone, Debug, Default)]
pub struct ServiceStatus {
    /// The enrolled seeders, by region.
    pub fleet: BTreeMap<String, Fleet>,
    /// What the players of each release have reported.
    pub releases: BTreeMap<PatchId, Outcome>,
    /// The speed below which players turn to the mirrors, in kbit/s, or 0.
    pub least_kbit: u32,
    /// How many accounts and seeders are banned.
    pub banned: u64,
    /// How many requests for a ticket this server has answered in each way.
    pub tickets: BTreeMap<&'static str, u64>,
    /// What is wrong, in words.
    pub troubles: BTreeMap<Trouble, String>,
}

/// What can be wrong with the service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    /// It cannot read or write its records.
    Records,
    /// It cannot read the login's public keys.
    LoginKeys,
    /// The ledger is out of reach, or does not agree with the server's keys or settings.
    Ledger,
    /// It cannot publish the list of seeders.
    List,
    /// It cannot load a renewed certificate.
    Certificate,
}

impl Trouble {
    /// Its warning in `/health`.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Records => "records_down",
            Self::LoginKeys => "login_keys_failed",
            Self::Ledger => "service_misfit",
            Self::List => "seeders_unlisted",
            Self::Certificate => "certificate_failed",
        }
    }
}

/// Some seeders. Rates are in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Fleet {
    /// Those that serve, and are on the list.
    pub listed: u64,
    /// Those that still copy a release, or cannot be called.
    pub unlisted: u64,
    /// Those that have lately fallen silent, and were not stopped in good order.
    pub lost: u64,
    /// What the listed ones send.
    pub bytes_per_s: u64,
    /// The sum of the listed ones' limits. For one with no limit, the most that it has sent.
    pub capacity: u64,
    /// How many of the listed ones have no limit.
    #[serde(skip)]
    pub unlimited: u64,
    /// The most that any one of those has sent.
    #[serde(skip)]
    pub most_sent: u64,
}

/// One release's figures.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// Of all players.
    pub all: Waits,
    /// By the region of their nearest seeders.
    pub regions: BTreeMap<String, Waits>,
    /// What the studio has sent.
    pub bill: Bill,
}

/// Some players. The waits are in seconds, and of those that have finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Waits {
    pub started: u64,
    pub finished: u64,
    pub wait_p50_s: Option<f64>,
    pub wait_p90_s: Option<f64>,
    pub wait_p99_s: Option<f64>,
    pub wait_max_s: Option<f64>,
}

/// The bytes that each kind of the studio's sources has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Bill {
    pub origin_bytes: u64,
    pub seeder_bytes: u64,
    pub mirror_bytes: u64,
}

/// What a server's own peers do.
#[derive(Clone, Debug, Default)]
pub struct Load {
    /// Its port, while it serves a whole release.
    pub serves_at: Option<u16>,
    /// What it has sent for each release that it now carries.
    pub sent_bytes: BTreeMap<PatchId, u64>,
}

impl std::iter::Sum for Fleet {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, it| Self {
            listed: sum.listed + it.listed,
            unlisted: sum.unlisted + it.unlisted,
            lost: sum.lost + it.lost,
            bytes_per_s: sum.bytes_per_s.saturating_add(it.bytes_per_s),
            capacity: sum.capacity.saturating_add(it.capacity),
            unlimited: sum.unlimited + it.unlimited,
            most_sent: sum.most_sent.max(it.most_sent),
        })
    }
}

impl Bill {
    /// Adds the `other`.
    pub fn add(&mut self, other: Self) {
        self.origin_bytes = self.origin_bytes.saturating_add(other.origin_bytes);
        self.seeder_bytes = self.seeder_bytes.saturating_add(other.seeder_bytes);
        self.mirror_bytes = self.mirror_bytes.saturating_add(other.mirror_bytes);
    }

    pub(crate) fn total(&self) -> u64 {
        self.origin_bytes.saturating_add(self.seeder_bytes).saturating_add(self.mirror_bytes)
    }
}
