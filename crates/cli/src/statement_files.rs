//! The files of statements that the publisher's commands write, and find again.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Error, read_with_servers, servers_location, statement_location, withdrawal_location,
};
use patchswarm_trust::{Change, Identity, Manifest, Statement};
use patchswarm_update::Release;

/// Says that a new release is current: beside its manifest, and beside its objects for the mirrors.
pub(crate) fn write_current(
    public: &Path,
    release: &Manifest,
    publisher: &Identity,
) -> Result<(), Error> {
    in_public(public, release)
        .iter()
        .try_for_each(|path| write_statements(path, release, publisher))
}

/// A withdrawal lies alone at `path`, which every launcher can read. It waits only so long for its
/// turn, so one may have been written there meanwhile, and that stays.
pub(crate) fn write_statements(
    path: &Path,
    manifest: &Manifest,
    publisher: &Identity,
) -> Result<(), Error> {
    let present = manifest.amended_by_any(&read_with_servers(path.into()).unwrap_or_default());
    if let (None, Some(reason)) = (manifest.withdrawal(), present.withdrawal()) {
        return Err(Error::Withdrawn(reason.into()));
    }
    let write = |path: &Path, file: Vec<u8>| files::write_durably(path, &file, Readers::Everyone);
    let mut rest =
        Vec::from_iter(manifest.statements().filter(|&it| Some(it) != manifest.statement()));
    if manifest.withdrawal().is_some()
        && !rest.is_empty()
        && let Err(error) = write(&servers_location(path), Statement::to_file(rest.drain(..)))
    {
        tracing::warn!(%error, "the last list of servers was not kept");
    }
    let is_current = manifest.withdrawal().is_none() && is_confirmed_by_a_file(manifest);
    let current = is_current.then(|| current_at(path, manifest, publisher)).transpose()?;
    write(path, Statement::to_file(manifest.statement().into_iter().chain(&current).chain(rest)))?;
    if let Some(copy) = second_copy(path, manifest)
        && let Err(error) = write(&copy, Statement::to_file(manifest.statement()))
    {
        tracing::warn!(%error, "the withdrawal has no second copy");
    }
    Ok(())
}

/// Where the statement at this path or URL belongs too, if it withdraws a release.
pub(crate) fn second_copy(statement: &Path, manifest: &Manifest) -> Option<PathBuf> {
    (manifest.withdrawal().is_some() && is_confirmed_by_a_file(manifest))
        .then(|| withdrawal_location(statement, manifest.id()))
}

/// Only an update needs a yes, so a patch that is no release has no use for one.
fn is_confirmed_by_a_file(manifest: &Manifest) -> bool {
    manifest.index().is_some() && manifest.has_current_statement()
}

/// The files beside the `manifest` and in the keys' folders that say that it is current, but for `path`.
pub(crate) fn saying_yes(
    manifest: &Path,
    keys: &[&PathBuf],
    release: &Manifest,
    path: &Path,
) -> Vec<PathBuf> {
    let folders = manifest.canonicalize().map(|it| it.with_file_name("")).into_iter();
    let files = folders
        .chain(keys.iter().map(|key| key.with_file_name("public")))
        .flat_map(|it| in_public(&it, release));
    let mut files = Vec::from_iter(files.filter_map(|it| it.canonicalize().ok()));
    files.sort();
    files.dedup();
    let is_current =
        |it: &Statement| matches!(it.change, Change::Current { .. }) && release.is_signed(it);
    files.retain(|it| {
        path.canonicalize().ok().as_ref() != Some(it)
            && read_with_servers(it.clone()).unwrap_or_default().iter().any(is_current)
    });
    files
}

/// The manifest under any statement that a command has left in this folder of keys, whether it was
/// given the manifest's path or its URL.
pub(crate) fn amended_in(keys: &Path, manifest: &Manifest) -> Result<Manifest, Error> {
    let mut manifest = manifest.clone();
    for path in statements_in(keys, &manifest) {
        manifest = manifest.amended_by_any(&read_with_servers(path)?);
    }
    Ok(manifest)
}

pub(crate) fn statements_in(keys: &Path, manifest: &Manifest) -> Vec<PathBuf> {
    let release = keys.join("public").is_dir().then(|| Path::new("public").join(Release::MANIFEST));
    let names = [format!("{:.16}", manifest.id()).into(), "patch.manifest".into()];
    names.into_iter().chain(release).map(|name| statement_location(&keys.join(name))).collect()
}

fn in_public(public: &Path, release: &Manifest) -> [PathBuf; 2] {
    [Release::patch_name(release), Release::MANIFEST]
        .map(|name| statement_location(&public.join(name)))
}

fn current_at(path: &Path, manifest: &Manifest, publisher: &Identity) -> Result<Statement, Error> {
    let folder = path.with_file_name(".").canonicalize().to("find the folder of", path)?;
    let home = Change::home(manifest.id(), &folder.join(path.file_name().unwrap_or_default()));
    let serial = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    Ok(Statement::issue(manifest, publisher, Change::Current { serial, expires_ms: None, home }))
}
