//! Who is sent which notices.
//!
//! Followers get them all. But a peer's parents may be colluders who pass on stamps and nothing
//! else, so the first few short notices of an interval go to every neighbour, and a peer that sees
//! a neighbour with more culprits than it has asks for the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use patchswarm_trust::Notice;

use crate::allowance::Allowance;
use crate::context::Context;
use crate::rations::History;
use crate::wire::Message;
use crate::{LinkId, Time};

/// Notices sent in one step, on a link and on all links. A long history must neither overflow a
/// lane nor keep stamps waiting, as a restarted origin's 100 MB would.
const BURST: (usize, usize) = (32, 1024);

/// Notices that go to every neighbour in an interval, and the most names in one. To all of a
/// player's links they come to about 20 KB.
const FLOODED: (u32, usize) = (4, 8);

/// A player's notices may have this part of its uplink, which carries at least so many blocks an
/// interval. They go ahead of proofs, and any new link can claim to lack them all.
const PLAYER_SHARE: (u32, u32) = (4, 10);

/// What a notice takes on the wire besides its names.
const NOTICE_OVERHEAD: usize = 160;

/// Neighbours that we ask for notices at once, and how many times an interval.
const ASKS: (u32, u32) = (2, 8);

#[derive(Default)]
pub(crate) struct Feeds {
    /// Every notice that named someone new.
    kept: Vec<Kept>,
    links: BTreeMap<LinkId, Feed>,
    heard_at: Option<Time>,
    floods: Allowance,
    asks: Allowance,
    uplink: Allowance,
}

struct Kept {
    notice: Notice,
    from: Option<LinkId>,
    flooded: bool,
    /// How many culprits were named once it had come.
    named: u32,
}

#[derive(Default)]
struct Feed {
    /// The notices from here on have not been considered for it.
    next: usize,
    /// Earlier ones that it has not had from us. It is sent them newest first, while it is behind.
    backlog: Vec<Range<usize>>,
    /// Those before here are older than the link.
    linked_at: usize,
    /// How many peers it last said that it shuts out, until we have acted on that.
    shuts_out: Option<u32>,
    /// The same, and those that we have named to it since.
    has: u32,
    /// When it last asked us, and when we last asked it.
    subscribed_at: Option<Time>,
    asked_at: Option<Time>,
}

impl Feed {
    /// The newest notice that it may have missed, and by how many culprits it is behind. It most
    /// likely lacks the latest, so we go back twice as far as that and no further.
    /// We shut out so many peers as `ours`, which is more than our notices name if we came late.
    fn missed(&self, kept: &[Kept], ours: u32) -> Option<(usize, u32)> {
        let named = kept.last()?.named;
        let behind = ours.max(named).saturating_sub(self.has);
        let at = self.backlog.last()?.end.checked_sub(1)?;
        (named - kept[at].named < behind.saturating_mul(2)).then_some((at, behind))
    }

    fn pass_over(&mut self, notices: Range<usize>) {
        match self.backlog.last_mut() {
            Some(last) if last.end == notices.start => last.end = notices.end,
            _ => self.backlog.push(notices),
        }
    }

    fn take_missed(&mut self) {
        self.backlog.last_mut().into_iter().for_each(|last| last.end -= 1);
        self.backlog.pop_if(|last| last.start == last.end);
    }
}

impl Feeds {
    pub(crate) fn linked(&mut self, link: LinkId) {
        let next = self.kept.len();
        // Until its status comes, it lacks nothing that we know of.
        let mut feed = Feed { next, linked_at: next, has: u32::MAX, ..Feed::default() };
        feed.pass_over(0..next);
        self.links.insert(link, feed);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub(crate) fn counted(&mut self, link: LinkId, shuts_out: u32) {
        if let Some(feed) = self.links.get_mut(&link) {
            (feed.shuts_out, feed.has) = (Some(shuts_out), shuts_out);
        }
    }

    pub(crate) fn subscribed(&mut self, cx: &Context, link: LinkId) {
        self.links.entry(link).and_modify(|feed| feed.subscribed_at = Some(cx.now));
    }

    pub(super) fn add(&mut self, cx: &Context, notice: Notice, from: Option<LinkId>, named: u32) {
        let flooded =
            notice.culprits.len() <= FLOODED.1 && self.floods.take(cx.now, FLOODED.0, cx.interval);
        self.kept.push(Kept { notice, from, flooded, named });
        self.heard_at = Some(cx.now);
    }

    /// Sends what is due. Says whether some neighbour was passed over, and should see that we shut
    /// out so many peers as `ours`. Our uplink carries so many `blocks` an interval.
    pub(crate) fn spread(
        &mut self,
        cx: &mut Context,
        (ours, blocks): (u32, u32),
        is_follower: impl Fn(&Context, LinkId) -> bool,
        is_beside_origin: impl Fn(LinkId) -> bool,
    ) -> bool {
        let burst = (BURST.1 / self.links.len().max(1)).clamp(1, BURST.0);
        let mut passed_over = false;
        let bytes = (blocks.max(PLAYER_SHARE.1) / PLAYER_SHARE.0) as usize * cx.block_cost;
        let mut fits = |cx: &Context, notice: &Notice| {
            let share = wire_len(notice) as f64 / bytes as f64;
            cx.is_source() || self.uplink.spend(cx.now, cx.interval.mul_f64(share), cx.interval / 4)
        };
        for (&link, feed) in &mut self.links {
            if feed.next == self.kept.len() && feed.missed(&self.kept, ours).is_none() {
                continue;
            }
            let wants_all = feed.subscribed_at.is_some_and(|at| cx.now - at < cx.interval)
                || is_follower(cx, link);
            let mut room = burst;
            while room > 0
                && let Some(kept) = self.kept.get(feed.next)
                && (!wants_all || kept.flooded || kept.from == Some(link) || fits(cx, &kept.notice))
            {
                feed.next += 1;
                if kept.from == Some(link) {
                    continue;
                }
                // While we catch up, what is news to us is none to a neighbour far ahead.
                let is_ahead = feed.has > ours.saturating_add(FLOODED.1 as u32);
                // A player's uplink is too dear for those that an origin tells itself.
                let has_it = is_ahead || (!cx.is_source() && is_beside_origin(link));
                if wants_all || (kept.flooded && !has_it) {
                    cx.send(link, Message::Notice(kept.notice.clone()));
                    feed.has = feed.has.saturating_add(kept.notice.culprits.len() as u32);
                    room -= 1;
                } else {
                    feed.pass_over(feed.next - 1..feed.next);
                    passed_over = true;
                }
            }
            while room > 0
                && let Some((at, behind)) = feed.missed(&self.kept, ours)
                && (wants_all || (at < feed.linked_at && behind as usize <= FLOODED.1))
                && cx.uplink.has(cx.now, History::Names)
                && fits(cx, &self.kept[at].notice)
            {
                cx.uplink.spend(History::Names, wire_len(&self.kept[at].notice));
                cx.send(link, Message::Notice(self.kept[at].notice.clone()));
                feed.take_missed();
                room -= 1;
            }
        }
        passed_over
    }

    /// Asks neighbours that shut out more peers than `ours`, unless notices are coming anyway.
    pub(crate) fn ask(&mut self, cx: &mut Context, ours: u32) {
        if self.heard_at.is_some_and(|at| cx.now - at < cx.interval / ASKS.1) {
            return;
        }
        loop {
            let ahead = self.links.iter_mut().filter(|(_, feed)| feed.shuts_out > Some(ours));
            let Some((&link, feed)) = ahead.min_by_key(|(_, feed)| feed.asked_at) else { return };
            if !self.asks.take(cx.now, ASKS.0, cx.interval / ASKS.1) {
                return;
            }
            (feed.shuts_out, feed.asked_at) = (None, Some(cx.now));
            cx.send(link, Message::AskNotices);
        }
    }
}

fn wire_len(notice: &Notice) -> usize {
    NOTICE_OVERHEAD + size_of_val(&notice.culprits[..])
}
