//! The statements that lie with the files that a server is given.
//!
//! A server's default state folder is named after its first release or its key, so the next run may well have another.
//! It therefore leaves a marker of each withdrawal with the release's own files.

use std::path::{Path, PathBuf};

use patchswarm_protocol::statements::{Answer, Meaning, Place};
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Error, Manifest, NOTE, Options, Part, is_url, read_with_servers, statement_location,
};
use patchswarm_trust::{Ledger, Statement, StatementError};
use patchswarm_update::Release;

use super::payloads::has_a_patchs_name;

/// Gives the manifest what those files say. The peer goes on reading the markers, and so confirms nothing while one
/// cannot be read.
pub(super) fn recall(options: &mut Options) -> Result<(), Error> {
    let (markers, written) = (markers(options)?, as_written(options));
    let mut unread = Ok(());
    for path in markers.iter().chain(&written) {
        match under_file(&options.manifest, path) {
            Ok(manifest) => options.manifest = manifest,
            Err(error @ Error::File { .. }) if written.contains(path) => unread = Err(error),
            Err(_) => {}
        }
    }
    options.also_at.extend(markers);
    match options.manifest.withdrawal() {
        None => written.into_iter().try_for_each(|it| refuse_damaged(it, options)).and(unread),
        Some(_) => Ok(()),
    }
}

fn under_file(manifest: &Manifest, path: &Path) -> Result<Manifest, Error> {
    match files::is_file(path)?
        .then(|| files::read_small(path))
        .transpose()?
        .map(|it| Ledger::from_copy(&it))
    {
        Some(Ok(ledger)) => Ok(manifest.with_ledger(&ledger).0),
        _ => Ok(manifest.amended_by_any(&read_with_servers(path.into())?)),
    }
}

/// A statement's file that was put beside the manifest under the name that `withdraw` or `amend` gave it.
fn as_written(options: &Options) -> Vec<PathBuf> {
    let id = format!("{:.16}", options.manifest.id());
    let places = options.location.iter().chain(&options.found_at).filter(|it| !is_url(it));
    let names = [&id, "patch.manifest", Release::MANIFEST];
    let paths =
        places.flat_map(|it| names.map(|name| statement_location(&it.with_file_name(name))));
    paths.filter(|it| files::is_file(it).unwrap_or(true)).collect()
}

/// Fails for a damaged withdrawal. One that does not parse names no patch, so it is left to any
/// manifest that has its name.
fn refuse_damaged(path: PathBuf, options: &Options) -> Result<(), Error> {
    let bytes = files::read_small(&path)?;
    let is_anothers =
        Statement::from_file(&bytes).is_err() && files::exists(&path.with_extension(""))?;
    let answer = Answer::File { bytes, second: Vec::new() };
    let meaning = answer.read(&options.manifest, &Place::File(path.with_extension(""))).meaning;
    if meaning == Meaning::DamagedWithdrawal && !is_anothers {
        Err(Error::Statement { path, reason: StatementError::Malformed })
    } else {
        Ok(())
    }
}

/// Beside the patch or the public folder, which may be copied afresh, and in a public folder, since it may be moved.
fn markers(options: &Options) -> Result<Vec<PathBuf>, Error> {
    let (Part::Origin { path, .. } | Part::Seeder { path, .. }) = &options.part else {
        return Ok(Vec::new());
    };
    let name = format!("{:.16}.{NOTE}", options.manifest.id());
    let is_release = options.manifest.index().is_some() && has_a_patchs_name(path);
    let served = if is_release { path.with_file_name(".") } else { path.clone() };
    let served = files::if_present(served.canonicalize()).to("read", &served)?;
    let beside = served.iter().map(|it| it.with_file_name(&name));
    Ok(beside.chain(served.iter().filter(|_| is_release).map(|it| it.join(&name))).collect())
}

/// Leaves the markers, if the `manifest` is withdrawn.
pub(super) fn leave(options: &Options, manifest: &Manifest) {
    if manifest.withdrawal().is_none() {
        return;
    }
    let file = Statement::to_file(manifest.statements());
    let write = |marker: PathBuf| files::write_durably(&marker, &file, Readers::Anyone);
    let written = match markers(options) {
        Ok(markers) => markers.into_iter().map(write).collect(),
        Err(error) => vec![Err(error)],
    };
    if let Some(Err(error)) = written.first().filter(|_| written.iter().all(Result::is_err)) {
        tracing::warn!(%error, "only this state folder knows of the withdrawal; keep it with --state");
    }
}
