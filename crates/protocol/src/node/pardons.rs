//! Letting culprits in again, when the ledger has an amnesty or their proofs have lapsed.

use std::collections::BTreeSet;

use patchswarm_trust::{Ledger, Manifest, PeerId};

use super::Node;
use super::evidence::seek_proofs;
use crate::{Event, Output};

/// Proofs are looked through for lapsed ones when the ledger's date passes into another such span.
const REVIEW_EVERY_MS: u64 = 7 * 24 * 3_600_000;

impl Node {
    pub(super) fn mind_the_ledgers_date(&mut self, former: &Manifest) {
        let cx = &mut self.cx;
        if cx.manifest.date() == former.date() {
            return;
        }
        self.timers.ledger = Some(cx.now);
        let terms = |it: &Ledger| (it.signed_ms() / REVIEW_EVERY_MS, it.keys().amnesties.len());
        let has_culprits = self.evidence.culprits.count_shut_out() + self.evidence.logs.total() > 0;
        let is_due = cx.manifest.ledger().map(terms) != former.ledger().map(terms)
            || self.evidence.logs.has_void(cx);
        if has_culprits && is_due {
            cx.outputs.push_back(Output::ReviewProofs(cx.manifest.clone()));
        }
    }

    /// Logs go only now, so that an origin lists again just the culprits whose proofs stand.
    pub(super) fn on_proofs_voided(&mut self, voided: &[PeerId]) {
        let Self { cx, evidence, mesh, .. } = self;
        let (unlisted, listed) = evidence.logs.forget_void(cx);
        if voided.is_empty() && unlisted.is_empty() {
            return;
        }
        let pardoned = evidence.culprits.forget(cx, voided, &unlisted);
        let to_list =
            BTreeSet::from_iter(unlisted.into_iter().filter(|it| evidence.culprits.is_proven(it)));
        evidence.proofs =
            seek_proofs(cx, &evidence.culprits, to_list.iter().copied().collect(), listed);
        for (link, neighbour) in mesh.neighbours().filter_map(|it| Some((it, mesh.neighbour(it)?)))
        {
            evidence.proofs.linked(link, neighbour.role, &evidence.culprits);
        }
        if !pardoned.is_empty() {
            cx.report(Event::Pardoned { culprits: pardoned });
        }
        to_list.into_iter().for_each(|it| self.list_if_origin(it));
    }
}
