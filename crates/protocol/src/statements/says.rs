//! What the origins have said, and which of them have been silent.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::{LedgerMark, PeerId, Stamp};

use super::Shared;
use crate::statements_io::read_stamp;
use crate::{OriginTime, Time};

/// About the time that a dial takes to fail.
pub(super) const DIAL_TIME: Duration = Duration::from_millis(3500);

/// What the origins have said since we woke. Each time is that of the nonce, or of the link's opening.
#[derive(Default)]
pub(super) struct Says {
    pub(super) by_origin: BTreeMap<PeerId, Time>,
    /// The last stamp that spoke for its signer, whichever ledger it named.
    pub(super) sure: Option<Time>,
    pub(super) unsure: Option<Time>,
    pub(super) not_served: Option<Time>,
    /// The last stamp that called the release [replaced](patchswarm_trust::Word::is_replaced).
    pub(super) replaced: Option<Time>,
    /// The ledger in the last stamp of each origin, by its index.
    stamped: BTreeMap<u8, Named>,
    /// The last that each has announced on a link. Not every link brings a stamp.
    announced: BTreeMap<u8, Named>,
    /// The Unix time in the last stamp, and when that came.
    clock: Option<(OriginTime, Time)>,
    /// The first and the last failure of our dials to each, since it last answered.
    failing: BTreeMap<PeerId, (Time, Time)>,
    /// How often we have called ahead of a save, and when we last did.
    pub(super) called_ahead: Option<(u32, Time)>,
}

/// The ledger that an origin held.
struct Named {
    at: Time,
    /// `None` if it held none.
    mark: Option<LedgerMark>,
    /// The origin was sure, and the release stood.
    is_confirmed: bool,
}

impl Says {
    pub(super) fn stamped(&mut self, cx: &Shared, stamp: &Stamp, drawn_at: Time) {
        if drawn_at < cx.awake_since {
            return;
        }
        if !stamp.abstains() || self.clock.is_none() {
            self.clock = Some((OriginTime::of(stamp), cx.now));
        }
        let Some(word) = stamp.word.on(cx.manifest.id()) else {
            let origin = cx.manifest.origin_keys().nth(stamp.chain.origin.into());
            return origin.into_iter().for_each(|it| self.refused(cx, it, drawn_at));
        };
        let (origins, is_confirmed) = read_stamp(stamp, word.speaks_for);
        let latest = if is_confirmed { &mut self.sure } else { &mut self.unsure };
        *latest = Some(drawn_at).max(*latest);
        self.replaced = self.replaced.max(word.is_replaced.then_some(drawn_at));
        if self.stamped.get(&stamp.chain.origin).is_none_or(|it| it.at <= drawn_at) {
            let named = Named { at: drawn_at, mark: stamp.word.ledger, is_confirmed };
            self.stamped.insert(stamp.chain.origin, named);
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

    pub(super) fn announced(&mut self, cx: &Shared, origin: u8, mark: LedgerMark) {
        self.announced.insert(origin, Named { at: cx.now, mark: Some(mark), is_confirmed: false });
    }

    /// The ledgers that sure origins have confirmed since then. A spare key confirms nothing until our
    /// ledger gives it an address, since no change has waited for its receipt.
    pub(super) fn confirmed_marks(
        &self,
        cx: &Shared,
        since: Time,
    ) -> impl Iterator<Item = Option<LedgerMark>> {
        let listed =
            self.stamped.range(..cx.manifest.terms().origins.len() as u8).map(|(_, it)| it);
        listed.filter(move |it| it.is_confirmed && it.at >= since).map(|it| it.mark)
    }

    /// Whether one of those is the very ledger that we hold.
    pub(super) fn has_confirmed(&self, cx: &Shared, since: Time) -> bool {
        self.confirmed_marks(cx, since).any(|it| it == cx.mark())
    }

    /// Whether an origin has stamped or refused since then. That goes before the store's word.
    pub(super) fn has_any_decided(&self, since: Time) -> bool {
        self.last_stamp().max(self.not_served) >= Some(since)
    }

    /// Whether any origin has answered since then, with a confirmation or without.
    pub(super) fn has_any_answered(&self, since: Time) -> bool {
        let announced = self.announced.values().map(|it| it.at).max();
        self.by_origin.values().copied().max().max(announced) >= Some(since)
    }

    /// Whether an origin has named a ledger since then that may be later than ours.
    pub(super) fn is_behind(&self, cx: &Shared, since: Time) -> bool {
        self.stamped.keys().chain(self.announced.keys()).any(|it| self.is_ahead(cx, it, since))
    }

    fn is_ahead(&self, cx: &Shared, origin: &u8, since: Time) -> bool {
        let named = [&self.stamped, &self.announced].into_iter().filter_map(|it| it.get(origin));
        named.filter(|it| it.at >= since).filter_map(|it| it.mark).any(|it| cx.is_unknown(it))
    }

    /// Whether that origin has confirmed another ledger since then, and none has confirmed ours.
    pub(super) fn differs(&self, cx: &Shared, origin: u8, since: Time) -> bool {
        self.stamped.get(&origin).is_some_and(|it| it.is_confirmed && it.at >= since)
            && !self.has_confirmed(cx, since)
    }

    /// An origin with another ledger has more to say: a link to it brings us its ledger, or brings it ours.
    pub(super) fn has_spoken(&self, cx: &Shared, origin: &PeerId, since: Time) -> bool {
        let has_more = |it: u8| self.is_ahead(cx, &it, since) || self.differs(cx, it, since);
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
        self.sure.max(self.unsure)
    }

    pub(super) fn latest_wall_ms(&self, cx: &Shared) -> u64 {
        let origin = self.clock.map(|(time, at)| time.after(cx.now - at));
        cx.clock_policy.expiry_time_ms(cx.wall_ms, origin)
    }

    /// Whether the node's own dials have just given this origin its time, so that it needs no more.
    pub(super) fn has_been_silent(&self, cx: &Shared, origin: &PeerId, is_confirmed: bool) -> bool {
        self.failing.get(origin).is_some_and(|&(first, last)| {
            cx.now - last < cx.word_lasts().max(DIAL_TIME)
                && (is_confirmed || last - first >= DIAL_TIME)
        })
    }
}
