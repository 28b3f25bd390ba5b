//! The `patchswarm` command, as a library so that the lab can take the same options.
//!
//! docs/guide and docs/reference.md are its manual.

mod args;
mod blocking;
mod command;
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
mod secrets;
mod serve;
mod service;
mod studio;
mod ticket;
mod update;
mod update_bar;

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
            // It quotes bad values.
            let quoting = error.render().to_string();
            let text = secrets::hidden_in(&without_password(&quoting));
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
        let mut definition = Self::definition();
        let matches = definition.try_get_matches_from_mut(std::env::args_os())?;
        if let Some(refusal) = secrets::refusal(&definition, &matches) {
            return Err(definition.error(ErrorKind::InvalidValue, refusal));
        }
        let json = matches.subcommand().and_then(|it| *it.1.try_get_one("json").as_ref().ok()?);
        let cli = Self { json: json == Some(&true), ..Self::from_arg_matches(&matches)? };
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
        self.install_log();
        // Packing a build goes through buffers of many megabytes, which the allocator's own rule suits.
        if !matches!(self.command, Command::Release(_) | Command::Push(_) | Command::Publish(_)) {
            patchswarm_runtime::reuse_freed_blocks();
        }
        let result = match self.command {
            Command::Init(args) => named::init(&args),
            Command::Push(args) => named::push(args),
            Command::Rollback(args) => named::rollback(args),
            Command::EndChannel(args) => named::end_channel(&args),
            Command::Prune(args) => named::prune(&args),
            Command::List(args) => named::list(&args),
            Command::Repair(args) => studio::keys::repair(args),
            Command::Grant(args) => studio::keys::grant(&args),
            Command::Revoke(args) => studio::keys::revoke(args),
            Command::Amnesty(args) => studio::keys::amnesty(args),
            Command::Publish(args) => publish::publish(args),
            Command::Vouch(args) => studio::vouch(args),
            Command::Withdraw(args) => studio::withdraw(args),
            Command::Amend(args) => studio::amend(args),
            Command::Origin(args) => serve::serve(&args.source, Some(&args), voice),
            Command::Seed(args) => serve::serve(&args, None, voice),
            Command::Serve(args) => service::serve(args, voice),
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
            Command::Ticket(args) => ticket::ticket(args),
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
        let is_a_server =
            matches!(self.command, Command::Origin(_) | Command::Seed(_) | Command::Serve(_));
        let is_asked_for = self.command.peer().is_some_and(|it| it.log.is_asked_for());
        Voice { json: self.json, log: is_asked_for || (is_a_server && !self.json) }
    }

    fn install_log(&self) {
        match (&self.command, self.command.peer()) {
            (_, Some(peer)) => peer.log.install(),
            // Their answers say all that a launcher needs.
            (Command::Status(_) | Command::Verify(_) | Command::Installed(_), _) => {}
            _ => log::install_for_warnings(),
        }
    }

    fn definition() -> clap::Command {
        environment::with_variables(Self::command())
    }
}
