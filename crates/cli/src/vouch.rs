//! `patchswarm vouch`: the publisher's word to a [new origin](crate::new_origin) that a release stands.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::{Error, exchange_statements, files, load_manifest, vouch_for};

use crate::failure::Failure;
use crate::screen::print;
use crate::statement_files::amended_in;

#[derive(Debug, Args)]
pub(crate) struct VouchArgs {
    /// The release's manifest, in the place where `withdraw` would be given it
    manifest: PathBuf,
    /// The publisher.key that signed the manifest
    #[arg(long, value_name = "FILE")]
    publisher_key: PathBuf,
}

pub(crate) fn vouch(VouchArgs { manifest, publisher_key }: &VouchArgs) -> Result<(), Failure> {
    crate::log::install_for_warnings();
    let publisher = files::read_key(publisher_key)?;
    let manifest = match load_manifest(manifest, Some(publisher.id())) {
        Ok(manifest) if manifest.publisher() == publisher.id() => manifest,
        Ok(_) | Err(Error::WrongPublisher { .. }) => {
            return Err(Failure::NotThePublisher(publisher_key.clone()));
        }
        Err(error) => return Err(error.into()),
    };
    let manifest = amended_in(&publisher_key.with_file_name(""), &manifest)?;
    // An origin may know of a withdrawal from another machine. The second call takes that to them all.
    let manifest = exchange_statements(&manifest, &manifest.terms().origins)?.manifest;
    let exchange = vouch_for(&manifest, &publisher)?;
    if let Some(reason) = exchange.manifest.withdrawal() {
        return Err(Error::Withdrawn(reason.into()).into());
    }
    for origin in manifest.terms().origins.iter().filter(|it| exchange.informed.contains(&it.key)) {
        print(format_args!("told       {}", origin.address));
    }
    let silent = Vec::from_iter(exchange.uninformed_origins().map(|it| it.address.as_str()));
    if silent.is_empty() { Ok(()) } else { Err(Failure::NotVouched(silent.join(", "))) }
}
