//! A server watches for a withdrawal that is put beside its manifest. If it was down or cut off when
//! that was made, nobody else may be left to tell it.

use std::path::{Path, PathBuf};

use patchswarm_mirror::LazyClient;
use patchswarm_protocol::Role;
use patchswarm_trust::{Manifest, Statement};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::enquiries::ENQUIRY_MAX;
use super::joined;
use crate::location::enquire;
use crate::{Options, is_url, read_statements, statement_location};

/// Looks once a key interval, and ends when it has found one. Seeders are too many to keep asking a
/// web server, so they do that only while they are cut off.
pub(super) fn watch(options: &Options) -> impl Future<Output = Vec<Statement>> + use<> {
    let (manifest, client) = (options.manifest.clone(), LazyClient::default());
    let mut places: Vec<_> = options.location.iter().chain(&options.found_at).cloned().collect();
    places.retain(|place| !is_url(place) || options.part.role() == Role::Origin);
    async move {
        loop {
            sleep(manifest.terms().key_interval).await;
            for place in &places {
                let statements = match is_url(place) {
                    true => ask(place, &manifest, &client).await,
                    false => read(statement_location(place)).await,
                };
                let amended = manifest.amended_by_any(&statements.unwrap_or_default());
                if amended.withdrawal().is_some() {
                    return amended.statements().cloned().collect();
                }
            }
        }
    }
}

async fn ask(url: &Path, manifest: &Manifest, client: &LazyClient) -> Option<Vec<Statement>> {
    timeout(ENQUIRY_MAX, enquire(url.to_str()?, manifest, client)).await.ok()?.ok()
}

/// A file that is still being copied is read again next time. A pipe would never answer.
async fn read(path: PathBuf) -> Option<Vec<Statement>> {
    joined(spawn_blocking(move || path.is_file().then(|| read_statements(path).ok())?).await)
}
