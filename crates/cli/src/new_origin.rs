//! An origin's first start looks just like a start on a new disk after a withdrawal. So it says no yes
//! until it has heard from something that the withdrawal would have reached.

use std::path::Path;

use patchswarm_runtime::{Error, Options};

use crate::statement_files::amended_in;

/// For an origin that follows no channel. If its key lies in the folder that `release` wrote, it reads
/// there what `vouch` would. Only an update needs a yes, so a plain patch needs neither.
pub(crate) fn catch_up_or_wait(options: &mut Options, key: &Path) -> Result<(), Error> {
    if options.manifest.index().is_none() || options.manifest.channel().is_some() {
        return Ok(());
    }
    // Each such folder has this key, and no server is given it.
    options.awaits_vouch = !key.with_file_name("admission.key").is_file();
    if !options.awaits_vouch {
        let known = amended_in(&key.with_file_name(""), &options.manifest)?;
        let withdrawal = known.withdrawal().and(known.statement());
        options.manifest = options.manifest.amended_by_any(withdrawal);
    }
    Ok(())
}
