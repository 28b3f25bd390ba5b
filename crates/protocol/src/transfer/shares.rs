//! Each neighbour's share of a full uplink: the most to whoever is furthest behind.
//!
//! The transport's scheduler applies the shares, so nothing here knows the uplink's speed.

use std::collections::BTreeMap;
use std::time::Duration;

use patchswarm_trust::PeerId;

use super::FULL;
use super::lag::{self, LAG_MAX};
use super::meter::Meter;
use crate::context::Context;
use crate::{LinkId, Output, Time};

/// Whatever a neighbour says and does, its turn comes round.
const SHARE_MIN: f64 = 1.0 / 256.0;

/// The transport is told of a share that has changed by this factor.
const CHANGE_MIN: f64 = 1.15;

#[derive(Default)]
pub(crate) struct Shares {
    takers: BTreeMap<LinkId, Taker>,
    meter: Meter,
    /// The median of the waits that hungry neighbours expect.
    usual_wait: Option<Duration>,
}

struct Taker {
    peer: PeerId,
    whole: bool,
    /// The wait that it expects, and when it said so.
    stated_wait: Option<(Duration, Time)>,
    /// As the transport was last told it, where 1 is the usual.
    share: f64,
}

impl Taker {
    fn expected_wait(&self, now: Time) -> Option<Duration> {
        self.stated_wait.map(|(wait, at)| wait + (now - at).mul_f64(lag::DRIFT))
    }
}

impl Shares {
    pub(super) fn linked(&mut self, cx: &mut Context, link: LinkId, peer: PeerId) {
        self.takers.insert(link, Taker { peer, whole: false, stated_wait: None, share: 1.0 });
        self.update(cx, link, false);
    }

    pub(super) fn unlinked(&mut self, link: LinkId) {
        self.takers.remove(&link);
    }

    pub(crate) fn set_whole(&mut self, link: LinkId, whole: bool) {
        self.takers.entry(link).and_modify(|taker| taker.whole = whole);
    }

    pub(crate) fn set_expected_wait(&mut self, cx: &Context, link: LinkId, wait_ms: u32) {
        let wait = (wait_ms > 0).then(|| (Duration::from_millis(wait_ms.into()), cx.now));
        self.takers.entry(link).and_modify(|taker| taker.stated_wait = wait);
    }

    /// The longest wait that it is any use for us to claim.
    pub(crate) fn stated_wait_max(&self) -> Duration {
        self.usual_wait.map_or(Duration::MAX, |usual| usual.mul_f64(LAG_MAX))
    }

    pub(super) fn share(&self, link: LinkId) -> f64 {
        self.takers.get(&link).map_or(1.0, |taker| taker.share)
    }

    /// How many blocks the uplink carries in `span`, as far as we have seen.
    pub(crate) fn blocks_in(&self, span: Duration) -> u32 {
        self.meter.blocks_in(span)
    }

    /// Only a block that `can_be_repaid` goes on the neighbour's account.
    pub(super) fn block_left(&mut self, cx: &mut Context, peer: PeerId, can_be_repaid: bool) {
        cx.conduct.took(peer, can_be_repaid);
        self.meter.count(cx.now);
    }

    /// Accounts count only while we `can_be_repaid`.
    pub(super) fn tick(&mut self, cx: &mut Context, can_be_repaid: bool) {
        // What doubted neighbours say of their waits is not believed.
        let is_heard = |taker: &&Taker| !taker.whole && doubted_share(cx, taker).is_none();
        let heard = self.takers.values().filter(is_heard);
        let mut waits: Vec<_> = heard.filter_map(|taker| taker.expected_wait(cx.now)).collect();
        let middle = waits.len() / 2;
        self.usual_wait = (!waits.is_empty()).then(|| *waits.select_nth_unstable(middle).1);
        for link in self.takers.keys().copied().collect::<Vec<_>>() {
            self.update(cx, link, can_be_repaid);
        }
    }

    fn update(&mut self, cx: &mut Context, link: LinkId, can_be_repaid: bool) {
        let taker = &self.takers[&link];
        let earned = || {
            let waits = taker.expected_wait(cx.now).zip(self.usual_wait);
            // One that names no wait is a newcomer, whose uplink idles until it has blocks. Saying
            // so falsely earns no more than naming a long wait does.
            let unknown = if taker.stated_wait.is_none() { LAG_MAX } else { 0.0 };
            let lag = waits.map_or(unknown, |(wait, usual)| wait.div_duration_f64(usual));
            // A newcomer has nothing to give until its first key.
            let grace = self.blocks_in(cx.interval / 2);
            let standing =
                if can_be_repaid { cx.conduct.standing(&taker.peer, grace) } else { 1.0 };
            lag::share_for(lag) * standing
        };
        let share = doubted_share(cx, taker).unwrap_or_else(earned).max(SHARE_MIN);
        if share.max(taker.share) > share.min(taker.share) * CHANGE_MIN {
            self.takers.entry(link).and_modify(|taker| taker.share = share);
            cx.outputs.push_back(Output::Share(link, share));
        }
    }
}

fn doubted_share(cx: &Context, taker: &Taker) -> Option<f64> {
    cx.conduct.doubted_share(cx.now, &taker.peer, cx.generations() * u32::from(FULL))
}
