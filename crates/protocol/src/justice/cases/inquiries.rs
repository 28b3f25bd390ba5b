//! A neighbour that holds the generation is sent a sketch in place of the block, and then the
//! chunk that it names. That is a tenth of the bytes or less, for one more round trip.

use std::time::Duration;

use patchswarm_trust::{Excerpt, PeerId, Sketch};
use rand::RngExt;

use super::{Case, Cases};
use crate::context::Context;
use crate::freshness::Routes;
use crate::justice::hearings::OPEN_MAX;
use crate::wire::Message;
use crate::{LinkId, Time};

/// About what a sketch and an excerpt take together.
const INQUIRY_BYTES: usize = 2000;

/// Inquiries an interval that go even if the uplink is slow or untried.
const PER_INTERVAL_MIN: u32 = 24;

/// Cases that a neighbour is asked about before it has helped with one. Colluders take every excerpt.
const UNTESTED_MAX: usize = 2;

pub(super) struct Inquiry {
    pub(super) link: LinkId,
    at: Time,
    answer: Option<Answer>,
}

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    /// It has named a chunk, and has been sent that.
    Chunk,
    /// It reads no more of our sketches, and wants the block.
    Refusal,
}

impl Cases {
    /// Asks holders, in a quarter of our uplink, which carries so many `blocks` an interval.
    pub(super) fn inquire(
        &mut self,
        cx: &mut Context,
        holders: &[Vec<LinkId>],
        routes: &Routes,
        blocks: u32,
    ) {
        let pace =
            ((blocks as usize * cx.block_cost / 4 / INQUIRY_BYTES) as u32).max(PER_INTERVAL_MIN);
        loop {
            let cases = self.open.iter().zip(holders).enumerate();
            let choices = cases.filter_map(|(at, (case, holders))| {
                let link = self.choose_holder(cx, case, holders, routes)?;
                Some((case.inquiries.len(), !case.own, at, link))
            });
            // No case's second try goes ahead of another's first.
            let Some((.., at, link)) = choices.min() else { return };
            let is_first_own = self.open[at].own && self.open[at].inquiries.is_empty();
            if !self.inquiries.take(cx.now, pace / 2, cx.interval / 2) && !is_first_own {
                return;
            }
            let is_trusted = routes.is_origin(link) || self.couriers.is_sure(link);
            self.open[at].inquire(cx, link, is_trusted);
        }
    }

    /// A holder names a wrong chunk of the block that we sketched with this salt.
    pub(crate) fn send_excerpt(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (signer, salt): (PeerId, [u8; 8]),
        chunk: u32,
    ) {
        let is_meant = |case: &&mut Case| {
            case.signer() == signer && case.sketch.as_ref().is_some_and(|it| it.salt == salt)
        };
        let Some(case) = self.open.iter_mut().find(is_meant) else { return };
        let inquiry = case.inquiries.iter_mut().rfind(|it| it.link == link);
        if let Some(inquiry) = inquiry.filter(|it| it.answer.is_none())
            && let Some(excerpt) = Excerpt::new(&case.charge.claim, &case.charge.payload, chunk)
        {
            inquiry.answer = Some(Answer::Chunk);
            cx.send(link, Message::Excerpt(Box::new(excerpt)));
        }
    }

    /// A holder will not read our sketch. A neighbour can bring that about, by having us inquire
    /// about more signers than we have room to remember.
    pub(crate) fn refused(&mut self, cx: &Context, link: LinkId, signer: PeerId) {
        for case in self.open.iter_mut().filter(|case| case.signer() == signer) {
            if let Some(inquiry) = case.inquiries.iter_mut().rfind(|it| it.link == link) {
                inquiry.answer.get_or_insert(Answer::Refusal);
                case.blocks_rest_until = cx.now;
            }
        }
    }

    /// One origin, which never colludes. Then those who have helped, and who are nearer to one.
    fn choose_holder(
        &self,
        cx: &Context,
        case: &Case,
        holders: &[LinkId],
        routes: &Routes,
    ) -> Option<LinkId> {
        // A holder that says nothing may not have finished decoding, so it is soon asked again.
        let is_urgent = case.is_urgent(cx);
        let life = |it: &Inquiry| {
            if is_urgent && it.answer.is_none() { cx.interval / 3 } else { cx.interval * 2 }
        };
        let standing = || case.inquiries.iter().filter(|it| cx.now - it.at < life(it));
        let asked_origin = standing().any(|it| routes.is_origin(it.link));
        let breadth = match case.steps(cx) {
            _ if !is_urgent => 2,
            ..2 if asked_origin => 1,
            steps => 2 << steps.min(4),
        };
        if standing().count() >= breadth || cx.now < case.rests_until {
            return None;
        }
        let is_free = |&link: &LinkId| {
            let open = self.open.iter().filter(|it| it.inquiries.iter().any(|it| it.link == link));
            // Neighbours can give us any number of cases, which must not hold up our own.
            let open = open.filter(|other| other.own || !case.own);
            let most = if self.is_tested(routes, link) { OPEN_MAX.0 } else { UNTESTED_MAX };
            !case.accusers.contains(&link)
                && standing().all(|it| it.link != link)
                && open.filter(|other| other.signer() != case.signer()).count() < most
        };
        holders.iter().copied().filter(is_free).min_by_key(|&link| {
            (
                case.inquiries.iter().filter(|it| it.link == link).count(),
                !routes.is_origin(link) || asked_origin,
                !self.couriers.has_helped(link),
                !routes.is_nearer(cx, link),
            )
        })
    }
}

impl Case {
    pub(super) fn is_refused_by(&self, link: LinkId) -> bool {
        self.inquiries.iter().any(|it| it.link == link && it.answer == Some(Answer::Refusal))
    }

    /// Tenths of an interval since the first inquiry. Each doubles the number that are asked.
    fn steps(&self, cx: &Context) -> u32 {
        let age = self.inquiries.first().map_or(Duration::ZERO, |first| cx.now - first.at);
        (age.div_duration_f32(cx.interval) * 10.0) as u32
    }

    fn inquire(&mut self, cx: &mut Context, link: LinkId, is_trusted: bool) {
        if is_trusted && self.inquiries.is_empty() {
            self.blocks_rest_until = cx.now + cx.interval / 4;
        }
        self.inquiries.push(Inquiry { link, at: cx.now, answer: None });
        let (signer, charge) = (self.signer(), &self.charge);
        let new = || Sketch::new(&charge.claim, &charge.payload, cx.rng.random());
        let sketch = Box::new(self.sketch.get_or_insert_with(new).clone());
        cx.send(link, Message::Inquiry { signer, sketch });
    }
}
