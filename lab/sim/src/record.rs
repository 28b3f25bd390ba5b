//! What a simulated peer leaves for the checker. Its lines are packed, and take a quarter of the room.

use std::sync::Arc;

use patchswarm_checker::Recorded;
use patchswarm_protocol::{
    Arrival, BlockId, Event, Fault, Gate, Kept, Line, Progress, Unjudged, Verdict,
};
use patchswarm_trust::{ChainId, Digest, PeerId, Proof, Register};
use serde::{Deserialize, Serialize};

use crate::spill::{Spill, Spilled};

/// Lines are put away once there are so many bytes. With the last line, those mostly just fit 4 KiB.
const PIECE_LEN: usize = 3900;

pub(crate) struct Record {
    names: Register,
    /// Culprits are few, so their numbers are shorter and quicker to find.
    culprits: Register,
    spill: Option<Arc<Spill>>,
    /// Each line's time and [`Packed`] event: those that are put away, and the latest.
    pieces: Vec<Piece>,
    latest: Vec<u8>,
    /// The events that are [`Packed::Rare`].
    rare: Vec<Event>,
    pub(crate) proofs: Vec<Arc<Proof>>,
    /// What its disk held before each wipe or rollback.
    pub(crate) erased_proofs: Vec<Arc<Proof>>,
}

enum Piece {
    Held(Box<[u8]>),
    Spilled(Spilled),
}

/// The events of which a record has many, with numbers for names. Postcard cannot read an [`Event`],
/// whose kind is one of its fields.
#[derive(Serialize, Deserialize)]
enum Packed {
    Linked(u32),
    Unlinked(u32, Option<Fault>, u64),
    Drop(Arrival, Unjudged),
    AcceptKey(ChainId, u32, Digest),
    Asked(u32, u32, u8),
    Recv(u32, Arrival, u64, BlockId, Kept),
    Check(Vec<Arrival>, Gate, Verdict),
    Send(u32, Vec<Arrival>, Vec<BlockId>),
    Whole(u32),
    Expelled(u32),
    Verified(u32),
    Suspended(Vec<u32>),
    Sample(u64, Progress),
    Served(u64, u64),
    Rare,
}

impl Record {
    pub(crate) fn new(names: &Register, culprits: &Register, spill: Option<Arc<Spill>>) -> Self {
        let (names, culprits) = (names.clone(), culprits.clone());
        let (pieces, latest, rare, proofs, erased_proofs) = Default::default();
        Self { names, culprits, spill, pieces, latest, rare, proofs, erased_proofs }
    }

    pub(crate) fn push(&mut self, line: Line) {
        let packed = (line.t_us, self.pack(line.event));
        postcard::to_io(&packed, &mut self.latest).expect("a line is plain data");
        if self.latest.len() >= PIECE_LEN {
            let full = std::mem::take(&mut self.latest);
            let spilled = self.spill.as_ref().and_then(|spill| spill.write(&full));
            self.pieces.push(spilled.map_or_else(|| Piece::Held(full[..].into()), Piece::Spilled));
        }
    }

    fn pack(&mut self, event: Event) -> Packed {
        let number = |name: PeerId| self.names.number(name);
        let of_culprit = |name: PeerId| self.culprits.number(name);
        match event {
            Event::Unlinked { peer, fault, banned_ms } => {
                Packed::Unlinked(number(peer), fault, banned_ms)
            }
            Event::Drop { arrival, why } => Packed::Drop(arrival, why),
            Event::AcceptKey { chain, index, secret } => Packed::AcceptKey(chain, index, secret),
            Event::Linked { peer } => Packed::Linked(number(peer)),
            Event::Asked { peer, generation, blocks } => {
                Packed::Asked(number(peer), generation, blocks)
            }
            Event::Recv { from, arrival, age_us, block, kept } => {
                Packed::Recv(number(from), arrival, age_us, block, kept)
            }
            Event::Check { arrivals, gate, verdict } => Packed::Check(arrivals, gate, verdict),
            Event::Send { to, inputs, blocks } => Packed::Send(number(to), inputs, blocks),
            Event::Whole { generation } => Packed::Whole(generation),
            Event::Expelled { culprit } => Packed::Expelled(of_culprit(culprit)),
            Event::Verified { culprit } => Packed::Verified(of_culprit(culprit)),
            Event::Suspended { culprits } => {
                Packed::Suspended(culprits.into_iter().map(of_culprit).collect())
            }
            Event::Sample { received_bytes, progress } => Packed::Sample(received_bytes, progress),
            Event::Served { sent_bytes, relayed_bytes } => {
                Packed::Served(sent_bytes, relayed_bytes)
            }
            rare => {
                self.rare.push(rare);
                Packed::Rare
            }
        }
    }

    /// `None` for a rare one.
    fn unpack(&self, packed: Packed) -> Option<Event> {
        let name = |number| self.names.name(number);
        let culprit = |number| self.culprits.name(number);
        Some(match packed {
            Packed::Unlinked(peer, fault, banned_ms) => {
                Event::Unlinked { peer: name(peer), fault, banned_ms }
            }
            Packed::Drop(arrival, why) => Event::Drop { arrival, why },
            Packed::AcceptKey(chain, index, secret) => Event::AcceptKey { chain, index, secret },
            Packed::Linked(peer) => Event::Linked { peer: name(peer) },
            Packed::Asked(peer, generation, blocks) => {
                Event::Asked { peer: name(peer), generation, blocks }
            }
            Packed::Recv(from, arrival, age_us, block, kept) => {
                Event::Recv { from: name(from), arrival, age_us, block, kept }
            }
            Packed::Check(arrivals, gate, verdict) => Event::Check { arrivals, gate, verdict },
            Packed::Send(to, inputs, blocks) => Event::Send { to: name(to), inputs, blocks },
            Packed::Whole(generation) => Event::Whole { generation },
            Packed::Expelled(number) => Event::Expelled { culprit: culprit(number) },
            Packed::Verified(number) => Event::Verified { culprit: culprit(number) },
            Packed::Suspended(culprits) => {
                Event::Suspended { culprits: culprits.into_iter().map(culprit).collect() }
            }
            Packed::Sample(received_bytes, progress) => Event::Sample { received_bytes, progress },
            Packed::Served(sent_bytes, relayed_bytes) => {
                Event::Served { sent_bytes, relayed_bytes }
            }
            Packed::Rare => return None,
        })
    }
}

impl Recorded for Record {
    fn replay(&self, mut visit: impl FnMut(&Line)) {
        let mut rare = self.rare.iter().cloned();
        let mut read = |mut rest: &[u8]| {
            while !rest.is_empty() {
                let (t_us, packed);
                ((t_us, packed), rest) = postcard::take_from_bytes(rest).expect("we wrote it");
                let event = self.unpack(packed).or_else(|| rare.next()).expect("we kept it");
                visit(&Line { t_us, event });
            }
        };
        for piece in &self.pieces {
            match piece {
                Piece::Held(bytes) => read(bytes),
                Piece::Spilled(place) => {
                    read(&self.spill.as_ref().expect("it is there").read(place))
                }
            }
        }
        read(&self.latest);
    }

    fn proofs(&self) -> Vec<Proof> {
        self.proofs.iter().map(|proof| Proof::clone(proof)).collect()
    }

    fn erased_proofs(&self) -> Vec<Proof> {
        self.erased_proofs.iter().map(|proof| Proof::clone(proof)).collect()
    }
}

#[cfg(test)]
mod tests {
    use patchswarm_coding::Coefficients;

    use super::*;

    #[test]
    fn every_line_comes_back_as_it_was_written() {
        let [peer, other] = [1, 2].map(|it| PeerId([it; 32]));
        let (coefficients, hash) = (Coefficients::unit(3), Digest::of(b"payload"));
        let block = BlockId { generation: 4, coefficients, hash };
        let progress = Progress { links: 5, key_age_ms: Some(6), ..Progress::default() };
        let events = [
            Event::Linked { peer },
            Event::Asked { peer: other, generation: 7, blocks: 8 },
            Event::Admitted,
            Event::Unlinked { peer, fault: Some(Fault::Flood), banned_ms: 17 },
            Event::Drop { arrival: 18, why: Unjudged::Rotted },
            Event::AcceptKey {
                chain: ChainId { origin: 1, anchor: [2; _] },
                index: 3,
                secret: hash,
            },
            Event::Send { to: other, inputs: vec![9, 10], blocks: vec![block.clone()] },
            Event::Recv { from: peer, arrival: 11, age_us: 12, block, kept: Kept::Memory },
            Event::Check { arrivals: vec![13], gate: Gate::Hash, verdict: Verdict::Fail },
            Event::Whole { generation: 14 },
            Event::Expelled { culprit: peer },
            Event::Verified { culprit: other },
            Event::Damaged { generation: 15 },
            Event::Suspended { culprits: vec![other, peer] },
            Event::Sample { received_bytes: 16, progress },
        ];
        let line = |(t_us, event)| Line { t_us, event };
        let lines: Vec<_> = (0..2000).zip(events.into_iter().cycle()).map(line).collect();
        for spill in [None, Some(Arc::new(Spill::new(&std::env::temp_dir()).unwrap()))] {
            let (names, culprits, mut read) = <(_, Register, Vec<_>)>::default();
            culprits.number(other);
            let mut record = Record::new(&names, &culprits, spill.clone());
            lines.iter().for_each(|line| record.push(line.clone()));
            record.replay(|line| read.push(line.clone()));
            assert_eq!(matches!(record.pieces[2], Piece::Spilled(_)), spill.is_some());
            assert_eq!(read, lines);
        }
    }
}
