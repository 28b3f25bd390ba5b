//! A server watches for a withdrawal that is put beside its manifest. If it was down or cut off when
//! that was made, nobody else may be left to tell it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_mirror::LazyClient;
use patchswarm_protocol::Role;
use patchswarm_trust::{Manifest, Statement};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::joined;
use crate::location::{ENQUIRY_MAX, enquire, unless_damaged};
use crate::{Error, Options, files, is_url, read_statements, statement_location};

type Found = Result<Vec<Statement>, Error>;

/// Looks once a key interval, and ends when it has found one. Seeders are too many to keep asking a
/// web server, so they do that only while they are cut off.
///
/// A file that is still being copied is read again next time. If it is then unchanged, and either a
/// damaged withdrawal of this very patch or the stump of one on our own disk, that is the error, as it
/// would be at a start.
pub(super) fn watch(options: &Options) -> impl Future<Output = Found> + use<> {
    let (manifest, client) = (options.manifest.clone(), LazyClient::default());
    let mut places: Vec<_> = options.location.iter().chain(&options.found_at).cloned().collect();
    places.retain(|place| !is_url(place) || options.part.role() == Role::Origin);
    async move {
        let (mut last_seen, mut warned) = (vec![Vec::new(); places.len()], BTreeSet::new());
        let mut stumps = vec![None; places.len()];
        loop {
            sleep(manifest.terms().key_interval).await;
            for ((place, last_seen), last_stump) in
                places.iter().zip(&mut last_seen).zip(&mut stumps)
            {
                let path = statement_location(place);
                let found = match is_url(place) {
                    true => ask(place, &manifest, &client).await,
                    false => read(path.clone()).await,
                };
                let stump = match &found {
                    Err(Error::Statement { .. }) if !is_url(place) => stump_at(path.clone()).await,
                    _ => None,
                };
                if std::mem::replace(last_stump, stump.clone()) == stump && stump.is_some() {
                    return found;
                }
                match &found {
                    Ok(_) => _ = warned.remove(place),
                    Err(error) if warned.insert(place) => {
                        tracing::warn!(%error, "still serving, though this may be a withdrawal");
                    }
                    Err(_) => {}
                }
                let statements = found.unwrap_or_default();
                let amended = manifest.amended_by_any(&statements);
                if amended.withdrawal().is_some() {
                    return Ok(amended.statements().cloned().collect());
                }
                if std::mem::replace(last_seen, statements.clone()) == statements {
                    unless_damaged(statements, &manifest)
                        .map_err(|reason| Error::Statement { path, reason })?;
                }
            }
        }
    }
}

/// The error is for a file that is there, and damaged.
async fn ask(url: &Path, manifest: &Manifest, client: &LazyClient) -> Found {
    match timeout(ENQUIRY_MAX, enquire(&url.to_string_lossy(), manifest, client)).await {
        Ok(found @ (Ok(_) | Err(Error::Statement { .. }))) => found,
        _ => Ok(Vec::new()),
    }
}

/// A pipe would never answer.
async fn read(path: PathBuf) -> Found {
    let read = move || if path.is_file() { read_statements(path) } else { Ok(Vec::new()) };
    joined(spawn_blocking(read).await)
}

/// The bytes of a file that does not parse, if they show that it was to be a withdrawal.
async fn stump_at(path: PathBuf) -> Option<Vec<u8>> {
    let bytes = joined(spawn_blocking(move || files::read_small(&path)).await).ok()?;
    (Statement::begins_as_withdrawal(&bytes) && Statement::from_file(&bytes).is_err())
        .then_some(bytes)
}
