//! The one port on which a server that follows channels serves all its releases.
//!
//! The release that opens it decides where it is, and which others fit. So one that was made wrongly
//! must not keep it.

use std::collections::BTreeSet;
use std::sync::Arc;

use patchswarm_runtime::{Archive, Error, Host};
use patchswarm_trust::{Manifest, PatchId};

#[derive(Default)]
pub(super) struct Port {
    /// With the release that opened it.
    host: Option<(Arc<Host>, PatchId)>,
    /// Those that could not open it.
    failed: BTreeSet<PatchId>,
}

impl Port {
    /// The release holds what this returns for as long as it uses the port.
    pub(super) fn join(
        &mut self,
        manifest: &Manifest,
        archive: &Archive,
    ) -> Result<Arc<Host>, Error> {
        self.host
            .take_if(|(host, _)| Arc::strong_count(host) == 1 && host.admit(manifest).is_err());
        let (host, _) = match &mut self.host {
            Some(open) => open,
            none => none.insert((
                Host::lasting(manifest.clone())?.with_archive(archive).into(),
                manifest.id(),
            )),
        };
        host.admit(manifest).map(|_| host.clone())
    }

    /// Fails if the port is open, and has other origins than this release.
    pub(super) fn admit(&self, manifest: &Manifest) -> Result<(), Error> {
        self.host.iter().try_for_each(|(host, _)| host.admit(manifest).map(drop))
    }

    /// For a release that has found that the port cannot be opened. Says whether any of the `listed`
    /// has yet to try its own address.
    pub(super) fn give_way(
        &mut self,
        patch: PatchId,
        mut listed: impl Iterator<Item = PatchId>,
    ) -> bool {
        self.failed.extend(self.host.take_if(|(_, opener)| *opener == patch).map(|_| patch));
        listed.any(|it| !self.failed.contains(&it))
    }
}
