//! The servers that amendments have named. A list replaces the last, but an origin may not have moved
//! yet, and a player may know only of a mirror that has been removed.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::{Exchange, exchange_statements, without_password};
use patchswarm_trust::{Manifest, Origin};

use crate::failure::Failure;

/// A file beside the publisher's key, with a line for each server, the newest last.
pub(crate) struct Earlier {
    path: PathBuf,
    lines: Vec<String>,
}

impl Earlier {
    /// It only adds to what is tried and printed, so a file that cannot be read stops nothing.
    pub(crate) fn read(publisher_key: &Path, manifest: &Manifest) -> Self {
        let path = publisher_key.with_file_name(format!("{:.16}.servers-so-far", manifest.id()));
        let bytes = files::read_own(path.as_path()).unwrap_or_else(|error| {
            tracing::warn!(%error, path = %path.display(), "removed mirrors may go unnamed");
            None
        });
        let text = String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned();
        Self { path, lines: text.lines().map(String::from).collect() }
    }

    pub(crate) fn note(&mut self, manifests: [&Manifest; 2]) {
        for terms in manifests.map(Manifest::terms) {
            let origins = terms.origins.iter().map(|it| format!("{} {}", it.key, it.address));
            let mirrors = terms.mirrors.iter().map(|it| format!("mirror {}", without_password(it)));
            for line in origins.chain(mirrors) {
                self.lines.retain(|it| *it != line);
                self.lines.push(line);
            }
        }
        let text = self.lines.join("\n") + "\n";
        if let Err(error) = files::write_durably(&self.path, text.as_bytes(), Readers::OwnerOnly) {
            tracing::warn!(%error, "a later withdrawal will not name the mirrors that are removed");
        }
    }

    /// Without their passwords.
    pub(crate) fn mirrors(&self) -> impl Iterator<Item = &str> {
        self.lines.iter().filter_map(|line| line.strip_prefix("mirror "))
    }

    /// Calls the `peers`, and then each silent origin where it was before. One that answers there gets
    /// that address in `peers`.
    pub(crate) fn exchange(
        &self,
        manifest: &Manifest,
        peers: &mut [Origin],
    ) -> Result<Exchange, Failure> {
        let mut all = exchange_statements(manifest, peers)?;
        // Every exchange falls back to those.
        let is_uncalled = |former: &Origin| !manifest.published_origins().contains(former);
        let silent = peers.iter().filter(|peer| !all.answered.contains(&peer.key));
        let moved = Vec::from_iter(silent.filter_map(|peer| self.former(peer)).filter(is_uncalled));
        if moved.is_empty() {
            return Ok(all);
        }
        let more = exchange_statements(manifest, &moved)?;
        for found in moved.iter().filter(|it| more.answered.contains(&it.key)) {
            peers.iter_mut().filter(|it| it.key == found.key).for_each(|it| it.clone_from(found));
        }
        all.manifest = all.manifest.amended_by_any(more.manifest.statements());
        all.replaced =
            more.replaced.filter(|it| it.outranks(all.replaced.as_ref())).or(all.replaced);
        all.answered.extend(more.answered);
        all.informed.extend(more.informed);
        Ok(all)
    }

    /// Only the last, since one that is dead costs a command 7 s.
    fn former(&self, origin: &Origin) -> Option<Origin> {
        let prefix = format!("{} ", origin.key);
        let mut noted = self.lines.iter().rev().filter_map(|line| line.strip_prefix(&prefix));
        let address = noted.find(|it| *it != origin.address)?.into();
        Some(Origin { key: origin.key, address })
    }
}
