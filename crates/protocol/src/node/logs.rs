//! What follows from a new part of an origin's log.

use patchswarm_trust::{LogPart, PeerId};

use super::Node;
use crate::LinkId;

impl Node {
    pub(super) fn on_log(&mut self, link: LinkId, part: LogPart) {
        let Self { cx, evidence, routes, .. } = self;
        let names = evidence.logs.received(cx, link, part);
        let suspended = evidence.culprits.list(cx, &names);
        if !suspended.is_empty() {
            evidence.proofs.listed(cx, &suspended, Some(link), routes);
            self.suspend(&suspended);
        }
    }

    fn suspend(&mut self, suspended: &[PeerId]) {
        let Self { cx, evidence, routes, .. } = self;
        suspended.iter().for_each(|&it| evidence.suspects.convicted(cx, it));
        let mut owed = evidence.accusations.listed(cx, suspended);
        owed.retain(|_| evidence.proofs.may_hurry_as_witness(cx));
        // A call that has not brought its hello yet is one that the culprit is making now.
        owed.extend(self.mesh.callers().filter(|caller| suspended.contains(caller)));
        evidence.proofs.want(cx, &owed, routes);
        self.shut_out(suspended);
    }
}
