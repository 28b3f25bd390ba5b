//! `patchswarm ticket`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use patchswarm_runtime::{files, load_manifest_as_published, unix_ms};
use patchswarm_trust::{Followed, GameGrant, Grant, Ledger, Manifest, PeerId, Ticket};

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
    #[arg(long, value_name = "TEXT", value_parser = parse_account)]
    account: Option<String>,
    /// Admit to no release that comes out after this: a time in UTC, one from now such as 30d, or never [default: in about a week]
    #[arg(long, value_name = "WHEN", value_parser = parse_expiry)]
    expires: Option<Expiry>,
    // Keeps a cheat's closed account out of the very next release. Off because every player then needs a new ticket
    // at each promotion. Turn it on if your account service can bear that. See journal/tickets-for-a-game.md.
    /// Admit only to the release that is live on the channel now
    #[arg(long, conflicts_with_all = GAME_OPTIONS)]
    this_release: bool,
    // Gains the holder a place at the origins, and the players' calls; that was not measured by
    // itself. Off because a player with such a ticket could take the places of real seeders.
    // Turn it on only for servers that the studio trusts. See journal/what-a-free-key-buys.md.
    /// Vouch that the peer is a seeder, so that origins keep room for it and players seek it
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

/// A Unix time in milliseconds, or never.
#[derive(Clone, Copy, Debug)]
struct Expiry(Option<u64>);

pub(crate) fn ticket(args: &TicketArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let manifest = load_manifest_as_published(&args.manifest, args.trust)?;
    let (issuer, peer) = (files::read_key(&args.key)?, &args.peer_key);
    let ticket = Ticket::grant(&manifest, peer, &issuer, args.grant(&manifest)?);
    ticket.verify(&manifest, peer).map_err(|_| Failure::NotAnIssuer(args.key.clone()))?;
    answer(ticket)
}

impl TicketArgs {
    fn grant(&self, manifest: &Manifest) -> Result<Grant, Failure> {
        let has_game_options = !self.channels.is_empty()
            || self.all_channels
            || self.account.is_some()
            || self.expires.is_some();
        match manifest.followed().zip(manifest.ledger()) {
            _ if self.all_releases => Ok(Grant::SeederOfAll),
            Some((followed, ledger)) if !self.this_release => {
                Ok(Grant::Game(self.game_grant(followed, ledger)?.into()))
            }
            _ if has_game_options => Err(Failure::UnfitTicket(
                "a ticket for a manifest holds for that patch alone, and has no channels, account or \
                 expiry; give a channel in the manifest's place",
            )),
            _ if self.seeder => Ok(Grant::Seeder),
            _ => Ok(Grant::Player),
        }
    }

    fn game_grant(&self, followed: &Followed, ledger: &Ledger) -> Result<GameGrant, Failure> {
        let others = self.channels.iter().map(|name| file_name_of(name, ledger));
        let names = BTreeSet::from_iter(others.chain([followed.name.clone()]));
        let names = names.iter().filter(|_| !self.all_channels);
        let usual_expiry = || Some(GameGrant::usual_expiry_ms(unix_ms()));
        let grant = GameGrant {
            game: ledger.game().id(),
            is_seeder: self.seeder,
            channels: names.map(|name| GameGrant::channel_hash(name)).collect(),
            account: self.account.clone().unwrap_or_default().into(),
            expires_ms: self.expires.map_or_else(usual_expiry, |it| it.0),
        };
        grant.is_within_limits().then_some(grant).ok_or(Failure::UnfitTicket(
            "a ticket names at most 8 channels; give fewer, or --all-channels",
        ))
    }
}

/// The ledger's name for a channel that was typed with or without its suffix. It may have yet to be begun.
fn file_name_of(typed: &str, ledger: &Ledger) -> String {
    let is_whole = typed.ends_with(".channel") || ledger.channel(typed).is_some();
    let name = if is_whole { typed.into() } else { format!("{typed}.channel") };
    if ledger.channel(&name).is_none() {
        tracing::warn!("the game has no channel {name} yet");
    }
    name
}

fn parse_account(text: &str) -> Result<String, &'static str> {
    let fits = text.len() <= GameGrant::ACCOUNT_LEN_MAX;
    fits.then(|| text.into()).ok_or("an account has at most 32 bytes; give its number, or a hash")
}

fn parse_expiry(text: &str) -> Result<Expiry, &'static str> {
    let time = (text != "never").then(|| crate::deadline::parse(text)).transpose()?;
    Ok(Expiry(time.map(|it| it.due_ms)))
}
