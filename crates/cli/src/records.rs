//! What a server has kept about a release. Every server starts each of its releases through [`recall`],
//! so that none forgets what it knew under other options.

use std::path::{Path, PathBuf};

use patchswarm_protocol::statements::{Answer, Meaning, Place};
use patchswarm_runtime::files::{self, FileContext, Readers};
use patchswarm_runtime::{
    Archive, Error, Host, Manifest, NOTE, Options, Part, amended_manifest, is_url, move_records,
    read_with_servers, statement_location,
};
use patchswarm_trust::{Statement, StatementError};
use patchswarm_update::Release;

/// Holds a state folder for each release, but for one that is given as MANIFEST.
pub(crate) const INNER: &str = "also";

/// Gives the release's manifest all the statements that are kept, and moves its culprits and proofs to
/// where this run looks for them. `top` is the server's state folder, and it may once have had the `former`.
pub(crate) fn recall(
    options: &mut Options,
    (top, former): (&Path, &[PathBuf]),
    archive: &Archive,
) -> Result<(), Error> {
    options.manifest = with_kept_statements(&options.manifest, (top, former), archive)?;
    options.also_at.extend(archive.places(&options.manifest));
    let inner = inner_state(top, &options.manifest);
    move_records(if options.state == top { &inner } else { top }, &options.state, &options.manifest)
}

/// The first half of [`recall`]. A withdrawal that it finds anywhere goes into the archive.
pub(crate) fn with_kept_statements(
    manifest: &Manifest,
    (top, former): (&Path, &[PathBuf]),
    archive: &Archive,
) -> Result<Manifest, Error> {
    let mut manifest = archive.recall(manifest)?;
    for top in former.iter().map(PathBuf::as_path).chain([top]) {
        for state in [top, &inner_state(top, &manifest)] {
            manifest = amended_manifest(state, &manifest)?;
        }
    }
    keep_withdrawal(archive, &manifest);
    Ok(manifest)
}

/// A full disk must not keep a server from telling of it meanwhile.
pub(crate) fn keep_withdrawal(archive: &Archive, manifest: &Manifest) {
    if let Err(error) = archive.keep(manifest) {
        tracing::warn!(%error, "once this release is dropped, its withdrawal may no longer be told");
    }
}

/// Gives the manifest the statements that lie with the files that the operator has named. The peer goes
/// on reading the notes, and so says no yes while one cannot be read.
pub(crate) fn recall_notes(options: &mut Options) -> Result<(), Error> {
    let (notes, written) = (withdrawal_notes(options)?, as_written(options));
    let mut unread = Ok(());
    for path in notes.iter().chain(&written) {
        match read_with_servers(path.clone()) {
            Ok(found) => options.manifest = options.manifest.amended_by_any(&found),
            Err(error @ Error::File { .. }) if written.contains(path) => unread = Err(error),
            Err(_) => {}
        }
    }
    options.also_at.extend(notes);
    match options.manifest.withdrawal() {
        None => written.into_iter().try_for_each(|it| refuse_damaged(it, options)).and(unread),
        Some(_) => Ok(()),
    }
}

pub(crate) fn has_a_patchs_name(path: &Path) -> bool {
    path.ends_with(Release::OBJECTS) || path.ends_with(Release::PAYLOADS)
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
    let is_anothers = Statement::from_file(&bytes).is_err() && path.with_extension("").exists();
    let answer = Answer::File { bytes, second: Vec::new() };
    let meaning = answer.read(&options.manifest, &Place::File(path.with_extension(""))).meaning;
    if meaning == Meaning::DamagedWithdrawal && !is_anothers {
        Err(Error::Statement { path, reason: StatementError::Malformed })
    } else {
        Ok(())
    }
}

/// Where a server notes a withdrawal: beside its patch or public folder, which may be copied afresh, and
/// in a public folder, since it may be moved. The default state folder is named after the first release
/// or its key, so the next run may well have another.
fn withdrawal_notes(options: &Options) -> Result<Vec<PathBuf>, Error> {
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

/// To be called once the peer has reported a withdrawal, which its state folder then has.
pub(crate) fn archive_withdrawal(options: &Options) -> Option<Manifest> {
    let manifest = amended_manifest(&options.state, &options.manifest).ok()?;
    let archive = options.host.as_ref().and_then(Host::archive);
    archive.into_iter().for_each(|it| keep_withdrawal(it, &manifest));
    manifest.withdrawal().is_some().then_some(manifest)
}

/// The same, for a server that is given its files. It leaves its notes with those.
pub(crate) fn note_withdrawal(options: &Options) {
    let Some(manifest) = archive_withdrawal(options) else { return };
    let file = Statement::to_file(manifest.statements());
    let write = |note: PathBuf| files::write_durably(&note, &file, Readers::Anyone);
    let written = match withdrawal_notes(options) {
        Ok(notes) => notes.into_iter().map(write).collect(),
        Err(error) => vec![Err(error)],
    };
    if let Some(Err(error)) = written.first().filter(|_| written.iter().all(Result::is_err)) {
        tracing::warn!(%error, "only this state folder knows of the withdrawal; keep it with --state");
    }
}

/// A seeder's default state folder once lay beside its first release's payloads, and may know of a
/// withdrawal of any.
pub(crate) fn former_state(options: &Options) -> Option<PathBuf> {
    let Part::Seeder { path, .. } = &options.part else { return None };
    Some(files::with_suffix(path, ".seed-state")).filter(|it| files::is_folder(it).unwrap_or(true))
}

pub(crate) fn inner_state(top: &Path, manifest: &Manifest) -> PathBuf {
    top.join("also").join(format!("{:.16}", manifest.id()))
}
