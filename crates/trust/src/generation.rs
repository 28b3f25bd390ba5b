//! A whole generation that came from outside the swarm.

use std::fmt;

use crate::{Manifest, Object};

/// A generation's bytes, which have matched the manifest.
pub struct Generation {
    index: u32,
    object: Option<Object>,
    bytes: Vec<u8>,
}

impl Generation {
    /// `None` unless `bytes` is exactly this generation's part of the patch.
    pub fn check(manifest: &Manifest, index: u32, bytes: Vec<u8>) -> Option<Self> {
        let matches = manifest.matches(index, &bytes);
        (matches && bytes.len() == manifest.layout().file_len(index)).then_some(Self {
            index,
            object: manifest.signed_object(index),
            bytes,
        })
    }

    /// The same bytes under the `number` that a [catalogue](crate::Catalogue)'s manifest has for their object.
    pub fn renumbered(self, catalogue: &Manifest, number: u32) -> Option<Self> {
        let is_same = self.object == catalogue.signed_object(number)
            && (self.object.is_some() || number == self.index);
        is_same.then_some(Self { index: number, ..self })
    }

    /// Which generation it is.
    pub fn index(&self) -> u32 {
        self.index
    }

    /// Without padding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl fmt::Debug for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Generation").field("index", &self.index).finish_non_exhaustive()
    }
}
