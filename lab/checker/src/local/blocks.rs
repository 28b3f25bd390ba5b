//! Follows each block through one run of a peer: promises 2a to 2e, 4e and 6b.

mod restarts;

use std::collections::{BTreeMap, BTreeSet};

use patchswarm_coding::{Coefficients, GENERATION_BLOCKS, Span};
use patchswarm_protocol::{Arrival, BlockId, Gate, Kept, Unjudged, Verdict};
use patchswarm_scenario::Role;
use patchswarm_trust::{Digest, PeerId};

use super::{Case, Findings};
use crate::Promise;
use crate::spans::{self, DAWN, NEVER, Time};
use crate::summary::{Injection, Name};

/// The declared cap on unchecked data: 256 generations on disk and 96 blocks in memory...
const UNCHECKED_BLOCKS_MAX: u64 = 256 * GENERATION_BLOCKS as u64 + 96;

/// ...and this much more in memory.
const UNCHECKED_EXTRA_BYTES_MAX: u64 = 32 << 20;

/// By neighbour and generation.
type Owed = BTreeMap<(Name, u32), u32>;

/// The blocks of one run. A restart begins with none, since no check outlives it.
pub(super) struct Flow<'a> {
    case: Case<'a>,
    restarted: bool,
    received: BTreeMap<Arrival, Received>,
    /// The bad blocks that the run before left on disk, whether or not this one finds them.
    inherited: Vec<Received>,
    earlier: restarts::Earlier,
    /// How many blocks of each generation each neighbour was asked for and has not sent. No request
    /// lapses here, since the peer could otherwise take one back to excuse a drop.
    owed: Owed,
    /// Each time that one of these generations matched the manifest.
    whole: BTreeMap<u32, Vec<Time>>,
    /// For each generation being recoded, the last inputs used and all that they can make.
    mixable: BTreeMap<u32, (Vec<Arrival>, Span)>,
    unchecked_bytes: u64,
    pub(super) received_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Received {
    pub(super) from: PeerId,
    pub(super) arrived: Time,
    generation: u32,
    coefficients: Coefficients,
    hash: Digest,
    bytes: u64,
    good: bool,
    asked: bool,
    kept: Kept,
    /// When it came to be in memory, as a spare or for having failed.
    in_memory: Option<Time>,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Waiting,
    Judged(Gate, Verdict),
    /// Let go before any check.
    Dropped,
    /// The same, after the harness had rotted the disk on which it waited.
    Rotted,
}

impl<'a> Flow<'a> {
    pub(super) fn new(case: Case<'a>, restarted: bool) -> Self {
        let (received, inherited, earlier, owed, whole, mixable) = Default::default();
        let (unchecked_bytes, received_bytes) = (0, 0);
        Self {
            case,
            restarted,
            received,
            inherited,
            earlier,
            owed,
            whole,
            mixable,
            unchecked_bytes,
            received_bytes,
        }
    }

    pub(super) fn get(&self, arrival: Arrival) -> Option<&Received> {
        self.received.get(&arrival)
    }

    pub(super) fn ask(&mut self, peer: PeerId, generation: u32, blocks: u8) {
        *self.owed.entry((peer.into(), generation)).or_default() += u32::from(blocks);
    }

    pub(super) fn receive(
        &mut self,
        out: &mut Findings,
        arrived: Time,
        (from, arrival, kept): (PeerId, Arrival, Kept),
        block: &BlockId,
    ) {
        let BlockId { generation, coefficients, hash } = *block;
        let bytes = self.case.block_bytes(generation);
        let good = self.case.ledger.is_good(block);
        let is_leftover = kept == Kept::Leftover;
        let asked = is_leftover || answer(&mut self.owed, (from.into(), generation));
        let in_memory = (kept == Kept::Memory).then_some(arrived);
        let received = Received {
            from,
            arrived,
            generation,
            coefficients,
            hash,
            bytes,
            good,
            asked,
            kept,
            in_memory,
            fate: Fate::Waiting,
        };
        if self.received.insert(arrival, received).is_some() {
            out.breach(Promise::Record, arrived, format!("two blocks have the number {arrival}"));
        }
        self.unchecked_bytes += bytes;
        self.hold(out, arrived, self.unchecked_bytes);
        match is_leftover {
            true => self.find_again(out, &received),
            false => self.count(out, &received),
        }
    }

    fn count(&mut self, out: &mut Findings, block: &Received) {
        let Received { from, arrived, bytes, good, asked, .. } = *block;
        out.conduct.blocks.received += 1;
        out.conduct.blocks.received_bad += u64::from(!good);
        let dealings = out.conduct.neighbour(from);
        dealings.received += 1;
        dealings.received_unasked += u32::from(!asked);
        if !good {
            dealings.received_bad += 1;
            dealings.wasted_bytes += bytes;
            dealings.first_bad.get_or_insert(arrived);
        }
        self.received_bytes += bytes;
    }

    pub(super) fn check(
        &mut self,
        out: &mut Findings,
        time: Time,
        arrival: Arrival,
        gate: Gate,
        verdict: Verdict,
    ) {
        let Some(block) = self.settle(out, time, arrival) else { return };
        // Only a failure takes back an earlier pass.
        if verdict != Verdict::Redundant || !matches!(block.fate, Fate::Judged(..)) {
            block.fate = Fate::Judged(gate, verdict);
        }
        let is_new = block.kept != Kept::Leftover;
        if is_new || verdict == Verdict::Fail {
            out.conduct.blocks.count(gate, verdict, block.good);
        }
        if verdict == Verdict::Fail {
            block.in_memory.get_or_insert(time);
            if !block.good {
                out.conduct.neighbour(block.from).first_failed_check.get_or_insert(time);
            }
            return;
        }
        if let Gate::Mac { chain, index } = gate {
            out.keys.pass((chain, index), (block.arrived, out.peer), (time, out.peer));
        }
        if !block.good {
            let what = format!("bad block {arrival} was judged {verdict:?} by {gate:?}");
            out.breach(Promise::PassesOnlyGood, time, what);
        } else if verdict == Verdict::Redundant && is_new {
            let dealings = out.conduct.neighbour(block.from);
            dealings.received_redundant += 1;
            dealings.wasted_bytes += block.bytes;
        }
    }

    /// The reason that the peer gives excuses nothing. Only the harness can vouch for rot.
    pub(super) fn drop(&mut self, out: &mut Findings, time: Time, arrival: Arrival, why: Unjudged) {
        let life = self.case.life;
        let block = self.settle(out, time, arrival);
        if let Some(block) = block.filter(|block| block.fate == Fate::Waiting) {
            let waited = spans::Span::new(block.arrived, time + 1);
            let rotted = why == Unjudged::Rotted && life.rots.iter().any(|&at| waited.contains(at));
            block.fate = if rotted { Fate::Rotted } else { Fate::Dropped };
            out.conduct.blocks.dropped += 1;
        }
    }

    pub(super) fn complete(&mut self, time: Time, generation: u32) {
        self.whole.entry(generation).or_default().push(time);
        self.mixable.remove(&generation);
    }

    pub(super) fn send(
        &mut self,
        out: &mut Findings,
        time: Time,
        inputs: &[Arrival],
        blocks: &[BlockId],
    ) {
        let read = if inputs.is_empty() { GENERATION_BLOCKS } else { inputs.len() };
        out.conduct.blocks.read_for_mixes += read as u64;
        for block in blocks {
            let generation = block.generation;
            out.conduct.blocks.sent += 1;
            out.conduct.blocks.sent_partial += u64::from(!inputs.is_empty());
            if !self.case.ledger.is_good(block) {
                out.conduct.blocks.sent_bad += 1;
                let what = format!("sent a bad block of generation {generation}");
                out.breach(Promise::SendsOnlyGood, time, what);
            }
            if let Err((promise, what)) = self.explain(inputs, block) {
                out.breach(promise, time, format!("a block of generation {generation} {what}"));
            }
        }
    }

    /// Judges a count of unchecked bytes: ours, or the peer's own, which has half-sent blocks too.
    pub(super) fn hold(&self, out: &mut Findings, time: Time, bytes: u64) {
        let block_len = self.case.releases.layout().block_len() as u64;
        let cap = self.case.scaled(UNCHECKED_BLOCKS_MAX * block_len) + UNCHECKED_EXTRA_BYTES_MAX;
        out.conduct.unchecked_peak_bytes = out.conduct.unchecked_peak_bytes.max(bytes);
        if bytes > cap {
            let what = format!("{bytes} bytes wait for a verdict, and the cap is {cap}");
            out.breach(Promise::UncheckedIsCapped, time, what);
        }
    }

    /// Ends the run, noting the injections that it witnessed and the generations that it held.
    ///
    /// Promise 4e excuses a dropped block only if nobody asked for it, and only the first such from
    /// each sender, which must gain nothing by sending more.
    pub(super) fn finish(self, out: &mut Findings) {
        let (mut injections, mut excused) = (BTreeMap::<Name, Injection>::new(), BTreeSet::new());
        let is_unjudged =
            |block: &&Received| block.fate == Fate::Waiting && block.kept != Kept::Leftover;
        let counts = &mut out.conduct.blocks;
        counts.never_judged += self.received.values().filter(is_unjudged).count() as u64;
        for block in self.received.values().chain(self.still_inherited()) {
            match block.fate {
                _ if block.good => {}
                _ if !self.case.is_served(block.generation, block.arrived) => {
                    counts.unserved_bad += 1
                }
                Fate::Rotted => counts.rotted_bad += 1,
                Fate::Dropped if !block.asked && excused.insert(block.from) => {
                    counts.dropped_bad += 1;
                }
                _ => {
                    let new = self.injection(block);
                    injections.entry(new.from).and_modify(|it| it.merge(&new)).or_insert(new);
                }
            }
        }
        out.conduct.injections.extend(injections.into_values());
        let is_player = self.case.plan.peers[self.case.peer].role == Role::Player;
        for (generation, mut times) in self.whole {
            times.retain(|&time| is_player || self.case.rotted_by(time));
            if !times.is_empty() {
                out.conduct.generations.entry(generation).or_default().extend(times);
            }
        }
    }

    fn injection(&self, block: &Received) -> Injection {
        let case = &self.case;
        let from_the_start = (case.plan.peers[case.peer].role != Role::Player).then_some(DAWN);
        let matched = self.whole.get(&block.generation).into_iter().flatten().copied();
        let is_sound = |&whole: &Time| {
            let needed =
                spans::Span::new(whole, whole.max(block.arrived) + 2 * case.key_interval() + 1);
            !case.life.rots.iter().any(|&at| needed.contains(at))
        };
        let whole = from_the_start.into_iter().chain(matched).find(is_sound);
        Injection {
            from: block.from.into(),
            time: block.arrived,
            could_compare: whole.map_or(NEVER, |whole| whole.max(block.arrived)),
            generations: [(block.generation, block.arrived)].into(),
        }
    }

    /// Takes a block out of the count of unchecked bytes. The caller gives it its fate.
    fn settle(&mut self, out: &mut Findings, time: Time, number: Arrival) -> Option<&mut Received> {
        let Some(block) = self.received.get_mut(&number) else {
            out.breach(Promise::Record, time, format!("block {number} was never received"));
            return None;
        };
        if block.fate == Fate::Waiting {
            self.unchecked_bytes -= block.bytes;
        }
        Some(block)
    }

    /// Shows that an outgoing block comes from checked data, or says why it cannot.
    fn explain(&mut self, inputs: &[Arrival], block: &BlockId) -> Result<(), (Promise, String)> {
        let unchecked = |what: String| Err((Promise::MixesOnlyChecked, what));
        if inputs.is_empty() {
            return match self.whole.contains_key(&block.generation) {
                true => Ok(()),
                false => unchecked("was sent before that generation was verified".into()),
            };
        }
        for input in inputs {
            let received = self.received.get(input).filter(|input| input.kept != Kept::Leftover);
            match received.map(|input| input.fate) {
                // The hash gate vouches for what its inputs decode to, not for them (rule 8).
                Some(Fate::Judged(Gate::Mac { .. } | Gate::Source, Verdict::Pass)) => {}
                None if self.restarted => {
                    let what = format!("mixes block {input}, from before the restart");
                    return Err((Promise::RestartForgetsChecks, what));
                }
                _ => return unchecked(format!("mixes block {input}, which no check released")),
            }
        }
        // Otherwise a peer could mix an unchecked block and leave it off the list.
        let (known, span) = self.mixable.entry(block.generation).or_default();
        if !inputs.starts_with(known) {
            (*known, *span) = Default::default();
        }
        for input in inputs[known.len()..].iter().map(|input| &self.received[input]) {
            if input.generation == block.generation {
                span.insert(&input.coefficients);
            }
        }
        inputs.clone_into(known);
        match span.contains(&block.coefficients) {
            true => Ok(()),
            false => unchecked("cannot have been mixed from its stated inputs".into()),
        }
    }
}

/// Says whether a request covers one more block, and uses that much of it.
fn answer(owed: &mut Owed, request: (Name, u32)) -> bool {
    owed.get_mut(&request).filter(|owed| **owed > 0).map(|owed| *owed -= 1).is_some()
}
