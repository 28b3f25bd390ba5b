//! What one machine's peers did, reduced to what the swarm-wide promises and the report need.
//!
//! Nothing here grows with the number of blocks: only with generations, neighbours, expulsions, keys
//! and the seconds of a launch on a channel.

use std::collections::BTreeMap;

use foldhash::HashMap;
use patchswarm_protocol::Fault;
use patchswarm_scenario::PeerIndex;
use patchswarm_scenario::timeline::Machine;
use patchswarm_trust::{ChainId, Digest, PeerId};
use serde::{Deserialize, Serialize};

use crate::course::Course;
use crate::figures::Blocks;
use crate::following::Following;
use crate::life::Life;
pub(crate) use crate::name::Name;
use crate::spans::{NEVER, Span, Spans, Time};
use crate::violation::Breaches;

/// One machine's verdict on its own peers. Its maps have compound keys, so store it in a binary
/// format such as postcard. Names repeat from peer to peer, so it compresses well.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub(crate) end: Time,
    pub(crate) machine: Option<Machine>,
    pub(crate) mirror_bytes: u64,
    /// When each of the later ledgers of a launch on a channel came out.
    pub(crate) ledger_times: Vec<Time>,
    pub(crate) peers: BTreeMap<PeerIndex, PeerSummary>,
    pub(crate) keys: Keys,
    pub(crate) breaches: Breaches,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeerSummary {
    pub(crate) life: Life,
    /// Empty for an attacker, whose record is never read.
    pub(crate) conduct: Conduct,
}

/// What an honest peer's record shows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Conduct {
    /// Its first save that the harness found to be right.
    pub(crate) saved: Option<Time>,
    /// Whether the harness last saw the right file at its output path.
    pub(crate) ends_with_file: bool,
    pub(crate) received_bytes: u64,
    pub(crate) received_bytes_until_saved: u64,
    /// Only origins count these.
    pub(crate) control_sent_bytes: u64,
    pub(crate) control_received_bytes: u64,
    /// Only origins and seeders count these.
    pub(crate) served_bytes: u64,
    pub(crate) relayed_bytes: u64,
    pub(crate) unchecked_peak_bytes: u64,
    pub(crate) blocks: Blocks,
    pub(crate) course: Course,
    pub(crate) following: Following,
    /// When it was refused or, if it is an origin, doubted its own clock.
    pub(crate) refusals: Spans,
    /// When each of those began, even if a correction ended it at once.
    pub(crate) refused_at: Vec<Time>,
    /// The microseconds that it added to its clock, from each of these times on.
    pub(crate) corrections: Vec<(Time, i64)>,
    /// Kept only if its clock was ever wrong.
    pub(crate) keys_accepted: Vec<(Time, KeyId)>,
    /// When it was linked to each neighbour. Kept only if the launch has a withdrawal.
    pub(crate) links: BTreeMap<Name, Vec<Span>>,
    pub(crate) neighbours: BTreeMap<Name, Dealings>,
    pub(crate) injections: Vec<Injection>,
    /// Each time that a generation matched the manifest, by the generation. For an origin or a seeder,
    /// only once its disk has rotted.
    pub(crate) generations: BTreeMap<u32, Vec<Time>>,
    pub(crate) expulsions: Expulsions,
    /// Those against whom it ever had a proof that the checker could verify.
    pub(crate) proofs: Vec<Name>,
}

/// What passed between a peer and one neighbour.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dealings {
    /// When each link began.
    pub(crate) links: Vec<Time>,
    pub(crate) sent: u32,
    /// The payloads of those.
    pub(crate) sent_bytes: u64,
    pub(crate) received: u32,
    pub(crate) received_unasked: u32,
    pub(crate) received_bad: u32,
    pub(crate) received_redundant: u32,
    /// Bytes of the blocks that were bad or redundant.
    pub(crate) wasted_bytes: u64,
    pub(crate) first_bad: Option<Time>,
    pub(crate) first_failed_check: Option<Time>,
    pub(crate) faults: Vec<(Fault, u32)>,
    /// Each ban, as it was announced.
    pub(crate) bans: Vec<Span>,
}

/// A process's bad blocks from one sender, other than those that 4e excuses. Each time is the
/// earliest for any of them, since later ones could only set later deadlines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Injection {
    pub(crate) from: Name,
    /// When one arrived.
    pub(crate) time: Time,
    /// When the process held one's generation, unspoiled, and so needed no key.
    pub(crate) could_compare: Time,
    /// When one of each generation arrived.
    pub(crate) generations: BTreeMap<u32, Time>,
}

/// How a peer shut out each key. It hears of culprits in batches, so many are alike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Expulsions {
    /// In order, each with its place in `distinct`.
    names: Vec<(Name, u32)>,
    distinct: Vec<Expulsion>,
}

/// How a peer shut out one key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Expulsion {
    /// See [`Expulsion::first`].
    pub(crate) first: Option<Time>,
    /// When its disk had the proof, synced.
    pub(crate) held: Spans,
    /// From verifying a proof, which may not have been synced yet, until that process ended.
    pub(crate) verified: Spans,
    /// When it shut the key out on an origin's word alone, whether or not it was running.
    pub(crate) suspended: Spans,
    /// When it let such a suspension lapse.
    pub(crate) reprieves: Vec<Time>,
    /// When it, an origin, first signed its word against the key.
    pub(crate) vouched: Option<Time>,
}

/// A key's chain and its place there.
pub(crate) type KeyId = (ChainId, u32);

/// Who did something, and when.
pub(crate) type Deed = (Time, PeerIndex);

/// What a set of peers did with keys. Only the extreme case of each key can break a promise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Keys {
    pub(crate) disclosed: BTreeMap<KeyId, (Deed, Digest)>,
    pub(crate) first_accepted: BTreeMap<(KeyId, Digest), Deed>,
    /// The latest arrival of a block that passed under each key.
    pub(crate) last_arrival: BTreeMap<KeyId, Deed>,
    /// The earliest pass under each key.
    pub(crate) first_pass: BTreeMap<KeyId, Deed>,
}

impl Summary {
    /// The furthest that any two machines' times may be apart.
    pub(crate) fn time_error(summaries: &[Self]) -> Time {
        let machines = summaries.iter().filter_map(|summary| summary.machine.as_ref());
        let mut errors: Vec<_> = machines.map(|machine| machine.time_error_us as Time).collect();
        errors.sort_unstable();
        errors.iter().rev().take(2).sum()
    }
}

impl Conduct {
    pub(crate) fn neighbour(&mut self, peer: PeerId) -> &mut Dealings {
        self.neighbours.entry(peer.into()).or_default()
    }
}

impl Injection {
    pub(crate) fn merge(&mut self, other: &Self) {
        self.time = self.time.min(other.time);
        self.could_compare = self.could_compare.min(other.could_compare);
        for (&generation, &time) in &other.generations {
            let known = self.generations.entry(generation).or_insert(time);
            *known = time.min(*known);
        }
    }
}

impl Expulsions {
    pub(crate) fn new(all: BTreeMap<Name, Expulsion>) -> Self {
        let (mut places, mut distinct) = (HashMap::default(), Vec::new());
        let mut place = |expulsion| {
            *places.entry(expulsion).or_insert_with_key(|new: &Expulsion| {
                distinct.push(new.clone());
                distinct.len() as u32 - 1
            })
        };
        let names = all.into_iter().map(|(name, expulsion)| (name, place(expulsion))).collect();
        distinct.shrink_to_fit();
        Self { names, distinct }
    }

    pub(crate) fn get(&self, name: Name) -> Option<&Expulsion> {
        let at = self.names.binary_search_by_key(&name, |&(name, _)| name).ok()?;
        Some(&self.distinct[self.names[at].1 as usize])
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Name, &Expulsion)> {
        self.names.iter().map(|&(name, place)| (name, &self.distinct[place as usize]))
    }
}

impl Expulsion {
    /// When it first shut the key out, for whatever reason.
    pub(crate) fn first(&self) -> Time {
        self.first.unwrap_or(NEVER)
    }

    pub(crate) fn with_proof(&self) -> Spans {
        self.held.or(&self.verified)
    }

    pub(crate) fn shut_out(&self) -> Spans {
        self.with_proof().or(&self.suspended)
    }
}

impl Keys {
    pub(crate) fn disclose(&mut self, key: KeyId, secret: Digest, deed: Deed) {
        let known = self.disclosed.entry(key).or_insert((deed, secret));
        *known = (deed, secret).min(*known);
    }

    pub(crate) fn accept(&mut self, key: KeyId, secret: Digest, deed: Deed) {
        let known = self.first_accepted.entry((key, secret)).or_insert(deed);
        *known = deed.min(*known);
    }

    pub(crate) fn pass(&mut self, key: KeyId, arrival: Deed, deed: Deed) {
        let known = self.first_pass.entry(key).or_insert(deed);
        *known = deed.min(*known);
        let known = self.last_arrival.entry(key).or_insert(arrival);
        *known = arrival.max(*known);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        other.disclosed.iter().for_each(|(&key, &(deed, secret))| self.disclose(key, secret, deed));
        other.first_accepted.iter().for_each(|(&(key, secret), &at)| self.accept(key, secret, at));
        for (&key, &arrival) in &other.last_arrival {
            self.pass(key, arrival, other.first_pass[&key]);
        }
    }
}
