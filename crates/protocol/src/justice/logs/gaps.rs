//! Pages beyond a gap in our copy of a log. Its length leaves them out, and the gap may never close.

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_trust::{LOG_PAGE_LEN, LogId, LogPart};

use super::Logs;
use crate::context::Context;
use crate::wire::{LIST_MAX, Message};
use crate::{LinkId, Time};

#[derive(Default)]
pub(super) struct Gaps {
    /// Where each such page ends.
    ends: BTreeMap<(LogId, u32), u32>,
    /// The neighbours that know of them all.
    pub(super) told: BTreeSet<LinkId>,
    /// When the first came, or all neighbours were last told.
    since: Option<Time>,
}

impl Gaps {
    /// With this part, its log has so many entries up to the first gap.
    pub(super) fn inserted(&mut self, part: &LogPart, len: u32) {
        self.ends.retain(|&(log, _), end| log != part.log || *end > len);
        if part.end() > len {
            self.ends.insert((part.log, part.page()), part.end());
            self.told.clear();
        }
    }
}

impl Logs {
    /// This neighbour has the pages that end at these positions, but not all before them.
    pub(crate) fn heard_of_pages(&mut self, cx: &Context, link: LinkId, ends: Vec<(LogId, u32)>) {
        for (log, end) in ends.into_iter().filter(|it| !cx.manifest.voids_log(it.0.begun)) {
            let Some(position) = self.position(link, log) else { continue };
            position.beyond_gap = end.max(position.beyond_gap);
            if !self.has(log, end) {
                self.fetcher.offer(link, (log, end), true);
            }
        }
    }

    /// If so, a part of this page does not show that its sender has the earlier ones.
    pub(super) fn is_beyond_their_gap(&self, link: LinkId, log: LogId, page: u32) -> bool {
        let position = self.links.get(&link).and_then(|it| it.get(&log));
        position.is_some_and(|it| (it.theirs + 1..it.beyond_gap).contains(&(page * LOG_PAGE_LEN)))
    }

    /// Pages come in any order, so most gaps soon close. The others are told of twice in an interval at most.
    pub(super) fn tell_of_gaps(&mut self, cx: &mut Context) {
        let Gaps { ends, told, since } = &mut self.gaps;
        *since = (!ends.is_empty()).then(|| since.unwrap_or(cx.now));
        if since.is_none_or(|it| cx.now - it < cx.interval / 2) {
            return;
        }
        let list = Vec::from_iter(ends.iter().map(|(&(log, _), &end)| (log, end)));
        if told.is_empty() {
            *since = Some(cx.now);
        }
        for (&link, positions) in self.links.iter().filter(|(link, _)| told.insert(**link)) {
            let is_news =
                |(log, end): &(LogId, u32)| positions.get(log).is_none_or(|it| it.theirs < *end);
            let news = Vec::from_iter(list.iter().copied().filter(is_news));
            news.chunks(LIST_MAX).for_each(|it| cx.send(link, Message::LogPages(it.to_vec())));
        }
    }
}
