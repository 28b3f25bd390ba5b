//! The one port on which a server that follows channels serves all its releases.
//!
//! The release that opens it decides where it is, so one that was made wrongly must not keep it. Those that use it
//! decide which others fit.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use patchswarm_runtime::{Error, Host, LoneDesk};
use patchswarm_trust::{Manifest, PatchId};

#[derive(Default)]
pub(super) struct Port {
    /// With the release that opened it.
    host: Option<(Host, Manifest)>,
    /// Holds the port of an origin for as long as no release does.
    desk: Option<LoneDesk>,
    users: Vec<(Weak<Host>, Manifest)>,
    /// Those that could not open it.
    failed: BTreeSet<PatchId>,
}

impl Port {
    /// The release holds what this returns for as long as it uses the port.
    pub(super) fn join(&mut self, manifest: &Manifest) -> Result<Arc<Host>, Error> {
        self.users.retain(|(it, _)| it.strong_count() > 0);
        self.admit(manifest)?;
        self.host
            .take_if(|(_, opener)| self.users.is_empty() && Host::admit(opener, manifest).is_err());
        self.desk = None;
        let (host, _) = match &mut self.host {
            Some(open) => open,
            none => none.insert((Host::lasting(manifest.clone())?, manifest.clone())),
        };
        let held = Arc::new(host.clone());
        self.users.push((Arc::downgrade(&held), manifest.clone()));
        Ok(held)
    }

    /// Opens it for the studio's calls, unless it is open. A release would report a port that cannot be opened.
    pub(super) fn staff(&mut self, open: impl FnOnce() -> Option<Result<LoneDesk, Error>>) {
        if self.host.is_none() && self.desk.is_none() {
            self.desk = open().and_then(Result::ok);
        }
    }

    /// Fails if the port is used by a release with other origins than this one.
    pub(super) fn admit(&self, manifest: &Manifest) -> Result<(), Error> {
        let mut users = self.users.iter().filter(|(it, _)| it.strong_count() > 0);
        users.try_for_each(|(_, it)| Host::admit(it, manifest))
    }

    /// For a release that has found that the port cannot be opened. Says whether any of the `listed`
    /// has yet to try its own address.
    pub(super) fn give_way(
        &mut self,
        patch: PatchId,
        mut listed: impl Iterator<Item = PatchId>,
    ) -> bool {
        self.failed.extend(self.host.take_if(|(_, opener)| opener.id() == patch).map(|_| patch));
        listed.any(|it| !self.failed.contains(&it))
    }
}
