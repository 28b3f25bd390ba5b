//! The vector that says how a coded block was mixed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::GENERATION_BLOCKS;

/// One weight for each block of a generation.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Coefficients(#[serde(with = "crate::bytes_or_hex")] pub [u8; GENERATION_BLOCKS]);

impl Coefficients {
    /// The vector of source block `i`, which must be below 32.
    pub fn unit(i: usize) -> Self {
        let mut unit = Self::default();
        unit.0[i] = 1;
        unit
    }

    /// A uniformly random vector.
    pub fn random(rng: &mut impl rand::Rng) -> Self {
        let mut random = Self::default();
        rng.fill_bytes(&mut random.0);
        random
    }

    /// Whether every weight is zero.
    pub fn is_zero(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Debug for Coefficients {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Coefficients({})", hex::encode(self.0))
    }
}
