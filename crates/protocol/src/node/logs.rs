//! What follows from a new part of an origin's log.

use std::collections::BTreeSet;

use patchswarm_trust::{CulpritId, LogPart, PeerId, ShortPage};

use super::Node;
use crate::LinkId;

impl Node {
    pub(super) fn on_log(&mut self, link: LinkId, part: LogPart) {
        let Self { cx, evidence, routes, .. } = self;
        let names = evidence.logs.received(cx, link, part);
        let suspended = evidence.culprits.list(cx, &names);
        if !suspended.is_empty() {
            let lacked = Vec::from_iter(suspended.iter().copied().map(CulpritId::Key));
            evidence.proofs.listed(cx, &lacked, routes);
            self.suspend(&suspended);
        }
    }

    /// Only the keys that we deal with are looked for now. Any other is, when it calls.
    pub(super) fn on_short_page(&mut self, link: LinkId, page: &ShortPage) {
        let (Self { cx, evidence, routes, mesh, .. }, ids) = (&mut *self, &page.culprits);
        if !evidence.logs.received_short(cx, link, page) {
            return;
        }
        let proven = evidence.culprits.list_short(cx, ids);
        evidence.proofs.identified(&proven);
        let proven = BTreeSet::from_iter(proven.into_iter().map(|(name, _)| name));
        let lacked = Vec::from_iter(ids.iter().filter(|name| !proven.contains(name)));
        evidence.proofs.listed(cx, &lacked, routes);

        let accused = evidence.accusations.signers().chain(evidence.suspects.signers());
        let met = mesh.known_keys().chain(accused).filter(|key| ids.find(key).is_some());
        let suspended = evidence.culprits.recognise(cx, Vec::from_iter(BTreeSet::from_iter(met)));
        self.suspend(&suspended);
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
