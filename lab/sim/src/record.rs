//! What a simulated peer leaves for the checker. Its lines are packed, and take a quarter of the room.

use std::sync::Arc;

use patchswarm_checker::Recorded;
use patchswarm_protocol::{Arrival, BlockId, Event, Gate, Kept, Line, Progress, Verdict};
use patchswarm_trust::{PeerId, Proof, Register};
use serde::{Deserialize, Serialize};

/// Lines are put away in pieces of about this size, so that little room stands empty.
const PIECE_LEN: usize = 4096;

pub(crate) struct Record {
    names: Register,
    /// Each line's time and [`Packed`] event. The last piece is still being filled.
    pieces: Vec<Vec<u8>>,
    /// The events that are [`Packed::Rare`].
    rare: Vec<Event>,
    pub(crate) proofs: Vec<Arc<Proof>>,
    /// What its disk held before each wipe or rollback.
    pub(crate) erased_proofs: Vec<Arc<Proof>>,
}

/// The events of which a record has many, with numbers for names. Postcard cannot read an [`Event`],
/// whose kind is one of its fields.
#[derive(Serialize, Deserialize)]
enum Packed {
    Linked(u32),
    Asked(u32, u32, u8),
    Recv(u32, Arrival, u64, BlockId, Kept),
    Check(Vec<Arrival>, Gate, Verdict),
    Send(u32, Vec<Arrival>, Vec<BlockId>),
    Whole(u32),
    Expelled(u32),
    Verified(u32),
    Suspended(Vec<u32>),
    Sample(u64, Progress),
    Rare,
}

impl Record {
    pub(crate) fn new(names: &Register) -> Self {
        let (pieces, rare, proofs, erased_proofs) = Default::default();
        Self { names: names.clone(), pieces, rare, proofs, erased_proofs }
    }

    pub(crate) fn push(&mut self, line: Line) {
        let packed = (line.t_us, self.pack(line.event));
        let mut piece = self.pieces.pop_if(|last| last.len() < PIECE_LEN).unwrap_or_default();
        piece = postcard::to_extend(&packed, piece).expect("a line is plain data");
        if piece.len() >= PIECE_LEN {
            piece = piece.to_vec();
        }
        self.pieces.push(piece);
    }

    fn pack(&mut self, event: Event) -> Packed {
        let number = |name: PeerId| self.names.number(name);
        match event {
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
            Event::Expelled { culprit } => Packed::Expelled(number(culprit)),
            Event::Verified { culprit } => Packed::Verified(number(culprit)),
            Event::Suspended { culprits } => {
                Packed::Suspended(culprits.into_iter().map(number).collect())
            }
            Event::Sample { received_bytes, progress } => Packed::Sample(received_bytes, progress),
            rare => {
                self.rare.push(rare);
                Packed::Rare
            }
        }
    }

    /// `None` for a rare one.
    fn unpack(&self, packed: Packed) -> Option<Event> {
        let name = |number| self.names.key(number).expect("a record names only keys");
        Some(match packed {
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
            Packed::Expelled(culprit) => Event::Expelled { culprit: name(culprit) },
            Packed::Verified(culprit) => Event::Verified { culprit: name(culprit) },
            Packed::Suspended(culprits) => {
                Event::Suspended { culprits: culprits.into_iter().map(name).collect() }
            }
            Packed::Sample(received_bytes, progress) => Event::Sample { received_bytes, progress },
            Packed::Rare => return None,
        })
    }
}

impl Recorded for Record {
    fn replay(&self, mut visit: impl FnMut(&Line)) {
        let mut rare = self.rare.iter().cloned();
        for mut rest in self.pieces.iter().map(Vec::as_slice) {
            while !rest.is_empty() {
                let (t_us, packed);
                ((t_us, packed), rest) = postcard::take_from_bytes(rest).expect("we wrote it");
                let event = self.unpack(packed).or_else(|| rare.next()).expect("we kept it");
                visit(&Line { t_us, event });
            }
        }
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
    use patchswarm_trust::Digest;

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
        let (mut record, mut read) = (Record::new(&Register::default()), Vec::new());
        lines.iter().for_each(|line| record.push(line.clone()));
        record.replay(|line| read.push(line.clone()));
        assert!(record.pieces.len() > 2);
        assert_eq!(read, lines);
    }
}
