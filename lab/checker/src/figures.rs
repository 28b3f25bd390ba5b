//! The parts of a report that help to find out why a launch went as it did.

use std::collections::BTreeMap;

use patchswarm_protocol::{Gate, Verdict};
use patchswarm_scenario::AttackKind;
use serde::{Deserialize, Serialize};

/// Counts of blocks. Good and bad are the checker's own verdicts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    /// Arrived whole and signed.
    pub received: u64,
    /// Of those, the bad ones.
    pub received_bad: u64,
    /// Released by the MAC.
    pub passed_mac: u64,
    /// Part of a set that passed the hash gate.
    pub passed_hash: u64,
    /// Passed by comparison with the true generation.
    pub passed_source: u64,
    /// Found good, but added nothing.
    pub redundant: u64,
    /// Failed the MAC.
    pub failed_mac: u64,
    /// Failed at the hash gate.
    pub failed_hash: u64,
    /// Failed a comparison with the true generation.
    pub failed_source: u64,
    /// Failed though good, say under a rotten tag. That costs time but breaks no promise.
    pub failed_good: u64,
    /// Let go without a verdict.
    pub dropped: u64,
    /// Of those, the bad ones that 4e excuses.
    pub dropped_bad: u64,
    /// Of those dropped, the bad ones whose stored copy the harness may have rotted.
    pub rotted_bad: u64,
    /// The bad ones of an object that servers carried no longer, or for less than two more key intervals.
    pub unserved_bad: u64,
    /// Still waiting when their process ended.
    pub never_judged: u64,
    /// Uploaded.
    pub sent: u64,
    /// Of those, mixed from a generation not yet decoded.
    pub sent_partial: u64,
    /// Read in order to mix those that were uploaded.
    pub read_for_mixes: u64,
    /// Of those uploaded, the bad ones.
    pub sent_bad: u64,
    /// Times that a stored generation was found rotten.
    pub generations_damaged: u64,
    /// Generations that came whole from mirrors.
    #[serde(default)]
    pub imported_generations: u64,
}

/// One injector's way out of the swarm.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Injector {
    /// Its name, and the start of its key.
    pub injector: String,
    /// Its attack, if the harness knows the key.
    pub attack: Option<AttackKind>,
    /// When an honest peer first received a bad block from it.
    pub injected_s: f64,
    /// Which peer that was.
    pub injected_into: Option<String>,
    /// When such a block first failed a check.
    pub first_failed_check_s: Option<f64>,
    /// At which peer.
    pub first_failed_check_by: Option<String>,
    /// When the first few honest peers shut it out, and which. That shows the way that its proof took.
    pub first_shut_outs: Vec<(f64, String)>,
    /// When the first honest peer expelled it.
    pub first_proof_s: Option<f64>,
    /// When an origin first signed its word against it.
    pub first_listed_s: Option<f64>,
    /// When the last one shut it out, late arrivals included.
    pub last_peer_s: Option<f64>,
    /// The longest that a linked peer took.
    pub worst_intervals: f64,
    /// That peer.
    pub worst_peer: Option<String>,
    /// When that peer's clock started: at the injection, or when it was next linked.
    pub worst_from_s: Option<f64>,
    /// Honest peers that expelled it.
    pub peers_expelled: usize,
    /// Honest peers that missed the deadline.
    pub peers_late: usize,
}

/// Injections for which the clock of 4a never started, or stopped before any proof was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Excuses {
    /// The block was its sender's first that nobody asked for, and was dropped before any check (4e).
    pub dropped_unchecked: u64,
    /// A fault spoiled the receiver's copy of the block (4f).
    pub block_rotted: u64,
    /// The block was of an object that had left the channel, or was about to.
    pub not_served: u64,
    /// A fault ended the receiver (4f).
    pub witness_died: u64,
    /// The receiver had saved and left, with nobody there to take its evidence.
    pub witness_finished: u64,
    /// The receiver was paused or refused.
    pub witness_halted: u64,
    /// The receiver had no path to a running origin or a sound holder of the generation (4f).
    pub no_key: u64,
    /// It had one only to holders whose disks a fault had rotted, perhaps in another generation.
    pub holder_rotted: u64,
    /// The injector's process ended.
    pub injector_left: u64,
    /// The run ended.
    pub run_ended: u64,
    /// Pairs of an injector and an honest peer that were late by the paths that the network
    /// allows, but not by those that can be found.
    pub no_findable_path: Vec<LatePair>,
    /// Pairs that needed more time because attackers flooded every findable path to a witness (4a).
    pub flooded: Vec<LatePair>,
    /// Pairs that needed more time for the names of the outstanding culprits (4a).
    pub many_culprits: Vec<LatePair>,
    /// Pairs that were late only by witnesses with no more than an origin's word, after a lapse (4c).
    pub after_a_lapse: Vec<LatePair>,
}

impl Excuses {
    pub(crate) fn add(&mut self, other: Self) {
        self.dropped_unchecked += other.dropped_unchecked;
        self.block_rotted += other.block_rotted;
        self.not_served += other.not_served;
        self.witness_died += other.witness_died;
        self.witness_finished += other.witness_finished;
        self.witness_halted += other.witness_halted;
        self.no_key += other.no_key;
        self.holder_rotted += other.holder_rotted;
        self.injector_left += other.injector_left;
        self.run_ended += other.run_ended;
        self.no_findable_path.extend(other.no_findable_path);
        self.flooded.extend(other.flooded);
        self.many_culprits.extend(other.many_culprits);
        self.after_a_lapse.extend(other.after_a_lapse);
    }
}

/// An honest peer that left an injector in for more than two key intervals.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LatePair {
    /// The injector's name, and the start of its key.
    pub injector: String,
    /// The honest peer.
    pub peer: String,
    /// When the peer's clock started.
    pub from_s: f64,
    /// How long it ran.
    pub intervals: f64,
    /// By how much an addition to 4a extended its deadline, if one did.
    pub extension_intervals: f64,
}

/// How the proofs behind suspensions were fetched (3b).
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Proofs {
    /// Calls from a culprit to a peer that had suspended it and had no proof.
    pub calls: u64,
    /// Times that the harness asked such a peer for the proof.
    pub questions: u64,
    /// The longest that a player owed a proof which was in reach.
    pub player_wait_max_intervals: f64,
    /// The same for an origin or a seeder.
    pub source_wait_max_intervals: f64,
    /// The most that a peer needed of the time which its other proofs added to a deadline.
    pub extension_max_intervals: f64,
    /// Waits that needed any of it.
    pub extensions: u64,
    /// Suspensions that lapsed for want of a proof.
    pub lapses: u64,
    /// Suspensions that went on after the harness had erased the last honest copy of their proof.
    pub last_copy_erased: u64,
}

impl Proofs {
    pub(crate) fn add(&mut self, other: &Self) {
        self.calls += other.calls;
        self.questions += other.questions;
        self.extensions += other.extensions;
        self.lapses += other.lapses;
        self.last_copy_erased += other.last_copy_erased;
        for (longest, theirs) in [
            (&mut self.player_wait_max_intervals, other.player_wait_max_intervals),
            (&mut self.source_wait_max_intervals, other.source_wait_max_intervals),
            (&mut self.extension_max_intervals, other.extension_max_intervals),
        ] {
            *longest = longest.max(theirs);
        }
    }
}

/// What came of the publisher's statements (8). Only a simulation has these figures.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Withdrawal {
    /// Honest peers that heard of a withdrawal.
    pub peers_heard: u64,
    /// Origins that told the publisher that they had synced it.
    pub origins_confirmed: u64,
    /// Receipts that origins gave for changes of the ledger.
    pub receipts: u64,
    /// Times that a player wanted to change its game.
    pub commits_asked: u64,
    /// Times that one did.
    pub commits: u64,
    /// Those of them that were under a later ledger than the first.
    pub commits_under_a_change: u64,
    /// Those of them that had only the store's confirmation.
    pub commits_by_store: u64,
    /// Saves after the withdrawal was signed, by players that it had not reached.
    pub saves_unaware: u64,
    /// The same for commits.
    pub commits_unaware: u64,
    /// Confirmations by an origin that had synced the withdrawal, and given no receipt since its source
    /// lacked that. It had lost its disk since, and nobody who knew was in its reach.
    pub excused_nobody_to_ask: u64,
}

/// Whom honest peers cut off for one kind of fault.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Bans {
    /// Links to honest peers. Each is a mistake that costs speed.
    pub honest: u64,
    /// Links to attackers, and to keys that the harness does not know.
    pub attackers: u64,
}

/// Wrong clocks among honest peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Clocks {
    /// Peers whose clocks were ever beyond the allowed skew.
    pub peers_wrong: u64,
    /// Times that a peer became refused.
    pub refusals: u64,
    /// The longest that a refusal was due and had not come.
    pub refusal_delay_max_s: f64,
    /// Stretches left unrefused with an excess within a round trip and the time source's error (5e).
    pub too_close: Vec<Unrefused>,
    /// Stretches left unrefused for want of a findable path to an origin that knew the time (5e).
    pub no_true_time: Vec<Unrefused>,
}

/// A wrong clock that went unrefused, or at an origin undoubted, for longer than the grace.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Unrefused {
    /// Whose it was.
    pub peer: String,
    /// When that began.
    pub from_s: f64,
    /// How long it lasted.
    pub for_s: f64,
}

/// How one attack reached honest peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Attack {
    /// Attackers that started.
    pub peers: u64,
    /// The keys that they used.
    pub identities: u64,
    /// Those keys that delivered a bad block.
    pub injectors: u64,
    /// Links that honest peers gave them.
    pub links: u64,
    /// Blocks that honest peers sent them.
    pub blocks_taken: u64,
    /// Blocks that they delivered.
    pub blocks_delivered: u64,
    /// Of those, the bad ones.
    pub bad_blocks: u64,
    /// Of those delivered, the ones that added nothing.
    pub redundant_blocks: u64,
    /// Bytes of the bad and the redundant ones.
    pub wasted_bytes: u64,
    /// Links that they lost, by the fault.
    pub faults: BTreeMap<String, u64>,
}

impl Blocks {
    pub(crate) fn count(&mut self, gate: Gate, verdict: Verdict, good: bool) {
        *match (verdict, gate) {
            (Verdict::Pass, Gate::Mac { .. }) => &mut self.passed_mac,
            (Verdict::Pass, Gate::Hash) => &mut self.passed_hash,
            (Verdict::Pass, Gate::Source) => &mut self.passed_source,
            (Verdict::Redundant, _) => &mut self.redundant,
            (Verdict::Fail, Gate::Mac { .. }) => &mut self.failed_mac,
            (Verdict::Fail, Gate::Hash) => &mut self.failed_hash,
            (Verdict::Fail, Gate::Source) => &mut self.failed_source,
        } += 1;
        self.failed_good += u64::from(good && verdict == Verdict::Fail);
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.received += other.received;
        self.received_bad += other.received_bad;
        self.passed_mac += other.passed_mac;
        self.passed_hash += other.passed_hash;
        self.passed_source += other.passed_source;
        self.redundant += other.redundant;
        self.failed_mac += other.failed_mac;
        self.failed_hash += other.failed_hash;
        self.failed_source += other.failed_source;
        self.failed_good += other.failed_good;
        self.dropped += other.dropped;
        self.dropped_bad += other.dropped_bad;
        self.rotted_bad += other.rotted_bad;
        self.unserved_bad += other.unserved_bad;
        self.never_judged += other.never_judged;
        self.sent += other.sent;
        self.sent_partial += other.sent_partial;
        self.read_for_mixes += other.read_for_mixes;
        self.sent_bad += other.sent_bad;
        self.generations_damaged += other.generations_damaged;
        self.imported_generations += other.imported_generations;
    }
}
