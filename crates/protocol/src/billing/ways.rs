//! The way to each key's bookkeeper, along the links between sources.
//!
//! Keys fall into shards. Each source has a lot for each shard, and the lowest lot among the sources that are
//! joined by links keeps that shard's books. Sources tell each other the lowest lots that they know, and how far
//! away those are. So this needs no list and no origin, and each side of a partition finds its own bookkeepers.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::PeerId;

use crate::context::Context;
use crate::lots::{first_word, mix};
use crate::wire::{HOPS_MAX, Message, SHARDS, Way};
use crate::{LinkId, Role, Time};

/// Origins have other work and are linked to many, so a way through one counts as so many hops.
const ORIGIN_HOPS: u8 = 4;

/// The least time between two changes that we tell of.
const TELL_PAUSE: Duration = Duration::from_millis(250);

/// By this long after our first words, the lowest lots have reached us.
const SETTLING: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Ways {
    /// Our neighbours that are sources, and what each has last told us.
    sources: BTreeMap<LinkId, Option<Vec<Way>>>,
    /// What we last told them. Nothing is told until some source has a voucher to file, which a small patch never needs.
    told: Option<Vec<Way>>,
    /// When to look whether that is still true.
    review_at: Option<Time>,
    told_at: Time,
    first_told_at: Option<Time>,
}

impl Ways {
    pub(super) fn linked(&mut self, cx: &mut Context, link: LinkId) {
        self.sources.insert(link, None);
        if let Some(told) = &self.told {
            cx.send(link, Message::Bookkeepers(told.clone()));
        }
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        if self.sources.remove(&link).flatten().is_some() {
            self.review();
        }
    }

    pub(super) fn heard(&mut self, cx: &Context, link: LinkId, ways: Vec<Way>) {
        if let Some(heard) = self.sources.get_mut(&link).filter(|_| cx.is_source()) {
            *heard = Some(ways);
            self.review();
        }
    }

    /// `None` if we keep this key's books ourselves. A player hands what it files to any source.
    pub(super) fn towards(&mut self, cx: &Context, taker: &PeerId) -> Option<LinkId> {
        if !cx.is_source() {
            return self.sources.keys().next().copied();
        }
        if self.told.is_none() {
            self.review();
        }
        self.best(cx, (mix(first_word(&taker.0)) % SHARDS as u64) as usize).1
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        if self.review_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        let hops = if cx.role == Role::Origin { ORIGIN_HOPS } else { 1 };
        let through_us = |way: Way| Way { hops: way.hops + hops, ..way };
        let ways = Vec::from_iter((0..SHARDS).map(|shard| through_us(self.best(cx, shard).0)));
        if self.told.as_ref() != Some(&ways) {
            self.sources.keys().for_each(|&link| cx.send(link, Message::Bookkeepers(ways.clone())));
            (self.told, self.told_at) = (Some(ways), cx.now);
            self.first_told_at.get_or_insert(cx.now);
        }
    }

    /// Until then, we may take ourselves for the bookkeeper of keys that another keeps.
    pub(super) fn is_settled(&self, cx: &Context) -> bool {
        self.first_told_at.is_some_and(|at| cx.now - at >= SETTLING)
    }

    fn review(&mut self) {
        self.review_at = Some(self.told_at + TELL_PAUSE);
    }

    fn best(&self, cx: &Context, shard: usize) -> (Way, Option<LinkId>) {
        // An origin's lots are all higher than a seeder's.
        let lot = (mix(first_word(&cx.id.0) ^ shard as u64) >> 33) as u32;
        let own = Way { lot: lot | u32::from(cx.role == Role::Origin) << 31, hops: 0 };
        let heard = self.sources.iter().filter_map(|(&link, it)| Some((it.as_ref()?[shard], link)));
        let others = heard.filter(|(way, _)| way.hops < HOPS_MAX);
        others.map(|(way, link)| (way, Some(link))).fold((own, None), Ord::min)
    }
}
