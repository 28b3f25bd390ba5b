//! The `patchswarm` command, as a library so that the lab can take the same options.
//!
//! docs/commands.md is its manual.

mod args;
mod command;
mod environment;
mod failure;
mod http;
mod log;
mod offline;
mod orders;
mod payloads;
mod publish;
mod release;
mod screen;
mod serve;
mod statements;
mod update;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches};

pub use args::GetArgs;
use args::OriginArgs;
pub use command::Cli;
use command::{Command, EvidenceCommand};
use screen::Voice;

impl Cli {
    /// Reads the command line and the environment, or says what is wrong with them and exits.
    pub fn read() -> Self {
        Self::from_arg_matches(&Self::definition().get_matches())
            .unwrap_or_else(|error| error.exit())
    }

    /// Runs the command, and says why if it fails.
    pub fn run(self) -> ExitCode {
        let voice = match &self.command {
            Command::Origin(OriginArgs { source: args, .. }) | Command::Seed(args) => {
                Voice::of_server(&args.peer)
            }
            Command::Get(args) => Voice::of_player(&args.peer),
            Command::Update(args) => Voice::of_player(&args.peer),
            Command::Verify(args) => Voice::with_json(args.json),
            _ => Voice::default(),
        };
        let result = match self.command {
            Command::Publish(args) => publish::publish(&args),
            Command::Withdraw(args) => statements::withdraw(&args),
            Command::Amend(args) => statements::amend(&args),
            Command::Origin(args) => serve::run(args.options(), &args.source.peer, voice),
            Command::Seed(args) => serve::run(args.options(), &args.peer, voice),
            Command::Get(args) => serve::run(args.options().map(|it| vec![it]), &args.peer, voice),
            Command::Release(args) => release::release(&args),
            Command::Update(args) => update::update(&args, voice),
            Command::Verify(args) => update::verify(&args),
            Command::Identity { state } => offline::identity(&state),
            Command::Ticket { manifest, peer_key, key, seeder } => {
                offline::ticket(&manifest, peer_key, &key, seeder)
            }
            Command::Evidence(EvidenceCommand::Verify { manifest, proof }) => {
                offline::verify(&manifest, &proof)
            }
            Command::Completions { shell } => offline::completions(shell, Self::definition()),
        };
        match result {
            Ok(()) => ExitCode::SUCCESS,
            Err(failure) => {
                screen::show_failure(&failure, voice);
                ExitCode::from(failure.exit_code())
            }
        }
    }

    fn definition() -> clap::Command {
        environment::with_variables(Self::command())
    }
}
