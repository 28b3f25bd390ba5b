//! The commands. The comments on these items are the help text.

use std::path::PathBuf;

use clap::{Parser, Subcommand};
use clap_complete::Shell;

use crate::args::{GetArgs, OriginArgs, PeerArgs, SeedArgs};
use crate::publish::PublishArgs;
use crate::release::ReleaseArgs;
use crate::service::ServeArgs;
use crate::studio::keys::{AmnestyArgs, GameArgs, GrantArgs, RevokeArgs};
use crate::studio::named::{EndChannelArgs, InitArgs, ListArgs, PruneArgs, PushArgs, RollbackArgs};
use crate::studio::service::{AccountArgs, LaunchArgs, SeedersArgs};
use crate::studio::{
    AmendArgs, ListSeedersArgs, PromoteArgs, RenewArgs, UnlockArgs, VouchArgs, WithdrawArgs,
};
use crate::update::{InstalledArgs, StatusArgs, UpdateArgs, VerifyArgs};

/// Delivers game updates, or any file or folder, through a swarm that checks every block and expels those who forge them.
#[derive(Debug, Parser)]
#[command(
    name = "patchswarm",
    version,
    after_help = "To begin, use init, push, serve and update, as docs/guide/tutorial.md shows."
)]
pub struct Cli {
    #[command(subcommand)]
    pub(crate) command: Command,
    /// Whether the command has been given `--json`.
    #[arg(skip)]
    pub(crate) json: bool,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Create a game in a store, which is a folder or an S3 bucket, and write its settings and keys
    Init(InitArgs),
    /// Upload what is new in a build to the game's store, and make it live on a channel
    Push(PushArgs),
    /// Withdraw a channel's live release, and step back on every channel in the store that has it
    Rollback(RollbackArgs),
    /// Take every release off a channel in the store that is no longer used
    EndChannel(EndChannelArgs),
    /// Show the channels and releases in the game's store
    List(ListArgs),
    /// Forget old releases, and delete the files in the store that no kept one needs
    Prune(PruneArgs),
    /// Run a game's server: an origin with the service that gives tickets, or with --join a seeder
    Serve(ServeArgs),
    /// Show a launch's waits, seeders and bill, or set its minimum speed
    Launch(LaunchArgs),
    /// Show the seeders that have enrolled, or revoke one
    Seeders(SeedersArgs),
    /// Keep an account and all its machines out of the swarm
    Ban(AccountArgs),
    /// Lift an account's ban, and free its slots for machines
    Unban(AccountArgs),
    /// Make a signed release in a local folder, for a game with no store
    Release(ReleaseArgs),
    /// Make a release the live one of a channel, which players and servers follow
    Promote(PromoteArgs),
    /// Publish the key of an encrypted pre-load, so that the players who have fetched it install it
    Unlock(UnlockArgs),
    /// Extend a channel's expiry, with a key that can sign no release
    Renew(RenewArgs),
    /// Install, update or repair a game; exits 0 only once it is verified and synced
    Update(UpdateArgs),
    /// Say which release is installed, which is the latest, and what an update would take
    Status(StatusArgs),
    /// Name each file of an installed game that is wrong or missing, and change nothing
    Verify(VerifyArgs),
    /// Say at once which version of a game a folder holds, and whether it is ready to play
    Installed(InstalledArgs),
    /// Sign a plain file or folder (a patch) for `get`, and make the keys for its launch
    Publish(PublishArgs),
    /// Run an origin without the ticket service, for given channels or one patch
    Origin(OriginArgs),
    /// Run a seeder that does not enrol, for given channels or a patch that you already have
    Seed(SeedArgs),
    /// Sign a list of seeders, which players then call in place of the origins
    ListSeeders(ListSeedersArgs),
    /// Download a patch; exits 0 only once it is verified and synced
    Get(GetArgs),
    /// Add or move origins and mirrors, or change the deadline, during a launch
    Amend(AmendArgs),
    /// Stop everyone from fetching or serving a patch, for good; nothing is deleted
    Withdraw(WithdrawArgs),
    /// Give the latest ledger to origins that cannot read it themselves, so that they confirm updates until they reboot
    Vouch(VouchArgs),
    /// Make a key that may push, promote and roll back, and do no more
    Grant(GrantArgs),
    /// Stop a granted key, an origin's key or the admission key, and sign the live releases again
    Revoke(RevokeArgs),
    /// Undo the expulsions since a given time, as after an origin has gone wrong
    Amnesty(AmnestyArgs),
    /// Recover a restored or forked ledger from the origins, or import an earlier patchswarm's channels
    Repair(GameArgs),
    /// Print the peer key of a state folder, making one if need be
    Identity {
        /// The state folder
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
    },
    /// Print a ticket that admits one peer to a channel's releases, or to one patch
    Ticket(crate::ticket::TicketArgs),
    /// Work with the proofs on which peers are expelled
    #[command(subcommand)]
    Evidence(EvidenceCommand),
    /// Print a script that completes this command in a shell
    Completions {
        /// The shell
        shell: Shell,
    },
}

#[derive(Debug, Subcommand)]
pub(crate) enum EvidenceCommand {
    /// Check a proof and name the culprit
    Verify {
        /// The patch's manifest
        manifest: PathBuf,
        /// A file from a peer's STATE/evidence/
        proof: PathBuf,
        #[command(flatten)]
        trust: crate::args::TrustArgs,
    },
}

impl Command {
    /// `None` unless it runs a peer.
    pub(crate) fn peer(&self) -> Option<&PeerArgs> {
        match self {
            Self::Origin(OriginArgs { source: args, .. }) | Self::Seed(args) => Some(&args.peer),
            Self::Serve(args) => Some(&args.peer),
            Self::Get(args) => Some(&args.peer),
            Self::Update(args) => Some(&args.peer),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_options_are_consistent() {
        Cli::definition().debug_assert();
    }

    #[test]
    fn help_lists_every_option_but_one_for_tests() {
        let mut commands = vec![Cli::definition()];
        while let Some(mut command) = commands.pop() {
            let (name, help) = (command.get_name().to_owned(), command.render_long_help());
            let help = help.to_string();
            let lines = help.lines().map(str::trim).filter(|it| it.starts_with('-'));
            let listed = Vec::from_iter(lines.flat_map(|it| it.split([' ', '[']).take(2)));
            for option in command.get_arguments().filter_map(|it| it.get_long()) {
                let is_hidden = option == "clock-shift";
                assert_ne!(listed.contains(&&*format!("--{option}")), is_hidden, "{name} {option}");
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
