//! Judging without keys: a node as the witness, the holder and the forwarder of audits.

use std::collections::BTreeSet;
use std::time::Duration;

use patchswarm_trust::{Audit, AuditId, Review};

use super::Node;
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::{AuditRelay, Audits, Reviewer, Reviews};
use crate::mesh::Mesh;
use crate::store::{Held, Refuted};
use crate::transfer::Download;
use crate::{Fault, LinkId, Time};

/// As many as a seal goes to.
const PARENTS_ASKED: usize = 2;

#[derive(Default)]
pub(super) struct Auditing {
    pub(super) ours: Audits,
    pub(super) reviews: Reviews,
    relay: AuditRelay,
}

impl Auditing {
    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.ours.unlinked(link);
        self.reviews.unlinked(link);
        self.relay.unlinked(link);
    }
}

impl Node {
    /// Whether anything about a culprit waits for a time.
    pub(super) fn has_evidence_in_hand(&self) -> bool {
        self.evidence.is_under_way() || self.auditing.reviews.has_waiting()
    }

    pub(super) fn tick_audits(&mut self) {
        let Self { cx, auditing, mesh, routes, download, .. } = self;
        let key_age = self.keyring.key_age(cx).unwrap_or(Duration::MAX);
        auditing.reviews.tick(cx);
        auditing.relay.tick(cx);
        self.timers.block_overdue = self.gate.overdue_at(cx, &self.inventory, key_age);
        // While our own checks are unfinished, the verdicts that we lack may be late only by our own doing.
        if self.gate.is_checking() || !cx.workload.may_audit(cx.now, cx.interval) {
            return;
        }
        let overdue = match self.timers.block_overdue {
            Some(at) if at < cx.now => self.gate.overdue(cx, &self.inventory, key_age),
            _ => Default::default(),
        };
        // A failed block is dear to pass on, and an audit finds a distant holder for a few bytes.
        let is_stuck = |&(held, since): &(&Held, Time)| {
            let holders = download.holders(held.header().generation());
            let origins = holders.iter().filter(|&&link| routes.is_origin(link));
            let is_unread = self.evidence.accusations.is_unread(held.header().signer());
            let patience = match origins.map(|&link| mesh.silence(cx, link)).min() {
                // It may only be busy, and audits would all end on that same line. But it may not hear us.
                Some(silence) if silence < cx.interval / 2 && !is_unread => cx.interval * 3 / 4,
                Some(_) => cx.interval / 3,
                None => cx.interval / 8,
            };
            holders.is_empty() || cx.now - since > patience
        };
        let failed = self.evidence.accusations.unproven().filter(is_stuck).map(|it| it.0).collect();
        auditing.ours.tick(cx, overdue, failed, |cx, generation| {
            reviewers(cx, (mesh, routes, download), generation)
        });
    }

    pub(super) fn on_audit(&mut self, link: LinkId, audit: Audit, hops_left: u8) {
        let Self { cx, auditing, mesh, routes, download, .. } = self;
        let generation = audit.generation;
        let is_whole = self.inventory.is_whole(generation);
        if is_whole {
            auditing.reviews.asked(cx, link, audit.clone(), hops_left);
        }
        if (!is_whole || self.announcer.disclaims()) && generation < cx.generations() {
            let reviewers = |cx: &Context| reviewers(cx, (mesh, routes, download), generation);
            auditing.relay.pass_on(cx, link, (audit, hops_left), reviewers);
        }
    }

    pub(super) fn on_review(&mut self, link: LinkId, id: AuditId, review: Review) {
        let Self { cx, auditing, gate, inventory, .. } = self;
        if !review.is_possible(&cx.manifest) {
            return cx.blame(link, Fault::Forgery);
        }
        let from = (link, self.routes.is_origin(link));
        let failed = self.evidence.accusations.unproven().map(|it| it.0);
        let waiting = |generation| {
            let held = gate.answerable(inventory).chain(failed);
            held.filter(|held| held.header().generation() == generation).collect()
        };
        if !auditing.ours.reviewed(cx, from, (id, &review), waiting) {
            auditing.relay.reviewed(cx, link, id, review);
        }
    }

    /// A quote that came on this link has shown these blocks of ours to be wrong.
    pub(super) fn on_refuted(&mut self, link: LinkId, generation: u32, refuted: Vec<Refuted>) {
        let Self { cx, gate, inventory, .. } = self;
        let mut convictions = Vec::new();
        for (arrival, conviction) in refuted {
            gate.refuted(cx, (generation, arrival), conviction.is_some(), inventory);
            convictions.extend(conviction);
            self.auditing.ours.found(cx, link, generation);
        }
        for conviction in convictions {
            self.download.cheated(&self.cx);
            self.evidence.witness(&self.cx, conviction.culprit());
            self.expel(conviction, None, None);
        }
    }
}

fn reviewers(
    cx: &Context,
    (mesh, routes, download): (&Mesh, &Routes, &Download),
    generation: u32,
) -> Vec<Reviewer> {
    let holders = BTreeSet::from_iter(download.holders(generation));
    let mut parents = routes.suppliers(cx, None);
    parents.truncate(PARENTS_ASKED);
    let reviewer = |link| {
        let (peer, role) = (mesh.live_peer(cx, link)?, mesh.neighbour(link)?.role);
        Some(Reviewer {
            link,
            peer,
            role,
            is_holder: holders.contains(&link),
            is_parent: parents.contains(&link),
            is_nearer: routes.is_nearer(cx, link),
        })
    };
    // A relayed link crosses a server's line twice, ahead of the very tag pages that we wait for.
    let is_relayed = |link| mesh.neighbour(link).is_some_and(|it| it.relayed);
    let has_origin = holders.iter().any(|&link| routes.is_origin(link) && !is_relayed(link));
    let neighbours = mesh.neighbours().filter(|&link| !(has_origin && is_relayed(link)));
    neighbours.filter_map(reviewer).collect()
}
