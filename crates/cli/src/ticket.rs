//! `patchswarm ticket`.

use std::path::PathBuf;

use patchswarm_runtime::load_manifest_as_published;
use patchswarm_studio::{TicketOptions, issue_ticket, parse};
use patchswarm_trust::PeerId;

use crate::args::TrustArgs;
use crate::failure::Failure;
use crate::screen::answer;

const GAME_OPTIONS: [&str; 4] = ["channels", "all_channels", "account", "expires"];

#[derive(Debug, clap::Args)]
pub(crate) struct TicketArgs {
    /// A channel, for all of its releases, or the manifest of one patch
    manifest: PathBuf,
    /// What `patchswarm identity` printed on the peer
    peer_key: PeerId,
    /// The admission.key that `init`, `release` or `publish` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Admit to this channel of the game too, such as beta; may be repeated
    #[arg(long = "also-channel", value_name = "NAME", conflicts_with = "all_channels")]
    channels: Vec<String>,
    // Spares a server or a tester a new ticket for each new channel. Off because it opens every private beta.
    // Turn it on for the studio's own machines. See journal/tickets-for-a-game.md.
    /// Admit to every channel of the game, private ones too
    #[arg(long)]
    all_channels: bool,
    /// Your number for the holder's account, of up to 32 bytes; other peers see it, and `evidence verify` prints it
    #[arg(long, value_name = "TEXT", value_parser = parse::account)]
    account: Option<String>,
    /// Admit to no release that comes out after this: a time in UTC, one from now such as 30d, or never [default: in about a week]
    #[arg(long, value_name = "WHEN", value_parser = parse::expiry)]
    expires: Option<parse::Until>,
    // Keeps a cheat's closed account out of the very next release. Off because every player then needs a new ticket
    // at each promotion. Turn it on if your account service can bear that. See journal/tickets-for-a-game.md.
    /// Admit only to the release that is live on the channel now
    #[arg(long, conflicts_with_all = GAME_OPTIONS)]
    this_release: bool,
    // Gains the holder a place at the origins, and the players' calls; that was not measured by
    // itself. Off because a player with such a ticket could take the places of real seeders.
    // Turn it on only for servers that the studio trusts. See journal/what-a-free-key-buys.md.
    /// Mark the peer as your seeder, so that origins keep room for it and players seek it
    #[arg(long)]
    seeder: bool,
    // Spares a seeder a new ticket for each release. Off because only a new admission key ends such
    // a ticket. Turn it on for seeders that follow a channel. See journal/formats-of-a-live-game.md.
    /// Make a seeder's ticket hold for every release that has this admission key, also later ones
    #[arg(long, requires = "seeder", conflicts_with = "this_release")]
    #[arg(conflicts_with_all = GAME_OPTIONS)]
    all_releases: bool,
    #[command(flatten)]
    trust: TrustArgs,
}

pub(crate) fn ticket(args: TicketArgs) -> Result<(), Failure> {
    let manifest = load_manifest_as_published(&args.manifest, args.trust)?;
    let options = TicketOptions {
        channels: args.channels,
        all_channels: args.all_channels,
        account: args.account,
        expires: args.expires,
        this_release: args.this_release,
        seeder: args.seeder,
        all_releases: args.all_releases,
    };
    answer(issue_ticket(&manifest, &args.peer_key, &args.key, &options)?)
}
