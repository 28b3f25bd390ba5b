//! `unlock`: giving out the key of a sealed release.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use patchswarm_runtime::{files, unix_ms};
use patchswarm_trust::{Manifest, UnlockKey, Unlocking};
use patchswarm_update::Release;

use crate::change::Home;
use crate::named::{Selected, unlock_key};
use crate::paths::ensure_local;
use crate::subject::{Report, Selection, Subject};
use crate::telling::{Act, Announcement, ensure_all_answered};
use crate::{Error, placing, roster};

/// An origin that has just started reads its sources within this time.
const SURE_WAIT: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(500);

/// What [`unlock`] takes besides the release.
#[derive(Clone, Debug, Default)]
pub struct UnlockOptions {
    /// The `unlock.key` that `release` wrote, or the publisher's key that signed a push. By default, the command's own.
    pub key: Option<PathBuf>,
    /// Gives out the key though an origin does not answer. That origin may be alone in knowing of a withdrawal.
    pub origins_down: bool,
}

/// Gives out the key of a sealed release, so that the players who have fetched it install it.
pub fn unlock(selection: &Selection, options: &UnlockOptions) -> Result<Report, Error> {
    let key_file = options.key.as_deref().unwrap_or(&selection.publisher_key);
    ensure_local(key_file)?;
    if let Some(mut selected) = Selected::open(selection)? {
        let (act, home) = selected.act();
        let (has_ended_the_deadline, announcement) = unlock_in(home, &act, key_file, options)?;
        return Ok(Report { has_ended_the_deadline, ..selected.report(announcement) });
    }
    let mut subject = Subject::open(selection, &[key_file], false)?;
    if options.origins_down {
        subject.folders.read_the_mirrors(&subject.manifest)?;
    }
    let (act, home) = subject.act();
    let (has_ended_the_deadline, announcement) = unlock_in(home, &act, key_file, options)?;
    Ok(Report { has_ended_the_deadline, ..subject.report(Some("unlock"), announcement) })
}

/// Also returns whether the release's deadline has ended.
pub(crate) fn unlock_in(
    home: &mut dyn Home,
    act: &Act,
    key_file: &Path,
    options: &UnlockOptions,
) -> Result<(bool, Announcement), Error> {
    let (patch, began) = (act.manifest.id(), Instant::now());
    let key = opening_key(act.manifest, key_file, options.key.is_some())?;
    let changed = loop {
        let attempt = act.change(home, |draft, heard| {
            placing::ensure_stands(draft, patch)?;
            let terms = roster::terms_of(draft, act.manifest);
            // A key cannot be taken back, and only an origin may know of a withdrawal from another machine.
            if !options.origins_down && !terms.origins.is_empty() {
                ensure_all_answered(heard, &terms.origins, Error::KeyHeldBack)?;
                heard.has_sure_origin().then_some(()).ok_or(Error::NoOriginCanTell)?;
            }
            // The deadline paced players who could not play yet. One that is set after the unlock is meant.
            let deadline = draft.deadline(patch).unwrap_or(terms.deadline);
            let ends =
                draft.unlock(patch).is_none() && deadline.is_some_and(|it| it.due_ms > unix_ms());
            if ends {
                draft.set_deadline(patch, None);
            }
            draft.set_unlock(patch, Unlocking { key, at_ms: unix_ms() });
            Ok(ends)
        });
        match attempt {
            Err(Error::NoOriginCanTell) if began.elapsed() < SURE_WAIT => {
                std::thread::sleep(ASK_EVERY)
            }
            attempt => break attempt?,
        }
    };
    let (has_ended, mut announcement) = act.announce(changed)?;
    let origins = roster::origins_of(act.manifest, &announcement.ledger);
    announcement.fail(announcement.lack_of_a_holder(&origins));
    Ok((has_ended, announcement))
}

/// The key of a push follows from the publisher's key that pushed it, which is not the manifest's once a later owner has
/// signed it again. Otherwise a file that `is_named` must hold the key itself. The wrong key may be next month's, and
/// signing it would give that release away.
fn opening_key(manifest: &Manifest, file: &Path, is_named: bool) -> Result<UnlockKey, Error> {
    let published = Manifest::from_bytes(&manifest.to_bytes()).expect("it has been read before");
    let is_sealed = |key| Release::maybe_sealed(published.clone(), key).map(|it| it.is_sealed());
    if !is_sealed(None)? {
        return Err(Error::NotSealed);
    }
    let key = match files::read_key(file).map(|it| unlock_key(&it, manifest.salt())) {
        Ok(derived) if !is_named || !is_sealed(Some(derived))? => derived,
        _ => files::read_unlock_key(file)?,
    };
    if is_sealed(Some(key))? { Err(Error::NotTheUnlockKey(file.into())) } else { Ok(key) }
}
