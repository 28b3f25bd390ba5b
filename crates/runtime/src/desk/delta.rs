//! A ledger as its difference from one that both ends of a link have. A change touches a few hundred bytes of a
//! ledger that may have megabytes, and a new link is slow to carry those.

use std::ops::Range;

use bytes::{Buf, Bytes};
use patchswarm_trust::{Digest, Ledger};
use serde::{Deserialize, Serialize};

/// A ledger that has grown by more than this since its base is sent whole, and so is one with more new bytes. The
/// limit bounds the work that a short request can cause.
const GROWTH_MAX: usize = 64 << 10;

/// The two files are taken to agree again where so many bytes do. That is more than a key, which many entries share.
const ANCHOR_LEN: usize = 48;

/// An anchor that the base lacks costs a search of all of it, which takes about 40 µs a megabyte.
const MISSES_MAX: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Delta {
    /// The base's [`Ledger::fingerprint`].
    base: Digest,
    pieces: Vec<Piece>,
}

/// Some new bytes, and then a run of the base's.
#[derive(Debug, Serialize, Deserialize)]
struct Piece {
    new: Bytes,
    kept: Range<usize>,
}

impl Delta {
    /// `None` if the ledger must be sent whole.
    pub(super) fn between(base: &Ledger, ledger: &Bytes) -> Option<Self> {
        Some(Self { base: base.fingerprint(), pieces: split(&base.to_shared(), ledger)? })
    }

    /// The ledger's bytes, unchecked. `None` if the delta is malformed, or from another base.
    pub(super) fn apply(&self, base: &Ledger) -> Option<Bytes> {
        (self.base == base.fingerprint()).then(|| join(&base.to_shared(), &self.pieces))?
    }
}

/// A ledger's parts keep their order, so each search goes on from the last run.
fn split(base: &[u8], ledger: &Bytes) -> Option<Vec<Piece>> {
    let (mut pieces, mut rest, mut from) = (Vec::new(), ledger.clone(), 0);
    let (mut misses, mut new_len) = (0..MISSES_MAX, 0);
    while !rest.is_empty() {
        let mut skipped = 0;
        let start = loop {
            let Some(anchor) = rest.get(skipped..skipped + ANCHOR_LEN) else {
                skipped = rest.len();
                break from;
            };
            match memchr::memmem::find(&base[from..], anchor) {
                Some(at) => break from + at,
                None => skipped = misses.next().map(|_| 2 * skipped + ANCHOR_LEN)?,
            }
        };
        let new = rest.split_to(skipped);
        from = start + common_len(&base[start..], &rest);
        rest.advance(from - start);
        new_len += new.len() + size_of::<Piece>();
        pieces.push((new_len <= GROWTH_MAX).then_some(Piece { new, kept: start..from })?);
    }
    Some(pieces)
}

fn common_len(one: &[u8], other: &[u8]) -> usize {
    let blocks = one.as_chunks::<256>().0.iter().zip(other.as_chunks::<256>().0);
    let len = 256 * blocks.take_while(|(a, b)| a == b).count();
    len + one[len..].iter().zip(&other[len..]).take_while(|(a, b)| a == b).count()
}

fn join(base: &[u8], pieces: &[Piece]) -> Option<Bytes> {
    let len_max = base.len() + GROWTH_MAX;
    let mut ledger = Vec::with_capacity(len_max);
    for Piece { new, kept } in pieces {
        for part in [new, base.get(kept.clone())?] {
            (ledger.len() + part.len() <= len_max).then(|| ledger.extend_from_slice(part))?;
        }
    }
    Some(ledger.into())
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::{ChangeId, Draft, Game, Identity};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn noise(rng: &mut StdRng, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        rng.fill(&mut bytes[..]);
        bytes
    }

    #[test]
    fn a_small_change_of_a_long_ledger_is_small() {
        let base = noise(&mut StdRng::seed_from_u64(1), 1 << 20);
        let ledger =
            [&base[..1000], b"a change", &base[1000..900_000], b"more", &base[900_100..]].concat();
        let pieces = split(&base, &ledger.clone().into()).unwrap();
        assert!(postcard::to_stdvec(&pieces).unwrap().len() < 1000, "{pieces:?}");
        assert_eq!(join(&base, &pieces).unwrap(), ledger);
    }

    #[test]
    fn a_delta_fits_only_its_base() {
        let key = Identity::from_bytes(&[1; 32]);
        let draft = |id| Draft::new(Game::new(key.id(), "sky"), ChangeId([id; 16]));
        let [base, ledger] = [1, 2].map(|id| draft(id).sign(&key, 1).unwrap());
        let delta = Delta::between(&base, &ledger.to_shared()).unwrap();
        assert_eq!(delta.apply(&base), Some(ledger.to_shared()));
        assert_eq!(delta.apply(&ledger), None);
        assert_eq!(delta.apply(&base.renewed(&key, 2).unwrap()), None);
    }

    #[test]
    fn random_edits_come_back_whole() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..500 {
            let len = rng.random_range(0..5000);
            let base = noise(&mut rng, len);
            let mut ledger = base.clone();
            for _ in 0..rng.random_range(0..6) {
                let (start, len) = (rng.random_range(0..=ledger.len()), rng.random_range(0..200));
                let end = ledger.len().min(start + rng.random_range(0..200));
                ledger.splice(start..end, noise(&mut rng, len));
            }
            let ledger = Bytes::from(ledger);
            assert_eq!(join(&base, &split(&base, &ledger).unwrap()), Some(ledger));
        }
    }

    #[test]
    fn a_short_request_cannot_make_much_more_than_its_base() {
        let (base, piece) = (vec![0; GROWTH_MAX], |kept| Piece { new: Bytes::new(), kept });
        assert_eq!(join(&base, &[0..GROWTH_MAX, 0..GROWTH_MAX, 0..1].map(piece)), None);
        assert_eq!(join(&base, &[piece(1..GROWTH_MAX + 1)]), None);
        assert!(split(b"base", &vec![0; 2 * GROWTH_MAX].into()).is_none());
    }
}
