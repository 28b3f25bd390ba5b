//! `patchswarm withdraw`.

use std::path::Path;

use clap::Args;
use patchswarm_protocol::statements::Meaning;
use patchswarm_runtime::{statement_location, without_password};
use patchswarm_trust::{Change, Manifest};

use super::announce::{announce, read_all, urls};
use super::asking::other_version;
use super::subject::{Purpose, StatementArgs, Subject};
use crate::failure::Failure;
use crate::screen::print;

#[derive(Debug, Args)]
pub(crate) struct WithdrawArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// One line that players are shown
    #[arg(long, value_name = "TEXT", default_value = "no reason was given")]
    reason: String,
}

pub(crate) fn withdraw(args: &WithdrawArgs) -> Result<(), Failure> {
    args.common.act(Purpose::Withdraw, |subject| {
        let manifest = &subject.manifest;
        let withdrawn = subject.sign(manifest, Change::withdrawal(manifest.id(), &args.reason))?;
        let peers = subject.peers(&manifest.terms().origins);
        let exchange = announce(subject, (manifest, &withdrawn), peers);
        let latest = exchange.as_ref().map_or(&withdrawn, |it| &it.manifest);
        let unaware = read_back(subject, latest);
        if manifest.index().is_some() {
            print("to promote another release on each channel that lists this one, even after a rollback");
        }
        let exchange = exchange?;
        let file = statement_location(&subject.own_place());
        let silent = Vec::from_iter(exchange.uninformed_origins().map(|it| it.address.as_str()));
        if !silent.is_empty() {
            let mismatch = other_version(&exchange, &exchange.manifest.terms().origins);
            Err(mismatch.unwrap_or_else(|| Failure::NotAllTold(silent.join(", "), file)))
        } else if !unaware.is_empty() {
            Err(Failure::WebStillConfirms(unaware.join(", "), file))
        } else {
            Ok(())
        }
    })
}

/// Reads each place on the web as a player would, if the web may confirm this release. Returns those that
/// still do, or may. One that is silent is let off only if it is no longer listed.
fn read_back(subject: &Subject, withdrawn: &Manifest) -> Vec<String> {
    if !withdrawn.terms().web_confirms {
        return Vec::new();
    }
    let mut unaware = Vec::new();
    let urls = urls(subject, &subject.manifest, withdrawn);
    for (url, meaning) in urls.iter().zip(read_all(&urls, withdrawn)) {
        let shown = statement_location(without_password(url).as_ref()).display().to_string();
        match meaning {
            Meaning::Yes | Meaning::OldYes => {
                print(format_args!("still yes  {shown}"));
                unaware.push(shown);
            }
            Meaning::Silence | Meaning::Refused => {
                print(format_args!("still yes  {shown}, for all we know: it cannot be read"));
                let is_listed =
                    withdrawn.terms().mirrors.contains(url) || subject.location == Path::new(url);
                unaware.extend(is_listed.then_some(shown));
            }
            _ => {}
        }
    }
    unaware
}
