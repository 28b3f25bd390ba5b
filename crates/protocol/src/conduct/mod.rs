//! How each peer has behaved towards us. A record is kept by key and outlives the peer's links, so
//! calling again clears nothing.
//!
//! A peer is in good standing, on probation, or banned. On probation it keeps its link, and with
//! it our keys and proofs, but we ask it for no blocks and serve it last. Both penalties lapse:
//! only a proof shuts a peer out for good.
//!
//! Probation has two causes. A neighbour that stalls or sends useless blocks gets it in place of a first ban,
//! if either of us may have no other way to an origin. And while over a quarter of new keys turn out to be
//! culprits, every new key starts on probation.

mod noise;
mod trade;

use std::num::NonZeroUsize;
use std::time::Duration;

use lru::LruCache;
use patchswarm_trust::PeerId;

use self::noise::Budget;
pub(crate) use self::noise::Terms;
pub(crate) use self::trade::TAKERS;
use self::trade::Trade;
use crate::time::Allowance;
use crate::{Fault, Time};

/// More than the attackers of a full launch have tickets. Past it, the stalest is forgotten.
const RECORDS_MAX: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// A penalty lasts two key intervals, time enough for a proof to arrive, and doubles with each new
/// fault this many times.
const DOUBLINGS_MAX: u32 = 3;

/// A key that is expelled within this many intervals of our first trusting it came only to inject.
const SHORT_LIFE: u32 = 8;

/// While culprits keep returning under new keys, a new key is on probation for so many intervals.
/// That is twice an injector's life.
const PROBATION: u32 = 4;

/// Each short-lived culprit that follows another adds this to our suspicion of new keys, and each new key takes off one.
/// So it grows only while over a quarter of them are culprits.
const SUSPICION_PER_CULPRIT: i32 = 4;

/// Three culprits in a row are chance, and a long run is no worse than four more.
const SUSPICION_MIN: i32 = -3 * SUSPICION_PER_CULPRIT;
const SUSPICION_MAX: i32 = 4 * SUSPICION_PER_CULPRIT;

/// Of the unrequested blocks that are each their sender's first, one is judged for so many bytes that our uplink
/// could carry. Each may cost the whole swarm a proof, and its sender only a new key.
pub(crate) const UPLINK_PER_UNREQUESTED: usize = 1 << 20;

/// So many can be saved up for, or so many intervals' worth if that is more.
const UNREQUESTED_SAVED: u32 = 8;

pub(crate) struct Conduct {
    /// A hash map, but nothing loops over it, so a seed still replays exactly.
    records: LruCache<PeerId, Record>,
    interval: Duration,
    /// What we have traded with everyone together.
    total: Trade,
    suspicion: i32,
    /// When a key that we had let in was last expelled.
    expelled_at: Option<Time>,
    unrequested: Allowance,
}

#[derive(Default)]
struct Record {
    /// From when we would take its blocks, once it has been let in.
    trusted_from: Option<Time>,
    /// It came soon after an expulsion, so it may be that culprit under a new key.
    may_have_returned: bool,
    penalty: Option<Penalty>,
    /// It has sent something that no honest peer does.
    has_offended: bool,
    /// We have asked it for a block, or have left one of its blocks unjudged. All the others are judged.
    is_always_judged: bool,
    /// For useless blocks and unfounded refusals, since its last penalty.
    demerits: u32,
    /// How long it had held a place without using it, and when its last link ended.
    idle: (Duration, Time),
    /// How many blocks it must deliver to make up for those that it took on and did not.
    arrears: u32,
    /// Nothing is mixed for it until then.
    rests_until: Time,
    trade: Trade,
    noise: Budget,
}

#[derive(Clone, Copy)]
struct Penalty {
    until: Time,
    doublings: u32,
    /// Otherwise it is a probation.
    is_ban: bool,
}

impl Conduct {
    pub(crate) fn new(interval: Duration) -> Self {
        Self {
            records: LruCache::sparse(RECORDS_MAX),
            interval,
            total: Trade::default(),
            suspicion: SUSPICION_MIN,
            expelled_at: None,
            unrequested: Allowance::default(),
        }
    }

    pub(crate) fn is_banned(&self, now: Time, peer: &PeerId) -> bool {
        self.penalty(now, peer).is_some_and(|penalty| penalty.is_ban)
    }

    pub(crate) fn is_on_probation(&self, now: Time, peer: &PeerId) -> bool {
        let trusted_from = self.records.peek(peer).and_then(|record| record.trusted_from);
        trusted_from.is_some_and(|from| now < from) || self.penalty(now, peer).is_some()
    }

    /// Bans a peer, and returns for how long. One that we `may_need` for keys and proofs gets a
    /// probation instead, if its fault could be rot or a full line. But anyone can say that it
    /// needs us, so a second fault during that probation is a ban.
    pub(crate) fn punish(
        &mut self,
        now: Time,
        peer: PeerId,
        fault: Fault,
        may_need: bool,
    ) -> Option<Duration> {
        let is_excusable = matches!(fault, Fault::Useless | Fault::Stalled) && may_need;
        let is_ban = !is_excusable || self.penalty(now, &peer).is_some();
        let shortest = self.interval * 2;
        let record = self.record(peer);
        let recent =
            record.penalty.filter(|last| now - last.until < shortest * (1 << DOUBLINGS_MAX));
        let doublings = recent.map_or(0, |last| DOUBLINGS_MAX.min(last.doublings + 1));
        let span = shortest * (1 << doublings);
        record.penalty = Some(Penalty { until: now + span, doublings, is_ban });
        record.has_offended |= matches!(fault, Fault::Garbage | Fault::Flood | Fault::Forgery);
        record.demerits = 0;
        is_ban.then_some(span)
    }

    pub(crate) fn asked(&mut self, peer: PeerId) {
        self.record(peer).is_always_judged = true;
    }

    /// Whether to judge a block that answers no request, at this `price` in time. If not, its sender's ban will be the longest.
    pub(crate) fn judges_unrequested(&mut self, now: Time, peer: PeerId, price: Duration) -> bool {
        let debt_max = price.max(self.interval) * UNREQUESTED_SAVED - price;
        let is_judged = std::mem::replace(&mut self.record(peer).is_always_judged, true)
            || self.unrequested.spend(now, price, debt_max);
        if !is_judged {
            let last = Penalty { until: now, doublings: DOUBLINGS_MAX, is_ban: true };
            self.record(peer).penalty = Some(last);
        }
        is_judged
    }

    /// A key's probation is fixed when we first let it in, so no culprit can lengthen it.
    pub(crate) fn let_in(&mut self, now: Time, peer: PeerId) {
        if self.record(peer).trusted_from.is_some() {
            return;
        }
        let may_have_returned =
            self.expelled_at.is_some_and(|at| now - at < self.interval * SHORT_LIFE * 2);
        if !may_have_returned {
            self.suspicion = SUSPICION_MIN;
        }
        let wait = if self.suspicion > 0 { self.interval * PROBATION } else { Duration::ZERO };
        self.suspicion = SUSPICION_MIN.max(self.suspicion - 1);
        let record = self.record(peer);
        (record.trusted_from, record.may_have_returned) = (Some(now + wait), may_have_returned);
    }

    pub(crate) fn expelled(&mut self, now: Time, culprit: &PeerId) {
        let Some(Record { trusted_from: Some(from), may_have_returned, .. }) =
            self.records.pop(culprit)
        else {
            return;
        };
        self.expelled_at = Some(now);
        if may_have_returned && now - from < self.interval * SHORT_LIFE {
            self.suspicion = SUSPICION_MAX.min(self.suspicion + SUSPICION_PER_CULPRIT);
        }
    }

    pub(crate) fn demerits(&self, peer: &PeerId) -> u32 {
        self.records.peek(peer).map_or(0, |record| record.demerits)
    }

    pub(crate) fn set_demerits(&mut self, peer: PeerId, demerits: u32) {
        self.record(peer).demerits = demerits;
    }

    pub(crate) fn arrears(&self, peer: &PeerId) -> u32 {
        self.records.peek(peer).map_or(0, |record| record.arrears)
    }

    pub(crate) fn set_arrears(&mut self, peer: PeerId, arrears: u32) {
        self.record(peer).arrears = arrears;
    }

    pub(crate) fn rests_until(&self, now: Time, peer: &PeerId) -> Option<Time> {
        self.records.peek(peer).map(|record| record.rests_until).filter(|&until| now < until)
    }

    pub(crate) fn set_rest(&mut self, peer: PeerId, until: Time) {
        self.record(peer).rests_until = until;
    }

    /// How long it has held a place without using it. Staying away makes up for half as long.
    pub(crate) fn idle(&self, now: Time, peer: &PeerId) -> Duration {
        let (idle, left_at) = self.records.peek(peer).map(|record| record.idle).unwrap_or_default();
        idle.saturating_sub((now - left_at) / 2)
    }

    pub(crate) fn set_idle(&mut self, now: Time, peer: PeerId, idle: Duration) {
        self.record(peer).idle = (idle, now);
    }

    fn penalty(&self, now: Time, peer: &PeerId) -> Option<Penalty> {
        self.records.peek(peer)?.penalty.filter(|penalty| now < penalty.until)
    }

    fn record(&mut self, peer: PeerId) -> &mut Record {
        self.records.get_or_insert_mut(peer, Record::default)
    }
}
