//! Suspect blocks on their way to someone who holds their generation and can build a proof.
//!
//! A charge that has been verified is as good as one that we saw fail, and any one convicts. So
//! there is one case for each signer, however many neighbours bring blocks against it.

mod couriers;
mod inquiries;
mod rounds;

use std::time::Duration;

use patchswarm_trust::{PeerId, Sketch};

use self::couriers::Couriers;
use self::inquiries::Inquiry;
use self::rounds::ROUNDS_QUICK;
use super::Charge;
use crate::allowance::Allowance;
use crate::context::Context;
use crate::wire::{LIST_MAX, Message};
use crate::{LinkId, Time};

/// One for each of a player's neighbours. Each case holds a block.
const OWN_CASES_MAX: usize = 32;

/// Kept apart, so that neighbours cannot crowd out what we saw ourselves.
const RELAYED_CASES_MAX: usize = 16;

/// More than any route to an origin is long.
const HOPS: u8 = 16;

/// A case that has brought no proof in this many intervals lapses: one of our own, and one that we
/// relay for a neighbour, who will ask again if need be.
const CASE_LIFE: (u32, u32) = (16, 2);

#[derive(Default)]
pub(crate) struct Cases {
    open: Vec<Case>,
    pub(crate) couriers: Couriers,
    /// Signers whose cases neighbours have not been told of.
    unannounced: Vec<PeerId>,
    uplink: Allowance,
    /// What one suspect takes from that.
    suspect_time: Duration,
    inquiries: Allowance,
}

struct Case {
    charge: Charge,
    /// A block of this signer's failed our own check.
    own: bool,
    /// The neighbours that wait for the proof.
    accusers: Vec<LinkId>,
    hops_left: u8,
    opened_at: Time,
    /// An origin has named the signer, and only the proof is lacking.
    is_shelved: bool,
    rests_until: Time,
    /// Made for the first holder that is asked, and those who have been, oldest first.
    sketch: Option<Sketch>,
    inquiries: Vec<Inquiry>,
    /// A holder that we trust has been asked, so the block itself need not travel yet.
    blocks_rest_until: Time,
    rounds: u32,
    round_ends_at: Time,
    /// Those who have had it in this round, and in earlier ones.
    awaited: Vec<LinkId>,
    tried: Vec<LinkId>,
}

impl Case {
    fn new(cx: &Context, charge: Charge, own: bool) -> Self {
        Self {
            charge,
            own,
            accusers: Vec::new(),
            hops_left: 0,
            opened_at: cx.now,
            is_shelved: false,
            rests_until: cx.now,
            sketch: None,
            inquiries: Vec::new(),
            blocks_rest_until: cx.now,
            rounds: 0,
            round_ends_at: cx.now,
            awaited: Vec::new(),
            tried: Vec::new(),
        }
    }

    fn signer(&self) -> PeerId {
        self.charge.claim.signer()
    }

    /// Whether the deadline can still be met, and nobody else has seen to that.
    fn is_urgent(&self, cx: &Context) -> bool {
        !self.is_shelved && cx.now - self.opened_at < cx.interval * 2
    }

    fn has_lapsed(&self, cx: &Context) -> bool {
        cx.now - self.opened_at >= cx.interval * if self.own { CASE_LIFE.0 } else { CASE_LIFE.1 }
    }
}

impl Cases {
    /// A block failed our own check. A case that has long brought nothing starts afresh with it.
    pub(crate) fn open(&mut self, cx: &Context, charge: Charge) {
        let is_stale = |case: &Case| cx.now - case.opened_at > cx.interval * 2;
        self.open.retain(|case| case.signer() != charge.claim.signer() || !is_stale(case));
        let case = self.enter(cx, charge, true);
        (case.own, case.hops_left) = (true, HOPS);
    }

    /// A neighbour's suspect is of a generation that we do not hold.
    pub(crate) fn relay(&mut self, cx: &Context, link: LinkId, charge: Charge, hops_left: u8) {
        let Some(hops_left) = hops_left.min(HOPS).checked_sub(1) else { return };
        let case = self.enter(cx, charge, false);
        case.hops_left = case.hops_left.max(hops_left);
        if !case.accusers.contains(&link) {
            case.accusers.push(link);
        }
    }

    /// Neighbours that fail the same signers then spare themselves, and us, more blocks.
    pub(crate) fn announce(&mut self, cx: &mut Context, neighbours: impl Iterator<Item = LinkId>) {
        let mut signers = std::mem::take(&mut self.unannounced);
        signers.retain(|&signer| self.open.iter().any(|case| case.signer() == signer));
        signers.truncate(LIST_MAX);
        if !signers.is_empty() {
            neighbours.for_each(|link| cx.send(link, Message::Holding(signers.clone())));
        }
    }

    /// If this answers a suspect of ours, that has left our uplink, and another may go.
    pub(crate) fn held_by(&mut self, cx: &Context, link: LinkId, signer: PeerId) {
        let is_awaited = |case: &Case| case.signer() == signer && case.awaited.contains(&link);
        if self.open.iter().any(is_awaited) && !self.couriers.is_holding(cx, link, signer) {
            self.uplink.give_back(self.suspect_time);
        }
        self.couriers.note_holding(cx, link, signer);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.couriers.unlinked(link);
        for case in &mut self.open {
            for links in [&mut case.accusers, &mut case.awaited, &mut case.tried] {
                links.retain(|&other| other != link);
            }
            case.inquiries.retain(|inquiry| inquiry.link != link);
        }
    }

    /// Whether a block that failed our own check has had time enough to bring a proof. All our
    /// neighbours may then be colluders, who relay stamps so that we look for no others.
    pub(crate) fn is_unheard(&self, cx: &Context) -> bool {
        self.open.iter().any(|case| case.own && cx.now - case.opened_at > cx.interval / 3)
    }

    /// Closes the case against the culprit, and names the neighbours that wait for the proof.
    pub(crate) fn close(&mut self, culprit: PeerId) -> Vec<LinkId> {
        let closed = self.open.extract_if(.., |case| case.signer() == culprit);
        closed.flat_map(|case| case.accusers).collect()
    }

    /// An origin has the proof, so there is no hurry. But it may die with the only copy, so what
    /// we saw ourselves is kept, and sent again if no proof comes.
    pub(crate) fn shelve(&mut self, cx: &Context, culprit: PeerId) {
        self.open.retain(|case| case.signer() != culprit || case.own);
        for case in self.open.iter_mut().filter(|case| case.signer() == culprit) {
            (case.opened_at, case.rests_until) = (cx.now, cx.now + cx.interval);
            (case.rounds, case.awaited, case.tried) = (ROUNDS_QUICK, Vec::new(), Vec::new());
            (case.is_shelved, case.inquiries) = (true, Vec::new());
        }
    }

    /// Hands over the cases that we can now judge ourselves.
    pub(crate) fn take(&mut self, generation: u32) -> Vec<(Option<LinkId>, Charge)> {
        let taken = self.open.extract_if(.., |case| case.charge.claim.generation() == generation);
        taken.map(|case| (case.accusers.first().copied(), case.charge)).collect()
    }

    /// The case against the charge's signer, which is opened if there is none.
    fn enter(&mut self, cx: &Context, charge: Charge, own: bool) -> &mut Case {
        let signer = charge.claim.signer();
        if let Some(at) = self.open.iter().position(|case| case.signer() == signer) {
            return &mut self.open[at];
        }
        let alike = |case: &Case| case.own == own;
        let max = if own { OWN_CASES_MAX } else { RELAYED_CASES_MAX };
        if self.open.iter().filter(|case| alike(case)).count() >= max
            && let Some(oldest) = self.open.iter().position(alike)
        {
            self.open.remove(oldest);
        }
        self.unannounced.push(signer);
        self.open.push(Case::new(cx, charge, own));
        self.open.last_mut().expect("it was just added")
    }
}
