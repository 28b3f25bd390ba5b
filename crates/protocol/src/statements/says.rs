//! What the origins have said, and which of them have been silent.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::{GRANTS_MAX, GrantMark, PeerId, Stamp};

use super::Shared;
use super::answers::read_stamp;
use crate::{OriginTime, Time};

/// About the time that a dial takes to fail.
pub(super) const DIAL_TIME: Duration = Duration::from_millis(3500);

/// What the origins have said since we woke. Each time is that of the nonce, or of the link's opening.
#[derive(Default)]
pub(super) struct Says {
    pub(super) by_origin: BTreeMap<PeerId, Time>,
    pub(super) yes: Option<Time>,
    pub(super) unsure: Option<Time>,
    pub(super) not_served: Option<Time>,
    /// The last stamp that called the release [replaced](patchswarm_trust::Word::is_replaced).
    pub(super) replaced: Option<Time>,
    /// The marks in the last stamp of each origin, by its index.
    grants: BTreeMap<u8, (Time, Vec<GrantMark>)>,
    /// Those on a caller's links, which last for one question. Not every link brings a stamp.
    told: Vec<GrantMark>,
    /// The Unix time in the last stamp, and when that came.
    clock: Option<(OriginTime, Time)>,
    /// The first and the last failure of our dials to each, since it last answered.
    failing: BTreeMap<PeerId, (Time, Time)>,
    /// How often we have called ahead of a save, and when we last did.
    pub(super) called_ahead: Option<(u32, Time)>,
}

impl Says {
    pub(super) fn stamped(&mut self, cx: &Shared, stamp: &Stamp, drawn_at: Time) {
        if drawn_at < cx.awake_since {
            return;
        }
        if !stamp.abstains() || self.clock.is_none() {
            self.clock = Some((OriginTime::of(stamp), cx.now));
        }
        let (origins, is_yes) = read_stamp(stamp);
        let latest = if is_yes { &mut self.yes } else { &mut self.unsure };
        *latest = Some(drawn_at).max(*latest);
        self.replaced = self.replaced.max(stamp.word.is_replaced.then_some(drawn_at));
        if self.grants.get(&stamp.chain.origin).is_none_or(|&(at, _)| at <= drawn_at) {
            self.grants.insert(stamp.chain.origin, (drawn_at, stamp.word.grants.clone()));
        }
        for (index, origin) in cx.manifest.terms().origins.iter().enumerate() {
            if origins >> index & 1 == 1 {
                self.note(origin.key, drawn_at);
                self.answered(&origin.key);
            }
        }
    }

    pub(super) fn refused(&mut self, cx: &Shared, origin: PeerId, opened_at: Time) {
        if opened_at >= cx.awake_since {
            self.not_served = self.not_served.max(Some(opened_at));
            self.note(origin, opened_at);
        }
    }

    pub(super) fn was_told(&mut self, mark: GrantMark) {
        if self.told.len() < GRANTS_MAX && !self.told.contains(&mark) {
            self.told.push(mark);
        }
    }

    /// Those of the channels that the origins have said since then that they follow.
    pub(super) fn marks(&self, since: Time) -> impl Iterator<Item = &GrantMark> {
        let stamped = self.grants.values().filter(move |(at, _)| *at >= since);
        stamped.flat_map(|(_, marks)| marks).chain(&self.told)
    }

    /// Whether any origin has told of our channel since then. Only one that follows it does.
    pub(super) fn have_marked_the_channel(&self, cx: &Shared, since: Time) -> bool {
        self.marks(since).any(|it| cx.channels.is_ours(it))
    }

    /// Whether our channel may have gone on, under its id or another.
    pub(super) fn is_behind(&self, cx: &Shared, since: Time) -> bool {
        self.is_in_doubt(cx, since) || self.grants.keys().any(|it| self.is_ahead(cx, it, since))
    }

    /// The same, or an origin has told of an unknown grant on a link, and not sent it.
    pub(super) fn may_be_behind(&self, cx: &Shared, since: Time) -> bool {
        let is_later = |it: &GrantMark| {
            cx.channels.is_ours(it)
                && cx.channels.is_unknown(it)
                && cx.channels.ours().is_some_and(|ours| it.serial > ours.serial)
        };
        self.is_behind(cx, since) || self.told.iter().any(is_later)
    }

    fn is_in_doubt(&self, cx: &Shared, since: Time) -> bool {
        cx.channels.ours().is_some_and(|it| it.may_be_stale(self.marks(since)))
    }

    /// Whether that origin's stamp since then may rest on a later grant of our channel.
    fn is_ahead(&self, cx: &Shared, origin: &u8, since: Time) -> bool {
        let is_unknown = |it| cx.channels.is_ours(it) && cx.channels.is_unknown(it);
        self.grants.get(origin).is_some_and(|(at, all)| *at >= since && all.iter().any(is_unknown))
    }

    /// One that is ahead has more to say: a link to it brings its channel. And while ours is in doubt, no
    /// origin speaks for another, which may be the one that follows it.
    pub(super) fn has_spoken(&self, cx: &Shared, origin: &PeerId, since: Time) -> bool {
        let has_more = |it: u8| {
            self.is_ahead(cx, &it, since)
                || self.is_in_doubt(cx, since)
                    && self.grants.get(&it).is_none_or(|(at, _)| *at < since)
        };
        self.by_origin.get(origin) >= Some(&since)
            && !cx.manifest.origin_index(origin).is_some_and(has_more)
    }

    pub(super) fn note(&mut self, origin: PeerId, at: Time) {
        self.by_origin.entry(origin).and_modify(|it| *it = at.max(*it)).or_insert(at);
    }

    pub(super) fn answered(&mut self, peer: &PeerId) {
        self.failing.remove(peer);
    }

    pub(super) fn failed(&mut self, cx: &Shared, peer: PeerId) {
        if cx.is_origin(&peer) {
            self.failing.entry(peer).or_insert((cx.now, cx.now)).1 = cx.now;
        }
    }

    pub(super) fn last_stamp(&self) -> Option<Time> {
        self.yes.max(self.unsure)
    }

    pub(super) fn latest_wall_ms(&self, cx: &Shared) -> u64 {
        let origin = self.clock.map(|(time, at)| time.after(cx.now - at));
        cx.clock_policy.expiry_time_ms(cx.wall_ms, origin)
    }

    /// Whether the node's own dials have just given this origin its time, so that it needs no more.
    pub(super) fn has_been_silent(&self, cx: &Shared, origin: &PeerId, has_yes: bool) -> bool {
        self.failing.get(origin).is_some_and(|&(first, last)| {
            cx.now - last < cx.word_lasts().max(DIAL_TIME) && (has_yes || last - first >= DIAL_TIME)
        })
    }
}
