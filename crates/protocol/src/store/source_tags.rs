//! The private tags of decoded generations, each made from a buffer that matched the manifest.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use patchswarm_coding::{GENERATION_BLOCKS, Tag};

pub(super) type Tags = [Tag; GENERATION_BLOCKS];

/// By generation. All the stores of a catalogue share them.
#[derive(Default)]
pub(super) struct SourceTags(Mutex<BTreeMap<u32, Box<Tags>>>);

impl SourceTags {
    pub(super) fn get(&self, generation: u32) -> Option<Tags> {
        self.lock().get(&generation).map(|tags| **tags)
    }

    pub(super) fn insert(&self, generation: u32, tags: Tags) {
        self.lock().insert(generation, Box::new(tags));
    }

    /// Those that are dropped are made again if they are ever needed.
    pub(super) fn retain(&self, is_kept: impl Fn(u32) -> bool) {
        self.lock().retain(|&generation, _| is_kept(generation));
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<u32, Box<Tags>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
