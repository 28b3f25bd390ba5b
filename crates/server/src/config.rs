//! What a server is started with, and what it tells its owner.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use patchswarm_monitor::{Endpoint, Monitor};
use patchswarm_protocol::Role;
use patchswarm_runtime::{Limits, Loaded, Options, Part, Report, Trust};
use patchswarm_trust::PatchId;

use crate::{Channels, NamedGame};

/// Gives the options for one release's peer, from where its manifest came, that manifest, the peer's part and its
/// state folder. It is called at each start of a peer, so it may read a ticket's file afresh.
pub type MakeOptions<'a> =
    dyn Fn(&Path, Loaded, Part, PathBuf) -> Result<Options, patchswarm_runtime::Error> + Sync + 'a;

/// How to run a server.
pub struct Config<'a> {
    /// What it serves.
    pub releases: Releases,
    /// With none, it is a seeder.
    pub origin: Option<OriginConfig>,
    /// On whose word manifests and channels are believed.
    pub trust: Trust,
    /// By default `STORE/state`, or else `KEY.state` for an origin and `PATH.seed-state` for a seeder.
    pub state: Option<PathBuf>,
    /// Where it serves its health, its metrics and an origin's dashboard.
    pub http: Endpoint,
    /// Gathers what those show. It must be for the server's [role](Self::role).
    pub monitor: Monitor,
    /// All that is the same for a player's peer, such as limits.
    pub options: &'a MakeOptions<'a>,
}

/// What a server carries.
#[derive(Clone, Debug)]
pub enum Releases {
    /// These releases, from files that the operator has put there.
    Given(Given),
    /// Whatever these channels list.
    Followed {
        /// Their paths or URLs.
        channels: Channels,
        /// The folder into which releases are fetched, and from which old ones are deleted.
        store: PathBuf,
    },
    /// Whatever any channel of this game lists.
    Named {
        /// The game.
        game: NamedGame,
        /// As for channels that are followed.
        store: PathBuf,
    },
}

/// See [`Releases::Given`].
#[derive(Clone, Debug)]
pub struct Given {
    /// The path or URL of the first release's manifest, or of a channel on which it is live.
    pub manifest: PathBuf,
    /// The patch: a file, a folder, or the release's public folder.
    pub path: PathBuf,
    /// The public folders of further releases.
    pub also: Vec<PathBuf>,
    /// Files with a seeder's tickets for those.
    pub also_tickets: Vec<PathBuf>,
    /// Whether to overwrite from the swarm what is missing or does not match.
    pub repair: bool,
}

/// What only an origin has.
#[derive(Clone, Debug)]
pub struct OriginConfig {
    /// The file of its key.
    pub key: PathBuf,
    // Gains an origin that confirms after a reboot with no source and no person. Off because a disk that is restored
    // from a backup then confirms a release that was withdrawn since. Turn it on if this disk is never restored. See
    // journal/an-origin-after-a-start.md.
    /// Whether it is sure from the start.
    pub trusts_disk: bool,
    /// A game's `patchswarm.toml`, through which it reads the ledger in the store itself.
    pub settings: Option<PathBuf>,
    /// The same, for a store that this machine may be unable to read. A read there stands in for `vouch`.
    pub attested_by: Option<PathBuf>,
    /// Where it listens while it has no release to serve. By default, on the port that the game's ledger gives it.
    pub listen: Option<SocketAddr>,
    /// Its limits meanwhile.
    pub limits: Limits,
    /// See [`Options::relay_limit`].
    pub relay_limit: u64,
    /// See [`Options::time_servers`]. With none, those in the game's settings count.
    pub time_servers: Vec<String>,
}

/// Something that has happened. A `patch` is absent if the server only ever has one.
#[derive(Debug)]
pub enum Event<'a> {
    /// From the loading of a manifest, before there is a peer.
    Loading(&'a Report),
    /// From a release's peer.
    Report {
        /// The release.
        patch: Option<PatchId>,
        /// What its peer says.
        report: &'a Report,
    },
    /// Health and metrics are served.
    Http {
        /// The release that is shown there by default.
        patch: Option<PatchId>,
        /// Where.
        address: SocketAddr,
    },
    /// A release has failed, and the others go on.
    Ended {
        /// The release.
        patch: PatchId,
        /// Why.
        message: &'a str,
    },
    /// No channel lists this release any more, and it has been deleted.
    Dropped(PatchId),
    /// A channel cannot be read or accepted. The server goes on with what it has.
    ChannelFailed {
        /// Its path or URL, with no password.
        channel: &'a str,
        /// Why.
        message: &'a str,
    },
}

impl OriginConfig {
    /// With the time servers that are in force, checked.
    pub(crate) fn completed(mut self) -> Result<Self, crate::Error> {
        if let Some(path) = self.settings.as_ref().filter(|_| self.time_servers.is_empty()) {
            self.time_servers = patchswarm_store::Settings::read(path)?.time_servers;
        }
        patchswarm_runtime::check_time_servers(&self.time_servers)?;
        Ok(self)
    }
}

impl Config<'_> {
    /// What the protocol calls this server.
    pub fn role(&self) -> Role {
        if self.origin.is_some() { Role::Origin } else { Role::Seeder }
    }
}
