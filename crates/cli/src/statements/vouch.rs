//! `patchswarm vouch`: the publisher's word to a [new origin](crate::new_origin) that a release stands.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::exchange_statements;

use super::subject::{Purpose, StatementArgs};
use crate::failure::Failure;
use crate::screen::print;
use crate::statement_files::ensure_stands;

#[derive(Debug, Args)]
pub(crate) struct VouchArgs {
    /// The release's manifest, or a channel on which it is live
    manifest: PathBuf,
    /// The publisher.key that signed the manifest
    #[arg(long, value_name = "FILE")]
    publisher_key: PathBuf,
}

pub(crate) fn vouch(args: &VouchArgs) -> Result<(), Failure> {
    StatementArgs::new(&args.manifest, &args.publisher_key).act(Purpose::Vouch, |subject| {
        // An origin may know of a withdrawal from another machine. The second call takes that to them all.
        let known = &subject.manifest;
        let manifest = exchange_statements(known, &known.terms().origins)?.manifest;
        if manifest.withdrawal().is_none()
            && let Some(copy) = subject.unread.last()
        {
            return Err(Failure::CopyUnread(copy.clone()));
        }
        let exchange = exchange_statements(&manifest, &manifest.terms().origins)?;
        ensure_stands(&exchange.manifest)?;
        for origin in
            manifest.terms().origins.iter().filter(|it| exchange.informed.contains(&it.key))
        {
            print(format_args!("told       {}", origin.address));
        }
        let silent = Vec::from_iter(exchange.uninformed_origins().map(|it| it.address.as_str()));
        if silent.is_empty() { Ok(()) } else { Err(Failure::NotVouched(silent.join(", "))) }
    })
}
