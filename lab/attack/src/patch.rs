//! The true patch, which every attacker knows.

use std::sync::Arc;

use patchswarm_coding::{Coefficients, encode};
use patchswarm_protocol::store::Disk;
use patchswarm_trust::Layout;

pub(crate) struct Patch {
    disk: Arc<dyn Disk>,
    layout: Layout,
    /// The generation in `bytes`. Requests come in runs, so one is enough.
    loaded: Option<u32>,
    bytes: Vec<u8>,
}

impl Patch {
    pub(crate) fn new(disk: Arc<dyn Disk>, layout: &Layout) -> Self {
        Self { disk, layout: layout.clone(), loaded: None, bytes: Vec::new() }
    }

    /// The catalogue has grown.
    pub(crate) fn set_layout(&mut self, layout: &Layout) {
        self.layout = layout.clone();
    }

    /// The generation, with its padding.
    pub(crate) fn generation(&mut self, generation: u32) -> &[u8] {
        if self.loaded.replace(generation) != Some(generation) {
            self.bytes.resize(self.layout.padded_len(generation), 0);
            (self.disk.read(self.layout.offset(generation), &mut self.bytes))
                .expect("the lab keeps the true patch readable for as long as attackers run");
        }
        &self.bytes
    }

    /// The true payload for these coefficients.
    pub(crate) fn mix(&mut self, generation: u32, coefficients: &Coefficients) -> Vec<u8> {
        let mut payload = vec![0; self.layout.block_len_of(generation)];
        encode(self.generation(generation), &[*coefficients], &mut [&mut payload]);
        payload
    }
}
