//! A trial: a source keeps the blocks that it has signed, and sends each to many neighbours.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use patchswarm_coding::Coefficients;
use patchswarm_trust::{Block, SignedHeader};

/// The memory for kept blocks. With none, every block is mixed afresh.
pub(crate) static POOL_MIB: LazyLock<usize> = LazyLock::new(|| {
    std::env::var("PATCHSWARM_TRIAL_POOL").ok().and_then(|it| it.parse().ok()).unwrap_or(0)
});

#[derive(Default)]
pub(super) struct Pool {
    pub(super) blocks: BTreeMap<(u32, Coefficients), (Block, SignedHeader)>,
    order: VecDeque<(u32, Coefficients)>,
}

impl Pool {
    pub(super) fn keep(&mut self, signed: &(Block, SignedHeader), block_len: usize) {
        let key = (signed.0.generation, signed.0.coefficients);
        self.blocks.insert(key, signed.clone());
        self.order.push_back(key);
        if self.order.len() * block_len > *POOL_MIB << 20 {
            self.order.pop_front().map(|oldest| self.blocks.remove(&oldest));
        }
    }
}
