//! An origin's first start looks just like a start on a new disk after a withdrawal. So it says no yes
//! until it has heard from something that the withdrawal would have reached.

use std::path::Path;

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, Options, is_url};
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::standing::Standing;
use crate::statement_files::holds;

/// For an origin that follows no channel. If its key or its manifest lies in the folder that `release` wrote
/// for this release, it reads there what `vouch` would. Only an update needs a yes, so a plain patch needs neither.
pub(crate) fn catch_up_or_wait(options: &mut Options, key: &Path) -> Result<(), Error> {
    if options.manifest.index().is_none() || options.manifest.channel().is_some() {
        return Ok(());
    }
    let real = |path: &Path| files::if_present(path.canonicalize()).to("read", path);
    let manifest = options.location.as_deref().filter(|it| !is_url(it)).map_or(Ok(None), real)?;
    let above_public = manifest.iter().filter_map(|it| Some(it.parent()?.parent()?.into()));
    // Servers are given the other keys, and copies of the public folder.
    let studios = above_public.chain([key.with_file_name("")]);
    let (mut known, mut is_at_home) = (Standing::of(&options.manifest), false);
    for folder in studios {
        if files::is_file(&folder.join("publisher.key"))? {
            is_at_home |= holds(&folder.join("public").join(Release::MANIFEST), &known.manifest)?;
            known = known.around(&folder)?;
        }
    }
    for folder in &known.unread {
        tracing::warn!("{}", Failure::CopyUnread(folder.clone()));
    }
    options.is_vouched = is_at_home && known.unread.is_empty();
    options.awaits_vouch = !options.is_vouched;
    let withdrawal = known.manifest.withdrawal().and(known.manifest.statement());
    options.manifest = options.manifest.amended_by_any(withdrawal);
    Ok(())
}
