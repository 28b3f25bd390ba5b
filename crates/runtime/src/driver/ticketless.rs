//! A player that has no ticket yet, and [fetches from the CDN](crate::tickets) meanwhile.
//!
//! Origins would only turn it away, and a whole launch may be in this state at once. So it calls none of them.

use std::collections::BTreeSet;

use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{Manifest, PeerId, Ticket};

use super::Driver;

/// The origins that the node has wanted to call, by their places in the manifest.
#[derive(Default)]
pub(super) struct Ticketless(BTreeSet<u8>);

impl Ticketless {
    /// `None` for a peer that may enter the swarm.
    pub(super) fn of(role: Role, manifest: &Manifest, ticket: Option<&Ticket>) -> Option<Self> {
        (role == Role::Player && ticket.is_none() && !manifest.terms().open).then(Self::default)
    }
}

impl Driver {
    pub(super) fn dial_origin(&mut self, index: u8) {
        match &mut self.ticketless {
            Some(Ticketless(wanted)) => _ = wanted.insert(index),
            None => self.links.dial_origin(index),
        }
    }

    /// To be called at every tick. The service or the launcher may have given a ticket.
    pub(super) fn look_for_a_ticket(&mut self) {
        let Some(controls) = self.ticketless.as_ref().and(self.controls()) else { return };
        let (manifest, key) = (&self.releases[0].manifest, PeerId(self.links.network().id()));
        let fits = |ticket: &Ticket| ticket.may_admit(manifest, &key).is_ok();
        if let Some(ticket) = controls.tickets().into_iter().rfind(fits)
            && let Some(Ticketless(wanted)) = self.ticketless.take()
        {
            self.machine.handle(self.at.now, Input::Ticket(ticket.naming(manifest)));
            wanted.into_iter().for_each(|it| self.links.dial_origin(it));
            let peers = self.releases.iter().flat_map(|it| &it.peer);
            peers.for_each(|it| it.asker.set_ticketless(false));
        }
    }
}
