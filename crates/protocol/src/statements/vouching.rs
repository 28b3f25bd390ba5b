//! An origin with a new disk may have lost a withdrawal that it had confirmed. It says no yes until the
//! publisher, or an origin that says yes itself, has vouched for the release.
//!
//! The link proves who vouches, and that it does so now. So the message needs no signature and no nonce.

use std::collections::BTreeSet;

use patchswarm_trust::PeerId;

use super::{Order, Statements};
use crate::wire::Message;
use crate::{LinkId, Output, Role};

#[derive(Default)]
pub(super) struct Vouching {
    /// See [`Heard::AwaitsVouch`](super::Heard::AwaitsVouch).
    pub(super) is_awaited: bool,
    /// We are the publisher, and call in order to vouch.
    pub(super) is_offered: bool,
    /// The open links to origins on which we have vouched.
    told: BTreeSet<LinkId>,
}

impl Statements {
    /// Says whether this peer may vouch.
    pub(super) fn take_vouch(&mut self, peer: &PeerId) -> bool {
        let may_vouch = self.cx.is_origin(peer) || *peer == self.cx.manifest.publisher();
        if may_vouch && std::mem::take(&mut self.vouching.is_awaited) {
            self.cx.order(Order::Vouched);
            self.keep();
        }
        may_vouch
    }

    /// Only an update needs a yes, so nobody waits for this on a plain patch.
    pub(super) fn vouch_to_origins(&mut self) {
        if self.cx.role() != Some(Role::Origin)
            || self.cx.manifest.index().is_none()
            || self.word().speaks_for == 0
        {
            return;
        }
        let open = BTreeSet::from_iter(self.links.ids(false));
        let untold = open.difference(&self.vouching.told);
        self.cx.outputs.extend(untold.map(|&link| Output::Send(link, Message::Vouch)));
        self.vouching.told = open;
    }
}
