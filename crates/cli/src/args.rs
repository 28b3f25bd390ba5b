//! The options of the commands that run a peer. The comments on these items are the help text.

use std::net::{SocketAddr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::Args;
use patchswarm_protocol::wire::{Address, Contact};
use patchswarm_runtime::service::Login;
use patchswarm_runtime::{
    Controls, Error, Goal, Limits, Loaded, Manners, Options, Part, Report, Trust, bits_per_second,
    cancel_download, files, load_manifest_unless_stopped,
};
use patchswarm_server::{Given, OriginConfig, Releases};
use patchswarm_trust::PeerId;

use crate::http::HttpArgs;
use crate::log::LogArgs;
use crate::outlet::EVENTS;

#[derive(Debug, Args)]
pub(crate) struct OriginArgs {
    #[command(flatten)]
    pub(crate) source: SeedArgs,
    /// The origin-N.key that `release` or `publish` wrote for this origin
    #[arg(long, value_name = "FILE")]
    pub(crate) key: PathBuf,
    /// A game's patchswarm.toml, to read its ledger in the store itself with that store's credentials
    /// [default: the URLs that the ledger names, or the channels that are followed]
    #[arg(long, value_name = "FILE")]
    pub(crate) config: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) own: OriginOnlyArgs,
}

/// What `origin` and `serve` both take.
#[derive(Debug, Args)]
pub(crate) struct OriginOnlyArgs {
    /// The most that one peer may send through this origin's relay, in Mbit/s [default: 2]
    #[arg(long, value_name = "N", value_parser = parse_mbit)]
    relay_mbit: Option<u64>,
    // Off by default: see `OriginConfig::trusts_disk`.
    /// Confirm updates after a reboot with no source and no `vouch`; never restore this disk from a backup then
    #[arg(long)]
    trust_disk: bool,
    /// A time server by which this origin judges players' clocks, as nts://HOST[:PORT] or ntp://HOST[:PORT]; best given three
    /// times [default: those in --config, or this machine's clock]
    #[arg(long = "time-server", value_name = "URL")]
    time_servers: Vec<String>,
}

#[derive(Debug, Args)]
pub(crate) struct SeedArgs {
    #[command(flatten)]
    pub(crate) peer: PeerArgs,
    /// The patch's manifest, or a channel: a file or, with --publisher, a URL
    #[arg(required_unless_present_any = ["follow", "store"])]
    manifest: Option<PathBuf>,
    /// The patch: a file, a folder, or a release's public folder
    #[arg(required_unless_present_any = ["follow", "store"])]
    path: Option<PathBuf>,
    /// In place of MANIFEST and PATH: fetch and serve whatever this channel lists; may be repeated
    #[arg(long, value_name = "CHANNEL", num_args = 1..)]
    pub(crate) follow: Vec<PathBuf>,
    /// The folder for the releases of --follow, from which old ones are deleted
    #[arg(long, value_name = "DIR", conflicts_with_all = ["manifest", "also", "also_ticket"])]
    pub(crate) store: Option<PathBuf>,
    /// The public folder of another release to serve, on the same port and within the same limits;
    /// may be repeated
    #[arg(long, value_name = "DIR")]
    also: Vec<PathBuf>,
    /// A seeder's ticket for one of those releases; may be repeated
    #[arg(long, value_name = "FILE")]
    also_ticket: Vec<PathBuf>,
    // Gains a server that fetches its own copy from the swarm; nothing was measured. Off because a
    // mistyped PATH would be overwritten, and rot is mended without it. Turn it on to fill a new
    // server, or when PATH is known to hold nothing worth keeping. See journal/whose-file-is-it.md.
    /// If PATH is missing or does not match, overwrite it from the swarm
    #[arg(long)]
    repair: bool,
}

/// The options of `patchswarm get`.
#[derive(Debug, Args)]
pub struct GetArgs {
    /// The patch's manifest: a file or, with --publisher, a URL
    manifest: PathBuf,
    #[command(flatten)]
    pub(crate) peer: PeerArgs,
    /// Where the patch will appear; until then it is PATH.partial
    #[arg(long, value_name = "PATH")]
    output: PathBuf,
    // Gains one more uplink for the swarm from each player that stays; that gain was not measured
    // by itself. Off because the command would not end when the patch is saved. Set it in a
    // launcher that keeps running anyway. See journal/where-the-wait-goes.md.
    /// How long to go on serving others once the patch is saved
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    linger: Duration,
    // Gains a right patch in the place of an edited or other one; nothing was measured. Off because
    // it destroys a player's edits, and rot is mended without it. Turn it on when the player has
    // asked for a repair. See journal/whose-file-is-it.md.
    /// If PATH exists and does not match, overwrite what the manifest lists, edits included
    #[arg(long)]
    repair: bool,
    // Gains a save that is known not to be withdrawn or replaced. Off because a path to honest peers must be
    // enough to finish. Turn it on where the output is put to use at once. See journal/ledgers-in-the-swarm.md.
    /// Save only once an origin has confirmed that the patch is not withdrawn, and wait for that
    #[arg(long)]
    confirmed: bool,
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct TrustArgs {
    /// Refuse what is not signed by this game's id or key, which `release` or `publish` printed
    #[arg(long, value_name = "KEY")]
    pub(crate) publisher: Option<PeerId>,
    // Spares a pin. Off because whoever controls the site, or the way to an http:// one, then chooses the game.
    // Turn it on for a site of your own that has no lasting key. See journal/an-install-follows-the-ledger.md.
    /// With no --publisher, take whatever a URL gives
    #[arg(long)]
    trust_source: bool,
}

impl From<TrustArgs> for Trust {
    fn from(args: TrustArgs) -> Self {
        Self::new(args.publisher, args.trust_source)
    }
}

#[derive(Clone, Debug, Args)]
pub(crate) struct PeerArgs {
    #[command(flatten)]
    pub(crate) trust: TrustArgs,
    /// The folder for this peer's identity, proofs and progress [default: OUTPUT.state for get,
    /// DIR/.patchswarm/state for update, PATH.seed-state for seed, KEY.state for origin, and
    /// STORE/state with --follow; serve needs it, and keeps its releases there too]
    #[arg(long, value_name = "DIR")]
    pub(crate) state: Option<PathBuf>,
    /// The address to listen on [default: any free port, or an origin's port in the manifest]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// A file with this peer's ticket; origins and open patches need none
    #[arg(long, value_name = "FILE")]
    pub(crate) ticket: Option<PathBuf>,
    /// A file with the player's login token, for which the game's service gives a ticket; it is read only if one is needed
    #[arg(long, value_name = "FILE")]
    login_file: Option<PathBuf>,
    /// The most to send, in Mbit/s
    #[arg(long, value_name = "N", value_parser = parse_mbit)]
    up_mbit: Option<u64>,
    /// The most to receive, in Mbit/s
    #[arg(long, value_name = "N", value_parser = parse_mbit)]
    down_mbit: Option<u64>,
    /// Where this peer can be called, if that is forwarded to it: for a seeder behind a balancer, or in a cluster
    #[arg(long, value_name = "IP:PORT", value_parser = parse_public_address)]
    pub(crate) public_address: Option<SocketAddrV4>,
    // Gains direct links behind strict NATs: five players behind symmetric ones waited 12 to 13 s,
    // not 51 (single runs). Off because it changes a setting of the player's router. Turn it on
    // when the player has agreed to that. See journal/other-home-networks.md.
    /// Ask the home router to forward a port, by PCP, NAT-PMP or UPnP, so that more peers can link
    #[arg(long)]
    map_port: bool,
    // Gains a quiet line: the download added 0.3 ms to the median ping, not 27 to 54 (one run of
    // each of three lines). Off because it about halves both rates. Turn it on while somebody plays
    // online. See journal/playing-mode.md.
    /// Use about half of the connection's speed each way, so that a game's ping does not suffer
    #[arg(long)]
    playing: bool,
    /// Stop serving others after sending this much for the patch, such as 5GB, restarts included
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| parse_size::parse_size(text))]
    upload_budget: Option<u64>,
    /// A peer to try besides the origins; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse_contact)]
    contacts: Vec<Contact>,
    // Off by default: see `Options::correct_clock`.
    /// Judge a channel's expiry by the origins' time alone, if this computer's clock is past it
    #[arg(long)]
    correct_clock: bool,
    // Off by default: see `Options::strict_clock`.
    /// If this computer's clock is refused, wait until it is right; by default the origins' time is used
    /// instead, and the system's clock is left as it is
    #[arg(long, conflicts_with = "correct_clock")]
    strict_clock: bool,
    /// A web mirror to use besides those in the manifest; may be repeated
    #[arg(long = "mirror", value_name = "URL", value_parser = parse_mirror)]
    mirrors: Vec<String>,
    // This and the next gain a smaller bill: in a long tail the studio sends a twentieth of the bytes, not
    // a fifth. With a mirror they also bound the wait. Off because most players then wait longer.
    // Set one where nobody watches the download. See journal/the-bill.md.
    /// Take from the studio's servers only what other players would not deliver within this time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    deadline: Option<Duration>,
    /// Take from the studio's servers only what is needed to reach this rate, in Mbit/s
    #[arg(long, value_name = "N", value_parser = parse_mbit)]
    min_mbit: Option<u64>,
    // Gains events that a program can read; nothing was measured. Off because a person reads the
    // output by default. Turn it on in a launcher or a script. No entry weighs this switch;
    // journal/embedding.md has the same events in C.
    /// Print events as lines of JSON on standard output
    #[arg(long)]
    pub(crate) json: bool,
    // Gains pausing, limits and cancelling while the peer runs; nothing was measured. Off because
    // the peer then stops when its standard input ends, which under a supervisor is at once. Turn
    // it on in a launcher that holds that pipe. No entry weighs this switch; journal/embedding.md
    // has a launcher's other way to steer.
    /// With --json, take commands as lines of JSON on standard input, and stop when it ends
    #[arg(long)]
    pub(crate) commands: bool,
    #[command(flatten)]
    pub(crate) http: HttpArgs,
    #[command(flatten)]
    pub(crate) log: LogArgs,
    /// Append every event of the protocol to this file, for `patchswarm-lab check`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// For tests: shift this peer's clocks by what the file says
    #[arg(long, value_name = "FILE", hide = true)]
    clock_shift: Option<PathBuf>,
}

fn parse_public_address(text: &str) -> Result<SocketAddrV4, &'static str> {
    let address =
        text.parse().ok().filter(|it: &SocketAddrV4| it.port() != 0 && !it.ip().is_unspecified());
    address.ok_or(
        "give the IPv4 address and port at which players reach this peer, as in 198.51.100.7:7400",
    )
}

impl OriginOnlyArgs {
    pub(crate) fn config(
        &self,
        key: &Path,
        settings: Option<PathBuf>,
        peer: &PeerArgs,
    ) -> OriginConfig {
        if peer.public_address.is_some() {
            tracing::warn!(
                "an origin ignores --public-address, since players call the one in the release"
            );
        }
        OriginConfig {
            key: key.into(),
            trusts_disk: self.trust_disk,
            settings,
            attested_by: None,
            listen: peer.listen,
            limits: peer.limits(),
            relay_limit: self.relay_mbit.unwrap_or(Options::RELAY_LIMIT),
            time_servers: self.time_servers.clone(),
        }
    }
}

impl SeedArgs {
    pub(crate) fn releases(&self) -> Releases {
        if let Some(store) = self.store.clone() {
            return Releases::Followed { channels: self.follow.clone().into(), store };
        }
        let given = self.manifest.clone().zip(self.path.clone());
        let (manifest, path) = given.expect("only --follow does without them");
        let (also, also_tickets) = (self.also.clone(), self.also_ticket.clone());
        Releases::Given(Given { manifest, path, also, also_tickets, repair: self.repair })
    }
}

impl GetArgs {
    /// Reads the manifest and the ticket, for a peer that stops on signals by itself.
    pub fn options(&self) -> Result<Options, Error> {
        Ok(Options { stop_on_signals: true, ..self.steered_options(&Controls::default())? })
    }

    pub(crate) fn steered_options(&self, controls: &Controls) -> Result<Options, Error> {
        let part =
            Part::Player { output: self.output.clone(), linger: self.linger, repair: self.repair };
        let options = self.peer.options(&self.manifest, part, &self.output, ".state", controls);
        options.map(|it| Options { needs_confirmation: self.confirmed, ..it }).map_err(|error| {
            match error {
                Error::Stopped if controls.is_cancelled() => {
                    let beside = files::with_suffix(&self.output, ".state");
                    cancel_download(&self.output, self.peer.state.as_ref().unwrap_or(&beside))
                }
                error => error,
            }
        })
    }
}

impl PeerArgs {
    /// By default the state lies beside the file that tells this peer from others on the machine.
    fn options(
        &self,
        location: &Path,
        part: Part,
        beside: &Path,
        suffix: &str,
        controls: &Controls,
    ) -> Result<Options, Error> {
        let tell = |report| self.show_early(&report);
        let loaded = load_manifest_unless_stopped(location, self.trust(), controls, &tell)?;
        self.options_for(location, loaded, part, files::with_suffix(beside, suffix))
    }

    pub(crate) fn trust(&self) -> Trust {
        self.trust.into()
    }

    /// For a report that comes before there is a peer, and so a screen.
    pub(crate) fn show_early(&self, report: &Report) {
        if let Some(line) = serde_json::to_string(report).ok().filter(|_| self.json) {
            EVENTS.send(&line);
        }
    }

    pub(crate) fn options_for(
        &self,
        location: &Path,
        Loaded { manifest, found_at }: Loaded,
        part: Part,
        default_state: PathBuf,
    ) -> Result<Options, Error> {
        let mirrors = patchswarm_update::Release::mirror_urls(&manifest, &self.mirrors);
        let (location, defaults) =
            (Some(location.into()), Options::new(manifest, part, default_state));
        Ok(Options { mirrors, location, found_at, ..self.over(defaults)? })
    }

    /// Sets all that the command line says.
    pub(crate) fn over(&self, defaults: Options) -> Result<Options, Error> {
        Ok(Options {
            mirrors: self.mirrors.clone(),
            publisher: self.trust.publisher,
            state: self.state.clone().unwrap_or(defaults.state),
            listen: self.listen,
            ticket: self.ticket.as_deref().map(files::read_ticket).transpose()?,
            login: self.login_file.clone().map(Login::in_file),
            limits: self.limits(),
            map_port: self.map_port,
            public_address: self.public_address,
            manners: self.manners(),
            contacts: self.contacts.clone(),
            goal: self.goal(),
            record: self.record.clone(),
            clock_shift: self.clock_shift.clone(),
            correct_clock: self.correct_clock,
            strict_clock: self.strict_clock,
            ..defaults
        })
    }

    pub(crate) fn limits(&self) -> Limits {
        Limits { up: self.up_mbit, down: self.down_mbit }
    }

    pub(crate) fn goal(&self) -> Goal {
        Goal { deadline: self.deadline, least_rate: self.min_mbit }
    }

    pub(crate) fn manners(&self) -> Manners {
        Manners { playing: self.playing, upload_budget: self.upload_budget }
    }
}

fn parse_mbit(text: &str) -> Result<u64, String> {
    bits_per_second(text.parse().unwrap_or(f64::NAN))
}

pub(crate) fn parse_mirror(text: &str) -> Result<String, patchswarm_trust::UrlError> {
    patchswarm_trust::WebUrl::parse_mirror(text).map(|_| text.into())
}

pub(crate) fn parse_contact(text: &str) -> Result<Contact, &'static str> {
    let (peer, address) = patchswarm_studio::parse_key_and_address(text)?;
    Ok(Contact { peer, address: Address::from(address), seeder: false })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_may_be_fractional_but_not_absurd() {
        assert_eq!(parse_mbit("2.5"), Ok(2_500_000));
        for text in ["0", "0.01", "-1", "NaN", "inf", "fast"] {
            assert!(parse_mbit(text).is_err(), "{text}");
        }
    }
}
