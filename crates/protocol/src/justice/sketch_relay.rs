//! Passes on a neighbour's sketch without its block, and fetches only the chunks that holders name.
//!
//! A hop then costs a chunk and not a block. But nothing shows a forwarder that a sketch is true. So it
//! relays only a few that convict nobody, only towards the origins, and once for each signer. Any other
//! accuser is asked for its block, which can be checked.

use std::collections::BTreeMap;

use patchswarm_trust::{Excerpt, PeerId, Sketch};

use super::accusations::{HOPS, RELAYED_CHUNKS};
use super::inquiries::OPEN_MAX;
use crate::context::Context;
use crate::wire::Message;
use crate::{LinkId, Time};

/// Cases of one neighbour's. All together are as many as a holder reads in vain for us.
const CASES_MAX: usize = 4;

/// If holders have had the wrong chunk for one part in so many of an interval and sent no proof, they may all be
/// colluders. The sketch then goes to up to so many more neighbours.
const WIDER: (u32, usize) = (16, 16);

#[derive(Default)]
pub(crate) struct SketchRelay {
    cases: BTreeMap<PeerId, Case>,
}

struct Case {
    sketch: Sketch,
    at: Time,
    accuser: LinkId,
    /// Those who were sent the sketch, once for each chunk that they may still name.
    asked: Vec<LinkId>,
    chunks: BTreeMap<u32, Chunk>,
    hops_left: u8,
    /// Those who were sent it at first, until others have been too.
    first_asked: Vec<LinkId>,
    /// When a holder was first sent the chunk that it named.
    shown_at: Option<Time>,
}

enum Chunk {
    WantedBy(Vec<LinkId>),
    Held(Box<Excerpt>),
}

impl SketchRelay {
    /// Says whether a sketch of this signer's is under way. Otherwise the whole block is needed.
    pub(crate) fn pass_on(
        &mut self,
        cx: &mut Context,
        (accuser, signer): (LinkId, PeerId),
        (sketch, hops_left): (Sketch, u8),
        onward: impl FnOnce(&Context) -> Vec<LinkId>,
    ) -> bool {
        self.cases.retain(|_, it| cx.now - it.at < cx.interval * OPEN_MAX.1);
        // An accuser begins again after half an interval.
        if let Some(case) = self.cases.get(&signer) {
            return cx.now - case.at < cx.interval * 3 / 8;
        }
        let its_own = self.cases.values().filter(|it| it.accuser == accuser).count();
        // Whoever has some leaves as many for the others.
        let has_room = its_own < CASES_MAX && self.cases.len() + its_own < OPEN_MAX.0;
        let asked = if has_room { onward(cx) } else { Vec::new() };
        if asked.is_empty() || sketch.generation >= cx.generations() {
            return false;
        }
        let hops_left = hops_left.min(HOPS).saturating_sub(1);
        for &link in &asked {
            cx.send(link, Message::Inquiry { signer, sketch: Box::new(sketch.clone()), hops_left });
        }
        let case = Case {
            sketch,
            at: cx.now,
            accuser,
            asked: asked.repeat(RELAYED_CHUNKS),
            chunks: BTreeMap::new(),
            hops_left,
            first_asked: asked,
            shown_at: None,
        };
        self.cases.insert(signer, case);
        true
    }

    /// `nearer` gives the neighbours that are nearer to an origin, but for this accuser and signer.
    pub(crate) fn widen(
        &mut self,
        cx: &mut Context,
        nearer: impl Fn(&Context, (LinkId, PeerId)) -> Vec<LinkId>,
    ) {
        for (&signer, case) in self.cases.iter_mut().filter(|(_, it)| it.may_widen()) {
            if case.shown_at.is_some_and(|at| cx.now - at > cx.interval / WIDER.0) {
                let first_asked = std::mem::take(&mut case.first_asked);
                let others = nearer(cx, (case.accuser, signer)).into_iter();
                for link in others.filter(|it| !first_asked.contains(it)).take(WIDER.1) {
                    let sketch = Box::new(case.sketch.clone());
                    cx.send(link, Message::Inquiry { signer, sketch, hops_left: case.hops_left });
                    case.asked.push(link);
                }
            }
        }
    }

    /// A neighbour names a wrong chunk of the block that was sketched with this salt.
    pub(crate) fn named(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (signer, salt): (PeerId, [u8; 8]),
        chunk: u32,
    ) {
        let case = self.cases.get_mut(&signer);
        let Some(case) = case.filter(|it| it.sketch.salt == salt) else { return };
        let Some(turn) = case.asked.iter().position(|&it| it == link) else { return };
        case.asked.swap_remove(turn);
        let entry = case.chunks.entry(chunk).or_insert_with(|| {
            cx.send(case.accuser, Message::WrongChunk { signer, salt, chunk });
            Chunk::WantedBy(Vec::new())
        });
        match entry {
            Chunk::WantedBy(links) => links.push(link),
            Chunk::Held(excerpt) => cx.send(link, Message::Excerpt(excerpt.clone())),
        }
    }

    /// A holder blames whoever sends it an excerpt that is not what was sketched, so we check that first.
    pub(crate) fn excerpt(&mut self, cx: &mut Context, link: LinkId, excerpt: &Excerpt) {
        let Some(case) = self.cases.get_mut(&excerpt.signer).filter(|it| it.accuser == link) else {
            return;
        };
        let Some(Chunk::WantedBy(links)) = case.chunks.get_mut(&excerpt.chunk) else { return };
        let links = std::mem::take(links);
        if links.is_empty() || !excerpt.bears_out(&cx.manifest, &case.sketch) {
            return;
        }
        links.iter().for_each(|&it| cx.send(it, Message::Excerpt(Box::new(excerpt.clone()))));
        case.shown_at.get_or_insert(cx.now);
        case.chunks.insert(excerpt.chunk, Chunk::Held(Box::new(excerpt.clone())));
    }

    pub(crate) fn close(&mut self, culprit: &PeerId) {
        self.cases.remove(culprit);
    }
}

impl Case {
    fn may_widen(&self) -> bool {
        self.shown_at.is_some() && !self.first_asked.is_empty()
    }
}
