//! What a release takes over from the `--out` folders of those before it.

use std::path::Path;

use patchswarm_runtime::files::{self, Readers};
use patchswarm_update::{Mistake, Recipe, Release};

use super::bases;
use crate::Error;
use crate::launch::{Earlier, Launch, LaunchOptions};
use crate::paths::{PATCH_MANIFEST, is_unread, public_manifest, real_path};

/// A file in `--out`: the release's id, and then a line for each pattern of `--exclude`.
pub(super) const NOTE: &str = "excluded.txt";

/// Gives the recipe its earlier release and the earlier exclusions, or a mistake for what cannot be read.
pub(super) fn add_to(
    recipe: &mut Recipe,
    options: &LaunchOptions,
    earlier: &Earlier,
    base: Option<&Path>,
) -> Result<(), Error> {
    match last_release(options, earlier) {
        Ok(release) => recipe.earlier = release,
        Err(Error::Runtime(error)) if is_unread(&error) => return Err(error.into()),
        Err(error) if recipe.followed().next().is_none() && recipe.keep.is_empty() => {
            recipe.mistakes.push(Mistake::LastReleaseUnknown(error.to_string()));
        }
        Err(error) => tracing::warn!("not compared with the last release: {error}"),
    }
    let base = base.map_or(Ok(None), real_path)?;
    let of_objects = recipe.base.iter().flat_map(|it| &it.folders);
    let around = base.iter().chain(of_objects).flat_map(|it| it.ancestors().take(3));
    let outs = Vec::from_iter(options.earlier_out().into_iter().chain(around));
    let (mut patterns, mut unknown) = (Vec::new(), Vec::new());
    for release in recipe.followed().filter(|it| it.index().wishes.excludes) {
        let mut found = exclusions_of(release, &outs)?;
        if found.is_none()
            && let Some(own) = bases::out_of(release.manifest(), earlier)
        {
            found = exclusions_of(release, &[&own])?;
        }
        match found {
            Some(found) => patterns.extend(found),
            None => unknown.push(Mistake::ExclusionsUnknown(release.index().version.clone())),
        }
    }
    recipe.excluded_before = patterns;
    if recipe.exclude.is_empty() {
        recipe.mistakes.extend(unknown);
    }
    Ok(())
}

/// Keys and mirrors are not taken from the base, and a script may have forgotten them. A trial needs neither.
pub(super) fn warn_of_lost_terms(recipe: &Recipe, launch: &Launch) {
    let Some(base) = recipe.base.as_ref().map(|it| it.release.manifest().terms()) else { return };
    if base.admission != launch.terms.admission {
        tracing::warn!(
            "the base has other keys, so its servers cannot serve this release; give --keys to keep them"
        );
    }
    if !base.mirrors.is_empty() && launch.terms.mirrors.is_empty() {
        tracing::warn!("the base has a --mirror, and this release has none");
    }
}

pub(super) fn note(out: &Path, release: &Release, recipe: &Recipe) -> Result<(), Error> {
    let patterns = recipe.exclusions()?;
    if !patterns.is_empty() {
        let text = format!("{}\n{}\n", release.manifest().id(), patterns.join("\n"));
        files::write_durably(out.join(NOTE), text.as_bytes(), Readers::Anyone)?;
    }
    Ok(())
}

/// A folder of keys has had a release, unless it is that of a plain patch. A publisher's key may lie alone.
fn last_release(options: &LaunchOptions, earlier: &Earlier) -> Result<Option<Release>, Error> {
    let Some(out) = options.earlier_out() else { return Ok(None) };
    let path = public_manifest(out);
    let is_expected = options.keys.is_some() && !files::exists(&out.join(PATCH_MANIFEST))?;
    if !is_expected && !files::exists(&path)? {
        return Ok(None);
    }
    let published = files::read_manifest(&path)?;
    let amended = earlier.own.clone().filter(|it| it.id() == published.id());
    bases::open(amended.unwrap_or(published), &[out]).map(Some)
}

fn exclusions_of(release: &Release, outs: &[&Path]) -> Result<Option<Vec<String>>, Error> {
    for path in outs.iter().map(|out| out.join(NOTE)) {
        if !files::is_file(&path)? {
            continue;
        }
        let text = files::text(&files::read_small(&path)?);
        let mut lines = text.lines().map(String::from);
        if lines.next() == Some(release.manifest().id().to_string()) {
            return Ok(Some(Vec::from_iter(lines)).filter(|it| !it.is_empty()));
        }
    }
    Ok(None)
}
