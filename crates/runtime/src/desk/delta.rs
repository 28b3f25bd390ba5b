//! A ledger as its difference from one that both ends of a link have. A change touches a few hundred bytes of a
//! ledger that may have megabytes, and a new link is slow to carry those.

use bytes::Bytes;
use patchswarm_trust::{Digest, Ledger};
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, CParameter, DCtx};

/// A ledger that has grown by more than this since its base is sent whole. The limit bounds the work that a
/// short request can cause.
const GROWTH_MAX: usize = 64 << 10;

/// Covers the longest base and the longest ledger.
const WINDOW_LOG: u32 = (2 * Ledger::LEN_MAX).ilog2();

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Delta {
    /// The hash of the base's bytes.
    base: Digest,
    /// One zstd frame, with the base as its prefix.
    frame: Bytes,
}

impl Delta {
    /// `None` if the ledger must be sent whole.
    pub(super) fn between(base: &[u8], ledger: &[u8]) -> Option<Self> {
        if ledger.len() > base.len() + GROWTH_MAX {
            return None;
        }
        let (mut context, mut frame) = (CCtx::try_create()?, Vec::with_capacity(ledger.len()));
        let settings = [
            CParameter::CompressionLevel(1),
            CParameter::WindowLog(WINDOW_LOG),
            CParameter::EnableLongDistanceMatching(true),
        ];
        settings.into_iter().try_for_each(|it| context.set_parameter(it).map(drop)).ok()?;
        context.ref_prefix(base).ok()?;
        context.compress2(&mut frame, ledger).ok()?;
        Some(Self { base: Digest::of(base), frame: frame.into() })
    }

    /// The ledger's bytes, unchecked. `None` if the delta is malformed, or from another base.
    pub(super) fn apply(&self, base: &[u8]) -> Option<Bytes> {
        let (mut context, mut ledger) =
            (DCtx::try_create()?, Vec::with_capacity(base.len() + GROWTH_MAX));
        context.ref_prefix(Some(base).filter(|it| Digest::of(it) == self.base)?).ok()?;
        context.decompress(&mut ledger, &self.frame).ok()?;
        Some(ledger.into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_small_change_of_a_long_ledger_is_small_and_fits_only_its_base() {
        let mut base = vec![0; 1 << 20];
        StdRng::seed_from_u64(1).fill(&mut base[..]);
        let ledger =
            [&base[..1000], b"a change", &base[1000..900_000], b"more", &base[900_100..]].concat();
        let delta = Delta::between(&base, &ledger).unwrap();
        assert!(delta.frame.len() < 1000, "{}", delta.frame.len());
        assert_eq!(delta.apply(&base).unwrap(), ledger);
        assert_eq!(delta.apply(&ledger), None);
    }

    #[test]
    fn a_short_frame_cannot_make_much_more_than_its_base() {
        let frame = zstd::bulk::compress(&vec![0; 2 * GROWTH_MAX], 1).unwrap().into();
        assert_eq!(Delta { base: Digest::of(b"base"), frame }.apply(b"base"), None);
        assert!(Delta::between(b"base", &vec![0; 2 * GROWTH_MAX]).is_none());
    }
}
