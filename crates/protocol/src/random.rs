//! A node's randomness. Each part has its own stream, so that a change to one part leaves the others'
//! draws in a seeded launch as they were.

use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

pub(crate) struct Streams {
    /// Challenges and key chains.
    pub(crate) freshness: ChaCha12Rng,
    pub(crate) tagging: ChaCha12Rng,
    pub(crate) mesh: ChaCha12Rng,
    pub(crate) download: ChaCha12Rng,
    pub(crate) upload: ChaCha12Rng,
    pub(crate) audits: ChaCha12Rng,
    /// Accusations, logs and proofs.
    pub(crate) evidence: ChaCha12Rng,
}

impl Streams {
    pub(crate) fn new(seed: [u8; 32]) -> Self {
        let stream = |number| {
            let mut rng = ChaCha12Rng::from_seed(seed);
            rng.set_stream(number);
            rng
        };
        Self {
            freshness: stream(0),
            tagging: stream(1),
            mesh: stream(2),
            download: stream(3),
            upload: stream(4),
            audits: stream(5),
            evidence: stream(6),
        }
    }
}

/// Between three quarters and five quarters of `span`, so that peers do not move in step.
pub(crate) fn jitter(rng: &mut impl Rng, span: Duration) -> Duration {
    span.mul_f64(rng.random_range(0.75..1.25))
}
