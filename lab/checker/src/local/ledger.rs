//! The truth about every block that an honest peer sent or received.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use patchswarm_coding::{Coefficients, encode};
use patchswarm_protocol::{BlockId, Event};
use patchswarm_scenario::PeerIndex;
use patchswarm_trust::Digest;

use crate::CheckError;
use crate::records::Source;
use crate::releases::Releases;
use crate::summary::Name;

/// Blocks encoded in one sweep of their generation; their payloads fit in a core's cache.
const BATCH_BLOCKS: usize = 16;

/// Blocks that share one reading of their generation. A busy generation is split among cores.
const TASK_BLOCKS: usize = 1024;

/// Sorts by generation first.
type Block = (u32, Coefficients, Digest);

/// Which blocks are bad, and which the honest peers of this machine say that they sent.
#[derive(Default)]
pub(super) struct Ledger {
    bad: BTreeSet<Block>,
    /// For each sender: the fingerprint and time of each transfer, in the fingerprints' order.
    sends: HashMap<Name, Vec<(u64, u64)>>,
}

impl Ledger {
    pub(super) fn new<S: Source>(
        releases: &Releases,
        honest: &[(PeerIndex, Name)],
        source: &S,
    ) -> Result<Self, CheckError> {
        let groups = Vec::from_iter(honest.chunks(S::PEERS_AT_ONCE));
        let mut all = Self::default();
        for group in source.map(&groups, |peers| Self::of_group(releases, peers, source)) {
            let Self { bad, sends } = group?;
            all.bad.extend(bad);
            all.sends.extend(sends);
        }
        Ok(all)
    }

    fn of_group(
        releases: &Releases,
        peers: &[(PeerIndex, Name)],
        source: &impl Source,
    ) -> Result<Self, CheckError> {
        let (mut ledger, mut blocks) = (Self::default(), Vec::new());
        let gathered = source.map(peers, |&(peer, name)| gather(source, peer, name));
        for (&(_, name), (seen, sent)) in peers.iter().zip(gathered) {
            blocks.extend(seen);
            ledger.sends.insert(name, sent);
        }
        blocks.sort_unstable();
        blocks.dedup();

        let generations = blocks.chunk_by(|a, b| a.0 == b.0);
        let tasks: Vec<_> = generations.flat_map(|blocks| blocks.chunks(TASK_BLOCKS)).collect();
        for found in source.map(&tasks, |blocks| bad_among(releases, source, blocks)) {
            ledger.bad.extend(found?);
        }
        Ok(ledger)
    }

    /// Whether the block's payload is the stated combination of the real patch.
    pub(super) fn is_good(&self, block: &BlockId) -> bool {
        !self.bad.contains(&key(block))
    }

    /// Whether `from` is an honest peer of this machine, and its record does not have it sending
    /// this block to `to` by then.
    pub(super) fn denies(&self, from: Name, to: Name, block: &BlockId, by_us: u64) -> bool {
        let Some(sends) = self.sends.get(&from) else { return false };
        let transfer = fingerprint(from, to, block);
        let first = sends.get(sends.partition_point(|&(other, _)| other < transfer));
        first.is_none_or(|&(other, sent_us)| other != transfer || sent_us > by_us)
    }
}

fn key(block: &BlockId) -> Block {
    (block.generation, block.coefficients, block.hash)
}

fn fingerprint(from: Name, to: Name, block: &BlockId) -> u64 {
    let mut hasher = DefaultHasher::new();
    (from, to, key(block)).hash(&mut hasher);
    hasher.finish()
}

/// The blocks in a peer's record, and the fingerprint and time of each that it sent.
fn gather(source: &impl Source, peer: PeerIndex, name: Name) -> (Vec<Block>, Vec<(u64, u64)>) {
    let (mut seen, mut sends) = (Vec::new(), Vec::new());
    // The second pass reports a damaged record.
    let _ = source.replay(peer, |line| match &line.event {
        Event::Recv { block, .. } => seen.push(key(block)),
        Event::Send { to, blocks, .. } => {
            seen.extend(blocks.iter().map(key));
            sends.extend(blocks.iter().map(|b| (fingerprint(name, (*to).into(), b), line.t_us)));
        }
        _ => {}
    });
    // Stable, so that the first of two equal transfers stays first.
    sends.sort_by_key(|&(transfer, _)| transfer);
    sends.shrink_to_fit();
    (seen, sends)
}

/// Encodes blocks of one generation again, and returns those whose hash is not as stated.
fn bad_among(
    releases: &Releases,
    source: &impl Source,
    blocks: &[Block],
) -> Result<Vec<Block>, CheckError> {
    let (layout, generation) = (releases.layout(), blocks[0].0);
    if generation >= layout.generations() {
        return Ok(blocks.to_vec());
    }
    let mut bytes = vec![0; layout.padded_len(generation)];
    source.read(releases, generation, &mut bytes[..layout.file_len(generation)]);
    if !releases.matches(generation, &bytes) {
        return Err(CheckError::WrongPatch(generation));
    }

    let block_len = layout.block_len_of(generation);
    let mut scratch = vec![0; BATCH_BLOCKS.min(blocks.len()) * block_len];
    let mut bad = Vec::new();
    for batch in blocks.chunks(BATCH_BLOCKS) {
        let vectors: Vec<_> = batch.iter().map(|block| block.1).collect();
        let mut payloads: Vec<_> = scratch.chunks_mut(block_len).take(batch.len()).collect();
        encode(&bytes, &vectors, &mut payloads);
        let judged = batch.iter().zip(payloads);
        bad.extend(
            judged.filter(|(block, payload)| Digest::of(payload) != block.2).map(|(b, _)| *b),
        );
    }
    Ok(bad)
}
