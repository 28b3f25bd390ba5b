//! What only an origin does: it draws key chains, stamps nonces, and discloses tripwires and keys.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use patchswarm_trust::{
    Chain, ChainId, Digest, Key, KeyRelease, PageKey, Signature, Stamp, TRIPWIRES, TripwireRelease,
    Word,
};

use super::StatedTime;
use crate::context::Context;
use crate::{Event, Time};

/// How far from the next disclosure, either way, pages are served.
pub(super) const PAGE_REACH: u32 = 3;

/// A key's serial counts from 0 through one chain after another, so tagging runs on past a chain's end.
pub(crate) struct Authority {
    origin: u8,
    chain_len: u32,
    /// By the serial of the first key. They are drawn afresh at every start, so that no disk, old or
    /// new, can make us use a key twice.
    chains: BTreeMap<u64, Chain>,
    /// The first key that is still secret.
    next: u64,
    pub(crate) disclose_at: Time,
    /// How many of that key's tripwires are still secret.
    tripwires_left: u8,
    expanded: BTreeMap<u64, Arc<PageKey>>,
}

impl Authority {
    pub(crate) fn new(cx: &mut Context, origin: u8, chain_len: u32) -> Self {
        Self {
            origin,
            chain_len,
            chains: BTreeMap::from([(
                0,
                Chain::new(&cx.manifest, origin, chain_len, &mut cx.rng.freshness),
            )]),
            next: 0,
            // No stamp will have covered the first key, so it passes nothing. But it can fail the
            // blocks that came while we were away, whose deadline runs from now.
            disclose_at: cx.now,
            tripwires_left: 0,
            expanded: BTreeMap::new(),
        }
    }

    /// The last key disclosed, if it is of the chain that we stamp.
    pub(crate) fn newest(&self) -> Option<KeyRelease> {
        (!self.chains.contains_key(&self.next)).then(|| self.key(self.next - 1).release())
    }

    /// True by construction: stamping and disclosing happen in turn, in one state machine.
    pub(crate) fn stamp(
        &self,
        cx: &Context,
        root: Digest,
        time: StatedTime,
        (word, logged): (Word, u32),
    ) -> Stamp {
        let ([earliest_ms, latest_ms], signature) = (time, Signature([0; 64]));
        let key = self.key(self.next);
        let (chain, index) = (key.chain(), key.index());
        Stamp { chain, index, root, earliest_ms, latest_ms, word, logged, signature }
            .signed(&cx.manifest, &cx.identity)
    }

    /// When the next tripwire or key is due. They are evenly spread.
    pub(crate) fn due_at(&self, cx: &Context) -> Time {
        let lead = cx.interval / (TRIPWIRES as u32 + 1) * self.tripwires_left.into();
        Time::ZERO + self.disclose_at.since_start().saturating_sub(lead)
    }

    /// The newest tripwire whose time has come, once.
    pub(crate) fn tripwire(&mut self, cx: &Context) -> Option<TripwireRelease> {
        let mut number = None;
        while self.tripwires_left > 0 && cx.now >= self.due_at(cx) {
            number = Some(TRIPWIRES as u8 - self.tripwires_left);
            self.tripwires_left -= 1;
        }
        number.map(|it| self.key(self.next).tripwire(&cx.manifest, &cx.identity, it))
    }

    /// The next key, if its time has come.
    pub(crate) fn disclose(&mut self, cx: &mut Context) -> Option<KeyRelease> {
        if cx.now < self.disclose_at {
            return None;
        }
        // From now, not from when it was due: after a pause, keys must not come in a rush.
        self.disclose_at = cx.now + cx.interval;
        self.tripwires_left = TRIPWIRES as u8;
        let release = self.key(self.next).release();
        let KeyRelease { chain, index, secret } = release;
        cx.report(Event::Disclose { chain, index, secret: Digest(secret) });

        self.next += 1;
        self.draw_chain_for(cx, self.next);
        let oldest = *self.reach().start();
        self.chains.retain(|first, chain| first + u64::from(chain.len()) > oldest);
        self.expanded.retain(|&serial, _| serial >= oldest);
        Some(release)
    }

    pub(super) fn next_serial(&self) -> u64 {
        self.next
    }

    /// The keys whose pages may be asked for.
    pub(super) fn reach(&self) -> RangeInclusive<u64> {
        self.next.saturating_sub(PAGE_REACH.into())..=self.next + u64::from(PAGE_REACH)
    }

    /// The serial of a key that is ours, and in reach.
    pub(super) fn serial_of(&self, chain: ChainId, index: u32) -> Option<u64> {
        let (first, _) = self.chains.iter().find(|(_, it)| it.id() == chain)?;
        let serial = (1..=self.chain_len).contains(&index).then(|| first + u64::from(index - 1));
        serial.filter(|serial| self.reach().contains(serial))
    }

    /// A key that is in reach, or any later one.
    pub(super) fn page_key(&mut self, cx: &mut Context, serial: u64) -> Arc<PageKey> {
        self.draw_chain_for(cx, serial);
        let key = self.key(serial);
        let expand = || Arc::new(PageKey::new(&cx.manifest, &key));
        self.expanded.entry(serial).or_insert_with(expand).clone()
    }

    pub(super) fn owns(&self, chain: ChainId) -> bool {
        chain.origin == self.origin
    }

    fn draw_chain_for(&mut self, cx: &mut Context, serial: u64) {
        let draw = || Chain::new(&cx.manifest, self.origin, self.chain_len, &mut cx.rng.freshness);
        self.chains.entry(serial - serial % u64::from(self.chain_len)).or_insert_with(draw);
    }

    fn key(&self, serial: u64) -> Key {
        let before = serial % u64::from(self.chain_len);
        self.chains[&(serial - before)].key(before as u32 + 1)
    }
}
