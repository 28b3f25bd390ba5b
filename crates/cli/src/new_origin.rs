//! An origin's first start looks just like a start on a new disk after a withdrawal. So it says no yes
//! until it has heard from something that the withdrawal would have reached.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use patchswarm_runtime::files::{self, FileContext};
use patchswarm_runtime::{Error, Options, is_url};
use patchswarm_trust::Manifest;
use patchswarm_update::Release;

use crate::failure::Failure;
use crate::standing::Standing;
use crate::statement_files::holds;

/// A folder beside the studio's, such as a backup on a share, may never answer. It then counts as unread.
const LOOK_AROUND_MAX: Duration = Duration::from_secs(20);

/// For an origin that follows no channel. If its key or its manifest lies in the folder that `release` wrote
/// for a release, it reads there what `vouch` would. Only an update needs a yes, so a plain patch needs neither.
pub(crate) fn catch_up_or_wait(releases: &mut [Options], key: &Path) -> Result<(), Error> {
    let mut looks = Vec::new();
    for options in releases {
        if options.manifest.index().is_none() || options.manifest.channel().is_some() {
            continue;
        }
        let (studios, mut is_at_home) = (studios(options, key)?, false);
        for folder in &studios {
            is_at_home |= holds(&folder.join("public").join(Release::MANIFEST), &options.manifest)?;
            heed(options, &Standing::of(&options.manifest).in_folder(folder)?);
        }
        looks.push((look_around(studios, options.manifest.clone())?, is_at_home, options));
    }
    let began = Instant::now();
    for (look, is_at_home, options) in looks {
        let unread = match look.recv_timeout(LOOK_AROUND_MAX.saturating_sub(began.elapsed())) {
            Ok(Ok(known)) => {
                heed(options, &known);
                known.unread.into_iter().map(|it| Failure::CopyUnread(it).to_string()).collect()
            }
            Ok(Err(error)) => vec![format!("{error}; a withdrawal may lie there")],
            Err(_) => {
                vec!["a folder beside the key's does not answer; a withdrawal may lie there".into()]
            }
        };
        unread.iter().for_each(|it: &String| tracing::warn!("{it}"));
        options.is_vouched = is_at_home && unread.is_empty();
        options.awaits_vouch = !options.is_vouched;
    }
    Ok(())
}

/// The folders of its manifest and its key, if they have the publisher's key. Servers are given the other keys,
/// and copies of the public folder.
fn studios(options: &Options, key: &Path) -> Result<Vec<PathBuf>, Error> {
    let real = |path: &Path| files::if_present(path.canonicalize()).to("read", path);
    let manifest = options.location.as_deref().filter(|it| !is_url(it)).map_or(Ok(None), real)?;
    let above_public = manifest.iter().filter_map(|it| Some(it.parent()?.parent()?.into()));
    let mut studios = Vec::new();
    for folder in above_public.chain([key.with_file_name("")]) {
        studios.extend(files::is_file(&folder.join("publisher.key"))?.then_some(folder));
    }
    Ok(studios)
}

/// On a thread of its own, which is left behind if it hangs.
fn look_around(
    studios: Vec<PathBuf>,
    release: Manifest,
) -> Result<Receiver<Result<Standing, Error>>, Error> {
    let (sender, outcome) = mpsc::channel();
    let look = move || {
        sender.send(Standing::of(&release).around(&studios, None)).ok();
    };
    std::thread::Builder::new().spawn(look).map_err(Error::System)?;
    Ok(outcome)
}

fn heed(options: &mut Options, known: &Standing) {
    let withdrawal = known.manifest.withdrawal().and(known.manifest.statement());
    options.manifest = options.manifest.amended_by_any(withdrawal);
}
