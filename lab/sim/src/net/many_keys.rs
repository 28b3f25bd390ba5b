//! A process that makes and takes calls under many keys, which share its line.

use std::collections::BTreeSet;

use patchswarm_protocol::LinkId;
use patchswarm_trust::PeerId;

use super::Net;

pub(super) struct ManyKeys {
    keys: BTreeSet<PeerId>,
    /// Calls that came for a key that it does not hold.
    strays: u64,
}

impl Net {
    pub(crate) fn use_keys(&mut self, keys: BTreeSet<PeerId>) {
        self.many_keys = Some(ManyKeys { keys, strays: 0 });
    }

    /// The key at our end of a link.
    pub(crate) fn own_key(&self, link: LinkId) -> PeerId {
        self.links.get(&link).and_then(|link| link.own.as_deref().copied()).unwrap_or(self.identity)
    }

    /// The key at its other end.
    pub(crate) fn peer_key(&self, link: LinkId) -> Option<PeerId> {
        self.links.get(&link).map(|link| link.peer)
    }

    pub(crate) fn stray_calls(&self) -> u64 {
        self.many_keys.as_ref().map_or(0, |many| many.strays)
    }

    pub(super) fn holds_key(&mut self, key: &PeerId) -> bool {
        let Some(many) = &mut self.many_keys else { return *key == self.identity };
        let holds = many.keys.contains(key);
        many.strays += u64::from(!holds);
        holds
    }
}
