//! Where sockets and connections hand in what they have read.

use std::sync::{Arc, OnceLock};

use crate::path::Path;

/// Takes datagrams that came together, end to end: all of the given length, but for the last.
type Take = dyn Fn(&Path, &mut [u8], usize) + Send + Sync;

/// Clones lead to the same place. Until that is set, datagrams are dropped.
#[derive(Clone, Default)]
pub(crate) struct Inlet(Arc<OnceLock<Box<Take>>>);

impl Inlet {
    pub(crate) fn lead_to(&self, take: impl Fn(&Path, &mut [u8], usize) + Send + Sync + 'static) {
        self.0.get_or_init(|| Box::new(take));
    }

    pub(crate) fn take(&self, from: &Path, datagrams: &mut [u8], each_len: usize) {
        if let Some(take) = self.0.get().filter(|_| each_len > 0) {
            take(from, datagrams, each_len);
        }
    }
}
