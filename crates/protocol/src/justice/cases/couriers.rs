//! How each neighbour has dealt with evidence. Colluders pass none on against each other, but they
//! claim the best routes and every generation, so claims alone would send every suspect to them.

use std::collections::{BTreeMap, VecDeque};

use patchswarm_trust::PeerId;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::{LinkId, Time};

/// Suspects that we look at for one neighbour in an interval.
const HEARD_PER_INTERVAL: u32 = 32;

/// Cases of one neighbour's that we remember.
const HOLDING_MAX: usize = 16;

/// Suspects that one neighbour is sent before it has acknowledged any.
const ON_THE_WAY_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct Couriers(BTreeMap<LinkId, Courier>);

#[derive(Default)]
struct Courier {
    accusations: Allowance,
    /// It has brought us a true charge, notice or proof.
    helped: bool,
    /// Suspects that we have sent it since, which had brought nothing by their next round.
    swallowed: u32,
    /// The signers that it last said it has cases against, and when. Newest first.
    holding: VecDeque<(PeerId, Time)>,
    /// The signers of suspects that we have sent it and that it has not acknowledged, and when.
    on_the_way: Vec<(PeerId, Time)>,
}

impl Couriers {
    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    /// Whether this neighbour may have another suspect looked at.
    pub(crate) fn may_accuse(&mut self, cx: &Context, link: LinkId) -> bool {
        self.0.entry(link).or_default().accusations.take(cx.now, HEARD_PER_INTERVAL, cx.interval)
    }

    /// Whether [`Self::may_accuse`] would say so.
    pub(crate) fn has_room(&self, cx: &Context, link: LinkId) -> bool {
        self.0
            .get(&link)
            .is_none_or(|it| it.accusations.has(cx.now, HEARD_PER_INTERVAL, cx.interval))
    }

    /// This neighbour has brought us true evidence.
    pub(crate) fn helped(&mut self, link: LinkId) {
        let courier = self.0.entry(link).or_default();
        (courier.helped, courier.swallowed) = (true, 0);
    }

    pub(super) fn has_helped(&self, link: LinkId) -> bool {
        self.0.get(&link).is_some_and(|courier| courier.helped)
    }

    /// Whether it has helped, and has not let us down since.
    pub(super) fn is_sure(&self, link: LinkId) -> bool {
        self.has_helped(link) && self.count_swallowed(link) == 0
    }

    pub(super) fn swallowed(&mut self, link: LinkId) {
        self.0.entry(link).or_default().swallowed += 1;
    }

    pub(super) fn count_swallowed(&self, link: LinkId) -> u32 {
        self.0.get(&link).map_or(0, |courier| courier.swallowed)
    }

    pub(super) fn sent(&mut self, cx: &Context, link: LinkId, signer: PeerId) {
        let on_the_way = &mut self.0.entry(link).or_default().on_the_way;
        on_the_way.retain(|&(_, at)| is_recent(cx, at));
        on_the_way.push((signer, cx.now));
    }

    /// Links lose nothing, so a suspect that has not been acknowledged is in a queue, or with a
    /// colluder. Another would only wait behind it.
    pub(super) fn is_busy(&self, cx: &Context, link: LinkId, signer: PeerId) -> bool {
        let on_the_way = self.0.get(&link).into_iter().flat_map(|courier| &courier.on_the_way);
        let mut on_the_way = on_the_way.filter(|&&(_, at)| is_recent(cx, at));
        on_the_way.clone().count() >= ON_THE_WAY_MAX || on_the_way.any(|&(sent, _)| sent == signer)
    }

    pub(super) fn note_holding(&mut self, cx: &Context, link: LinkId, signer: PeerId) {
        let Courier { holding, on_the_way, .. } = self.0.entry(link).or_default();
        on_the_way.retain(|&(sent, _)| sent != signer);
        holding.truncate(HOLDING_MAX - 1);
        holding.push_front((signer, cx.now));
    }

    /// Whether it has lately said that it has a case against this signer.
    pub(super) fn is_holding(&self, cx: &Context, link: LinkId, signer: PeerId) -> bool {
        let mut holding = self.0.get(&link).into_iter().flat_map(|courier| &courier.holding);
        holding.any(|&(held, at)| held == signer && cx.now - at < cx.interval)
    }
}

/// After this long, a neighbour is taken to have dropped a suspect.
fn is_recent(cx: &Context, sent_at: Time) -> bool {
    cx.now - sent_at < cx.interval * 2
}
