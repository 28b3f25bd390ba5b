//! `patchswarm unlock`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::files;
use patchswarm_trust::Manifest;
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::statements::StatementArgs;

#[derive(Debug, Args)]
pub(crate) struct UnlockArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// The unlock.key that `release --sealed` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub(crate) fn unlock(UnlockArgs { mut common, key: path }: UnlockArgs) -> Result<(), Failure> {
    let key = files::read_unlock_key(&path)?;
    common.other_key = Some(path.clone());
    // The wrong key may be next month's, and signing it would give that release away.
    common.give_notice(|manifest| {
        let published =
            Manifest::from_bytes(&manifest.to_bytes()).expect("it has been read before");
        let is_sealed =
            |key| Release::maybe_sealed(published.clone(), key).map(|it| it.is_sealed());
        match (is_sealed(None)?, is_sealed(Some(key))?) {
            (false, _) => Err(Failure::NotSealed),
            (true, true) => Err(Failure::NotTheUnlockKey(path)),
            (true, false) => Ok(key),
        }
    })
}
