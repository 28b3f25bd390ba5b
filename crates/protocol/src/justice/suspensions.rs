//! Shutting peers out on an origin's word, while their proofs are on the way.
//!
//! When thousands of attackers turn in the same second, their proofs are more than a slow link
//! carries in a key interval. Origins' notices name them in 32 bytes each, and follow the keys down.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{Notice, PeerId};

use crate::context::Context;
use crate::wire::{LIST_MAX, Message};
use crate::{Event, Fault, LinkId, Time};

/// Suspensions lapse when none has been borne out by a proof for this many intervals.
const SUSPENSION_LIFE: u32 = 16;

/// Notices sent in one step, on a link and on all links. A long history must neither overflow a
/// lane nor keep stamps waiting, as a restarted origin's 100 MB would.
const BURST: (usize, usize) = (32, 1024);

#[derive(Default)]
pub(crate) struct Suspensions {
    /// Listed by an origin, and not yet convicted here.
    suspended: BTreeSet<PeerId>,
    /// Every notice that named someone new, and all whom they name.
    notices: Vec<Notice>,
    named: BTreeSet<PeerId>,
    /// How many of the notices each follower has had, or does not need.
    sent: BTreeMap<LinkId, usize>,
    /// At an origin: convictions that no notice names yet.
    unlisted: Vec<PeerId>,
    /// When a suspension last began or was borne out.
    moved_at: Time,
}

impl Suspensions {
    pub(crate) fn new(cx: &Context, convicted: &[PeerId]) -> Self {
        let mut suspensions = Self::default();
        convicted.iter().for_each(|&culprit| suspensions.convicted(cx, culprit));
        suspensions
    }

    pub(crate) fn holds(&self, peer: &PeerId) -> bool {
        self.suspended.contains(peer)
    }

    /// Whether the origins already know of this culprit.
    pub(crate) fn is_named(&self, peer: &PeerId) -> bool {
        self.named.contains(peer)
    }

    pub(crate) fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.sent.remove(&link);
    }

    pub(crate) fn convicted(&mut self, cx: &Context, culprit: PeerId) {
        if self.suspended.remove(&culprit) {
            self.moved_at = cx.now;
        }
        if cx.role == crate::Role::Origin {
            self.unlisted.push(culprit);
        }
    }

    /// Returns the peers that are newly suspended.
    pub(crate) fn noticed(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        notice: Notice,
        convicted: impl Fn(&PeerId) -> bool,
    ) -> Vec<PeerId> {
        if notice.culprits.iter().all(|culprit| self.named.contains(culprit)) {
            return Vec::new();
        }
        if notice.verify(&cx.manifest).is_err() {
            cx.blame(link, Fault::FalseRelay);
            return Vec::new();
        }
        let mut news = self.keep(notice);
        news.retain(|culprit| !convicted(culprit));
        if !news.is_empty() {
            self.suspended.extend(&news);
            self.moved_at = cx.now;
            cx.report(Event::Suspended { culprits: news.clone() });
        }
        news
    }

    /// An origin lists its new convictions. Suspensions that nobody can bear out lapse.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        if let Some(origin) = cx.manifest.origin_index(&cx.id) {
            let mut unlisted = std::mem::take(&mut self.unlisted);
            unlisted.retain(|culprit| !self.named.contains(culprit));
            for culprits in unlisted.chunks(LIST_MAX) {
                self.keep(Notice::issue(&cx.manifest, &cx.identity, origin, culprits.to_vec()));
            }
        }
        if !self.suspended.is_empty() && cx.now - self.moved_at > cx.interval * SUSPENSION_LIFE {
            // They stay named, so that the same notice cannot be played to us again.
            let culprits = std::mem::take(&mut self.suspended).into_iter().collect();
            cx.report(Event::Reprieved { culprits });
        }
    }

    /// Passes notices on to `followers`, each given with the number of proofs that it has.
    pub(crate) fn spread(
        &mut self,
        cx: &mut Context,
        followers: impl Iterator<Item = (LinkId, u32)>,
    ) {
        let burst = (BURST.1 / self.sent.len().max(1)).clamp(1, BURST.0);
        for (link, proofs) in followers {
            let sent = self.sent.entry(link).or_insert_with(|| {
                let behind = proofs < self.named.len() as u32;
                if behind { 0 } else { self.notices.len() }
            });
            for notice in self.notices[*sent..].iter().take(burst) {
                cx.send(link, Message::Notice(notice.clone()));
                *sent += 1;
            }
        }
    }

    fn keep(&mut self, notice: Notice) -> Vec<PeerId> {
        let news =
            notice.culprits.iter().copied().filter(|&culprit| self.named.insert(culprit)).collect();
        self.notices.push(notice);
        news
    }
}
