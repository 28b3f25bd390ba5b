//! Tag pages: fetched ahead of their key for ourselves, and cached and forwarded for children.

mod filed;
mod reads;
mod sent;
mod tagging;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::Duration;

use lru::LruCache;
use patchswarm_trust::{ChainId, Page, PageId, TagPage};

use self::sent::Sent;
use self::tagging::Tagging;
use super::authority::PAGE_REACH;
use super::{Authority, Keyring, Routes};
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{LIST_MAX, Message};
use crate::{Fault, LinkId, Role, Time};

/// A player's own generations under a few keys, and as much again for children: under 1 MiB.
const PLAYER_PAGES_MAX: usize = 2048;

/// How far from the next disclosure, either way, a source fetches pages for children. They need the
/// newest key and the next. With more, hostile ones could spend all that our parents allow us.
const FORWARD_REACH: u32 = 1;

/// A source may be asked for every generation, under this many keys of each origin. That is all
/// that can be fetched while one page is in reach, so no child can push out what another needs.
const SOURCE_KEYS_CACHED: usize = 6;

/// Pages an interval that a player serves to one neighbour even if its uplink is slow or untried.
const PLAYER_SERVES_MIN: u32 = 96;

/// Late pages that a player asks of several neighbours at once: so many, in so many intervals. Beyond
/// that it hurries for none. Pages that keep coming late are in a queue, which more requests only lengthen.
const HURRIES: (u32, u32) = (256, 8);

pub(crate) struct Pages {
    /// The newest that we have fetched. Reading one does not renew it, so no child decides what is kept.
    cache: LruCache<PageId, Page>,
    /// One origin's part of the cache, and of what children may have us ask for.
    capacity: usize,
    asked: BTreeMap<PageId, Asked>,
    allowances: BTreeMap<LinkId, Allowance>,
    asks: BTreeMap<(LinkId, ChainId, u32), Vec<u32>>,
    asks_at: Time,
    hurries: Allowance,
    replies: BTreeMap<LinkId, Reply>,
    sent: Sent,
    tagging: Tagging,
}

/// Pages that go to one child together.
struct Reply {
    due_at: Time,
    pages: Vec<TagPage>,
}

#[derive(Default)]
struct Asked {
    at: Time,
    /// Nobody, if we are making the page ourselves.
    of: Vec<LinkId>,
    tries: usize,
    waiters: BTreeSet<LinkId>,
}

/// Where a missing page can come from.
pub(crate) struct Upstream<'a> {
    pub(crate) routes: &'a mut Routes,
    pub(crate) keyring: &'a Keyring,
    pub(crate) authority: Option<&'a mut Authority>,
    pub(crate) patience: Duration,
}

impl Pages {
    pub(crate) fn new(cx: &Context) -> Self {
        let capacity = capacity(cx);
        Self {
            cache: LruCache::sparse(cache_size(cx, capacity)),
            capacity,
            asked: BTreeMap::new(),
            allowances: BTreeMap::new(),
            asks: BTreeMap::new(),
            asks_at: cx.now,
            hurries: Allowance::default(),
            replies: BTreeMap::new(),
            sent: Sent::default(),
            tagging: Tagging::new(cx),
        }
    }

    pub(crate) fn catalogue_grew(&mut self, cx: &Context) {
        self.capacity = capacity(cx);
        self.tagging.extend(cx);
    }

    pub(crate) fn unlinked(&mut self, link: LinkId) {
        self.allowances.remove(&link);
        for asked in self.asked.values_mut().filter(|asked| asked.of == [link]) {
            asked.at = Time::ZERO;
        }
    }

    pub(crate) fn get(&self, id: &PageId) -> Option<&Page> {
        self.cache.peek(id)
    }

    /// Asks for a page unless we have it or expect it. Asking again tries another supplier.
    pub(crate) fn fetch(&mut self, cx: &mut Context, id: PageId, upstream: &mut Upstream) {
        let before = self.asked.get(&id);
        // Once its key is out, a page is all that stands between a polluter and its conviction.
        let is_late = upstream.keyring.next_index(id.chain).is_some_and(|next| id.index < next);
        let (most, span) = (HURRIES.0, cx.interval * HURRIES.1);
        let is_hurried = is_late && self.hurries.has(cx.now, most, span);
        let patience =
            if is_hurried && cx.role == Role::Player { cx.interval / 6 } else { upstream.patience };
        let expected = |asked: &Asked| asked.of.is_empty() || cx.now - asked.at < patience;
        if self.cache.contains(&id) || before.is_some_and(expected) {
            return;
        }
        if let Some(authority) = upstream.authority.as_mut().filter(|a| a.owns(id.chain)) {
            return self.make(cx, id, authority);
        }

        let asked = self.asked.remove(&id).unwrap_or_default();
        // An origin is given a second chance. After that it is mending the generation, and our
        // next seal should find another.
        for &link in &asked.of {
            if asked.tries > 1 || !upstream.routes.is_origin(link) {
                upstream.routes.missed_pages(cx, link);
            }
        }
        let of = choose(cx, upstream.routes, id, &asked, is_hurried);
        if of.len() > 1 {
            self.hurries.take(cx.now, most, span);
        }
        for &link in &of {
            self.asks.entry((link, id.chain, id.index)).or_default().push(id.generation);
        }
        if !of.is_empty() {
            self.asked.insert(id, Asked { at: cx.now, of, tries: asked.tries + 1, ..asked });
        } else if asked.tries > 0 {
            self.asked.insert(id, asked);
        }
    }

    /// An origin makes the pages that will be asked for, a few at each tick.
    pub(crate) fn make_ahead(&mut self, cx: &mut Context, authority: &mut Authority) {
        self.tagging.sweep(cx, authority);
    }

    /// An origin has mended a generation, and makes the pages that it could not while it was rotten.
    pub(crate) fn make_again(
        &mut self,
        cx: &mut Context,
        generation: u32,
        authority: &mut Authority,
    ) {
        let owed =
            self.asked.iter().filter(|(id, it)| id.generation == generation && it.of.is_empty());
        for id in owed.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.make(cx, id, authority);
        }
    }

    fn make(&mut self, cx: &mut Context, id: PageId, authority: &mut Authority) {
        if self.tagging.want(cx, id, authority) {
            self.asked.entry(id).or_default().at = cx.now;
        }
    }

    /// An origin's job has ended. It brings no pages if the generation has rotted.
    pub(crate) fn tagged(
        &mut self,
        cx: &mut Context,
        generation: u32,
        pages: Vec<Page>,
        authority: &mut Authority,
    ) {
        pages.iter().for_each(|page| self.answer_waiters(cx, page));
        self.tagging.ended(cx, generation, pages, authority);
    }

    /// A write to an origin's page file has ended, and has given back the pages that it could not write.
    pub(crate) fn written(&mut self, cx: &Context, slots: Vec<(u32, Vec<Page>)>) {
        for (slot, refused) in slots {
            refused.iter().for_each(|page| self.answer_waiters(cx, page));
            self.tagging.written(slot, refused);
        }
    }

    /// A read of that file has ended.
    pub(crate) fn read_back(&mut self, cx: &Context, slots: Vec<(u32, Vec<Page>)>) {
        for (slot, pages) in slots {
            pages.iter().for_each(|page| self.answer_waiters(cx, page));
            self.tagging.read_back(slot, pages);
        }
    }

    /// A page is a hundred times the size of the request for it, so a player serves no neighbour
    /// more pages than it can upload `blocks` in an interval.
    pub(crate) fn serve(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        (chain, index): (ChainId, u32),
        mut generations: Vec<u32>,
        blocks: u32,
        upstream: &mut Upstream,
    ) {
        if generations.iter().any(|&generation| generation >= cx.generations()) {
            return cx.blame(link, Fault::Garbage);
        }
        let allowed =
            if cx.is_source() { self.capacity as u32 / 2 } else { blocks.max(PLAYER_SERVES_MIN) };
        let allowance = self.allowances.entry(link).or_default();
        generations.retain(|_| allowance.take(cx.now, allowed, cx.interval));
        let own_key = upstream.authority.as_ref().and_then(|it| it.serial_of(chain, index));
        if own_key.is_some() {
            self.tagging.note_demand(&generations);
        }

        let (mut found, mut missing) = (Vec::with_capacity(generations.len()), Vec::new());
        for generation in generations {
            let id = PageId { chain, index, generation };
            let own = own_key.and_then(|key| self.tagging.get(key, generation));
            match own.or_else(|| self.cache.peek(&id)) {
                Some(page) if self.sent.is_first(cx, link, page.id()) => {
                    found.push(page.signed().clone())
                }
                Some(_) => {}
                None => missing.push(id),
            }
        }
        if !found.is_empty() {
            cx.send(link, Message::Pages(found));
        }
        missing.into_iter().for_each(|id| self.await_for(cx, link, id, upstream));
    }

    fn await_for(&mut self, cx: &mut Context, link: LinkId, id: PageId, upstream: &mut Upstream) {
        let ours = upstream.authority.as_ref().is_some_and(|authority| authority.owns(id.chain));
        let reach = if cx.is_source() { FORWARD_REACH } else { PAGE_REACH };
        let near = upstream
            .keyring
            .next_index(id.chain)
            .is_some_and(|next| next.abs_diff(id.index) <= reach);
        if (ours || near) && self.asked.len() < self.cache.cap().get() {
            self.fetch(cx, id, upstream);
        }
        self.asked.entry(id).and_modify(|asked| _ = asked.waiters.insert(link));
    }

    /// Says whether any page was new.
    pub(crate) fn received(&mut self, cx: &mut Context, link: LinkId, pages: Vec<TagPage>) -> bool {
        let mut news = false;
        for page in pages {
            if !self.asked.contains_key(&page.id) {
                continue;
            }
            let Ok(page) = page.verify(&cx.manifest) else {
                cx.blame(link, Fault::Forgery);
                break;
            };
            self.answer_waiters(cx, &page);
            self.cache.put(page.id(), page);
            news = true;
        }
        news
    }

    fn answer_waiters(&mut self, cx: &Context, page: &Page) {
        let id = page.id();
        // An origin's pages come a generation at a time. While many more are on the way, each waits
        // to share a message.
        let more_to_come = cx.role == Role::Origin && self.asked.len() > LIST_MAX;
        let due_at = if more_to_come { cx.now + batch_gap(cx) } else { cx.now };
        for link in self.asked.remove(&id).map(|asked| asked.waiters).unwrap_or_default() {
            if self.sent.is_first(cx, link, id) {
                self.reply(link, page.signed().clone(), due_at);
            }
        }
    }

    /// When what is being held back for a batch must go.
    pub(crate) fn due_at(&self) -> Option<Time> {
        let asks = (!self.asks.is_empty()).then_some(self.asks_at);
        self.replies.values().map(|reply| reply.due_at).chain(asks).min()
    }

    /// Sends what is due, in as few messages as it can.
    pub(crate) fn flush(&mut self, cx: &mut Context) {
        if cx.now >= self.asks_at && !self.asks.is_empty() {
            // Hundreds of players are below each of an origin's links. If their requests went up
            // one by one, its cost would grow with their number.
            if cx.role == Role::Seeder {
                self.asks_at = cx.now + batch_gap(cx);
            }
            for ((link, chain, index), generations) in std::mem::take(&mut self.asks) {
                for part in generations.chunks(LIST_MAX) {
                    cx.send(link, Message::GetPages { chain, index, generations: part.to_vec() });
                }
            }
        }
        let now = cx.now;
        for (link, reply) in self.replies.extract_if(.., |_, reply| reply.due_at <= now) {
            if self.allowances.contains_key(&link) {
                let parts = reply.pages.chunks(LIST_MAX);
                parts.for_each(|part| cx.send(link, Message::Pages(part.to_vec())));
            }
        }
    }

    pub(crate) fn tick(&mut self, cx: &Context) {
        self.asked.retain(|id, asked| {
            // Children that wait for our own workers are remembered while the key can be in reach.
            let is_coming = asked.of.is_empty() && self.tagging.is_pending(id.generation);
            cx.now - asked.at < cx.interval * if is_coming { 2 * PAGE_REACH + 1 } else { 2 }
        });
        self.sent.tick(cx);
        // The publisher can add origins while we run.
        self.cache.resize(cache_size(cx, self.capacity));
    }

    fn reply(&mut self, link: LinkId, page: TagPage, due_at: Time) {
        let reply = self.replies.entry(link).or_insert(Reply { due_at, pages: Vec::new() });
        reply.due_at = reply.due_at.min(due_at);
        reply.pages.push(page);
    }
}

fn capacity(cx: &Context) -> usize {
    let all = if cx.is_source() { held(cx).count() } else { 0 };
    (all * SOURCE_KEYS_CACHED).max(PLAYER_PAGES_MAX)
}

/// The generations whose pages can be asked for. A catalogue also lists the objects of releases that have been let go.
fn held(cx: &Context) -> impl Iterator<Item = u32> {
    let own = &cx.reaches.own;
    let is_held = |&number: &u32| {
        own.is_empty() || own.iter().any(|it| it.numbering.generation(number).is_some())
    };
    (0..cx.generations()).filter(is_held)
}

fn cache_size(cx: &Context, capacity: usize) -> NonZero<usize> {
    let origins = if cx.is_source() { cx.manifest.terms().origins.len() } else { 1 };
    NonZero::new(capacity * origins).unwrap_or(NonZero::<usize>::MIN)
}

/// Whom to ask for a page next. Colluders bring stamps and hold pages back, so once one has failed
/// us anyone with a route is tried, and several at once if the key is out already.
fn choose(cx: &Context, routes: &Routes, id: PageId, asked: &Asked, is_late: bool) -> Vec<LinkId> {
    let mut links = routes.suppliers(cx, Some(id.chain));
    // A parent that holds no release with this object cannot even ask for its page.
    let knows = |link: &LinkId| cx.reaches.shares(*link, id.generation);
    if asked.tries > 0 || (!links.is_empty() && !links.iter().any(knows)) {
        let others: Vec<_> =
            routes.ranked(cx).into_iter().filter(|it| !links.contains(it)).collect();
        links.extend(others);
    }
    links.retain(knows);
    let has_origin = links.iter().any(|&link| routes.is_origin(link));
    // Once each parent has been late, all others rank above them, and mostly ask us in turn.
    let is_nearer = |link: &LinkId| routes.is_nearer(cx, *link);
    if asked.tries % 3 != 2 && links.iter().any(is_nearer) {
        links.retain(is_nearer);
    }
    if !has_origin {
        links.sort_by_key(|&link| routes.missed_pages_at(cx, link));
    }
    links.sort_by_key(|link| asked.of.contains(link));
    let is_urgent = is_late && !has_origin && !cx.is_source();
    links.truncate(if is_urgent { 1 << asked.tries.min(2) } else { 1 });
    links
}

/// The pace at which a seeder batches seals.
fn batch_gap(cx: &Context) -> Duration {
    cx.interval / 50
}
