//! Giving proofs to those who collect them. They take turns, so asking more often gains nothing.

use std::collections::VecDeque;

use patchswarm_trust::PeerId;

use super::Proofs;
use super::collecting::WISHES_MAX;
use super::share::{PROOF_LEN, Share};
use crate::context::Context;
use crate::justice::Culprits;
use crate::time::Allowance;
use crate::{LinkId, Output, Time};

/// Proofs in an interval that an idle uplink sends beyond its share. A collector can pretend that
/// each has come at once.
const SPARE_PER_INTERVAL: u32 = 16;

/// All who hear of a culprit ask at once. So one more part in so many of the uplink is saved up for
/// them, over so many intervals. That makes a burst of an eighth of an interval.
const SAVED: (u32, u32) = (64, 8);

/// The same at a source, which may have the only copy when its word goes out.
const SAVED_AT_SOURCE: (u32, u32) = (8, 1);

#[derive(Default)]
pub(super) struct Collectors {
    /// The latest wish of each, in the order of their turns.
    wishes: VecDeque<Wish>,
    uplink: Share,
    last_sent: Option<(LinkId, PeerId)>,
    spare: Allowance,
    saved: Allowance,
    /// Until then proofs that are waited for may be on the line, so it has nothing to spare.
    needed_until: Time,
}

struct Wish {
    link: LinkId,
    names: VecDeque<PeerId>,
    made_at: Time,
}

impl Collectors {
    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.wishes.retain(|wish| wish.link != link);
    }

    /// One of so many `neighbours` is sent a proof that it waits for. That uses up the share, but
    /// only its `own_part` of it.
    pub(super) fn yield_to(&mut self, cx: &Context, own_part: &mut Allowance, neighbours: usize) {
        self.needed_until = cx.now + cx.interval / 2;
        if own_part.spend(cx.now, self.uplink.gap(cx) * neighbours as u32, cx.interval) {
            self.uplink.charge(cx);
        }
    }

    pub(super) fn serve(&mut self, cx: &mut Context) {
        while !self.wishes.is_empty()
            && (self.uplink.room(cx) > 0 || self.spend_savings(cx, 1))
            && let Some(mut wish) = self.wishes.pop_front()
            && let Some(name) = wish.names.pop_front()
        {
            self.uplink.charge(cx);
            self.send(cx, wish.link, name);
            // An old wish keeps its turn, but by now others may have been asked for the rest.
            if !wish.names.is_empty() && cx.now - wish.made_at < cx.interval / 2 {
                self.wishes.push_back(wish);
            }
        }
    }

    /// A proof that is waited for may overdraw the savings, so it is never put off for collectors' sake.
    pub(super) fn spend_ahead(&mut self, cx: &Context) -> bool {
        self.spend_savings(cx, 2)
    }

    fn spend_savings(&mut self, cx: &Context, times: u32) -> bool {
        let Some(time) = cx.upload_time(PROOF_LEN) else { return false };
        let (parts, intervals) = if cx.is_source() { SAVED_AT_SOURCE } else { SAVED };
        self.saved.spend(cx.now, time * parts, cx.interval * intervals * times)
    }

    fn send(&mut self, cx: &mut Context, link: LinkId, name: PeerId) {
        self.last_sent = Some((link, name));
        cx.outputs.push_back(Output::SendProof(link, name));
    }
}

impl Proofs {
    /// A neighbour collects these proofs. Our uplink has lately carried so many `blocks` in an interval.
    pub(crate) fn wished_for(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        names: &[PeerId],
        culprits: &Culprits,
        (blocks, is_uplink_busy): (u32, bool),
    ) {
        let collectors = &mut self.collectors;
        collectors.uplink.set_carried(cx, blocks);
        let mut held: VecDeque<_> =
            names.iter().copied().filter(|it| culprits.is_proven(it)).collect();
        let is_idle =
            !is_uplink_busy && self.to_send.is_empty() && cx.now >= collectors.needed_until;
        // The last proof has crossed, so the next makes no queue on however slow a line.
        let has_crossed =
            collectors.last_sent.is_some_and(|(to, name)| to == link && !held.contains(&name));
        held.truncate(WISHES_MAX);
        if (has_crossed && is_idle)
            && collectors.spare.take(cx.now, SPARE_PER_INTERVAL, cx.interval)
            && let Some(name) = held.pop_front()
        {
            collectors.send(cx, link, name);
        }
        let wish = Wish { link, names: held, made_at: cx.now };
        match collectors.wishes.iter_mut().find(|old| old.link == link) {
            _ if wish.names.is_empty() => {}
            Some(old) => *old = wish,
            None => collectors.wishes.push_back(wish),
        }
    }
}
