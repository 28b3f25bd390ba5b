//! A limit on what all links' queues of one kind hold together.
//!
//! In a mass conviction one honest neighbour may name thousands of culprits, so each queue is long.
//! But names cost nothing to invent, and a source has too many links to let them all fill theirs.

/// Forty whole launches' culprits, in 40 MB at most.
const POOLED_MAX: usize = 1 << 19;

/// What each queue may hold whatever the others do.
const ASSURED: usize = 256;

#[derive(Default)]
pub(super) struct Pool {
    /// What the queues held when they were last counted, and all that has been added since.
    held: usize,
}

impl Pool {
    /// Says whether a queue that holds `len` may take one more.
    pub(super) fn admits(&mut self, len: usize) -> bool {
        let has_room = len < ASSURED || self.held < POOLED_MAX;
        self.held += usize::from(has_room);
        has_room
    }

    pub(super) fn recount(&mut self, lens: impl Iterator<Item = usize>) {
        self.held = lens.sum();
    }
}
