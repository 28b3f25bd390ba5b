//! The origins' logs of culprits. Every peer keeps them all, and copies them from its neighbours.
//!
//! A peer tells each neighbour how long its copies are, and one that is behind asks for the pages
//! that it lacks. A few new entries take no more room than that news, so they are sent in its place.

mod gaps;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use patchswarm_pacing::FlatMap;
use patchswarm_trust::{LOG_PAGE_LEN, LogId, LogPages, LogPart, PeerId};

use self::gaps::Gaps;
use super::fetcher::Fetcher;
use crate::context::Context;
use crate::freshness::Routes;
use crate::time::Allowance;
use crate::wire::{LIST_MAX, Message};
use crate::{Fault, LinkId, Memo, Output, Role, Time};

/// The most entries that are sent unasked.
const PUSHED_MAX: u32 = 8;

/// How often in an interval news goes to those who rely on us: children, and all neighbours of an
/// origin. And how often to the others, who need it only if their parents hold it back.
const NEWS_PER_INTERVAL: (u32, u32) = (64, 4);

/// Those others nearly always have the entries already. So spare copies take one part in so many of the
/// uplink, saved up for so many intervals. Beyond that they hear only of lengths, even from a seeder.
const LINE_PER_SPARE_COPIES: (u32, u32) = (256, 16);

/// News takes at most one part in so many of the uplink, at about so many bytes for each message and its
/// packet, until it goes as seldom as to the others. It goes ahead of proofs and leaves handshakes no
/// room, so an origin that filled its line with it would answer no newcomer.
const LINE_PER_NEWS: u32 = 8;
const NEWS_LEN: usize = 240;

/// Logs that one neighbour may tell us of, beyond as many as we have. There is one for each start of an origin.
const LOGS_MAX: usize = 1024;

pub(crate) struct Logs {
    pages: LogPages,
    /// How many entries of each log we have, up to the first gap.
    lengths: BTreeMap<LogId, u32>,
    links: FlatMap<LinkId, FlatMap<LogId, Position>>,
    /// For each page that a neighbour has asked for, where our last answer ended.
    served: FlatMap<LinkId, BTreeMap<(LogId, u32), u32>>,
    /// A log, and the position up to which a neighbour has one of its pages.
    fetcher: Fetcher<(LogId, u32)>,
    /// For each kind of neighbour in [`NEWS_PER_INTERVAL`]: whether there is news, and its pace.
    news: [(bool, Allowance); 2],
    spare_copies: Allowance,
    gaps: Gaps,
    pub(crate) grew_at: Option<Time>,
    /// A total that a stamp has named and we had not reached, and when that was.
    owed: Option<(u32, Time)>,
}

/// How long a neighbour says that its copy of a log is, and how long it knows ours to be.
#[derive(Default)]
struct Position {
    theirs: u32,
    told: u32,
    /// The end of the last page that it has named beyond a gap of its own.
    beyond_gap: u32,
}

impl Logs {
    /// Also returns all that the logs name.
    pub(crate) fn restore(cx: &Context, memos: &[Memo]) -> (Self, Vec<PeerId>) {
        let (lengths, links, fetcher, news, spare_copies, grew_at) = Default::default();
        let pages = LogPages::new(&cx.register);
        let (served, gaps, owed) = Default::default();
        let mut logs = Self {
            pages,
            lengths,
            links,
            served,
            fetcher,
            news,
            spare_copies,
            gaps,
            grew_at,
            owed,
        };
        for memo in memos {
            if let Some(part) = memo.log() {
                logs.add(cx, part);
            }
        }
        let listed = logs.pages.parts().flat_map(|page| page.culprits).collect();
        (logs, listed)
    }

    pub(crate) fn has_void(&self, cx: &Context) -> bool {
        self.lengths.keys().any(|it| cx.manifest.voids_log(it.begun))
    }

    /// Drops the logs that the ledger voids. Returns those whom only they named, and those whom the rest name.
    pub(crate) fn forget_void(&mut self, cx: &Context) -> (Vec<PeerId>, Vec<PeerId>) {
        let (void, standing): (Vec<_>, Vec<_>) =
            self.pages.parts().partition(|it| cx.manifest.voids_log(it.log.begun));
        (self.pages, self.lengths, self.gaps) =
            (LogPages::new(&cx.register), BTreeMap::new(), Gaps::default());
        standing.iter().for_each(|it| self.insert(it));
        let listed = BTreeSet::from_iter(standing.into_iter().flat_map(|it| it.culprits));
        let unlisted =
            void.into_iter().flat_map(|it| it.culprits).filter(|it| !listed.contains(it));
        (unlisted.collect(), listed.into_iter().collect())
    }

    pub(crate) fn linked(&mut self, cx: &mut Context, link: LinkId) {
        let lengths: Vec<_> = self.lengths.iter().map(|(&log, &len)| (log, len)).collect();
        let told =
            lengths.iter().map(|&(log, told)| (log, Position { told, ..Position::default() }));
        self.links.insert(link, told.collect());
        self.fetcher.linked(link);
        lengths.chunks(LIST_MAX).for_each(|it| cx.send(link, Message::LogLengths(it.to_vec())));
    }

    pub(crate) fn unlinked(&mut self, cx: &Context, link: LinkId) {
        self.links.remove(&link);
        self.served.remove(&link);
        self.gaps.told.remove(&link);
        self.fetcher.unlinked(cx, link);
    }

    /// How many entries we have of all logs together, each up to its first gap.
    pub(crate) fn total(&self) -> u32 {
        self.lengths.values().fold(0, |sum, &len| sum.saturating_add(len))
    }

    /// An origin has signed that it has this `total`.
    pub(crate) fn stamped(&mut self, cx: &Context, total: u32) {
        let since = self.owed_since().unwrap_or(cx.now);
        self.owed = (total > self.total()).then_some((total, since));
    }

    /// Whether our neighbours seem to pass on an origin's stamps, and to keep back its log.
    pub(crate) fn are_withheld(&self, cx: &Context) -> bool {
        let is_long_ago = |at: Time| cx.now - at > cx.interval / 3;
        self.owed_since().is_some_and(is_long_ago) && self.grew_at.is_none_or(is_long_ago)
    }

    fn owed_since(&self) -> Option<Time> {
        self.owed.filter(|&(total, _)| total > self.total()).map(|(_, since)| since)
    }

    /// Whether we have a log's entries up to `end`, in the page where they end.
    pub(crate) fn has(&self, log: LogId, end: u32) -> bool {
        end == 0 || self.end_of_page(log, (end - 1) / LOG_PAGE_LEN) >= end
    }

    /// This neighbour says that it has so many entries of each log.
    pub(crate) fn heard_lengths(&mut self, cx: &Context, link: LinkId, lengths: Vec<(LogId, u32)>) {
        lengths
            .into_iter()
            .filter(|it| !cx.manifest.voids_log(it.0.begun))
            .for_each(|(log, len)| self.heard_length(link, log, len));
    }

    fn heard_length(&mut self, link: LinkId, log: LogId, len: u32) {
        let ours = self.lengths.get(&log).copied().unwrap_or(0);
        let Some(Position { theirs, .. }) = self.position(link, log) else { return };
        let mut at = ours.max(*theirs);
        *theirs = len.max(*theirs);
        while at < len {
            at = len.min((at - at % LOG_PAGE_LEN).saturating_add(LOG_PAGE_LEN));
            if !self.fetcher.offer(link, (log, at), true) {
                return;
            }
        }
    }

    /// A link loses nothing, so a page is sent on it again only if it has grown. Short answers go
    /// ahead of everything, and repeating them would let one neighbour fill our uplink.
    pub(crate) fn serve(&mut self, cx: &mut Context, link: LinkId, log: LogId, from: u32) {
        let Some(part) = self.pages.part(log, from) else { return };
        let served = self.served.entry(link).or_default();
        cx.message_cost += size_of_val(&part.culprits[..]);
        if served.insert((log, part.page()), part.end()) != Some(part.end()) {
            cx.send(link, Message::Log(part));
        }
    }

    /// Returns the names in a part that is true and new.
    pub(crate) fn received(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        part: LogPart,
    ) -> Vec<PeerId> {
        if cx.manifest.voids_log(part.log.begun) {
            return Vec::new();
        }
        let (log, page, end) = (part.log, part.page(), part.end());
        let added = self.add(cx, &part);
        if added == Some(false) {
            cx.blame(link, Fault::Forgery);
            return Vec::new();
        }
        self.fetcher.avoids_queues |=
            added.is_some() && part.culprits.len() == LOG_PAGE_LEN as usize;
        // A part that we cannot use yet is news that has overtaken the answer.
        if self.has(log, end) {
            let is_met = |key: &(LogId, u32)| page_of(key) == (log, page) && key.1 <= end;
            self.fetcher.answered(cx, link, is_met, true);
            self.fetcher.settled(link, is_met);
            if self.fetcher.owed_by(link).iter().any(|key| page_of(key) == (log, page)) {
                self.ask(cx, link, (log, page));
            }
        }
        if !self.is_beyond_their_gap(link, log, page) {
            self.heard_length(link, log, end);
        }
        if added.is_some() { self.keep(cx, part) } else { Vec::new() }
    }

    /// An origin signs as many of `culprits` as fit the last page of its own log, and returns those.
    pub(super) fn append(
        &mut self,
        cx: &mut Context,
        log: LogId,
        culprits: &[PeerId],
    ) -> Vec<PeerId> {
        let from = self.lengths.get(&log).copied().unwrap_or(0);
        let earlier = self.pages.entries(log, from / LOG_PAGE_LEN);
        let fitting = culprits.iter().take(LOG_PAGE_LEN as usize - earlier.len()).copied();
        let part =
            LogPart::issue(&cx.manifest, &cx.identity, (log, from), earlier, fitting.collect());
        self.insert(&part);
        self.keep(cx, part)
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, routes: &Routes, patience: Duration) {
        let (mut fetcher, manifest) = (std::mem::take(&mut self.fetcher), cx.manifest.clone());
        for (link, wanted) in fetcher
            .poll(cx, patience, |&(log, end)| !self.has(log, end) && !manifest.voids_log(log.begun))
        {
            // A page that grows while it is on its way is asked for again once it has come. On a full
            // line, each further answer would repeat all the earlier ones, and make the rest later.
            let owed = fetcher.owed_by(link);
            let mut pages =
                BTreeSet::from_iter(owed[..owed.len() - wanted.len()].iter().map(page_of));
            for page in wanted.iter().map(page_of).filter(|&page| pages.insert(page)) {
                self.ask(cx, link, page);
            }
        }
        self.fetcher = fetcher;

        let paces =
            [(NEWS_PER_INTERVAL.0 / 4, cx.interval / 4), (NEWS_PER_INTERVAL.1, cx.interval)];
        let [to_children, to_all] = [0, 1].map(|kind| {
            let ((is_due, allowance), (burst, period)) = (&mut self.news[kind], paces[kind]);
            *is_due && allowance.take(cx.now, burst, period) && std::mem::take(is_due)
        });
        if to_children || to_all {
            let (parts, intervals) = LINE_PER_SPARE_COPIES;
            let can_spare = self.spare_copies.debt(cx.now) < cx.interval * intervals;
            let mut messages = 0;
            for link in self.links.keys().copied().collect::<Vec<_>>() {
                if cx.role == Role::Origin || routes.is_child(cx, link) {
                    messages += self.tell(cx, link, PUSHED_MAX);
                } else if can_spare && (to_all || cx.is_source()) {
                    let copies = self.tell(cx, link, PUSHED_MAX);
                    let time = cx.upload_time(copies * NEWS_LEN).unwrap_or_default();
                    self.spare_copies.charge(cx.now, time * parts);
                    messages += if cx.is_source() { copies } else { 0 };
                } else if to_all {
                    self.tell(cx, link, 0);
                }
            }
            let time = cx.upload_time(messages * NEWS_LEN).unwrap_or_default();
            let gap = (time * LINE_PER_NEWS).min(cx.interval / NEWS_PER_INTERVAL.1);
            self.news[0].1.charge(cx.now, gap.saturating_sub(cx.interval / NEWS_PER_INTERVAL.0));
            self.news[0].1.forgive_beyond(cx.now, cx.interval / 2);
        }
    }

    /// Whether news waits to be told, or a page is awaited.
    pub(crate) fn is_under_way(&self) -> bool {
        self.news.iter().any(|&(is_due, _)| is_due) || self.fetcher.has_timers()
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.fetcher.forget_silent(cx);
        self.tell_of_gaps(cx);
    }

    /// `None` if the neighbour has told us of too many logs.
    fn position(&mut self, link: LinkId, log: LogId) -> Option<&mut Position> {
        let logs = self.links.get_mut(&link)?;
        let has_room = logs.len() < self.lengths.len() + LOGS_MAX || logs.contains_key(&log);
        has_room.then(|| logs.entry(log).or_default())
    }

    fn ask(&self, cx: &mut Context, link: LinkId, (log, page): (LogId, u32)) {
        cx.send(link, Message::GetLog(log, self.end_of_page(log, page)));
    }

    /// Sends up to `pushed_max` new entries of each log, or else its length. Returns how many messages that took.
    fn tell(&mut self, cx: &mut Context, link: LinkId, pushed_max: u32) -> usize {
        let (mut lengths, before) = (Vec::new(), cx.outputs.len());
        for (&log, &len) in &self.lengths {
            let position = self.links.entry(link).or_default().entry(log).or_default();
            let from = position.theirs.max(std::mem::replace(&mut position.told, len));
            let short =
                (from < len && len - from <= pushed_max).then(|| self.pages.part(log, from));
            match short.flatten().filter(|part| part.end() == len) {
                Some(part) => cx.send(link, Message::Log(part)),
                None => lengths.extend((from < len).then_some((log, len))),
            }
        }
        lengths.chunks(LIST_MAX).for_each(|it| cx.send(link, Message::LogLengths(it.to_vec())));
        cx.outputs.len() - before
    }

    /// Says whether the part is true. `None` if it adds nothing, or if we lack the entries before it.
    fn add(&mut self, cx: &Context, part: &LogPart) -> Option<bool> {
        let earlier = self.pages.entries(part.log, part.page()).get(..part.offset())?;
        if part.culprits.is_empty()
            || cx.manifest.voids_log(part.log.begun)
            || self.has(part.log, part.end())
        {
            return None;
        }
        Some(part.verify(&cx.manifest, earlier).map(|()| self.insert(part)).is_ok())
    }

    fn insert(&mut self, part: &LogPart) {
        let log = part.log;
        self.pages.insert(part);
        let mut len = self.lengths.get(&log).copied().unwrap_or(0);
        while self.end_of_page(log, len / LOG_PAGE_LEN) > len {
            len = self.end_of_page(log, len / LOG_PAGE_LEN);
        }
        self.lengths.insert(log, len);
        self.gaps.inserted(part, len);
    }

    fn keep(&mut self, cx: &mut Context, part: LogPart) -> Vec<PeerId> {
        self.news.iter_mut().for_each(|(is_due, _)| *is_due = true);
        self.grew_at = Some(cx.now);
        cx.outputs.push_back(Output::Remember(Memo::from(part.clone())));
        part.culprits
    }

    /// The position after the last entry that we have of a page.
    fn end_of_page(&self, log: LogId, page: u32) -> u32 {
        page * LOG_PAGE_LEN + self.pages.entries(log, page).len() as u32
    }
}

/// The page in which a log's entries end, if there are so many.
fn page_of(&(log, end): &(LogId, u32)) -> (LogId, u32) {
    (log, (end - 1) / LOG_PAGE_LEN)
}
