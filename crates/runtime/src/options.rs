//! What a peer is started with.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_protocol::wire::Contact;
use patchswarm_protocol::{ClockPolicy, Role};
use patchswarm_trust::{Identity, Manifest, PeerId, Ticket, WebUrl};

use crate::files::Place;
use crate::{Asker, Error, GameKeeper, Host, Selected, statements};

/// The bits a second that a limit or a pace may be. Below a few packets a second no link survives.
pub const RATES: RangeInclusive<u64> = 32_000..=1_000_000_000_000;

/// How to run a [`Peer`](crate::Peer).
#[derive(Clone, Debug)]
pub struct Options {
    /// The patch.
    pub manifest: Manifest,
    /// Where the manifest came from. If that is a URL, a peer that is cut off from the origins looks
    /// there for a statement, as it does on the mirrors. An update that has begun to change the game
    /// can also finish while that URL is out of reach.
    pub location: Option<PathBuf>,
    /// Where a redirect led from there. A statement is looked for beside both.
    pub found_at: Option<PathBuf>,
    /// Other copies of the manifest, beside which a running server looks too.
    pub also_at: Vec<PathBuf>,
    /// The key that must have signed the manifest. Anyone can sign one, so a launcher sets this.
    pub publisher: Option<PeerId>,
    /// What the peer does, and with which file or folder.
    pub part: Part,
    /// For a player of a patch that is one file: fetch only these generations.
    pub selected: Option<Selected>,
    /// For an owner that has questions of its own. The peer then stays until it is stopped.
    pub asker: Option<Asker>,
    /// The folder for its identity, proofs and progress. One peer at a time may use it.
    pub state: PathBuf,
    /// A folder beneath which no link is followed, if the state folder or a player's output lies there.
    /// Otherwise the way to each is the user's own choice.
    pub root: Option<Place>,
    /// By default any free port or, for an origin, the port in the manifest.
    pub listen: Option<SocketAddr>,
    /// A port to share with the peers of other patches.
    pub host: Option<Host>,
    /// For a server with a state folder for each release: the folder for the proofs that hold for all of a game's.
    pub proofs_in: Option<PathBuf>,
    /// The same for all who have that folder, so that each learns at once of the others' convictions.
    pub shared_proofs: Option<crate::shared_proofs::SharedProofs>,
    /// For an origin: its server has been given a later release of the same game too. Players are told so.
    pub is_replaced: bool,
    /// For a server: what holds the game's ledger for all the process's peers. An origin that is given none trusts its
    /// disk, and so may confirm a release whose withdrawal a restored state folder lacks.
    pub keeper: Option<GameKeeper>,
    /// For a player: save only once an origin has confirmed the patch, and wait for that.
    pub needs_confirmation: bool,
    /// Needed by all but origins, unless the patch is open.
    pub ticket: Option<Ticket>,
    /// For a player that has no ticket that fits: with this, it asks the studio's service for one.
    pub login: Option<crate::login::Login>,
    /// The rates to start with.
    pub limits: Limits,
    // Gains direct links behind strict NATs (waits of 12 to 13 s, not 51). Off because it changes
    // the player's router. Turn it on when the player has agreed. See
    // journal/other-home-networks.md.
    /// Whether to ask the home router to forward a port, by PCP, NAT-PMP or UPnP.
    pub map_port: bool,
    /// Where strangers can call this peer, if that is forwarded to it but is not where its own calls leave from.
    pub public_address: Option<std::net::SocketAddrV4>,
    /// How to spare the household to start with.
    pub manners: Manners,
    /// For an origin or a seeder: the bits a second that one peer may send through its relay.
    pub relay_limit: u64,
    /// Peers to try besides the origins.
    pub contacts: Vec<Contact>,
    /// Web mirrors to try besides those that the publisher names.
    pub mirrors: Vec<String>,
    /// The pace. The studio's servers send only what other players fall short of it.
    pub goal: crate::Goal,
    /// Where to append every event of the protocol, for the lab's checker.
    pub record: Option<PathBuf>,
    /// For tests: a file of two little-endian `i64`s, the microseconds to add to the wall clock
    /// and to the monotonic clock. It may be overwritten in place at any time.
    pub clock_shift: Option<PathBuf>,
    // Gains an update on a computer whose clock is past a channel's expiry. Off because a stolen origin's
    // key could then revive an expired release. Turn it on for a player who cannot set the clock. See
    // journal/clocks-by-true-time.md.
    /// Whether expiry goes by the origins' time alone, in place of the later of that and the system's.
    pub correct_clock: bool,
    // Gains a peer that never acts on any time but its system's. Off because many home computers would then
    // wait for ever. Turn it on to test refusals. See journal/clocks-by-true-time.md.
    /// Whether a player or seeder that is refused for its clock waits until the system's clock is right. By
    /// default it takes the origins' time for the protocol. This overrides [`Self::correct_clock`].
    pub strict_clock: bool,
    /// For an origin: the time servers that its stamps quote, as `nts://HOST[:PORT]` or `ntp://HOST[:PORT]`.
    /// With none, the machine's own clock is its time server.
    pub time_servers: Vec<String>,
    // Gains a clean stop with no handler of the caller's; not measured. Off because a library must
    // not take over its host's signals. Turn it on in a program that is nothing but this peer. See
    // journal/embedding.md.
    /// Whether Ctrl-C and SIGTERM stop the peer. This takes them over for the whole process, which
    /// is taken to exit with the peer: a slow sync may still hold its locks when it ends.
    pub stop_on_signals: bool,
    // Gains a count of the swarm: within 4.2% (root mean square) of 1,000 simulated peers, for 75
    // bytes a second at the median player. Off because that is wasted unless somebody reads it.
    // Turn it on for an origin with a dashboard, as the command does. See
    // journal/what-the-dashboard-can-know.md.
    /// Whether an origin counts the swarm, and sends [`Report::Census`](crate::Report::Census).
    pub surveys: bool,
}

/// A peer's part in the launch.
#[derive(Clone, Debug)]
pub enum Part {
    /// Serves the patch, and issues tags, stamps and keys.
    Origin {
        /// One of the keys that the manifest lists.
        key: Box<Identity>,
        /// The patch on disk.
        path: PathBuf,
        /// Whether to overwrite a file that does not match, other than by rot.
        repair: bool,
    },
    /// Serves the patch.
    Seeder {
        /// The patch on disk.
        path: PathBuf,
        /// Whether to overwrite a file that does not match, other than by rot.
        repair: bool,
    },
    /// Downloads the patch.
    Player {
        /// Appears only once it is verified and synced. Until then it is `OUTPUT.partial`.
        output: PathBuf,
        /// How long to go on serving after that.
        linger: Duration,
        /// Whether to overwrite an output that is there and does not match, other than by rot.
        repair: bool,
    },
}

/// Bits a second within [`RATES`], packet headers included. `None` takes what the link gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// For everything sent.
    pub up: Option<u64>,
    /// For everything received.
    pub down: Option<u64>,
}

/// How a player spares its household's line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Manners {
    // Gains a quiet line (0.3 ms more ping, not 27 to 54). Off because it about halves both rates.
    // Turn it on while somebody plays online. See journal/playing-mode.md.
    /// Whether someone is playing. The peer then leaves about half of the line idle each way, so
    /// that the game's packets meet no queue.
    pub playing: bool,
    /// The bytes that the peer may send for this patch, in all its runs. After that it serves no
    /// more blocks, and does not linger. Its own download goes on.
    pub upload_budget: Option<u64>,
}

impl Options {
    /// The default [`relay_limit`](Self::relay_limit). It is low because every relayed byte takes
    /// the place of one that the origin could have uploaded itself.
    pub const RELAY_LIMIT: u64 = 2_000_000;

    /// The options that have no default, and the defaults for the rest.
    pub fn new(manifest: Manifest, part: Part, state: PathBuf) -> Self {
        Self {
            found_at: manifest.found_at().map(Into::into),
            manifest,
            location: None,
            also_at: Vec::new(),
            publisher: None,
            part,
            selected: None,
            asker: None,
            state,
            root: None,
            listen: None,
            host: None,
            proofs_in: None,
            shared_proofs: None,
            is_replaced: false,
            keeper: None,
            needs_confirmation: false,
            ticket: None,
            login: None,
            limits: Limits::default(),
            map_port: false,
            public_address: None,
            manners: Manners::default(),
            relay_limit: Self::RELAY_LIMIT,
            contacts: Vec::new(),
            mirrors: Vec::new(),
            goal: crate::Goal::default(),
            record: None,
            clock_shift: None,
            correct_clock: false,
            strict_clock: false,
            time_servers: Vec::new(),
            stop_on_signals: false,
            surveys: false,
        }
    }

    /// Refuses values that no peer takes. Every start does this first.
    pub fn check(&self) -> Result<(), Error> {
        let Limits { up, down } = self.limits;
        check_rates(&[up, down, self.goal.least_rate, Some(self.relay_limit)])?;
        crate::check_time_servers(&self.time_servers)?;
        self.mirrors.iter().try_for_each(|url| check_mirror(url))
    }

    /// What the peer does about a wrong clock, and by which time it judges an expiry.
    pub fn clock_policy(&self) -> ClockPolicy {
        match (self.strict_clock, self.correct_clock) {
            (true, _) => ClockPolicy::Strict,
            (false, false) => ClockPolicy::Correct,
            (false, true) => ClockPolicy::TrustOrigins,
        }
    }

    /// Only an origin asks any.
    pub(crate) fn own_time_servers(&self) -> &[String] {
        if self.part.role() == Role::Origin { &self.time_servers } else { &[] }
    }

    /// Whether it is a player whose save is the result, as in `get`. An owner with questions of its own judges
    /// the channel itself, and knows better whether the player has failed.
    pub(crate) fn is_a_lone_player(&self) -> bool {
        matches!(self.part, Part::Player { .. }) && self.asker.is_none()
    }

    /// Whether the node runs in the packet loop. A source's has a thread of its own, so that neither a crowd nor
    /// another patch holds up a stamp. But that costs a slow seeder twice the processor time. A lasting host's releases
    /// are of one game, and so share a node anyway.
    pub(crate) fn runs_in_the_loop(&self) -> bool {
        const FAST_SEEDER: u64 = 1_000_000_000;
        self.host.as_ref().is_none_or(Host::is_lasting)
            && match self.part {
                Part::Player { .. } => true,
                Part::Seeder { .. } => self.limits.up.is_some_and(|limit| limit < FAST_SEEDER),
                Part::Origin { .. } => false,
            }
    }

    /// [`Self::proofs_in`], if that holds for this release.
    pub fn folder_of_proofs(&self) -> Option<&Path> {
        self.proofs_in.as_deref().filter(|_| self.manifest.has_game_swarm())
    }

    /// Where statements may lie, besides on the publisher's mirrors.
    pub(crate) fn places(&self) -> Vec<patchswarm_protocol::statements::Place> {
        let via = self.manifest.followed();
        let given = via.map_or(self.location.as_slice(), |via| &via.manifest_at);
        let manifests = given.iter().chain(&self.found_at).chain(&self.also_at);
        // What an origin has kept may be the only sign of a withdrawal, even if it is damaged.
        let kept = (self.part.role() == Role::Origin)
            .then(|| self.state.join(self.manifest.id().to_string()));
        let mut places = statements::places(manifests.chain(&kept), &self.mirrors);
        places.extend(via.map(|via| patchswarm_protocol::statements::Place::Channel {
            location: via.location.clone(),
            is_on_the_web: crate::is_url(&via.location),
        }));
        places
    }

    /// How the state folder or the output is reached.
    pub fn place(&self, path: &Path) -> Place {
        self.root.as_ref().map_or_else(|| path.into(), |root| root.find(path))
    }
}

impl Part {
    /// How long the peer stays once it has the patch.
    pub(crate) fn linger(&self) -> Duration {
        match self {
            Self::Player { linger, .. } => *linger,
            Self::Origin { .. } | Self::Seeder { .. } => Duration::MAX,
        }
    }

    /// What the protocol calls it.
    pub fn role(&self) -> Role {
        match self {
            Self::Origin { .. } => Role::Origin,
            Self::Seeder { .. } => Role::Seeder,
            Self::Player { .. } => Role::Player,
        }
    }
}

/// The one rule for rates, by whichever interface they come.
pub fn check_rates(rates: &[Option<u64>]) -> Result<(), Error> {
    match rates.iter().flatten().find(|rate| !RATES.contains(rate)) {
        Some(&given) => Err(Error::BadRate { given, min: *RATES.start(), max: *RATES.end() }),
        None => Ok(()),
    }
}

/// A rate that a person has given in Mbit/s, or else what to give.
pub fn bits_per_second(mbit: f64) -> Result<u64, String> {
    let rate = (mbit * 1e6).round() as u64;
    check_rates(&[Some(rate)]).map(|()| rate).map_err(|_| {
        let [min, max] = [RATES.start(), RATES.end()].map(|&it| it as f64 / 1e6);
        format!("give a rate from {min} to {max}, or leave the option out for no limit")
    })
}

/// Refuses a URL that no mirror can have.
pub fn check_mirror(url: &str) -> Result<(), Error> {
    let refusal = |reason| Error::BadMirror { url: crate::without_password(url), reason };
    WebUrl::parse_mirror(url).map(drop).map_err(refusal)
}
