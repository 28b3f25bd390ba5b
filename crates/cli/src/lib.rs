//! The `patchswarm` command, as a library so that the lab can take the same options.
//!
//! docs/commands.md is its manual.

mod args;
mod blocking;
mod command;
mod deadline;
mod environment;
mod failure;
mod get;
mod http;
mod log;
mod offline;
mod orders;
mod outlet;
mod publish;
mod release;
mod screen;
mod serve;
mod service;
mod studio;
mod ticket;
mod update;

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches};
use patchswarm_runtime::{Code, without_password};

pub use args::GetArgs;
use args::OriginArgs;
pub use command::Cli;
use command::{Command, EvidenceCommand};
pub use environment::trim_variables;
use screen::Voice;
use studio::{named, service as operator};

impl Cli {
    /// Reads the command line and the environment, or says what is wrong with them and exits.
    pub fn read() -> Self {
        Self::try_read().unwrap_or_else(|error| {
            // It quotes bad values, and the help quotes the variables.
            let quoting = error.render().to_string();
            let text = without_password(&quoting);
            if error.use_stderr() && environment::asks_for_json() {
                let message = text.split("\n\n").next().unwrap_or_default();
                screen::show_error_event(Code::Usage as u8, message.trim_start_matches("error: "));
                outlet::drain();
            }
            if text == quoting {
                error.exit()
            }
            match error.use_stderr() {
                true => outlet::REMARKS.send(text.trim_end()),
                false => outlet::EVENTS.send(text.trim_end()),
            }
            outlet::drain();
            std::process::exit(error.exit_code())
        })
    }

    fn try_read() -> Result<Self, clap::Error> {
        let cli = Self::from_arg_matches(&Self::definition().try_get_matches()?)?;
        // Clap's own rule would also apply to a variable that turns `--commands` off.
        if cli.command.peer().is_some_and(|peer| peer.commands && !peer.json) {
            let kind = ErrorKind::MissingRequiredArgument;
            return Err(Self::definition().error(kind, "--commands needs --json"));
        }
        if let Command::Origin(OriginArgs { source: args, .. }) | Command::Seed(args) = &cli.command
            && args.follow.is_empty() != args.store.is_none()
        {
            let kind = ErrorKind::MissingRequiredArgument;
            return Err(Self::definition().error(kind, "--follow and --store need each other"));
        }
        Ok(cli)
    }

    /// Runs the command, and says why if it fails.
    pub fn run(self) -> ExitCode {
        let voice = self.voice();
        // Packing a build goes through buffers of many megabytes, which the allocator's own rule suits.
        if !matches!(self.command, Command::Release(_) | Command::Push(_) | Command::Publish(_)) {
            patchswarm_runtime::reuse_freed_blocks();
        }
        let result = match self.command {
            Command::Init(args) => named::init(&args),
            Command::Push(args) => named::push(args),
            Command::Rollback(args) => named::rollback(args),
            Command::Prune(args) => named::prune(&args),
            Command::List(args) => named::list(&args),
            Command::Repair(args) => named::repair(args),
            Command::Grant(args) => studio::keys::grant(&args),
            Command::Revoke(args) => studio::keys::revoke(args),
            Command::Amnesty(args) => studio::keys::amnesty(args),
            Command::Publish(args) => publish::publish(args),
            Command::Vouch(args) => studio::vouch(args),
            Command::Withdraw(args) => studio::withdraw(args),
            Command::Amend(args) => studio::amend(args),
            Command::Origin(args) => serve::serve(&args.source, Some(&args), voice),
            Command::Seed(args) => serve::serve(&args, None, voice),
            Command::Serve(args) => service::serve(&args, voice),
            Command::Launch(args) => operator::launch(&args),
            Command::Seeders(args) => operator::seeders(&args),
            Command::Ban(args) => operator::ban(&args),
            Command::Unban(args) => operator::unban(&args),
            Command::Get(args) => get::get(&args, voice),
            Command::Release(args) => release::release(args),
            Command::Promote(args) => studio::promote(args),
            Command::ListSeeders(args) => studio::list_seeders(&args),
            Command::Unlock(args) => studio::unlock(args),
            Command::Renew(args) => studio::renew(args),
            Command::Update(args) => update::update(&args, voice),
            Command::Status(args) => update::status(&args),
            Command::Verify(args) => update::verify(&args),
            Command::Installed(args) => update::installed(&args),
            Command::Identity { state } => offline::identity(&state),
            Command::Ticket(args) => ticket::ticket(&args),
            Command::Evidence(EvidenceCommand::Verify { manifest, proof, trust }) => {
                offline::verify(&manifest, &proof, trust.into())
            }
            Command::Completions { shell } => offline::completions(shell, Self::definition()),
        };
        if let Err(failure) = &result {
            screen::show_failure(failure, voice);
        }
        outlet::drain();
        result.map_or_else(|failure| failure.exit_code().into(), |()| ExitCode::SUCCESS)
    }

    fn voice(&self) -> Voice {
        match &self.command {
            Command::Origin(OriginArgs { source: args, .. }) | Command::Seed(args) => {
                Voice::of_server(&args.peer)
            }
            Command::Serve(args) => Voice::of_server(&args.peer),
            Command::Launch(args) => Voice::with_json(args.common.json),
            Command::Seeders(args) => Voice::with_json(args.common.json),
            Command::Ban(args) | Command::Unban(args) => Voice::with_json(args.common.json),
            Command::Get(args) => Voice::of_player(&args.peer),
            Command::Update(args) => Voice::of_player(&args.peer),
            Command::Verify(args) => Voice::with_json(args.json),
            Command::Status(args) => Voice::with_json(args.common.json),
            Command::Release(args) => Voice::with_json(args.json),
            Command::Installed(args) => Voice::with_json(args.json),
            Command::Init(args) => Voice::with_json(args.common.json),
            Command::Push(args) => Voice::with_json(args.common.json),
            Command::Rollback(args) => Voice::with_json(args.common.json),
            Command::Withdraw(args) => Voice::with_json(args.common.json),
            Command::Amend(args) => Voice::with_json(args.common.json),
            Command::Unlock(args) => Voice::with_json(args.common.json),
            Command::Prune(args) => Voice::with_json(args.common.json),
            Command::List(args) => Voice::with_json(args.common.json),
            Command::Grant(args) => Voice::with_json(args.common.json),
            Command::Revoke(args) => Voice::with_json(args.json),
            Command::Amnesty(args) => Voice::with_json(args.json),
            Command::Repair(args) => Voice::with_json(args.json),
            Command::Promote(args) => Voice::with_json(args.json),
            _ => Voice::default(),
        }
    }

    fn definition() -> clap::Command {
        environment::with_variables(Self::command())
    }
}
